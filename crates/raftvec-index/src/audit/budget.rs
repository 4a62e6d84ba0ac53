//! Limits the CPU time of audits.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// By [`Urgency`], the share of one core that audits get, or of the graph searches' time if that is more.
const TIME_SHARES: [f32; 2] = [1.0 / 16.0, 1.0 / 3.0];
/// The unused time that is kept for each urgency. It bounds how long a burst of audits delays other queries.
const MAX_BALANCE_SECONDS: f32 = 0.01;

#[derive(Clone, Copy)]
pub(super) enum Urgency {
    Routine,
    /// The class is new, or has recently missed results.
    Urgent,
}

/// Two token buckets.
pub(crate) struct AuditBudget(Mutex<Balances>);

struct Balances {
    /// By `Urgency`. An audit may start while its balance is not negative.
    seconds: [f32; 2],
    /// Returns the time since its last call.
    measure_interval: Box<dyn FnMut() -> Duration + Send>,
}

impl AuditBudget {
    pub fn new(measure_interval: impl FnMut() -> Duration + Send + 'static) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Balances {
            seconds: [MAX_BALANCE_SECONDS; 2],
            measure_interval: Box::new(measure_interval),
        })))
    }

    /// Returns the budget that all tables of the process share.
    pub fn get_shared() -> Arc<Self> {
        static SHARED: LazyLock<Arc<AuditBudget>> = LazyLock::new(|| {
            let mut time = Instant::now();
            AuditBudget::new(move || {
                let previous = std::mem::replace(&mut time, Instant::now());
                time - previous
            })
        });
        SHARED.clone()
    }

    /// Refills the buckets for a graph search of `search_time`. Returns whether it may be audited by a scan
    /// of `scan_time`, and if so charges that.
    pub(super) fn try_charge_audit(
        &self,
        urgency: Urgency,
        search_time: Duration,
        scan_time: Duration,
    ) -> bool {
        let Some(mut balances) = self.0.try_lock() else {
            return false;
        };
        let income = (balances.measure_interval)().max(search_time).as_secs_f32();
        for (balance, share) in balances.seconds.iter_mut().zip(TIME_SHARES) {
            *balance = MAX_BALANCE_SECONDS.min(*balance + share * income);
        }
        let usable = &mut balances.seconds[..=urgency as usize];
        let balance = usable.iter_mut().rfind(|balance| **balance >= 0.0);
        balance
            .map(|balance| *balance -= scan_time.as_secs_f32())
            .is_some()
    }
}

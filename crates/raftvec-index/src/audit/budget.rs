//! Selects the searches to audit, within a share of the CPU time.
//!
//! The selection is random, with a probability that falls with the debt of a token bucket. The debt changes
//! little within a burst of queries, so the sample does not depend on their order or timing (journal 3604).

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::prelude::*;

/// By [`Urgency`], the share of one core that audits get, or of the graph searches' time if that is more.
const TIME_SHARES: [f32; 2] = [1.0 / 16.0, 1.0 / 3.0];
/// The unused time that is kept for each urgency. A pause before a search earns no more than this, or than its scan.
const MAX_BALANCE_SECONDS: f32 = 0.01;
/// Each debt of this much divides the probability of an audit by e.
const DEBT_SCALE_SECONDS: f32 = 0.05;
/// The probability stays above 1 in 20,000, also after an audit that took seconds.
const MIN_BALANCE_SECONDS: f32 = -10.0 * DEBT_SCALE_SECONDS;
/// With a longer mean interval between graph searches, the budget covers nearly all of them, and a scan delays few others.
const MAX_BUSY_INTERVAL_SECONDS: f32 = 0.05;
/// That mean follows about this many searches.
const INTERVAL_SAMPLE_COUNT: f32 = 8.0;

#[derive(Clone, Copy)]
pub(super) enum Urgency {
    Routine,
    /// The class is new, or has recently missed results.
    Urgent,
}

/// Two token buckets.
pub(crate) struct AuditBudget {
    balances: Mutex<Balances>,
    get_thread_time: fn() -> Duration,
}

/// When dropped, it charges the CPU time by which its audit exceeded the estimate, as it does on cold memory.
pub(crate) struct AuditCharge<'a> {
    budget: &'a AuditBudget,
    bucket_index: usize,
    /// The thread's time up to which the audit is paid.
    paid_time: Duration,
}

/// The estimated time of an audit that another thread will run.
pub(crate) struct PrepaidAudit {
    bucket_index: usize,
    scan_time: Duration,
}

impl AuditCharge<'_> {
    /// Charges the time since the audit's start, and returns the estimate for [`AuditBudget::resume_audit`].
    pub fn defer_audit(mut self, scan_time: Duration) -> PrepaidAudit {
        self.paid_time -= scan_time;
        PrepaidAudit {
            bucket_index: self.bucket_index,
            scan_time,
        }
    }
}

impl Drop for AuditCharge<'_> {
    fn drop(&mut self) {
        let excess = (self.budget.get_thread_time)().saturating_sub(self.paid_time);
        self.budget.balances.lock().seconds[self.bucket_index] -= excess.as_secs_f32();
    }
}

struct Balances {
    /// By `Urgency`. Every search is audited while its balance is not negative.
    seconds: [f32; 2],
    rng: SmallRng,
    mean_interval_seconds: f32,
    /// Returns the time since its last call.
    measure_interval: Box<dyn FnMut() -> Duration + Send>,
}

impl AuditBudget {
    pub fn new(
        measure_interval: impl FnMut() -> Duration + Send + 'static,
        get_thread_time: fn() -> Duration,
    ) -> Arc<Self> {
        let balances = Mutex::new(Balances {
            seconds: [MAX_BALANCE_SECONDS; 2],
            rng: SmallRng::seed_from_u64(0),
            mean_interval_seconds: 0.0,
            measure_interval: Box::new(measure_interval),
        });
        Arc::new(Self {
            balances,
            get_thread_time,
        })
    }

    /// Returns the budget that all tables of the process share.
    pub fn get_shared() -> Arc<Self> {
        static SHARED: LazyLock<Arc<AuditBudget>> = LazyLock::new(|| {
            let mut time = Instant::now();
            let measure_interval = move || {
                let previous = std::mem::replace(&mut time, Instant::now());
                time - previous
            };
            AuditBudget::new(measure_interval, raftvec_priority::get_thread_cpu_time)
        });
        SHARED.clone()
    }

    /// Returns whether graph searches are so frequent that a long scan would delay others.
    pub fn is_process_busy(&self) -> bool {
        self.balances.lock().mean_interval_seconds < MAX_BUSY_INTERVAL_SECONDS
    }

    pub fn resume_audit(&self, prepaid: &PrepaidAudit) -> AuditCharge<'_> {
        AuditCharge {
            budget: self,
            bucket_index: prepaid.bucket_index,
            paid_time: (self.get_thread_time)() + prepaid.scan_time,
        }
    }

    /// Returns whether a query of a table without audits may scan for about `scan_time`, and charges that.
    pub fn try_charge_scan(&self, are_queries_late: bool, scan_time: Duration) -> bool {
        let urgency = match are_queries_late {
            true => Urgency::Routine,
            false => Urgency::Urgent,
        };
        let get_probability = |balance: f32| f32::from(balance >= 0.0);
        (self.try_charge(urgency, Duration::ZERO, scan_time, get_probability)).is_some()
    }

    /// Refills the buckets for a graph search of `search_time`. Returns a charge if it is selected for an audit
    /// by a scan of about `scan_time`, which happens with at most `max_probability`.
    pub(super) fn try_charge_audit(
        &self,
        urgency: Urgency,
        max_probability: f32,
        search_time: Duration,
        scan_time: Duration,
    ) -> Option<AuditCharge<'_>> {
        let get_probability =
            |balance: f32| max_probability.min((balance / DEBT_SCALE_SECONDS).exp());
        self.try_charge(urgency, search_time, scan_time, get_probability)
    }

    /// `get_probability` takes the balance of a bucket.
    fn try_charge(
        &self,
        urgency: Urgency,
        search_time: Duration,
        scan_time: Duration,
        get_probability: impl Fn(f32) -> f32,
    ) -> Option<AuditCharge<'_>> {
        let mut balances = self.balances.try_lock()?;
        let income = (balances.measure_interval)().max(search_time).as_secs_f32();
        let interval = income.min(2.0 * MAX_BUSY_INTERVAL_SECONDS);
        balances.mean_interval_seconds +=
            (interval - balances.mean_interval_seconds) / INTERVAL_SAMPLE_COUNT;
        let Balances { seconds, rng, .. } = &mut *balances;
        let max_refill = MAX_BALANCE_SECONDS.max(scan_time.as_secs_f32());
        for (balance, share) in seconds.iter_mut().zip(TIME_SHARES) {
            *balance = (*balance + max_refill.min(share * income))
                .clamp(MIN_BALANCE_SECONDS, MAX_BALANCE_SECONDS);
        }
        let usable = &mut seconds[..=urgency as usize];
        let bucket_index =
            (usable.iter()).rposition(|&balance| rng.random::<f32>() < get_probability(balance))?;
        usable[bucket_index] -= scan_time.as_secs_f32();
        Some(self.resume_audit(&PrepaidAudit {
            bucket_index,
            scan_time,
        }))
    }
}

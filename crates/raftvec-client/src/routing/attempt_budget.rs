//! Bounds the hedges and overload retries of a client's reads by a share of its successful ones.
//!
//! An extra attempt that succeeds has moved load away from a slow replica, and is refunded. Only the
//! attempts that add load therefore count.
//!
//! Hedges cannot spend the last half. On busy nodes they lose often enough to spend all that they may,
//! and a read that one replica refuses would then fail although another has the capacity.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// In the units that one successful call earns.
const ATTEMPT_COST: u32 = 32;
const MAX_BALANCE: u32 = 128 * ATTEMPT_COST;
/// Hedges leave this balance for the attempts that follow a refusal.
const RETRY_RESERVE: u32 = MAX_BALANCE / 2;
/// A client without successful calls may still make one extra attempt in this time.
const FREE_ATTEMPT_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(crate) enum ExtraAttempt {
    /// Without it, the read is only late.
    Hedge,
    /// Without it, the read fails.
    Retry,
}

pub(crate) struct AttemptBudget {
    balance: AtomicU32,
    next_free_attempt_time: Mutex<Instant>,
}

impl AttemptBudget {
    pub fn new() -> Self {
        Self {
            balance: MAX_BALANCE.into(),
            next_free_attempt_time: Instant::now().into(),
        }
    }

    /// Returns whether the caller may make `attempt`.
    pub fn try_withdraw(&self, attempt: ExtraAttempt) -> bool {
        let min_balance = match attempt {
            ExtraAttempt::Hedge => RETRY_RESERVE + ATTEMPT_COST,
            ExtraAttempt::Retry => ATTEMPT_COST,
        };
        let subtract_cost = |balance| (balance >= min_balance).then(|| balance - ATTEMPT_COST);
        if (self.balance.try_update(Relaxed, Relaxed, subtract_cost)).is_ok() {
            return true;
        }
        let (now, mut free_time) = (Instant::now(), self.next_free_attempt_time.lock());
        let is_free = now >= *free_time;
        if is_free {
            *free_time = now + FREE_ATTEMPT_INTERVAL;
        }
        is_free
    }

    /// Records a successful call. `refund_count` payments have led to its answer.
    pub fn record_success(&self, refund_count: u32) {
        let amount = 1 + ATTEMPT_COST * refund_count;
        // A full budget is not written, so its cache line does not move between the callers' cores.
        _ = self.balance.try_update(Relaxed, Relaxed, |balance| {
            (balance < MAX_BALANCE).then(|| MAX_BALANCE.min(balance + amount))
        });
    }
}

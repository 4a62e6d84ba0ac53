//! A queue that serves tenants round-robin, and bounds each one's delay separately.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;

use crate::wait_queue::ADMISSION_DELAY_DIVISOR;

/// Identifies a tenant on one shard.
pub type TenantKey = u64;

struct Waiter<T> {
    arrival_time: Instant,
    value: T,
}

/// A value that has left the queue.
pub struct Dequeued<T> {
    pub value: T,
    /// It waited longer than the timeout, and must be refused.
    pub is_expired: bool,
}

/// A tenant's next value waits for at most one value of each other tenant. A tenant that sends
/// more than its share therefore delays, and is refused, alone.
pub struct FairQueue<T> {
    timeout: Duration,
    /// No list is empty.
    waiters: HashMap<TenantKey, VecDeque<Waiter<T>>>,
    /// The keys of `waiters`, the next to be served first.
    round_robin_order: VecDeque<TenantKey>,
}

impl<T> FairQueue<T> {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            waiters: HashMap::new(),
            round_robin_order: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.round_robin_order.is_empty()
    }

    /// Returns `value` as an error if the tenant's oldest value has waited too long.
    pub fn push(&mut self, tenant: TenantKey, value: T, now: Instant) -> Result<(), T> {
        let waiters = self.waiters.entry(tenant).or_default();
        match waiters.front() {
            Some(oldest) if now - oldest.arrival_time > self.timeout / ADMISSION_DELAY_DIVISOR => {
                return Err(value);
            }
            Some(_) => {}
            None => self.round_robin_order.push_back(tenant),
        }
        waiters.push_back(Waiter {
            arrival_time: now,
            value,
        });
        Ok(())
    }

    /// A tenant's last value does not expire, so a tenant that sends one at a time is never refused.
    pub fn pop(&mut self, now: Instant) -> Option<Dequeued<T>> {
        let Entry::Occupied(mut entry) = self.waiters.entry(*self.round_robin_order.front()?)
        else {
            unreachable!("every tenant in round_robin_order has waiters");
        };
        let Waiter {
            arrival_time,
            value,
        } = entry.get_mut().pop_front()?;
        let is_expired = now - arrival_time > self.timeout && !entry.get().is_empty();
        if entry.get().is_empty() {
            entry.remove();
            self.round_robin_order.pop_front();
        } else if !is_expired {
            self.round_robin_order.rotate_left(1);
        }
        Some(Dequeued { value, is_expired })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(4);

    #[test]
    fn tenants_are_served_round_robin() {
        let (mut queue, now) = (FairQueue::new(TIMEOUT), Instant::now());
        for value in [10, 11, 12, 13, 20, 21, 30] {
            queue.push(value / 10, value, now).unwrap();
        }
        let values = Vec::from_iter(std::iter::from_fn(|| queue.pop(now)).map(|next| next.value));
        assert_eq!(values, [10, 20, 30, 11, 21, 12, 13]);
        assert!(queue.is_empty());
    }

    #[test]
    fn only_the_delayed_tenant_is_refused() {
        let (mut queue, start) = (FairQueue::new(TIMEOUT), Instant::now());
        assert_eq!(queue.push(1, 10, start), Ok(()));
        assert_eq!(queue.push(1, 11, start), Ok(()));
        assert_eq!(queue.push(1, 12, start + TIMEOUT / 2), Err(12));
        assert_eq!(queue.push(2, 20, start + TIMEOUT / 2), Ok(()));
        let results = std::iter::from_fn(|| queue.pop(start + 2 * TIMEOUT));
        let results = Vec::from_iter(results.map(|next| (next.value, next.is_expired)));
        assert_eq!(results, [(10, true), (11, false), (20, false)]);
        assert_eq!(queue.push(1, 13, start + 2 * TIMEOUT), Ok(()));
    }
}

//! The measured cost of each class of queries.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const SLOT_COUNT: usize = 1 << 16;
/// The bits of a slot that hold the cost in nanoseconds. The others hold the class's upper bits.
const COST_MASK: u64 = u32::MAX as u64;
/// One query that is preempted or unusually slow changes the mean by this fraction of its cost.
const SMOOTHING_DIVISOR: u32 = 4;

/// A hash of the properties that decide what a query costs.
pub type QueryClass = u64;

/// A cache of fixed size. A class that loses its slot to another becomes unknown again.
pub struct CostTable {
    slots: Box<[AtomicU64]>,
}

impl CostTable {
    pub fn new() -> Self {
        Self {
            slots: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    pub fn estimate_cost(&self, class: QueryClass) -> Option<Duration> {
        let entry = self.get_slot(class).load(Relaxed);
        (entry != 0 && (entry ^ class) & !COST_MASK == 0)
            .then(|| Duration::from_nanos(entry & COST_MASK))
    }

    /// Concurrent calls may lose a sample, which an estimate tolerates.
    pub fn record_cost(&self, class: QueryClass, cost: Duration) {
        let previous = self.estimate_cost(class).unwrap_or(cost);
        let mean = (previous * (SMOOTHING_DIVISOR - 1) + cost) / SMOOTHING_DIVISOR;
        let nanoseconds = mean.as_nanos().clamp(1, COST_MASK.into()) as u64;
        self.get_slot(class)
            .store(class & !COST_MASK | nanoseconds, Relaxed);
    }

    fn get_slot(&self, class: QueryClass) -> &AtomicU64 {
        &self.slots[class as usize % SLOT_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_samples_of_its_own_class() {
        let (table, class, colliding_class) = (CostTable::new(), 7, 7 + (1 << 40));
        assert_eq!(table.estimate_cost(class), None);
        table.record_cost(class, Duration::from_micros(40));
        table.record_cost(class, Duration::from_micros(80));
        assert_eq!(table.estimate_cost(class), Some(Duration::from_micros(50)));
        assert_eq!(table.estimate_cost(colliding_class), None);
        table.record_cost(colliding_class, Duration::from_secs(60));
        assert_eq!(table.estimate_cost(class), None);
        assert!(table.estimate_cost(colliding_class) > Some(Duration::from_secs(4)));
    }
}

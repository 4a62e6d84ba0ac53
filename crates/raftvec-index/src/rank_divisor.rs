//! The feedback loop that keeps the recall of two-hop searches at its target.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// An audit compares with the results found, not the true ones, so the actual recall is higher.
const TARGET_RECALL: f32 = 0.965;
/// With this divisor the beam alone has the calibrated recall.
const MIN_DIVISOR: f32 = 1.0;
/// Sufficient for every distribution that was measured (journal 086).
const INITIAL_DIVISOR: f32 = 3.0;
/// Limits how far a period of easy queries lowers the recall of those that follow it.
const MAX_DIVISOR: f32 = 6.0;
/// The relative decrease of the divisor for each row that a search missed.
const STEP_PER_MISS: f32 = 0.025;

/// The ratio between the rank of a filtered search's farthest result among all rows, and the rank
/// that its beam is expanded for.
///
/// Its logarithm integrates the difference between the allowed and the observed misses. While it
/// stays within its limits, the mean recall therefore converges to the target.
pub(crate) struct RankDivisor {
    value_bits: AtomicU32,
    audit_count: AtomicU32,
}

impl Default for RankDivisor {
    fn default() -> Self {
        Self::new(INITIAL_DIVISOR)
    }
}

impl RankDivisor {
    pub fn new(value: f32) -> Self {
        Self {
            value_bits: limit_divisor(value).to_bits().into(),
            audit_count: 0.into(),
        }
    }

    pub fn get_value(&self) -> f32 {
        f32::from_bits(self.value_bits.load(Relaxed))
    }

    /// Returns which of `part_count` parts of the table the next audit scans.
    pub fn select_audited_part(&self, part_count: u32) -> u32 {
        self.audit_count.fetch_add(1, Relaxed) % part_count
    }

    /// Records that a search missed `miss_count` of its nearest rows in a part of the table that
    /// holds `expected_count` of them on average.
    pub fn record_audit(&self, expected_count: f32, miss_count: usize) {
        let surplus = (1.0 - TARGET_RECALL) * expected_count - miss_count as f32;
        let factor = (STEP_PER_MISS * surplus).exp();
        self.value_bits.update(Relaxed, Relaxed, |bits| {
            limit_divisor(f32::from_bits(bits) * factor).to_bits()
        });
    }
}

fn limit_divisor(value: f32) -> f32 {
    if value >= MIN_DIVISOR {
        value.min(MAX_DIVISOR)
    } else {
        MIN_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn mean_recall_converges_to_the_target_when_queries_become_harder() {
        let (divisor, mut rng) = (RankDivisor::default(), StdRng::seed_from_u64(1));
        for miss_rate_per_unit in [0.008, 0.02] {
            let miss_counts = (0..20_000).map(|_| {
                let miss_rate = miss_rate_per_unit * f64::from(divisor.get_value());
                let miss_count = usize::from(rng.random_bool(miss_rate));
                divisor.record_audit(1.0, miss_count);
                miss_count
            });
            let recall = 1.0 - miss_counts.sum::<usize>() as f32 / 20_000.0;
            assert!((recall - TARGET_RECALL).abs() < 0.005, "recall={recall}");
        }
    }

    #[test]
    fn loaded_value_is_limited() {
        let values =
            [f32::NAN, -1.0, f32::INFINITY].map(|value| RankDivisor::new(value).get_value());
        assert_eq!(values, [MIN_DIVISOR, MIN_DIVISOR, MAX_DIVISOR]);
    }
}

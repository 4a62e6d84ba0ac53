//! Decides whether hints need a graph search to find the neighbors outside their clusters.
//!
//! That search is a third of the cost of linking, and it finds nothing new where the clusters
//! around a row hold its neighbors. Its gain is therefore measured on a sample of the rows.

use std::sync::atomic::{AtomicU32, Ordering};

use crate::graph::{Candidate, Graph};

/// The number of a row's nearest candidates that are looked up in its hints.
const CHECKED_NEIGHBOR_COUNT: usize = 16;
/// All hints are refined while they lack more than this fraction of those candidates.
const MAX_MISS_RATE: f32 = 0.08;
/// The weight of one row in the moving average.
const SAMPLE_WEIGHT: f32 = 1.0 / 32.0;

#[derive(Default)]
pub(crate) struct Refinement {
    /// The bits of the f32 moving average of the fraction of the neighbors that hints lack.
    /// Concurrent updates may lose a sample.
    miss_rate_bits: AtomicU32,
}

impl Refinement {
    /// Returns the argument of [`Graph::link_node`]. Hints are always refined if `is_sampled` is set.
    pub fn find_candidates(
        &self,
        graph: &Graph,
        slot: u32,
        hints: &[u32],
        is_sampled: bool,
    ) -> Vec<Candidate> {
        let should_refine = is_sampled || self.get_miss_rate() > MAX_MISS_RATE;
        let Some(nearest) = graph.rank_hints(slot, hints, should_refine) else {
            return graph.search_candidates(slot);
        };
        if is_sampled {
            self.record_sample(hints, &nearest);
        }
        nearest
    }

    fn get_miss_rate(&self) -> f32 {
        f32::from_bits(self.miss_rate_bits.load(Ordering::Relaxed))
    }

    fn record_sample(&self, hints: &[u32], nearest: &[Candidate]) {
        let neighbors = nearest.iter().take(CHECKED_NEIGHBOR_COUNT);
        let miss_count = neighbors.filter(|node| !hints.contains(&node.slot)).count();
        let (sample, mean) = (
            miss_count as f32 / CHECKED_NEIGHBOR_COUNT as f32,
            self.get_miss_rate(),
        );
        let mean = mean + SAMPLE_WEIGHT * (sample - mean);
        self.miss_rate_bits.store(mean.to_bits(), Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn miss_rate_follows_the_recent_samples() {
        let nearest = Vec::from_iter((0..40).map(|slot| Candidate {
            slot,
            distance: slot as f32,
        }));
        let refinement = Refinement::default();
        for (first_hint, expects_refinement) in [(0, false), (4, true), (0, false)] {
            let hints = Vec::from_iter(first_hint..32);
            (0..50).for_each(|_| refinement.record_sample(&hints, &nearest));
            assert_eq!(
                refinement.get_miss_rate() > MAX_MISS_RATE,
                expects_refinement
            );
        }
    }
}

//! Selects the hits of an exact query in an order that no replica, shard or layout changes.

use std::cmp::Ordering;

use raftvec_api::Metric;
use raftvec_index::Neighbor;

use crate::item::Id;

type Candidate<'a> = (Neighbor, Id<'a>);

/// Keeps the first `k` rows by returned score and then by id, which is how routers merge them. A
/// result is therefore a prefix of the result for any greater `k`, as `offset` pages require.
pub(crate) struct ExactRanking<'a> {
    metric: Metric,
    k: usize,
    candidates: Vec<Candidate<'a>>,
    /// At least `k` candidates have this score or a nearer one.
    threshold: Option<f32>,
}

impl<'a> ExactRanking<'a> {
    pub fn new(metric: Metric, k: usize) -> Self {
        Self {
            metric,
            k,
            candidates: Vec::new(),
            threshold: None,
        }
    }

    /// Calls `find_id` only if the row may be among the first `k`.
    pub fn offer_row(&mut self, neighbor: Neighbor, find_id: impl FnOnce() -> Option<Id<'a>>) {
        let metric = self.metric;
        if (self.threshold)
            .is_some_and(|score| metric.compare_scores(neighbor.score, score).is_gt())
        {
            return;
        }
        self.candidates.extend(find_id().map(|id| (neighbor, id)));
        if self.candidates.len() > 2 * self.k {
            let (_, (excluded, _), _) = (self.candidates)
                .select_nth_unstable_by(self.k, |left, right| {
                    compare_candidates(metric, left, right)
                });
            self.threshold = Some(excluded.score);
            self.candidates.truncate(self.k);
        }
    }

    pub fn into_neighbors(mut self) -> Vec<Neighbor> {
        (self.candidates)
            .sort_unstable_by(|left, right| compare_candidates(self.metric, left, right));
        let candidates = self.candidates.into_iter().take(self.k);
        candidates.map(|(neighbor, _)| neighbor).collect()
    }
}

fn compare_candidates(metric: Metric, left: &Candidate<'_>, right: &Candidate<'_>) -> Ordering {
    metric
        .compare_scores(left.0.score, right.0.score)
        .then_with(|| left.1.cmp(&right.1))
}

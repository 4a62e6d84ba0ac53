//! Selects the hits of an exact query, or of one with a cursor, in an order that no replica, shard or layout changes.

use std::cmp::Ordering;

use raftvec_api::{Metric, QueryCursor, Result};
use raftvec_index::Neighbor;

use crate::item::Id;

type Candidate<'a> = (Neighbor, Id<'a>);

/// Keeps the first `k` rows by returned score and then by id, which is how routers merge them. A
/// result is therefore a prefix of the result for any greater `k`, as `offset` pages require.
pub(crate) struct ExactRanking<'a> {
    metric: Metric,
    k: usize,
    cursor: Option<(&'a QueryCursor, Id<'a>)>,
    candidates: Vec<Candidate<'a>>,
    /// At least `k` candidates have this score or a nearer one.
    threshold: Option<f32>,
}

impl<'a> ExactRanking<'a> {
    pub fn new(metric: Metric, k: usize, cursor: Option<&'a QueryCursor>) -> Result<Self> {
        let cursor = match cursor.filter(|cursor| cursor.id.is_some()) {
            Some(cursor) => Some((cursor, Id::from_message(cursor.id.as_ref())?)),
            None => None,
        };
        Ok(Self {
            metric,
            k,
            cursor,
            candidates: Vec::new(),
            threshold: None,
        })
    }

    /// Calls `find_id` only if the row may be among the first `k`.
    pub fn offer_row(&mut self, mut neighbor: Neighbor, find_id: impl FnOnce() -> Option<Id<'a>>) {
        // Protobuf and JavaScript turn a score of -0.0 into 0.0, which sorts before it.
        neighbor.score += 0.0;
        let metric = self.metric;
        if (self.threshold)
            .is_some_and(|score| metric.compare_scores(neighbor.score, score).is_gt())
        {
            return;
        }
        let Some(id) = find_id().filter(|&id| self.is_after_cursor(neighbor.score, id)) else {
            return;
        };
        self.candidates.push((neighbor, id));
        if self.candidates.len() > 2 * self.k {
            let (_, (excluded, _), _) = (self.candidates)
                .select_nth_unstable_by(self.k, |left, right| {
                    compare_candidates(metric, left, right)
                });
            self.threshold = Some(excluded.score);
            self.candidates.truncate(self.k);
        }
    }

    pub fn is_after_cursor(&self, score: f32, id: Id<'a>) -> bool {
        self.cursor.is_none_or(|(cursor, cursor_id)| {
            let order = self.metric.compare_scores(score, cursor.score);
            let order = order.then_with(|| id.cmp(&cursor_id));
            order.is_gt() || order.is_eq() && cursor.is_inclusive
        })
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

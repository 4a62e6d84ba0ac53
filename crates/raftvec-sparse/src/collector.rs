//! The selection of the best rows of a search.

use std::cmp::Ordering;

/// A search result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScoredRow {
    /// The number that the row was inserted with.
    pub row: u64,
    /// The products of the common terms' values, summed as `f64` in ascending order of terms and
    /// then rounded. It does not depend on the row's segment or shard.
    pub score: f32,
}

/// The caller's part of a search.
pub trait RowSelector {
    /// Returns whether `row` passes the filter. It is called at most once for a row, and only for
    /// live rows whose score may be among the best.
    fn accepts_row(&self, row: u64) -> bool;

    /// Orders rows of equal score, the preferred one first. It must be a total order. An order by
    /// item id makes results independent of row numbers, which change when a tenant moves.
    fn compare_tied_rows(&self, left: u64, right: u64) -> Ordering {
        left.cmp(&right)
    }

    /// Returns whether the search must stop. It is called for each segment, and after every few
    /// thousand lookups.
    fn is_cancelled(&self) -> bool {
        false
    }
}

/// Accepts every row, and prefers the lower row number among equal scores.
pub struct AllRows;

impl RowSelector for AllRows {
    fn accepts_row(&self, _row: u64) -> bool {
        true
    }
}

/// Keeps the best `limit` rows, in a buffer that is truncated when it has twice as many.
pub(crate) struct Collector<'a, S: ?Sized> {
    pub selector: &'a S,
    limit: usize,
    rows: Vec<ScoredRow>,
    /// At least `limit` of `rows` have this score or a greater one.
    threshold: f32,
}

impl<'a, S: RowSelector + ?Sized> Collector<'a, S> {
    /// `limit` must be positive.
    pub fn new(limit: usize, selector: &'a S) -> Self {
        Self {
            selector,
            limit,
            rows: Vec::new(),
            threshold: f32::NEG_INFINITY,
        }
    }

    /// Returns whether a row whose unrounded score is at most `upper_bound` may be a result.
    #[inline]
    pub fn is_competitive(&self, upper_bound: f64) -> bool {
        upper_bound as f32 >= self.threshold
    }

    pub fn push_row(&mut self, row: ScoredRow) {
        self.rows.push(row);
        if self.rows.len() / 2 >= self.limit {
            let (_, last, _) = (self.rows).select_nth_unstable_by(self.limit - 1, |left, right| {
                compare_rows(self.selector, left, right)
            });
            self.threshold = last.score;
            self.rows.truncate(self.limit);
        }
    }

    pub fn into_sorted_rows(mut self) -> Vec<ScoredRow> {
        (self.rows).sort_unstable_by(|left, right| compare_rows(self.selector, left, right));
        self.rows.truncate(self.limit);
        self.rows
    }
}

fn compare_rows(
    selector: &(impl RowSelector + ?Sized),
    left: &ScoredRow,
    right: &ScoredRow,
) -> Ordering {
    // Scores are never NaN. Unlike `total_cmp`, this treats -0 and 0 as equal, as the threshold does.
    (right.score.partial_cmp(&left.score))
        .unwrap_or(Ordering::Equal)
        .then_with(|| selector.compare_tied_rows(left.row, right.row))
}

//! The parameters of an index and of a search.

use crate::metric::{Metric, Neighbor};

/// The shape of one generation's vectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct IndexConfig {
    /// Number of components of every vector.
    pub dimension: usize,
    /// How vectors are compared.
    pub metric: Metric,
}

/// The number of rows that a search returns, and of those whose recall is promised.
#[derive(Clone, Copy, Debug)]
pub struct ResultCount {
    /// The number of rows to return.
    pub k: usize,
    /// If this is less than `k`, the search has only the effort for this many rows. That is
    /// sufficient for one shard's part of a merged result of at least ten rows, if the mean rank
    /// of those rows within their shards is at most that of the nearest `effective_k`.
    pub effective_k: usize,
    /// Which of the rows reach the caller's final result.
    pub selection: ResultSelection,
}

/// How a caller selects its final result from the rows of searches. Audits verify the recall of that result.
/// A count of 0 stands for its default.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResultSelection {
    /// The number of searches of equal shares of a tenant whose rows are merged. By default 1.
    pub shard_count: usize,
    /// The number of rows that the merge keeps. By default `effective_k`.
    pub merged_k: usize,
    /// The caller may keep only this many of those, or any greater number. By default `merged_k`.
    pub min_kept_count: usize,
    /// The number of tenants that share `min_kept_count`, in any proportion. By default 1.
    pub tenant_count: usize,
    /// The caller drops the rows that are not nearer than this. The search still returns them.
    pub score_threshold: Option<f32>,
    /// The caller drops rows by a threshold that no audit can apply, so the search scans.
    pub has_other_threshold: bool,
}

impl ResultSelection {
    pub(crate) fn admits_hit(self, metric: Metric, hit: &Neighbor) -> bool {
        (self.score_threshold).is_none_or(|threshold| metric.is_nearer(hit.score, threshold))
    }

    /// Returns the greatest miss share of one row, apart from a short result. The defaults are resolved.
    pub(crate) fn get_max_row_weight(self) -> f32 {
        self.shard_count as f32 * self.tenant_count as f32 / self.min_kept_count as f32
    }
}

impl ResultCount {
    /// Returns positive and consistent counts. `k` is positive.
    pub(crate) fn resolve_defaults(mut self) -> Self {
        let resolve = |count: usize, default: usize, max: usize| match count {
            0 => default,
            _ => count.min(max),
        };
        self.effective_k = self.effective_k.clamp(1, self.k);
        let selection = &mut self.selection;
        selection.shard_count = selection.shard_count.max(1);
        selection.tenant_count = selection.tenant_count.max(1);
        let max_merged_k = self.k.saturating_mul(selection.shard_count);
        let merged_k = resolve(selection.merged_k, self.effective_k, max_merged_k);
        selection.merged_k = merged_k;
        selection.min_kept_count = resolve(selection.min_kept_count, merged_k, merged_k);
        self
    }
}

impl From<usize> for ResultCount {
    fn from(k: usize) -> Self {
        Self {
            k,
            effective_k: k,
            selection: ResultSelection::default(),
        }
    }
}

/// The granularity of a save. Tests use smaller values.
#[derive(Clone, Copy)]
pub(crate) struct FileSizes {
    /// A power of two, at most 2^16. Part of the file format.
    pub block_slot_count: u32,
    /// A file takes no further section once it has this length.
    pub target_file_bytes: u64,
}

impl Default for FileSizes {
    fn default() -> Self {
        Self {
            // A block's edge lists stay in the L2 cache while a load applies their deltas.
            block_slot_count: 8192,
            // Removing a file can delay the log's fsync, in proportion to its length (journal 125).
            target_file_bytes: 4 << 20,
        }
    }
}

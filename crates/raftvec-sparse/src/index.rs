//! The inverted index of one sparse field of a shard.

use std::sync::Arc;

use imbl::OrdMap;

use crate::collector::{RowSelector, ScoredRow};
use crate::error::{InputError, SearchCancelled, ensure_input};
use crate::live_segment::LiveSegment;
use crate::search::{score_offset, search_segments};
use crate::statistics::TermStatistics;
use crate::tenant::TenantIndex;
use crate::vector::SparseVector;

/// Sizes that affect speed, and never a result.
#[derive(Clone, Copy, Debug)]
pub struct IndexConfig {
    /// No segment has more postings, unless one row has. It bounds the duration of a merge.
    pub max_segment_posting_count: u32,
    /// A save starts another file once the current one has this size.
    pub file_bytes: usize,
}

impl Default for IndexConfig {
    fn default() -> Self {
        Self {
            max_segment_posting_count: 1 << 20,
            file_bytes: 8 << 20,
        }
    }
}

/// What an index holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexUsage {
    /// The number of segments of all tenants.
    pub segment_count: usize,
    /// The number of live rows that have at least one term.
    pub live_row_count: usize,
    /// The sum of the live rows' term counts.
    pub live_posting_count: usize,
    /// The postings of removed rows that no compaction or purge has dropped yet.
    pub dead_posting_count: usize,
    /// The size of the segments, without the allocator's overhead and the map of tenants. Segments
    /// that only an earlier clone retains are not included.
    pub memory_bytes: usize,
}

impl IndexUsage {
    fn update_counts(&mut self, tenant: &TenantIndex, combine: impl Fn(usize, usize) -> usize) {
        for segment in &tenant.segments {
            self.segment_count = combine(self.segment_count, 1);
            self.live_row_count = combine(self.live_row_count, segment.live_row_count);
            self.live_posting_count = combine(self.live_posting_count, segment.live_posting_count);
            self.dead_posting_count =
                combine(self.dead_posting_count, segment.count_dead_postings());
            self.memory_bytes = combine(self.memory_bytes, segment.count_bytes());
        }
    }

    fn add_tenant(&mut self, tenant: &TenantIndex) {
        self.update_counts(tenant, |total, count| total + count);
    }

    fn subtract_tenant(&mut self, tenant: &TenantIndex) {
        self.update_counts(tenant, |total, count| total - count);
    }
}

/// The progress of a purge. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PurgeCursor {
    tenant_id: u32,
    row: u64,
    /// The live postings of the segment that the last call rewrote.
    pub rewritten_posting_count: usize,
}

/// Posting lists over row numbers, separate for each tenant.
///
/// A clone takes constant time and is unaffected by later changes. The writer publishes one for
/// each log position, so searches take no lock.
#[derive(Clone, Default)]
pub struct SparseIndex {
    pub(crate) config: IndexConfig,
    /// Has no tenant without segments.
    pub(crate) tenants: OrdMap<u32, Arc<TenantIndex>>,
    usage: IndexUsage,
}

impl SparseIndex {
    /// Returns an empty index.
    pub fn new(config: IndexConfig) -> Self {
        Self {
            config,
            ..Self::default()
        }
    }

    /// Returns the totals over all tenants, in constant time.
    pub fn get_usage(&self) -> IndexUsage {
        self.usage
    }

    /// Adds rows, whose numbers must ascend and exceed those that the tenant has. An empty vector
    /// is skipped: it matches no query and counts in no statistic, as in Qdrant.
    pub fn insert_rows(
        &mut self,
        tenant_id: u32,
        rows: &[(u64, &SparseVector)],
    ) -> Result<(), InputError> {
        let mut previous_row = (self.get_segments(tenant_id).last()).map(LiveSegment::get_last_row);
        for (position, &(row, _)) in rows.iter().enumerate() {
            if let Some(previous_row) = previous_row.replace(row) {
                ensure_input!(
                    previous_row < row,
                    format!("rows[{position}]"),
                    "has number {row}, but must follow row {previous_row} of tenant_id={tenant_id}"
                );
            }
        }
        let mut rows = rows.to_vec();
        rows.retain(|(_, vector)| !vector.is_empty());
        let max_posting_count = self.config.max_segment_posting_count as usize;
        self.update_tenant(tenant_id, |tenant| {
            tenant.append_rows(&rows, max_posting_count);
            tenant.compact_segments(max_posting_count);
        });
        Ok(())
    }

    /// Removes those of `rows` that the tenant has, and returns their number.
    pub fn remove_rows(&mut self, tenant_id: u32, rows: &[u64]) -> usize {
        let max_posting_count = self.config.max_segment_posting_count as usize;
        let mut removed_count = 0;
        self.update_tenant(tenant_id, |tenant| {
            for &row in rows {
                if let Some((segment_index, offset)) = tenant.find_live_row(row) {
                    tenant.segments[segment_index].mark_dead_row(offset);
                    removed_count += 1;
                }
            }
            tenant.compact_segments(max_posting_count);
        });
        removed_count
    }

    /// Removes all rows of a tenant.
    pub fn remove_tenant(&mut self, tenant_id: u32) {
        self.update_tenant(tenant_id, |tenant| tenant.segments.clear());
    }

    /// Rewrites the first segment at or after `cursor` that has removed rows, and returns the cursor
    /// for the next call. After `None`, the index holds no term or value of the rows that were
    /// removed before the first call. Other changes may occur between the calls.
    pub fn purge_next_segment(&mut self, cursor: PurgeCursor) -> Option<PurgeCursor> {
        let (tenant_id, segment_index) =
            (self.tenants.range(cursor.tenant_id..)).find_map(|(&tenant_id, tenant)| {
                let first_row = if tenant_id == cursor.tenant_id {
                    cursor.row
                } else {
                    0
                };
                (tenant.find_segment_index(first_row)..tenant.segments.len())
                    .find(|&segment_index| tenant.segments[segment_index].has_dead_rows())
                    .map(|segment_index| (tenant_id, segment_index))
            })?;
        let segment = &self.get_segments(tenant_id)[segment_index];
        let next_cursor = PurgeCursor {
            tenant_id,
            row: segment.get_last_row().saturating_add(1),
            rewritten_posting_count: segment.live_posting_count,
        };
        self.update_tenant(tenant_id, |tenant| {
            tenant.rewrite_segments(segment_index..segment_index + 1);
        });
        Some(next_cursor)
    }

    /// Counts the tenant's live rows, and those that have each term of `query`.
    pub fn count_terms(&self, tenant_id: u32, query: &SparseVector) -> TermStatistics {
        let mut statistics = TermStatistics {
            row_count: 0,
            document_frequencies: vec![0; query.len()],
        };
        for segment in self.get_segments(tenant_id) {
            statistics.row_count += segment.live_row_count as u64;
            for (frequency, &term) in
                (statistics.document_frequencies.iter_mut()).zip(query.indices())
            {
                if let Some(list) = segment.segment.find_list(term) {
                    *frequency += list.count_live_postings(segment.get_dead_words()) as u64;
                }
            }
        }
        statistics
    }

    /// Returns the `limit` rows with the greatest scores, best first, among the tenant's rows that
    /// `selector` accepts and that have a term of `query`.
    pub fn search(
        &self,
        tenant_id: u32,
        query: &SparseVector,
        limit: usize,
        selector: &(impl RowSelector + ?Sized),
    ) -> Result<Vec<ScoredRow>, SearchCancelled> {
        search_segments(self.get_segments(tenant_id), query, limit, selector)
    }

    /// Returns the score that a search gives to `row`, if it is live and has a term of `query`. Use
    /// it for rescoring, and instead of a search if a filter lists few rows.
    pub fn score_row(&self, tenant_id: u32, query: &SparseVector, row: u64) -> Option<f32> {
        let tenant = self.tenants.get(&tenant_id)?;
        let (segment_index, offset) = tenant.find_live_row(row)?;
        score_offset(&tenant.segments[segment_index].segment, query, offset)
    }

    pub(crate) fn get_segments(&self, tenant_id: u32) -> &[LiveSegment] {
        (self.tenants.get(&tenant_id)).map_or(&[], |tenant| &tenant.segments)
    }

    pub(crate) fn update_tenant(&mut self, tenant_id: u32, update: impl FnOnce(&mut TenantIndex)) {
        let tenant = Arc::make_mut(self.tenants.entry(tenant_id).or_default());
        self.usage.subtract_tenant(tenant);
        update(tenant);
        self.usage.add_tenant(tenant);
        if tenant.segments.is_empty() {
            self.tenants.remove(&tenant_id);
        }
    }
}

//! The inverted index of one sparse field of a shard.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};

use crate::collector::{RowSelector, ScoredRow};
use crate::config::IndexConfig;
use crate::error::{InputError, SearchCancelled, ensure_input};
use crate::live_segment::LiveSegment;
use crate::search::{score_offset, search_segments};
use crate::statistics::TermStatistics;
use crate::tenant::TenantIndex;
use crate::vector::SparseVector;

/// Merges copy a posting about five times until its segment is too large for a write, and
/// compactions copy up to five postings for each replaced one.
const REWRITTEN_POSTINGS_PER_INSERTED_POSTING: usize = 16;

/// The rows of the segments that a [`crate::Rewrite`] reads. Writes do not merge these segments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReservedRows {
    pub tenant_id: u32,
    pub first_row: u64,
    pub last_row: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct PurgeProgress {
    /// A segment with this id or a greater one has no row that was dead at the start.
    pub first_clean_segment_id: u64,
    /// The tenants before this one are finished.
    pub tenant_id: u32,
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
    /// The live and dead postings of the segments that are due for a merge or a compaction.
    pub due_posting_count: usize,
    /// The size of the segments, without the allocator's overhead and the map of tenants. Segments
    /// that only an earlier clone retains are not included.
    pub memory_bytes: usize,
}

impl IndexUsage {
    fn update_counts(&mut self, tenant: &TenantIndex, combine: impl Fn(usize, usize) -> usize) {
        self.due_posting_count = combine(self.due_posting_count, tenant.due_posting_count);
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

/// Posting lists over row numbers, separate for each tenant.
///
/// A clone takes constant time and is unaffected by later changes. The writer publishes one for
/// each log position, so searches take no lock.
#[derive(Clone, Default)]
pub struct SparseIndex {
    pub(crate) config: IndexConfig,
    /// Has no tenant without segments.
    pub(crate) tenants: OrdMap<u32, Arc<TenantIndex>>,
    /// The tenants whose `due_posting_count` is positive.
    pub(crate) due_tenant_ids: OrdSet<u32>,
    pub(crate) reserved_rows: Option<ReservedRows>,
    pub(crate) purge: Option<PurgeProgress>,
    /// The postings that writes may rewrite. Only insertions raise it, so the segments that a clone
    /// retains are proportional to the insertions since then.
    inline_budget: usize,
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
        let posting_count: usize = rows.iter().map(|(_, vector)| vector.len()).sum();
        self.inline_budget = (self.config.max_inline_posting_count)
            .min(self.inline_budget + REWRITTEN_POSTINGS_PER_INSERTED_POSTING * posting_count);
        let max_posting_count = self.config.max_segment_posting_count as usize;
        self.write_tenant(tenant_id, |tenant| {
            tenant.append_rows(&rows, max_posting_count)
        });
        Ok(())
    }

    /// Removes those of `rows` that the tenant has, and returns their number.
    pub fn remove_rows(&mut self, tenant_id: u32, rows: &[u64]) -> usize {
        let mut removed_count = 0;
        self.write_tenant(tenant_id, |tenant| {
            removed_count = tenant.remove_rows(rows);
            tenant.segments.retain(|segment| segment.live_row_count > 0);
        });
        removed_count
    }

    /// Removes all rows of a tenant.
    pub fn remove_tenant(&mut self, tenant_id: u32) {
        self.update_tenant(tenant_id, |tenant| tenant.segments.clear());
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
        let (segment, offset) = self.tenants.get(&tenant_id)?.find_live_row(row)?;
        score_offset(&segment.segment, query, offset)
    }

    pub(crate) fn get_segments(&self, tenant_id: u32) -> &[LiveSegment] {
        (self.tenants.get(&tenant_id)).map_or(&[], |tenant| &tenant.segments)
    }

    /// Runs `write`, and then the small rewrites that the budget allows.
    fn write_tenant(&mut self, tenant_id: u32, write: impl FnOnce(&mut TenantIndex)) {
        let reserved_rows = (self
            .reserved_rows
            .filter(|rows| rows.tenant_id == tenant_id))
        .map(|rows| rows.first_row..=rows.last_row);
        let (config, mut budget) = (self.config, self.inline_budget);
        self.update_tenant(tenant_id, |tenant| {
            write(tenant);
            tenant.rewrite_small_segments(config, reserved_rows, &mut budget);
        });
        self.inline_budget = budget;
    }

    pub(crate) fn update_tenant(&mut self, tenant_id: u32, update: impl FnOnce(&mut TenantIndex)) {
        let tenant = Arc::make_mut(self.tenants.entry(tenant_id).or_default());
        self.usage.subtract_tenant(tenant);
        let was_due = tenant.due_posting_count > 0;
        update(tenant);
        let due_rewrites = tenant.list_due_rewrites(self.config);
        tenant.due_posting_count = due_rewrites.map(|rewrite| rewrite.posting_count).sum();
        self.usage.add_tenant(tenant);
        match (was_due, tenant.due_posting_count > 0) {
            (false, true) => self.due_tenant_ids.insert(tenant_id),
            (true, false) => self.due_tenant_ids.remove(&tenant_id),
            _ => None,
        };
        if tenant.segments.is_empty() {
            self.tenants.remove(&tenant_id);
        }
    }
}

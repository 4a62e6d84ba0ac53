//! Merges, compactions and purges that run concurrently with writes.
//!
//! [`SparseIndex::plan_rewrite`] reserves adjacent segments, [`Rewrite::execute`] copies their live
//! rows without access to the index, and [`SparseIndex::install_rewrite`] replaces them.

use std::ops::Range;
use std::sync::Arc;

use crate::index::{PurgeProgress, ReservedRows, SparseIndex};
use crate::live_segment::LiveSegment;
use crate::segment::{RetentionGuard, get_next_segment_id};

/// Segments to be replaced with one.
pub struct Rewrite {
    rows: ReservedRows,
    sources: Vec<LiveSegment>,
}

/// A [`Rewrite`] and its output. Dropping it may free the replaced segments.
pub struct ExecutedRewrite {
    rewrite: Rewrite,
    merged: LiveSegment,
}

impl Rewrite {
    /// Returns the memory of the segments that it replaces.
    pub fn count_source_bytes(&self) -> usize {
        self.sources.iter().map(LiveSegment::count_bytes).sum()
    }

    /// Copies at most `max_segment_posting_count` postings, unless one row has more.
    pub fn execute(self) -> ExecutedRewrite {
        ExecutedRewrite {
            merged: LiveSegment::merge_segments(&self.sources),
            rewrite: self,
        }
    }
}

impl SparseIndex {
    /// Makes every segment with removed rows due for a rewrite. Once [`Self::is_purging`] is false,
    /// the index holds no term or value of the rows that were removed before this call.
    pub fn start_purge(&mut self) {
        // The output of an earlier plan may have such rows.
        self.reserved_rows = None;
        self.purge = Some(PurgeProgress {
            first_clean_segment_id: get_next_segment_id(),
            tenant_id: 0,
        });
    }

    /// Returns whether [`Self::plan_rewrite`] has yet to finish the last purge.
    pub fn is_purging(&self) -> bool {
        self.purge.is_some()
    }

    /// Returns the next rewrite that is due, and cancels the previous one unless it is installed.
    pub fn plan_rewrite(&mut self) -> Option<Rewrite> {
        self.reserved_rows = None;
        let (tenant_id, range) = self.advance_purge().or_else(|| {
            let tenant_id = *self.due_tenant_ids.get_min()?;
            let mut rewrites = self.tenants[&tenant_id].list_due_rewrites(self.config);
            Some((tenant_id, rewrites.next()?.segment_indexes))
        })?;
        let sources = self.get_segments(tenant_id)[range].to_vec();
        let rows = ReservedRows {
            tenant_id,
            first_row: sources[0].get_rows()[0],
            last_row: sources[sources.len() - 1].get_last_row(),
        };
        self.reserved_rows = Some(rows);
        Some(Rewrite { rows, sources })
    }

    /// Replaces the sources of `executed`, unless it was cancelled or one of them has lost all rows.
    /// They hold `guard` until no clone of the index has any of them.
    pub fn install_rewrite(&mut self, executed: &ExecutedRewrite, guard: RetentionGuard) {
        let Rewrite { rows, sources } = &executed.rewrite;
        if (self.reserved_rows.take_if(|reserved| reserved == rows)).is_none() {
            return;
        }
        self.update_tenant(rows.tenant_id, |tenant| {
            let start = tenant.find_segment_index(rows.first_row);
            let range = start..start + sources.len();
            let pairs =
                (tenant.segments.get(range.clone())).map(|current| current.iter().zip(sources));
            let Some(pairs) = pairs.filter(|pairs| {
                (pairs.clone())
                    .all(|(current, source)| Arc::ptr_eq(&current.segment, &source.segment))
            }) else {
                return;
            };
            let mut merged = executed.merged.clone();
            for (current, source) in pairs {
                source.segment.hold_guard(guard.clone());
                for row in current.list_rows_removed_since(source) {
                    merged.remove_row(row);
                }
            }
            tenant.segments.splice(range, [merged]);
        });
    }

    /// Returns the first segment that the purge must rewrite, or ends the purge.
    fn advance_purge(&mut self) -> Option<(u32, Range<usize>)> {
        let progress = self.purge.take()?;
        let is_due = |segment: &LiveSegment| {
            segment.has_dead_rows() && segment.segment.id < progress.first_clean_segment_id
        };
        let (tenant_id, segment_index) = (self.tenants.range(progress.tenant_id..))
            .find_map(|(&id, tenant)| Some((id, tenant.segments.iter().position(is_due)?)))?;
        self.purge = Some(PurgeProgress {
            tenant_id,
            ..progress
        });
        Some((tenant_id, segment_index..segment_index + 1))
    }
}

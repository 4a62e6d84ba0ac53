//! The counters and digests of a shard.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::Shard;
use crate::view::View;

/// A digest is kept at each log index that is a multiple of this, so that replicas at different
/// positions have indexes in common.
const DIGEST_INTERVAL: u64 = 256;
const DIGEST_HISTORY_LENGTH: usize = 32;
/// Approximate CPU time to link one row into a graph.
const LINK_DURATION: Duration = Duration::from_micros(100);
/// The dimension above which the time to link a row grows in proportion.
const LINK_REFERENCE_DIMENSION: f64 = 128.0;

/// Counters of a [`Shard`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ShardStatistics {
    /// Log index of the last applied entry.
    pub applied_index: u64,
    /// Live items.
    pub item_count: u64,
    /// Tenant records.
    pub tenant_count: u64,
    /// Vectors that wait for a move to another cell, for a graph or for its calibration.
    pub unlinked_count: u64,
    /// The lowest recall that calibration measured, if any index is calibrated.
    pub measured_recall: Option<f32>,
    /// Searches that used a graph, since the current indexes were created or loaded.
    pub graph_search_count: u64,
    /// Likewise, those that scanned the index instead.
    pub scan_count: u64,
    /// Size of the item and vector rows, including dead ones.
    pub row_bytes: u64,
    /// The part of `row_bytes` that need not be in memory: the vectors of the sealed segments.
    pub evictable_bytes: u64,
    /// The part of `evictable_bytes` that is not in memory.
    pub uncached_bytes: u64,
    /// Approximate size of the indexes in memory.
    pub index_bytes: u64,
}

impl Shard {
    /// Returns the counters. With thousands of tenants, `index_bytes` can be some seconds old.
    pub fn get_statistics(&self) -> ShardStatistics {
        let view = self.published_view.load();
        let mut statistics = ShardStatistics {
            applied_index: view.applied_index,
            item_count: view.items.live.row_count as u64,
            tenant_count: view.tenants.len() as u64,
            unlinked_count: self.count_unindexed_vectors(),
            measured_recall: self.get_measured_recall(),
            row_bytes: view.get_row_bytes() as u64,
            index_bytes: self.index_sizes.get_sizes(&view).measured_bytes
                + view.sparse_indexes.get_memory_bytes(),
            ..ShardStatistics::default()
        };
        for generation in &view.generations {
            statistics.evictable_bytes += generation.vectors.get_evictable_bytes() as u64;
            statistics.uncached_bytes += generation.vectors.get_uncached_bytes() as u64;
            statistics.graph_search_count += generation.index.get_graph_search_count();
            statistics.scan_count += generation.index.get_scan_count();
        }
        statistics
    }

    /// Returns the live items of each tenant.
    pub fn list_tenant_item_counts(&self) -> Vec<(String, u64)> {
        let view = self.published_view.load();
        let tenants = view.tenants.iter();
        (tenants.map(|(name, tenant)| (name.to_owned(), tenant.item_count))).collect()
    }

    /// Returns [`ShardStatistics::unlinked_count`] in constant time.
    pub fn count_unindexed_vectors(&self) -> u64 {
        let view = self.published_view.load();
        let indexes = view.generations.iter().map(|generation| &generation.index);
        indexes
            .map(|index| index.get_unindexed_count() + index.get_graph_backlog_count())
            .sum()
    }

    /// Returns [`ShardStatistics::measured_recall`], in time proportional to the number of graphs.
    pub fn get_measured_recall(&self) -> Option<f32> {
        let view = self.published_view.load();
        (view.generations.iter())
            .filter_map(|generation| generation.index.get_measured_recall())
            .reduce(f32::min)
    }

    /// Estimates the CPU time to repeat the linking and payload indexing that no snapshot holds. It
    /// takes constant time and no lock.
    pub fn estimate_unsaved_link_duration(&self) -> Duration {
        let view = self.published_view.load();
        let durations = view.generations.iter().map(|generation| {
            let cost_factor =
                (f64::from(generation.metadata.spec.dimension) / LINK_REFERENCE_DIMENSION).max(1.0);
            LINK_DURATION.mul_f64(generation.index.get_unsaved_link_count() as f64 * cost_factor)
        });
        view.payload_indexes.estimate_unsaved_duration() + durations.sum()
    }

    /// Returns the sum of the dimensions of the vectors of [`Self::get_unlinked_count`], in constant time.
    pub fn count_unlinked_values(&self) -> u64 {
        let view = self.published_view.load();
        let value_counts = view.generations.iter().map(|generation| {
            generation.index.get_unlinked_count() * u64::from(generation.metadata.spec.dimension)
        });
        value_counts.sum()
    }

    /// Returns the number of vectors that wait for another cell or, without cells, to be linked. It takes
    /// constant time.
    pub fn get_unlinked_count(&self) -> u64 {
        let view = self.published_view.load();
        view.generations
            .iter()
            .map(|generation| generation.index.get_unlinked_count())
            .sum()
    }

    /// Returns the unlinked vectors plus the dead index slots that are overdue, in constant time.
    pub fn get_index_backlog_count(&self) -> u64 {
        let view = self.published_view.load();
        let generations = view.generations.iter();
        generations
            .map(|generation| generation.index.get_backlog_count())
            .sum()
    }

    /// Returns the number of vector values that make queries dearer until maintenance has run, or that
    /// wait for a sweep or a merge, in constant time.
    pub fn count_unmaintained_values(&self) -> u64 {
        let view = self.published_view.load();
        let value_counts = view.generations.iter().map(|generation| {
            let index = &generation.index;
            let row_count = index.get_unindexed_count().max(index.get_backlog_count())
                + index.get_graph_lag_count();
            row_count * u64::from(generation.metadata.spec.dimension)
        });
        value_counts.sum::<u64>() + view.sparse_indexes.count_due_postings()
    }

    /// Returns the size of the dead rows and that of all rows, in constant time.
    pub fn get_dead_and_total_bytes(&self) -> (u64, u64) {
        let view = self.published_view.load();
        let vector_bytes = view
            .generations
            .iter()
            .map(|generation| generation.vectors.live.bytes);
        let (live_bytes, total_bytes) = (
            view.items.live.bytes + vector_bytes.sum::<usize>(),
            view.get_row_bytes(),
        );
        ((total_bytes - live_bytes) as u64, total_bytes as u64)
    }

    /// Returns the dimension of each generation.
    pub fn list_dimensions(&self) -> Vec<u32> {
        let generations = &self.published_view.load().generations;
        Vec::from_iter(
            generations
                .iter()
                .map(|generation| generation.metadata.spec.dimension),
        )
    }

    /// Returns the log index of the last applied entry.
    pub fn get_applied_index(&self) -> u64 {
        self.published_view.load().applied_index
    }

    /// Returns the size of the rows that entries have appended since the last restore, without those
    /// of dropped generations.
    pub fn get_appended_bytes(&self) -> u64 {
        self.published_view.load().get_appended_bytes()
    }

    /// Returns the greatest `format_version` among the applied commands.
    pub fn get_format_version(&self) -> u32 {
        self.published_view.load().format_version
    }

    /// Returns the number of clients that have deduplication records.
    pub fn get_client_count(&self) -> u64 {
        self.client_count.load(Ordering::Relaxed) as u64
    }

    /// Returns recent log indexes in ascending order, ending with the last applied one, each with
    /// the digest of the state there. Replicas that differ at an index have diverged.
    pub fn get_digests(&self) -> Vec<(u64, u64)> {
        let view = self.published_view.load();
        let mut digests = Vec::from(self.digests.lock().clone());
        digests.retain(|&(log_index, _)| log_index < view.applied_index);
        if view.check_storage().is_ok() {
            digests.push((
                view.applied_index,
                self.digest_calculator.lock().compute_digest(&view),
            ));
        }
        digests
    }

    /// Returns a digest of the live rows alone, which an upgrade does not change.
    pub fn compute_row_digest(&self) -> u64 {
        super::digest::compute_row_digest(&self.published_view.load())
    }

    pub(super) fn record_digest_if_due(&self, view: &View) {
        if !view.applied_index.is_multiple_of(DIGEST_INTERVAL) {
            return;
        }
        let mut digests = self.digests.lock();
        if digests.len() == DIGEST_HISTORY_LENGTH {
            digests.pop_front();
        }
        digests.push_back((
            view.applied_index,
            self.digest_calculator.lock().compute_digest(view),
        ));
    }
}

//! Decides which of a shard's original vectors and payloads are in memory.

use std::sync::Arc;

use raftvec_api::ReadRequest;
use raftvec_api::read_request::Operation;
use raftvec_snapshot::Repository;

use super::Shard;
use super::apply_memory::MemoryPermit;
use crate::generation::Generation;
use crate::item::ItemRecord;
use crate::rows::{Segment, list_published_files};

impl Shard {
    /// Returns whether `request` may read vectors or payloads that are not in memory.
    pub fn may_wait_for_disk(&self, request: &ReadRequest) -> bool {
        let (searched, projection) = match &request.operation {
            Some(Operation::Query(query)) => (query.find_dense_vector(), &query.projection),
            Some(Operation::Get(get)) => (None, &get.projection),
            Some(Operation::Scroll(scroll)) => (None, &scroll.projection),
            Some(Operation::OrderedScroll(scroll)) => (None, &scroll.projection),
            Some(Operation::Count(_) | Operation::Facet(_)) => (None, &None),
            Some(Operation::ExportRows(_)) => return true,
            _ => return false,
        };
        let returns_vectors = projection
            .as_ref()
            .is_some_and(|projection| projection.vectors);
        let view = self.published_view.load();
        view.items.file_access.has_open_files()
            || view.generations.iter().any(|generation| {
                !generation.is_in_memory()
                    && (returns_vectors
                        || searched
                            .is_some_and(|vector| vector.generation == generation.get_name()))
            })
    }

    /// Returns whether searches still read an index from its loaded files, which is slower.
    pub fn is_index_in_files(&self) -> bool {
        let view = self.published_view.load();
        (view.generations.iter()).any(|generation| generation.index.is_in_files())
    }

    /// Returns whether searches scan until the edges of an earlier release's graph are checked.
    pub fn has_unchecked_graph(&self) -> bool {
        let view = self.published_view.load();
        (view.generations.iter()).any(|generation| generation.index.has_unchecked_graph())
    }

    /// Loads a few segments of a generation whose remaining vectors fit into `available_bytes`, on
    /// `reader_count` threads, and subtracts their size. Returns whether there was any work.
    ///
    /// A part of a generation is not loaded, because the page cache makes better use of that
    /// memory: it keeps the rows that queries read.
    pub fn cache_vectors(&self, available_bytes: &mut usize, reader_count: usize) -> bool {
        self.list_generations_by_priority(|generation| !generation.vectors.is_fully_cached())
            .iter()
            .any(|generation| {
                let remaining_bytes = available_bytes
                    .checked_sub(generation.vectors.get_uncached_bytes())
                    .filter(|_| !generation.metadata.spec.on_disk);
                *available_bytes = remaining_bytes.unwrap_or(*available_bytes);
                generation
                    .vectors
                    .cache_next_segments(remaining_bytes.map_or(0, |_| reader_count))
            })
    }

    /// Drops saved vectors from memory, and subtracts their size from `excess_bytes` until that is
    /// zero. Call it periodically even without an excess, for `on_disk` and to release compacted files.
    pub fn evict_vectors(&self, repository: &Repository, excess_bytes: &mut usize) {
        let mut has_released_files = false;
        let generations = self.list_generations_by_priority(|generation| {
            *excess_bytes > 0
                || generation.metadata.spec.on_disk
                || !generation.vectors.is_fully_cached()
        });
        for generation in generations.iter().rev() {
            let mut unlimited_bytes = usize::MAX;
            let excess_bytes = match generation.metadata.spec.on_disk {
                true => &mut unlimited_bytes,
                false => &mut *excess_bytes,
            };
            has_released_files |= generation.vectors.evict_segments(repository, excess_bytes);
        }
        if has_released_files {
            remove_released_files(repository);
        }
    }

    /// Returns [`ShardConfig::keeps_payloads_on_disk`](crate::ShardConfig::keeps_payloads_on_disk).
    pub fn keeps_payloads_on_disk(&self) -> bool {
        self.config.keeps_payloads_on_disk
    }

    /// Frees the item segments that compaction has replaced, and drops the payloads of the published
    /// snapshot's segments from memory if the configuration asks for that. Call it periodically.
    pub fn evict_payloads(&self, repository: &Repository) {
        if self.config.keeps_payloads_on_disk {
            self.force_payload_eviction(repository);
        } else {
            self.evict_merged_payloads(repository, 0);
        }
        self.release_item_sources(MemoryPermit::acquire_for_copy);
    }

    /// Like [`Self::evict_payloads`], whatever the configuration.
    pub fn force_payload_eviction(&self, repository: &Repository) {
        self.evict_merged_payloads(repository, usize::MAX);
        let published_files = std::cell::LazyCell::new(|| list_published_files(repository));
        let is_saved = |segment: &Segment<ItemRecord>| {
            segment.is_sealed
                && segment.is_data_resident()
                && (segment.get_file()).is_some_and(|file| published_files.contains(&file))
        };
        let items = self.published_view.load().items.clone();
        for segment in items.segments.iter().map(|segment| &segment.rows) {
            if is_saved(segment)
                && let Some(replacement) =
                    segment.leave_data_in_file(repository, &items.file_access)
            {
                self.replace_item_segment(segment, replacement);
            }
        }
    }

    /// Makes the saved item segments that compaction has merged read their own files: all that depend on
    /// other files, and up to `excess_bytes` of those in memory.
    fn evict_merged_payloads(&self, repository: &Repository, mut excess_bytes: usize) {
        let view = self.published_view.load_full();
        if view.items.evict_segments(repository, &mut excess_bytes) {
            drop(view);
            remove_released_files(repository);
        }
    }

    /// `replacement` must have the rows of `segment`. It has no effect if compaction has replaced that.
    pub(super) fn replace_item_segment(
        &self,
        segment: &Arc<Segment<ItemRecord>>,
        replacement: Segment<ItemRecord>,
    ) {
        let mut state = self.state.write();
        let mut segments = state.view.items.segments.iter_mut();
        if let Some(current) = segments.find(|current| Arc::ptr_eq(&current.rows, segment)) {
            current.rows = Arc::new(replacement);
            self.publish_and_retire_view(&mut state);
        }
    }

    /// Returns why the state must be restored before it can be used again, if it must.
    pub fn get_storage_failure(&self) -> Option<String> {
        self.published_view.load().check_storage().err()
    }

    /// Returns whether an evictable segment is in memory. After an eviction that left an excess, such a
    /// segment needs a snapshot first.
    pub fn has_evictable_segments(&self) -> bool {
        let view = self.published_view.load();
        let mut item_segments = view.items.segments.iter().map(|segment| &segment.rows);
        self.get_cached_vector_bytes() > 0
            || self.config.keeps_payloads_on_disk
                && item_segments.any(|segment| {
                    segment.is_sealed && (segment.is_in_memory() || segment.has_sources())
                })
    }

    /// Returns the size of the vectors in memory that [`Self::evict_vectors`] can drop once they are saved.
    pub fn get_cached_vector_bytes(&self) -> usize {
        let view = self.published_view.load();
        (view.generations.iter())
            .map(|generation| &generation.vectors)
            .map(|table| (table.get_evictable_bytes()).saturating_sub(table.get_uncached_bytes()))
            .sum()
    }

    /// A clone, unlike the published view, does not delay removals while a low-priority thread waits
    /// for a core. It takes time for each segment, so periodic checks clone only those with work.
    pub(super) fn clone_generations(
        &self,
        has_work: impl Fn(&Generation) -> bool,
    ) -> Vec<Generation> {
        let view = self.published_view.load();
        let generations = view.generations.iter();
        Vec::from_iter(
            generations
                .filter(|generation| has_work(generation))
                .cloned(),
        )
    }

    /// Queries use a generation that is being backfilled least.
    fn list_generations_by_priority(
        &self,
        has_work: impl Fn(&Generation) -> bool,
    ) -> Vec<Generation> {
        let mut generations = self.clone_generations(has_work);
        generations.sort_by_key(|generation| !generation.metadata.is_active_by_default);
        generations
    }
}

pub(super) fn remove_released_files(repository: &Repository) {
    if let Err(error) = repository.collect_garbage() {
        tracing::warn!(%error, "removing the files of compacted segments failed");
    }
}

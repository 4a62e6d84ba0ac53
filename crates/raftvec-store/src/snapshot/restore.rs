//! Loads a snapshot and rebuilds the structures that it does not store.

use std::sync::Arc;

use raftvec_resources::get_memory_budget;
use raftvec_snapshot::{Error, FileRef, Manifest, Repository, Result};
use rayon::prelude::*;

use super::index_file::restore_index;
use super::purged_files::PurgedFiles;
use super::root::SnapshotRoot;
use super::sparse_files::restore_sparse_indexes;
use super::stored_rows::StoredTable;
use super::stored_state::StoredState;
use super::vector_files::VectorFiles;
use super::{SavedState, create_damage_error};
use crate::ShardConfig;
use crate::apply::{State, list_bulk_writes};
use crate::deduplication::DeduplicationTable;
use crate::filter::LoadedIndexes;
use crate::generation::{Generation, GenerationMetadata, check_generation_spec};
use crate::id_map::IdMap;
use crate::item::ItemTable;
use crate::rows::{FileAccess, ParseResult, Record, Segment, Table, TableSegment, ensure};
use crate::sparse::SparseIndexes;
use crate::tenant::Tenant;
use crate::view::View;

pub(crate) fn restore_state(
    config: &Arc<ShardConfig>,
    repository: &Repository,
    manifest: &Manifest,
) -> Result<State> {
    let root = decode_root(manifest)?;
    let mut saved = SavedState::load(repository, root.state_files)?;
    saved.purged_files = PurgedFiles::new(root.purged_index);
    (saved.purged_files).add_files(repository, &manifest.contents.files);
    let checksums = root.metadata_checksums;
    let vector_files = VectorFiles::open(repository, config, &saved.state, checksums)?;
    let mut entries = Vec::from_iter(&manifest.contents.files);
    entries.retain(|entry| !vector_files.is_read_on_demand(&entry.file));
    entries.sort_by_key(|entry| entry.is_derived);
    repository.prefetch_files(entries.iter().map(|entry| entry.file));
    let loader = SnapshotLoader {
        config,
        repository,
        state_file: saved.files[0],
        vector_files,
    };
    loader.convert_result(check_stored_state(
        &saved.state,
        config,
        manifest.last_applied_index,
    ))?;
    let (mut view, id_map) = loader.load_rows(&saved.state)?;
    view.purge = root.purge;

    let mut payload_indexes = LoadedIndexes::default();
    let mut sparse_indexes = view.sparse_indexes.clone();
    let indexes = rayon::in_place_scope(|scope| {
        if !sparse_indexes.is_empty() {
            let roots = &root.sparse_index_files;
            scope.spawn(|_| sparse_indexes = restore_sparse_indexes(repository, roots, &view));
        }
        if let Some(file) = &root.payload_index_file {
            scope.spawn(|_| payload_indexes = LoadedIndexes::load(repository, file, &view));
        }
        let generations = view.generations.iter();
        generations
            .map(|generation| restore_index(repository, &root.indexes, &view, generation))
            .collect::<Result<Vec<_>>>()
    })?;
    for (generation, (index, is_loaded)) in view.generations.iter_mut().zip(indexes) {
        index.mark_purged(root.purged_index);
        generation.index = Arc::new(index);
        if !is_loaded {
            payload_indexes.remove_generation(generation.metadata.id);
        }
    }
    payload_indexes.add_to_view(&view);
    sparse_indexes.mark_purged(root.purged_index);
    view.sparse_indexes = sparse_indexes;
    Ok(State {
        view,
        id_map,
        deduplication: DeduplicationTable::from_records(saved.state.clients.clone()),
        saved_state: Arc::new(Some(saved).into()),
        ..State::new(config.clone())
    })
}

pub(super) fn decode_root(manifest: &Manifest) -> Result<SnapshotRoot> {
    let index = manifest.last_applied_index;
    SnapshotRoot::decode(&manifest.contents.state).map_err(|reason| Error::UnsupportedContent {
        path: format!("manifest at last_applied_index={index}").into(),
        reason,
    })
}

struct SnapshotLoader<'a> {
    config: &'a Arc<ShardConfig>,
    repository: &'a Repository,
    state_file: FileRef,
    vector_files: VectorFiles<'a>,
}

impl SnapshotLoader<'_> {
    fn load_rows(&self, stored: &StoredState) -> Result<(View, IdMap)> {
        let load_file = |file: &FileRef, access: &_| {
            let segment = Segment::load(self.repository, file)?;
            // A node whose data exceeds its memory must still start, so that the data can be deleted.
            let lacks_memory = || get_memory_budget().reserve_load(file.length).is_err();
            let smaller = (self.config.keeps_payloads_on_disk || lacks_memory())
                .then(|| segment.leave_data_in_file(self.repository, access));
            Ok(smaller.flatten().unwrap_or(segment))
        };
        let items = self.load_table(&stored.items, load_file, Segment::check_id_lengths)?;
        let (id_map, generations) = rayon::join(
            || IdMap::from_items(&items),
            || {
                let (generations, origins) = (stored.generations.iter(), items.map_origins());
                generations
                    .map(|(metadata, vectors)| {
                        self.load_generation(metadata, vectors, &items, origins.clone())
                    })
                    .collect::<Result<_>>()
            },
        );
        let tenants = stored.tenants.clone();
        let view = View {
            config: self.config.clone(),
            applied_index: stored.applied_index,
            format_version: stored.format_version,
            last_override: stored.last_override,
            generations: generations?,
            items,
            dropped_generations: stored.dropped_generations.clone(),
            indexed_keys: stored.indexed_keys.clone(),
            payload_indexes: Arc::default(),
            sparse_indexes: SparseIndexes::new(self.config.spec.sparse_fields.len()),
            purge: Default::default(),
            absence_markers: stored.absence_markers.clone(),
            min_alias_version: stored.min_alias_version,
            applied_replacements: stored.applied_replacements.clone(),
            earlier_views: list_bulk_writes(&tenants),
            tenants,
            has_explicit_tenants: stored.has_explicit_tenants,
            quarantines: stored.quarantines.clone(),
            placements: stored.placements.clone(),
        };
        self.convert_result(check_tenants(&view))?;
        Ok((view, id_map))
    }

    fn load_generation(
        &self,
        metadata: &GenerationMetadata,
        vectors: &StoredTable,
        items: &ItemTable,
        edited_items: imbl::OrdMap<u64, u64>,
    ) -> Result<Generation> {
        let load_file = |file: &_, access: &_| self.vector_files.load_segment(file, access);
        let vectors = self.load_table(vectors, load_file, |segment| {
            Segment::check_length(segment, &metadata.spec)
        })?;
        let mut generation = Generation::new(metadata.clone(), vectors, items);
        self.convert_result(generation.map_loaded_vectors(items, edited_items))?;
        Ok(generation)
    }

    fn load_table<R: Record>(
        &self,
        stored: &StoredTable,
        load_segment: impl Fn(&FileRef, &FileAccess) -> Result<Segment<R>> + Sync,
        check_rows: impl Fn(&Segment<R>) -> ParseResult<()> + Sync,
    ) -> Result<Table<R>> {
        let file_access = FileAccess::default();
        let load_file = |file| {
            let segment = load_segment(file, &file_access)?;
            check_rows(&segment)
                .map_err(|reason| create_damage_error(self.repository, file, reason))?;
            Ok(segment)
        };
        let segments = stored.segments.par_iter().map(|(rows, liveness)| {
            let sources = rows
                .list_files()
                .iter()
                .map(load_file)
                .collect::<Result<_>>()?;
            let segment = self.convert_result(rows.assemble_segment(sources, &file_access))?;
            Ok(TableSegment::new(segment, liveness.clone()))
        });
        let segments = segments.collect::<Result<_>>()?;
        self.convert_result(Table::from_segments(
            segments,
            stored.next_row_number,
            self.config.segment_bytes,
            file_access,
        ))
    }

    /// Reports a failed check as damage of the state file.
    fn convert_result<T>(&self, result: ParseResult<T>) -> Result<T> {
        result.map_err(|reason| create_damage_error(self.repository, &self.state_file, reason))
    }
}

fn check_stored_state(
    stored: &StoredState,
    config: &ShardConfig,
    applied_index: u64,
) -> ParseResult<()> {
    let identity = (
        &stored.collection_uuid,
        stored.shard_index,
        stored.applied_index,
    );
    let expected_identity = (&config.collection_uuid, config.shard_index, applied_index);
    ensure!(
        identity == expected_identity,
        "(collection_uuid, shard_index, applied_index) is {identity:?}; expected {expected_identity:?}"
    );
    ensure!(
        !stored.generations.is_empty(),
        "the shard state has no generation"
    );
    for (metadata, _) in &stored.generations {
        check_generation_spec(&metadata.spec).map_err(|error| error.message)?;
    }
    Ok(())
}

/// Checks the tenant records against the generations and the numbers of live rows.
fn check_tenants(view: &View) -> ParseResult<()> {
    for (name, tenant) in view.tenants.iter_with_staging() {
        ensure!(
            tenant.coverages.len() == view.generations.len()
                && tenant
                    .coverages
                    .iter()
                    .all(|coverage| coverage.vector_count <= tenant.item_count),
            "the coverage of tenant {name:?} does not match the generations or its item_count"
        );
    }
    let check_sum = |field: &str, get_count: &dyn Fn(&Tenant) -> u64, row_count: usize| {
        let sum = view
            .tenants
            .values()
            .map(get_count)
            .fold(0, u64::saturating_add);
        ensure!(
            sum == row_count as u64,
            "the tenants' {field} sums to {sum}, but {row_count} rows are live"
        );
        Ok(())
    };
    for (index, generation) in view.generations.iter().enumerate() {
        let row_count = generation.vectors.live.row_count;
        check_sum(
            "vector_count",
            &|tenant| tenant.coverages[index].vector_count,
            row_count,
        )?;
    }
    check_sum(
        "item_count",
        &|tenant| tenant.item_count,
        view.items.live.row_count,
    )
}

//! Loads saved payload indexes. Maintenance builds any that are unusable again.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftvec_api::PayloadPath;
use raftvec_resources::get_memory_budget;
use raftvec_snapshot::{FileRef, LoadedFile, Repository, Result};
use rayon::prelude::*;

use super::{Root, SavedIndex, StoredBlock};
use crate::filter::block::{BlockIndex, Space};
use crate::filter::field::{BlockIndexes, Field};
use crate::filter::value_index::ValueIndex;
use crate::rows::{ParseResult, ensure};
use crate::view::View;

/// Indexes that wait for the vector indexes, whose slots they refer to.
#[derive(Default)]
pub(crate) struct LoadedIndexes(Vec<LoadedField>);

struct LoadedField {
    space: Space,
    path: PayloadPath,
    blocks: Vec<LoadedBlock>,
}

struct LoadedBlock {
    stored: StoredBlock,
    pack: FileRef,
    values: ValueIndex,
}

impl LoadedIndexes {
    /// Loads the usable indexes of `root_file`, which belongs to the snapshot of `view`.
    pub fn load(repository: &Repository, root_file: &FileRef, view: &View) -> Self {
        let mut indexes = Self::default();
        if let Err(reason) = indexes.load_fields(repository, root_file, view.applied_index) {
            tracing::warn!(
                collection = ?view.config.spec.name,
                shard_index = view.config.shard_index,
                reason,
                "a payload index file is unusable; its rows will be indexed again"
            );
        }
        indexes
    }

    /// Drops the indexes on the slots of a generation.
    pub fn remove_generation(&mut self, id: u64) {
        self.0.retain(
            |field| !matches!(field.space, Space::Slots { generation_id, .. } if generation_id == id),
        );
    }

    /// `view` and its vector indexes must not have changed since they were loaded.
    pub fn add_to_view(self, view: &View) {
        for loaded in self.0 {
            let registry = &view.payload_indexes;
            if let Some(field) = registry.find_or_add_field(loaded.space, &loaded.path, usize::MAX)
            {
                set_indexes(&field, loaded.blocks, view);
            }
        }
    }

    /// After an error, `self` has the indexes that it did not affect.
    fn load_fields(
        &mut self,
        repository: &Repository,
        root_file: &FileRef,
        applied_index: u64,
    ) -> ParseResult<()> {
        let root_file = repository.load_file(root_file);
        let root = Root::decode(&root_file.map_err(|error| error.to_string())?.bytes)?;
        ensure!(
            root.applied_index == applied_index,
            "the root has applied_index={}; expected {applied_index}",
            root.applied_index
        );
        let pack_bytes = root
            .packs
            .iter()
            .map(|pack| pack.length)
            .fold(0, u64::saturating_add);
        let _reservation = get_memory_budget()
            .reserve_load(pack_bytes)
            .map_err(|_| format!("pack_bytes={pack_bytes} exceeds the memory budget"))?;
        let packs = Vec::from_iter(
            root.packs
                .iter()
                .copied()
                .zip(repository.load_files(&root.packs)),
        );
        let mut result = Ok(());
        for field in root.fields {
            let blocks = field.blocks.into_par_iter();
            let blocks: Vec<_> = blocks.map(|block| parse_block(block, &packs)).collect();
            let keep_error = |block: ParseResult<_>| block.map_err(|reason| result = Err(reason));
            self.0.push(LoadedField {
                space: field.space,
                path: PayloadPath::from_index_key(&field.key).map_err(|error| error.message)?,
                blocks: blocks.into_iter().flat_map(keep_error).collect(),
            });
        }
        result
    }
}

fn parse_block(
    stored: StoredBlock,
    packs: &[(FileRef, Result<LoadedFile>)],
) -> ParseResult<LoadedBlock> {
    let (pack, loaded) = packs
        .get(stored.pack_index)
        .ok_or_else(|| format!("pack_index={} is out of range", stored.pack_index))?;
    let pack_bytes = &loaded.as_ref().map_err(ToString::to_string)?.bytes;
    let range = stored.extent.start..stored.extent.start.saturating_add(stored.extent.length);
    ensure!(
        range.end <= pack_bytes.len(),
        "bytes {range:?} exceed a pack of length={}",
        pack_bytes.len()
    );
    Ok(LoadedBlock {
        stored,
        pack: *pack,
        values: ValueIndex::parse(pack_bytes.slice(range))?,
    })
}

fn set_indexes(field: &Field, loaded_blocks: Vec<LoadedBlock>, view: &View) {
    let loaded_blocks = loaded_blocks.into_iter();
    let mut loaded_blocks =
        BTreeMap::from_iter(loaded_blocks.map(|block| (block.stored.id, block)));
    let (mut indexes, mut saved_indexes) = (BlockIndexes::new(), field.saved_indexes.lock());
    for block in field.space.list_blocks(view) {
        if let Some(LoadedBlock {
            stored,
            pack,
            values,
        }) = loaded_blocks.remove(&block.id)
            && let Some(index) = BlockIndex::from_loaded(&block, values, stored.stale_offsets)
        {
            let (extent, rows) = (stored.extent, index.rows.clone());
            saved_indexes.insert(block.id, SavedIndex { pack, extent, rows });
            indexes.insert(block.id, Arc::new(index));
        }
    }
    field.indexes.store(Arc::new(indexes));
}

//! Writes the payload indexes that changed much since they were last saved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use raftvec_resources::get_memory_budget;
use raftvec_snapshot::{FileHandle, FileRef, Repository, Result};

use super::{Extent, Root, SavedIndex, StoredBlock, StoredField};
use crate::filter::PayloadIndexes;
use crate::filter::block::{Block, BlockId, BlockIndex, IndexedRows, Space};
use crate::filter::field::{BlockIndexes, Field};
use crate::view::View;

/// A saved index is replaced once that indexes one more row in this many. A changed row therefore
/// costs a save at most this many times its share of the index.
const ROWS_PER_UNSAVED_ROW: usize = 32;
/// A pack takes no further index once it has this length. A loaded pack stays in memory until all
/// its indexes are replaced.
const TARGET_PACK_BYTES: usize = 4 << 20;
/// A pack with fewer bytes in use is merged into the next one, which bounds the number of files.
const MIN_USED_PACK_BYTES: u64 = 128 << 10;

/// The payload indexes at a snapshot's position. Later ones omit rows that the snapshot has.
pub(crate) struct PayloadIndexCapture {
    fields: Vec<(Arc<Field>, Arc<BlockIndexes>)>,
    parsed_row_count: u64,
}

impl PayloadIndexCapture {
    pub fn new(indexes: &PayloadIndexes) -> Self {
        let spaces = indexes.fields.read();
        let fields = spaces.values().flatten();
        Self {
            parsed_row_count: indexes.parsed_row_count.load(Relaxed),
            fields: Vec::from_iter(fields.map(|field| (field.clone(), field.indexes.load_full()))),
        }
    }

    /// Finds the slots of the items that were edited up to `view`, which the indexes then remember.
    ///
    /// Must precede the end of the vector indexes' captures. Afterwards, a row that has been deleted
    /// since `view` may have lost the slot that it has in their files.
    pub fn locate_edits(&self, view: &View) {
        for (field, indexes) in &self.fields {
            let has_edits = matches!(field.space, Space::Slots { generation_id, tenant_id }
                if view.find_generation_by_id(generation_id)
                    .is_some_and(|generation| generation.edit_logs.contains_key(&tenant_id)));
            if has_edits {
                plan_field(field, indexes, view);
            }
        }
    }

    /// Returns the packs followed by the root file, or nothing if no key is indexed.
    ///
    /// Must follow the save of the vector indexes of `view`. Those change while they are saved, and
    /// the root must list every slot that has received another row in their files.
    pub fn save(mut self, repository: &Repository, view: &View) -> Result<Vec<FileHandle>> {
        self.fields
            .sort_by_cached_key(|(field, _)| (field.space, field.path.to_key()));
        let mut handles = Vec::new();
        if !self.fields.is_empty() {
            handles = self.write_files(repository, view)?;
        }
        let saved_row_count = &view.payload_indexes.saved_row_count;
        saved_row_count.store(self.parsed_row_count, Relaxed);
        Ok(handles)
    }

    fn write_files(&self, repository: &Repository, view: &View) -> Result<Vec<FileHandle>> {
        let fields = self.fields.iter();
        let plans = Vec::from_iter(fields.map(|(field, indexes)| plan_field(field, indexes, view)));
        let mut writer = PackWriter::new(repository, plans.iter().flatten());
        let mut field_blocks = Vec::new();
        for plans in plans {
            let blocks = plans
                .into_iter()
                .filter_map(|plan| writer.add_block(plan).transpose());
            field_blocks.push(blocks.collect::<Result<_>>()?);
        }
        let mut handles = writer.finish()?;
        let packs = Vec::from_iter(handles.iter().map(FileHandle::file_ref));
        let root = Root {
            applied_index: view.applied_index,
            fields: std::iter::zip(&self.fields, field_blocks)
                .map(|((field, _), blocks)| record_saved_field(field, blocks, &packs))
                .collect(),
            packs,
        };
        handles.push(repository.write_file(&[&root.encode()])?);
        Ok(handles)
    }
}

/// The indexes that a save can store for a block, each with the offsets that it is not current for.
struct BlockPlan<'a> {
    id: BlockId,
    captured: (&'a BlockIndex, Vec<u16>),
    /// Set if it covers nearly as many rows as `captured`.
    saved: Option<(SavedIndex, Vec<u16>)>,
}

impl<'a> BlockPlan<'a> {
    fn new(block: &Block<'_>, index: &'a BlockIndex, saved: Option<&SavedIndex>) -> Option<Self> {
        let (stale_offsets, current_count) = compare_rows(&index.rows, block)?;
        let saved = saved.and_then(|saved| {
            let (stale_offsets, saved_count) = compare_rows(&saved.rows, block)?;
            (current_count.saturating_sub(saved_count) * ROWS_PER_UNSAVED_ROW < block.row_count)
                .then(|| (saved.clone(), stale_offsets))
        });
        Some(Self {
            id: block.id,
            captured: (index, stale_offsets),
            saved,
        })
    }
}

/// Returns the distinct offsets of `rows` that are stale in `block`, and the number of the others.
fn compare_rows(rows: &IndexedRows, block: &Block<'_>) -> Option<(Vec<u16>, usize)> {
    if rows.has_purged_values(block) {
        return None;
    }
    let mut stale_offsets = rows.list_stale_offsets(block)?;
    stale_offsets.retain(|&offset| usize::from(offset) < rows.row_count);
    stale_offsets.sort_unstable();
    stale_offsets.dedup();
    let current_count = rows.row_count - stale_offsets.len();
    Some((stale_offsets, current_count))
}

fn plan_field<'a>(field: &Field, indexes: &'a BlockIndexes, view: &View) -> Vec<BlockPlan<'a>> {
    let (blocks, saved_indexes) = (field.space.list_blocks(view), field.saved_indexes.lock());
    Vec::from_iter(blocks.iter().filter_map(|block| {
        BlockPlan::new(block, indexes.get(&block.id)?, saved_indexes.get(&block.id))
    }))
}

/// Lets the next save reuse `blocks`, and returns the field's entry in the root.
fn record_saved_field(
    field: &Field,
    blocks: Vec<(StoredBlock, IndexedRows)>,
    packs: &[FileRef],
) -> StoredField {
    let entries = blocks.into_iter().map(|(block, rows)| {
        let (pack, extent) = (packs[block.pack_index], block.extent);
        ((block.id, SavedIndex { pack, extent, rows }), block)
    });
    let (saved_indexes, blocks) = entries.unzip();
    *field.saved_indexes.lock() = saved_indexes;
    StoredField {
        space: field.space,
        key: field.path.to_key(),
        blocks,
    }
}

struct PackWriter<'a> {
    repository: &'a Repository,
    /// The packs of earlier saves that this one keeps, each with its index in `packs`.
    kept_packs: BTreeMap<FileRef, usize>,
    packs: Vec<FileHandle>,
    /// The content of the pack that will follow `packs`.
    buffer: Vec<u8>,
}

impl<'a> PackWriter<'a> {
    /// Keeps the packs that still exist and of which `plans` can use at least half.
    fn new<'b>(repository: &'a Repository, plans: impl Iterator<Item = &'b BlockPlan<'b>>) -> Self {
        let mut used_bytes = BTreeMap::<FileRef, u64>::new();
        for (saved, _) in plans.flat_map(|plan| &plan.saved) {
            *used_bytes.entry(saved.pack).or_default() += saved.extent.length as u64;
        }
        used_bytes.retain(|pack, bytes| *bytes >= MIN_USED_PACK_BYTES.max(pack.length / 2));
        let packs = used_bytes.keys();
        let packs = Vec::from_iter(packs.filter_map(|pack| repository.pin_existing_file(pack)));
        Self {
            repository,
            kept_packs: packs.iter().map(FileHandle::file_ref).zip(0..).collect(),
            packs,
            buffer: Vec::new(),
        }
    }

    /// Omits an index whose copy exceeds the memory budget.
    fn add_block(&mut self, plan: BlockPlan<'_>) -> Result<Option<(StoredBlock, IndexedRows)>> {
        let create_block = |pack_index, extent, stale_offsets| StoredBlock {
            id: plan.id,
            pack_index,
            extent,
            stale_offsets,
        };
        if let Some((saved, stale_offsets)) = plan.saved
            && let Some(&pack_index) = self.kept_packs.get(&saved.pack)
        {
            return Ok(Some((
                create_block(pack_index, saved.extent, stale_offsets),
                saved.rows,
            )));
        }
        if self.buffer.len() >= TARGET_PACK_BYTES {
            self.write_buffer()?;
        }
        let ((index, stale_offsets), start) = (plan.captured, self.buffer.len());
        let index_bytes = index.get_memory_bytes();
        let reserve_copy = || get_memory_budget().reserve_request(index_bytes as u64);
        let Ok(_reservation) = (index_bytes > TARGET_PACK_BYTES)
            .then(reserve_copy)
            .transpose()
        else {
            return Ok(None);
        };
        index.values.append_to(&mut self.buffer);
        let length = self.buffer.len() - start;
        let block = create_block(self.packs.len(), Extent { start, length }, stale_offsets);
        Ok(Some((block, index.rows.clone())))
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.packs
            .push(self.repository.write_file(&[&self.buffer])?);
        self.buffer.clear();
        Ok(())
    }

    fn finish(mut self) -> Result<Vec<FileHandle>> {
        if !self.buffer.is_empty() {
            self.write_buffer()?;
        }
        Ok(self.packs)
    }
}

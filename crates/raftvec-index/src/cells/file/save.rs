//! Writes the blobs that the previous files lack, and the root.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};

use super::{CellFiles, Extent, Root, SIGNATURE, SavedBlock, SavedCell, SavedCells, SavedTable};
use crate::cells::blob::Blob;
use crate::cells::block::NO_SLOT;
use crate::cells::cell::{BLOCK_STARTS, Cell, CellKind, contains_position};
use crate::cells::encoding::EncodedRow;
use crate::cells::layout::{LINE_BYTES, Layout};
use crate::cells::partition::CellCapture;
use crate::config::{FileSizes, IndexConfig};
use crate::file_store::{FileId, FileStore};
use crate::parse::append_value;

/// A file is rewritten once less than one byte in this many is used.
const MAX_BYTES_PER_USED_BYTE: u64 = 2;
/// Files under this fraction of the target length are merged once there are as many of them.
const SMALL_FILE_COUNT: u64 = 8;

/// A blob of a captured cell.
#[derive(Clone, Copy)]
struct Part<'a> {
    table_index: usize,
    cell: &'a Cell,
    /// `None` for the centroid.
    block_index: Option<usize>,
}

impl<'a> Part<'a> {
    fn get_blob(self) -> &'a Blob {
        let block = self.block_index.map(|index| &self.cell.blocks[index]);
        block.map_or(&self.cell.centroid.components, |block| &block.blob)
    }

    /// Appends the blob to `bytes`, without any content of dead, deleted or unused lanes.
    fn append_bytes(self, layout: Layout, is_deleted: impl Fn(u32) -> bool, bytes: &mut Vec<u8>) {
        let Some(index) = self.block_index else {
            return bytes.extend_from_slice(self.get_blob().get_bytes());
        };
        let (block, blank) = (
            &self.cell.blocks[index],
            EncodedRow::new_blank(layout, NO_SLOT),
        );
        let slots = block.get_slots(layout).as_flattened();
        let copy = block.copy_resized(layout, block.row_count, |copy| {
            for (offset, &slot) in slots.iter().enumerate() {
                if !contains_position(&self.cell.live, BLOCK_STARTS[index] + offset)
                    || is_deleted(slot)
                {
                    copy.write_row(offset, &blank);
                }
            }
        });
        bytes.extend_from_slice(copy.blob.get_bytes());
    }
}

/// Lists each blob of `captures` that is not empty once.
fn list_parts(captures: &[CellCapture]) -> Vec<Part<'_>> {
    let (mut parts, mut ids) = (Vec::new(), HashSet::new());
    for (table_index, capture) in captures.iter().enumerate() {
        for (_, cell) in capture.directory.iter_cells() {
            let centroid = (cell.header.kind == CellKind::Routed).then_some(None);
            let blocks = (0..cell.blocks.len()).filter(|&index| cell.blocks[index].row_count > 0);
            let indexes = centroid.into_iter().chain(blocks.map(Some));
            let cell_parts = indexes.map(|block_index| Part {
                table_index,
                cell,
                block_index,
            });
            parts.extend(cell_parts.filter(|part| ids.insert(part.get_blob().get_id())));
        }
    }
    parts
}

impl CellFiles {
    /// Saves `captures` of indexes with `config`, and reuses the files of the save that `self` describes.
    ///
    /// `is_deleted` gets the index of a capture and a slot. New files hold nothing of a slot for which it is
    /// true or that was removed, apart from its share in a centroid, and no later load returns that slot.
    ///
    /// # Errors
    ///
    /// Fails if `store` cannot write a file.
    pub fn save<S: FileStore>(
        &self,
        config: IndexConfig,
        captures: &[CellCapture],
        store: &S,
        is_deleted: impl Fn(usize, u32) -> bool,
    ) -> Result<SavedCells, S::Error> {
        let target_file_bytes = FileSizes::default().target_file_bytes;
        self.save_with_file_size(config, captures, store, is_deleted, target_file_bytes)
    }

    pub(in crate::cells) fn save_with_file_size<S: FileStore>(
        &self,
        config: IndexConfig,
        captures: &[CellCapture],
        store: &S,
        is_deleted: impl Fn(usize, u32) -> bool,
        target_file_bytes: u64,
    ) -> Result<SavedCells, S::Error> {
        let (layout, mut parts) = (Layout::new(config), list_parts(captures));
        let mut history = self.select_kept_extents(&parts, store, target_file_bytes);
        parts.retain(|part| !history.extents.contains_key(&part.get_blob().get_id()));
        // Tails are replaced much sooner than the other blobs, so they share files mostly with each other.
        parts.sort_by_key(|part| part.block_index == Some(1));
        let (mut bytes, mut extents) = (Vec::new(), Vec::new());
        for (index, part) in parts.iter().enumerate() {
            raftvec_priority::yield_if_due();
            let extent = Extent {
                first_line: (bytes.len() / LINE_BYTES) as u32,
                line_count: part.get_blob().get_lines().len() as u32,
            };
            extents.push((part.get_blob().get_id(), extent));
            part.append_bytes(
                layout,
                |slot| is_deleted(part.table_index, slot),
                &mut bytes,
            );
            if bytes.len() as u64 >= target_file_bytes || index + 1 == parts.len() {
                let file = store.write_file(&bytes)?;
                (history.extents)
                    .extend(extents.drain(..).map(|(id, extent)| (id, (file, extent))));
                bytes.clear();
            }
        }
        let root = history.create_root(config, captures);
        let mut root_bytes = SIGNATURE.to_vec();
        append_value(&mut root_bytes, &root);
        Ok(SavedCells {
            root: root_bytes,
            files: root.files.iter().map(|&(file, _)| file).collect(),
            history,
        })
    }

    /// Lists the files of the save, in ascending order.
    pub fn list_files(&self) -> impl Iterator<Item = FileId> {
        BTreeSet::from_iter(self.extents.values().map(|&(file, _)| file)).into_iter()
    }

    /// Pins the files that are worth keeping, and returns the extents of `parts` in them.
    fn select_kept_extents(
        &self,
        parts: &[Part],
        store: &impl FileStore,
        target_file_bytes: u64,
    ) -> Self {
        let ids = parts.iter().map(|part| part.get_blob().get_id());
        let mut extents =
            HashMap::from_iter(ids.filter_map(|id| Some((id, *self.extents.get(&id)?))));
        let mut used_bytes = BTreeMap::<FileId, u64>::new();
        for (file, extent) in extents.values() {
            *used_bytes.entry(*file).or_default() +=
                u64::from(extent.line_count) * LINE_BYTES as u64;
        }
        let is_small = |file: &FileId| file.length < target_file_bytes / SMALL_FILE_COUNT;
        let merges_small_files =
            used_bytes.keys().filter(|file| is_small(file)).count() as u64 >= SMALL_FILE_COUNT;
        used_bytes.retain(|file, used_bytes| {
            *used_bytes * MAX_BYTES_PER_USED_BYTE >= file.length
                && !(merges_small_files && is_small(file))
                && store.pin_file(*file)
        });
        extents.retain(|_, (file, _)| used_bytes.contains_key(file));
        Self { extents }
    }

    /// `self` has exactly the blobs of `captures`.
    fn create_root(&self, config: IndexConfig, captures: &[CellCapture]) -> Root {
        // Files with equal content have one id, so several blobs may have the same extent.
        let get_key =
            |&(file, extent): &(FileId, Extent)| (file, extent.first_line, extent.line_count);
        let mut extents = Vec::from_iter(self.extents.values().copied());
        extents.sort_unstable_by_key(get_key);
        extents.dedup_by_key(|entry| get_key(entry));
        let find_number = |blob: &Blob| {
            let key = get_key(&self.extents[&blob.get_id()]);
            extents.partition_point(|other| get_key(other) < key) as u32
        };
        let save_cell = |(_, cell): (usize, &Cell)| SavedCell {
            header: cell.header,
            centroid: (cell.header.kind == CellKind::Routed)
                .then(|| (find_number(&cell.centroid.components), cell.centroid.scale)),
            blocks: std::array::from_fn(|index| {
                let (block, start) = (&cell.blocks[index], BLOCK_STARTS[index]);
                let is_dead =
                    |&offset: &u16| !contains_position(&cell.live, start + usize::from(offset));
                (block.row_count > 0).then(|| SavedBlock {
                    blob_number: find_number(&block.blob),
                    row_count: block.row_count as u16,
                    dead_offsets: (0..block.row_count as u16).filter(is_dead).collect(),
                })
            }),
        };
        let save_table = |capture: &CellCapture| SavedTable {
            frame: (*capture.frame).clone(),
            cells: capture.directory.iter_cells().map(save_cell).collect(),
        };
        let files = extents.chunk_by(|a, b| a.0 == b.0);
        Root {
            config,
            files: Vec::from_iter(
                files.map(|run| (run[0].0, run.iter().map(|entry| entry.1).collect())),
            ),
            tables: captures.iter().map(save_table).collect(),
        }
    }
}

//! Reads and validates the files of a save, and reconciles them with the caller's slots.

use std::sync::atomic::Ordering;

use rayon::prelude::*;

use super::{CellFiles, Extent, LoadedCells, Root, SIGNATURE, SavedBlock, SavedCell, SavedTable};
use crate::cells::blob::{Blob, prefetch_values};
use crate::cells::block::{Block, NO_SLOT, count_block_lines};
use crate::cells::cell::{BLOCK_STARTS, Cell, CellKind, insert_position};
use crate::cells::directory::Group;
use crate::cells::encoding::Centroid;
use crate::cells::index::CellIndex;
use crate::cells::layout::{LANE_COUNT, LINE_BYTES, MAX_CELL_ROW_COUNT, MAX_TAIL_ROW_COUNT};
use crate::cells::locations::{Location, MAX_CELL_COUNT};
use crate::cells::partition::Partition;
use crate::config::IndexConfig;
use crate::file_store::{FileId, FileStore};
use crate::parse::{LoadError, LoadResult, check_below, check_equal, take_bytes, take_value};

/// No encoder produces a squared distance of this magnitude, and estimates from smaller ones
/// are finite.
const MAX_SQUARED_VALUE: f32 = 1e22;
/// Likewise for the scale of a centroid.
const MAX_SCALE: f32 = 1e12;

impl CellFiles {
    /// Loads the indexes of [`SavedCells::root`](super::SavedCells::root), with the files read in parallel.
    ///
    /// `live_slots` has a bitmap for each capture, lowest slot first. The result has no other slot. With
    /// `may_keep_files`, the indexes read their blocks from the files until
    /// [`CellIndex::run_maintenance`] has copied them.
    ///
    /// # Errors
    ///
    /// Fails if the root or a readable file is malformed, or was saved with another `config`.
    pub fn load(
        config: IndexConfig,
        root: &[u8],
        store: &impl FileStore,
        live_slots: &[Vec<u64>],
        may_keep_files: bool,
    ) -> Result<LoadedCells, LoadError> {
        let (mut remaining, total_length) = (root, root.len());
        check_equal(
            "signature",
            take_bytes(&mut remaining, SIGNATURE.len())?,
            SIGNATURE,
        )?;
        let root: Root = take_value(&mut remaining)?;
        check_equal("config", root.config, config)?;
        check_equal("table count", root.tables.len(), live_slots.len())?;
        let files = root.files.par_iter();
        let blobs: Vec<Vec<Option<Blob>>> = files
            .map(|(file, extents)| read_blobs(store, *file, extents, may_keep_files))
            .collect::<LoadResult<_>>()?;
        let blobs = blobs.concat();
        let extents = (root.files.iter())
            .flat_map(|(file, extents)| extents.iter().map(move |&extent| (*file, extent)));
        let extents = blobs.iter().zip(extents);
        let history = Self {
            extents: extents
                .filter_map(|(blob, extent)| Some((blob.as_ref()?.get_id(), extent)))
                .collect(),
        };
        let indexes = root
            .tables
            .into_par_iter()
            .zip(live_slots)
            .map(|(table, live_slots)| load_table(config, table, &blobs, live_slots));
        Ok(LoadedCells {
            indexes: indexes.collect::<LoadResult<_>>()?,
            history,
            root_length: total_length - remaining.len(),
        })
    }
}

/// Returns a blob for each extent, or `None` for each if the file is unreadable.
fn read_blobs(
    store: &impl FileStore,
    file: FileId,
    extents: &[Extent],
    may_keep_files: bool,
) -> LoadResult<Vec<Option<Blob>>> {
    let Ok(bytes) = store.read_file(file) else {
        return Ok(vec![None; extents.len()]);
    };
    let (mut remaining, mut next_line) = (&bytes[..], 0);
    let read_blob = |extent: &Extent| {
        let (first_line, line_count) = (extent.first_line as usize, extent.line_count as usize);
        check_below("end of the previous extent", next_line, first_line + 1)?;
        take_bytes(&mut remaining, (first_line - next_line) * LINE_BYTES)?;
        next_line = first_line + line_count;
        let content = take_bytes(&mut remaining, line_count * LINE_BYTES)?;
        Ok(Some(match may_keep_files {
            true => Blob::from_file(bytes.slice_ref(content)),
            false => Blob::from_bytes(content),
        }))
    };
    extents.iter().map(read_blob).collect()
}

fn load_table(
    config: IndexConfig,
    table: SavedTable,
    blobs: &[Option<Blob>],
    live_slots: &[u64],
) -> LoadResult<CellIndex> {
    table.frame.validate(config.dimension)?;
    check_below("cell count", table.cells.len(), MAX_CELL_COUNT / 2)?;
    let partition = Partition::new(config, table.frame);
    let decoder = CellDecoder {
        partition: &partition,
        blobs,
        live_slots,
    };
    let groups = table.cells.par_chunks(LANE_COUNT).enumerate();
    let groups = groups.map(|(index, cells)| decoder.decode_group(index, cells));
    let groups: Vec<Group> = groups.collect::<LoadResult<_>>()?;
    (partition.loaded_group_count).store(groups.len(), Ordering::Relaxed);
    let mut writer = partition.writer.lock();
    groups.into_iter().for_each(|group| writer.add_group(group));
    check_equal(
        "distinct slot count",
        partition.locations.count_slots(),
        writer.directory.totals.row_count,
    )?;
    partition.publish_changes(writer);
    Ok(CellIndex::from_partition(partition))
}

/// Fails unless `value` is from 0 to `limit`, which excludes NaN.
fn check_range(field: &str, value: f32, limit: f32) -> LoadResult {
    if (0.0..=limit).contains(&value) {
        return Ok(());
    }
    Err(LoadError::Malformed(format!(
        "{field}={value} is not from 0 to {limit}"
    )))
}

struct CellDecoder<'a> {
    partition: &'a Partition,
    blobs: &'a [Option<Blob>],
    live_slots: &'a [u64],
}

impl CellDecoder<'_> {
    /// Also sets the locations of the group's rows.
    fn decode_group(&self, group_index: usize, cells: &[SavedCell]) -> LoadResult<Group> {
        let layout = self.partition.layout;
        let mut group = Group::new(layout);
        for (lane, saved) in cells.iter().enumerate() {
            if let Some(cell) = self.decode_cell(group_index * LANE_COUNT + lane, saved)? {
                if cell.header.kind == CellKind::Routed {
                    group.set_centroid(layout, lane, &cell);
                }
                group.cells[lane] = Some(cell.into());
                group.update_lane(lane);
            }
        }
        Ok(group)
    }

    /// Returns `None` if the blob's file is unreadable.
    fn find_blob(&self, number: u32, line_count: usize) -> LoadResult<Option<Blob>> {
        check_below("blob_number", number as usize, self.blobs.len())?;
        let blob = self.blobs[number as usize].clone();
        if let Some(blob) = &blob {
            check_equal("line count", blob.get_lines().len(), line_count)?;
        }
        Ok(blob)
    }

    /// Returns `None` if no row remains.
    fn decode_cell(&self, cell_index: usize, saved: &SavedCell) -> LoadResult<Option<Cell>> {
        let header = saved.header;
        check_range("squared_radius", header.squared_radius, MAX_SQUARED_VALUE)?;
        check_range("outlier_limit", header.outlier_limit, MAX_SQUARED_VALUE)?;
        check_equal(
            "has_centroid",
            saved.centroid.is_some(),
            header.kind == CellKind::Routed,
        )?;
        let mut centroid = self.partition.origin.clone();
        if let Some((number, scale)) = saved.centroid {
            check_range("centroid scale", scale, MAX_SCALE)?;
            let Some(components) =
                self.find_blob(number, self.partition.layout.dimension / LINE_BYTES)?
            else {
                return Ok(None);
            };
            // Later cells may share it, and would keep its file in memory.
            let components = components.copy_to_heap();
            centroid = Centroid { components, scale };
        }
        let mut cell = Cell::new(header, centroid);
        for (index, block) in saved.blocks.iter().enumerate() {
            if let Some(block) = block {
                self.decode_block(block, (cell_index, index), &mut cell)?;
            }
        }
        check_below("live row count", cell.row_count, MAX_CELL_ROW_COUNT + 1)?;
        Ok((cell.row_count > 0).then_some(cell))
    }

    fn decode_block(
        &self,
        saved: &SavedBlock,
        (cell_index, block_index): (usize, usize),
        cell: &mut Cell,
    ) -> LoadResult {
        let (layout, row_count) = (self.partition.layout, usize::from(saved.row_count));
        check_below(
            "row_count",
            row_count,
            [MAX_CELL_ROW_COUNT, MAX_TAIL_ROW_COUNT][block_index] + 1,
        )?;
        let Some(blob) = self.find_blob(saved.blob_number, count_block_lines(layout, row_count))?
        else {
            return Ok(());
        };
        let block = Block { blob, row_count };
        prefetch_values(block.get_slots(layout));
        let mut dead_offsets = saved
            .dead_offsets
            .iter()
            .map(|&offset| usize::from(offset))
            .peekable();
        for (offset, &slot) in block.get_slots(layout).as_flattened()[..row_count]
            .iter()
            .enumerate()
        {
            if dead_offsets.next_if_eq(&offset).is_some() || slot == NO_SLOT {
                continue;
            }
            let word = self.live_slots.get((slot / u64::BITS) as usize);
            if word.is_some_and(|word| word >> (slot % u64::BITS) & 1 == 1) {
                let position = BLOCK_STARTS[block_index] + offset;
                let location = Location {
                    cell_index,
                    position,
                };
                self.partition.locations.set_location(slot, Some(location));
                insert_position(&mut cell.live, position);
                cell.row_count += 1;
            } else {
                cell.record_changes(1);
            }
        }
        check_equal("misplaced dead offset", dead_offsets.next(), None)?;
        cell.blocks[block_index] = block;
        Ok(())
    }
}

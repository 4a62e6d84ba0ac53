//! Reads and validates the files of a save, and reconciles them with the caller's slots.

use rayon::prelude::*;

use super::{CellFiles, Extent, LoadedCells, Root, SIGNATURE, SavedBlock, SavedCell, SavedTable};
use crate::cells::blob::Blob;
use crate::cells::block::{Block, NO_SLOT, count_block_lines};
use crate::cells::cell::{BLOCK_STARTS, Cell, CellKind, insert_position, iter_positions};
use crate::cells::encoding::Centroid;
use crate::cells::index::CellIndex;
use crate::cells::layout::{LINE_BYTES, Layout, MAX_CELL_ROW_COUNT, MAX_TAIL_ROW_COUNT};
use crate::cells::locations::{Location, MAX_CELL_COUNT};
use crate::column::MAX_SLOT_COUNT;
use crate::config::IndexConfig;
use crate::file::{FileId, FileStore};
use crate::parse::{LoadError, LoadResult, check_below, check_equal, take_bytes, take_value};

/// No encoder produces a squared distance or a bias of this magnitude, and estimates from smaller ones
/// are finite.
const MAX_SQUARED_VALUE: f32 = 1e22;
/// Likewise for the scale of a row or a centroid.
const MAX_SCALE: f32 = 1e12;

impl CellFiles {
    /// Loads the indexes of [`SavedCells::root`](super::SavedCells::root), with the files read in parallel.
    ///
    /// `is_live` gets the index of a capture and any slot. The result has only the slots for which it is true.
    ///
    /// # Errors
    ///
    /// Fails if the root or a readable file is malformed, or was saved with another `config`.
    pub fn load(
        config: IndexConfig,
        mut root: &[u8],
        store: &impl FileStore,
        is_live: impl Fn(usize, u32) -> bool + Sync,
    ) -> Result<LoadedCells, LoadError> {
        check_equal(
            "signature",
            take_bytes(&mut root, SIGNATURE.len())?,
            SIGNATURE,
        )?;
        let root: Root = take_value(&mut root)?;
        check_equal("config", root.config, config)?;
        let files = root.files.par_iter();
        let blobs: Vec<Vec<Option<Blob>>> = files
            .map(|(file, extents)| read_blobs(store, *file, extents))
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
            .enumerate()
            .map(|(index, table)| load_table(config, table, &blobs, &|slot| is_live(index, slot)));
        Ok(LoadedCells {
            indexes: indexes.collect::<LoadResult<_>>()?,
            has_lost_rows: blobs.iter().any(Option::is_none),
            history,
        })
    }
}

/// Returns a blob for each extent, or `None` for each if the file is unreadable.
fn read_blobs(
    store: &impl FileStore,
    file: FileId,
    extents: &[Extent],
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
        Ok(Some(Blob::from_bytes(take_bytes(
            &mut remaining,
            line_count * LINE_BYTES,
        )?)))
    };
    extents.iter().map(read_blob).collect()
}

fn load_table(
    config: IndexConfig,
    table: SavedTable,
    blobs: &[Option<Blob>],
    is_live: &(dyn Fn(u32) -> bool + Sync),
) -> LoadResult<CellIndex> {
    table.frame.validate(config.dimension)?;
    check_below("cell count", table.cells.len(), MAX_CELL_COUNT / 2)?;
    let (layout, index) = (Layout::new(config), CellIndex::new(config, table.frame));
    let decoder = CellDecoder {
        layout,
        blobs,
        origin: &index.origin,
        is_live,
    };
    let cells = table.cells.par_iter().map(|cell| decoder.decode_cell(cell));
    let cells: Vec<Option<Cell>> = cells.collect::<LoadResult<_>>()?;
    let mut writer = index.writer.lock();
    for cell in cells.into_iter().flatten() {
        let cell_index = writer.add_cell(cell);
        let cell = writer.directory.get_cell(cell_index);
        for position in iter_positions(&cell.live) {
            let slot = *cell.get_slot(layout, position);
            if index.contains_slot(slot) {
                return Err(LoadError::Malformed(format!("slot={slot} occurs twice")));
            }
            (index.locations).set_location(
                slot,
                Some(Location {
                    cell_index,
                    position,
                }),
            );
        }
    }
    index.publish_changes(writer);
    Ok(index)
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
    layout: Layout,
    blobs: &'a [Option<Blob>],
    origin: &'a Centroid,
    is_live: &'a (dyn Fn(u32) -> bool + Sync),
}

impl CellDecoder<'_> {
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
    fn decode_cell(&self, saved: &SavedCell) -> LoadResult<Option<Cell>> {
        let header = saved.header;
        check_range("squared_radius", header.squared_radius, MAX_SQUARED_VALUE)?;
        check_range("outlier_limit", header.outlier_limit, MAX_SQUARED_VALUE)?;
        check_equal(
            "has_centroid",
            saved.centroid.is_some(),
            header.kind == CellKind::Routed,
        )?;
        let mut centroid = self.origin.clone();
        if let Some((number, scale)) = saved.centroid {
            check_range("centroid scale", scale, MAX_SCALE)?;
            let Some(components) = self.find_blob(number, self.layout.dimension / LINE_BYTES)?
            else {
                return Ok(None);
            };
            centroid = Centroid { components, scale };
        }
        let mut cell = Cell::new(header, centroid);
        for (index, block) in saved.blocks.iter().enumerate() {
            if let Some(block) = block {
                self.decode_block(block, index, &mut cell)?;
            }
        }
        check_below("live row count", cell.row_count, MAX_CELL_ROW_COUNT + 1)?;
        Ok((cell.row_count > 0).then_some(cell))
    }

    fn decode_block(&self, saved: &SavedBlock, block_index: usize, cell: &mut Cell) -> LoadResult {
        let (layout, row_count) = (self.layout, usize::from(saved.row_count));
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
            check_below("slot", slot, MAX_SLOT_COUNT)?;
            for (scale, bias) in block.get_factors(layout, offset) {
                check_range("scale", scale, MAX_SCALE)?;
                check_range("magnitude of bias", bias.abs(), MAX_SQUARED_VALUE)?;
            }
            if (self.is_live)(slot) {
                insert_position(&mut cell.live, BLOCK_STARTS[block_index] + offset);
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

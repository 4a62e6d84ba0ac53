//! One embedding generation: its vector table, the map from items to vectors, and its index.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use raftvec_api::{Error, GenerationSpec, Metric, Result, Vector};
use raftvec_index::{GenerationIndex, IndexConfig, RowSource, normalize_vector};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::item::{ItemRecord, ItemTable};
use crate::rows::{
    Location, MAX_SEGMENT_ROW_COUNT, ParseResult, Record, Rewrite, Segment, Table, ensure,
};

/// A row number that no table reaches.
const NO_VECTOR_ROW: u64 = u64::MAX;

/// The fixed-size part of a vector row. The row's data is the float32 values.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct VectorRecord {
    pub item_row_number: u64,
}

impl Record for VectorRecord {
    const MAGIC: [u8; 8] = *b"RVECVECT";
}

impl Segment<VectorRecord> {
    pub fn check_dimension(&self, dimension: u32) -> ParseResult<()> {
        for offset in 0..self.get_row_count() {
            let length = self.get_data(offset).len();
            ensure!(
                length == dimension as usize * size_of::<f32>(),
                "the vector at offset={offset} has {length} bytes, but dimension={dimension}"
            );
        }
        Ok(())
    }
}

/// What the life cycle commands record about a generation.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GenerationMetadata {
    /// Unique in the shard's history, and unchanged by a rename.
    pub id: u64,
    pub spec: GenerationSpec,
    /// Whether the generation is active for a tenant that has no record yet.
    pub is_active_by_default: bool,
}

impl GenerationMetadata {
    pub fn get_index_config(&self) -> IndexConfig {
        let metric = match self.spec.metric() {
            Metric::Cosine => raftvec_index::Metric::Cosine,
            Metric::Dot => raftvec_index::Metric::Dot,
            Metric::Euclidean => raftvec_index::Metric::Euclidean,
        };
        IndexConfig {
            dimension: self.spec.dimension as usize,
            metric,
        }
    }
}

/// A generation at one log position. The item of a live vector row is live.
#[derive(Clone)]
pub(crate) struct Generation {
    pub metadata: GenerationMetadata,
    pub vectors: Table<VectorRecord>,
    /// The vector row number of each item, by the item's [`Location`].
    ///
    /// Views share the cells without copying. A cell is set at most once, and a view from before
    /// that finds no such row in its own `vectors`.
    vector_row_numbers: Vec<Arc<[AtomicU64]>>,
    /// Shared by all views. It refers to rows of `vectors` by number.
    pub index: Arc<GenerationIndex>,
}

impl Generation {
    /// Creates a generation with an empty index, in which no item is mapped to a vector yet.
    pub fn new(
        metadata: GenerationMetadata,
        vectors: Table<VectorRecord>,
        items: &ItemTable,
    ) -> Self {
        let mut generation = Self {
            index: Arc::new(GenerationIndex::new(metadata.get_index_config())),
            metadata,
            vectors,
            vector_row_numbers: Vec::new(),
        };
        generation.track_new_segments(items);
        generation
    }

    pub fn get_name(&self) -> &str {
        &self.metadata.spec.name
    }

    /// Maps the item of every live vector to that vector.
    pub fn map_loaded_vectors(&self, items: &ItemTable) -> ParseResult<()> {
        self.vectors.segments.par_iter().try_for_each(|segment| {
            for offset in segment.iter_live_offsets() {
                let item_row_number = segment.rows.records[offset].item_row_number;
                let item = items.find_live_row(item_row_number).ok_or_else(|| {
                    format!(
                        "a live vector has item_row_number={item_row_number}, which is not live"
                    )
                })?;
                self.get_cell(item)
                    .store(segment.rows.row_numbers[offset], Relaxed);
            }
            Ok(())
        })
    }

    /// Must follow every append to `items`.
    pub fn track_new_segments(&mut self, items: &ItemTable) {
        for segment in &items.segments[self.vector_row_numbers.len()..] {
            let cell_count = if segment.rows.is_sealed {
                segment.rows.get_row_count()
            } else {
                MAX_SEGMENT_ROW_COUNT
            };
            let cells = (0..cell_count).map(|_| AtomicU64::new(NO_VECTOR_ROW));
            self.vector_row_numbers.push(cells.collect());
        }
    }

    /// Must follow every rewrite of item segments.
    pub fn track_rewrite(&mut self, rewrite: &Rewrite<ItemRecord>) {
        let old_cells = &self.vector_row_numbers[rewrite.segment_indexes.clone()];
        let merged: Arc<[_]> = std::iter::zip(&rewrite.old_segments, old_cells)
            .flat_map(|(segment, cells)| segment.iter_live_offsets().map(|offset| &cells[offset]))
            .map(|cell| AtomicU64::new(cell.load(Relaxed)))
            .collect();
        let replacement = (!merged.is_empty()).then_some(merged);
        self.vector_row_numbers
            .splice(rewrite.segment_indexes.clone(), replacement);
    }

    /// Returns the location in `vectors` of the vector of the live item at `item`.
    pub fn find_vector(&self, item: Location) -> Option<Location> {
        self.vectors
            .find_live_row(self.get_cell(item).load(Relaxed))
    }

    /// Returns the location in `items` of the item that has the vector row `row_number`.
    pub fn find_item(&self, items: &ItemTable, row_number: u64) -> Option<Location> {
        let record = self
            .vectors
            .get_record(self.vectors.find_live_row(row_number)?);
        items.find_live_row(record.item_row_number)
    }

    pub fn get_values(&self, vector: Location) -> &[f32] {
        let dimension = self.metadata.spec.dimension as usize;
        let values: &[f32] = bytemuck::cast_slice(&self.vectors.get_segment(vector).data);
        &values[vector.offset * dimension..][..dimension]
    }

    /// Stores and indexes the vector of the item at `item`, which must not have had one.
    pub fn attach_vector(&mut self, items: &ItemTable, item: Location, values: &[f32]) {
        let row_number = self.vectors.next_row_number;
        let record = VectorRecord {
            item_row_number: items.get_row_number(item),
        };
        self.vectors
            .append_row(record, &[bytemuck::cast_slice(values)]);
        self.get_cell(item).store(row_number, Relaxed);
        self.index
            .append(items.get_record(item).tenant_id, row_number, values);
    }

    pub fn check_dimension(&self, vector: &Vector) -> Result<()> {
        let dimension = self.metadata.spec.dimension as usize;
        if vector.values.len() == dimension * size_of::<f32>() {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "vector has dimension {}, but generation {:?} has dimension {dimension}",
            vector.dimension(),
            self.get_name()
        )))
    }

    /// Replaces `values` with those of `vector`, normalized if the metric is cosine.
    pub fn decode_vector(&self, vector: &Vector, values: &mut Vec<f32>) {
        values.clear();
        values.extend(vector.iter_floats());
        if self.metadata.spec.metric() == Metric::Cosine {
            normalize_vector(values);
        }
    }

    fn get_cell(&self, item: Location) -> &AtomicU64 {
        &self.vector_row_numbers[item.segment_index][item.offset]
    }
}

impl RowSource for Generation {
    fn is_live(&self, row: u64) -> bool {
        self.vectors.find_live_row(row).is_some()
    }

    fn get_vector(&self, row: u64) -> Option<&[f32]> {
        Some(self.get_values(self.vectors.find_live_row(row)?))
    }
}

/// Applies the request limits to a spec from the log or a snapshot, whose dimension sizes
/// allocations.
pub(crate) fn check_generation_spec(spec: &GenerationSpec) -> Result<()> {
    if (1..=raftvec_api::limits::MAX_DIMENSION).contains(&(spec.dimension as usize)) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "dimension {} of generation {:?} is out of range",
        spec.dimension, spec.name
    )))
}

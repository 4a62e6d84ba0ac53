//! One embedding generation: its vector table, the map from items to vectors, and its index.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use imbl::OrdMap;
use raftvec_api::{Error, GenerationSpec, Metric, Result, Vector};
use raftvec_index::{GenerationIndex, IndexConfig, RowSource, VectorReadError, normalize_vector};
use rayon::prelude::*;

use crate::edit_log::EditLog;
use crate::item::{ItemRecord, ItemTable};
use crate::prefetch::prefetch_value;
use crate::rows::{Location, ParseResult, Record, Rewrite, Segment, Table, ensure};
use crate::stored_vector::StoredVector;
use crate::vector_row_map::VectorRowMap;

/// Covers a text id and a typical payload.
const PREFETCHED_ITEM_BYTES: usize = 256;
/// Covers a UUID.
const PREFETCHED_ID_BYTES: usize = 36;

/// The fixed-size part of a vector row. The row's data is the values, in the generation's datatype.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct VectorRecord {
    /// The item's row, or its [origin](ItemRecord::get_origin).
    pub item_row_number: u64,
}

impl Record for VectorRecord {
    const MAGIC: [u8; 8] = *b"RVECVECT";
    const MAX_SEGMENT_ROW_COUNT: usize = 1 << 13;
    const IS_EVICTABLE: bool = true;

    /// The two numbers are equal in a generation that every upsert has carried.
    fn predict_record(item_row_number: u64) -> Option<Self> {
        Some(Self { item_row_number })
    }
}

impl Segment<VectorRecord> {
    pub fn check_length(&self, spec: &GenerationSpec) -> ParseResult<()> {
        let length = self.data.get_uniform_length();
        ensure!(
            length == Some(spec.get_vector_bytes()),
            "the vectors have uniform_length={length:?}; expected {}",
            spec.get_vector_bytes()
        );
        Ok(())
    }
}

/// Returns the values of `vector`, normalized if `metric` is cosine.
pub(crate) fn decode_vector(vector: &Vector, metric: Metric) -> Vec<f32> {
    let mut values = vector.to_floats();
    if metric == Metric::Cosine {
        normalize_vector(&mut values);
    }
    values
}

/// Returns whether indexes get cells. Before that, a replica of release 0.3.0 may load their files.
pub(crate) fn has_cells(format_version: u32) -> bool {
    format_version >= raftvec_api::CLUSTER_VERSION_4
}

/// What the life cycle commands record about a generation.
#[derive(Clone)]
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
    /// The vector row number of each item, by the item's [`Location`], unless it equals the item's
    /// row number. A generation that every upsert has carried therefore allocates no cells.
    ///
    /// Views share the cells without copying. A cell is set at most once, and a view from before
    /// that finds no such row in its own `vectors`.
    vector_row_numbers: Vec<Arc<VectorRowMap>>,
    /// The row number of each live item by its origin, at least for those that have a vector.
    edited_items: OrdMap<u64, u64>,
    /// By tenant id.
    pub edit_logs: OrdMap<u32, EditLog>,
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
            edited_items: OrdMap::new(),
            edit_logs: OrdMap::new(),
        };
        generation.track_new_segments(items);
        generation
    }

    pub fn get_name(&self) -> &str {
        &self.metadata.spec.name
    }

    /// Maps the item of every live vector to that vector. `edited_items` is the result of
    /// [`ItemTable::map_origins`].
    pub fn map_loaded_vectors(
        &mut self,
        items: &ItemTable,
        edited_items: OrdMap<u64, u64>,
    ) -> ParseResult<()> {
        self.edited_items = edited_items;
        self.vectors.segments.par_iter().try_for_each(|segment| {
            for offset in segment.iter_live_offsets() {
                let item_row_number = segment.rows.get_record(offset).item_row_number;
                let item = find_referenced_item(items, &self.edited_items, item_row_number)
                    .ok_or_else(|| {
                        format!(
                            "a live vector has item_row_number={item_row_number}, which is not live"
                        )
                    })?;
                self.map_vector(items, item, segment.rows.row_numbers.get(offset));
            }
            Ok(())
        })
    }

    /// Must follow every append to `items`.
    pub fn track_new_segments(&mut self, items: &ItemTable) {
        self.vector_row_numbers
            .resize_with(items.segments.len(), Arc::default);
    }

    /// Must follow every rewrite of item segments.
    pub fn track_rewrite(&mut self, rewrite: &Rewrite<ItemRecord>) {
        let old_maps = &self.vector_row_numbers[rewrite.segment_indexes.clone()];
        let row_count = rewrite.count_live_rows();
        let merged = VectorRowMap::default();
        if old_maps.iter().any(|map| !map.is_empty()) {
            let row_numbers =
                std::iter::zip(&rewrite.old_segments, old_maps).flat_map(|(segment, map)| {
                    (segment.iter_live_offsets()).map(|offset| map.get_row_number(offset))
                });
            for (offset, row_number) in row_numbers.enumerate() {
                if let Some(row_number) = row_number {
                    merged.set_row_number(offset, row_number, row_count);
                }
            }
        }
        self.vector_row_numbers.splice(
            rewrite.segment_indexes.clone(),
            (row_count > 0).then(|| Arc::new(merged)),
        );
    }

    /// Returns the location in `vectors` of the vector of the item at `item`.
    pub fn find_vector(&self, items: &ItemTable, item: Location) -> Option<Location> {
        let item_row_number = items.get_row_number(item);
        self.vectors
            .find_live_row(self.get_candidate_row_number(item, item_row_number))
            .filter(|&vector| {
                let referenced_row = self.vectors.get_record(vector).item_row_number;
                referenced_row == item_row_number
                    || items.get_record(item).get_origin() == Some(referenced_row)
            })
    }

    /// Returns the number of the only vector row that can belong to an item, without reading a row.
    pub fn get_candidate_row_number(&self, item: Location, item_row_number: u64) -> u64 {
        self.vector_row_numbers[item.segment_index]
            .get_row_number(item.offset)
            .unwrap_or(item_row_number)
    }

    /// Returns the location in `items` of the item that has the vector row `row_number`.
    pub fn find_item(&self, items: &ItemTable, row_number: u64) -> Option<Location> {
        let record = self
            .vectors
            .get_record(self.vectors.find_live_row(row_number)?);
        find_referenced_item(items, &self.edited_items, record.item_row_number)
    }

    /// Starts loading the items that have the vector rows `row_numbers`, and the start of their data.
    pub fn prefetch_items(
        &self,
        items: &ItemTable,
        row_numbers: impl Iterator<Item = u64>,
        has_payloads: bool,
    ) {
        let byte_count = match has_payloads {
            true => PREFETCHED_ITEM_BYTES,
            false => PREFETCHED_ID_BYTES,
        };
        let vectors = self.vectors.prefetch_rows(row_numbers).into_iter();
        let records = vectors.map(|(_, vector)| self.vectors.get_record(vector));
        let item_rows = records.map(|VectorRecord { item_row_number }| {
            *(self.edited_items.get(&item_row_number)).unwrap_or(&item_row_number)
        });
        for (_, item) in items.prefetch_rows(item_rows) {
            let data = items.get_segment(item).get_resident_data(item.offset);
            prefetch_value(&data[..data.len().min(byte_count)]);
        }
    }

    /// Stores the vector of the item at `item`, which must not have had one. Returns its row number.
    pub fn attach_vector(
        &mut self,
        items: &ItemTable,
        item: Location,
        vector: &StoredVector,
    ) -> u64 {
        let row_number = self.vectors.next_row_number;
        let record = VectorRecord {
            item_row_number: items.get_referenced_row_number(item),
        };
        self.vectors
            .append_row(record, &[vector.as_bytes()], Some(vector.hash));
        self.assign_vector(items, item, row_number);
        row_number
    }

    /// Gives the item at `item` the vector row `row_number`, whose record must refer to it.
    pub fn assign_vector(&mut self, items: &ItemTable, item: Location, row_number: u64) {
        self.map_vector(items, item, row_number);
        if let Some(origin) = items.get_record(item).get_origin() {
            self.edited_items.insert(origin, items.get_row_number(item));
        }
    }

    /// Must accompany the deletion of the items at `locations`.
    pub fn remove_origins(
        &mut self,
        items: &ItemTable,
        locations: impl IntoIterator<Item = Location>,
    ) {
        if !self.edited_items.is_empty() {
            for item in locations {
                if let Some(origin) = items.get_record(item).get_origin() {
                    self.edited_items.remove(&origin);
                }
            }
        }
    }

    /// Deletes the vectors whose items are dead, on all cores.
    pub fn delete_vectors_of_dead_items(&mut self, items: &ItemTable) {
        self.vectors.delete_rows_where(|record| {
            find_referenced_item(items, &self.edited_items, record.item_row_number).is_none()
        });
    }

    /// Refuses a vector of another model or dimension.
    pub fn check_vector(&self, vector: &Vector) -> Result<()> {
        self.metadata.spec.check_model(vector)?;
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

    fn map_vector(&self, items: &ItemTable, item: Location, row_number: u64) {
        if row_number == items.get_row_number(item) {
            return;
        }
        let segment = items.get_segment(item);
        let max_row_count = if segment.is_sealed {
            segment.get_row_count()
        } else {
            ItemRecord::MAX_SEGMENT_ROW_COUNT
        };
        let map = &self.vector_row_numbers[item.segment_index];
        map.set_row_number(item.offset, row_number, max_row_count);
    }
}

/// Returns the live item to which a [`VectorRecord`] with `item_row_number` refers.
#[inline]
fn find_referenced_item(
    items: &ItemTable,
    edited_items: &OrdMap<u64, u64>,
    item_row_number: u64,
) -> Option<Location> {
    (items.find_live_row(item_row_number))
        .or_else(|| items.find_live_row(*edited_items.get(&item_row_number)?))
}

impl RowSource for Generation {
    fn prefetch_rows(&self, rows: &[u64]) {
        self.vectors.prefetch_rows(rows.iter().copied());
    }

    fn is_live(&self, row: u64) -> bool {
        self.vectors.find_live_row(row).is_some()
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> std::result::Result<(), VectorReadError> {
        let mut vectors = Vec::with_capacity(rows.len());
        vectors.extend((rows.iter()).filter_map(|&row| self.vectors.find_live_row(row)));
        self.read_located_vectors(&vectors, visit)
            .map_err(|_| VectorReadError)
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

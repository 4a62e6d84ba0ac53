//! Predicts the memory of a table, including the unused parts of its chunks.

use crate::cells::estimate_cell_bytes;
use crate::column::round_to_chunk_end;
use crate::graph::MAX_DEGREE;
use crate::graph_economy::GraphSizes;
use crate::planner::CostModel;
use crate::record::GROUP_LENGTH;
use crate::sketch::SLOTS_PER_ELEMENT;

/// The structures of a table and of its columns, and the first chunk of its searchable set.
const TABLE_OVERHEAD_BYTES: u64 = 6 << 10;
/// The state and the row number.
const SLOT_OVERHEAD_BYTES: u64 = 1 + size_of::<u32>() as u64;
/// The edge list, its change mask and an entry of the link queue.
const NODE_BYTES: u64 = ((MAX_DEGREE + 2) * size_of::<u32>()) as u64;

/// Estimates the memory of the index of one tenant that has `row_count` vectors of `dimension`. It omits
/// a graph that depends on the tenant's queries.
pub fn estimate_table_bytes(dimension: usize, row_count: u64, has_cells: bool) -> u64 {
    if row_count == 0 {
        return 0;
    }
    let has_graph = match has_cells {
        true => GraphSizes::default().requires_graph(row_count as usize),
        false => row_count >= CostModel::new(dimension).get_graph_threshold() as u64,
    };
    let [record_bytes, node_bytes] = estimate_graph_bytes(dimension, row_count);
    estimate_slot_bytes(dimension, row_count, has_cells)
        + u64::from(has_graph || !has_cells) * record_bytes
        + u64::from(has_graph) * node_bytes
}

/// Estimates the memory of a table without its records and nodes.
pub(crate) fn estimate_slot_bytes(dimension: usize, row_count: u64, has_cells: bool) -> u64 {
    TABLE_OVERHEAD_BYTES
        + round_to_chunk_end(row_count) * SLOT_OVERHEAD_BYTES
        + u64::from(has_cells) * estimate_cell_bytes(dimension, row_count as usize) as u64
}

/// Estimates the memory of the records with their sketches, and that of the nodes.
pub(crate) fn estimate_graph_bytes(dimension: usize, slot_count: u64) -> [u64; 2] {
    let code_bytes = dimension.next_multiple_of(GROUP_LENGTH) as u64;
    let element_slot_count = u64::from(SLOTS_PER_ELEMENT);
    let sketch_bytes = round_to_chunk_end(slot_count.div_ceil(element_slot_count))
        * (element_slot_count * code_bytes / u64::from(u8::BITS));
    let capacity = round_to_chunk_end(slot_count);
    [capacity * code_bytes + sketch_bytes, capacity * NODE_BYTES]
}

//! Predicts the memory of a table's cells.

use super::block::count_block_lines;
use super::cell::Cell;
use super::directory::Group;
use super::kernels::SignBlock;
use super::layout::{LANE_COUNT, LINE_BYTES, Layout, MEAN_CELL_ROW_COUNT};
use crate::config::IndexConfig;
use crate::metric::Metric;

/// The partition, its writer and the first chunk of its locations.
const PARTITION_BYTES: usize = 3 << 10;
/// Dead rows, the unused lanes of blocks and the allocator's rounding add one byte for this many.
const BYTES_PER_UNUSED_BYTE: usize = 5;

pub(crate) fn estimate_cell_bytes(dimension: usize, row_count: usize) -> usize {
    // The sizes are the same for every metric.
    let metric = Metric::Euclidean;
    let layout = Layout::new(IndexConfig { dimension, metric });
    let cell_count = row_count.div_ceil(MEAN_CELL_ROW_COUNT);
    let block_bytes = count_block_lines(layout, row_count) * LINE_BYTES;
    let group_bytes =
        size_of::<Group>() + layout.get_routing_block_count() * size_of::<SignBlock>();
    PARTITION_BYTES
        + block_bytes
        + block_bytes / BYTES_PER_UNUSED_BYTE
        + row_count * size_of::<u32>()
        + (cell_count + 1) * (size_of::<Cell>() + layout.dimension)
        + cell_count.div_ceil(LANE_COUNT) * group_bytes
}

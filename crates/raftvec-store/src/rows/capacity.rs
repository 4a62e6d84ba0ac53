//! Decides how much capacity a column gets beyond its length.
//!
//! A write is charged only for its own rows, and one batch can grow the columns of all shards. Their
//! unused capacity must therefore fit the headroom of the memory budget, unless far more is available.

use raftvec_resources::get_memory_budget;

/// Preallocations of up to this size need no measurement.
const MAX_UNCHECKED_BYTES: u64 = 4 << 10;
/// A larger one requires this multiple of its size to be available.
const AVAILABLE_BYTES_PER_PREALLOCATED_BYTE: u64 = 128;
/// Otherwise a column grows by this fraction of its length.
const MIN_GROWTH_DIVISOR: usize = 8;

/// Returns whether the process may allocate `byte_count` that no write has been charged for.
pub(super) fn can_preallocate(byte_count: usize) -> bool {
    let (budget, byte_count) = (get_memory_budget(), byte_count as u64);
    byte_count <= MAX_UNCHECKED_BYTES
        || byte_count <= budget.get_unreserved_bytes() / AVAILABLE_BYTES_PER_PREALLOCATED_BYTE
            // This renews the measurement, so that the next caller sees earlier preallocations.
            && budget.reserve_growth(byte_count, u64::MAX).is_ok()
}

/// Returns the capacity for a column of `T` that grows from `length` to `new_length`.
pub(super) fn choose_capacity<T>(length: usize, new_length: usize) -> usize {
    let doubled_capacity = new_length.next_power_of_two();
    if can_preallocate((doubled_capacity - new_length) * size_of::<T>()) {
        return doubled_capacity;
    }
    (length + length / MIN_GROWTH_DIVISOR).clamp(new_length, doubled_capacity)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use raftvec_resources::enable_memory_budget;

    use super::*;
    use crate::generation::VectorRecord;
    use crate::rows::{Column, Location, Table};

    /// It permits preallocations of under 6 MiB.
    const LIMIT_BYTES: u64 = 1 << 30;
    const SEGMENT_BYTES: usize = 16 << 20;
    const ROW_BYTES: usize = 3_072;

    fn append_row(table: &mut Table<VectorRecord>, row_bytes: usize) -> Location {
        let item_row_number = table.next_row_number;
        let record = VectorRecord { item_row_number };
        table.append_row(record, &[&vec![1; row_bytes]], None)
    }

    fn get_unused_bytes(column: &Column<u8>) -> usize {
        column.get_allocated_bytes() - column.len()
    }

    /// Returns the unused capacity of the segment that follows a full one.
    fn measure_successor(segment_bytes: usize, row_lengths: &[usize]) -> usize {
        let mut table = Table::new(segment_bytes);
        for &row_bytes in row_lengths.iter().cycle() {
            if append_row(&mut table, row_bytes).segment_index == 1 {
                break;
            }
        }
        get_unused_bytes(&table.segments[1].rows.data.bytes)
    }

    #[test]
    fn small_purged_segment_gets_no_full_successor() {
        let mut table = Table::new(64 << 10);
        let locations = [(); 3].map(|()| append_row(&mut table, ROW_BYTES));
        table.delete_row(locations[0]);
        table.purge_segment(0, &mut 0, |_| {});
        assert_eq!(append_row(&mut table, ROW_BYTES).segment_index, 1);
        assert!(get_unused_bytes(&table.segments[1].rows.data.bytes) < ROW_BYTES);
    }

    #[test]
    fn successor_is_preallocated_only_if_far_more_memory_is_available() {
        enable_memory_budget(Some(LIMIT_BYTES));
        for row_lengths in [&[ROW_BYTES][..], &[ROW_BYTES, ROW_BYTES + 1]] {
            assert!(measure_successor(SEGMENT_BYTES, row_lengths) < ROW_BYTES);
            assert!(measure_successor(32 << 10, row_lengths) > 8 * ROW_BYTES);
        }
    }

    #[test]
    fn full_or_loaded_column_grows_by_an_eighth_if_memory_is_scarce() {
        enable_memory_budget(Some(LIMIT_BYTES));
        let length = SEGMENT_BYTES / 2;
        let bytes = Bytes::from(vec![1; length]);
        let full = Column::<u8>::from_slice(&bytes);
        for mut column in [full, Column::from_bytes(bytes).unwrap()] {
            column.push(2);
            assert_eq!(
                column.get_allocated_bytes(),
                length + length / MIN_GROWTH_DIVISOR
            );
            assert_eq!(column[length - 1..], [1, 2]);
        }
    }
}

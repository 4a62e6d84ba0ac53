//! Maps the rows of one item segment to the numbers of their vector rows.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::item::ItemRecord;
use crate::rows::Record;

/// A row number that no table reaches.
const UNSET_CELL: u64 = u64::MAX;
const CELLS_PER_PAGE: usize = 1 << 10;
const PAGE_COUNT: usize = ItemRecord::MAX_SEGMENT_ROW_COUNT.div_ceil(CELLS_PER_PAGE);

/// A cell for each row offset. A page of cells is allocated when one of them is set, because one
/// batch can set a cell for every generation of every shard.
#[derive(Default)]
pub(crate) struct VectorRowMap {
    pages: [OnceLock<Box<[AtomicU64]>>; PAGE_COUNT],
}

impl VectorRowMap {
    pub fn is_empty(&self) -> bool {
        self.pages.iter().all(|page| page.get().is_none())
    }

    #[inline]
    pub fn get_row_number(&self, offset: usize) -> Option<u64> {
        let page = self.pages[offset / CELLS_PER_PAGE].get()?;
        let row_number = page[offset % CELLS_PER_PAGE].load(Relaxed);
        (row_number != UNSET_CELL).then_some(row_number)
    }

    /// `max_row_count` must exceed `offset` and every offset of a later call.
    #[inline]
    pub fn set_row_number(&self, offset: usize, row_number: u64, max_row_count: usize) {
        let page_index = offset / CELLS_PER_PAGE;
        let page = self.pages[page_index].get_or_init(|| {
            let cell_count = (max_row_count - page_index * CELLS_PER_PAGE).min(CELLS_PER_PAGE);
            (0..cell_count)
                .map(|_| AtomicU64::new(UNSET_CELL))
                .collect()
        });
        page[offset % CELLS_PER_PAGE].store(row_number, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_cells(map: &VectorRowMap) -> usize {
        let pages = map.pages.iter().filter_map(OnceLock::get);
        pages.map(|page| page.len()).sum()
    }

    #[test]
    fn first_cell_of_an_unsealed_segment_allocates_one_page() {
        let map = VectorRowMap::default();
        assert!(map.is_empty());
        map.set_row_number(1, 7, ItemRecord::MAX_SEGMENT_ROW_COUNT);
        assert!(!map.is_empty());
        assert_eq!(count_cells(&map), CELLS_PER_PAGE);
        let offsets = [0, 1, CELLS_PER_PAGE + 1];
        let row_numbers = offsets.map(|offset| map.get_row_number(offset));
        assert_eq!(row_numbers, [None, Some(7), None]);
    }

    #[test]
    fn sealed_segment_has_one_cell_for_each_row() {
        for row_count in [1, CELLS_PER_PAGE + 1, ItemRecord::MAX_SEGMENT_ROW_COUNT] {
            let map = VectorRowMap::default();
            for offset in (0..row_count).rev() {
                map.set_row_number(offset, 3 * offset as u64, row_count);
            }
            assert_eq!(count_cells(&map), row_count);
            for offset in 0..row_count {
                assert_eq!(map.get_row_number(offset), Some(3 * offset as u64));
            }
        }
    }
}

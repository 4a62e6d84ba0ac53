//! Translates a bitmap of slots into positions of cells.

use super::SearchedTable;
use crate::cells::cell::{Cell, PositionSet, insert_position};
use crate::cells::kernels::vectorize;
use crate::cells::layout::LANE_COUNT;
use crate::sketch::SketchKernel;

/// Up to this share of the rows, locating every candidate costs less than testing those that
/// their sketches do not exclude.
const MAX_LOCATED_SHARE: f32 = 0.07;
/// The slots of this many words of a bitmap are listed at once.
const WORDS_PER_STEP: usize = 256;

#[inline(always)]
fn count_bits(words: &[u64]) -> u32 {
    let mut count = 0u32;
    for word in words {
        count = count.wrapping_add(word.count_ones());
    }
    count
}

/// The rows that a search examines.
pub(super) enum Selection<'a> {
    All,
    /// The scan tests the slot of each row that could be a result in this bitmap.
    Tested(&'a [u64]),
    /// The positions of the candidates, by cell.
    Located {
        positions: Vec<PositionSet>,
        count: usize,
    },
}

impl<'a> Selection<'a> {
    pub fn new(table: SearchedTable, candidate_slots: Option<&'a [u64]>) -> Self {
        let Some(words) = candidate_slots else {
            return Self::All;
        };
        let count = vectorize!(count_bits(words)) as usize;
        let is_selective =
            count as f32 <= MAX_LOCATED_SHARE * table.directory.totals.row_count as f32;
        let positions = is_selective.then(|| Self::locate_candidates(table, words));
        (positions.flatten()).map_or(Self::Tested(words), |positions| Self::Located {
            positions,
            count,
        })
    }

    /// Returns `None` if rows have moved since the directory was published.
    fn locate_candidates(table: SearchedTable, words: &[u64]) -> Option<Vec<PositionSet>> {
        let group_count = table.directory.groups.len();
        let mut positions = vec![PositionSet::default(); group_count * LANE_COUNT];
        let mut slots = Vec::new();
        for (words, first_slot) in words
            .chunks(WORDS_PER_STEP)
            .zip((0..).step_by(64 * WORDS_PER_STEP))
        {
            slots.clear();
            SketchKernel::get_fastest().append_set_bits(words, first_slot, &mut slots);
            for location in table.locations.find_locations(&mut slots) {
                // A newer row may be in a cell that the directory lacks.
                if let Some(set) = positions.get_mut(location.cell_index) {
                    insert_position(set, location.position);
                }
            }
        }
        (table.locations.get_revision() == table.directory.location_revision).then_some(positions)
    }

    pub fn get_located_count(&self) -> usize {
        match self {
            Self::Located { count, .. } => *count,
            _ => 0,
        }
    }

    /// Returns false only if no row of the cell is selected.
    pub fn may_select_row(&self, cell_index: usize) -> bool {
        !matches!(self, Self::Located { positions, .. } if positions[cell_index] == PositionSet::default())
    }

    /// Returns the live positions of `cell`, without those that are known not to be selected.
    #[inline(always)]
    pub fn select_positions(&self, cell_index: usize, cell: &Cell) -> PositionSet {
        match self {
            Self::Located { positions, .. } => {
                std::array::from_fn(|batch| cell.live[batch] & positions[cell_index][batch])
            }
            _ => cell.live,
        }
    }
}

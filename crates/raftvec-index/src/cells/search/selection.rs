//! Translates a bitmap of slots into positions of cells.

use super::SearchedTable;
use crate::cells::blob::prefetch_values;
use crate::cells::cell::{BLOCK_STARTS, Cell, PositionSet, insert_position};
use crate::cells::kernels::vectorize;
use crate::cells::lanes::{Lanes, map_lanes};
use crate::cells::layout::{LANE_COUNT, Layout};
use crate::sketch::SketchKernel;

/// Up to this share of the rows, locating every candidate costs less than testing the scanned rows.
const MAX_LOCATED_SHARE: f32 = 0.125;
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
    /// The scan tests the slot of each row.
    Tested {
        words: &'a [u64],
        selectivity: f32,
    },
    /// The positions of the candidates, by cell.
    Located {
        positions: Vec<PositionSet>,

        selectivity: f32,
    },
}

impl<'a> Selection<'a> {
    pub fn new(table: SearchedTable, candidate_slots: Option<&'a [u64]>) -> Self {
        let Some(words) = candidate_slots else {
            return Self::All;
        };
        let count = vectorize!(count_bits(words));
        let selectivity = (count.max(1) as f32 / table.directory.totals.row_count as f32).min(1.0);
        let located = (selectivity <= MAX_LOCATED_SHARE)
            .then(|| Self::locate_candidates(table, words, selectivity));
        (located.flatten()).unwrap_or(Self::Tested { words, selectivity })
    }

    /// Returns `None` if rows have moved since the directory was published.
    fn locate_candidates(table: SearchedTable, words: &[u64], selectivity: f32) -> Option<Self> {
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
        (table.locations.get_revision() == table.directory.location_revision).then_some(
            Self::Located {
                positions,
                selectivity,
            },
        )
    }

    /// Returns the positive share of the table's rows that are selected.
    pub fn get_selectivity(&self) -> f32 {
        match self {
            Self::All => 1.0,
            Self::Tested { selectivity, .. } | Self::Located { selectivity, .. } => *selectivity,
        }
    }

    /// Estimates how many rows are selected in each cell of a group. It is 0 only if none is.
    #[inline(always)]
    pub fn estimate_counts(&self, group_index: usize, row_counts: &Lanes) -> Lanes {
        match self {
            Self::All => *row_counts,
            Self::Tested { selectivity, .. } => map_lanes(|lane| selectivity * row_counts[lane]),
            Self::Located { positions, .. } => {
                let mut counts = *row_counts;
                for (count, set) in counts
                    .iter_mut()
                    .zip(&positions[group_index * LANE_COUNT..])
                {
                    let words: [u64; size_of::<PositionSet>() / 8] = bytemuck::must_cast(*set);
                    *count = count.min(count_bits(&words) as f32);
                }
                counts
            }
        }
    }

    /// Starts loading what `select_positions` reads.
    #[inline(always)]
    pub fn prefetch_cell(&self, layout: Layout, cell_index: usize, cell: &Cell) {
        match self {
            Self::All => {}
            Self::Tested { .. } => {
                (cell.blocks.iter()).for_each(|block| prefetch_values(block.get_slots(layout)));
            }
            Self::Located { positions, .. } => prefetch_values(&positions[cell_index]),
        }
    }

    #[inline(always)]
    pub fn select_positions(&self, layout: Layout, cell_index: usize, cell: &Cell) -> PositionSet {
        let mut selected = cell.live;
        match self {
            Self::All => {}
            Self::Tested { words, .. } => {
                let bytes: &[u8] = bytemuck::must_cast_slice(words);
                for (block, start) in cell.blocks.iter().zip(BLOCK_STARTS) {
                    let masks = selected[start / LANE_COUNT..].iter_mut();
                    for (mask, slots) in masks.zip(block.get_slots(layout)) {
                        *mask &= slots.iter().rfold(0, |matches, &slot| {
                            let byte = bytes.get(slot as usize / 8).copied().unwrap_or(0);
                            matches << 1 | u16::from(byte >> (slot % 8) & 1)
                        });
                    }
                }
            }
            Self::Located { positions, .. } => {
                for (mask, located) in selected.iter_mut().zip(positions[cell_index]) {
                    *mask &= located;
                }
            }
        }
        selected
    }
}

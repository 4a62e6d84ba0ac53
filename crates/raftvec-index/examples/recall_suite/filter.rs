//! A filter whose payload index is a bitmap of the matching slots.

use std::collections::BTreeMap;

use raftvec_index::{BlockBitmap, SLOTS_PER_BLOCK, SearchFilter, SlotBlock, SlotFilter};

use crate::queries::Selection;
use crate::replica::{IndexKind, Replica, TENANT};

pub struct Filter<'a> {
    selection: Selection,
    replica: &'a Replica,
    /// By table id.
    tables: BTreeMap<u64, Matches>,
}

#[derive(Default)]
struct Matches {
    bitmaps: Vec<BlockBitmap>,
    count: usize,
}

impl<'a> Filter<'a> {
    pub fn new(selection: Selection, replica: &'a Replica, kind: IndexKind) -> Self {
        let mut filter = Self {
            selection,
            replica,
            tables: BTreeMap::new(),
        };
        if matches!(selection, Selection::All | Selection::Unindexed(_)) {
            return filter;
        }
        for block in replica.indexes[&kind].list_slot_blocks(TENANT) {
            let is_match = |&offset: &u16| {
                block
                    .get_row(offset)
                    .is_some_and(|row| filter.matches_row(row))
            };
            let offsets = Vec::from_iter(
                (0..=u16::MAX)
                    .take(block.get_slots().len())
                    .filter(is_match),
            );
            let mut bitmap = BlockBitmap::EMPTY;
            bitmap.combine_offsets(&offsets, |word, bit| word | bit);
            let matches = filter.tables.entry(block.get_table_id()).or_default();
            matches.bitmaps.push(bitmap);
            matches.count += offsets.len();
        }
        filter
    }
}

impl SearchFilter for Filter<'_> {
    fn matches_row(&self, row: u64) -> bool {
        let get_component = |axis: usize| self.replica.rows.get_vector(row)[axis];
        self.selection
            .matches_row(row, || [0, 1].map(get_component))
    }

    fn bind_table(&self, blocks: Vec<SlotBlock>) -> Option<Box<dyn SlotFilter + '_>> {
        Some(Box::new(self.tables.get(&blocks.first()?.get_table_id())?))
    }
}

impl SlotFilter for &Matches {
    fn test_slot(&self, slot: u32) -> Option<bool> {
        let words = &self.bitmaps[(slot / SLOTS_PER_BLOCK) as usize].0;
        Some(words[(slot % SLOTS_PER_BLOCK / u64::BITS) as usize] >> (slot % u64::BITS) & 1 == 1)
    }

    fn estimate_candidate_count(&self) -> f32 {
        self.count as f32
    }

    fn select_indexed_slots(&self, block_index: usize, bitmap: &mut BlockBitmap) {
        *bitmap = self.bitmaps[block_index];
    }

    fn is_exact(&self) -> bool {
        true
    }

    fn list_unindexed_slots(&self) -> Vec<u32> {
        Vec::new()
    }
}

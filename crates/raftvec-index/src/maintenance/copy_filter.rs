//! Keeps the copies of one vector from filling a sample of rows. They all measure the same query,
//! whose recall and signals would hide those of the other rows.

use std::hash::BuildHasher;

use hashbrown::HashMap;

use super::measurement::MIN_QUERY_COUNT;
use crate::table::Table;

#[derive(Default)]
pub(super) struct CopyFilter {
    first_slots_by_record_hash: HashMap<u64, u32>,
}

impl CopyFilter {
    /// Returns false if an earlier call had another slot with an equal record.
    pub fn admit_slot(&mut self, table: &Table, slot: u32) -> bool {
        let graph = table.pin_graph();
        // Without a searchable state under this pin, the record may be overwritten.
        if !graph.slots.get_state(slot).is_searchable() {
            return true;
        }
        let slots = &mut self.first_slots_by_record_hash;
        let hash = slots.hasher().hash_one(graph.slots.get_record(slot).0);
        *slots.entry(hash).or_insert(slot) == slot
    }
}

/// Returns the first `count` of `slots` that have distinct records. Copies fill the result up to
/// `MIN_QUERY_COUNT`, because no margin is sufficient for a very small set.
pub(super) fn take_distinct_slots(
    table: &Table,
    slots: impl Iterator<Item = u32>,
    count: usize,
) -> Vec<u32> {
    let (mut filter, mut copies) = (CopyFilter::default(), Vec::new());
    let distinct_slots = slots.filter(|&slot| {
        raftvec_priority::yield_if_due();
        let is_admitted = filter.admit_slot(table, slot);
        copies.extend((!is_admitted).then_some(slot));
        is_admitted
    });
    let mut sample = Vec::from_iter(distinct_slots.take(count));
    let missing_count = count.min(MIN_QUERY_COUNT).saturating_sub(sample.len());
    sample.extend(copies.into_iter().take(missing_count));
    sample
}

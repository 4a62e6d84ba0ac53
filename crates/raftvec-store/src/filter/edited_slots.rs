//! Finds the slots whose items were edited since a payload index was built.
//!
//! The vector index maps slots to rows and not back, so each payload index has its own reverse map,
//! once its tenant has had an edit.

use std::sync::OnceLock;

use hashbrown::HashTable;
use parking_lot::Mutex;
use raftvec_index::SlotBlock;
use xxhash_rust::xxh3::xxh3_64;

use crate::edit_log::EditLog;

/// Belongs to one index of one block, and is shared by all views.
pub(super) struct EditedSlots {
    /// The index covers the offsets below this.
    row_count: usize,
    /// Hashed by their vector rows. A slot that has received another row since is stale anyway.
    offsets_by_row: OnceLock<HashTable<u16>>,
    progress: Mutex<Progress>,
}

struct Progress {
    /// The edits of the log that `offsets` or the index account for.
    edit_count: u64,
    /// Ascending.
    offsets: Vec<u16>,
}

fn hash_row(row_number: u64) -> u64 {
    xxh3_64(&row_number.to_le_bytes())
}

impl EditedSlots {
    /// The index must be current for all edits in `log`.
    pub fn new(slots: &SlotBlock, row_count: usize, log: Option<&EditLog>) -> Self {
        let edited = Self {
            row_count,
            offsets_by_row: OnceLock::new(),
            progress: Mutex::new(Progress {
                edit_count: log.map_or(0, |log| log.edit_count),
                offsets: Vec::new(),
            }),
        };
        if log.is_some() {
            // More edits are likely, and a query would otherwise build the map.
            edited.map_rows(slots);
        }
        edited
    }

    /// Lists the offsets of the edits in `log` that the index lacks, and possibly of later ones.
    /// Returns `None` if the log has forgotten some. Each edit is looked up only once.
    pub fn list_offsets(&self, slots: &SlotBlock, log: &EditLog) -> Option<Vec<u16>> {
        let mut progress = self.progress.lock();
        if progress.edit_count < log.edit_count {
            let rows = log.iter_rows(progress.edit_count)?;
            let (offsets_by_row, offsets) = (self.map_rows(slots), &mut progress.offsets);
            for row in rows {
                let candidates = offsets_by_row.iter_hash(hash_row(row));
                offsets.extend(
                    candidates.filter(|&&offset| slots.get_assigned_row(offset) == Some(row)),
                );
            }
            offsets.sort();
            offsets.dedup();
            progress.edit_count = log.edit_count;
        }
        Some(progress.offsets.clone())
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + (self.offsets_by_row.get()).map_or(0, HashTable::allocation_size)
    }

    fn map_rows(&self, slots: &SlotBlock) -> &HashTable<u16> {
        self.offsets_by_row.get_or_init(|| {
            let mut table = HashTable::with_capacity(self.row_count);
            for offset in (0..=u16::MAX).take(self.row_count) {
                if let Some(row) = slots.get_assigned_row(offset) {
                    table.insert_unique(hash_row(row), offset, |_| {
                        unreachable!("the table has capacity for every offset")
                    });
                }
            }
            table
        })
    }
}

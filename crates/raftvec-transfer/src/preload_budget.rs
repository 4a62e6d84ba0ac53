//! Decides which files of a download are loaded as they arrive. Their restore must still leave memory
//! for the writes of the node's other replicas. See journal/2262-memory-of-read-replicas.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use raftvec_resources::{Reservation, get_memory_budget};
use raftvec_snapshot::{FileRef, HUGE_PAGE_BYTES};

use crate::plan::FileRequest;

/// Row files are preloaded below this percentage of the memory at which writes are refused. It is
/// less than that up to which the node loads vectors.
const MAX_PRELOADING_PERCENT: u64 = 50;
/// The size of the row files, divided by this, stands for the items, which a restore always loads.
const ITEM_SHARE_DIVISOR: u64 = 4;

pub(crate) struct PreloadBudget {
    /// What the index files that have yet to arrive, and then the restore, will allocate.
    later_bytes: AtomicU64,
}

impl PreloadBudget {
    /// Returns `None` unless the restore of preloaded files fits into `optional_bytes`.
    pub fn new<'a>(
        requests: impl Iterator<Item = &'a FileRequest>,
        optional_bytes: u64,
    ) -> Option<Self> {
        let estimate_bytes = |request: &FileRequest| match request.is_derived {
            // A restore copies the preloaded index files before any of them is released.
            true => request.file.length.saturating_mul(2),
            false => request.file.length / ITEM_SHARE_DIVISOR,
        };
        let later_bytes = requests.map(estimate_bytes).fold(0, u64::saturating_add);
        (later_bytes <= optional_bytes).then(|| Self {
            later_bytes: later_bytes.into(),
        })
    }

    /// A replica whose vectors are in memory answers at full speed from its first query.
    pub fn reserve_file(&self, file: FileRef, is_derived: bool) -> Option<Reservation<'static>> {
        let budget = get_memory_budget();
        // A large copy is mapped in whole huge pages, which resource limits count.
        let byte_count = (file.length).checked_next_multiple_of(HUGE_PAGE_BYTES as u64)?;
        let reservation = budget.reserve_load(byte_count).ok()?;
        let status = budget.get_status();
        let max_row_bytes = status.growth_limit_bytes / 100 * MAX_PRELOADING_PERCENT;
        let may_preload = self.admit_file(file, is_derived, budget.get_optional_bytes())
            && (is_derived
                || status.used_bytes + budget.get_reserved_growth_bytes() <= max_row_bytes);
        may_preload.then_some(reservation)
    }

    fn admit_file(&self, file: FileRef, is_derived: bool, optional_bytes: u64) -> bool {
        if is_derived {
            self.later_bytes.fetch_sub(file.length, Relaxed);
        }
        is_derived || self.later_bytes.load(Relaxed) <= optional_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_leave_room_for_two_copies_of_the_index_and_for_the_items() {
        let [index, rows] = [(100, true), (160, false)].map(|(length, is_derived)| FileRequest {
            file: FileRef { hash: 0, length },
            is_derived,
            donor_indexes: Vec::new(),
        });
        assert!(PreloadBudget::new([&index, &rows].into_iter(), 239).is_none());
        let budget = PreloadBudget::new([&index, &rows].into_iter(), 240).unwrap();
        assert!(budget.admit_file(rows.file, false, 240));
        assert!(!budget.admit_file(rows.file, false, 239));
        assert!(budget.admit_file(index.file, true, 239));
        assert!(budget.admit_file(rows.file, false, 140));
        assert!(!budget.admit_file(rows.file, false, 139));
    }
}

//! Remembers which vector rows recently received another payload, so that the payload indexes on
//! their slots can follow.

use imbl::Vector;

/// A log remembers one edit for this many vectors. Payload indexes are updated twice as often.
const VECTORS_PER_ENTRY: u64 = 8;
const MIN_ENTRY_COUNT: u64 = 16;

/// The edits of one tenant in one generation, since the state was loaded. It is part of a view, so
/// it has exactly the edits that the view sees.
#[derive(Clone, Default)]
pub(crate) struct EditLog {
    pub edit_count: u64,
    /// Oldest first.
    recent_rows: Vector<u64>,
}

impl EditLog {
    /// `vector_count` is the number of the tenant's vectors.
    pub fn record_edit(&mut self, vector_row_number: u64, vector_count: u64) {
        self.edit_count += 1;
        self.recent_rows.push_back(vector_row_number);
        while self.recent_rows.len() as u64 > MIN_ENTRY_COUNT.max(vector_count / VECTORS_PER_ENTRY)
        {
            self.recent_rows.pop_front();
        }
    }

    /// Iterates over the vector rows of the edits after the first `earlier_count`, if it remembers them.
    pub fn iter_rows(&self, earlier_count: u64) -> Option<impl Iterator<Item = u64>> {
        let later_count = self.edit_count.saturating_sub(earlier_count) as usize;
        (later_count <= self.recent_rows.len())
            .then(|| self.recent_rows.iter().rev().take(later_count).copied())
    }
}

//! Epochs, which tell a group's current entries from those that they have replaced.
//!
//! Replaced entries stay in older files, and raft-engine recovers them if damage removes the batch
//! that replaced them. Each replacement therefore draws a random epoch, which is stored in the
//! following entries and in every later record of the group.

use serde::{Deserialize, Serialize};

/// The first index and the epoch of each run of entries, in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Epochs(Vec<(u64, u32)>);

impl Epochs {
    /// Returns the epoch that the entry at `index` must have. Releases before 0.3.0 stored none.
    pub fn get_epoch(&self, index: u64) -> Option<u32> {
        let run = self.0.iter().rfind(|(start, _)| *start <= index);
        run.map(|&(_, epoch)| epoch)
    }

    /// Assigns a new epoch to the entries at and after `first_index`.
    pub fn start_epoch(&mut self, first_index: u64) {
        self.0.retain(|(start, _)| *start < first_index);
        self.0.push((first_index, rand::random()));
    }

    /// Removes the runs that end before `first_index`.
    pub fn remove_before(&mut self, first_index: u64) {
        let run_count = self.0.partition_point(|(start, _)| *start <= first_index);
        self.0.drain(..run_count.saturating_sub(1));
    }
}

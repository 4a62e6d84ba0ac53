//! Keeps item versions increasing when `force-rejoin` has shortened the log.

use serde::{Deserialize, Serialize};

use crate::view::View;

/// More entries than an override can lose.
const VERSION_GAP: u64 = 1 << 32;
const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// The last override from which the shard has recovered.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OverrideRecord {
    pub epoch: u64,
    /// A lower bound of the difference between a new item version and its log index.
    pub version_offset: u64,
}

impl View {
    /// Returns the version offset of the tenants that have not moved.
    pub fn get_version_offset(&self) -> u64 {
        (self.config.spec.item_version_offset).max(self.last_override.version_offset)
    }

    /// Skips the versions that the lost entries may have assigned. `epoch` is at least the Unix time
    /// of the override in seconds, which also covers the skip of an earlier override that was lost.
    pub fn finish_override(&mut self, epoch: u64) {
        if epoch <= self.last_override.epoch {
            return;
        }
        let offsets = self.placements.values().map(|known| known.version_offset);
        let time_us = epoch.saturating_mul(MICROSECONDS_PER_SECOND);
        let max_offset = offsets
            .fold(self.get_version_offset(), u64::max)
            .max(time_us.saturating_sub(self.applied_index));
        self.last_override = OverrideRecord {
            epoch,
            version_offset: max_offset.saturating_add(VERSION_GAP),
        };
    }
}

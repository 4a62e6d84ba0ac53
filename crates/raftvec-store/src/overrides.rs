//! Invalidates the item versions and layouts of the entries that `force-rejoin` has lost.

use raftvec_api::{CLUSTER_VERSION_4, CLUSTER_VERSION_5, Error, Result, Target, WriteId};

use crate::view::View;

/// More entries than an override can lose.
const VERSION_GAP: u64 = 1 << 32;
const MICROSECONDS_PER_SECOND: u64 = 1_000_000;
/// Bounds what a shard's first override adds to an offset whose time is unknown.
const FIRST_OVERRIDE_PERIOD_S: u64 = 1 << 20;

/// The last override from which the shard has recovered.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct OverrideRecord {
    pub epoch: u64,
    /// A lower bound of the difference between a new item version and its log index.
    pub version_offset: u64,
    /// The epoch of the last override of any shard of the collection.
    pub layout_epoch: u64,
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
            .saturating_add(self.get_elapsed_time_us(epoch))
            .max(time_us.saturating_sub(self.applied_index));
        self.last_override = OverrideRecord {
            epoch,
            version_offset: max_offset.saturating_add(VERSION_GAP),
            ..self.last_override
        };
    }

    /// Returns a duration that grows with `epoch`. An offset can be ahead of the clock, as after an
    /// override, and must still differ between two overrides of the same state.
    fn get_elapsed_time_us(&self, epoch: u64) -> u64 {
        let elapsed_s = match self.last_override.epoch {
            _ if self.format_version < CLUSTER_VERSION_5 => 0,
            0 => epoch % FIRST_OVERRIDE_PERIOD_S,
            last_epoch => epoch - last_epoch,
        };
        elapsed_s.saturating_mul(MICROSECONDS_PER_SECOND)
    }

    pub fn raise_layout_epoch(&mut self, epoch: u64) {
        self.last_override.layout_epoch = self.last_override.layout_epoch.max(epoch);
    }

    /// Fails if `write_id`, which has no result here, requires that no override has lost one.
    pub fn check_intact_results(&self, write_id: &WriteId) -> Result<()> {
        if write_id.requires_intact_results
            && self.last_override.epoch > 0
            && self.format_version >= CLUSTER_VERSION_4
        {
            return Err(Error {
                may_have_lost_result: true,
                layout_epoch: self.last_override.epoch,
                ..Error::failed_precondition(format!(
                    "force-rejoin may have lost this write's result on shard {}",
                    self.config.shard_index
                ))
            });
        }
        Ok(())
    }

    /// Fails if a router that has missed an override uses a layout, or is about to learn one.
    pub fn check_layout_epoch(&self, target: &Target) -> Result<()> {
        let layout_epoch = self.last_override.layout_epoch;
        if let Some(routed_epoch) = target.route.as_ref().and_then(|route| route.layout_epoch)
            && routed_epoch < layout_epoch
            && (target.get_layout_version() != 0 || self.get_layout(&target.tenant).version != 0)
        {
            return Err(Error {
                layout_epoch,
                ..Error::unavailable(format!(
                    "layout_epoch is {routed_epoch}, but force-rejoin has raised it to {layout_epoch}"
                ))
            });
        }
        Ok(())
    }
}

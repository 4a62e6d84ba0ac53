//! The limits and the schedule of a continuous backup.

use std::time::Duration;

use crate::{BackupPolicy, Error, Result};

/// Leaves time to repeat a failed point within the 60 s that `raftvec restore --to-time` allows.
const MAX_INTERVAL_S: u32 = 30;
/// The catalog leader keeps the names of all retained files in memory.
const MAX_RETENTION_S: u64 = 7 * 24 * 60 * 60;
/// Each removal lists the whole prefix.
const EXPIRY_COUNT_PER_RETENTION: u64 = 24;

impl BackupPolicy {
    /// Checks the numbers.
    pub fn validate(&self) -> Result<()> {
        let (interval_s, retention_s) = (self.interval_s, self.retention_s);
        if !(1..=MAX_INTERVAL_S).contains(&interval_s) {
            return Err(Error::invalid_argument(format!(
                "interval_s is {interval_s}; it must be from 1 to {MAX_INTERVAL_S}"
            )));
        }
        if !(interval_s.into()..=MAX_RETENTION_S).contains(&retention_s) {
            return Err(Error::invalid_argument(format!(
                "retention_s is {retention_s}; it must be from interval_s, {interval_s}, to {MAX_RETENTION_S}"
            )));
        }
        Ok(())
    }

    /// Returns the time between two removals of expired points.
    pub fn get_expiry_interval(&self) -> Duration {
        let interval_s = self.retention_s / EXPIRY_COUNT_PER_RETENTION;
        Duration::from_secs(interval_s.max(self.interval_s.into()))
    }
}

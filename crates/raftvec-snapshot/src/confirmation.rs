//! Only a failure that repeats is evidence of damage.

use std::time::Duration;

use crate::{Error, Result};

/// A query may be waiting, and a quarantined file keeps its bytes.
pub(crate) const DATA_FILE_DELAYS: &[Duration] = &[Duration::ZERO, Duration::from_millis(10)];
/// A damaged manifest is deleted.
pub(crate) const RECORD_DELAYS: &[Duration] = &[
    Duration::ZERO,
    Duration::from_millis(100),
    Duration::from_secs(1),
];

/// Repeats a `read` that reports damage or `EIO`, once for each of `delays`. Only `EIO` waits for
/// the delay. If it persists it means unreadable sectors, which is damage that a new copy repairs.
pub(crate) fn confirm_damage<T>(
    delays: &[Duration],
    mut read: impl FnMut() -> Result<T>,
) -> Result<T> {
    let mut delays = delays.iter();
    loop {
        match (read(), delays.next()) {
            (Err(Error::Damaged { .. }), Some(_)) => {}
            (Err(Error::Io { path, source }), delay)
                if rustix::io::Errno::from_io_error(&source) == Some(rustix::io::Errno::IO) =>
            {
                std::thread::sleep(*delay.ok_or_else(|| Error::damaged(&path, source))?);
            }
            (result, _) => return result,
        }
    }
}

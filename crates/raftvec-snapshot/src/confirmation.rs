//! Only a failure that repeats is evidence of damage.

use std::time::Duration;

use rustix::io::Errno;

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
/// `EBADMSG` and `EUCLEAN`, which ext4 and XFS return for corrupt metadata, count as `EIO`.
pub(crate) fn confirm_damage<T>(
    delays: &[Duration],
    mut read: impl FnMut() -> Result<T>,
) -> Result<T> {
    let mut delays = delays.iter();
    loop {
        match (read(), delays.next()) {
            (Err(Error::Damaged { .. }), Some(_)) => {}
            (Err(Error::Io { path, source }), delay)
                if matches!(
                    Errno::from_io_error(&source),
                    Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)
                ) =>
            {
                std::thread::sleep(*delay.ok_or_else(|| Error::damaged(&path, source))?);
            }
            (result, _) => return result,
        }
    }
}

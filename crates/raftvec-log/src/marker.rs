//! The marker: a record of a group's last acknowledged batch that survives a process restart but
//! neither a reboot nor a restore of the data directory.

use serde::{Deserialize, Serialize};

use crate::record::{Confirmation, GroupIdentity, GroupRecord};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    pub identity: GroupIdentity,
    pub confirmation: Confirmation,
    pub batch_count: u64,
    /// The marker confirms nothing: the disk lacks a change that a peer relies on, or another disk
    /// has been opened since, and has neither voted nor acknowledged an entry. Releases before
    /// 0.3.0 write zero padding here.
    pub is_suspended: bool,
}

impl From<&GroupRecord> for Marker {
    fn from(record: &GroupRecord) -> Self {
        Self {
            identity: record.identity,
            confirmation: record.confirmation,
            batch_count: record.batch_count,
            is_suspended: false,
        }
    }
}

/// Returns the confirmation that a stored record and its marker prove together.
pub(crate) fn verify_confirmation(record: &GroupRecord, marker: Option<Marker>) -> Confirmation {
    match marker {
        // The disk is one batch ahead if the process stopped between fsync and the marker update.
        Some(marker)
            if marker.confirmation == record.confirmation
                && record.batch_count >= marker.batch_count =>
        {
            if marker.is_suspended {
                Confirmation::Absent
            } else {
                record.confirmation
            }
        }
        // The node has run on another host since, as a pod does. Nothing shows a loss.
        Some(marker)
            if record.batch_count > marker.batch_count
                && ![record.confirmation, marker.confirmation].contains(&Confirmation::Revoked) =>
        {
            Confirmation::Absent
        }
        None if record.confirmation != Confirmation::Revoked => Confirmation::Absent,
        _ => Confirmation::Revoked,
    }
}

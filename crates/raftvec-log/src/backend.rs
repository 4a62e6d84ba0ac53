//! What the log needs from a disk.
//!
//! A backend also runs the writer, which takes batches from [`crate::commit::SharedLog`].

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::Result;
use crate::marker::Marker;
use crate::record::{GroupIdentity, GroupRecord};

/// The longest time for which an idle writer leaves a change without a callback unwritten.
pub(crate) const FLUSH_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// No method waits for the disk.
pub(crate) trait Backend: Send + Sync {
    fn wake_writer(&self);
    /// Drops the request if the backend has stopped.
    fn submit_read(&self, request: ReadRequest);
    fn read_marker(&self, identity: GroupIdentity) -> Option<Marker>;
    /// Afterwards the stored marker is either `marker` or absent, never an older one.
    fn write_marker(&self, marker: Marker);
    fn remove_marker(&self, identity: GroupIdentity);
    fn generate_token(&self) -> u64;
    /// Identifies the machine and the directory of the markers, across reboots.
    fn get_machine_id(&self) -> u64;
    /// Only a backend that keeps the bytes of removed entries needs this and the following methods.
    fn request_erasure(&self) {}
    fn is_erasure_pending(&self) -> bool {
        false
    }
    fn release_damaged_logs(&self) {}
    fn get_damaged_index(&self, _group_id: u64) -> Option<u64> {
        None
    }
}

/// A read of entries that the writer has stored.
pub(crate) struct ReadRequest {
    pub group_id: u64,
    pub index_range: Range<u64>,
    pub response: oneshot::Sender<Result<Vec<Bytes>>>,
}

/// One group's part of an atomic batch. The fields apply in order.
#[derive(Clone)]
pub(crate) struct GroupWrite {
    pub group_id: u64,
    /// Whether to remove all entries and the record.
    pub should_clear: bool,
    pub purge_before_index: Option<u64>,
    /// The index of `entries[0]`. Stored entries at and after it are replaced.
    pub first_index: u64,
    pub entries: Vec<Bytes>,
    /// Absent if the group is being removed.
    pub record: Option<GroupRecord>,
}

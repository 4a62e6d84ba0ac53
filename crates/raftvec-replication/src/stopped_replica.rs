//! Reads the files of a replica that is about to be removed, and whose group may no longer exist.

use bytes::Bytes;
use raftvec_log::GroupLog;
use raftvec_snapshot::Repository;

use crate::raft::{MAX_BATCH_BYTES, decode_entry, get_command};
use crate::{GroupId, ReplicaHost, ReplicationError};

/// The snapshots and the log of a replica that does not run.
pub struct StoppedReplica {
    /// Holds the snapshots.
    pub repository: Repository,
    log: GroupLog,
}

impl ReplicaHost {
    /// Stops the replica of `group_id` if it is open. Only [`Self::remove_replica`] may follow.
    pub async fn stop_replica(
        &self,
        group_id: GroupId,
    ) -> Result<StoppedReplica, ReplicationError> {
        let mut repository = None;
        if let Some(group) = self.get_group(group_id) {
            group.stop_for_removal().await;
            repository = group.repository.get().cloned();
        }
        let host = self.options.clone();
        let open = move || repository.map_or_else(|| host.open_repository(group_id), Ok);
        let repository = self.options.executor.run(open).await;
        Ok(StoppedReplica {
            repository: repository.map_err(ReplicationError::from_storage)?,
            log: (self.options.open_log(group_id)).map_err(ReplicationError::from_storage)?,
        })
    }
}

impl StoppedReplica {
    /// Returns the next entries from `start_index` on, committed or not, or none at the log's end.
    /// An entry is its log index and its command, which is `None` for Raft's own entries.
    pub async fn read_entries(
        &self,
        start_index: u64,
    ) -> Result<Vec<(u64, Option<Bytes>)>, ReplicationError> {
        let mut range = self.log.get_index_range();
        range.start = range.start.max(start_index);
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let records = self.log.read_entries(range, MAX_BATCH_BYTES).await;
        let decode_record = |(index, bytes): (u64, Bytes)| {
            let entry = decode_entry(&bytes).map_err(ReplicationError::from_storage)?;
            Ok((index, get_command(&entry).cloned()))
        };
        let records = records.map_err(ReplicationError::from_storage)?;
        records.into_iter().map(decode_record).collect()
    }
}

//! A damaged replica's request that its peers save the snapshot which its trimmed log continues.
//!
//! Without a leader, a peer receives no further entries, so it would never save by itself. It may
//! not even know that the entries are committed. The request proves that, because only committed
//! entries are trimmed, and two logs that contain the same log id are identical up to it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use openraft::vote::leader_id_std::CommittedLeaderId;

use super::LocalState;
use crate::error::Failure;
use crate::instance::Instance;
use crate::protocol::RaftRequest;
use crate::raft::{LogId, LogPosition, RaftLog};
use crate::snapshot::RequiredHistory;
use crate::{NodeId, ReplicaPhase};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

impl LocalState {
    pub(super) async fn request_peer_snapshots(&self) {
        let Some(purged) = self.log.get_summary().purged else {
            return;
        };
        let requests = self.group.list_peers().into_iter().map(|peer| {
            let request = RaftRequest::RequestSnapshot(purged);
            self.group.call_peer::<()>(peer, request, REQUEST_TIMEOUT)
        });
        join_all(requests).await;
    }

    /// Under the override, tries to replace the local state by that of `donor`, whose last entry at
    /// `position` is the greatest of any reachable replica. That entry then counts as committed.
    pub(super) async fn copy_peer_state(
        &self,
        donor: NodeId,
        position: LogPosition,
    ) -> Result<(), Failure> {
        let (group, applier) = (&self.group, &self.applier);
        let log_id = LogId::new(CommittedLeaderId::new(position.0), position.1);
        let request = RaftRequest::RequestSnapshot(log_id);
        if (group.call_peer::<()>(donor, request, REQUEST_TIMEOUT).await).is_err() {
            return Ok(());
        }
        group.enter_recovery_phase(ReplicaPhase::FetchingSnapshot);
        let fetch = group.fetch_snapshot(
            &applier.repository,
            [donor].into(),
            RequiredHistory::LogId(Some(log_id)),
            false,
            false,
        );
        if let Some(download) = fetch.await {
            let end_index = download.manifest().last_applied_index + 1;
            applier.remove_snapshots(end_index..u64::MAX).await?;
            // A snapshot without a vote counts as a lost log.
            self.log.adopt_term(position.0, group.host.node_id).await?;
            let snapshot = applier.publish_download(download).await?;
            let meta = applier.replace_state(Some(snapshot)).await?;
            self.prepare_log(&meta, None).await?;
        }
        group.enter_recovery_phase(ReplicaPhase::PollingPeers);
        Ok(())
    }

    /// Stores the commit position for which the previous instance stopped.
    pub(super) async fn adopt_reported_commit(&self) -> Result<(), Failure> {
        if let Some(log_id) = self.group.reported_commit.send_replace(None)
            && has_uncommitted_entry(&self.log, log_id).await?
        {
            self.log.write_committed(Some(log_id))?;
        }
        Ok(())
    }
}

impl Instance {
    pub async fn handle_snapshot_request(&self, log_id: LogId) -> Result<(), Failure> {
        self.requested_snapshot_index
            .store(log_id.index, Ordering::Relaxed);
        // A running Raft accepts a commit position only from a leader, so the instance restarts.
        if !self.failure_detector.is_leader_trusted()
            && has_uncommitted_entry(&self.log, log_id).await?
        {
            self.group.reported_commit.send_replace(Some(log_id));
        }
        Ok(())
    }
}

async fn has_uncommitted_entry(log: &RaftLog, log_id: LogId) -> Result<bool, Failure> {
    Ok(log.get_committed() < Some(log_id) && log.contains_entry(log_id).await?)
}

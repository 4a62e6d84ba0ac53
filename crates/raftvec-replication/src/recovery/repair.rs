//! The recovery steps that load, repair and discard snapshots.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use raftvec_rejoin::DiskState;
use raftvec_snapshot::Snapshot;

use super::LocalState;
use super::machine::Outcome;
use crate::error::Failure;
use crate::protocol::PollResponse;
use crate::raft::SnapshotMeta;
use crate::snapshot::RequiredHistory;
use crate::{NodeId, ReplicaPhase};

const REPAIR_RETRY_DELAY: Duration = Duration::from_millis(500);

type Result<T> = std::result::Result<T, Failure>;

impl LocalState {
    pub(super) fn find_snapshot(&self, index: u64) -> Option<Snapshot> {
        let mut snapshots = self.applier.repository.list_snapshots().into_iter();
        snapshots.find(|snapshot| snapshot.manifest().last_applied_index == index)
    }

    /// Also returns the position of the state machine. A [`Failure::SnapshotIo`] is not an outcome,
    /// because the next source would remove this snapshot. The next instance loads it again.
    pub(super) async fn load_snapshot(
        &self,
        snapshot: &Snapshot,
        should_report_damage: bool,
    ) -> Result<(Outcome, SnapshotMeta)> {
        let (repository, manifest) = (&self.applier.repository, snapshot.manifest());
        let index = manifest.last_applied_index;
        let result = self.applier.replace_state(Some(snapshot.clone())).await;
        let meta = match result {
            Err(Failure::Recoverable(reason)) if !self.applier.is_stopped() => {
                if should_report_damage {
                    self.group
                        .record_damage(format!("snapshot {index}: {reason}"));
                }
                let outcome = match repository.list_missing_files(manifest)[..] {
                    [] => Outcome::Failed,
                    _ => Outcome::MissingFiles,
                };
                return Ok((outcome, SnapshotMeta::default()));
            }
            result => result?,
        };
        self.remove_snapshots(index + 1).await?;
        let mut files = manifest.contents.files.iter().map(|entry| &entry.file);
        let Some(file) = files.find(|file| !repository.has_file(file)) else {
            return Ok((Outcome::Succeeded, meta));
        };
        let path = repository.get_file_path(file);
        self.group
            .record_damage(format!("index file {path:?} is damaged or missing"));
        if self.group.state_machine.can_recompute_lost_files() {
            return Ok((Outcome::Succeeded, meta));
        }
        Ok((Outcome::MissingIndex, meta))
    }

    /// Returns whether peers supplied every missing file of the snapshot at `index`.
    pub(super) async fn fetch_missing_files(&self, index: u64, verifies_all: bool) -> Result<bool> {
        let Some(snapshot) = self.find_snapshot(index) else {
            return Ok(false);
        };
        let list_files = self.applier.access_repository(move |repository| {
            let manifest = snapshot.manifest();
            for entry in manifest.contents.files.iter().filter(|_| verifies_all) {
                // A damaged file is quarantined, and so becomes a missing one.
                _ = repository.verify_file(&entry.file);
            }
            Ok(repository.list_missing_files(manifest))
        });
        let files = list_files.await?;
        Ok(self
            .group
            .fetch_files(&self.applier.repository, &files)
            .await)
    }

    pub(super) async fn load_empty_state(&self) -> Result<SnapshotMeta> {
        self.remove_snapshots(0).await?;
        self.applier.replace_state(None).await
    }

    /// Downloads a snapshot that the local log continues, and makes it the newest local one.
    pub(super) async fn fetch_peer_snapshot(&self) -> Result<Option<Snapshot>> {
        let repository = &self.applier.repository;
        let purged_index = self.log.get_first_index().saturating_sub(1);
        let newest_snapshot = repository.list_snapshots().into_iter().next();
        if newest_snapshot
            .is_none_or(|snapshot| snapshot.manifest().last_applied_index < purged_index)
        {
            self.group.record_damage(format!(
                "no snapshot manifest reaches the trimmed log index {purged_index}"
            ));
        }
        let donors = self.group.list_reachable_peers().await;
        let history = RequiredHistory::LocalLog(self.log.clone());
        let fetch = self
            .group
            .fetch_snapshot(repository, donors, history, false, false);
        let Some(download) = fetch.await else {
            return Ok(None);
        };
        self.remove_snapshots(download.manifest().last_applied_index + 1)
            .await?;
        self.applier.publish_download(download).await.map(Some)
    }

    /// Returns whether the intact peers hold every committed entry, or the operator accepts a loss.
    pub(super) async fn may_discard_state(&self) -> bool {
        let group = &self.group;
        if *group.needs_rebuild.borrow() {
            group.services.donor.remove_repository(group.group_id);
        }
        let wait_reason = self.find_reason_to_keep_state().await;
        if wait_reason.is_none() || group.is_rejoin_forced.load(Ordering::Relaxed) {
            return true;
        }
        group.set_overridable_wait(wait_reason);
        false
    }

    pub(super) async fn wait_for_peers(&self) {
        self.request_peer_snapshots().await;
        tokio::time::sleep(REPAIR_RETRY_DELAY).await;
    }

    /// Removes the snapshots from `first_index`, which would otherwise supersede new ones.
    async fn remove_snapshots(&self, first_index: u64) -> Result<()> {
        self.applier.remove_snapshots(first_index..u64::MAX).await
    }

    async fn find_reason_to_keep_state(&self) -> Option<String> {
        if self.group.may_hold_only_copy.load(Ordering::Relaxed) {
            return Some(
                "the leader has another history, and this replica may hold the only copy of \
                 acknowledged writes; the operator override discards them"
                    .to_owned(),
            );
        }
        let missing_voters = self.list_missing_voters().await;
        (!missing_voters.is_empty()).then(|| {
            format!(
                "the local state is damaged; waiting for intact copies on nodes {}",
                self.group.format_nodes(&missing_voters)
            )
        })
    }

    /// Returns the voters that are not known to be intact if they form a majority, because then a
    /// committed entry may be on none of the others. This node is never intact.
    async fn list_missing_voters(&self) -> BTreeSet<NodeId> {
        let responses: Vec<_> = self
            .group
            .poll_peers(self.group.list_peers())
            .collect()
            .await;
        let intact_peers = responses.iter().filter(|(_, response)| is_intact(response));
        let intact_peers: BTreeSet<_> = intact_peers.map(|&(node_id, _)| node_id).collect();
        let reports = responses.into_iter().map(|(_, response)| response.report);
        let memberships = reports
            .chain([self.group.create_report(&self.log)])
            .filter_map(|report| report.effective_membership);
        let newest_membership = memberships.max_by_key(|membership| membership.log_id);
        let voter_sets = newest_membership
            .map(|membership| membership.voter_sets)
            .unwrap_or_default();
        let missing_majorities = voter_sets.iter().filter_map(|voters| {
            let missing_voters = voters - &intact_peers;
            (missing_voters.len() > voters.len() / 2).then_some(missing_voters)
        });
        missing_majorities.flatten().collect()
    }

    /// The log is discarded last, so that no crash leaves a diverged snapshot that looks usable.
    pub(super) async fn discard_state(&self) -> Result<SnapshotMeta> {
        tracing::warn!("discarding the log and the snapshots");
        self.log.revoke_confirmation()?;
        self.log.sync().await?;
        self.remove_snapshots(0).await?;
        self.log.discard_all().await?;
        let meta = self.applier.replace_state(None).await?;
        self.group
            .may_hold_only_copy
            .store(false, Ordering::Relaxed);
        self.group.needs_rebuild.send_replace(false);
        self.group
            .services
            .donor
            .add_repository(self.applier.repository.clone());
        Ok(meta)
    }
}

/// Returns whether a peer has loaded its own state and knows of no loss.
fn is_intact(response: &PollResponse) -> bool {
    !matches!(
        response.phase,
        ReplicaPhase::LoadingSnapshot | ReplicaPhase::Stopped
    ) && response.report.disk_state != DiskState::DataLost
        && response.report.last_log_id.is_some()
}

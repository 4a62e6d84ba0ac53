//! Installation of a peer's snapshot on a follower that needs trimmed entries.
//!
//! The leader only offers a position. The follower pulls any peer's snapshot that reaches it, in a
//! task that outlives the leader's requests and the leader's term.

use std::convert::Infallible;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::raft::SnapshotResponse;
use raftvec_snapshot::Snapshot;
use serde::{Deserialize, Serialize};

use crate::ReplicaPhase;
use crate::error::Failure;
use crate::group::wait_for_value;
use crate::handler::Rejection;
use crate::instance::Instance;
use crate::protocol::LONG_POLL_DURATION;
use crate::raft::{Applier, RaftSnapshot, SnapshotMeta, TypeConfig, Vote};

const FETCH_RETRY_DELAY: Duration = Duration::from_millis(200);

/// A leader's request that a follower reach the position of the leader's snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    pub vote: Vote,
    pub meta: SnapshotMeta,
}

impl SnapshotOffer {
    fn get_index(&self) -> u64 {
        self.meta.last_log_id.index().unwrap_or(0)
    }
}

impl Instance {
    /// Returns `None` while the replica has not reached the offered position.
    pub async fn handle_snapshot_offer(
        &self,
        offer: SnapshotOffer,
    ) -> Result<Option<SnapshotResponse<TypeConfig>>, Rejection> {
        if let Some(higher_vote) = self.log.get_vote().filter(|vote| *vote > offer.vote) {
            return Ok(Some(SnapshotResponse::new(higher_vote)));
        }
        let gate = &self.group.gate;
        if gate.get_applied_index() < offer.get_index() {
            self.snapshot_offer.send_replace(Some(offer.clone()));
            let applied = gate.wait_for_applied_index(offer.get_index());
            if tokio::time::timeout(LONG_POLL_DURATION, applied)
                .await
                .is_err()
            {
                return Ok(None);
            }
        }
        self.check_history(offer.vote.leader_id.term, offer.meta.last_log_id)?;
        // The position is committed here, so Raft only checks the vote and waits for durability.
        let snapshot = RaftSnapshot {
            meta: offer.meta,
            snapshot: None,
        };
        Ok(Some(
            self.raft
                .install_full_snapshot(offer.vote, snapshot)
                .await?,
        ))
    }

    pub async fn install_offered_snapshots(&self) -> Infallible {
        loop {
            let offer = wait_for_value(&self.snapshot_offer, Option::is_some).await;
            if let Some(offer) =
                offer.filter(|offer| offer.get_index() > self.group.gate.get_applied_index())
            {
                self.group
                    .enter_recovery_phase(ReplicaPhase::FetchingSnapshot);
                if let Err(error) = self.reach_offered_position(&offer).await {
                    tracing::warn!(%error, "the offered snapshot was not installed");
                    tokio::time::sleep(FETCH_RETRY_DELAY).await;
                }
                self.group.enter_recovery_phase(ReplicaPhase::CatchingUp);
            }
            self.snapshot_offer.send_replace(None);
        }
    }

    /// Installs the offered snapshot instead of loading the outdated local one, which saves that
    /// load's time and memory. After `Ok(false)` the load must run, and an ordinary installation
    /// resumes the download.
    pub async fn install_instead_of_loading(&self) -> Result<bool, Failure> {
        let download = match self.download_before_load().await {
            Ok(download) => download,
            Err(error) => {
                tracing::warn!(%error, "the expected snapshot was not downloaded");
                self.group
                    .enter_recovery_phase(ReplicaPhase::LoadingSnapshot);
                return Ok(false);
            }
        };
        self.applier.cancel_background_load();
        let reason = match self.install_download(download).await {
            Ok(()) if !self.applier.is_loading() => return Ok(true),
            Ok(()) => "Raft ignored the downloaded snapshot".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(Failure::Recoverable(reason))
    }

    async fn download_before_load(&self) -> Result<Snapshot, Rejection> {
        let offer = wait_for_value(&self.snapshot_offer, Option::is_some);
        let offer_timeout = self.group.host.config.get_request_timeout();
        let offer = tokio::time::timeout(offer_timeout, offer).await;
        let offer = offer.ok().flatten().ok_or("the leader made no offer")?;
        self.group
            .enter_recovery_phase(ReplicaPhase::FetchingSnapshot);
        let repository = self.applier.repository.clone();
        self.group
            .run_blocking(move || repository.evict_derived_files())
            .await;
        let later_leader = wait_for_value(&self.group.leader_vote, |vote| *vote > Some(offer.vote));
        tokio::select! {
            biased;
            // It may still have the entries.
            _ = later_leader => Err("the leader changed".into()),
            download = self.fetch_offered_snapshot(&offer, true) => download,
        }
    }

    async fn fetch_offered_snapshot(
        &self,
        offer: &SnapshotOffer,
        is_load_deferred: bool,
    ) -> Result<Snapshot, Rejection> {
        let donors = offer
            .meta
            .last_membership
            .voter_ids()
            .chain([offer.vote.leader_id.voted_for]);
        let fetch = self.group.fetch_snapshot(
            &self.applier.repository,
            donors.collect(),
            offer.get_index(),
            is_load_deferred,
        );
        Ok(fetch.await.ok_or("no peer provided a snapshot")?)
    }

    async fn reach_offered_position(&self, offer: &SnapshotOffer) -> Result<(), Rejection> {
        let download = tokio::select! {
            biased;
            // A later leader may still have the entries.
            () = self.group.gate.wait_for_applied_index(offer.get_index()) => return Ok(()),
            download = self.fetch_offered_snapshot(offer, false) => download?,
        };
        self.install_download(download).await
    }

    async fn install_download(&self, download: Snapshot) -> Result<(), Rejection> {
        // The installation purges the log that the load replays.
        self.applier.wait_for_load().await?;
        let meta = Applier::decode_position(&download)?;
        let offer_vote = self
            .snapshot_offer
            .borrow()
            .as_ref()
            .map(|offer| offer.vote);
        // Raft panics on a snapshot from a term after that of the installing leader.
        let snapshot_term = meta.last_log_id.map_or(0, |log_id| log_id.leader_id.term);
        let vote = offer_vote.filter(|vote| vote.leader_id.term >= snapshot_term);
        let vote =
            vote.ok_or_else(|| format!("snapshot term {snapshot_term} exceeds the leader's term"))?;
        self.check_history(vote.leader_id.term, meta.last_log_id)?;
        self.raft
            .install_full_snapshot(
                vote,
                RaftSnapshot {
                    meta,
                    snapshot: Some(download),
                },
            )
            .await?;
        Ok(())
    }
}

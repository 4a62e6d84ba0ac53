//! Installation of a peer's snapshot on a follower that needs trimmed entries.
//!
//! The leader only offers a position. The follower pulls any peer's snapshot that reaches it, in a
//! task that outlives the leader's requests and the leader's term.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::raft::SnapshotResponse;
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_snapshot::Snapshot;
use raftvec_transport::deserialize_or_default;
use serde::{Deserialize, Serialize};

use super::RequiredHistory;
use crate::ReplicaPhase;
use crate::group::wait_for_value;
use crate::handler::Rejection;
use crate::instance::Instance;
use crate::protocol::LONG_POLL_DURATION;
use crate::raft::{Applier, LogId, RaftSnapshot, SnapshotMeta, TypeConfig, Vote};
use crate::recovery::precedes_override;

const FETCH_RETRY_DELAY: Duration = Duration::from_millis(200);

/// A leader's request that a follower reach the position of the leader's snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    /// Log ids of the leader's history, which a follower compares with its own before it replaces
    /// that. Releases before 0.3.0 neither send nor read them.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub term_starts: Vec<LogId>,
    /// See [`crate::followers::Followers::is_copy_optional`]. Those releases lack it too.
    #[serde(deserialize_with = "deserialize_or_default")]
    pub is_optional: bool,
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
        // A later start says nothing about the local entries.
        let committed_index = self.log.get_committed().index();
        let term_starts = offer.term_starts.iter().copied();
        let log_ids = term_starts.filter(|log_id| Some(log_id.index) <= committed_index);
        self.check_history(
            offer.vote.leader_id.term,
            log_ids.chain(offer.meta.last_log_id),
        )?;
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

    /// Waits for an offer of a position that the replica has not reached. Before the load, it returns
    /// `None` if the leader makes no offer in time.
    pub async fn await_offer(&self, is_loaded: bool) -> Option<SnapshotOffer> {
        let is_needed = |offer: &Option<SnapshotOffer>| {
            offer.as_ref().map(SnapshotOffer::get_index) > Some(self.group.gate.get_applied_index())
        };
        let offer = async {
            loop {
                let offer = wait_for_value(&self.snapshot_offer, Option::is_some).await;
                if is_needed(&offer) {
                    return offer;
                }
                // No snapshot is saved while an offer is stored.
                (self.snapshot_offer)
                    .send_if_modified(|offer| !is_needed(offer) && offer.take().is_some());
            }
        };
        if is_loaded {
            return offer.await;
        }
        let offer_timeout = self.group.host.config.get_request_timeout();
        tokio::time::timeout(offer_timeout, offer).await.ok()?
    }

    /// Returns `None` if the download has become unnecessary. A later leader may still have the
    /// entries. Downloading before the load saves that load's time and memory.
    pub async fn download_offer(
        &self,
        offer: &SnapshotOffer,
        is_loaded: bool,
    ) -> Result<Option<Snapshot>, Rejection> {
        let group = &self.group;
        group.enter_recovery_phase(ReplicaPhase::FetchingSnapshot);
        if !is_loaded {
            let repository = self.applier.repository.clone();
            group
                .run_blocking(move || repository.evict_derived_files())
                .await;
        }
        let later_leader = wait_for_value(&group.leader_vote, |vote| *vote > Some(offer.vote));
        tokio::select! {
            biased;
            () = group.gate.wait_for_applied_index(offer.get_index()) => Ok(None),
            _ = later_leader, if !is_loaded => Ok(None),
            download = self.fetch_offered_snapshot(offer, !is_loaded) => download.map(Some),
        }
    }

    /// Returns whether a download or an installation succeeded. A later one resumes a failed one.
    pub async fn report_transfer(&self, result: Result<bool, Rejection>, is_loaded: bool) -> bool {
        if let Err(error) = &result {
            tracing::warn!(%error, "the offered snapshot was not installed");
        }
        match result {
            Ok(true) => return true,
            _ if !is_loaded => self
                .group
                .enter_recovery_phase(ReplicaPhase::LoadingSnapshot),
            Err(_) => tokio::time::sleep(FETCH_RETRY_DELAY).await,
            Ok(false) => {}
        }
        false
    }

    pub fn end_offer(&self) {
        self.group.enter_recovery_phase(ReplicaPhase::CatchingUp);
        self.snapshot_offer.send_replace(None);
    }

    async fn fetch_offered_snapshot(
        &self,
        offer: &SnapshotOffer,
        is_load_deferred: bool,
    ) -> Result<Snapshot, Rejection> {
        let mut donors = BTreeSet::from([offer.vote.leader_id.voted_for]);
        // After an override, only the leader is known to continue an earlier position as the group does.
        if !precedes_override(get_snapshot_term(&offer.meta), offer.vote.leader_id.term)
            || is_enabled(Mutation::FetchSnapshotOfAnyHistory)
        {
            donors.extend(offer.meta.last_membership.voter_ids());
            donors.extend(self.group.list_peers());
        }
        let fetch = self.group.fetch_snapshot(
            &self.applier.repository,
            donors,
            RequiredHistory::LogId(offer.meta.last_log_id),
            is_load_deferred,
            offer.is_optional,
        );
        Ok(fetch.await.ok_or("no peer provided a snapshot")?)
    }

    /// Before the load, the instance must stop after an error.
    pub async fn install_download(
        &self,
        download: Snapshot,
        is_loaded: bool,
    ) -> Result<(), Rejection> {
        if !is_loaded {
            self.applier.cancel_deferred_load();
        }
        let meta = Applier::decode_position(&download)?;
        let offer = self.snapshot_offer.borrow().clone();
        // Raft panics on a snapshot from a term after that of the installing leader.
        let (snapshot_id, snapshot_term) = (meta.last_log_id, get_snapshot_term(&meta));
        let SnapshotOffer {
            vote, term_starts, ..
        } = offer
            .filter(|offer| offer.vote.leader_id.term >= snapshot_term)
            .ok_or_else(|| format!("snapshot term {snapshot_term} exceeds the leader's term"))?;
        self.check_history(vote.leader_id.term, snapshot_id)?;
        self.raft
            .install_full_snapshot(
                vote,
                RaftSnapshot {
                    meta,
                    snapshot: Some(download),
                },
            )
            .await?;
        if self.applier.is_loading() {
            return Err("Raft ignored the downloaded snapshot".into());
        }
        // As a leader, this replica must show the same history.
        for log_id in term_starts
            .into_iter()
            .filter(|&id| Some(id) <= snapshot_id)
        {
            self.group.get_rejoin_record().add_term_start(log_id)?;
        }
        Ok(())
    }
}

fn get_snapshot_term(meta: &SnapshotMeta) -> u64 {
    meta.last_log_id.map_or(0, |log_id| log_id.leader_id.term)
}

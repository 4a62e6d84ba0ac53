//! Demotes a voter that does not answer, so that the others can reboot without it.
//!
//! A demotion ends when the voter answers again. That takes a quorum of the other voters. If they
//! cannot form one, the catalog revokes the demotion, and any majority is a quorum again. A replica
//! therefore reads the catalog before it relies on a demotion. The catalog's own group has no such
//! arbiter, so it demotes later. With five voters the demoted one only does not lead, so it can be
//! part of the quorum that ends its demotion.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use openraft::async_runtime::WatchReceiver;
use raftvec_api::CLUSTER_VERSION_4;
use raftvec_mutation::Mutation;
use raftvec_rejoin::Demotion;
use tokio::time::{Instant, sleep, timeout};

use crate::group::Group;
use crate::instance::Instance;
use crate::raft::{Members, RaftLog, StoredMembership};
use crate::{GroupId, NodeId, ReplicationError};

const REVOCATION_RETRY_DELAY: Duration = Duration::from_secs(1);

type Result<T> = std::result::Result<T, ReplicationError>;

/// The catalog's record of revoked demotions: for each group an epoch, which starts at 0.
#[async_trait]
pub trait DemotionArbiter: Send + Sync + 'static {
    /// Returns whether the record covers `group_id`. The answer must be the same on every node.
    fn covers_group(&self, group_id: GroupId) -> bool;

    /// Returns the epoch in this node's copy, which may be old.
    fn get_known_epoch(&self, group_id: GroupId) -> u64;

    /// Reads the epoch linearizably, or returns `None` if the catalog does not answer.
    async fn read_epoch(&self, group_id: GroupId) -> Option<u64>;

    /// Commits `incarnation` for the replica on `node_id`, unless a greater one is recorded. Then
    /// returns the epoch, read linearizably, and the recorded incarnation. Since cluster version 4.
    async fn record_incarnation(
        &self,
        group_id: GroupId,
        node_id: NodeId,
        incarnation: u64,
    ) -> Option<(u64, u64)>;

    /// Lists the recorded incarnations in this node's copy, which is at least as new as the one of an
    /// earlier [`Self::get_known_epoch`].
    fn list_incarnations(&self, group_id: GroupId) -> Vec<(NodeId, u64)>;

    /// Tries to commit an epoch greater than `epoch`.
    async fn revoke_epoch(&self, group_id: GroupId, epoch: u64);

    /// Returns whether a placement that is newer than this node's disk has it as the only voter,
    /// before or after its pending move.
    fn is_verified_single_voter(&self, group_id: GroupId) -> bool;
}

impl Group {
    pub fn get_arbiter(&self) -> Option<&dyn DemotionArbiter> {
        let arbiter = self.host.demotion_arbiter.as_deref();
        arbiter.filter(|arbiter| arbiter.covers_group(self.group_id))
    }

    pub async fn read_demotion_epoch(&self) -> Option<u64> {
        match self.get_arbiter() {
            Some(arbiter) => arbiter.read_epoch(self.group_id).await,
            None => Some(0),
        }
    }

    /// Reads the epoch for a poll that may skip the demoted voter. That voter does not learn this
    /// replica's incarnation, so the catalog records it ahead of any revocation.
    pub async fn record_incarnation_and_read_epoch(&self) -> Option<u64> {
        let is_supported = self.host.cluster_version.get() >= CLUSTER_VERSION_4;
        let Some(arbiter) = self.get_arbiter().filter(|_| is_supported) else {
            return self.read_demotion_epoch().await;
        };
        let (node_id, record) = (self.host.node_id, self.get_rejoin_record());
        let response = arbiter.record_incarnation(self.group_id, node_id, record.get_incarnation());
        let (epoch, recorded) = response.await?;
        self.merge_relayed(&[(node_id, recorded)]).ok()?;
        (recorded == record.get_incarnation()).then_some(epoch)
    }

    /// Returns `false` if the catalog's incarnations show that this replica was replaced.
    pub fn merge_catalog_incarnations(&self) -> bool {
        self.get_arbiter().is_none_or(|arbiter| {
            let check = self.merge_relayed(&arbiter.list_incarnations(self.group_id));
            check.is_ok_and(|check| !check.is_receiver_replaced)
        })
    }

    /// Returns the epoch in this node's copy of the catalog.
    pub fn get_catalog_epoch(&self) -> u64 {
        let arbiter = self.get_arbiter();
        arbiter.map_or(0, |arbiter| arbiter.get_known_epoch(self.group_id))
    }

    /// Returns the epoch against which the demotion of `membership` is checked.
    fn get_known_epoch(&self, membership: &StoredMembership) -> u64 {
        let is_overridden = *self.overridden_membership.lock() == *membership.log_id();
        self.get_catalog_epoch() + u64::from(is_overridden)
    }

    pub fn get_active_demotion(&self, membership: &StoredMembership) -> Option<Demotion> {
        let known_epoch = self.get_known_epoch(membership);
        membership.membership().get_active_demotion(known_epoch)
    }

    /// Returns whether Raft may ask `target` for a vote or an acknowledgement.
    pub fn may_count(&self, log: &RaftLog, target: NodeId) -> bool {
        let demoting =
            log.inspect_membership(|stored| stored.membership().demotion.map(|_| stored.clone()));
        demoting.flatten().is_none_or(|stored| {
            let known_epoch = self.get_known_epoch(&stored);
            let members = stored.membership();
            if members.get_active_demotion(known_epoch).is_none() {
                return self.merge_catalog_incarnations();
            }
            members.may_count(self.host.node_id, target, known_epoch)
                || raftvec_mutation::is_enabled(Mutation::CountDemotedVoter)
        })
    }

    /// Revokes the demotion of a group without an arbiter on an operator's command, unless the
    /// replica serves. Returns whether it did.
    pub fn override_demotion(&self) -> bool {
        let Some(log) = self.log.load_full() else {
            return false;
        };
        let membership = log.get_summary().get_effective_membership();
        let is_overridden = self.get_arbiter().is_none()
            && !self.gate.is_serving()
            && membership.membership().demotion.is_some();
        if is_overridden {
            *self.overridden_membership.lock() = *membership.log_id();
        }
        is_overridden
    }

    /// Revokes all demotions if an override has yet to do so. Returns whether that is done.
    pub async fn try_pending_revocation(&self) -> bool {
        let record = self.get_rejoin_record();
        let Some(arbiter) = self
            .get_arbiter()
            .filter(|_| record.has_pending_revocation())
        else {
            return true;
        };
        let Some(epoch) = arbiter.read_epoch(self.group_id).await else {
            return false;
        };
        arbiter.revoke_epoch(self.group_id, epoch).await;
        arbiter.read_epoch(self.group_id).await > Some(epoch)
            && record.write_pending_revocation(false).is_ok()
    }

    fn get_demotion_delay(&self) -> Duration {
        match self.get_arbiter() {
            Some(_) => self.host.config.demotion_delay,
            None => self.host.config.irrevocable_demotion_delay,
        }
    }
}

impl Instance {
    /// Completes the revocation of an override that has resumed the group without a catalog leader.
    pub async fn finish_revocation(&self) {
        while !self.group.try_pending_revocation().await {
            sleep(REVOCATION_RETRY_DELAY).await;
        }
    }

    pub async fn manage_demotions(&self) -> Infallible {
        let mut metrics = self.raft.server_metrics();
        let interval = self.group.host.config.heartbeat_interval;
        loop {
            let mut announcement = pin!(self.followers.start_announcements.notified());
            let Some(demotion) = self.log.get_effective_members().demotion else {
                tokio::select! {
                    biased;
                    Ok(()) = metrics.changed() => {}
                    () = self.followers.failed_requests.notified() => {
                        // The next failed request causes another attempt.
                        _ = self.demote_silent_voter().await;
                        sleep(interval).await;
                    }
                }
                continue;
            };
            tokio::select! {
                biased;
                () = &mut announcement => continue,
                response = self.group.poll_peer(demotion.node_id) => {
                    self.review_demotion(demotion, response.is_some()).await;
                }
            }
            // On the node's tick, the polls of all groups share one attempt to connect.
            tokio::select! {
                biased;
                () = announcement => {}
                () = self.wait_for_check(interval) => {}
            }
        }
    }

    async fn demote_silent_voter(&self) -> Result<()> {
        self.check_leadership()?;
        let group = &self.group;
        let members = self.log.get_effective_members();
        let odd_sets = members
            .voter_sets
            .iter()
            .filter(|voters| voters.len() % 2 == 1 && voters.len() > 1);
        let mut candidates: BTreeSet<_> = odd_sets.flatten().copied().collect();
        candidates.remove(&group.host.node_id);
        if !group.supports_roles() {
            return Ok(());
        }
        let Some(node_id) = self.find_silent_voter(candidates).await else {
            return Ok(());
        };
        let Some(epoch) = group.read_demotion_epoch().await else {
            return Ok(());
        };
        let demotion = Some(Demotion {
            node_id,
            epoch,
            is_ending: false,
        });
        let demote = async {
            let current = self.wait_for_committed_membership().await?;
            let members = current.membership();
            // A demotion that cannot be committed would only delay the voter's return.
            if members.demotion.is_some()
                || !members.has_voter(node_id)
                || !self.has_serving_quorum(members, Some(node_id)).await
            {
                return Ok(());
            }
            self.catch_up_with_leader().await;
            self.commit_demotion(&current, demotion).await?;
            tracing::warn!(node_id, "demoted a voter that does not answer");
            self.persist_membership_commit(&members.list_voters()).await
        };
        let result = timeout(group.host.config.get_request_timeout(), demote).await;
        result.unwrap_or(Ok(()))
    }

    /// Returns one of `candidates` that answers no poll during the demotion delay. A quiescent leader
    /// waits for a permit first.
    async fn find_silent_voter(&self, mut candidates: BTreeSet<NodeId>) -> Option<NodeId> {
        let deadline = Instant::now() + self.group.get_demotion_delay();
        while !self.has_quiesced() {
            let mut responses = self.group.poll_peers(candidates.clone());
            while let Some((node_id, _)) = responses.next().await {
                candidates.remove(&node_id);
            }
            if candidates.is_empty() || Instant::now() >= deadline {
                return candidates.pop_first();
            }
            sleep(self.group.host.config.heartbeat_interval).await;
        }
        None
    }

    /// Ends the demotion if its voter `has_replied`: through the log if possible, and otherwise
    /// through the catalog.
    async fn review_demotion(&self, demotion: Demotion, has_replied: bool) {
        let group = &self.group;
        let is_active = || {
            group.get_active_demotion(&self.log.get_summary().get_effective_membership())
                == Some(demotion)
        };
        let quorum_timeout = group.host.config.election_timeout;
        let has_quorum = if !self.raft.is_leader() {
            let read_index = self.read_rounds.wait_for_read_index();
            !has_replied || timeout(quorum_timeout, read_index).await.is_ok()
        } else if has_replied || demotion.is_ending || !is_active() {
            self.renew_lease_if_quiescent(quorum_timeout).await;
            timeout(quorum_timeout, self.remove_demotion()).await == Ok(Ok(()))
        } else {
            true
        };
        let current = group.get_active_demotion(&self.log.get_summary().get_effective_membership());
        let is_blocking = has_replied
            && !has_quorum
            && current.is_some_and(|current| current.node_id == demotion.node_id);
        group.diagnostics.lock().uncounted_voter = is_blocking.then_some(demotion.node_id);
        if is_blocking && let Some(arbiter) = group.get_arbiter() {
            arbiter.revoke_epoch(group.group_id, demotion.epoch).await;
        }
    }

    async fn remove_demotion(&self) -> Result<()> {
        loop {
            let current = self.wait_for_committed_membership().await?;
            let Some(demotion) = current.membership().demotion else {
                return Ok(());
            };
            self.catch_up_with_leader().await;
            // An override may have ended that wait. It would not cover a later entry's demotion.
            if !demotion.is_ending && self.group.get_active_demotion(&current).is_some() {
                let ending = Demotion {
                    is_ending: true,
                    ..demotion
                };
                self.commit_demotion(&current, Some(ending)).await?;
                continue;
            }
            self.commit_demotion(&current, None).await?;
            tracing::info!(node_id = demotion.node_id, "a demoted voter counts again");
            _ = self.handle_announcement(demotion.node_id).await;
        }
    }

    async fn commit_demotion(
        &self,
        current: &StoredMembership,
        demotion: Option<Demotion>,
    ) -> Result<()> {
        let members = Members {
            demotion,
            ..current.membership().0.clone()
        };
        self.commit_members(current, members).await
    }
}

//! Keeps a member in contact with the catalog leader, or with its peers while there is none.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use raftvec_api::{Error, Result};
use raftvec_replication::AddressResolver;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::probe::{ProbeRound, create_duplicate_name_error};
use crate::ShardMachine;
use crate::catalog::CatalogState;
use crate::context::CatalogVerificationLevel;
use crate::member::Member;
use crate::planner::NodeReport;
use crate::protocol::{Heartbeat, LeaderRequest, PEER_TIMEOUT};
use crate::retry::is_retryable;

/// The interval at which an unchanged heartbeat is repeated.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A changed heartbeat is sent within this time.
pub(crate) const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// Used while a client waits for this node to initialize a group.
const CREATION_REPORT_INTERVAL: Duration = Duration::from_millis(50);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Without a catalog leader, every node probes the catalog's nodes and the join addresses. Their
/// load must not grow with the cluster, or it could prevent the election.
const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);

impl<S: ShardMachine> Member<S> {
    /// Runs until the node must exit.
    pub async fn maintain_contact(&self) -> Result<Infallible> {
        let probe_trigger = Notify::new();
        probe_trigger.notify_one();
        tokio::select! {
            biased;
            result = self.run_probes(&probe_trigger) => result,
            result = self.run_heartbeats(&probe_trigger) => result,
            result = self.context.watch_join_addresses() => result,
        }
    }

    async fn run_heartbeats(&self, probe_trigger: &Notify) -> Result<Infallible> {
        let mut logged_warning = None;
        loop {
            let warning = self.context.get_join_address_warning();
            if let Some(warning) = warning.as_ref().filter(|_| warning != logged_warning) {
                tracing::warn!("{warning}");
            }
            logged_warning = warning;
            let delivered = match self.contact_leader().await {
                Ok(report) => Some(report),
                Err(error) if is_retryable(&error) => {
                    tracing::debug!(%error, "heartbeat failed");
                    probe_trigger.notify_one();
                    None
                }
                Err(error) => return Err(error),
            };
            self.check_own_record()?;
            tokio::select! {
                biased;
                () = self.context.contact_wakeup.notified() => {}
                () = self.wait_for_next_heartbeat(delivered) => {}
            }
        }
    }

    async fn wait_for_next_heartbeat(&self, delivered: Option<NodeReport>) {
        let deadline = Instant::now() + HEARTBEAT_INTERVAL;
        loop {
            sleep(self.get_report_interval(delivered.is_none())).await;
            if Instant::now() >= deadline || delivered != Some(self.create_report()) {
                return;
            }
        }
    }

    /// Quick retries from every node would keep an overloaded leader from recovering.
    fn get_report_interval(&self, is_retry: bool) -> Duration {
        let view = self.view.load();
        if view.is_creating_group() && (!is_retry || view.catalog_replica.is_some()) {
            CREATION_REPORT_INTERVAL
        } else {
            REPORT_INTERVAL
        }
    }

    /// Returns the report that the leader has received.
    async fn contact_leader(&self) -> Result<NodeReport> {
        let context = &self.context;
        if context.get_verification_level() < CatalogVerificationLevel::ConfirmedByLeader {
            context.check_registration().await?;
            context.install_state(&context.register(&*context.get_state()?).await?);
            context.raise_verification_level(CatalogVerificationLevel::ConfirmedByLeader);
        }
        let (state, report) = (context.get_state()?, self.create_report());
        let request = LeaderRequest::Heartbeat(Heartbeat {
            node_id: self.node_id,
            process_id: context.process_id,
            catalog_version: state.version,
            report: report.clone(),
        });
        if let Some(update) = context.call_leader(&state, request, PEER_TIMEOUT).await? {
            context.install_state(&context.apply_update(&state, update).await?);
        }
        Ok(report)
    }

    /// Fails if the node was removed, or if another process has registered under its name.
    fn check_own_record(&self) -> Result<()> {
        let config = &self.context.config;
        let is_registered =
            self.context.get_verification_level() == CatalogVerificationLevel::ConfirmedByLeader;
        let state = self.context.get_state()?;
        match state.nodes.get(&self.node_id) {
            None => Err(Error::failed_precondition(format!(
                "node {:?} was removed from the cluster; to add it again, start it with an empty \
                 data directory",
                config.name
            ))),
            Some(node) if is_registered && node.peer_address != config.peer_address => {
                Err(create_duplicate_name_error(node))
            }
            Some(_) => Ok(()),
        }
    }

    async fn run_probes(&self, trigger: &Notify) -> Result<Infallible> {
        let context = &self.context;
        let mut round_index = 0;
        loop {
            trigger.notified().await;
            let state = context.get_state()?;
            let round = context
                .run_probe_round(round_index, self.list_peer_addresses(&state))
                .await;
            if context.get_verification_level() < CatalogVerificationLevel::ConfirmedByLeader {
                round.check_cluster_id(state.cluster_id)?;
                context.check_own_name().await?;
            }
            if !context.is_replaced(&*context.get_state()?) {
                self.update_verification_level(&state, &round, round_index)
                    .await;
            }
            round_index += 1;
            sleep(self.get_probe_interval(&state)).await;
        }
    }

    /// `round` was sent with `state`.
    async fn update_verification_level(
        &self,
        state: &CatalogState,
        round: &ProbeRound,
        round_index: usize,
    ) {
        let context = &self.context;
        context.raise_verification_level(CatalogVerificationLevel::ComparedWithPeers);
        if context.get_verification_level() < CatalogVerificationLevel::MembershipVerified {
            context.verify_membership(round, round_index).await;
        }
        if state.catalog_group.may_be_single_voter(self.node_id)
            && context.get_verification_level() < CatalogVerificationLevel::ComparedWithAllPeers
            && self.probe_all_peers(state).await
        {
            context.raise_verification_level(CatalogVerificationLevel::ComparedWithAllPeers);
        }
    }

    /// Returns whether every join address and every node of `state` has answered, and none of them
    /// has a newer copy.
    async fn probe_all_peers(&self, state: &CatalogState) -> bool {
        let context = &self.context;
        let mut addresses = BTreeSet::from_iter(context.config.join_addresses.iter().cloned());
        let node_ids = state.nodes.keys();
        addresses.extend(node_ids.filter_map(|&node_id| context.find_address(state, node_id)));
        addresses.remove(&context.config.peer_address);
        let responses = join_all(addresses.iter().map(|address| context.send_probe(address))).await;
        responses.iter().all(Option::is_some)
            && context
                .get_state()
                .is_ok_and(|newest| newest.version == state.version)
    }

    /// An election, or a peer's contact with a new address, may depend on this node's probes.
    fn get_probe_interval(&self, state: &CatalogState) -> Duration {
        let node = state.nodes.get(&self.node_id);
        if state.catalog_group.has_member(self.node_id)
            || node.is_none_or(|node| node.peer_address != self.context.config.peer_address)
        {
            return MIN_PROBE_INTERVAL;
        }
        MIN_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_NODE * state.nodes.len() as u32)
    }

    fn list_peer_addresses(&self, state: &CatalogState) -> Vec<String> {
        BTreeSet::from_iter(state.list_peers(self.node_id))
            .into_iter()
            .filter_map(|node_id| self.context.resolve_address(node_id))
            .collect()
    }
}

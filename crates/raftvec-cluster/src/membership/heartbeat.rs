//! Keeps a member in contact with the catalog leader, or with its peers while there is none.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::{Error, Result};
use raftvec_replication::AddressResolver;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::probe::create_duplicate_name_error;
use crate::ShardMachine;
use crate::catalog::CatalogState;
use crate::context::Freshness;
use crate::member::Member;
use crate::protocol::{Heartbeat, LeaderRequest, PEER_TIMEOUT, is_retryable};

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Used while a client waits for this node to initialize a group.
const CREATION_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

impl<S: ShardMachine> Member<S> {
    /// Runs until the node must exit.
    pub async fn maintain_contact(&self) -> Result<Infallible> {
        let probe_trigger = Notify::new();
        probe_trigger.notify_one();
        tokio::select! {
            biased;
            result = self.run_probes(&probe_trigger) => result,
            result = self.run_heartbeats(&probe_trigger) => result,
        }
    }

    async fn run_heartbeats(&self, probe_trigger: &Notify) -> Result<Infallible> {
        loop {
            match self.contact_leader().await {
                Ok(()) => {}
                Err(error) if is_retryable(&error) => {
                    tracing::debug!(%error, "heartbeat failed");
                    probe_trigger.notify_one();
                }
                Err(error) => return Err(error),
            }
            self.check_own_record()?;
            let is_creating = self.view.load().is_creating_group();
            let interval = if is_creating {
                CREATION_HEARTBEAT_INTERVAL
            } else {
                HEARTBEAT_INTERVAL
            };
            let _ = timeout(interval, self.context.contact_wakeup.notified()).await;
        }
    }

    async fn contact_leader(&self) -> Result<()> {
        let context = &self.context;
        if context.get_freshness() < Freshness::ConfirmedByLeader {
            context.install_state(&context.register(&*context.get_state()?).await?);
            context.raise_freshness(Freshness::ConfirmedByLeader);
        }
        let state = context.get_state()?;
        let request = LeaderRequest::Heartbeat(Heartbeat {
            node_id: self.node_id,
            process_id: context.process_id,
            catalog_version: state.version,
            report: self.create_report(),
        });
        let newer: Option<Arc<CatalogState>> =
            context.call_leader(&state, request, PEER_TIMEOUT).await?;
        if let Some(state) = newer {
            context.install_state(&state);
        }
        Ok(())
    }

    /// Fails if the node was removed, or if another process has registered under its name.
    fn check_own_record(&self) -> Result<()> {
        let config = &self.context.config;
        let is_registered = self.context.get_freshness() == Freshness::ConfirmedByLeader;
        match self.context.get_state()?.nodes.get(&self.node_id) {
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
            if context.get_freshness() < Freshness::ConfirmedByLeader {
                round.check_cluster_id(state.cluster_id)?;
            }
            context.raise_freshness(Freshness::ComparedWithPeers);
            round_index += 1;
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Lists the catalog's nodes and those that share a group with this one.
    fn list_peer_addresses(&self, state: &CatalogState) -> Vec<String> {
        let groups = state
            .list_groups_on_node(self.node_id)
            .chain([&state.catalog_group]);
        let mut node_ids: BTreeSet<_> = groups.flat_map(|group| group.list_members()).collect();
        node_ids.remove(&self.node_id);
        node_ids
            .into_iter()
            .filter_map(|node_id| self.context.resolve_address(node_id))
            .collect()
    }
}

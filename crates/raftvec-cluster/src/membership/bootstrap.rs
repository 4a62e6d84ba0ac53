//! `cluster init`: finds the waiting nodes and creates one cluster from them.
//!
//! Three rules exclude a second cluster. Every join address of every node found must answer, and
//! none may be a member of a cluster. One node decides, whichever received the request: of the
//! nodes at join addresses, the one with the lowest name. And each of several nodes must have the
//! join address of another, so that the first rule also holds after it has lost its disk.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use raftvec_api::{CLUSTER_VERSION_1, Error, MAX_CLUSTER_VERSION, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;
use uuid::Uuid;

use super::join::JOIN_INTERVAL;
use super::join_addresses::describe_missing_join_address;
use super::probe::create_duplicate_name_error;
use crate::catalog::NodeRecord;
use crate::context::{ContactKind, NodeContext};
use crate::planner::{HEARTBEAT_TIMEOUT, plan_cluster};
use crate::protocol::{COMMIT_TIMEOUT, PEER_TIMEOUT, Request};
use crate::retry::wait_until;

/// A node that has not joined a cluster.
#[derive(Serialize, Deserialize)]
pub(crate) struct WaitingNode {
    node: NodeRecord,
    process_id: Uuid,
    has_stored_replicas: bool,
    join_addresses: Vec<String>,
    /// Waiting nodes that have this one among their join addresses.
    sender_addresses: Vec<String>,
    #[serde(with = "crate::encoding::trailer")]
    max_cluster_version: u32,
}

/// The waiting nodes that are connected to this one by join addresses, in either direction.
#[derive(Default)]
struct Discovery {
    nodes_by_name: BTreeMap<String, WaitingNode>,
    /// The name of the node at each join address.
    seed_names: BTreeMap<String, String>,
}

impl NodeContext {
    /// Returns `None` once the node has joined a cluster.
    pub fn describe_waiting_node(&self) -> Option<WaitingNode> {
        self.get_state().is_err().then(|| WaitingNode {
            node: self.config.to_node_record(),
            process_id: self.process_id,
            has_stored_replicas: self.has_stored_replicas,
            join_addresses: self.config.join_addresses.clone(),
            sender_addresses: self.contacts.list_senders(ContactKind::Waiting),
            max_cluster_version: MAX_CLUSTER_VERSION,
        })
    }

    /// Creates the cluster unless it exists, and returns whether this call created it.
    pub async fn initialize_cluster(&self) -> Result<bool> {
        // Nodes that started earlier announce themselves with their next probe.
        sleep_until(self.started_at + JOIN_INTERVAL * 3 / 2).await;
        let Some(discovery) = self.discover_waiting_nodes().await? else {
            return Ok(false);
        };
        let seed_names = BTreeSet::from_iter(discovery.seed_names.values());
        if let Some(&name) = seed_names
            .first()
            .filter(|&&name| *name != self.config.name)
        {
            let address = &discovery.nodes_by_name[name].node.peer_address;
            return self
                .call_address(address, &Request::Initialize, COMMIT_TIMEOUT)
                .await;
        }
        if seed_names.len() < 2 {
            self.check_no_member_has_probed()?;
        }
        discovery.check_join_addresses()?;
        self.create_cluster(discovery).await
    }

    /// The only seed may have lost its disk. If so, the running members probe it soon after its start.
    /// The errors are retryable, because the node may be about to join their cluster.
    fn check_no_member_has_probed(&self) -> Result<()> {
        if let Some(address) = self.contacts.first_member_address.get() {
            return Err(Error::unavailable(format!(
                "a member of an existing cluster, at {address}, has contacted this node; to join that \
                 cluster, add that address to --join; to create another, first remove this node's \
                 address from that cluster, and restart this node"
            )));
        }
        if self.started_at.elapsed() < HEARTBEAT_TIMEOUT {
            return Err(Error::unavailable(
                "waiting for a probe from an existing cluster",
            ));
        }
        Ok(())
    }

    async fn create_cluster(&self, discovery: Discovery) -> Result<bool> {
        let versions = discovery.nodes_by_name.values();
        let cluster_version = versions
            .map(|waiting| waiting.max_cluster_version.max(CLUSTER_VERSION_1))
            .fold(MAX_CLUSTER_VERSION, u32::min);
        let nodes = discovery
            .nodes_by_name
            .into_values()
            .map(|waiting| waiting.node);
        let proposed = plan_cluster(nodes, cluster_version)
            .ok_or_else(|| Error::unavailable("no node is waiting"))?;
        let proposed_id = proposed.cluster_id;
        self.proposed_cluster.lock().get_or_insert(proposed);
        self.contact_wakeup.notify_one();
        wait_until(COMMIT_TIMEOUT / 2, || self.get_state().is_ok()).await;
        let state = self.get_state()?;
        join_all(
            state
                .nodes
                .values()
                .map(|node| self.send_probe(&node.peer_address)),
        )
        .await;
        Ok(state.cluster_id == proposed_id)
    }

    /// Returns `None` if any node is a member of a cluster.
    async fn discover_waiting_nodes(&self) -> Result<Option<Discovery>> {
        let mut responses = BTreeMap::new();
        let mut join_addresses = BTreeSet::new();
        let mut round = vec![(
            self.config.peer_address.clone(),
            Ok(self.describe_waiting_node()),
        )];
        while !round.is_empty() {
            let mut next_addresses = BTreeSet::new();
            for (address, response) in round {
                let Some(response) = response.transpose() else {
                    return Ok(None);
                };
                if let Ok(waiting) = &response {
                    join_addresses.extend(waiting.join_addresses.iter().cloned());
                    next_addresses.extend(
                        waiting
                            .join_addresses
                            .iter()
                            .chain(&waiting.sender_addresses)
                            .cloned(),
                    );
                }
                responses.insert(address, response);
            }
            next_addresses.retain(|address| !responses.contains_key(address));
            round = join_all(next_addresses.into_iter().map(|address| async move {
                let response = self
                    .call_address(&address, &Request::Discover, PEER_TIMEOUT)
                    .await;
                (address, response)
            }))
            .await;
        }
        let mut discovery = Discovery::default();
        for (address, response) in responses {
            discovery.add_response(response, join_addresses.take(&address))?;
        }
        Ok(Some(discovery))
    }
}

impl Discovery {
    fn check_join_addresses(&self) -> Result<()> {
        for (name, waiting) in &self.nodes_by_name {
            let is_own_address = |address| self.seed_names.get(address) == Some(name);
            if self.nodes_by_name.len() > 1 && waiting.join_addresses.iter().all(is_own_address) {
                let message = describe_missing_join_address(name);
                return Err(Error::failed_precondition(message));
            }
        }
        Ok(())
    }

    /// `join_address` is the address of the response, if a node has it in its `--join`.
    fn add_response(
        &mut self,
        response: Result<WaitingNode>,
        join_address: Option<String>,
    ) -> Result<()> {
        let waiting = match response {
            Ok(waiting) => waiting,
            Err(_) if join_address.is_none() => return Ok(()),
            Err(error) => {
                return Err(Error::unavailable(format!(
                    "every join address must answer as a node's peer port, because any of them may \
                     hold an existing cluster; {}",
                    error.message
                )));
            }
        };
        let name = waiting.node.name.clone();
        if waiting.has_stored_replicas {
            return Err(Error::failed_precondition(format!(
                "node {name:?} holds replicas of an existing cluster, which a new cluster would delete"
            )));
        }
        if let Some(address) = join_address {
            self.seed_names.insert(address, name.clone());
        }
        let process_id = waiting.process_id;
        match self.nodes_by_name.insert(name, waiting) {
            Some(other) if other.process_id != process_id => {
                Err(create_duplicate_name_error(&other.node))
            }
            _ => Ok(()),
        }
    }
}

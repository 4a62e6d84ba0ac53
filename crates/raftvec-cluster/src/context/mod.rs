//! The state that a node has from its start, before it has joined a cluster.

mod contacts;
mod name_check;
mod node_file;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use raftvec_api::{CLUSTER_VERSION_1, ClusterVersion, Error, Result};
use raftvec_replication::{AddressResolver, GroupId, NodeId};
use raftvec_transport::Transport;
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::Instant;
use uuid::Uuid;

use crate::ClusterConfig;
use crate::catalog::CatalogState;
use crate::write_id_set::WriteIdSet;
use contacts::Contacts;
pub(crate) use contacts::{ChangedAddress, ContactKind};
use name_check::NameCheck;
pub(crate) use node_file::{NodeFile, StoredNode};

/// Why a node below [`CatalogVerificationLevel::MembershipVerified`] serves no client.
pub(crate) const REMOVAL_CHECK_MESSAGE: &str =
    "waiting for the catalog's nodes to confirm that this node has not been removed";

type DeletedWriteCache = Mutex<BTreeMap<GroupId, Arc<OnceCell<Arc<WriteIdSet>>>>>;

/// What this process has done to check that its copy of the catalog is not from an old disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CatalogVerificationLevel {
    #[default]
    Unchecked,
    /// It has asked the reachable peers for a newer copy.
    ComparedWithPeers,
    /// The node was not removed before it started, so it may serve clients. A verified node or half
    /// of the catalog's voters have answered, or it created the cluster, or an operator has ended the wait.
    MembershipVerified,
    /// Every join address and every node of the copy has answered. Only the catalog's single voter
    /// checks this, because it has no leader to ask.
    ComparedWithAllPeers,
    /// The copy includes every change committed before the process started.
    ConfirmedByLeader,
}

/// A node's newest copy of the catalog. Neither its version nor its verification level ever decreases.
#[derive(Clone, Default)]
pub(crate) struct CatalogCopy {
    pub state: Option<Arc<CatalogState>>,
    pub verification_level: CatalogVerificationLevel,
}

pub(crate) struct NodeContext {
    pub config: ClusterConfig,
    pub transport: Arc<dyn Transport>,
    /// Distinguishes two processes that have the same node name.
    pub process_id: Uuid,
    pub started_at: Instant,
    /// Set before `catalog` gets its first state.
    pub node_id: OnceLock<NodeId>,
    pub catalog: watch::Sender<CatalogCopy>,
    pub cluster_version: ClusterVersion,
    /// When a proxy, command or Rust client of an earlier release last sent a routed request.
    pub older_router_request_time: Mutex<Option<Instant>>,
    /// The node that last answered as the catalog leader.
    pub catalog_leader: Mutex<Option<NodeId>>,
    pub contacts: Contacts,
    pub name_check: NameCheck,
    /// A new cluster, passed from `cluster init` to the join loop.
    pub proposed_cluster: Mutex<Option<CatalogState>>,
    /// Whether the log store held any group when the process started.
    pub has_stored_replicas: bool,
    /// Why the node has not joined yet.
    pub join_wait_reason: Mutex<String>,
    /// Ends the current pause of the join loop or the heartbeat loop.
    pub contact_wakeup: Notify,
    /// Requests of [`crate::protocol`] that this process has answered.
    pub answered_request_count: AtomicU64,
    /// The size of those requests and their responses.
    pub traffic_bytes: AtomicU64,
    pub node_file: NodeFile,
    pub deleted_write_cache: DeletedWriteCache,
    pub override_file_lock: tokio::sync::Mutex<()>,
}

impl NodeContext {
    pub fn new(
        config: ClusterConfig,
        transport: Arc<dyn Transport>,
        has_stored_replicas: bool,
        node_file: NodeFile,
    ) -> Self {
        Self {
            config,
            transport,
            process_id: Uuid::new_v4(),
            started_at: Instant::now(),
            node_id: OnceLock::new(),
            catalog: watch::Sender::default(),
            cluster_version: ClusterVersion::new(CLUSTER_VERSION_1),
            older_router_request_time: Mutex::default(),
            catalog_leader: Mutex::default(),
            contacts: Contacts::default(),
            name_check: NameCheck::default(),
            proposed_cluster: Mutex::default(),
            has_stored_replicas,
            join_wait_reason: Mutex::new("it is starting".to_owned()),
            contact_wakeup: Notify::new(),
            answered_request_count: AtomicU64::new(0),
            traffic_bytes: AtomicU64::new(0),
            node_file,
            deleted_write_cache: Mutex::default(),
            override_file_lock: Default::default(),
        }
    }

    pub fn get_state(&self) -> Result<Arc<CatalogState>> {
        self.catalog
            .borrow()
            .state
            .clone()
            .ok_or_else(|| self.create_not_joined_error())
    }

    pub fn create_not_joined_error(&self) -> Error {
        Error::unavailable(format!(
            "node {:?} has not joined a cluster: {}",
            self.config.name,
            self.join_wait_reason.lock()
        ))
    }

    /// Replaces the node's copy of the catalog if `state` is a newer one of the same cluster.
    pub fn install_state(&self, state: &Arc<CatalogState>) {
        self.catalog.send_if_modified(|copy| {
            let is_newer = copy.state.as_ref().is_none_or(|current| {
                current.cluster_id == state.cluster_id && current.version < state.version
            });
            if is_newer {
                self.cluster_version
                    .raise_to(state.extension.cluster_version);
                copy.state = Some(state.clone());
            }
            is_newer
        });
    }

    pub fn get_verification_level(&self) -> CatalogVerificationLevel {
        self.catalog.borrow().verification_level
    }

    pub fn raise_verification_level(&self, verification_level: CatalogVerificationLevel) {
        self.catalog.send_if_modified(|copy| {
            let is_higher = verification_level > copy.verification_level;
            copy.verification_level = copy.verification_level.max(verification_level);
            is_higher
        });
    }

    pub fn find_address(&self, state: &CatalogState, node_id: NodeId) -> Option<String> {
        if self.node_id.get() == Some(&node_id) {
            return Some(self.config.peer_address.clone());
        }
        let changed_address = self.contacts.find_changed_address(node_id);
        changed_address.or_else(|| Some(state.nodes.get(&node_id)?.peer_address.clone()))
    }
}

impl AddressResolver for NodeContext {
    fn resolve_address(&self, node_id: NodeId) -> Option<String> {
        self.find_address(&*self.get_state().ok()?, node_id)
    }

    fn get_node_name(&self, node_id: NodeId) -> String {
        let state = self.get_state().ok();
        let name = state.and_then(|state| Some(state.nodes.get(&node_id)?.name.clone()));
        name.unwrap_or_else(|| node_id.to_string())
    }
}

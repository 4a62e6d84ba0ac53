//! The cached topology and its refresh.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use raftvec_api::{ALIAS_LEASE, Collection, Error, GetTopologyRequest, Node, Result, Topology};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{Instant, sleep, timeout};

use crate::NodeConnector;
use crate::replicas::replica::{NodeState, Replica};
use crate::replicas::sequential_callers::SequentialCallers;
use crate::replicas::timestamp::Timestamp;
use crate::routing::CollectionState;
use crate::routing::alias_check::AliasCheck;
use crate::routing::attempt_budget::AttemptBudget;
use crate::transport::connector::convert_to_refusal;

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A lookup waits this long for the shards of a deleted collection to stop.
const DELETION_TIMEOUT: Duration = Duration::from_secs(3);
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Without a failure, a client learns of a new replica after this long.
const MAX_TOPOLOGY_AGE: Duration = Duration::from_secs(5);
/// Leaves the rest of [`ALIAS_LEASE`] for an election in the catalog.
const ALIAS_RENEWAL_AGE: Duration = Duration::from_millis(500);
/// Nodes besides the seeds to try for a request that any node can answer.
const FALLBACK_NODE_COUNT: usize = 3;

#[derive(Default)]
struct RoutingTable {
    topology: Arc<Topology>,
    nodes: HashMap<u64, Arc<NodeState>>,
    collections: HashMap<String, Arc<CollectionState>>,
}

pub(crate) struct TopologyCache {
    pub connector: Arc<dyn NodeConnector>,
    /// Whether the client runs inside a node, which is then its only seed.
    pub is_forwarding: bool,
    pub seeds: Vec<Node>,
    pub attempt_budget: AttemptBudget,
    pub sequential_callers: SequentialCallers,
    table: ArcSwap<RoutingTable>,
    install_lock: Mutex<()>,
    /// Locked for as long as a background refresh runs.
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
    last_refresh_time: Timestamp,
    /// The start of a fetch from the catalog, whose aliases the table has or supersedes.
    alias_lease_start: Timestamp,
    /// Locked for as long as a renewal of that lease runs.
    renewal_lock: Arc<tokio::sync::Mutex<()>>,
}

/// Describes a node of which only an address is known.
pub(crate) fn build_seed(address: String) -> Node {
    Node {
        name: address.clone(),
        grpc_address: address.clone(),
        peer_address: address,
        ..Node::default()
    }
}

impl TopologyCache {
    pub fn new(seeds: Vec<Node>, connector: Arc<dyn NodeConnector>) -> Self {
        let last_refresh_time = Timestamp::new();
        last_refresh_time.set(Some(Instant::now()));
        Self {
            is_forwarding: seeds.iter().any(|seed| connector.is_local(seed)),
            connector,
            seeds,
            attempt_budget: AttemptBudget::new(),
            sequential_callers: SequentialCallers::new(),
            table: ArcSwap::default(),
            install_lock: Mutex::new(()),
            refresh_lock: Arc::default(),
            last_refresh_time,
            alias_lease_start: Timestamp::new(),
            renewal_lock: Arc::default(),
        }
    }

    pub fn get_cached(self: &Arc<Self>) -> Option<Arc<Topology>> {
        self.refresh_in_background(MAX_TOPOLOGY_AGE);
        Some(self.table.load().topology.clone()).filter(|topology| !topology.cluster_id.is_empty())
    }

    /// Returns the cluster version of the cached topology.
    pub fn get_cluster_version(&self) -> u32 {
        self.table.load().topology.get_cluster_version()
    }

    /// Finds a collection. A node's copy of the topology suffices to find it, so that requests do
    /// not depend on the catalog, but only the catalog can confirm that it does not exist.
    pub async fn resolve_collection(self: &Arc<Self>, name: &str) -> Result<Arc<CollectionState>> {
        if let Some(collection) = self.find_collection(name) {
            self.refresh_in_background(MAX_TOPOLOGY_AGE);
            return Ok(collection);
        }
        if self.find_alias(name).is_none() {
            Box::pin(self.fetch(false)).await?;
        }
        loop {
            if self.find_alias(name).is_some() {
                // From cluster version 5, the shards refuse an outdated alias.
                match self.get_cluster_version() < raftvec_api::CLUSTER_VERSION_5 {
                    true => Box::pin(self.renew_alias_lease()).await?,
                    false => self.refresh_in_background(MAX_TOPOLOGY_AGE),
                }
                if let Some(collection) = self.find_alias(name) {
                    return Ok(collection);
                }
            }
            if let Some(collection) = self.find_collection(name) {
                return Ok(collection);
            }
            if Box::pin(self.fetch_collection(name)).await?.is_none()
                && self.find_alias(name).is_none()
            {
                return Err(Error::collection_not_found(name));
            }
        }
    }

    /// Looks the collection of an alias up in the cache, whatever the age of the lease.
    pub fn find_alias(&self, name: &str) -> Option<Arc<CollectionState>> {
        let table = self.table.load();
        table
            .collections
            .get(table.topology.aliases.get(name)?)
            .cloned()
    }

    /// Describes how `name` was resolved to `collection`, unless it is and was no alias. Only a write
    /// with a caller's id `needs_history`.
    pub fn create_alias_check(
        &self,
        name: &str,
        collection: &CollectionState,
        needs_history: bool,
    ) -> Option<AliasCheck> {
        let is_own_name = collection.spec.name == name;
        if is_own_name && !needs_history {
            return None;
        }
        let table = self.table.load();
        let history = (table.topology.alias_histories.get(name)).filter(|_| needs_history);
        if is_own_name && history.is_none() {
            return None;
        }
        let current =
            (table.topology.aliases.get(name)).and_then(|name| table.collections.get(name));
        let is_current = is_own_name || current.is_some_and(|state| state.uuid == collection.uuid);
        let mut check = AliasCheck {
            topology_version: if is_current {
                table.topology.version
            } else {
                0
            },
            is_confirmed: is_own_name.into(),
            former_collections: Vec::new(),
            deleted_collections: Vec::new(),
        };
        for former in history.iter().flat_map(|history| &history.collections) {
            match table.collections.get(&former.name) {
                _ if former.uuid == collection.uuid => {}
                Some(state) if state.uuid == former.uuid => {
                    check.former_collections.push(state.clone())
                }
                _ => check.deleted_collections.push(former.name.clone()),
            }
        }
        Some(check)
    }

    /// Returns once the cached aliases include every change that was acknowledged before the call. It
    /// waits for the catalog only if the lease has ended. See journal/2043-aliases.md.
    async fn renew_alias_lease(self: &Arc<Self>) -> Result<()> {
        let renew_lease = async |cache: Arc<Self>, _guard| {
            let start_time = Instant::now();
            cache.fetch(true).await?;
            cache.alias_lease_start.set(Some(start_time));
            Ok(())
        };
        if self.alias_lease_start.is_within(ALIAS_LEASE) {
            if !self.alias_lease_start.is_within(ALIAS_RENEWAL_AGE)
                && let Ok(guard) = self.renewal_lock.clone().try_lock_owned()
            {
                tokio::spawn(renew_lease(self.clone(), guard));
            }
            return Ok(());
        }
        let guard = self.renewal_lock.clone().lock_owned().await;
        match self.alias_lease_start.is_within(ALIAS_LEASE) {
            true => Ok(()),
            false => renew_lease(self.clone(), guard).await,
        }
    }

    /// Looks a collection up in the cache.
    pub fn find_collection(&self, name: &str) -> Option<Arc<CollectionState>> {
        self.table.load().collections.get(name).cloned()
    }

    /// Asks the catalog for a collection. `None` means that no shard can answer for `name` either.
    pub async fn fetch_collection(&self, name: &str) -> Result<Option<Collection>> {
        let deadline = Instant::now() + DELETION_TIMEOUT;
        loop {
            let topology = self.fetch(true).await?;
            if !topology
                .deleting_collections
                .iter()
                .any(|other| other == name)
            {
                let has_name = |collection: &&Collection| {
                    (collection.spec.as_ref()).is_some_and(|spec| spec.name == name)
                };
                return Ok(topology.collections.iter().find(has_name).cloned());
            }
            if Instant::now() >= deadline {
                return Err(Error::unavailable(format!(
                    "collection {name:?} is being deleted; repeat the deletion to list the nodes that delay it"
                )));
            }
            sleep(DELETION_POLL_INTERVAL).await;
        }
    }

    /// Fetches the topology from the first node that answers.
    pub async fn fetch(&self, linearizable: bool) -> Result<Arc<Topology>> {
        self.call_any_node(|node| async move { self.fetch_from(&node, linearizable).await })
            .await?;
        Ok(self.table.load().topology.clone())
    }

    /// Returns the seeds, and then a few other nodes.
    pub fn list_candidate_nodes(&self) -> Vec<Node> {
        [self.seeds.clone(), self.sample_fallback_nodes()].concat()
    }

    /// Starts a refresh unless one is running or ended within `max_age`. It asks a random node,
    /// because any one node may be cut off from the catalog.
    pub fn refresh_in_background(self: &Arc<Self>, max_age: Duration) {
        if self.last_refresh_time.is_within(max_age) {
            return;
        }
        let Ok(guard) = self.refresh_lock.clone().try_lock_owned() else {
            return;
        };
        let candidates = self.list_candidate_nodes().into_iter();
        let Some(node) = candidates.choose(&mut rand::rng()) else {
            return;
        };
        let cache = self.clone();
        tokio::spawn(async move {
            // After a failure the cached topology stays in use until the next refresh.
            let _ = cache.fetch_from(&node, false).await;
            cache.last_refresh_time.set(Some(Instant::now()));
            drop(guard);
        });
    }

    fn sample_fallback_nodes(&self) -> Vec<Node> {
        let node_count = if self.is_forwarding {
            0
        } else {
            FALLBACK_NODE_COUNT
        };
        self.table
            .load()
            .topology
            .nodes
            .sample(&mut rand::rng(), node_count)
            .cloned()
            .collect()
    }

    /// Installs the topology of `node`. It fails if the node belongs to another cluster.
    pub async fn fetch_from(&self, node: &Node, linearizable: bool) -> Result<()> {
        let topology = self.request_topology(node, linearizable).await?;
        let known = self.table.load().topology.clone();
        if topology.cluster_id != known.cluster_id && !self.is_forwarding {
            Box::pin(self.check_new_cluster(node, &topology.cluster_id, &known)).await?;
        }
        self.install(topology, &known.cluster_id)
    }

    /// Returns the topology of `node`, whatever its cluster.
    pub async fn request_topology(&self, node: &Node, linearizable: bool) -> Result<Topology> {
        let call = self
            .connector
            .get_topology(node, GetTopologyRequest { linearizable });
        let topology = call_with_timeout(node, FETCH_TIMEOUT, call)
            .await
            .map_err(convert_to_refusal)?;
        if topology.cluster_id.is_empty() {
            return Err(Error::unavailable(format!(
                "node {:?} has not joined the cluster",
                node.name
            )));
        }
        Ok(topology)
    }

    /// Replaces an older table, or one of `replaced_cluster_id`, and keeps what was learned about
    /// the nodes and shards that remain.
    fn install(&self, topology: Topology, replaced_cluster_id: &str) -> Result<()> {
        let _guard = self.install_lock.lock();
        let previous = self.table.load_full();
        let cluster_id = &previous.topology.cluster_id;
        if topology.cluster_id != *cluster_id && cluster_id != replaced_cluster_id {
            return Err(Error::unavailable(format!(
                "the topology is of cluster {}; expected {cluster_id}",
                topology.cluster_id
            )));
        }
        if topology.cluster_id == *cluster_id && topology.version <= previous.topology.version {
            return Ok(());
        }
        let mut nodes = HashMap::new();
        for node in &topology.nodes {
            let state = match previous.nodes.get(&node.id) {
                Some(state) if state.node == *node => state.clone(),
                _ => Arc::new(NodeState::new(node.clone(), self.connector.is_local(node))),
            };
            nodes.insert(node.id, state);
        }
        let mut collections = HashMap::new();
        for collection in &topology.collections {
            let Some(spec) = &collection.spec else {
                continue;
            };
            let state = match previous.collections.get(&spec.name) {
                Some(state) if state.uuid == collection.uuid => state.clone(),
                _ => Arc::new(CollectionState::new(collection.uuid.clone(), spec.clone())),
            };
            update_placement(&state, collection, &nodes);
            collections.insert(spec.name.clone(), state);
        }
        let table = Arc::new(RoutingTable {
            topology: Arc::new(topology),
            nodes,
            collections,
        });
        self.table.store(table.clone());
        // After the store, so that a request that sees the flag resolves the name in the new table.
        for (name, state) in &previous.collections {
            if table
                .collections
                .get(name)
                .is_none_or(|current| current.uuid != state.uuid)
            {
                state.is_deleted.store(true, Relaxed);
            }
        }
        Ok(())
    }
}

fn update_placement(
    state: &CollectionState,
    collection: &Collection,
    nodes: &HashMap<u64, Arc<NodeState>>,
) {
    state.raise_shard_count(collection.shards.len() as u32);
    let shards = (0..).map_while(|shard_index| state.get_shard(shard_index).ok());
    for (placement, shard) in collection.shards.iter().zip(shards) {
        let previous = shard.replicas.load();
        let node_ids = placement
            .node_ids
            .iter()
            .chain(&placement.read_replica_node_ids);
        let replicas = node_ids
            .filter_map(|node_id| nodes.get(node_id))
            .map(|host| {
                let is_voter = placement.node_ids.contains(&host.node.id);
                let existing = previous.iter().find(|replica| {
                    Arc::ptr_eq(&replica.host, host) && replica.is_voter == is_voter
                });
                existing
                    .cloned()
                    .unwrap_or_else(|| Arc::new(Replica::new(host.clone(), is_voter)))
            });
        shard.replicas.store(Arc::new(replicas.collect()));
    }
}

pub(crate) async fn call_with_timeout<T>(
    node: &Node,
    duration: Duration,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    timeout(duration, call).await.unwrap_or_else(|_| {
        Err(Error::outcome_unknown(format!(
            "node {:?} did not answer within {duration:?}",
            node.name
        )))
    })
}

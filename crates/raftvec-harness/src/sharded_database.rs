//! [`Database`] over a raftvec collection with many shards and tenants.
//!
//! Each tenant has its own session. A replica index is a position among a shard's voters, in the order
//! of their nodes. The cluster moves replicas and tenants, so an operation on one replica is repeated if it has moved.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::RwLock;
use raftvec_api::limits::MIN_TARGET_SHARD_ITEM_COUNT;
use raftvec_api::shard_sizing::compute_slice_count;
use raftvec_api::sharding::{get_home_shard, get_item_shard};
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Collection, CollectionSpec, ConfigurePlacementRequest, DeclareTenant, Describe, Node,
    ShardPlacement, TenantMoveState,
};
use raftvec_client::{GrpcConfig, Session};

use crate::raftvec_database::{AttemptCounter, build_collection_spec};
use crate::{
    Answer, AttemptCounts, Database, Dataset, QueryRequest, RaftvecDatabase, ReplicaState, Row,
    WriteError, wait_until,
};

/// Tenants declare their size as if a shard had this many rows, so that they span the same number
/// of shards in a small run as in a full one.
const FULL_SHARD_ROW_COUNT: u64 = 3_125_000;
/// A small run gets no larger target than the full one, whose nodes have 8 GB and refuse writes here.
const FULL_GROWTH_LIMIT_BYTES: u64 = 6_490 << 20;
const MIN_DECLARED_ROW_COUNT: u64 = 250_000;
/// Bounds the time in which a client and the nodes agree on a placement that has changed.
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Clones share the sessions.
#[derive(Clone)]
pub struct ShardedDatabase {
    /// Its replica indexes number the nodes of all shards.
    collection: Arc<RaftvecDatabase>,
    /// One for each tenant.
    sessions: Arc<[RaftvecDatabase]>,
    placement: Arc<RwLock<Placement>>,
    /// When the last refresh after a failure began. Operations that fail together share one.
    refresh_time: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

#[derive(Clone, Default, PartialEq)]
struct Placement {
    /// For each shard, the index of each voter's node.
    voters: Arc<[Vec<usize>]>,
    /// For each tenant, the shards that hold its rows.
    layouts: Arc<[Arc<[u32]>]>,
}

impl Placement {
    /// No single node can answer for a tenant that spans shards.
    fn find_tenant_node(&self, tenant: u32, replica_index: usize) -> Option<usize> {
        match *self.layouts[tenant as usize] {
            [shard] => Some(self.voters[shard as usize][replica_index]),
            _ => None,
        }
    }
}

impl ShardedDatabase {
    /// Creates the collection `name` unless it exists. Several processes may do this at once.
    pub async fn create(
        grpc_addresses: &[String],
        config: &GrpcConfig,
        dataset: &Dataset,
        name: String,
        shard_count: u32,
    ) -> Result<Self> {
        let spec = CollectionSpec {
            name,
            shard_count,
            multi_tenant: true,
            ..build_collection_spec(dataset)
        };
        let (collection, _) =
            RaftvecDatabase::create_from_spec(grpc_addresses, config, dataset, spec).await?;
        let tenants = 0..dataset.corpus.get_tenant_count();
        let database = Self {
            sessions: tenants.map(|_| collection.copy_session()).collect(),
            collection: Arc::new(collection),
            placement: Arc::default(),
            refresh_time: Arc::default(),
        };
        database.refresh_layouts().await?;
        Ok(database)
    }

    /// Declares the large tenants of `dataset`, which must have no rows yet.
    pub async fn declare_tenants(&self, dataset: &Dataset) -> Result<()> {
        let (corpus, shard_count) = (&dataset.corpus, self.get_shard_count() as u64);
        let spec = self.collection.fetch_collection().await?.spec;
        let spec = spec.context("the collection has no spec")?;
        let mut target = spec.target_shard_item_count;
        ensure!(target > 0, "target_shard_item_count is 0");
        if corpus.get_total_row_count() < FULL_SHARD_ROW_COUNT * shard_count {
            target = target.min(spec.compute_default_target(FULL_GROWTH_LIMIT_BYTES));
        }
        for tenant in 0..corpus.get_tenant_count() {
            let row_count = corpus.get_row_count(tenant) * FULL_SHARD_ROW_COUNT * shard_count
                / corpus.get_total_row_count();
            if row_count >= MIN_DECLARED_ROW_COUNT {
                let declaration = Operation::DeclareTenant(DeclareTenant {
                    expected_item_count: row_count,
                    shard_count: compute_slice_count(row_count, target) as u32,
                    ..DeclareTenant::default()
                });
                self.open_session(Some(tenant))
                    .write(declaration, None)
                    .await?;
            }
        }
        Ok(())
    }

    /// Replaces `target_shard_item_count` by a function of its current value, or of the default for
    /// the nodes of the full deployment if that is lower.
    pub async fn update_shard_target(&self, update: impl Fn(u64) -> u64) -> Result<()> {
        let spec = self.collection.fetch_collection().await?.spec;
        let spec = spec.context("the collection has no spec")?;
        let full_target = spec.compute_default_target(FULL_GROWTH_LIMIT_BYTES);
        let target =
            update(spec.target_shard_item_count.min(full_target)).max(MIN_TARGET_SHARD_ITEM_COUNT);
        let request = ConfigurePlacementRequest {
            collection: spec.name,
            target_shard_item_count: Some(target),
            ..ConfigurePlacementRequest::default()
        };
        let client = self.collection.select_client();
        Ok(client.configure_placement(request).await?)
    }

    /// Returns the totals of all sessions and connections.
    pub fn get_attempt_counts(&self) -> AttemptCounts {
        self.collection.get_attempt_counts()
    }

    /// Returns the number of shards at the last refresh.
    pub fn get_shard_count(&self) -> usize {
        self.placement.read().voters.len()
    }

    fn get_placement(&self) -> Placement {
        self.placement.read().clone()
    }

    /// Fetches the nodes of each shard's voters.
    pub async fn refresh_voters(&self) -> Result<()> {
        let voters = list_voters(
            &self.collection.fetch_collection().await?,
            self.list_nodes(),
        )?;
        let mut placement = self.placement.write();
        // A concurrent refresh may have seen shards that were added meanwhile.
        if voters.len() >= placement.voters.len() {
            placement.voters = voters;
        }
        Ok(())
    }

    /// Fetches the voters and each tenant's shards, and returns the number of tenants that are moving.
    pub async fn refresh_layouts(&self) -> Result<usize> {
        let description = self
            .open_session(None)
            .describe(Describe { list_tenants: true })
            .await?;
        self.refresh_voters().await?;
        let placements = description.placements.iter();
        let layouts: HashMap<_, _> = placements
            .clone()
            .filter_map(|placement| {
                Some((&placement.tenant, &placement.layout.as_ref()?.shard_indexes))
            })
            .collect();
        let list_shards = |tenant| {
            let name = self.collection.build_target(tenant).tenant;
            match layouts.get(&name) {
                Some(shard_indexes) => Arc::from(&shard_indexes[..]),
                None => Arc::from([get_home_shard(
                    &name,
                    self.collection.get_spec().shard_count,
                )]),
            }
        };
        self.placement.write().layouts = (0..self.sessions.len() as u32).map(list_shards).collect();
        let states =
            placements.filter_map(|placement| Some(placement.tenant_move.as_ref()?.state()));
        Ok(states
            .filter(|state| !matches!(state, TenantMoveState::Finished | TenantMoveState::Failed))
            .count())
    }

    /// Fails if a tenant or a voter moves within `duration`, or if a replica is being copied at its end.
    pub async fn check_placement_is_stable(&self, duration: Duration) -> Result<()> {
        self.refresh_layouts().await?;
        let placement = self.get_placement();
        tokio::time::sleep(duration).await;
        let moving_count = self.refresh_layouts().await?;
        ensure!(moving_count == 0, "{moving_count} tenants are moving");
        ensure!(
            self.get_placement() == placement,
            "a tenant or a voter has moved"
        );
        let client = self.collection.select_client();
        let copy_count = client.get_cluster_status().await?.moves.len();
        ensure!(copy_count == 0, "{copy_count} replicas are being copied");
        Ok(())
    }

    /// Repeats `operation` for as long as it fails and the placement has changed.
    async fn follow_placement<T, F: Future<Output = Result<T>>>(
        &self,
        operation: impl Fn(Placement) -> F,
    ) -> Result<T> {
        loop {
            let placement = self.get_placement();
            let result = operation(placement.clone()).await;
            if result.is_err() && self.get_placement() == placement {
                let failed_at = Some(Instant::now());
                let mut refresh_time = self.refresh_time.lock().await;
                if *refresh_time < failed_at {
                    *refresh_time = Some(Instant::now());
                    _ = self.refresh_layouts().await;
                }
            }
            if result.is_ok() || self.get_placement() == placement {
                return result;
            }
        }
    }

    /// Like [`Self::follow_placement`], for a read of the final check. A client learns the layout of
    /// `tenant` from a node, which it does not reach by a read with the wrong local routing.
    async fn read_replica<T, F: Future<Output = Result<T>>>(
        &self,
        tenant: u32,
        read: impl Fn(Placement) -> F,
    ) -> Result<T> {
        wait_until(MOVE_TIMEOUT, || async {
            let result = self.follow_placement(&read).await;
            if result.is_err() {
                _ = self.open_session(Some(tenant)).count(None).await;
            }
            result
        })
        .await
    }

    async fn send_local_query(
        &self,
        request: QueryRequest,
        replica_index: usize,
    ) -> Result<Answer> {
        let (tenant, session) = (request.tenant, self.get_session(request.tenant));
        let send_query = |replica_index| {
            session.find_neighbors(QueryRequest {
                replica_index,
                ..request.clone()
            })
        };
        let result = self.follow_placement(|placement| {
            let response = send_query(placement.find_tenant_node(tenant, replica_index));
            response.map(|result| match result {
                // The client has yet to learn that the tenant or the replica has moved there.
                Err(_) if !AttemptCounter::has_called_node() => Ok(None),
                result => result.map(Some),
            })
        });
        match result.await? {
            Some(answer) => Ok(answer),
            None => send_query(None).await,
        }
    }

    /// Returns the nodes that may hold a replica.
    pub fn list_nodes(&self) -> &[Node] {
        self.collection.list_nodes()
    }

    /// Returns the shard index and the replica index of each replica on a node.
    pub fn list_node_replicas(&self, node_index: usize) -> Vec<(u32, usize)> {
        let find_replica = |nodes: &Vec<usize>| nodes.iter().position(|&index| index == node_index);
        let placement = self.get_placement();
        let shards = (0..).zip(placement.voters.iter());
        shards
            .filter_map(|(shard, nodes)| Some((shard, find_replica(nodes)?)))
            .collect()
    }

    /// Returns the shards that hold the rows of `tenant`.
    pub fn get_tenant_shards(&self, tenant: u32) -> Arc<[u32]> {
        self.placement.read().layouts[tenant as usize].clone()
    }

    /// Opens a new session of the client, for `tenant` or for the whole collection.
    pub fn open_session(&self, tenant: Option<u32>) -> Session {
        self.collection.open_session(tenant)
    }

    pub(crate) fn get_session(&self, tenant: u32) -> &RaftvecDatabase {
        &self.sessions[tenant as usize]
    }
}

fn list_voters(collection: &Collection, nodes: &[Node]) -> Result<Arc<[Vec<usize>]>> {
    let find_node = |id: &u64| {
        let index = nodes.iter().position(|node| node.id == *id);
        index.with_context(|| format!("node id={id} joined after the run began"))
    };
    let convert_shard = |shard: &ShardPlacement| {
        let mut indexes = shard
            .node_ids
            .iter()
            .map(find_node)
            .collect::<Result<Vec<_>>>()?;
        indexes.sort_unstable();
        Ok(indexes)
    };
    collection.shards.iter().map(convert_shard).collect()
}

#[async_trait]
impl Database for ShardedDatabase {
    fn get_replica_count(&self) -> usize {
        self.placement.read().voters[0].len()
    }

    fn fork_session(&self) -> Box<dyn Database> {
        Box::new(Self {
            sessions: self
                .sessions
                .iter()
                .map(RaftvecDatabase::copy_session)
                .collect(),
            ..self.clone()
        })
    }

    fn reconnect_session(&self) -> Result<Option<Box<dyn Database>>> {
        let collection = self.collection.reconnect()?;
        let sessions = self.sessions.iter();
        Ok(Some(Box::new(Self {
            sessions: sessions
                .map(|session| session.use_connections(&collection))
                .collect(),
            collection: Arc::new(collection),
            ..self.clone()
        })))
    }

    async fn upsert_rows(&self, tenant: u32, rows: Vec<Row>) -> Result<(), WriteError> {
        self.get_session(tenant).upsert_rows(tenant, rows).await
    }

    async fn delete_rows(&self, tenant: u32, ids: &[u64]) -> Result<(), WriteError> {
        self.get_session(tenant).delete_rows(tenant, ids).await
    }

    async fn find_neighbors(&self, request: QueryRequest) -> Result<Answer> {
        // Boxed, so that an ordinary query does not allocate and copy the larger future.
        let response = match request.replica_index {
            Some(replica_index) => self.send_local_query(request, replica_index).boxed(),
            None => self.get_session(request.tenant).find_neighbors(request),
        };
        AttemptCounter::track_query(response).await
    }

    async fn get_rows(&self, replica_index: usize, tenant: u32, ids: &[u64]) -> Result<Vec<Row>> {
        let session = self.get_session(tenant);
        self.read_replica(tenant, |placement| async move {
            let mut ids_by_node = BTreeMap::<usize, Vec<u64>>::new();
            for &id in ids {
                let shard =
                    get_item_shard(&session.encode_id(id), &placement.layouts[tenant as usize]);
                let node_index = placement.voters[shard as usize][replica_index];
                ids_by_node.entry(node_index).or_default().push(id);
            }
            let reads = ids_by_node
                .iter()
                .map(|(&node_index, ids)| session.get_rows(node_index, tenant, ids));
            Ok(try_join_all(reads).await?.concat())
        })
        .await
    }

    async fn count_rows(&self, replica_index: usize, tenant: u32) -> Result<u64> {
        self.read_replica(tenant, |placement| async move {
            match placement.find_tenant_node(tenant, replica_index) {
                Some(node_index) => {
                    self.get_session(tenant)
                        .count_rows(node_index, tenant)
                        .await
                }
                None => Ok(self.open_session(Some(tenant)).count(None).await?),
            }
        })
        .await
    }

    /// Combines the states of that replica of every shard.
    async fn get_replica_state(&self, replica_index: usize) -> Result<ReplicaState> {
        self.refresh_voters().await?;
        let placement = self.get_placement().voters;
        let requests = (0..)
            .zip(placement.iter())
            .map(|(shard, nodes)| self.collection.get_shard_state(nodes[replica_index], shard));
        let mut total = ReplicaState::default();
        for state in try_join_all(requests).await? {
            total.waiting_for = total.waiting_for.or(state.waiting_for);
            total.is_leader |= state.is_leader;
            total.row_count += state.row_count;
            total.unindexed_count += state.unindexed_count;
            total.transferred_bytes += state.transferred_bytes;
        }
        Ok(total)
    }

    async fn save_snapshot(&self, replica_index: usize) -> Result<()> {
        let placement = self.get_placement().voters;
        let saves = placement
            .iter()
            .map(|nodes| self.collection.save_snapshot(nodes[replica_index]));
        try_join_all(saves).await.map(drop)
    }

    async fn delete_collection(&self) -> Result<()> {
        self.collection.delete_collection().await
    }
}

//! A node that has joined a cluster, and the replicas that it hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use raftvec_api::{Collection, Error, ErrorCode, Result, Topology};
use raftvec_replication::{GroupId, NodeId, Replica, ReplicaHost, StateMachine};

use crate::catalog::{CATALOG_GROUP_ID, CatalogReplica, CatalogState};
use crate::context::{CatalogVerificationLevel, NodeContext, REMOVAL_CHECK_MESSAGE};
use crate::leader::{CatalogLeader, LeaderState};
use crate::planner::{Instruction, ReplicaExtension, ReplicaReport};
use crate::{LoadMeter, ShardMachine};

/// The catalog leader plans again after this time, which lets it abandon a move.
const INSTRUCTION_TIMEOUT: Duration = Duration::from_secs(5);

/// How long after its start a node's readiness waits for its catalog replica to rejoin. Without
/// the wait, replacing one disk after another could outrun the catalog. Without the limit,
/// readiness would depend on the catalog.
const CATALOG_REJOIN_TIMEOUT: Duration = Duration::from_secs(3);

/// One shard's replica on this node.
pub struct ShardReplica<S> {
    /// The collection, with the placement that it had when the replica was opened.
    pub collection: Arc<Collection>,
    /// Index of the shard in the collection.
    pub shard_index: u32,
    /// The member of the shard's Raft group.
    pub replica: Replica,
    /// The state that `replica` applies its log to.
    pub machine: Arc<S>,
    /// The rate of the reads that `machine` counts.
    pub load_meter: LoadMeter,
    /// Set while readiness does not cover the replica, and afterwards until it has been warm. An
    /// activation or a promotion does not wait for that, and must not make a ready node unready.
    pub(crate) may_be_cold: AtomicBool,
}

pub(crate) struct HostedShard<S> {
    pub group_id: GroupId,
    pub shard: Arc<ShardReplica<S>>,
    /// The placement does not list the replica as a voter, so readiness does not depend on it.
    pub is_incoming: bool,
}

pub(crate) struct HostedCollection<S> {
    pub is_creating: bool,
    pub shards: BTreeMap<u32, HostedShard<S>>,
}

/// The open replicas, and the version of the catalog that assigns them to this node.
pub(crate) struct LocalView<S> {
    pub state: Arc<CatalogState>,
    pub verification_level: CatalogVerificationLevel,
    /// Since the start, a shard has waited for a voter on this node. Restarting another node would stop it.
    pub is_voter_missing: bool,
    pub topology: Arc<Topology>,
    pub catalog_replica: Option<CatalogReplica>,
    /// By collection UUID.
    pub collections: BTreeMap<String, HostedCollection<S>>,
}

impl<S: ShardMachine> LocalView<S> {
    pub fn get_shard(
        &self,
        collection_uuid: &str,
        shard_index: u32,
    ) -> Result<Arc<ShardReplica<S>>> {
        let collection = self.collections.get(collection_uuid);
        if collection.is_some_and(|collection| collection.is_creating) {
            return Err(Error::unavailable(format!(
                "collection {collection_uuid} is being created"
            )));
        }
        let shard = self.find_shard(collection_uuid, shard_index)?;
        if self.verification_level < CatalogVerificationLevel::MembershipVerified {
            return Err(Error::unavailable(REMOVAL_CHECK_MESSAGE));
        }
        raftvec_api::check_min_cluster_version(self.topology.get_cluster_version())?;
        Ok(shard)
    }

    /// Returns the replica of a shard, or `None` if its collection is not being restored.
    pub fn get_restore_target(
        &self,
        collection_uuid: &str,
        shard_index: u32,
    ) -> Result<Option<Arc<ShardReplica<S>>>> {
        let shard = self.find_shard(collection_uuid, shard_index)?;
        let mut records = self.state.collections.values();
        let is_restoring = records
            .any(|record| record.is_restoring() && record.uuid.to_string() == collection_uuid);
        Ok(is_restoring.then_some(shard))
    }

    fn find_shard(&self, collection_uuid: &str, shard_index: u32) -> Result<Arc<ShardReplica<S>>> {
        let collection = self.collections.get(collection_uuid);
        let hosted = collection.and_then(|collection| collection.shards.get(&shard_index));
        hosted.map(|hosted| hosted.shard.clone()).ok_or_else(|| {
            Error::new(
                ErrorCode::StaleTopology,
                format!("this node has no replica of shard {shard_index} of collection {collection_uuid}"),
            )
        })
    }

    pub fn list_hosted_shards(&self) -> impl Iterator<Item = &HostedShard<S>> {
        (self.collections.values()).flat_map(|collection| collection.shards.values())
    }

    pub fn list_shards(&self) -> impl Iterator<Item = &Arc<ShardReplica<S>>> {
        self.list_hosted_shards().map(|hosted| &hosted.shard)
    }

    /// Lists every replica, the catalog's included, with its state machine.
    pub fn list_replicas(&self) -> Vec<(&Replica, &dyn StateMachine)> {
        let catalog = self
            .catalog_replica
            .iter()
            .map(|catalog| (&catalog.replica, &*catalog.machine as _));
        catalog
            .chain(
                self.list_shards()
                    .map(|shard| (&shard.replica, &*shard.machine as _)),
            )
            .collect()
    }

    pub fn is_creating_group(&self) -> bool {
        (self.state.is_initial() && self.catalog_replica.is_some())
            || self
                .collections
                .values()
                .any(|collection| collection.is_creating)
    }

    /// Returns whether every replica that the topology lists on this node `is_exempt`, or serves
    /// and is not cold, unless it may be.
    pub fn are_shards_serving(&self, is_exempt: impl Fn(&Replica) -> bool) -> bool
    where
        S: ShardMachine,
    {
        self.verification_level >= CatalogVerificationLevel::MembershipVerified
            && self.topology.get_cluster_version() >= raftvec_api::MIN_CLUSTER_VERSION
            && self.list_active_voters().all(|shard| {
                let is_warm_enough = shard.may_be_cold.load(Relaxed) || !shard.machine.is_cold();
                (shard.replica.is_serving() && is_warm_enough) || is_exempt(&shard.replica)
            })
    }

    /// Clears `may_be_cold` of the replicas that no longer need it.
    pub fn end_cold_exemptions(&self) {
        for shard in self.list_active_voters() {
            if shard.replica.is_serving() && !shard.machine.is_cold() {
                shard.may_be_cold.store(false, Relaxed);
            }
        }
    }

    /// Lists the replicas that readiness covers.
    fn list_active_voters(&self) -> impl Iterator<Item = &ShardReplica<S>> {
        (self.collections.values())
            .filter(|collection| !collection.is_creating)
            .flat_map(|collection| collection.shards.values())
            .filter(|hosted| !hosted.is_incoming)
            .map(|hosted| &*hosted.shard)
    }
}

/// The report of a quiescent replica.
pub(crate) struct CachedReport {
    pub quiescence_start_time: tokio::time::Instant,
    pub expiry_time: tokio::time::Instant,
    pub report: ReplicaReport,
    pub extension: ReplicaExtension,
}

pub(crate) struct Member<S> {
    pub context: Arc<NodeContext>,
    pub node_id: NodeId,
    pub host: ReplicaHost,
    /// Groups that may have data on this node. The reconciler changes it.
    pub stored_group_ids: Arc<Mutex<BTreeSet<GroupId>>>,
    pub view: ArcSwap<LocalView<S>>,
    pub describe_memory: Arc<dyn Fn() -> raftvec_api::MemoryUsage + Send + Sync>,
    pub leader_state: Arc<LeaderState>,
    pub quiescent_reports: Mutex<BTreeMap<GroupId, CachedReport>>,
}

impl<S: ShardMachine> Member<S> {
    pub fn is_recovered(&self) -> bool {
        self.check_replicas(|_| false)
    }

    /// A shard that has lost its leader is exempt, and optionally a stalled one, since another node
    /// could not answer for it either. But if nothing serves here and the catalog does not answer,
    /// this node is probably the one that is cut off.
    pub fn is_ready(&self, ignores_stalled_replicas: bool) -> bool {
        let view = self.view.load();
        if view.is_voter_missing && !ignores_stalled_replicas {
            return false;
        }
        let is_connected = self.context.catalog_leader.lock().is_some()
            || view.list_shards().any(|shard| shard.replica.is_serving());
        self.check_replicas(|replica| {
            is_connected
                && ((!replica.is_serving() && replica.is_waiting_for_leader())
                    || (ignores_stalled_replicas && replica.get_status().is_stalled))
        })
    }

    fn check_replicas(&self, is_exempt: impl Fn(&Replica) -> bool) -> bool {
        let view = self.view.load();
        let is_catalog_rejoining = self.context.started_at.elapsed() < CATALOG_REJOIN_TIMEOUT
            && view
                .catalog_replica
                .as_ref()
                .is_some_and(|catalog| !catalog.replica.get_status().is_confirmed);
        view.are_shards_serving(is_exempt) && !is_catalog_rejoining
    }

    /// Returns the leader's interface if this node's catalog replica considers itself the leader.
    pub fn get_catalog_leader(&self) -> Option<CatalogLeader> {
        let view = self.view.load();
        let catalog = view.catalog_replica.as_ref()?;
        (catalog.replica.get_leader() == Some(self.node_id)).then(|| CatalogLeader {
            context: self.context.clone(),
            catalog: catalog.clone(),
            state: self.leader_state.clone(),
        })
    }

    /// A catalog replica that the catalog no longer lists runs until it is deleted, and can win an
    /// election after an override. Nodes look for the leader only among the listed replicas.
    pub async fn transfer_unlisted_catalog_leadership(&self) {
        let state = self.view.load().state.clone();
        if state.catalog_group.has_member(self.node_id) {
            return;
        }
        let Some(replica) = self.host.get_replica(CATALOG_GROUP_ID) else {
            return;
        };
        for &voter in &state.catalog_group.voters {
            if replica.get_leader() != Some(self.node_id) {
                return;
            }
            let transfer = replica.transfer_leadership(Some(voter), INSTRUCTION_TIMEOUT);
            if let Err(error) = transfer.await {
                tracing::debug!(voter, %error, "cannot transfer the catalog's leadership");
            }
        }
    }

    pub async fn execute_instruction(
        &self,
        node_id: NodeId,
        group_id: GroupId,
        instruction: Instruction,
    ) -> Result<()> {
        let view = self.view.load_full();
        let (replica, machine) = view
            .list_replicas()
            .into_iter()
            .find(|(replica, _)| node_id == self.node_id && replica.get_group_id() == group_id)
            .ok_or_else(|| {
                Error::unavailable(format!(
                    "node {node_id} has no replica of group {group_id} here"
                ))
            })?;
        let result = match instruction {
            Instruction::ChangeVoters(voters) => {
                replica
                    .change_members(voters, BTreeSet::new(), INSTRUCTION_TIMEOUT)
                    .await
            }
            Instruction::ChangeMembers {
                voters,
                read_replicas,
            } => {
                replica
                    .change_members(voters, read_replicas, INSTRUCTION_TIMEOUT)
                    .await
            }
            Instruction::TransferLeadership(target) => {
                replica
                    .transfer_leadership(Some(target), INSTRUCTION_TIMEOUT)
                    .await
            }
            Instruction::Rebuild { log_index, digest } => {
                if replica.is_serving() && machine.get_digests().contains(&(log_index, digest)) {
                    replica.rebuild_from_peers(&format!(
                        "digest {digest:016x} at log index {log_index} differs from the majority's"
                    ));
                }
                Ok(())
            }
        };
        self.context.contact_wakeup.notify_one();
        result.map_err(|error| Error::unavailable(error.to_string()))
    }
}

//! Creates and deletes collections.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use raftvec_api::limits::MAX_SHARD_COUNT;
use raftvec_api::{CollectionSpec, Error, ErrorCode, Result, check_min_cluster_version};
use raftvec_replication::{NodeId, ReadConsistency};
use uuid::Uuid;

use super::CatalogLeader;
use crate::catalog::{
    CatalogState, CollectionRecord, Command, KeyedCommand, RequestId, ShardAddition, Tombstone,
};
use crate::encoding::Protobuf;
use crate::planner::{place_added_shards, place_shards};
use crate::retry::wait_until;

const DEFAULT_REPLICATION_FACTOR: u32 = 3;
/// Each replica costs memory, file descriptors and Raft heartbeats even when it is idle.
const MAX_MEAN_REPLICAS_PER_NODE: usize = 2_048;

// How long one request waits. The sender repeats it, possibly to a new leader.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(3);
const TOMBSTONE_TIMEOUT: Duration = Duration::from_secs(1);

impl CollectionRecord {
    /// Returns whether its creation may have been acknowledged.
    pub fn is_created(&self) -> bool {
        !self.is_creating || self.is_restoring()
    }
}

impl CatalogLeader {
    /// Returns a state in which a collection with `spec` is active, or waits for its restore. If
    /// an earlier attempt of `request_id` created the collection, it may have been deleted since.
    pub(super) async fn create_collection(
        &self,
        spec: CollectionSpec,
        request_id: Option<RequestId>,
    ) -> Result<Arc<CatalogState>> {
        let name = &spec.name.clone();
        let uuid = self.place_collection(spec, request_id).await?;
        let find_active_state = || {
            let state = self.context.get_state().ok()?;
            // After an abort, the name may belong to another request's collection.
            let record = (state.collections.get(name)).filter(|record| Some(record.uuid) == uuid);
            if let Some(request) = state.find_request(request_id)
                && request.collection_uuid != record.map(|record| record.uuid)
            {
                return Some(state);
            }
            let record = record?;
            record.is_created().then_some(state)
        };
        wait_until(ACTIVATION_TIMEOUT, || find_active_state().is_some()).await;
        let state = find_active_state().ok_or_else(|| {
            Error::outcome_unknown(format!(
                "collection {name:?} is still being created; repeat the request"
            ))
        })?;
        self.wait_for_propagation(&state).await;
        Ok(state)
    }

    /// Returns a state in which the collection `uuid` has `shard_count` shards.
    pub(super) async fn add_shards(
        &self,
        uuid: Uuid,
        shard_count: u32,
    ) -> Result<Arc<CatalogState>> {
        self.place_new_shards(uuid, shard_count).await?;
        let find_final_state = || {
            let state = self.context.get_state().ok()?;
            let record = state
                .collections
                .values()
                .find(|record| record.uuid == uuid)?;
            (record.shards.len() >= shard_count as usize).then_some(state)
        };
        wait_until(ACTIVATION_TIMEOUT, || find_final_state().is_some()).await;
        let state = find_final_state().ok_or_else(|| {
            Error::outcome_unknown("the shards are still being created; repeat the request")
        })?;
        self.wait_for_propagation(&state).await;
        Ok(state)
    }

    async fn place_new_shards(&self, uuid: Uuid, shard_count: u32) -> Result<()> {
        let _guard = self.state.placement_lock.lock().await;
        let state = self.read_state(ReadConsistency::Linearizable).await?;
        let record = state
            .list_active_collections()
            .find(|record| record.uuid == uuid);
        let record = record.ok_or_else(|| Error::not_found("the collection is not active"))?;
        let existing_count = record.shards.len();
        if !(existing_count..=MAX_SHARD_COUNT).contains(&(shard_count as usize)) {
            return Err(Error::invalid_argument(format!(
                "shard_count is {shard_count}; it must be from the current {existing_count} to {MAX_SHARD_COUNT}"
            )));
        }
        let spec = CollectionSpec {
            shard_count: shard_count - existing_count as u32,
            ..record.spec.0.clone()
        };
        if spec.shard_count == 0 || state.extension.new_shards.contains_key(&uuid) {
            return Ok(());
        }
        check_capacity(
            &spec,
            &state,
            state
                .nodes
                .values()
                .filter(|node| !node.is_draining)
                .count(),
        )?;
        let addition = ShardAddition::Begin {
            shard_count: existing_count,
            shard_voters: self.select_shard_voters(&state, &spec)?,
        };
        self.commit_command(&Command::AddShards(uuid, addition))
            .await
            .map(drop)
    }

    /// Returns a state in which the collection `uuid` can no longer commit or confirm a read.
    pub(super) async fn delete_collection(&self, uuid: Uuid) -> Result<Arc<CatalogState>> {
        self.execute_admin_command(Command::DeleteCollection(uuid))
            .await?;
        let check_deletion = || {
            let state = self.context.get_state()?;
            match state
                .tombstones
                .iter()
                .find(|(_, tombstone)| tombstone.uuid == uuid)
            {
                Some((name, tombstone)) => Err(Error::outcome_unknown(
                    self.describe_deletion(&state, name, tombstone),
                )),
                None => Ok(state),
            }
        };
        wait_until(TOMBSTONE_TIMEOUT, || check_deletion().is_ok()).await;
        check_deletion()
    }

    fn describe_deletion(&self, state: &CatalogState, name: &str, tombstone: &Tombstone) -> String {
        let node_ids = self.observe_nodes().list_nodes_blocking_deletion(tombstone);
        let node_names: Vec<_> = node_ids
            .iter()
            .filter_map(|node_id| Some(&state.nodes.get(node_id)?.name))
            .collect();
        format!(
            "the deletion of collection {name:?} waits for nodes {node_names:?}, which may still \
             serve it or let a removed node serve it; bring them back, or stop and remove them"
        )
    }

    /// Returns the UUID of the collection whose activation answers the request.
    async fn place_collection(
        &self,
        spec: CollectionSpec,
        request_id: Option<RequestId>,
    ) -> Result<Option<Uuid>> {
        let _guard = self.state.placement_lock.lock().await;
        let state = self.read_state(ReadConsistency::Linearizable).await?;
        check_min_cluster_version(state.extension.cluster_version)?;
        if let Some(request) = state.find_request(request_id) {
            return Ok(request.collection_uuid);
        }
        if let Some(existing) = state.collections.get(&spec.name) {
            if request_id.is_some() {
                let name = &spec.name;
                return Err(if !existing.is_created() {
                    Error::unavailable(format!("another request is creating collection {name:?}"))
                } else {
                    Error::already_exists(format!("collection {name:?} already exists"))
                });
            }
            return check_same_spec(spec, &existing.spec.0).map(|()| Some(existing.uuid));
        }
        if let Some(tombstone) = state.tombstones.get(&spec.name) {
            return Err(Error::unavailable(
                self.describe_deletion(&state, &spec.name, tombstone),
            ));
        }
        let node_count = state
            .nodes
            .values()
            .filter(|node| !node.is_draining)
            .count();
        // A restored collection keeps its setting, since its clients may be as old as its backup.
        let is_resharded = spec.backup_id.is_empty();
        let capacity_bytes = self.observe_nodes().find_median_memory_capacity();
        let default_target = spec.compute_default_target(capacity_bytes.unwrap_or(u64::MAX));
        let spec = fill_defaults(
            spec,
            DEFAULT_REPLICATION_FACTOR.min(node_count as u32),
            default_target * u64::from(is_resharded),
        );
        let placed_spec = CollectionSpec {
            shard_count: spec.shard_count + spec.added_shard_count,
            ..spec.clone()
        };
        check_capacity(&placed_spec, &state, node_count)?;

        let uuid = Uuid::new_v4();
        let command = Command::CreateCollection {
            uuid,
            shard_voters: self.select_shard_voters(&state, &placed_spec)?,
            spec: Protobuf(CollectionSpec {
                item_version_offset: select_version_offset(&spec, &state),
                ..spec
            }),
        };
        let command = KeyedCommand::wrap_command(request_id, Some(uuid), command);
        let state = self.commit_command(&command).await?;
        // An earlier attempt may have committed since the read, and `uuid` is then unused.
        Ok((state.find_request(request_id)).map_or(Some(uuid), |request| request.collection_uuid))
    }

    fn select_shard_voters(
        &self,
        state: &CatalogState,
        spec: &CollectionSpec,
    ) -> Result<Vec<Vec<NodeId>>> {
        let observations = self.observe_nodes();
        let is_live = |node_id| observations.is_live(node_id);
        if !state
            .nodes
            .keys()
            .all(|&node_id| is_live(node_id) || observations.is_unreachable(node_id))
        {
            return Err(Error::unavailable(
                "the catalog leader is waiting for the first heartbeats",
            ));
        }
        let has_space = |node_id| {
            observations
                .get_report(node_id)
                .is_some_and(|report| !report.is_full())
        };
        let nodes = state.nodes.iter();
        let live_nodes = nodes.filter(|&(&node_id, node)| is_live(node_id) && !node.is_draining);
        let voter_count = select_voter_count(spec.replication_factor, live_nodes.count())?;
        let is_addition = state.collections.contains_key(&spec.name);
        let place_on = |is_eligible: &dyn Fn(NodeId) -> bool| match is_addition {
            true => place_added_shards(
                state,
                &observations,
                is_eligible,
                spec.shard_count,
                voter_count,
            ),
            false => place_shards(state, is_eligible, spec.shard_count, voter_count),
        };
        let mut full_node_ids = BTreeSet::new();
        while let Some(shard_voters) = place_on(&|id| has_space(id) && !full_node_ids.contains(&id))
            .or_else(|| place_on(&|id| is_live(id) && !full_node_ids.contains(&id)))
        {
            let lacks_memory = |&node_id: &NodeId| {
                let new_count = shard_voters
                    .iter()
                    .filter(|voters| voters.contains(&node_id))
                    .count();
                new_count > 0
                    && observations.get_report(node_id).is_some_and(|report| {
                        !report
                            .has_memory_for(state.list_groups_on_node(node_id).count() + new_count)
                    })
            };
            let node_ids = Vec::from_iter(state.nodes.keys().copied().filter(lacks_memory));
            if node_ids.is_empty() {
                return Ok(shard_voters);
            }
            full_node_ids.extend(node_ids);
        }
        let names = Vec::from_iter(full_node_ids.iter().map(|id| &state.nodes[id].name));
        let message = format!(
            "nodes {names:?} lack the memory for their replicas of {} new shards; delete data, or add memory or nodes",
            spec.shard_count
        );
        Err(Error::new(ErrorCode::MemoryFull, message))
    }
}

/// Returns the initial number of voters of a shard. With one voter less, an odd `replication_factor`
/// acknowledges on as many disks, and tolerates one failure less until the planner adds that voter.
fn select_voter_count(replication_factor: u32, live_node_count: usize) -> Result<u32> {
    let min_voter_count = (replication_factor / 2 * 2).max(1);
    let voter_count = replication_factor.min(live_node_count as u32);
    if voter_count < min_voter_count {
        return Err(Error::unavailable(format!(
            "replication_factor {replication_factor} needs {min_voter_count} reachable nodes, and \
             the cluster has {live_node_count}"
        )));
    }
    Ok(voter_count)
}

/// Clients may hold versions of a deleted collection that had the same name, or of the former
/// collection of an alias. No log grows by one entry each microsecond, so the Unix time in
/// microseconds exceeds them. Only the cluster's first collection needs none. A restore starts its
/// logs at that time instead.
fn select_version_offset(spec: &CollectionSpec, state: &CatalogState) -> u64 {
    if !spec.backup_id.is_empty() || state.next_group_id == state.catalog_group.id + 1 {
        return 0;
    }
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.as_micros() as u64
}

fn fill_defaults(
    mut spec: CollectionSpec,
    default_replication_factor: u32,
    default_target_item_count: u64,
) -> CollectionSpec {
    if spec.target_shard_item_count == 0 {
        spec.target_shard_item_count = default_target_item_count;
    }
    spec.shard_count = spec.shard_count.max(1);
    if spec.replication_factor == 0 {
        spec.replication_factor = default_replication_factor;
    }
    spec
}

fn check_same_spec(requested: CollectionSpec, existing: &CollectionSpec) -> Result<()> {
    let requested = fill_defaults(
        requested,
        existing.replication_factor,
        existing.target_shard_item_count,
    );
    let reason = match (&*existing.backup_id, &*requested.backup_id) {
        _ if requested.is_equivalent(existing) => return Ok(()),
        ("", "") => "already exists with a different specification".to_owned(),
        ("", _) => {
            "already exists; if this repeats an interrupted restore, that has finished, and \
                    the collection may have later writes; otherwise restore under another name"
                .to_owned()
        }
        (backup_id, _) => format!(
            "has an unfinished restore of backup {backup_id:?}; resume that with --backup-id, or delete the collection"
        ),
    };
    let name = &existing.name;
    Err(Error::already_exists(format!(
        "collection {name:?} {reason}"
    )))
}

fn check_capacity(spec: &CollectionSpec, state: &CatalogState, node_count: usize) -> Result<()> {
    let (shard_count, replication_factor) =
        (spec.shard_count as usize, spec.replication_factor as usize);
    if replication_factor > node_count {
        return Err(Error::failed_precondition(format!(
            "replication_factor {replication_factor} exceeds the cluster's {node_count} nodes"
        )));
    }
    let existing_count: usize = state
        .list_shard_groups()
        .map(|group| group.voters.len())
        .sum();
    let replica_count = existing_count + shard_count * replication_factor;
    if replica_count > node_count * MAX_MEAN_REPLICAS_PER_NODE {
        return Err(Error::failed_precondition(format!(
            "shard_count {shard_count} would give {node_count} nodes {replica_count} replicas; the \
             limit is {MAX_MEAN_REPLICAS_PER_NODE} for each node"
        )));
    }
    Ok(())
}

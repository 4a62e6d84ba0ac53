//! Opens and deletes this node's replicas to match its copy of the catalog.
//!
//! The copy may come from an old disk. Opening a replica based on it is safe, because the rejoin
//! rule protects the group. Deleting data and initializing a group are not, so both wait until
//! the catalog leader has confirmed the copy.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use raftvec_replication::{GroupId, NodeId, ReplicaHost, ReplicaPhase};
use tokio::time::timeout;

use crate::catalog::{
    CATALOG_GROUP_ID, CatalogMachine, CatalogReplica, CatalogState, CollectionRecord, Group,
};
use crate::context::{CatalogCopy, CatalogVerificationLevel, NodeFile, StoredNode};
use crate::creation_pacer::{CreationPacer, PACING_INTERVAL};
use crate::deleted_writes::list_deleted_groups;
use crate::member::{HostedCollection, HostedShard, LocalView, Member};
use crate::warnings::log_new_warnings;
use crate::{ShardFactory, ShardMachine, ShardReplica};

/// Pause before a failed save or deletion is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// After a start, read replicas wait until the node's voters serve, but no longer than this.
const MAX_READ_REPLICA_DELAY: Duration = Duration::from_mins(2);
/// The limit while a voter downloads its snapshot, which would share the link and the disk with them.
const MAX_READ_REPLICA_DELAY_IN_DOWNLOAD: Duration = Duration::from_mins(15);
const MEMBERSHIP_CHECK_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether a shard cannot reach its replication factor without a voter on `node_id`.
fn needs_voter_on(state: &CatalogState, node_id: NodeId) -> bool {
    let node_count = state
        .nodes
        .values()
        .filter(|node| !node.is_draining)
        .count();
    (state.nodes.get(&node_id)).is_some_and(|node| !node.is_draining)
        && state.list_active_collections().any(|record| {
            record.spec.0.replication_factor as usize >= node_count
                && (record.shards.iter()).any(|group| !group.voters.contains(&node_id))
        })
}

pub(crate) struct Reconciler<S> {
    node_id: NodeId,
    host: ReplicaHost,
    shard_factory: ShardFactory<S>,
    /// Groups that may have data on this node.
    pub stored_group_ids: Arc<Mutex<BTreeSet<GroupId>>>,
    // A replica stays in these two fields until it is deleted, even if the view omits it.
    catalog_replica: Option<CatalogReplica>,
    shard_replicas: BTreeMap<GroupId, Arc<ShardReplica<S>>>,
    /// Stored groups whose deletion has been approved. Every other stored shard replica that the
    /// catalog places elsewhere is *retained*: it is open and in the view, so that an override finds
    /// its log and the planner can correct the group.
    removable_group_ids: BTreeSet<GroupId>,
    /// Loading them at the same time as the voters would prolong the risk of another failure.
    are_read_replicas_deferred: bool,
    /// Cleared once every shard that needs a voter on this node has had one.
    may_lack_voter: bool,
    pacer: CreationPacer,
}

impl<S: ShardMachine> Reconciler<S> {
    pub fn new(node_id: NodeId, host: ReplicaHost, shard_factory: ShardFactory<S>) -> Self {
        Self {
            node_id,
            stored_group_ids: Arc::new(Mutex::new(BTreeSet::from_iter(host.list_stored_groups()))),
            host,
            shard_factory,
            catalog_replica: None,
            shard_replicas: BTreeMap::new(),
            removable_group_ids: BTreeSet::new(),
            are_read_replicas_deferred: true,
            may_lack_voter: true,
            pacer: CreationPacer::default(),
        }
    }

    /// Follows the node's copy of the catalog. `saved_version` is the version in `node_file`.
    pub async fn run(
        mut self,
        member: &Member<S>,
        node_file: &NodeFile,
        mut saved_version: Option<u64>,
    ) -> Infallible {
        let context = &member.context;
        let mut deleted_group_ids = None;
        let mut copies = context.catalog.subscribe();
        loop {
            let CatalogCopy {
                state,
                verification_level,
            } = copies.borrow_and_update().clone();
            if let Some(state) = state {
                // With that copy, the next start would take the replacement for a change of address.
                if saved_version != Some(state.version) && !context.is_replaced(&state) {
                    let name = context.config.name.clone();
                    // A node with a full disk must still follow the catalog: a deletion frees space.
                    match node_file
                        .save(StoredNode {
                            name,
                            node_id: self.node_id,
                            state: state.clone(),
                        })
                        .await
                    {
                        Ok(()) => saved_version = Some(state.version),
                        Err(error) => tracing::warn!(%error, "cannot save the placement"),
                    }
                }
                self.update_view(member, &state, verification_level);
                if verification_level == CatalogVerificationLevel::ConfirmedByLeader {
                    self.delete_obsolete_replicas(member, &state).await;
                    let groups = state.list_groups_on_node(self.node_id);
                    self.host.release_damaged_logs(groups.map(|group| group.id));
                    let group_ids = list_deleted_groups(&state);
                    if deleted_group_ids.as_ref() != Some(&group_ids) {
                        match context.expire_deleted_writes(group_ids.clone()).await {
                            Ok(()) => deleted_group_ids = Some(group_ids),
                            Err(error) => tracing::warn!(%error, "cannot remove expired write ids"),
                        }
                    }
                }
            }
            let interval = match self.pacer.has_waiting_groups() {
                true => PACING_INTERVAL,
                false => RETRY_INTERVAL,
            };
            let _ = timeout(interval, copies.changed()).await;
        }
    }

    fn update_view(
        &mut self,
        member: &Member<S>,
        state: &Arc<CatalogState>,
        verification_level: CatalogVerificationLevel,
    ) {
        let view = member.view.load();
        let get_max_delay = || {
            let mut phases = (view.list_shards()).map(|shard| shard.replica.get_status().phase);
            match phases.any(|phase| phase == ReplicaPhase::FetchingSnapshot) {
                true => MAX_READ_REPLICA_DELAY_IN_DOWNLOAD,
                false => MAX_READ_REPLICA_DELAY,
            }
        };
        let ends_deferral = self.are_read_replicas_deferred
            && (view.are_shards_serving(|_| false)
                || member.context.started_at.elapsed() >= get_max_delay());
        self.are_read_replicas_deferred &= !ends_deferral;
        let has_changed =
            (view.state.version, view.verification_level) != (state.version, verification_level);
        let may_open_more = self.pacer.remove_started_replicas();
        if ends_deferral || has_changed || may_open_more {
            self.publish_view(member, state, verification_level);
        }
        member.view.load().end_cold_exemptions();
    }

    fn publish_view(
        &mut self,
        member: &Member<S>,
        state: &Arc<CatalogState>,
        verification_level: CatalogVerificationLevel,
    ) {
        log_new_warnings(&member.view.load().state, state, self.node_id);
        let view = self.open_replicas(state, verification_level);
        member.view.store(Arc::new(view));
        member.context.contact_wakeup.notify_one();
    }

    /// Opens the replicas that `state` assigns to this node, and updates those already open.
    pub fn open_replicas(
        &mut self,
        state: &Arc<CatalogState>,
        verification_level: CatalogVerificationLevel,
    ) -> LocalView<S> {
        self.pacer.forget_waiting_groups();
        let has_catalog_replica = self.may_open(&state.catalog_group, verification_level);
        let mut collections = BTreeMap::new();
        for record in state.collections.values() {
            let mut hosted = self.open_collection(record, 0, verification_level);
            let is_retained =
                |&index: &u32, _: &mut _| !record.shards[index as usize].has_member(self.node_id);
            let retained = HostedCollection {
                is_creating: record.is_creating,
                shards: hosted.shards.extract_if(.., is_retained).collect(),
            };
            // No request finds them under this key.
            collections.insert(format!("{}/retained", record.uuid), retained);
            collections.insert(record.uuid.to_string(), hosted);
            if let Some(new_shards) = state.find_new_shards(record) {
                // No request finds them under this key. An aborted addition's indexes are reused.
                let hosted = self.open_collection(
                    &new_shards,
                    record.shards.len() as u32,
                    verification_level,
                );
                collections.insert(format!("{}/new", record.uuid), hosted);
            }
        }
        collections.retain(|_, hosted| !hosted.shards.is_empty());
        let is_voter_missing = self.may_lack_voter && needs_voter_on(state, self.node_id);
        self.may_lack_voter &=
            is_voter_missing || verification_level < CatalogVerificationLevel::ConfirmedByLeader;
        LocalView {
            state: state.clone(),
            verification_level,
            is_voter_missing,
            topology: Arc::new(state.to_topology()),
            catalog_replica: has_catalog_replica.then(|| self.open_catalog_replica(state)),
            collections,
        }
    }

    /// A single voter has no peer to poll and elects itself at once. If the group has since moved
    /// or grown, that would start a second history, so the node first asks for a newer placement.
    fn may_open(&self, group: &Group, verification_level: CatalogVerificationLevel) -> bool {
        group.has_member(self.node_id)
            && (group.voters != [self.node_id]
                || verification_level > CatalogVerificationLevel::Unchecked)
    }

    fn open_catalog_replica(&mut self, state: &CatalogState) -> CatalogReplica {
        let voters = state.catalog_group.get_voter_set();
        self.stored_group_ids.lock().insert(CATALOG_GROUP_ID);
        let catalog = self.catalog_replica.get_or_insert_with(|| {
            let machine = Arc::new(CatalogMachine::default());
            let replica = self.host.open_replica(
                CATALOG_GROUP_ID,
                voters.clone(),
                state.is_initial(),
                machine.clone(),
            );
            CatalogReplica { replica, machine }
        });
        catalog.replica.update_placement(voters, state.is_initial());
        catalog.clone()
    }

    fn open_collection(
        &mut self,
        record: &CollectionRecord,
        first_shard_index: u32,
        verification_level: CatalogVerificationLevel,
    ) -> HostedCollection<S> {
        let is_creating =
            record.is_creating && verification_level == CatalogVerificationLevel::ConfirmedByLeader;
        let may_initialize = is_creating && !record.is_restoring();
        let collection = Arc::new(record.to_api());
        let mut shards = BTreeMap::new();
        for (shard_index, group) in (first_shard_index..).zip(&record.shards) {
            let is_deferred = self.are_read_replicas_deferred
                && !self.shard_replicas.contains_key(&group.id)
                && group
                    .list_read_replicas()
                    .any(|node_id| node_id == self.node_id);
            let is_retained = !group.has_member(self.node_id)
                && self.stored_group_ids.lock().contains(&group.id)
                && !self.removable_group_ids.contains(&group.id);
            if is_deferred || !(is_retained || self.may_open(group, verification_level)) {
                continue;
            }
            // A restore addresses all its replicas at once.
            let is_paced = record.is_creating
                && !record.is_restoring()
                && !self.stored_group_ids.lock().contains(&group.id);
            if is_paced && !self.pacer.admit_group(record.uuid) {
                continue;
            }
            self.stored_group_ids.lock().insert(group.id);
            let shard = self.shard_replicas.entry(group.id).or_insert_with(|| {
                tracing::info!(group_id = group.id, collection = ?record.spec.0.name, shard_index, "opening a replica");
                let machine = (self.shard_factory)(&collection, shard_index);
                let replica = self.host.open_replica(group.id, group.get_voter_set(), may_initialize, machine.clone());
                Arc::new(ShardReplica { collection: collection.clone(), shard_index, replica, machine, load_meter: Default::default(), may_be_cold: false.into() })
            });
            shard
                .replica
                .update_placement(group.get_voter_set(), may_initialize);
            shard.replica.set_being_created(is_creating);
            if is_paced {
                self.pacer.add_replica(record.uuid, shard.replica.clone());
            }
            let is_incoming = !group.voters.contains(&self.node_id);
            (shard.may_be_cold).fetch_or(record.is_creating || is_incoming, Relaxed);
            shards.insert(
                shard_index,
                HostedShard {
                    group_id: group.id,
                    shard: shard.clone(),
                    is_incoming,
                },
            );
        }
        HostedCollection {
            is_creating: record.is_creating,
            shards,
        }
    }

    async fn delete_obsolete_replicas(&mut self, member: &Member<S>, state: &Arc<CatalogState>) {
        let assigned_ids = state
            .list_groups_on_node(self.node_id)
            .map(|group| group.id)
            .collect();
        let obsolete_ids = &*self.stored_group_ids.lock() - &assigned_ids;
        let checks = obsolete_ids
            .iter()
            .map(async |&group_id| self.may_delete(state, group_id).await.then_some(group_id));
        let removed_ids = BTreeSet::from_iter(join_all(checks).await.into_iter().flatten());
        if removed_ids != self.removable_group_ids {
            self.removable_group_ids = removed_ids.clone();
            self.publish_view(member, state, CatalogVerificationLevel::ConfirmedByLeader);
        }
        for group_id in removed_ids {
            // The earlier deletions took time, in which the group may have moved back.
            let is_assigned = member.context.get_state().is_ok_and(|latest| {
                (latest.list_groups_on_node(self.node_id)).any(|group| group.id == group_id)
            });
            if is_assigned || !self.may_delete(state, group_id).await {
                continue;
            }
            self.delete_replica(member, state, group_id).await;
            member.context.contact_wakeup.notify_one();
        }
    }

    /// This node can be a voter although the catalog has dropped it: after a membership change that
    /// was delayed in transit, or after an override that lost a move. Only the group can tell.
    async fn may_delete(&self, state: &CatalogState, group_id: GroupId) -> bool {
        let Some(group) = state.list_groups().find(|group| group.id == group_id) else {
            return true;
        };
        let check = self
            .host
            .is_replica_removed(group_id, group.get_voter_set());
        timeout(MEMBERSHIP_CHECK_TIMEOUT, check).await == Ok(true)
    }

    async fn delete_replica(
        &mut self,
        member: &Member<S>,
        state: &CatalogState,
        group_id: GroupId,
    ) {
        let shard = self.shard_replicas.remove(&group_id);
        self.pacer.remove_replica(group_id);
        if group_id == CATALOG_GROUP_ID {
            self.catalog_replica = None;
        }
        let machine = shard.map(|shard| shard.machine.clone());
        match member.remove_replica(state, group_id, machine).await {
            Ok(()) => {
                tracing::info!(group_id, "deleted a replica");
                self.stored_group_ids.lock().remove(&group_id);
                self.removable_group_ids.remove(&group_id);
            }
            Err(error) => tracing::warn!(group_id, %error, "cannot delete a replica"),
        }
    }
}

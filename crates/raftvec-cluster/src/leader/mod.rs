//! The catalog leader's side of the protocol.

mod collections;
mod forced_upgrade;
mod move_log;
mod tracker;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_api::{Error, Result};
use raftvec_replication::{ProposeError, ReadConsistency};
use raftvec_transport::encode_message;
use tokio::sync::Notify;

use crate::catalog::{CatalogReplica, CatalogState, CatalogUpdate, Command, IncarnationRecord};
use crate::context::NodeContext;
use crate::encoding::{decode_result, encode_result};
use crate::planner::{HEARTBEAT_TIMEOUT, Observations};
use crate::protocol::{Heartbeat, LeaderRequest, Registration};
use crate::retry::wait_until;
pub(crate) use move_log::list_moves;
use tracker::HeartbeatTracker;

const READ_TIMEOUT: Duration = Duration::from_millis(800);
const PROPOSE_TIMEOUT: Duration = Duration::from_secs(3);

/// Shows without a round trip that a majority followed this leader recently.
pub(crate) const RECENT_READ: ReadConsistency = ReadConsistency::Session {
    index: 0,
    max_staleness: Duration::from_millis(1_500),
};

/// What a node keeps in memory for its terms as the catalog leader.
#[derive(Default)]
pub(crate) struct LeaderState {
    tracker: Mutex<HeartbeatTracker>,
    /// Makes each new collection's placement account for the previous one's.
    placement_lock: tokio::sync::Mutex<()>,
    pub executor_wakeup: Notify,
    pub move_log: Mutex<move_log::MoveLog>,
    /// [`crate::planner::Plan::unplaceable_count`] of the last plan.
    pub unplaceable_count: AtomicUsize,
}

#[derive(Clone)]
pub(crate) struct CatalogLeader {
    pub context: Arc<NodeContext>,
    pub catalog: CatalogReplica,
    pub state: Arc<LeaderState>,
}

impl CatalogLeader {
    pub async fn handle_request(&self, request: LeaderRequest) -> Bytes {
        match request {
            LeaderRequest::CheckLeadership => {
                encode_result(self.read_state(RECENT_READ).await.map(drop))
            }
            LeaderRequest::Heartbeat(heartbeat) => {
                encode_result(self.handle_heartbeat(heartbeat).await)
            }
            LeaderRequest::GetState => {
                encode_result(self.read_state(ReadConsistency::Linearizable).await)
            }
            LeaderRequest::ReadDemotionEpoch(group_id) => {
                let state = self.read_state(ReadConsistency::Linearizable).await;
                encode_result(state.and_then(|state| state.find_demotion_epoch(group_id)))
            }
            LeaderRequest::RecordIncarnation(record) => {
                encode_result(self.record_incarnation(record).await)
            }
            LeaderRequest::ForceVersionRaise => encode_result(self.force_version_raise().await),
            LeaderRequest::WaitForNodes => encode_result(self.wait_for_nodes().await),
            LeaderRequest::Register(registration) => {
                encode_result(self.handle_registration(registration).await)
            }
            LeaderRequest::CreateCollection(spec) => {
                encode_result(self.create_collection(spec.0, None).await)
            }
            LeaderRequest::CreateCollectionOnce(spec, request_id) => {
                encode_result(self.create_collection(spec.0, Some(request_id)).await)
            }
            LeaderRequest::DeleteCollection(uuid) => {
                encode_result(self.delete_collection(uuid).await)
            }
            LeaderRequest::AddShards(uuid, shard_count) => {
                encode_result(self.add_shards(uuid, shard_count).await)
            }
            LeaderRequest::Execute(command) => {
                encode_result(self.execute_admin_command(command).await)
            }
        }
    }

    async fn handle_heartbeat(&self, heartbeat: Heartbeat) -> Result<Option<CatalogUpdate>> {
        let state = self.read_state(RECENT_READ).await?;
        let base_version = heartbeat.catalog_version;
        self.state.tracker.lock().record_heartbeat(heartbeat);
        if !state.tombstones.is_empty()
            || !state.extension.new_shards.is_empty()
            || state.collections.values().any(|record| record.is_creating)
        {
            self.state.executor_wakeup.notify_one();
        }
        Ok((state.version > base_version)
            .then(|| self.catalog.machine.create_update(base_version, state)))
    }

    async fn handle_registration(&self, registration: Registration) -> Result<CatalogUpdate> {
        let base_version = registration.catalog_version;
        let state = self.register_node(registration).await?;
        Ok(self.catalog.machine.create_update(base_version, state))
    }

    async fn register_node(&self, registration: Registration) -> Result<Arc<CatalogState>> {
        let Registration {
            node_id,
            process_id,
            node,
            ..
        } = registration;
        let state = self.read_state(ReadConsistency::Linearizable).await?;
        let recorded_id = state.find_node_id(&node.name).ok();
        if node_id.is_some() && node_id != recorded_id {
            // The node was removed, which it learns from the state.
            return Ok(state);
        }
        if recorded_id.is_none() {
            let observations = self.observe_nodes();
            (self.context.check_cluster_may_grow(&state, &observations)).await?;
        }
        let previous = recorded_id.map(|node_id| Box::new(state.nodes[&node_id].clone()));
        if let Some(previous) = previous
            .as_ref()
            .filter(|previous| previous.peer_address != node.peer_address)
        {
            self.context
                .check_name_is_unused(previous, process_id)
                .await?;
        }
        self.commit_if_changed(state, Command::RegisterNode { node, previous })
            .await
    }

    async fn record_incarnation(&self, record: IncarnationRecord) -> Result<(u64, u64)> {
        let state = self.read_state(ReadConsistency::Linearizable).await?;
        let command = Command::RecordIncarnation(record);
        let state = self.commit_if_changed(state, command).await?;
        let incarnation = state.get_incarnation(record.group_id, record.node_id);
        Ok((state.find_demotion_epoch(record.group_id)?, incarnation))
    }

    async fn execute_admin_command(&self, command: Command) -> Result<Arc<CatalogState>> {
        let state = self.read_state(ReadConsistency::Linearizable).await?;
        let state = self.commit_if_changed(state, command).await?;
        self.wait_for_propagation(&state).await;
        Ok(state)
    }

    async fn wait_for_nodes(&self) -> Result<Arc<CatalogState>> {
        let state = self.read_state(ReadConsistency::Linearizable).await?;
        // A voter that is not confirmed yet could not help the catalog through a failure.
        wait_until(HEARTBEAT_TIMEOUT, || {
            self.observe_nodes()
                .are_all_voters_serving(&state.catalog_group)
        })
        .await;
        self.wait_for_propagation(&state).await;
        Ok(state)
    }

    /// Waits, for a bounded time, until every reachable node acts on `state`.
    async fn wait_for_propagation(&self, state: &CatalogState) {
        wait_until(HEARTBEAT_TIMEOUT, || {
            let observations = self.observe_nodes();
            observations.nodes.keys().all(|&node_id| {
                let report = observations.get_report(node_id);
                observations.is_unreachable(node_id)
                    || report.is_some_and(|report| report.reconciled_version >= state.version)
            })
        })
        .await;
    }

    pub fn observe_nodes(&self) -> Observations {
        let state = self.context.get_state();
        state
            .map(|state| self.state.tracker.lock().observe_nodes(&state))
            .unwrap_or_default()
    }

    /// Reads the catalog. The node's own copy is newer than the log only in a new cluster or
    /// after the log has lost entries, and then the copy is imported first.
    ///
    /// The first read after an override commits the skip of the versions that it may have lost. An
    /// override that forms no quorum therefore changes no copy.
    pub async fn read_state(&self, consistency: ReadConsistency) -> Result<Arc<CatalogState>> {
        let own_copy = self.context.get_state()?;
        let override_epoch = self.catalog.replica.get_override_epoch();
        let consistency = if own_copy.precedes_override(override_epoch) {
            ReadConsistency::Linearizable
        } else {
            consistency
        };
        let read = self
            .catalog
            .replica
            .wait_for_read(consistency, READ_TIMEOUT)
            .await;
        read.map_err(|error| Error::unavailable(format!("catalog: {error}")))?;
        let logged_state = self.catalog.machine.get_state();
        let logged_state = logged_state.filter(|state| state.version >= own_copy.version);
        let newest = logged_state.as_ref().unwrap_or(&own_copy);
        if newest.precedes_override(override_epoch) {
            let state = Arc::new(newest.skip_lost_versions(override_epoch));
            return self.commit_command(&Command::Import(state)).await;
        }
        let Some(state) = logged_state else {
            return self.commit_command(&Command::Import(own_copy)).await;
        };
        self.context.install_state(&state);
        Ok(state)
    }

    /// Keeps refused commands and repetitions out of the log. `state` must be current.
    async fn commit_if_changed(
        &self,
        state: Arc<CatalogState>,
        command: Command,
    ) -> Result<Arc<CatalogState>> {
        if state.apply_command(command.clone())?.is_none() {
            return Ok(state);
        }
        self.commit_command(&command).await
    }

    pub async fn commit_command(&self, command: &Command) -> Result<Arc<CatalogState>> {
        command.check_cluster_version(self.context.cluster_version.get())?;
        let override_epoch = self.catalog.replica.get_override_epoch();
        if !matches!(command, Command::Import(_))
            && self.context.get_state()?.precedes_override(override_epoch)
        {
            // The pending import would undo the command.
            return Err(Error::unavailable(
                "the catalog is resuming after an override",
            ));
        }
        let proposal = self
            .catalog
            .replica
            .propose(encode_message(command), PROPOSE_TIMEOUT)
            .await;
        let result = proposal.map_err(|error| match error {
            ProposeError::Unknown(_) => Error::outcome_unknown(format!("catalog: {error}")),
            _ => Error::unavailable(format!("catalog: {error}")),
        })?;
        decode_result::<()>(&result)?;
        let state = self.catalog.machine.get_state();
        let state =
            state.ok_or_else(|| Error::outcome_unknown("the catalog replica is being rebuilt"))?;
        if !matches!(command, Command::Import(_)) {
            tracing::info!(version = state.version, ?command, "changed the catalog");
        }
        self.context.install_state(&state);
        self.state.executor_wakeup.notify_one();
        Ok(state)
    }
}

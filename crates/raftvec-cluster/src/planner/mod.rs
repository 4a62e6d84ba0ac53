//! Decides what the catalog leader does next. It has no I/O and no clock, and remembers only
//! means of the load, so a new leader continues from the catalog and the next heartbeats alone.

mod capacity;
mod costs;
mod divergence;
mod expected_load;
mod leaders;
mod load;
mod new_moves;
mod observation;
mod peers;
mod placement;
mod read_replicas;
mod rebalancing;
#[cfg(test)]
mod tests;
mod voters;

use std::collections::BTreeSet;
use std::time::Duration;

use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::catalog::{CatalogState, CollectionRecord, Command, Group, MoveReason, ShardAddition};
pub(crate) use load::LoadHistory;
pub(crate) use observation::{
    HEARTBEAT_TIMEOUT, LOW_MEMORY_DELAY, Leadership, NodeObservation, NodeReport, Observations,
    ReplicaExtension, ReplicaReport, ReportExtension, SETTLING_TIME,
};
pub(crate) use placement::{place_added_shards, place_shards, plan_cluster};

/// A voter that does not serve this long after its node's start no longer counts as returning.
const MAX_RETURN_DURATION: Duration = Duration::from_mins(10);

/// An operation on one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Instruction {
    ChangeVoters(BTreeSet<NodeId>),
    TransferLeadership(NodeId),
    /// Discards the replica's data if it still has `digest` at `log_index`.
    Rebuild {
        log_index: u64,
        digest: u64,
    },
    /// Requires cluster version 2. `ChangeVoters` has the same effect without read replicas.
    ChangeMembers {
        voters: BTreeSet<NodeId>,
        read_replicas: BTreeSet<NodeId>,
    },
}

/// An instruction with its recipient.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Task {
    pub group_id: GroupId,
    pub node_id: NodeId,
    pub instruction: Instruction,
    /// Is committed only after the instruction has succeeded.
    pub on_success: Option<Command>,
}

impl Task {
    fn new(group: &Group, node_id: NodeId, instruction: Instruction) -> Self {
        Self {
            group_id: group.id,
            node_id,
            instruction,
            on_success: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PlannedMove {
    pub group_id: GroupId,
    pub source: Option<NodeId>,
    pub target: Option<NodeId>,
    pub reason: MoveReason,
    pub is_read_replica: bool,
}

impl Plan {
    fn has_move(&self, group: &Group) -> bool {
        self.moves
            .iter()
            .any(|planned| planned.group_id == group.id)
    }
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Plan {
    pub commands: Vec<Command>,
    /// Describes the commands that add, move or remove a replica.
    pub moves: Vec<PlannedMove>,
    /// At most one for each group.
    pub tasks: Vec<Task>,
    /// Replicas of dead or draining nodes for which no target has the capacity.
    pub unplaceable_count: usize,
}

/// The planner's inputs.
#[derive(Clone, Copy)]
pub(crate) struct Planner<'a> {
    pub state: &'a CatalogState,
    pub observations: &'a Observations,
    pub replace_delay: Duration,
}

impl Planner<'_> {
    pub fn create_plan(self) -> Plan {
        let (mut plan, capacities) = self.plan_new_moves();
        if self.is_extended() {
            self.plan_read_replicas(capacities, &mut plan);
        }
        if plan.commands.is_empty() {
            plan.commands = self.plan_preferred_leaders();
        }
        let mut transfers = Vec::new();
        for group in self.state.list_active_groups() {
            match self
                .plan_rebuild(group)
                .or_else(|| self.plan_voter_change(group))
            {
                Some(task) => plan.tasks.push(task),
                None => transfers.extend(self.plan_leadership_return(group)),
            }
        }
        plan.tasks.extend(
            transfers
                .into_iter()
                .take(leaders::MAX_LEADER_CHANGES_PER_PLAN),
        );
        for collection in self
            .state
            .collections
            .values()
            .filter(|record| record.is_creating)
        {
            let uuid = collection.uuid;
            let commands = [
                Command::ActivateCollection(uuid),
                Command::AbortCreation(uuid),
            ];
            self.plan_creation(collection, commands, &mut plan);
        }
        for record in self.state.list_active_collections() {
            if let Some(new_shards) = self.state.find_new_shards(record) {
                let commands = [ShardAddition::Activate, ShardAddition::Abort]
                    .map(|end| Command::AddShards(record.uuid, end(new_shards.shards[0].id)));
                self.plan_creation(&new_shards, commands, &mut plan);
            }
        }
        plan.commands.extend(self.plan_tombstone_removals());
        plan.commands.extend(self.plan_version_raise());
        plan
    }

    /// An unreachable node may return with an older release, so it prevents the change. One of several
    /// nodes that may lack a join address limits it to version 3, because that node would exit at 4.
    /// An active router of an earlier release keeps version 4.
    fn plan_version_raise(self) -> Option<Command> {
        let node_ids: Vec<NodeId> = self.state.nodes.keys().copied().collect();
        let get_version = |&node_id| {
            let report = &self.observations.get_report(node_id)?.extension;
            let limit = if report.may_lack_join_address && node_ids.len() > 1 {
                raftvec_api::CLUSTER_VERSION_3
            } else if report.may_have_older_router
                && self.state.extension.cluster_version == raftvec_api::CLUSTER_VERSION_4
            {
                raftvec_api::CLUSTER_VERSION_4
            } else {
                u32::MAX
            };
            Some(report.max_cluster_version.min(limit))
        };
        let version = node_ids.iter().map(get_version).min()??;
        (version > self.state.extension.cluster_version)
            .then_some(Command::RaiseClusterVersion { version, node_ids })
    }

    /// A group is initialized only if all its voters answer, so a creation that loses a node is
    /// aborted, and the request places the collection again. It has taken no write yet. A restore
    /// waits for the node instead, which keeps the files that were uploaded.
    fn plan_creation(
        self,
        collection: &CollectionRecord,
        [activation, abort]: [Command; 2],
        plan: &mut Plan,
    ) {
        let observations = self.observations;
        let shards = &collection.shards;
        let mut voters = shards.iter().flat_map(|group| &group.voters);
        let is_complete = |group: &Group| {
            observations.are_all_voters_serving(group)
                && observations
                    .find_leader(group)
                    .is_some_and(|(leader, _)| leader == group.voters[0])
        };
        if !collection.is_restoring() && voters.any(|&voter| observations.is_unreachable(voter)) {
            plan.commands.push(abort);
        } else if shards.iter().all(is_complete) {
            plan.commands.push(activation);
        } else {
            plan.tasks.extend(
                shards
                    .iter()
                    .filter_map(|group| self.plan_leadership_transfer(group)),
            );
        }
    }

    fn plan_tombstone_removals(self) -> impl Iterator<Item = Command> {
        let observations = self.observations;
        self.state
            .tombstones
            .values()
            .filter(|tombstone| {
                observations
                    .list_nodes_blocking_deletion(tombstone)
                    .is_empty()
            })
            .map(|tombstone| Command::RemoveTombstone(tombstone.uuid))
    }

    /// Returns whether every node supports read replicas and the reasons of moves.
    fn is_extended(self) -> bool {
        self.state.extension.cluster_version >= raftvec_api::CLUSTER_VERSION_2
    }

    /// Returns whether a shard's voter is away or returning. Its peers then carry its reads and send its
    /// files, and the load that the nodes report does not last, so no copy starts for load.
    fn is_outage_in_progress(self) -> bool {
        let observations = self.observations;
        let is_returning = |group: &Group, voter: NodeId| match observations.is_live(voter) {
            true => {
                !observations.is_serving(group, voter)
                    && observations.nodes[&voter].uptime < MAX_RETURN_DURATION
            }
            false => !self.is_dead(voter),
        };
        (self.state.list_active_shard_groups())
            .any(|group| group.voters.iter().any(|&voter| is_returning(group, voter)))
    }

    fn is_dead(self, node_id: NodeId) -> bool {
        self.observations
            .is_unreachable_for(node_id, self.replace_delay)
    }

    fn is_draining(self, node_id: NodeId) -> bool {
        self.state.nodes[&node_id].is_draining
    }
}

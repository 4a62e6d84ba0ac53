//! A model of a cluster that executes plans, one for each simulated second.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::CollectionSpec;
use raftvec_replication::{GroupId, NodeId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use uuid::Uuid;

use crate::catalog::{CATALOG_GROUP_ID, CatalogState, Command, Group, NodeRecord};
use crate::encoding::Protobuf;
use crate::planner::*;
use crate::size_meter::TableSummary;

pub const REPLACE_DELAY_S: u64 = 20;

pub struct ModelCluster {
    pub state: CatalogState,
    pub random: StdRng,
    /// Probability that an attempt to change voters finishes.
    pub change_probability: f64,
    pub started_move_count: usize,
    pub full_node_id: Option<NodeId>,
    pub shard_size_mib: u64,
    pub memory_capacity_mib: u64,
    pub free_disk_mib: u64,
    pub digests: BTreeMap<NodeId, Vec<(u64, u64)>>,
    /// Raft's voters, the leader first, for each group whose voters or leader have changed.
    pub raft_voters: BTreeMap<GroupId, Vec<NodeId>>,
    /// The reference cores that each shard's reads take.
    pub demands: BTreeMap<GroupId, f64>,
    /// Each measurement is wrong by up to this share.
    pub noise: f64,
    /// Its replicas do not serve.
    pub recovering_node_id: Option<NodeId>,
    /// Lets groups differ from their replication factor.
    pub is_resizing: bool,
    /// Nodes that are not listed have speed 1.
    pub speeds: BTreeMap<NodeId, f64>,
    /// Overrides `shard_size_mib`.
    pub sizes_mib: BTreeMap<GroupId, u64>,
    pub resident_mib: BTreeMap<GroupId, u64>,
    pub backfill_mib: BTreeMap<GroupId, u64>,
    pub groups_with_tenant_move: BTreeSet<GroupId>,
    pub times_since_low_memory: BTreeMap<NodeId, Duration>,
    pub tables: BTreeMap<GroupId, TableSummary>,
    pub planned_moves: Vec<PlannedMove>,
    pub load: Arc<LoadHistory>,
    raft_read_replicas: BTreeMap<GroupId, BTreeSet<NodeId>>,
    arrival_times_s: BTreeMap<(GroupId, NodeId), u64>,
    time_s: u64,
    stop_times_s: BTreeMap<NodeId, u64>,
}

fn create_node(node_index: u64, rack_index: u64) -> NodeRecord {
    NodeRecord {
        name: format!("n{node_index}"),
        rack: format!("r{rack_index}"),
        ..NodeRecord::default()
    }
}

impl ModelCluster {
    pub fn new(rack_count: u64, nodes_per_rack: u64, seed: u64) -> Self {
        let nodes = (0..rack_count * nodes_per_rack)
            .map(|index| create_node(index + 1, index / nodes_per_rack));
        Self {
            state: plan_cluster(nodes, raftvec_api::MAX_CLUSTER_VERSION).unwrap(),
            random: StdRng::seed_from_u64(seed),
            change_probability: 0.4,
            started_move_count: 0,
            full_node_id: None,
            shard_size_mib: 0,
            memory_capacity_mib: 0,
            free_disk_mib: 0,
            digests: BTreeMap::new(),
            raft_voters: BTreeMap::new(),
            demands: BTreeMap::new(),
            noise: 0.0,
            recovering_node_id: None,
            is_resizing: false,
            speeds: BTreeMap::new(),
            sizes_mib: BTreeMap::new(),
            resident_mib: BTreeMap::new(),
            backfill_mib: BTreeMap::new(),
            groups_with_tenant_move: BTreeSet::new(),
            times_since_low_memory: BTreeMap::new(),
            tables: BTreeMap::new(),
            planned_moves: Vec::new(),
            load: Arc::default(),
            raft_read_replicas: BTreeMap::new(),
            arrival_times_s: BTreeMap::new(),
            time_s: 100,
            stop_times_s: BTreeMap::new(),
        }
    }

    pub fn apply_command(&mut self, command: Command) {
        if let Some(state) = self.state.apply_command(command).unwrap() {
            self.state = state;
        }
    }

    pub fn add_node(&mut self, rack_index: u64) {
        let node = create_node(self.state.next_node_id, rack_index);
        self.apply_command(Command::RegisterNode {
            node,
            previous: None,
        });
    }

    pub fn create_collection(&mut self, shard_count: u32, replication_factor: u32) {
        let uuid = Uuid::from_u128(self.state.version.into());
        let shard_voters = place_shards(
            &self.state,
            |node_id| self.is_running(node_id),
            shard_count,
            replication_factor,
        )
        .unwrap();
        let spec = CollectionSpec {
            name: uuid.to_string(),
            shard_count,
            replication_factor,
            ..CollectionSpec::default()
        };
        self.apply_command(Command::CreateCollection {
            uuid,
            spec: Protobuf(spec),
            shard_voters,
        });
        self.apply_command(Command::ActivateCollection(uuid));
    }

    pub fn is_running(&self, node_id: NodeId) -> bool {
        !self.stop_times_s.contains_key(&node_id)
    }

    pub fn stop_nodes(&mut self, node_ids: impl IntoIterator<Item = NodeId>) {
        for node_id in node_ids {
            self.stop_times_s.entry(node_id).or_insert(self.time_s);
        }
    }

    pub fn start_nodes(&mut self, node_ids: impl IntoIterator<Item = NodeId>) {
        for node_id in node_ids {
            self.stop_times_s.remove(&node_id);
        }
    }

    pub fn get_first_shard(&self) -> Group {
        self.state.list_shard_groups().next().unwrap().clone()
    }

    pub fn get_raft_voters<'a>(&'a self, group: &'a Group) -> &'a [NodeId] {
        self.raft_voters.get(&group.id).unwrap_or(&group.voters)
    }

    fn create_replica_report(&self, group: &Group, node_id: NodeId) -> ReplicaReport {
        let voters = self.get_raft_voters(group);
        let mut running = voters.iter().filter(|&&voter| self.is_running(voter));
        let is_serving = running.clone().count() > voters.len() / 2;
        ReplicaReport {
            is_serving: is_serving
                && self.recovering_node_id != Some(node_id)
                && (!group.read_replicas.contains_key(&node_id)
                    || self.list_raft_read_replicas(group).contains(&node_id)),
            size_mib: self
                .sizes_mib
                .get(&group.id)
                .copied()
                .unwrap_or(self.shard_size_mib),
            leadership: (is_serving && running.next() == Some(&node_id)).then(|| Leadership {
                voters: voters.iter().copied().collect(),
                ..Leadership::default()
            }),
            digests: self
                .digests
                .get(&node_id)
                .filter(|_| group.id != 0)
                .cloned()
                .unwrap_or_default(),
        }
    }

    fn list_raft_read_replicas(&self, group: &Group) -> Vec<NodeId> {
        let node_ids = self.raft_read_replicas.get(&group.id);
        node_ids.into_iter().flatten().copied().collect()
    }

    pub fn observe_nodes(&self) -> Observations {
        let mut reports = BTreeMap::<NodeId, NodeReport>::new();
        for group in self.state.list_groups() {
            for node_id in group.list_members() {
                let report = reports.entry(node_id).or_default();
                report
                    .replicas
                    .insert(group.id, self.create_replica_report(group, node_id));
                if let Some(&resident_mib) = self.resident_mib.get(&group.id) {
                    let replicas = &mut report.extension.replicas;
                    replicas.entry(group.id).or_default().resident_mib = Some(resident_mib);
                }
                if let Some(&backfill_mib) = self.backfill_mib.get(&group.id) {
                    let replicas = &mut report.extension.replicas;
                    replicas.entry(group.id).or_default().backfill_mib = backfill_mib;
                }
                if self.groups_with_tenant_move.contains(&group.id) {
                    let replica = report.extension.replicas.entry(group.id).or_default();
                    replica.has_tenant_move = self.get_raft_voters(group)[0] == node_id;
                }
                let read_replica_ids = self.list_raft_read_replicas(group);
                if !read_replica_ids.is_empty() {
                    report
                        .extension
                        .replicas
                        .entry(group.id)
                        .or_default()
                        .read_replica_ids = read_replica_ids;
                }
            }
        }
        let observe_node = |&node_id: &NodeId| {
            let stop_time_s = self.stop_times_s.get(&node_id);
            let observation = NodeObservation {
                heartbeat_age: stop_time_s.map_or(Duration::ZERO, |stop| {
                    Duration::from_secs(self.time_s - stop).max(HEARTBEAT_TIMEOUT)
                }),
                uptime: Duration::from_secs(self.time_s),
                time_since_full: (self.full_node_id == Some(node_id)).then_some(Duration::ZERO),
                time_since_low_memory: self.times_since_low_memory.get(&node_id).copied(),
                report: Some(Arc::new(NodeReport {
                    memory_capacity_mib: self.memory_capacity_mib,
                    free_disk_mib: self.free_disk_mib,
                    ..reports.remove(&node_id).unwrap_or_default()
                })),
            };
            (node_id, observation)
        };
        let mut observations = Observations::new(
            self.state.nodes.keys().map(observe_node).collect(),
            self.load.clone(),
        );
        let arrivals = self.arrival_times_s.iter();
        let arrivals =
            arrivals.filter(|&(_, time_s)| self.time_s - time_s < SETTLING_TIME.as_secs());
        observations
            .recent_arrivals
            .extend(arrivals.map(|(key, _)| key));
        observations
    }

    pub fn create_plan(&self) -> Plan {
        let replace_delay = Duration::from_secs(REPLACE_DELAY_S);
        Planner {
            state: &self.state,
            observations: &self.observe_nodes(),
            replace_delay,
        }
        .create_plan()
    }

    /// Executes one plan, checks the invariants, and returns whether the plan was empty.
    pub fn execute_plan(&mut self) -> bool {
        self.time_s += 1;
        self.measure_load();
        let plan = self.create_plan();
        let is_empty = plan == Plan::default();
        self.planned_moves.extend(plan.moves);
        for command in plan.commands {
            if let Command::UpdateGroup { expected, updated } = &command
                && expected.pending_move.is_none()
                && let Some(target) = updated.get_move_target()
            {
                assert!(
                    self.is_running(target) && !self.state.nodes[&target].is_draining,
                    "{updated:?}"
                );
                self.arrival_times_s
                    .insert((updated.id, target), self.time_s);
                self.started_move_count += usize::from(updated.id != 0);
            }
            self.apply_command(command);
        }
        plan.tasks
            .into_iter()
            .for_each(|task| self.execute_task(task));
        self.check_invariants();
        is_empty
    }

    fn execute_task(&mut self, task: Task) {
        let group = self
            .state
            .list_groups()
            .find(|group| group.id == task.group_id)
            .unwrap();
        let current = self.get_raft_voters(group).to_vec();
        let (mut voters, leader) = match task.instruction {
            Instruction::ChangeVoters(voters) => {
                self.raft_read_replicas.remove(&task.group_id);
                (Vec::from_iter(voters), task.node_id)
            }
            Instruction::ChangeMembers {
                voters,
                read_replicas,
            } => {
                assert!(voters.is_disjoint(&read_replicas));
                self.raft_read_replicas.insert(task.group_id, read_replicas);
                (Vec::from_iter(voters), task.node_id)
            }
            Instruction::TransferLeadership(target) => (current.clone(), target),
            Instruction::Rebuild { .. } => return,
        };
        let can_finish = voters
            .iter()
            .all(|&voter| current.contains(&voter) || self.is_running(voter));
        if can_finish && self.random.random_bool(self.change_probability) {
            voters.sort_by_key(|&voter| voter != leader);
            self.raft_voters.insert(task.group_id, voters);
            let is_response_lost = self.random.random_bool(0.2);
            if let Some(command) = task.on_success.filter(|_| !is_response_lost) {
                self.apply_command(command);
            }
        }
    }

    fn check_invariants(&self) {
        for group in self.state.list_groups() {
            let members: BTreeSet<_> = group.list_members().collect();
            assert_eq!(
                members.len(),
                group.list_members().count(),
                "duplicate member in {group:?}"
            );
            let raft_voters = self.get_raft_voters(group);
            assert!(
                raft_voters.iter().all(|voter| members.contains(voter)),
                "{group:?} omits a voter of {raft_voters:?}"
            );
        }
        for record in self.state.collections.values() {
            let expected = record.spec.0.replication_factor as usize;
            assert!(
                self.is_resizing
                    || record
                        .shards
                        .iter()
                        .all(|group| group.voters.len() == expected)
            );
        }
    }

    pub fn run_for(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.execute_plan();
        }
    }

    pub fn run_until_idle(&mut self) {
        self.run_for(REPLACE_DELAY_S);
        assert!(
            (0..3_000).any(|_| self.execute_plan()),
            "no convergence: {:?}",
            self.create_plan()
        );
    }

    pub fn count_racks(&self, group: &Group) -> usize {
        group
            .voters
            .iter()
            .map(|voter| &self.state.nodes[voter].rack)
            .collect::<BTreeSet<_>>()
            .len()
    }

    fn is_usable(&self, node_id: NodeId) -> bool {
        self.is_running(node_id) && !self.state.nodes[&node_id].is_draining
    }

    /// Returns the range, over the usable nodes, of the number of shards that satisfy `predicate`.
    fn compute_range(&self, predicate: impl Fn(&Group, NodeId) -> bool) -> usize {
        let usable_ids = self
            .state
            .nodes
            .keys()
            .filter(|&&node_id| self.is_usable(node_id));
        let counts = usable_ids.map(|&node_id| {
            self.state
                .list_shard_groups()
                .filter(|group| predicate(group, node_id))
                .count()
        });
        counts.clone().max().unwrap() - counts.min().unwrap()
    }

    pub fn compute_load_range(&self) -> usize {
        self.compute_range(Group::has_member)
    }

    pub fn compute_leader_range(&self) -> usize {
        self.compute_range(|group, node_id| self.get_raft_voters(group)[0] == node_id)
    }

    pub fn assert_fully_repaired(&self) {
        for group in self.state.list_groups() {
            assert_eq!(group.pending_move, None);
            assert!(
                group.voters.iter().all(|&voter| self.is_usable(voter)),
                "{group:?}"
            );
            let racks: BTreeSet<_> = self.state.nodes.values().map(|node| &node.rack).collect();
            let expected_count = match group.id {
                CATALOG_GROUP_ID => group.voters.len().min(racks.len()),
                _ => group.voters.len(),
            };
            assert_eq!(self.count_racks(group), expected_count, "{group:?}");
        }
    }
}

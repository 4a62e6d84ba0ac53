//! The incidents that end a run. Each starts from a healthy group, and clients continue meanwhile.

use std::collections::BTreeSet;
use std::ops::Range;

use raftvec_replication::{MAX_CLUSTER_VERSION, NodeId, Replica, ReplicaPhase};
use rand::RngExt;

use crate::cluster::Cluster;
use crate::node::{Node, WHOLE_DISK};
use crate::operator::{Command, Operator, force_rejoin};
use crate::plan::choose_value;
use crate::runner::Run;
use crate::{CrashKind, Damage};

/// A poll that was lost during the faults can cause a demotion up to this much later.
const LATE_DEMOTION_MS: u64 = 1_500;
/// Longer than two polling rounds that each wait for an unreachable node.
const POLL_TIMEOUT_MS: u64 = 4_000;

impl Run<'_> {
    pub(crate) fn run_incident(&mut self) -> Option<()> {
        self.repair_cluster()?;
        let voters = self.list_shuffled_voters();
        let event = match (self.cluster.rng.random_range(0..5), &voters[..]) {
            (0, &[voter]) => {
                self.restore_former_single_voter(voter)?;
                "former_single_voters_restored"
            }
            (0, [replaced, others @ ..]) if others.len() >= 2 => {
                self.return_replaced_machine(*replaced, others, false)?;
                let environment = &self.cluster.environment;
                if voters.len() == 3
                    && environment.has_arbiter
                    && environment.cluster_version == MAX_CLUSTER_VERSION
                {
                    self.start_all_nodes();
                    self.repair_cluster()?;
                    self.return_replaced_machine(*replaced, others, true)?;
                }
                "replaced_machines_returned"
            }
            (1, _) => {
                self.recover_from_power_loss(&voters)?;
                "statements_after_a_power_loss"
            }
            _ => {
                self.override_after_disk_losses()?;
                "overrides_after_disk_losses"
            }
        };
        self.start_all_nodes();
        self.set_catalog_down(false);
        self.wait_for_new_write()?;
        self.cluster
            .environment
            .history
            .lock()
            .count_events(event, 1);
        Some(())
    }

    /// Starts the lost nodes, and replaces the disk that may be corrupt.
    pub(crate) fn repair_cluster(&mut self) -> Option<()> {
        self.cluster
            .nodes
            .iter()
            .for_each(Node::cancel_scheduled_crash);
        self.start_all_nodes();
        self.wait_for_new_write()?;
        self.operator = Operator::Absent;
        if let Some(node_id) = self.injector.get_corrupt_node() {
            self.wipe_disk(node_id);
        }
        self.wait_for_recovery(self.get_time_ms() + LATE_DEMOTION_MS)?;
        self.run_until(self.get_time_ms(), |cluster| {
            let mut statuses = cluster.nodes.iter().filter_map(Node::get_status);
            statuses.all(|status| status.demoted_voter.is_none())
        })
    }

    /// The group grows or moves. Then the voter starts from an earlier disk, without the catalog.
    fn restore_former_single_voter(&mut self, voter: NodeId) -> Option<()> {
        let old_placement = self.cluster.environment.placement.lock().clone();
        self.cluster.get_node(voter).back_up_disk();
        self.change_voters()?;
        self.set_catalog_down(true);
        let update_time_ms = self.get_time_ms() + self.cluster.rng.random_range(0..2000);
        let node = self.cluster.get_node(voter);
        node.roll_back_disk(CrashKind::PowerLoss);
        node.restore_placement(old_placement);
        node.freeze_placement_until(update_time_ms);
        self.run_for(0..3000)
    }

    /// The first machine returns with its marker, beside voters that lack the latest writes. If
    /// `is_lagging_demoted`, the replacement has never polled them.
    fn return_replaced_machine(
        &mut self,
        replaced: NodeId,
        others: &[NodeId],
        is_lagging_demoted: bool,
    ) -> Option<()> {
        let (lagging, current) = others.split_at(others.len() / 2);
        if is_lagging_demoted {
            self.stop_nodes(lagging, CrashKind::Kill);
            self.run_until(self.get_time_ms(), |cluster| {
                let mut statuses = cluster.nodes.iter().filter_map(Node::get_status);
                statuses.any(|status| status.is_leader && status.demoted_voter.is_some())
            })?;
            self.wait_for_new_write()?;
            self.run_for(500..1000)?;
        }
        let is_empty = self.cluster.rng.random();
        let machine = self.cluster.get_node(replaced).replace_machine(is_empty);
        self.wait_for_new_write()?;
        self.stop_nodes(lagging, CrashKind::Kill);
        self.wait_for_new_write()?;
        self.stop_nodes(current, CrashKind::Kill);
        self.cluster.get_node(replaced).return_machine(machine);
        if is_lagging_demoted {
            // A request that is still in transit would reveal the replacement.
            self.run_for(0..500)?;
        }
        self.start_nodes(lagging);
        self.run_for(0..3000)
    }

    /// Every voter loses power, and a minority does not return. Nor may the catalog.
    fn recover_from_power_loss(&mut self, voters: &[NodeId]) -> Option<()> {
        let is_catalog_down = self.cluster.rng.random();
        self.set_catalog_down(is_catalog_down);
        self.stop_nodes(voters, CrashKind::TornPowerLoss);
        self.start_nodes(&voters[(voters.len() - 1) / 2..]);
        self.run_for(0..1000)?;
        self.repeat_command(Command::Recover);
        self.wait_for_new_write()?;
        self.operator = Operator::Absent;
        Some(())
    }

    /// Any number of voters lose data, and others lag or stay down. The backups may predate changes
    /// of the voters.
    fn override_after_disk_losses(&mut self) -> Option<()> {
        for node_index in 0..self.cluster.nodes.len() {
            self.cluster.nodes[node_index].back_up_disk();
            self.run_for(0..100)?;
        }
        let change_count = choose_value(&mut self.cluster.rng, &[0, 0, 0, 1, 2, 4]);
        let list_voters = |run: &Self| run.cluster.environment.placement.lock().voters.clone();
        let mut restorable_voters = list_voters(self);
        for _ in 0..change_count {
            self.change_voters()?;
            restorable_voters = &restorable_voters & &list_voters(self);
        }
        self.damage_voters(&restorable_voters)?;
        self.run_for(0..2000)?;
        self.run_until(self.get_time_ms(), have_replicas_loaded)?;
        let epochs = list_override_epochs(&self.cluster);
        let mut statuses = self.cluster.nodes.iter().filter_map(Node::get_status);
        let has_log = statuses.any(|status| !status.voters.is_empty());
        let forced = force_rejoin(&mut self.cluster, None);
        if self.cluster.rng.random() {
            self.interrupt_catch_up(&forced, &epochs)?;
        }
        self.repeat_command(Command::ForceRejoin);
        if change_count == 0 && has_log {
            return self.wait_for_new_write();
        }
        // An empty group needs every voter's reply, and so may a log from before a change of the voters.
        self.run_for(0..3000)
    }

    /// Leaves a majority of the voters running. Only the markers of `restorable_voters` reveal a
    /// rollback, because the other replicas were created after their backups.
    fn damage_voters(&mut self, restorable_voters: &BTreeSet<NodeId>) -> Option<()> {
        let voters = self.list_shuffled_voters();
        let minority_size = (voters.len() - 1) / 2;
        let lagging_count = self.cluster.rng.random_range(0..=minority_size);
        // Without the catalog, no lagging voter is demoted.
        let is_catalog_down = self.cluster.rng.random();
        self.set_catalog_down(is_catalog_down);
        self.stop_nodes(&voters[..lagging_count], CrashKind::Kill);
        self.wait_for_new_write()?;
        self.set_catalog_down(false);
        for &node_id in &voters[lagging_count..] {
            match self.cluster.rng.random_range(0..7) {
                0 => {}
                1 => self
                    .cluster
                    .get_node(node_id)
                    .crash_process(CrashKind::Kill),
                2 => self
                    .cluster
                    .get_node(node_id)
                    .crash_process(CrashKind::PowerLoss),
                3 | 4 if restorable_voters.contains(&node_id) => self
                    .cluster
                    .get_node(node_id)
                    .roll_back_disk(CrashKind::Kill),
                _ => self.wipe_disk(node_id),
            }
        }
        let stopped_count = self.cluster.rng.random_range(0..=minority_size);
        let voters = self.list_shuffled_voters();
        self.stop_nodes(&voters[..stopped_count], CrashKind::Kill);
        self.start_nodes(&voters[stopped_count..]);
        Some(())
    }

    /// Once the override has been applied, stops the replica with the most entries for a while, and
    /// starts the nodes that the override gave up.
    fn interrupt_catch_up(&mut self, forced: &[NodeId], epochs: &[Option<u64>]) -> Option<()> {
        let is_applied = |cluster: &Cluster| {
            let new_epochs = list_override_epochs(cluster);
            let mut indexes = forced.iter().map(|&node_id| node_id as usize - 1);
            indexes.all(|index| new_epochs[index] > epochs[index])
        };
        let start_ms = self.get_time_ms();
        self.run_until(start_ms, |cluster| {
            is_applied(cluster) || cluster.environment.get_time_ms() > start_ms + POLL_TIMEOUT_MS
        })?;
        if !is_applied(&self.cluster) {
            return Some(());
        }
        self.run_for(0..50)?;
        let nodes = self.cluster.nodes.iter();
        let node_id = nodes.max_by_key(|node| node.get_held_length())?.id;
        self.start_all_nodes();
        self.stop_nodes(&[node_id], CrashKind::Kill);
        self.run_for(0..3000)?;
        self.start_nodes(&[node_id]);
        self.run_until(self.get_time_ms(), have_replicas_loaded)
    }

    fn change_voters(&mut self) -> Option<()> {
        let cluster = &mut self.cluster;
        let mut placement = cluster.environment.placement.lock();
        placement.start_change(cluster.nodes.len(), &mut cluster.rng);
        drop(placement);
        self.wait_for_new_write()?;
        self.run_until(self.get_time_ms(), |cluster| {
            let placement = cluster.environment.placement.lock().clone();
            let is_deleted = |node: &Node| node.get_status().is_none();
            (cluster.nodes.iter()).all(|node| placement.has_replica(node.id) || is_deleted(node))
        })?;
        self.wait_for_new_write()
    }

    pub(crate) fn repeat_command(&mut self, command: Command) {
        let interval_ms = choose_value(&mut self.cluster.rng, &[10, 100, 2000]);
        self.operator = Operator::Repeat {
            command,
            interval_ms,
        };
    }

    pub(crate) fn run_for(&mut self, duration_range_ms: Range<u64>) -> Option<()> {
        let end_ms = self.get_time_ms() + self.cluster.rng.random_range(duration_range_ms);
        self.run_until(end_ms, |cluster| {
            cluster.environment.get_time_ms() >= end_ms
        })
    }

    pub(crate) fn wipe_disk(&mut self, node_id: NodeId) {
        self.cluster
            .get_node(node_id)
            .damage_disk(Damage::Wipe(WHOLE_DISK));
    }

    fn set_catalog_down(&self, is_down: bool) {
        self.cluster.environment.placement.lock().is_catalog_down = is_down;
    }

    pub(crate) fn start_all_nodes(&mut self) {
        self.start_nodes(&Vec::from_iter(1..=self.cluster.nodes.len() as NodeId));
    }
}

/// The real command is refused until each running node has opened its replica.
pub(crate) fn have_replicas_loaded(cluster: &Cluster) -> bool {
    let placement = cluster.environment.placement.lock().clone();
    let nodes = cluster.nodes.iter();
    nodes
        .filter(|node| placement.has_replica(node.id) && !node.is_lost())
        .all(|node| {
            node.get_status().is_some_and(|status| {
                status.phase != ReplicaPhase::LoadingSnapshot || status.waiting_for.is_some()
            })
        })
}

fn list_override_epochs(cluster: &Cluster) -> Vec<Option<u64>> {
    let nodes = cluster.nodes.iter();
    nodes
        .map(|node| node.access_replica(Replica::get_override_epoch))
        .collect()
}

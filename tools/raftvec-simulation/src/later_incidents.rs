//! Replacements and overrides in turn, each with ordinary faults that could revive what it has ended.

use raftvec_replication::{NodeId, Replica};
use rand::RngExt;

use crate::incidents::have_replicas_loaded;
use crate::node::{Node, WHOLE_DISK};
use crate::operator::{Command, Operator, force_rejoin};
use crate::plan::choose_value;
use crate::runner::Run;
use crate::{CrashKind, Damage, Storage};

const INCIDENT_COUNT: usize = 3;

impl Run<'_> {
    pub(crate) fn run_later_incidents(&mut self) -> Option<()> {
        for _ in 0..INCIDENT_COUNT {
            self.repair_cluster()?;
            let voters = self.list_shuffled_voters();
            if voters.len() < 3 {
                return Some(());
            }
            let event = if self.cluster.rng.random_ratio(1, 3) {
                self.replace_machine_beside_full_disks(&voters)?;
                "replacements_beside_full_disks"
            } else {
                self.damage_disk_after_override(&voters)?;
                "disks_damaged_after_an_override"
            };
            self.run_for(0..3000)?;
            self.start_all_nodes();
            self.wait_for_new_write()?;
            let history = &self.cluster.environment.history;
            history.lock().count_events(event, 1);
        }
        Some(())
    }

    /// A minority cannot store the replacement's incarnation. It restarts beside the first machine.
    fn replace_machine_beside_full_disks(&mut self, voters: &[NodeId]) -> Option<()> {
        let (&replaced, others) = voters.split_first()?;
        let full = &others[..others.len() / 2];
        for &node_id in full {
            self.cluster.get_node(node_id).set_free_space(0);
        }
        self.run_for(0..1000)?;
        let is_empty = self.cluster.rng.random();
        let machine = self.cluster.get_node(replaced).replace_machine(is_empty);
        // The replacement may depend on a vote that a full disk cannot store.
        let end_ms = self.get_time_ms() + 5000;
        self.run_until(end_ms, |cluster| {
            let node = &cluster.nodes[replaced as usize - 1];
            node.access_replica(Replica::is_serving) == Some(true)
                || cluster.environment.get_time_ms() >= end_ms
        })?;
        self.run_for(0..1000)?;
        self.stop_nodes(voters, CrashKind::Kill);
        for &node_id in full {
            self.cluster.get_node(node_id).set_free_space(u64::MAX);
        }
        // A request that is still in transit would reveal the replacement.
        self.run_for(0..500)?;
        self.cluster.get_node(replaced).return_machine(machine);
        self.start_nodes(&voters[..=full.len()]);
        Some(())
    }

    /// An override continues from a lagging minority and empty disks. The missing minority returns
    /// while one of those replicas has a damaged disk, and the others are down.
    fn damage_disk_after_override(&mut self, voters: &[NodeId]) -> Option<()> {
        let minority_size = (voters.len() - 1) / 2;
        let (missing, resumed) = voters.split_at(minority_size);
        let (lagging, emptied) = resumed.split_at(minority_size);
        self.save_snapshots()?;
        self.save_snapshots()?;
        self.stop_nodes(lagging, CrashKind::Kill);
        self.run_for(0..3000)?;
        self.save_snapshots()?;
        self.stop_nodes(missing, CrashKind::Kill);
        emptied.iter().for_each(|&node_id| self.wipe_disk(node_id));
        self.start_nodes(lagging);
        self.run_for(1000..2000)?;
        self.run_until(self.get_time_ms(), have_replicas_loaded)?;
        force_rejoin(&mut self.cluster, None);
        self.repeat_command(Command::ForceRejoin);
        self.wait_for_new_write()?;
        self.operator = Operator::Absent;
        self.run_for(0..3000)?;

        let damaged = choose_value(&mut self.cluster.rng, resumed);
        let parts = choose_value(&mut self.cluster.rng, &[WHOLE_DISK, &[Storage::Snapshots]]);
        self.stop_nodes(resumed, CrashKind::Kill);
        let node = self.cluster.get_node(damaged);
        node.damage_disk(Damage::Wipe(parts));
        self.run_for(0..500)?;
        self.start_nodes(&[damaged]);
        self.start_nodes(missing);
        Some(())
    }

    fn save_snapshots(&mut self) -> Option<()> {
        self.wait_for_new_write()?;
        self.cluster.nodes.iter().for_each(Node::save_snapshot);
        self.run_for(100..500)
    }
}

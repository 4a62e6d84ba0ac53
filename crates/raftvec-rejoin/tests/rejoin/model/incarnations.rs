//! How incarnations reach the replicas: in headers, with entries, and through the catalog.

use raftvec_rejoin::{DiskState, IncarnationCheck, NodeId};

use super::node::Role;
use super::state::GroupState;
use super::{Scenario, Weakening};

impl GroupState {
    /// Returns whether Raft may get a request from `source` to `target`.
    pub fn deliver_header(&mut self, scenario: &Scenario, source: usize, target: usize) -> bool {
        if !scenario.has_incarnations() || source == target {
            return true;
        }
        let header = self.nodes[source]
            .incarnations
            .create_header(target as NodeId);
        let check = self.nodes[target]
            .incarnations
            .merge_header(source as NodeId, header);
        self.apply_check(scenario, target, check)
    }

    pub fn relay_incarnations(&mut self, scenario: &Scenario, leader: usize, target: usize) {
        if scenario.is_weakened(Weakening::OmitRelayedIncarnations) {
            return;
        }
        let leader = &self.nodes[leader];
        let membership = &scenario.stages[usize::from(leader.get_stage().unwrap())];
        let relayed = leader
            .incarnations
            .list_relayed(membership, target as NodeId);
        self.nodes[target]
            .incarnations
            .merge_relayed(target as NodeId, &relayed);
    }

    pub fn read_demotion_epoch(&mut self, scenario: &Scenario, node_index: usize) {
        let node = &mut self.nodes[node_index];
        if node.read_demotion_epoch(scenario, self.epoch)
            && !scenario.is_weakened(Weakening::OmitCatalogIncarnations)
        {
            let recorded = &mut self.incarnations[node_index];
            *recorded = (node.incarnations.get_own() as u8).max(*recorded);
        }
    }

    /// Returns whether the node, if it relies on a revocation, may send a request of Raft.
    pub fn merge_catalog_incarnations(&mut self, scenario: &Scenario, node_index: usize) -> bool {
        let node = &mut self.nodes[node_index];
        let stage = &scenario.stages[usize::from(node.get_stage().unwrap())];
        if self.epoch == 0 || stage.demotion.is_none() {
            return true;
        }
        let recorded = Vec::from_iter((0..).zip(self.incarnations.map(u64::from)));
        let check = node
            .incarnations
            .merge_relayed(node_index as NodeId, &recorded);
        self.apply_check(scenario, node_index, check)
    }

    fn apply_check(
        &mut self,
        scenario: &Scenario,
        node_index: usize,
        check: IncarnationCheck,
    ) -> bool {
        let node = &mut self.nodes[node_index];
        if check.is_receiver_replaced && node.role != Role::Stopped {
            node.disk_state = DiskState::DataLost;
            node.restart_process(scenario, node_index);
        }
        !check.is_sender_replaced && !check.is_receiver_replaced
    }
}

//! What the replication layer does for the override: epochs, copies and new configurations.

use std::sync::Arc;

use raftvec_rejoin::{NodeId, WaitReason};

use super::actions::Event;
use super::node::{Entry, Role};
use super::state::GroupState;
use super::{Scenario, Weakening};

pub const TERMS_PER_EPOCH: u8 = 8;

impl GroupState {
    pub fn apply_override(&mut self, scenario: &Scenario, node_index: usize, silent_peer: usize) {
        self.override_count += 1;
        let is_responder = |&index: &usize| {
            index == node_index || (index != silent_peer && !scenario.lost_nodes.contains(&index))
        };
        let responders = Vec::from_iter((0..self.nodes.len()).filter(is_responder));
        if self.is_override_redundant(scenario, node_index, &responders) {
            return;
        }
        let held_counts = responders.iter().map(|&index| {
            let synced_count = self.nodes[index].get_synced_log().len();
            self.count_committed(index).min(synced_count)
        });
        let retained_count = held_counts.max().unwrap();
        let node = &mut self.nodes[node_index];
        if node.role != Role::Stopped {
            node.restart_process(scenario, node_index);
        }
        let Some(recovery) = node.recovery.as_mut().map(Arc::make_mut) else {
            return;
        };
        recovery.rejoin.force();
        let last_stage = scenario.stages.len() as u8 - 1;
        let lost_nodes = scenario.lost_nodes.iter();
        let former_holders = lost_nodes.filter(|&&index| !scenario.is_member(last_stage, index));
        let former_holders = former_holders.map(|&index| index as NodeId).collect();
        recovery.rejoin.set_former_holders(former_holders);
        self.poll_twice(scenario, node_index, silent_peer);
        // An override that has expired may lose nothing.
        if self.is_forced(node_index) {
            self.committed.truncate(retained_count);
            // Nor may a leader commit such an entry later, by acknowledgements that it already has.
            for (index, node) in self.nodes.iter_mut().enumerate() {
                let held_length = match responders.contains(&index) {
                    true => node.get_synced_log().len() as u8,
                    false => 0,
                };
                if let Role::Leader { matched_lengths } = &mut node.role {
                    *matched_lengths = matched_lengths.map(|length| length.min(held_length));
                }
            }
        }
    }

    fn is_override_redundant(
        &self,
        scenario: &Scenario,
        node_index: usize,
        responders: &[usize],
    ) -> bool {
        let node = &self.nodes[node_index];
        let peers = responders.iter().filter(|&&index| index != node_index);
        let replies = peers.map(|&index| {
            let peer = &self.nodes[index];
            let reply = peer.create_report(scenario).into_reply(peer.has_lost_log);
            (index as NodeId, reply)
        });
        let (local, replies) = (node.create_report(scenario), replies.collect());
        node.role != Role::Stopped
            && (node.recovery.as_ref())
                .is_some_and(|recovery| recovery.rejoin.is_override_redundant(&local, &replies))
    }

    fn is_forced(&self, node_index: usize) -> bool {
        let recovery = self.nodes[node_index].recovery.as_ref();
        recovery.is_some_and(|recovery| recovery.rejoin.is_forced())
    }

    /// Acts on the result of a poll that began while Raft was stopped.
    pub fn finish_forced_poll(&mut self, scenario: &Scenario, node_index: usize) {
        if !self.is_forced(node_index) {
            return;
        }
        let node = &mut self.nodes[node_index];
        if node.role != Role::Stopped {
            return self.start_override_epoch(scenario, node_index);
        }
        match node.recovery.as_ref().unwrap().rejoin.get_wait_reason() {
            Some(WaitReason::ObsoleteVoters(_)) => node.has_obsolete_voters = true,
            Some(WaitReason::NonVoterLog(donor, (term, _))) => {
                let nodes = self.nodes.get_disjoint_mut([node_index, donor as usize]);
                let [node, donor] = nodes.unwrap();
                if donor.role != Role::Stopped {
                    node.log = donor.log.clone();
                    node.committed_stage = node.get_stage();
                    node.save_vote(term.max(node.term), Role::Stopped);
                }
            }
            _ => {}
        }
    }

    fn start_override_epoch(&mut self, scenario: &Scenario, node_index: usize) {
        if !scenario.is_weakened(Weakening::OmitOverrideEpoch) {
            self.override_epoch += 1;
            let node = &mut self.nodes[node_index];
            node.save_vote(self.override_epoch * TERMS_PER_EPOCH, node.role);
        }
    }

    pub fn replace_voters(&mut self, scenario: &Scenario, node_index: usize) {
        self.start_override_epoch(scenario, node_index);
        let node = &mut self.nodes[node_index];
        let term = match scenario.weakening {
            Some(Weakening::ReplaceVotersInNewEpoch) => node.term,
            _ => node.log.last().unwrap().term | (TERMS_PER_EPOCH / 2),
        };
        node.log.push(Entry {
            term,
            stage: scenario.stages.len() as u8 - 1,
            rollback_count: 0,
        });
        node.has_obsolete_voters = false;
    }

    /// A refused candidate learns the voter's term. Within an epoch, campaigns reach it anyway.
    pub fn adopt_override_epoch(&mut self, candidate: usize, voter: usize) {
        let Ok([candidate, voter]) = self.nodes.get_disjoint_mut([candidate, voter]) else {
            return;
        };
        if voter.role != Role::Stopped
            && voter.term / TERMS_PER_EPOCH > candidate.term / TERMS_PER_EPOCH
        {
            candidate.save_vote(voter.term, Role::Follower);
        }
    }

    /// Returns whether one more command, which every node that is not lost answers, allows an election.
    pub fn is_leader_electable_after_override(&self, scenario: &Scenario) -> bool {
        if scenario.max_overrides == 0 {
            return false;
        }
        let mut state = self.clone();
        let is_running = |node_index: &usize| !scenario.lost_nodes.contains(node_index);
        // In the later passes, the replicas see what the others have appended or can send.
        for pass in 0..4 {
            for node_index in (0..self.nodes.len()).filter(is_running) {
                let (node, silent_peer) = (&state.nodes[node_index], node_index);
                let event = match pass {
                    _ if node.recovery.is_none() => continue,
                    _ if node.has_obsolete_voters => Event::ReplaceVoters,
                    _ if pass == 0 || !state.is_forced(node_index) => {
                        Event::Override { silent_peer }
                    }
                    _ => Event::PollTwice { silent_peer },
                };
                // The terms do not matter here, and must stay within their type.
                state.override_epoch = self.override_epoch;
                state.apply_action(scenario, (node_index, event));
            }
        }
        state.is_leader_electable(scenario)
    }
}

//! The state of the whole group and its transitions.

use std::sync::Arc;

use arrayvec::ArrayVec;
use raftvec_rejoin::DiskState;

use super::actions::{Action, Event};
use super::node::{Entry, Log, MAX_NODES, Node, Role};
use super::{Scenario, Weakening};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct GroupState {
    pub nodes: ArrayVec<Node, MAX_NODES>,
    /// The sender, its term and its log.
    pub delayed_append: Option<(usize, u8, Log)>,
    /// Every entry ever committed, with the term in which it was.
    pub committed: Log<(Entry, u8)>,
    /// One bit for each term in which an election was won.
    pub won_terms: u128,
    pub has_term_with_two_leaders: bool,
    /// The last override epoch that any node has started. It stands for the clock.
    pub override_epoch: u8,
    pub override_count: u8,
    pub damaged_node: Option<usize>,
    /// The catalog's demotion epoch.
    pub epoch: u8,
    /// The incarnations that the catalog has recorded.
    pub incarnations: [u8; MAX_NODES],
    pub proposal_count: u8,
    pub rollback_count: u8,
    pub reboot_count: u8,
}

impl GroupState {
    pub fn new(scenario: &Scenario) -> Self {
        let mut state = Self::default();
        for node_index in 0..scenario.count_nodes() {
            let mut node = Node::new(!scenario.is_bootstrap && scenario.is_member(0, node_index));
            node.restart_process(scenario, node_index);
            state.nodes.push(node);
        }
        if let Some(leader) = scenario.initial_leader {
            state.apply_action(scenario, (leader, Event::Campaign));
            for peer in 0..state.nodes.len() {
                state.apply_action(scenario, (leader, Event::RequestVote { peer }));
            }
        }
        for &action in &scenario.prefix {
            state.apply_action(scenario, action);
        }
        state
    }

    pub fn apply_action(&mut self, scenario: &Scenario, (node_index, event): Action) {
        if let Event::RequestVote { peer } | Event::Replicate { peer, .. } = event
            && !(self.merge_catalog_incarnations(scenario, node_index)
                && self.deliver_header(scenario, node_index, peer))
        {
            return;
        }
        let node = &mut self.nodes[node_index];
        match event {
            Event::Campaign => {
                let votes = std::array::from_fn(|index| index == node_index);
                node.save_vote(node.term + 1, Role::Candidate { votes });
            }
            Event::RequestVote { peer } => {
                self.request_vote(node_index, peer);
                self.adopt_override_epoch(node_index, peer);
            }
            Event::Propose { stage } => {
                node.log.push(Entry {
                    term: node.term,
                    stage,
                    rollback_count: self.rollback_count * u8::from(scenario.needs_barrier_entry()),
                });
                node.unsynced_count += 1;
                self.proposal_count += 1;
            }
            Event::SyncLog => node.unsynced_count = 0,
            Event::Replicate { peer, length } => {
                let log = node.log.clone();
                self.relay_incarnations(scenario, node_index, peer);
                if self.replicate_entries(node_index, peer, &log[..length])
                    && !scenario.is_weakened(Weakening::OmitResponseHeader)
                {
                    self.deliver_header(scenario, peer, node_index);
                }
            }
            Event::DelayAppend => {
                self.delayed_append = Some((node_index, node.term, node.log.clone()))
            }
            Event::ReceiveDelayedAppend => {
                let (_, term, log) = self.delayed_append.as_ref().unwrap();
                node.accept_entries(*term, log, None);
            }
            Event::SaveSnapshot => {
                let length = self.count_committed(node_index) as u8;
                let node = &mut self.nodes[node_index];
                node.snapshot_length = length;
                node.unsynced_count = node
                    .unsynced_count
                    .min(node.log.len() as u8 - node.snapshot_length);
            }
            Event::SendSnapshot { peer, donor } => self.send_snapshot(node_index, peer, donor),
            Event::Poll { peer } => {
                let silent_nodes = [&scenario.lost_nodes[..], &scenario.unpolled_nodes].concat();
                self.poll_peer(scenario, node_index, peer, &silent_nodes);
            }
            Event::PollTwice { silent_peer } => {
                if scenario.is_weakened(Weakening::RepeatOverride) && node.role != Role::Stopped {
                    node.force_rejoin();
                }
                self.poll_twice(scenario, node_index, silent_peer);
            }
            Event::Force { silent_peer } => {
                node.force_rejoin();
                self.poll_twice(scenario, node_index, silent_peer);
            }
            Event::Override { silent_peer } => {
                self.apply_override(scenario, node_index, silent_peer)
            }
            Event::ReplaceVoters => self.replace_voters(scenario, node_index),
            Event::PollWithStatement { silent_peer } => {
                let config = scenario.create_rejoin_config(node_index, 0);
                let mut statement_config = config.clone();
                statement_config.are_disks_confirmed_not_restored = true;
                node.set_rejoin_config(statement_config);
                self.poll_twice(scenario, node_index, silent_peer);
                self.nodes[node_index].set_rejoin_config(config);
            }
            Event::ReadPlacement => node.read_placement(scenario, node_index),
            Event::ReturnMachine => {
                *node = Arc::unwrap_or_clone(node.replaced_machine.take().unwrap());
                node.restart_process(scenario, node_index);
            }
            Event::ReadDemotionEpoch => self.read_demotion_epoch(scenario, node_index),
            Event::RevokeDemotion => self.epoch += 1,
            Event::FetchSnapshot { donor } => self.fetch_snapshot(node_index, donor),
            Event::KillProcess => node.restart_process(scenario, node_index),
            Event::Readmit { stage } => {
                *node = Node {
                    readmission_stage: Some(stage),
                    ..Node::new(false)
                };
                node.restart_process(scenario, node_index);
            }
            Event::Reboot => {
                if node.disk_state == DiskState::Confirmed {
                    node.disk_state = DiskState::Unconfirmed;
                }
                node.restart_process(scenario, node_index);
                self.reboot_count += 1;
            }
            Event::RollBack { length, disk_state } => {
                node.replaced_machine = scenario.has_machine_return.then(|| Arc::new(node.clone()));
                (node.stored_floor, node.is_restored) = (None, scenario.has_statement);
                node.has_lost_log = false;
                node.truncate_log(length);
                node.term = node.log.last().map_or(0, |entry| entry.term);
                // Accepting an entry stores its leader's vote first.
                node.has_voted = node.term > 0;
                node.disk_state = disk_state;
                node.restart_process(scenario, node_index);
                self.damaged_node = Some(node_index);
                self.rollback_count += 1;
            }
        }
        self.check_quorums(scenario, node_index);
        // Confirming later would only restrict a node for longer, so it adds no behavior.
        self.nodes
            .iter_mut()
            .for_each(Node::confirm_if_floor_reached);
        if self
            .damaged_node
            .is_some_and(|index| self.is_serving(scenario, index))
        {
            self.damaged_node = None;
        }
    }

    /// Returns whether the replica has recovered, after which another disk may be damaged.
    fn is_serving(&self, scenario: &Scenario, node_index: usize) -> bool {
        let node = &self.nodes[node_index];
        let mut applied = node.log.iter().take(self.count_committed(node_index));
        node.recovery.is_none()
            && (!scenario.needs_barrier_entry()
                || applied.any(|entry| entry.rollback_count == self.rollback_count))
    }

    pub fn count_committed(&self, node_index: usize) -> usize {
        let pairs = self.nodes[node_index].log.iter().zip(&self.committed);
        pairs
            .take_while(|(entry, committed)| **entry == committed.0)
            .count()
    }

    fn fetch_snapshot(&mut self, node_index: usize, donor: usize) {
        let length = self.count_committed(donor);
        if length > self.count_committed(node_index)
            && self.nodes[node_index].role == Role::Follower
        {
            let snapshot: Log = self.nodes[donor].log[..length].iter().copied().collect();
            let Entry { term, stage, .. } = snapshot[length - 1];
            let node = &mut self.nodes[node_index];
            node.accept_entries(term.max(node.term), &snapshot, Some(stage));
        }
    }

    fn request_vote(&mut self, node_index: usize, peer: usize) {
        let Ok([candidate, voter]) = self.nodes.get_disjoint_mut([node_index, peer]) else {
            return;
        };
        if (voter.term, voter.has_voted) < (candidate.term, true) && voter.may_vote_for(candidate) {
            voter.save_vote(candidate.term, Role::Follower);
            if let Role::Candidate { votes } = &mut candidate.role {
                votes[peer] = true;
            }
        }
    }

    fn replicate_entries(&mut self, node_index: usize, peer: usize, log: &[Entry]) -> bool {
        let [leader, follower] = self.nodes.get_disjoint_mut([node_index, peer]).unwrap();
        let is_accepted = follower.accept_entries(leader.term, log, leader.committed_stage);
        if is_accepted && let Role::Leader { matched_lengths } = &mut leader.role {
            matched_lengths[peer] = matched_lengths[peer].max(log.len() as u8);
        }
        is_accepted
    }

    fn send_snapshot(&mut self, node_index: usize, peer: usize, donor: usize) {
        let mut snapshot = self.nodes[donor].log.clone();
        snapshot.truncate(self.nodes[donor].snapshot_length.into());
        let is_from_later_term = snapshot
            .iter()
            .any(|entry| entry.term > self.nodes[node_index].term);
        if !is_from_later_term && self.replicate_entries(node_index, peer, &snapshot) {
            self.nodes[peer].snapshot_length = snapshot.len() as u8;
        }
    }

    pub fn poll_twice(&mut self, scenario: &Scenario, node_index: usize, silent_peer: usize) {
        let was_stopped = self.nodes[node_index].role == Role::Stopped;
        for _ in 0..2 {
            self.read_demotion_epoch(scenario, node_index);
            self.poll_round(scenario, node_index, silent_peer);
        }
        if was_stopped && scenario.max_overrides > 0 {
            self.finish_forced_poll(scenario, node_index);
        }
        self.nodes[node_index].finish_empty_round(scenario);
    }

    fn poll_round(&mut self, scenario: &Scenario, node_index: usize, silent_peer: usize) {
        let silent_nodes = [
            &scenario.lost_nodes[..],
            &scenario.unpolled_nodes,
            &[silent_peer],
        ]
        .concat();
        let targets = self.nodes[node_index].list_pending_targets(scenario);
        for peer in targets
            .into_iter()
            .filter(|peer| !silent_nodes.contains(peer))
        {
            self.poll_peer(scenario, node_index, peer, &silent_nodes);
            let recovery = self.nodes[node_index].recovery.as_ref();
            if recovery.is_none_or(|recovery| recovery.replies.is_empty()) {
                return;
            }
        }
    }

    pub fn poll_peer(
        &mut self,
        scenario: &Scenario,
        node_index: usize,
        peer: usize,
        silent_nodes: &[usize],
    ) {
        self.deliver_header(scenario, node_index, peer);
        self.deliver_header(scenario, peer, node_index);
        let report = self.nodes[peer].create_report(scenario);
        let report = report.into_reply(self.nodes[peer].has_lost_log);
        self.nodes[node_index].receive_reply(scenario, peer, report, silent_nodes);
    }

    /// Lets the node win its election and commit entries, as far as its quorums allow.
    fn check_quorums(&mut self, scenario: &Scenario, node_index: usize) {
        let node = &mut self.nodes[node_index];
        let Some(stage) = node.get_stage() else {
            return;
        };
        if let Role::Candidate { votes } = node.role
            && scenario.is_quorum(stage, |index| votes[index])
        {
            node.role = Role::Leader {
                matched_lengths: [0; MAX_NODES],
            };
            self.has_term_with_two_leaders |= self.won_terms & (1 << node.term) != 0;
            self.won_terms |= 1 << node.term;
        }
        let Role::Leader {
            mut matched_lengths,
        } = node.role
        else {
            return;
        };
        matched_lengths[node_index] = node.get_synced_log().len() as u8;
        let is_committed = |&index: &usize| {
            node.log[index].term == node.term
                && scenario.is_quorum(stage, |peer| usize::from(matched_lengths[peer]) > index)
        };
        if let Some(index) = (0..node.log.len()).rfind(is_committed) {
            node.committed_stage = node.committed_stage.max(Some(node.log[index].stage));
            let entries = node.log[..=index].iter().skip(self.committed.len());
            self.committed
                .extend(entries.map(|&entry| (entry, node.term)));
        }
    }
}

//! The actions that are enabled in a state.

use raftvec_rejoin::DiskState;

use super::node::{Entry, Role};
use super::overrides::TERMS_PER_EPOCH;
use super::state::GroupState;
use super::{Scenario, Weakening};

/// The index of the acting node, and what it does.
pub type Action = (usize, Event);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Campaign,
    RequestVote {
        peer: usize,
    },
    Propose {
        stage: u8,
    },
    SyncLog,
    Replicate {
        peer: usize,
        length: usize,
    },
    DelayAppend,
    ReceiveDelayedAppend,
    SaveSnapshot,
    SendSnapshot {
        peer: usize,
        donor: usize,
    },
    Poll {
        peer: usize,
    },
    /// Polls every target except `silent_peer`, which may be the acting node.
    PollTwice {
        silent_peer: usize,
    },
    /// `PollTwice` under the operator's statement that no disk is old.
    PollWithStatement {
        silent_peer: usize,
    },
    /// `PollTwice` under the override. Only a prefix has it.
    Force {
        silent_peer: usize,
    },
    /// The override at any moment. It gives up the committed entries that no responder has synced.
    Override {
        silent_peer: usize,
    },
    /// Appends the placement's voters to an obsolete log.
    ReplaceVoters,
    ReadPlacement,
    /// Undoes the rollback, together with the marker.
    ReturnMachine,
    ReadDemotionEpoch,
    RevokeDemotion,
    /// Installs the committed part of the donor's log.
    FetchSnapshot {
        donor: usize,
    },
    KillProcess,
    Reboot,
    /// Replaces a removed replica by an empty one.
    Readmit {
        stage: u8,
    },
    /// Replaces the disk by one with `length` entries and no later vote.
    RollBack {
        length: usize,
        disk_state: DiskState,
    },
}

impl GroupState {
    pub fn list_actions(&self, scenario: &Scenario, actions: &mut Vec<Action>) {
        if scenario.has_revocation && self.epoch == 0 {
            actions.push((0, Event::RevokeDemotion));
        }
        for (node_index, node) in self.nodes.iter().enumerate() {
            let mut add_event = |event| {
                let is_lost = |index| scenario.lost_nodes.contains(&index);
                let is_enabled = match event {
                    Event::Poll { peer } => {
                        !is_lost(peer) && !scenario.unpolled_nodes.contains(&peer)
                    }
                    Event::RequestVote { peer }
                    | Event::Replicate { peer, .. }
                    | Event::SendSnapshot { peer, .. } => {
                        self.may_count(scenario, node_index, peer)
                    }
                    _ => true,
                };
                if is_enabled && !is_lost(node_index) {
                    actions.push((node_index, event));
                }
            };
            if node.has_obsolete_voters {
                add_event(Event::ReplaceVoters);
                add_event(Event::KillProcess);
                continue;
            }
            if node.recovery.is_some() && self.override_count < scenario.max_overrides {
                (0..self.nodes.len())
                    .for_each(|silent_peer| add_event(Event::Override { silent_peer }));
            }
            match node.role {
                Role::Leader { .. } => {
                    self.list_leader_events(scenario, node_index, &mut add_event)
                }
                Role::Candidate { .. } => (0..self.nodes.len())
                    .filter(|&peer| scenario.is_voter(node.get_stage().unwrap(), peer))
                    .for_each(|peer| add_event(Event::RequestVote { peer })),
                Role::Follower | Role::Stopped => {}
            }
            if node.term % TERMS_PER_EPOCH < scenario.max_term
                && scenario
                    .candidate_node
                    .is_none_or(|index| index == node_index)
                && node.may_campaign(scenario, node_index)
            {
                add_event(Event::Campaign);
            }
            if scenario.has_snapshots {
                add_event(Event::SaveSnapshot);
            }
            if self
                .delayed_append
                .as_ref()
                .is_some_and(|(sender, ..)| *sender != node_index)
            {
                add_event(Event::ReceiveDelayedAppend);
            }
            // Each restart of a rejoin has a new incarnation, so the search would not end.
            if (node.recovery.is_some() && !scenario.has_incarnations()) || node.unsynced_count > 0
            {
                add_event(Event::KillProcess);
            }
            if scenario.has_statement && node.recovery.is_some() && !node.is_restored {
                (0..self.nodes.len())
                    .for_each(|silent_peer| add_event(Event::PollWithStatement { silent_peer }));
            }
            if scenario.has_placement_read {
                add_event(Event::ReadPlacement);
            }
            if node.replaced_machine.is_some() {
                add_event(Event::ReturnMachine);
            }
            if node.recovery.is_some() && !scenario.has_atomic_polls {
                add_event(Event::ReadDemotionEpoch);
            }
            if scenario.has_repair {
                (0..self.nodes.len()).for_each(|donor| add_event(Event::FetchSnapshot { donor }));
            }
            for peer in node.list_pending_targets(scenario) {
                add_event(match scenario.has_atomic_polls {
                    true => Event::PollTwice { silent_peer: peer },
                    false => Event::Poll { peer },
                });
            }
            if scenario.has_atomic_polls {
                add_event(Event::PollTwice {
                    silent_peer: node_index,
                });
            }
            self.list_fault_events(scenario, node_index, &mut add_event);
        }
    }

    pub fn may_count(&self, scenario: &Scenario, source: usize, target: usize) -> bool {
        let stage = self.nodes[source].get_stage().unwrap();
        !scenario.lost_nodes.contains(&target)
            && scenario.may_count(stage, source, target, self.epoch)
    }

    fn list_leader_events(
        &self,
        scenario: &Scenario,
        node_index: usize,
        add_event: &mut impl FnMut(Event),
    ) {
        let node = &self.nodes[node_index];
        let stage = node.get_stage().unwrap();
        add_event(Event::SyncLog);
        if scenario.has_delayed_append && self.delayed_append.is_none() {
            add_event(Event::DelayAppend);
        }
        if self.proposal_count < scenario.max_proposals {
            add_event(Event::Propose { stage });
            if node.committed_stage == Some(stage)
                && usize::from(stage) + 1 < scenario.stages.len()
                && scenario.may_change_demotion(stage + 1, node_index)
                && (scenario.is_voter(stage + 1, node_index)
                    || scenario.is_weakened(Weakening::LeaderRemovesItself))
            {
                add_event(Event::Propose { stage: stage + 1 });
                // A revoked demotion is removed in one step.
                let next_demotion = scenario.stages[usize::from(stage) + 1].demotion;
                if self.epoch > 0 && next_demotion.is_some_and(|demotion| demotion.is_ending) {
                    add_event(Event::Propose { stage: stage + 2 });
                }
            }
        }
        for peer in (0..self.nodes.len())
            .filter(|&peer| peer != node_index && scenario.is_member(stage, peer))
        {
            (1..=node.log.len()).for_each(|length| add_event(Event::Replicate { peer, length }));
            (0..self.nodes.len())
                .filter(|&donor| {
                    self.nodes[donor].snapshot_length > self.nodes[peer].snapshot_length
                })
                .for_each(|donor| add_event(Event::SendSnapshot { peer, donor }));
        }
    }

    fn list_fault_events(
        &self,
        scenario: &Scenario,
        node_index: usize,
        add_event: &mut impl FnMut(Event),
    ) {
        let is_selected =
            |selection: Option<usize>| selection.is_none_or(|index| index == node_index);
        if scenario.has_readmission
            && self.nodes[node_index].readmission_stage.is_none()
            && let Some(&(Entry { stage, .. }, _)) = self.committed.last()
            && !scenario.is_member(stage, node_index)
        {
            add_event(Event::Readmit { stage });
        }
        if self.reboot_count < scenario.max_reboots && is_selected(scenario.reboot_node) {
            add_event(Event::Reboot);
        }
        if self.rollback_count < scenario.max_rollbacks
            && is_selected(scenario.rollback_node)
            && (scenario.has_concurrent_disk_loss || is_selected(self.damaged_node))
        {
            // A rollback together with a reboot leaves no marker that could reveal it.
            let disk_states: &[_] = match scenario.weakening {
                Some(Weakening::TrustOldDisk) => &[DiskState::Confirmed],
                _ => &[DiskState::Unconfirmed, DiskState::DataLost],
            };
            let max_length = match scenario.has_concurrent_disk_loss {
                true => 0,
                false => self.nodes[node_index].log.len(),
            };
            for length in 0..=max_length {
                disk_states
                    .iter()
                    .for_each(|&disk_state| add_event(Event::RollBack { length, disk_state }));
            }
        }
    }
}

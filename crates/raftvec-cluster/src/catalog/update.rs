//! Brings a node's copy of the catalog up to date with the commands that it lacks.
//!
//! The state grows with the cluster and every node has a copy, so sending it whole after each
//! change would cost the leader a number of bytes that is quadratic in the node count.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftvec_transport::encode_message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{CatalogState, Command};

/// A copy that is older by more versions receives the whole state.
const MAX_RETAINED_VERSION_COUNT: usize = 1_024;

#[derive(Serialize, Deserialize)]
pub(crate) enum CatalogUpdate {
    State(Arc<CatalogState>),
    Delta {
        /// One command for each later version.
        commands: Vec<Command>,
        /// Of the resulting state. If the catalog's log loses entries, two different states can
        /// have the same version.
        digest: u64,
    },
}

impl CatalogUpdate {
    /// Returns `None` if the update was created for another state than `base`.
    pub fn apply_to(self, base: &CatalogState) -> Option<Arc<CatalogState>> {
        let (commands, digest) = match self {
            Self::State(state) => return Some(state),
            Self::Delta { commands, digest } => (commands, digest),
        };
        let mut state = base.clone();
        for command in commands {
            state.execute_command(command).ok()?;
            state = state.increment_version();
        }
        (compute_digest(&state) == digest).then(|| Arc::new(state))
    }
}

fn compute_digest(state: &CatalogState) -> u64 {
    xxh3_64(&encode_message(state))
}

struct Change {
    /// Absent if the state came from a snapshot or an import.
    command: Option<Command>,
    digest: u64,
}

/// The most recent changes of one catalog replica, by resulting version.
#[derive(Default)]
pub(super) struct ChangeHistory(BTreeMap<u64, Change>);

impl ChangeHistory {
    pub fn record_change(&mut self, command: Option<Command>, result: &CatalogState) {
        let change = Change {
            command: command.filter(|command| !matches!(command, Command::Import(_))),
            digest: compute_digest(result),
        };
        self.0.insert(result.version, change);
        if self.0.len() > MAX_RETAINED_VERSION_COUNT {
            self.0.pop_first();
        }
    }

    pub fn create_update(&self, base_version: u64, target: Arc<CatalogState>) -> CatalogUpdate {
        self.create_delta(base_version, target.version)
            .unwrap_or(CatalogUpdate::State(target))
    }

    fn create_delta(&self, base_version: u64, target_version: u64) -> Option<CatalogUpdate> {
        let get_next_command = |version| self.0.get(&(version + 1))?.command.clone();
        Some(CatalogUpdate::Delta {
            commands: (base_version..target_version)
                .map(get_next_command)
                .collect::<Option<_>>()?,
            digest: self.0.get(&target_version)?.digest,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::NodeRecord;

    /// Returns each state of a catalog that has changed `change_count` times.
    fn record_changes(change_count: usize) -> (ChangeHistory, Vec<Arc<CatalogState>>) {
        let nodes = (1..=2).map(|node_id| (node_id, NodeRecord::default()));
        let mut states = vec![Arc::new(CatalogState::new(nodes.collect(), vec![1]))];
        let mut history = ChangeHistory::default();
        for index in 0..change_count {
            let command = Command::SetDraining {
                node_id: 2,
                is_draining: index % 2 == 0,
            };
            let next = states[index]
                .apply_command(command.clone())
                .unwrap()
                .unwrap();
            history.record_change(Some(command), &next);
            states.push(Arc::new(next));
        }
        (history, states)
    }

    #[test]
    fn every_older_copy_reaches_the_target_and_only_recent_ones_get_a_delta() {
        let (history, states) = record_changes(MAX_RETAINED_VERSION_COUNT + 2);
        let target = states.last().unwrap();
        for (index, base) in states.iter().enumerate() {
            let update = history.create_update(base.version, target.clone());
            assert_eq!(matches!(update, CatalogUpdate::Delta { .. }), index >= 2);
            assert_eq!(update.apply_to(base).as_ref(), Some(target));
        }
    }

    #[test]
    fn delta_does_not_apply_to_another_state_of_the_same_version() {
        let (history, states) = record_changes(2);
        let mut base = Arc::unwrap_or_clone(states[1].clone());
        base.next_group_id += 1;
        let update = history.create_update(base.version, states[2].clone());
        assert_eq!(update.apply_to(&base), None);
    }
}

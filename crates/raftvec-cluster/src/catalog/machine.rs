//! The catalog as a replicated state machine.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_api::{ApplyError, Error, MAX_CLUSTER_VERSION, Result};
use raftvec_replication::{Replica, SnapshotWriter, StateMachine};
use raftvec_snapshot::{Manifest, Repository, SnapshotContents};
use raftvec_transport::{decode_message, encode_message};

use super::update::ChangeHistory;
use super::{CatalogState, CatalogUpdate, Command};
use crate::encoding::encode_result;

/// Holds no state until the first [`Command::Import`].
#[derive(Default)]
pub(crate) struct CatalogMachine {
    state: ArcSwapOption<CatalogState>,
    history: Mutex<ChangeHistory>,
}

impl CatalogMachine {
    pub fn get_state(&self) -> Option<Arc<CatalogState>> {
        self.state.load_full()
    }

    /// Returns what a copy of `base_version` needs to become `target`, a state of this machine.
    pub fn create_update(&self, base_version: u64, target: Arc<CatalogState>) -> CatalogUpdate {
        self.history.lock().create_update(base_version, target)
    }

    fn publish_state(&self, command: Option<Command>, state: CatalogState) {
        self.history.lock().record_change(command, &state);
        self.state.store(Some(Arc::new(state)));
    }

    fn apply_command(&self, command: Command) -> Result<()> {
        let next = match (self.get_state(), command.clone()) {
            (Some(state), command) => state.apply_command(command)?,
            (None, Command::Import(state)) => Some(Arc::unwrap_or_clone(state).increment_version()),
            (None, _) => return Err(Error::unavailable("the catalog is not initialized")),
        };
        if let Some(next) = next {
            self.publish_state(Some(command), next);
        }
        Ok(())
    }
}

fn decode_command(log_index: u64, entry: &[u8]) -> Result<Command, ApplyError> {
    let reason = match decode_message(entry) {
        Ok(Command::RaiseClusterVersion { version, .. }) if version > MAX_CLUSTER_VERSION => {
            format!("cluster version {version} exceeds the supported {MAX_CLUSTER_VERSION}")
        }
        Ok(command) => return Ok(command),
        Err(error) => error.to_string(),
    };
    Err(ApplyError::from_unsupported_format(log_index, reason))
}

impl StateMachine for CatalogMachine {
    fn apply(&self, entries: &[(u64, Option<Bytes>)]) -> Result<Vec<Bytes>, ApplyError> {
        entries
            .iter()
            .map(|(log_index, entry)| match entry {
                Some(entry) => Ok(encode_result(
                    self.apply_command(decode_command(*log_index, entry)?),
                )),
                None => Ok(Bytes::new()),
            })
            .collect()
    }

    fn capture_snapshot(&self) -> Box<dyn SnapshotWriter> {
        let state = self.get_state();
        Box::new(move |_: &Repository| {
            let contents = SnapshotContents {
                state: encode_message(&state),
                files: Vec::new(),
            };
            Ok((contents, Vec::new()))
        })
    }

    fn restore(&self, _: &Repository, manifest: &Manifest) -> raftvec_snapshot::Result<()> {
        let state = decode_message(&manifest.contents.state).map_err(|error| {
            raftvec_snapshot::Error::UnsupportedContent {
                path: format!("catalog snapshot {}", manifest.last_applied_index).into(),
                reason: error.to_string(),
            }
        })?;
        if let Some(state) = state {
            self.publish_state(None, state);
        }
        Ok(())
    }

    fn reset(&self) {
        self.state.store(None);
        *self.history.lock() = ChangeHistory::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::NodeRecord;

    #[test]
    fn catalog_stops_at_an_unknown_command_or_cluster_version() {
        let state = CatalogState::new([(1, NodeRecord::default())].into(), vec![1]);
        let import = encode_message(&Command::Import(Arc::new(state)));
        let raise = Command::RaiseClusterVersion {
            version: MAX_CLUSTER_VERSION + 1,
            node_ids: vec![1],
        };
        for command in [encode_message(&u32::MAX), encode_message(&raise)] {
            let machine = CatalogMachine::default();
            let entries = [(0, Some(import.clone())), (1, Some(command))];
            assert_eq!(machine.apply(&entries).unwrap_err().log_index, 1);
            assert_eq!(machine.get_state().unwrap().version, 2);
        }
    }
}

#[derive(Clone)]
pub(crate) struct CatalogReplica {
    pub replica: Replica,
    pub machine: Arc<CatalogMachine>,
}

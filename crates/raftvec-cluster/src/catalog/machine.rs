//! The catalog as a replicated state machine.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use raftvec_api::{Error, Result};
use raftvec_replication::{SnapshotWriter, StateMachine};
use raftvec_snapshot::{Manifest, Repository, SnapshotContents};
use raftvec_transport::{decode_message, encode_message};

use super::{CatalogState, Command};
use crate::encoding::encode_result;

/// Holds no state until the first [`Command::Import`].
#[derive(Default)]
pub(crate) struct CatalogMachine {
    state: ArcSwapOption<CatalogState>,
}

impl CatalogMachine {
    pub fn get_state(&self) -> Option<Arc<CatalogState>> {
        self.state.load_full()
    }

    fn apply_entry(&self, entry: &[u8]) -> Result<()> {
        let command = decode_message(entry)
            .map_err(|error| Error::invalid_argument(format!("catalog command: {error}")))?;
        let next = match (self.get_state(), command) {
            (Some(state), command) => state.apply_command(command)?,
            (None, Command::Import(state)) => Some(Arc::unwrap_or_clone(state).increment_version()),
            (None, _) => return Err(Error::unavailable("the catalog is not initialized")),
        };
        if let Some(next) = next {
            self.state.store(Some(Arc::new(next)));
        }
        Ok(())
    }
}

impl StateMachine for CatalogMachine {
    fn apply(&self, entries: &[(u64, Option<Bytes>)]) -> Vec<Bytes> {
        entries
            .iter()
            .map(|(_, entry)| match entry {
                Some(entry) => encode_result(self.apply_entry(entry)),
                None => Bytes::new(),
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
            raftvec_snapshot::Error::Damaged {
                path: format!("catalog snapshot {}", manifest.last_applied_index).into(),
                reason: error.to_string(),
            }
        })?;
        self.state.store(state);
        Ok(())
    }

    fn reset(&self) {
        self.state.store(None);
    }
}

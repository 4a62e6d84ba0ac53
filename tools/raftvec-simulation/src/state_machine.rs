//! A state machine whose state is the list of all applied entries, so that any lost, repeated or
//! reordered entry is visible.

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use raftvec_replication::{ApplyError, NodeId, SnapshotWriter, StateMachine};
use raftvec_snapshot::{FileHandle, Manifest, Repository, SnapshotContents, SnapshotFile};

use crate::ViolationKind;
use crate::history::{NO_WRITE, SharedHistory, WriteId};

/// Full files are identical on all replicas, as a shard's sealed segments are.
const ENTRIES_PER_FILE: usize = 64;

pub(crate) struct RecordingStateMachine {
    node_id: NodeId,
    entries: Mutex<Vec<WriteId>>,
    history: SharedHistory,
}

pub(crate) fn encode_number(number: u64) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}

impl RecordingStateMachine {
    pub fn new(node_id: NodeId, history: SharedHistory) -> Self {
        Self {
            node_id,
            entries: Mutex::default(),
            history,
        }
    }

    pub fn get_length(&self) -> usize {
        self.entries.lock().len()
    }

    /// Checks the state from which the replica answers a client, and returns its length.
    pub fn check_state(&self) -> usize {
        let entries = self.entries.lock();
        self.history.lock().check_state(self.node_id, &entries);
        entries.len()
    }
}

impl StateMachine for RecordingStateMachine {
    fn apply(&self, batch: &[(u64, Option<Bytes>)]) -> std::result::Result<Vec<Bytes>, ApplyError> {
        let mut entries = self.entries.lock();
        let mut history = self.history.lock();
        for (index, command) in batch {
            let (node_id, expected_index) = (self.node_id, entries.len());
            if *index != expected_index as u64 {
                let description =
                    format!("node_id={node_id} applied index={index}, expected {expected_index}");
                history.record_violation(ViolationKind::ApplyOrder, description);
            }
            let write_id = command
                .clone()
                .map_or(NO_WRITE, |mut command| command.get_u64());
            history.check_entry(node_id, expected_index, write_id);
            entries.push(write_id);
        }
        Ok(batch
            .iter()
            .map(|(index, _)| encode_number(*index))
            .collect())
    }

    fn capture_snapshot(&self) -> Box<dyn SnapshotWriter> {
        let entries = self.entries.lock().clone();
        Box::new(move |repository: &Repository| write_snapshot(repository, &entries))
    }

    fn restore(
        &self,
        repository: &Repository,
        manifest: &Manifest,
    ) -> raftvec_snapshot::Result<()> {
        let mut entries = self.entries.lock();
        entries.clear();
        for file in &manifest.contents.files {
            let mut bytes = repository.load_file(&file.file)?.bytes;
            while let Ok(write_id) = bytes.try_get_u64() {
                self.history
                    .lock()
                    .check_entry(self.node_id, entries.len(), write_id);
                entries.push(write_id);
            }
        }
        Ok(())
    }

    fn reset(&self) {
        self.entries.lock().clear();
    }
}

fn write_snapshot(
    repository: &Repository,
    entries: &[WriteId],
) -> raftvec_snapshot::Result<(SnapshotContents, Vec<FileHandle>)> {
    let mut contents = SnapshotContents::default();
    let mut handles = Vec::new();
    for chunk in entries.chunks(ENTRIES_PER_FILE) {
        let bytes: Vec<u8> = chunk
            .iter()
            .flat_map(|write_id| write_id.to_be_bytes())
            .collect();
        let handle = repository.write_file(&[&bytes])?;
        contents.files.push(SnapshotFile {
            file: handle.file_ref(),
            is_derived: false,
        });
        handles.push(handle);
    }
    Ok((contents, handles))
}

//! A state machine that lists its commands, so that a lost or repeated entry is visible.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_replication::{ApplyError, RecoveryWork, SnapshotWriter, StateMachine};
use raftvec_snapshot::{Error, Manifest, Repository, Result, SnapshotContents, SnapshotFile};
use rustix::io::Errno;

/// Like sealed segments, full files are identical in all snapshots of all replicas.
pub const COMMANDS_PER_FILE: usize = 10;

#[derive(Default)]
pub struct CommandList {
    pub commands: Mutex<Vec<Bytes>>,
    /// The number of commands that this process applied from the log.
    pub applied_count: Mutex<usize>,
    /// The log index of each snapshot that this process began to restore.
    pub restored_indexes: Mutex<Vec<u64>>,
    /// Each restore removes the last of these errors and fails with it.
    pub restore_errors: Mutex<Vec<Errno>>,
    /// Derived data that differs between replicas.
    pub index: Mutex<Option<Bytes>>,
    pub recovery_work: Arc<Mutex<RecoveryWork>>,
    pub is_cold: Mutex<bool>,
    /// While a test holds it, nothing is applied.
    pub apply_lock: Arc<tokio::sync::Mutex<()>>,
}

impl StateMachine for CommandList {
    fn apply(
        &self,
        entries: &[(u64, Option<Bytes>)],
    ) -> std::result::Result<Vec<Bytes>, ApplyError> {
        let _guard =
            futures::executor::block_on(tokio::task::unconstrained(self.apply_lock.lock()));
        let commands = entries.iter().filter_map(|(_, command)| command.clone());
        *self.applied_count.lock() += commands.clone().count();
        self.commands.lock().extend(commands);
        entries
            .iter()
            .map(|(index, _)| Ok(index.to_string().into()))
            .collect()
    }

    fn get_command_scope(&self, command: &Bytes) -> Option<u64> {
        str::from_utf8(command.strip_prefix(b"scope ")?)
            .ok()?
            .parse()
            .ok()
    }

    fn capture_snapshot(&self) -> Box<dyn SnapshotWriter> {
        let commands = self.commands.lock().clone();
        let index = self.index.lock().clone();
        let recovery_work = self.recovery_work.clone();
        Box::new(move |repository: &Repository| {
            let mut handles = commands
                .chunks(COMMANDS_PER_FILE)
                .map(|chunk| repository.write_file(&[&postcard::to_stdvec(chunk).unwrap()]))
                .collect::<Result<Vec<_>>>()?;
            let mut files: Vec<_> = handles
                .iter()
                .map(|handle| SnapshotFile {
                    file: handle.file_ref(),
                    is_derived: false,
                })
                .collect();
            if let Some(index) = index {
                let handle = repository.write_file(&[&index])?;
                files.push(SnapshotFile {
                    file: handle.file_ref(),
                    is_derived: true,
                });
                handles.push(handle);
            }
            *recovery_work.lock() = RecoveryWork::default();
            Ok((
                SnapshotContents {
                    state: Bytes::new(),
                    files,
                },
                handles,
            ))
        })
    }

    fn restore(&self, repository: &Repository, manifest: &Manifest) -> Result<()> {
        self.reset();
        self.restored_indexes
            .lock()
            .push(manifest.last_applied_index);
        if let Some(error) = self.restore_errors.lock().pop() {
            return Err(Error::Io {
                path: repository.get_file_path(&manifest.contents.files[0].file),
                source: error.into(),
            });
        }
        for entry in &manifest.contents.files {
            let bytes = repository.load_file(&entry.file).map(|file| file.bytes);
            if entry.is_derived {
                *self.index.lock() = bytes.ok();
            } else {
                let commands: Vec<Bytes> = postcard::from_bytes(&bytes?).unwrap();
                self.commands.lock().extend(commands);
            }
        }
        Ok(())
    }

    fn is_cold(&self) -> bool {
        *self.is_cold.lock()
    }

    fn estimate_recovery_work(&self) -> RecoveryWork {
        *self.recovery_work.lock()
    }

    fn reset(&self) {
        self.commands.lock().clear();
    }
}

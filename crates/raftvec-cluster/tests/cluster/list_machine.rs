//! A shard state machine that appends numbers to a list.

use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_cluster::{ReadTotals, ShardMachine, WriteIdChange};
use raftvec_replication::{ApplyError, ApplyErrorKind, SnapshotWriter, StateMachine};
use raftvec_snapshot::{Manifest, Repository, SnapshotContents, SnapshotFile};
use raftvec_transport::{decode_message, encode_message};

#[derive(Default)]
pub struct ListMachine {
    pub read_totals: Mutex<ReadTotals>,
    pub is_cold: Mutex<bool>,
    /// Makes the next command fail.
    pub next_error_kind: Mutex<Option<ApplyErrorKind>>,
    /// Pairs of log index and value.
    entries: Mutex<Vec<(u64, u64)>>,
}

impl ListMachine {
    pub fn list_values(&self) -> Vec<u64> {
        self.entries
            .lock()
            .iter()
            .map(|&(_, value)| value)
            .collect()
    }

    /// Changes a value outside the log, as a memory error would.
    pub fn corrupt_first_value(&self) {
        self.entries.lock()[0].1 ^= 1 << 40;
    }
}

impl StateMachine for ListMachine {
    fn apply(
        &self,
        entries: &[(u64, Option<Bytes>)],
    ) -> std::result::Result<Vec<Bytes>, ApplyError> {
        for (log_index, entry) in entries {
            let Some(entry) = entry else { continue };
            if let Some(kind) = self.next_error_kind.lock().take() {
                let (log_index, reason) = (*log_index, "injected".to_owned());
                return Err(ApplyError {
                    log_index,
                    kind,
                    reason,
                });
            }
            self.entries
                .lock()
                .push((*log_index, decode_message(entry).unwrap()));
        }
        Ok(vec![Bytes::new(); entries.len()])
    }

    fn capture_snapshot(&self) -> Box<dyn SnapshotWriter> {
        let bytes = encode_message(&*self.entries.lock());
        Box::new(move |repository: &Repository| {
            let handle = repository.write_file(&[&bytes])?;
            let files = vec![SnapshotFile {
                file: handle.file_ref(),
                is_derived: false,
            }];
            Ok((
                SnapshotContents {
                    state: Bytes::new(),
                    files,
                },
                vec![handle],
            ))
        })
    }

    fn restore(
        &self,
        repository: &Repository,
        manifest: &Manifest,
    ) -> raftvec_snapshot::Result<()> {
        let file = repository.load_file(&manifest.contents.files[0].file)?;
        *self.entries.lock() = decode_message(&file.bytes).unwrap();
        Ok(())
    }

    fn reset(&self) {
        self.entries.lock().clear();
    }

    fn get_digests(&self) -> Vec<(u64, u64)> {
        let mut sum = 0;
        let add_entry = |&(index, value): &(u64, u64)| {
            sum += value;
            (index, sum)
        };
        self.entries.lock().iter().map(add_entry).collect()
    }

    fn is_cold(&self) -> bool {
        *self.is_cold.lock()
    }
}

impl ShardMachine for ListMachine {
    fn measure_resident_bytes(&self) -> u64 {
        0
    }

    /// Each command is its own client id.
    fn decode_write_id_change(command: Bytes) -> Option<WriteIdChange> {
        Some(WriteIdChange::from_write((&command, 0), ("", 0)))
    }

    fn get_read_totals(&self) -> ReadTotals {
        *self.read_totals.lock()
    }

    fn list_tenant_read_totals(&self) -> Vec<(String, ReadTotals)> {
        vec![("hot".to_owned(), self.get_read_totals())]
    }

    fn describe_contents(&self) -> raftvec_api::ReplicaStatus {
        raftvec_api::ReplicaStatus {
            item_count: self.entries.lock().len() as u64,
            ..Default::default()
        }
    }
}

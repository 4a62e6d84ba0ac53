//! Allocation of the ids by which a shard recognizes a retried write.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_api::limits::CLIENT_ID_BYTES;
use raftvec_api::{ALLOCATED_ID_PREFIX, WriteId};

/// Numbers the writes to one shard. With one sequence for all shards, a write that waits for an
/// unavailable shard would make every other shard retain the results of all later writes.
pub(crate) struct WriteIdAllocator {
    client_id: Bytes,
    sequences: Mutex<Sequences>,
}

#[derive(Default)]
struct Sequences {
    last: u64,
    outstanding: BTreeSet<u64>,
}

impl WriteIdAllocator {
    pub fn new() -> Self {
        let mut client_id = rand::random::<[u8; CLIENT_ID_BYTES]>();
        client_id[..ALLOCATED_ID_PREFIX.len()].copy_from_slice(&ALLOCATED_ID_PREFIX);
        Self {
            client_id: Bytes::copy_from_slice(&client_id),
            sequences: Mutex::default(),
        }
    }

    pub fn allocate(&self) -> OutstandingWrite<'_> {
        let mut sequences = self.sequences.lock();
        sequences.last += 1;
        let sequence = sequences.last;
        let lowest_outstanding_sequence =
            sequences.outstanding.first().copied().unwrap_or(sequence);
        sequences.outstanding.insert(sequence);
        OutstandingWrite {
            allocator: self,
            id: WriteId {
                client_id: self.client_id.clone(),
                sequence,
                lowest_outstanding_sequence,
                ..WriteId::default()
            },
        }
    }
}

/// Keeps a sequence number outstanding until it is dropped, also by cancellation.
pub(crate) struct OutstandingWrite<'a> {
    allocator: &'a WriteIdAllocator,
    pub id: WriteId,
}

impl Drop for OutstandingWrite<'_> {
    fn drop(&mut self) {
        self.allocator
            .sequences
            .lock()
            .outstanding
            .remove(&self.id.sequence);
    }
}

//! What this crate requires of a shard's state machine.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::Collection;
use raftvec_replication::StateMachine;

use crate::write_id_set::{WriteIdChange, WriteIdSet};

/// The state machine of one shard replica.
pub trait ShardMachine: StateMachine {
    /// Returns a status with only the fields that the state machine knows, such as `item_count`.
    /// It is called on async threads.
    fn describe_contents(&self) -> raftvec_api::ReplicaStatus;

    /// Returns whether the state has yet to recover from the override with `epoch`.
    fn is_override_pending(&self, _epoch: u64) -> bool {
        false
    }

    /// Returns the size of the data that must be in memory, which excludes caches.
    fn measure_resident_bytes(&self) -> u64;

    /// Returns the part of that size which a node with `keeps_payloads_on_disk` leaves on disk.
    fn count_evictable_payload_bytes(&self) -> u64 {
        0
    }

    /// Estimates how much the resident size grows when all backfills finish.
    fn estimate_backfill_bytes(&self) -> u64 {
        0
    }

    /// Returns whether this replica, as the leader, is taking part in a tenant's move.
    fn has_tenant_move(&self) -> bool {
        false
    }

    /// Returns the totals of all reads since the replica was opened, in constant time.
    fn get_read_totals(&self) -> ReadTotals;

    /// Returns the totals of each tenant that had a read recently.
    fn list_tenant_read_totals(&self) -> Vec<(String, ReadTotals)>;

    /// Returns the live items, and the vectors that wait for the index, in constant time.
    fn count_items_and_unindexed_vectors(&self) -> (u64, u64) {
        (0, 0)
    }

    /// Returns the live items of each tenant.
    fn list_tenant_item_counts(&self) -> Vec<(String, u64)> {
        Vec::new()
    }

    /// Returns a log index and the ids of the recent writes through it, from `machine` or the newest
    /// snapshot, whichever is later. It may block.
    fn collect_write_ids(
        _machine: Option<&Self>,
        _repository: &raftvec_snapshot::Repository,
    ) -> raftvec_snapshot::Result<(u64, WriteIdSet)> {
        Ok(Default::default())
    }

    /// Returns how `command` changes those ids. It may block.
    fn decode_write_id_change(_command: bytes::Bytes) -> Option<WriteIdChange> {
        None
    }
}

/// Creates the empty state machine for a collection and a shard index. The collection's
/// `shard_count` and `replication_factor` are never 0.
pub type ShardFactory<S> = Arc<dyn Fn(&Collection, u32) -> Arc<S> + Send + Sync>;

/// Cumulative totals of reads.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ReadTotals {
    /// The CPU time that they took.
    pub cpu_time: Duration,
    /// Their number.
    pub read_count: u64,
}

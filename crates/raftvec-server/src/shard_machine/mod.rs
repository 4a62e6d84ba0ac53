//! Connects a shard's store to the replication and cluster layers, and holds each replica's state
//! outside the store.

pub(crate) mod announced_growth;
pub(crate) mod command_scope;
pub(crate) mod latency_counts;
pub(crate) mod memory_pressure;
pub(crate) mod move_heartbeats;
pub(crate) mod read_usage;
pub(crate) mod restore_reservation;
pub(crate) mod tenant_locks;
pub(crate) mod write_budget;
mod write_id_change;
pub(crate) mod write_pacer;
pub(crate) mod write_pause;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use raftvec_api::{Collection, ReplicaStatus};
use raftvec_cluster::{ReadTotals, WriteIdChange, WriteIdSet};
use raftvec_priority::run_in_background;
use raftvec_replication::{ApplyError, RecoveryWork, SnapshotWriter, StateMachine};
use raftvec_resources::get_background_thread_count;
use raftvec_snapshot::{Manifest, Repository};
use raftvec_store::{RecordedWrites, Shard, ShardConfig};
use raftvec_transfer::FileSource;

use crate::shard_machine::announced_growth::AnnouncedGrowth;
use crate::shard_machine::command_scope::get_command_scope;
use crate::shard_machine::latency_counts::LatencyCounts;
use crate::shard_machine::memory_pressure::{apply_entries, has_memory_for_command};
use crate::shard_machine::move_heartbeats::MoveHeartbeats;
use crate::shard_machine::read_usage::{ReadUsage, Usage};
use crate::shard_machine::restore_reservation::RestoreReservation;
use crate::shard_machine::tenant_locks::TenantLocks;
use crate::shard_machine::write_budget::{
    compute_entry_cost, get_max_write_rate, record_applied_cost,
};
use crate::shard_machine::write_id_change::decode_write_id_change;
use crate::shard_machine::write_pacer::WritePacer;
use crate::shard_machine::write_pause::WritePause;

/// Queries scan this many vectors in under a millisecond, until the background threads have linked
/// them.
const MAX_RELINKED_COUNT: u64 = 100_000;

/// A save that has taken this long no longer waits for queries, so that a replay stays short.
const MAX_SAVE_DEFERRAL: Duration = Duration::from_secs(30);

/// The CPU time of a read outside the store, for its socket, TLS and encoding, on a fast machine.
const READ_OVERHEAD: Duration = Duration::from_micros(50);

/// Returns a shard's files in its collection's continuous backup, if it has one.
pub type SourceFinder = Box<dyn Fn() -> Option<Arc<dyn FileSource>> + Send + Sync>;

pub struct ShardMachine {
    pub shard: Shard,
    pub announced_growth: AnnouncedGrowth,
    pub restore_reservation: RestoreReservation,
    pub write_pause: WritePause,
    pub find_file_source: SourceFinder,
    pub tenant_locks: TenantLocks,
    pub write_pacer: WritePacer,
    /// For the writes of the tenants that moves are copying from the shard.
    pub move_throttle: WritePacer,
    pub move_heartbeats: MoveHeartbeats,
    /// Identifies the replica to the node's write budget.
    write_budget_key: u64,
    pub read_usage: ReadUsage,
    pub read_latency: LatencyCounts,
    pub write_latency: LatencyCounts,
    /// Set from a restore until the index, and the vectors that fit, are in memory, and any graph of an
    /// earlier release is checked.
    pub is_cold: AtomicBool,
}

impl ShardMachine {
    pub fn new(collection: &Collection, shard_index: u32, keeps_payloads_on_disk: bool) -> Self {
        let spec = collection.spec.clone().unwrap_or_default();
        Self {
            shard: Shard::new(ShardConfig {
                keeps_payloads_on_disk,
                ..ShardConfig::new(&collection.uuid, spec, shard_index)
            }),
            announced_growth: AnnouncedGrowth::default(),
            restore_reservation: RestoreReservation::default(),
            write_pause: WritePause::default(),
            find_file_source: Box::new(|| None),
            tenant_locks: TenantLocks::default(),
            write_pacer: WritePacer::default(),
            move_throttle: WritePacer::default(),
            move_heartbeats: MoveHeartbeats::default(),
            write_budget_key: rand::random(),
            read_usage: ReadUsage::default(),
            read_latency: LatencyCounts::default(),
            write_latency: LatencyCounts::default(),
            is_cold: false.into(),
        }
    }
}

impl StateMachine for ShardMachine {
    fn apply(&self, entries: &[(u64, Option<Bytes>)]) -> Result<Vec<Bytes>, ApplyError> {
        self.apply_with_repository(entries, None)
    }

    fn apply_with_repository(
        &self,
        entries: &[(u64, Option<Bytes>)],
        repository: Option<&Repository>,
    ) -> Result<Vec<Bytes>, ApplyError> {
        let results = apply_entries(&self.shard, entries, repository);
        let mut cost = 0;
        for command in entries.iter().flat_map(|(_, command)| command) {
            self.announced_growth.observe_applied_command(command);
            cost += compute_entry_cost(command.len());
        }
        record_applied_cost(self.write_budget_key, cost);
        self.announced_growth.update_reservations(&self.shard);
        results
    }

    fn get_file_source(&self) -> Option<Arc<dyn FileSource>> {
        (self.find_file_source)()
    }

    fn observe_command(&self, command: &Bytes) {
        self.announced_growth.observe_received_command(command);
    }

    fn get_command_scope(&self, command: &Bytes) -> Option<u64> {
        get_command_scope(command)
    }

    fn capture_snapshot(&self) -> Box<dyn SnapshotWriter> {
        let snapshot = self.shard.capture_snapshot();
        Box::new(move |repository: &Repository| {
            run_in_background(MAX_SAVE_DEFERRAL, || snapshot.write(repository))
        })
    }

    fn restore(
        &self,
        repository: &Repository,
        manifest: &Manifest,
    ) -> raftvec_snapshot::Result<()> {
        let result = self.shard.restore(repository, manifest);
        self.is_cold.store(true, Relaxed);
        result.inspect(|()| self.restore_reservation.release_memory())
    }

    fn reset(&self) {
        self.shard.reset();
    }

    fn is_cold(&self) -> bool {
        self.is_cold.load(Relaxed)
    }

    fn estimate_recovery_work(&self) -> RecoveryWork {
        RecoveryWork {
            unsaved_duration: self.shard.estimate_unsaved_link_duration()
                / get_background_thread_count() as u32,
            has_pending_work: self.shard.get_unlinked_count() > 0,
        }
    }

    fn get_appended_bytes(&self) -> u64 {
        self.shard.get_appended_bytes()
    }

    fn get_pending_work_count(&self) -> u64 {
        self.shard.get_index_backlog_count()
    }

    fn get_max_write_rate(&self) -> u64 {
        get_max_write_rate()
    }

    fn get_available_memory_bytes(&self) -> u64 {
        self.announced_growth.get_available_bytes()
    }

    fn has_memory_for_command(&self, command: &Bytes) -> bool {
        has_memory_for_command(command)
    }

    fn can_recompute_lost_files(&self) -> bool {
        self.shard.count_unindexed_vectors() <= MAX_RELINKED_COUNT
    }

    fn get_digests(&self) -> Vec<(u64, u64)> {
        self.shard.get_digests()
    }

    fn get_storage_failure(&self) -> Option<String> {
        self.shard.get_storage_failure()
    }

    fn get_swept_index(&self) -> u64 {
        self.shard.get_purgeable_index()
    }

    fn read_purged_index(&self, manifest: &Manifest) -> u64 {
        raftvec_store::read_purged_index(manifest)
    }
}

fn convert_usage(usage: Usage) -> ReadTotals {
    ReadTotals {
        cpu_time: usage.cpu_time + READ_OVERHEAD.mul_f64(usage.read_count as f64),
        read_count: usage.read_count,
    }
}

impl raftvec_cluster::ShardMachine for ShardMachine {
    fn measure_resident_bytes(&self) -> u64 {
        let statistics = self.shard.get_statistics();
        statistics
            .row_bytes
            .saturating_sub(statistics.evictable_bytes)
            + statistics
                .index_bytes
                .max(self.shard.estimate_index_bytes())
    }

    fn count_evictable_payload_bytes(&self) -> u64 {
        self.shard.count_evictable_payload_bytes()
    }

    fn estimate_backfill_bytes(&self) -> u64 {
        self.shard.estimate_backfill_bytes()
    }

    fn has_tenant_move(&self) -> bool {
        self.move_heartbeats.has_running_move()
    }

    fn collect_write_ids(
        machine: Option<&Self>,
        repository: &Repository,
    ) -> raftvec_snapshot::Result<(u64, WriteIdSet)> {
        let applied_writes = machine.map(|machine| machine.shard.collect_recorded_writes());
        let applied_index = applied_writes.as_ref().map(|writes| writes.applied_index);
        let writes = match repository.get_newest_snapshot() {
            Some(snapshot) if Some(snapshot.manifest().last_applied_index) > applied_index => {
                Some(RecordedWrites::load(repository, snapshot.manifest())?)
            }
            _ => applied_writes,
        };
        Ok(writes.map_or_else(Default::default, |writes| {
            (
                writes.applied_index,
                WriteIdSet::new(writes.client_sequences, writes.layout_versions),
            )
        }))
    }

    fn decode_write_id_change(command: Bytes) -> Option<WriteIdChange> {
        decode_write_id_change(command)
    }

    fn get_read_totals(&self) -> ReadTotals {
        convert_usage(self.read_usage.get_total())
    }

    fn list_tenant_read_totals(&self) -> Vec<(String, ReadTotals)> {
        let tenants = self.read_usage.list_tenants().into_iter();
        tenants
            .map(|(name, usage)| (name, convert_usage(usage)))
            .collect()
    }

    fn count_items_and_unindexed_vectors(&self) -> (u64, u64) {
        (
            self.shard.get_item_count(),
            self.shard.count_unindexed_vectors(),
        )
    }

    fn list_tenant_item_counts(&self) -> Vec<(String, u64)> {
        self.shard.list_tenant_item_counts()
    }

    fn is_override_pending(&self, epoch: u64) -> bool {
        // The shards of releases before 0.3.0 have served since their overrides.
        epoch >= raftvec_replication::MIN_CLOCK_EPOCH && epoch > self.shard.get_override_epoch()
    }

    fn describe_contents(&self) -> ReplicaStatus {
        let time_s = std::time::SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs();
        // A purge may start meanwhile, so the index must be read after the time.
        let purge_target_time_s = self.shard.get_purge_target_time_s(time_s);
        ReplicaStatus {
            purge_target_time_s,
            item_count: self.shard.get_item_count(),
            unlinked_count: self.shard.count_unindexed_vectors(),
            measured_recall: self.shard.get_measured_recall(),
            purge_target_index: self.shard.get_purge_target_index(),
            tenant_moves: self.shard.list_recent_moves(),
            quarantined_tenants: self.shard.list_quarantined_tenants(),
            read_latency_counts: self.read_latency.to_map(),
            write_latency_counts: self.write_latency.to_map(),
            ..ReplicaStatus::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use raftvec_api::*;
    use raftvec_cluster::ShardMachine as _;

    use super::{ShardMachine, StateMachine};

    fn measure_shard_with_one_vector(format_version: u32) -> u64 {
        let spec = CollectionSpec {
            generations: vec![GenerationSpec {
                dimension: 768,
                ..GenerationSpec::default()
            }],
            ..CollectionSpec::default()
        };
        let collection = Collection {
            spec: Some(spec),
            ..Collection::default()
        };
        let machine = ShardMachine::new(&collection, 0, false);
        let items = vec![Item {
            id: Some(1_u64.into()),
            vectors: vec![Vector::new("", &[1.0; 768])],
            ..Item::default()
        }];
        let command = ShardCommand {
            format_version,
            kind: Some(shard_command::Kind::Write(WriteRequest {
                target: Some(Target::default()),
                operation: Some(write_request::Operation::Upsert(Upsert { items })),
                ..WriteRequest::default()
            })),
            keeps_vector_rows: true,
        };
        let entry = (1, Some(command.encode_to_vec().into()));
        machine.apply(&[entry]).unwrap();
        machine.measure_resident_bytes()
    }

    #[test]
    fn resident_bytes_include_the_first_chunks_of_an_index() {
        // 16 records of 768 bytes, and 256 sketches of 96 bytes.
        let resident_bytes = measure_shard_with_one_vector(CLUSTER_VERSION_3);
        assert!(resident_bytes > 36 << 10, "{resident_bytes}");
        // A cell's centroid, and the codes of a batch of 16 rows.
        let resident_bytes = measure_shard_with_one_vector(CLUSTER_VERSION_4);
        assert!(resident_bytes > 4 * 768 + 16 * 192, "{resident_bytes}");
    }
}

//! Describes a node's replicas to the catalog leader and to operators.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use raftvec_api as api;
use raftvec_replication::{GroupId, Replica, ReplicaPhase, ReplicaStatus, StateMachine};
use tokio::time::Instant;

use crate::catalog::CATALOG_GROUP_ID;
use crate::member::{CachedReport, LocalView, Member};
use crate::planner::{Leadership, NodeReport, ReplicaExtension, ReplicaReport, ReportExtension};
use crate::{ShardMachine, ShardReplica};

/// Enough for replicas that report at different times to have a log index in common.
const REPORTED_DIGEST_COUNT: usize = 16;
const MEBIBYTE: u64 = 1 << 20;
/// Above this share of its growth limit a node is low on memory. Cached vectors leave well below it.
const LOW_MEMORY_PERCENT: u64 = 90;
/// Capacities are rounded down to this, because each change of a report causes a heartbeat.
const CAPACITY_UNIT_MIB: u64 = 64;

/// A quiescent replica's size and load can still change.
const CACHED_REPORT_LIFETIME: Duration = Duration::from_secs(5);

impl<S: ShardMachine> Member<S> {
    /// The catalog leader's replica also shows what repairs wait for.
    pub fn describe_catalog_replica(&self, replica: &Replica) -> api::ReplicaStatus {
        let mut status = describe_replica(replica, Default::default());
        let count = self.leader_state.unplaceable_count.load(Ordering::Relaxed);
        if count > 0 && status.is_leader && status.waiting_for.is_empty() {
            status.waiting_for = format!(
                "waiting for nodes with enough memory and disk space for {count} replicas of dead or draining nodes"
            );
        }
        status
    }

    /// Returns whether the disk holds a replica that is placed elsewhere or is not open, or removed log entries.
    pub fn is_purging(&self) -> bool {
        let state = &self.view.load().state;
        let groups = state.list_groups_on_node(self.node_id);
        // A replica that is not open yet reports no purge of its own.
        let open_groups = groups.filter(|group| self.host.get_replica(group.id).is_some());
        let assigned_ids = BTreeSet::from_iter(open_groups.map(|group| group.id));
        // A deletion requests the erasure before it ends, so the order of these checks matters.
        !self.stored_group_ids.lock().is_subset(&assigned_ids) || self.host.is_erasing_log()
    }

    pub fn create_report(&self) -> NodeReport {
        let view = self.view.load();
        let (mut replicas, mut extensions) = (BTreeMap::new(), BTreeMap::new());
        if let Some(catalog) = &view.catalog_replica {
            let status = catalog.replica.get_status();
            let report = create_replica_report(&catalog.replica, status, &*catalog.machine);
            replicas.insert(CATALOG_GROUP_ID, report);
        }
        self.visit_shard_reports(&view, |group_id, report, extension| {
            replicas.insert(group_id, report.clone());
            if *extension != ReplicaExtension::default() {
                extensions.insert(group_id, extension.clone());
            }
        });
        let deleted_groups = view
            .state
            .tombstones
            .values()
            .flat_map(|tombstone| &tombstone.shards);
        let memory = (self.describe_memory)();
        NodeReport {
            reconciled_version: view.state.version,
            is_disk_full: self.host.is_disk_full(),
            is_disk_unwritable: self.host.is_disk_unwritable(),
            memory_capacity_mib: round_capacity(memory.growth_limit_bytes),
            free_disk_mib: round_capacity(self.host.get_free_disk_bytes()),
            undeleted_group_ids: deleted_groups
                .map(|group| group.id)
                .filter(|&group_id| self.host.get_replica(group_id).is_some())
                .collect(),
            replicas,
            extension: ReportExtension {
                max_cluster_version: api::MAX_CLUSTER_VERSION,
                core_count: self.context.config.core_count,
                keeps_payloads_on_disk: self.context.config.keeps_payloads_on_disk,
                is_memory_full: memory.is_full,
                is_memory_low: memory.used_bytes
                    > memory.growth_limit_bytes / 100 * LOW_MEMORY_PERCENT,
                lacks_join_address: self.context.lacks_join_address(),
                may_lack_join_address: self.context.may_lack_join_address(),
                may_have_older_router: self.context.may_have_older_router(),
                available_replica_count: Some(count_available_replicas(&memory)),
                replicas: extensions,
            },
        }
    }

    /// Reuses the reports of quiescent replicas, which rarely change.
    fn visit_shard_reports(
        &self,
        view: &LocalView<S>,
        mut visit: impl FnMut(GroupId, &ReplicaReport, &ReplicaExtension),
    ) {
        let (quiescent_groups, now) = (self.host.get_quiescent_groups(), Instant::now());
        let mut cache = self.quiescent_reports.lock();
        cache.retain(|group_id, cached| {
            quiescent_groups.get(group_id) == Some(&cached.quiescence_start_time)
                && now < cached.expiry_time
        });
        for hosted in view.list_hosted_shards() {
            let (group_id, shard) = (hosted.group_id, &hosted.shard);
            if let Some(cached) = cache.get(&group_id) {
                visit(group_id, &cached.report, &cached.extension);
                continue;
            }
            let status = shard.replica.get_status();
            let read_replica_ids = status.read_replicas.iter().filter(|_| status.is_leader);
            let extension = create_replica_extension(shard, read_replica_ids.copied().collect());
            let report = create_replica_report(&shard.replica, status, &*shard.machine);
            visit(group_id, &report, &extension);
            if let Some(&quiescence_start_time) = quiescent_groups.get(&group_id)
                && report.is_serving
                // The copies for an expected load wait for these flags to clear.
                && !(extension.tables.iter()).any(|tables| tables.is_loading || tables.is_indexing)
            {
                let cached = CachedReport {
                    quiescence_start_time,
                    expiry_time: now + CACHED_REPORT_LIFETIME,
                    report,
                    extension,
                };
                cache.insert(group_id, cached);
            }
        }
    }
}

/// Rounds down to five significant bits, because each change of the report sends a heartbeat.
fn count_available_replicas(memory: &api::MemoryUsage) -> u64 {
    /// An empty replica takes about 240 kB.
    const EMPTY_REPLICA_BYTES: u64 = 320 << 10;
    let count = memory.growth_limit_bytes.saturating_sub(memory.used_bytes) / EMPTY_REPLICA_BYTES;
    let shift = count.checked_ilog2().unwrap_or(0).saturating_sub(4);
    count >> shift << shift
}

fn round_capacity(byte_count: u64) -> u64 {
    byte_count / (CAPACITY_UNIT_MIB * MEBIBYTE) * CAPACITY_UNIT_MIB
}

fn create_replica_extension<S: ShardMachine>(
    shard: &ShardReplica<S>,
    read_replica_ids: Vec<u64>,
) -> ReplicaExtension {
    let load = shard.load_meter.get_load();
    ReplicaExtension {
        read_cpu_cores: load.cpu_cores,
        reads_per_s: load.reads_per_s,
        resident_mib: Some(shard.load_meter.get_resident_bytes() / MEBIBYTE).filter(|&mib| mib > 0),
        read_replica_ids,
        tables: shard.load_meter.get_table_summary(),
        has_tenant_move: shard.machine.has_tenant_move(),
        evictable_payload_mib: shard.load_meter.get_evictable_payload_bytes() / MEBIBYTE,
        backfill_mib: shard.load_meter.get_backfill_bytes() / MEBIBYTE,
    }
}

fn create_replica_report(
    replica: &Replica,
    status: ReplicaStatus,
    machine: &dyn StateMachine,
) -> ReplicaReport {
    ReplicaReport {
        is_serving: status.phase == ReplicaPhase::Serving,
        size_mib: replica.estimate_size_bytes() / MEBIBYTE,
        leadership: status.is_leader.then_some(Leadership {
            term: status.term,
            voters: status.voters,
            has_learners: !status.learners.is_empty(),
        }),
        digests: machine
            .get_digests()
            .into_iter()
            .rev()
            .take(REPORTED_DIGEST_COUNT)
            .collect(),
    }
}

/// Adds the state of replication to the `contents` that the state machine has described.
fn describe_replica(replica: &Replica, contents: api::ReplicaStatus) -> api::ReplicaStatus {
    let status = replica.get_status();
    api::ReplicaStatus {
        phase: status.phase.to_string(),
        waiting_for: status.waiting_for.unwrap_or_default(),
        is_leader: status.is_leader,
        may_vote: status.is_confirmed,
        is_read_replica: status.is_read_replica,
        is_stalled: status.is_stalled,
        demoted_node_id: status.demoted_voter,
        is_blocked_by_rejoin_rule: status.is_blocked_by_rejoin_rule,
        has_lost_data: status.has_lost_data,
        applied_index: status.applied_index,
        snapshot_index: status.snapshot_index,
        trimmed_index: status.first_log_index.saturating_sub(1),
        purged_index: status.purged_index,
        transferred_bytes: status.transferred_bytes,
        recovery: status.recovery.map(|progress| api::RecoveryProgress {
            source: progress.source,
            completed_bytes: progress.completed_bytes,
            total_bytes: progress.total_bytes,
            elapsed_ms: progress.elapsed.as_millis() as u64,
            estimated_remaining_ms: progress
                .estimated_remaining
                .map(|duration| duration.as_millis() as u64),
        }),
        ..contents
    }
}

pub(crate) fn describe_shard<S: ShardMachine>(shard: &ShardReplica<S>) -> api::ReplicaStatus {
    api::ReplicaStatus {
        collection: shard
            .collection
            .spec
            .as_ref()
            .map(|spec| spec.name.clone())
            .unwrap_or_default(),
        shard_index: shard.shard_index,
        load: Some(shard.load_meter.get_load()),
        busiest_tenants: shard.load_meter.get_busiest_tenants(),
        ..describe_replica(&shard.replica, shard.machine.describe_contents())
    }
}

//! Keeps as many original vectors in memory as the node's memory budget allows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{Builder, sleep};
use std::time::Duration;

use raftvec_cluster::ReplicaScan;
use raftvec_priority::{ThreadPriority, lower_thread_priority, release_reserved_core};
use raftvec_replication::StateMachine;
use raftvec_resources::get_memory_budget;
use tokio_util::sync::CancellationToken;

use crate::memory::edit_pressure::evict_payloads_for_edits;
use crate::{ClusterNode, ShardReplica};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The time to serve of a warming replica includes up to two of these.
const COLD_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A disk needs several outstanding reads for its throughput. A replica that serves gets one, because
/// the reads of its queries would wait behind the others.
const WARMING_READER_COUNT: usize = 4;
/// Vectors leave memory above this percentage of the usage at which writes are refused.
const EVICTION_PERCENT: u64 = 75;
/// They are loaded only if the usage stays below this percentage.
const LOADING_PERCENT: u64 = 65;

/// Starts the threads, which run until `stop` is cancelled. Eviction has its own, because a load
/// can wait long for a core or the disk.
pub fn start_vector_cache(cluster: &ClusterNode, stop: &CancellationToken) -> std::io::Result<()> {
    let (evicting_cluster, evicting_stop) = (cluster.clone(), stop.clone());
    Builder::new()
        .name("vector-eviction".into())
        .spawn(move || {
            let mut scan = ReplicaScan::new(&evicting_cluster);
            while !evicting_stop.is_cancelled() {
                evict_vectors(&evicting_cluster, scan.list_replicas());
                sleep(CHECK_INTERVAL);
            }
        })?;
    let (cluster, stop) = (cluster.clone(), stop.clone());
    Builder::new()
        .name("vector-loading".into())
        .spawn(move || {
            // Loading makes queries cheaper, so an overload would last longer with a smaller share.
            lower_thread_priority(ThreadPriority::Reduced);
            let mut scan = ReplicaScan::new(&cluster);
            while !stop.is_cancelled() {
                let mut shards = scan.list_replicas();
                while !stop.is_cancelled() && load_vectors(&mut shards) {
                    shards = cluster.list_replicas();
                }
                let has_cold_replica = shards.iter().any(|shard| shard.machine.is_cold());
                drop(shards);
                release_reserved_core();
                sleep(match has_cold_replica {
                    true => COLD_CHECK_INTERVAL,
                    false => CHECK_INTERVAL,
                });
            }
        })?;
    Ok(())
}

/// Returns the bytes that are used or that restores need, and `percent` of the growth limit. A replica
/// that awaits a restore is never quiescent, so it is in every round of a scan.
fn measure_memory(shards: &[Arc<ShardReplica>], percent: u64) -> (usize, usize) {
    let restore_bytes: u64 = (shards.iter())
        .map(|shard| shard.machine.restore_reservation.get_claimed_bytes())
        .sum();
    let status = get_memory_budget().get_status();
    let threshold_bytes = status.growth_limit_bytes / 100 * percent;
    (
        (status.used_bytes + restore_bytes) as usize,
        threshold_bytes as usize,
    )
}

fn evict_vectors(cluster: &ClusterNode, mut shards: Vec<Arc<ShardReplica>>) {
    let (used_bytes, threshold_bytes) = measure_memory(&shards, EVICTION_PERCENT);
    let mut excess_bytes = used_bytes.saturating_sub(threshold_bytes);
    if excess_bytes > 0 {
        shards = cluster.list_replicas();
    }
    for shard in &shards {
        if let Some(repository) = shard.replica.get_repository() {
            shard.machine.shard.evict_payloads(&repository);
            shard
                .machine
                .shard
                .evict_vectors(&repository, &mut excess_bytes);
        }
    }
    evict_payloads_for_edits(&shards);
    for shard in shards.iter().filter(|_| excess_bytes > 0) {
        if shard.machine.shard.has_evictable_segments() {
            shard.replica.request_snapshot();
        }
    }
}

/// Returns whether there was any work.
fn load_vectors(shards: &mut [Arc<ShardReplica>]) -> bool {
    let (used_bytes, threshold_bytes) = measure_memory(shards, LOADING_PERCENT);
    let mut available_bytes = threshold_bytes.saturating_sub(used_bytes);
    // Cold replicas that serve come first, because their reads are slow. Warm ones only merge segments.
    shards.sort_by_cached_key(|shard| (!shard.machine.is_cold(), shard.replica.is_warming()));
    shards.iter().any(|shard| {
        let (machine, replica) = (&shard.machine, &shard.replica);
        let reader_count = match replica.is_warming() {
            true => WARMING_READER_COUNT,
            false if replica.is_serving() => 1,
            // A recovering replica needs the disk and the cores more.
            false => return false,
        };
        let did_work = (machine.shard).cache_vectors(&mut available_bytes, reader_count);
        if !did_work
            && machine.is_cold.load(Relaxed)
            && !machine.shard.is_index_in_files()
            && !machine.shard.has_unchecked_graph()
        {
            machine.is_cold.store(false, Relaxed);
        }
        did_work
    })
}

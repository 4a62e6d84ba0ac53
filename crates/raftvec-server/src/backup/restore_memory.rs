//! Checks the disk space and reserves the memory for all of a node's shards of a restore, or refuses the restore.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftvec_api::{Error, ErrorCode, Result};
use raftvec_resources::get_memory_budget;

use crate::shard_machine::restore_reservation::is_loaded;
use crate::{ClusterNode, ShardReplica};

/// Refuses the restore if the files that `shards` lack would take the disk's reserve, which the catalog
/// needs to delete the collection. `disk_bytes` has the size of all files, by shard index.
pub fn check_restore_disk_space(
    cluster: &ClusterNode,
    shards: &[(Arc<ShardReplica>, u64)],
    disk_bytes: &BTreeMap<u32, u64>,
) -> Result<()> {
    let count_missing_bytes = |(shard, _): &(Arc<ShardReplica>, u64)| {
        let total_bytes = disk_bytes
            .get(&shard.shard_index)
            .filter(|_| !is_loaded(&shard.machine.shard))?;
        Some(total_bytes.saturating_sub(count_received_bytes(shard).unwrap_or(0)))
    };
    let required_bytes =
        (shards.iter().filter_map(count_missing_bytes)).fold(0, u64::saturating_add);
    let available_bytes = cluster.get_unreserved_disk_bytes();
    if required_bytes <= available_bytes {
        return Ok(());
    }
    let message = format!(
        "the restore needs {} MiB on the node's disk, and {} MiB are available; free or add disk space",
        required_bytes.div_ceil(1 << 20),
        available_bytes >> 20
    );
    Err(Error::new(ErrorCode::DiskFull, message))
}

fn count_received_bytes(shard: &ShardReplica) -> Option<u64> {
    let repository = shard.replica.get_repository()?;
    let snapshot = (repository.get_download()).or_else(|| repository.get_newest_snapshot())?;
    let mut files = snapshot.manifest().list_distinct_files();
    files.retain(|entry| repository.has_file(&entry.file));
    Some(files.iter().map(|entry| entry.file.length).sum())
}

/// Reserves the byte count of each of `shards` that is neither reserved nor loaded, or nothing. If they
/// fit only without `cached_vector_bytes`, it requests an eviction and fails with `OVERLOADED`.
pub fn reserve_restore_memory(
    mut shards: Vec<(Arc<ShardReplica>, u64)>,
    cached_vector_bytes: u64,
) -> Result<()> {
    shards.retain(|(shard, _)| {
        !shard.machine.restore_reservation.is_held() && !is_loaded(&shard.machine.shard)
    });
    if shards.is_empty() {
        return Ok(());
    }
    let total_bytes =
        (shards.iter().map(|&(_, byte_count)| byte_count)).fold(0, u64::saturating_add);
    let mut reservation = get_memory_budget()
        .reserve_restore(total_bytes)
        .map_err(|_| handle_refusal(&shards, total_bytes, cached_vector_bytes))?;
    for (shard, byte_count) in shards {
        let machine = &shard.machine;
        (machine.restore_reservation)
            .hold_until_loaded(&machine.shard, reservation.split_off(byte_count));
    }
    Ok(())
}

/// Requests an eviction if that lets a retry succeed, and returns the error for this attempt.
fn handle_refusal(
    shards: &[(Arc<ShardReplica>, u64)],
    required_bytes: u64,
    cached_vector_bytes: u64,
) -> Error {
    let budget = get_memory_budget();
    let status = budget.get_status();
    let unevictable_bytes = status.used_bytes.saturating_sub(cached_vector_bytes);
    let available_bytes = status.growth_limit_bytes.saturating_sub(unevictable_bytes);
    if required_bytes <= available_bytes.saturating_sub(budget.get_reserved_growth_bytes()) {
        for (shard, byte_count) in shards {
            (shard.machine.restore_reservation).request_eviction(*byte_count);
        }
    }
    // Evicted vectors remain in `used_bytes` until their last reader has finished.
    let is_evicting =
        (shards.iter()).any(|(shard, _)| shard.machine.restore_reservation.get_claimed_bytes() > 0);
    let required_mib = required_bytes.div_ceil(1 << 20);
    if is_evicting {
        Error::overloaded(format!(
            "the restore needs {required_mib} MiB, and the node is still evicting original vectors from its memory"
        ))
    } else if required_bytes <= available_bytes {
        Error::overloaded(format!(
            "the restore needs {required_mib} MiB, and the node's available memory is reserved for writes in progress or for another unfinished restore"
        ))
    } else {
        Error::new(
            ErrorCode::MemoryFull,
            format!(
                "the memory of the node is full: the restore needs {required_mib} MiB, and {} MiB are available; delete items, or add memory or nodes",
                available_bytes >> 20
            ),
        )
    }
}

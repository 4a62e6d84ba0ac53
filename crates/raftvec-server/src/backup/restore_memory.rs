//! Reserves the memory for all of a node's shards of a restore, or refuses the restore.

use std::sync::Arc;

use raftvec_api::{Error, ErrorCode, Result};
use raftvec_resources::get_memory_budget;

use crate::ShardReplica;
use crate::shard_machine::restore_reservation::is_loaded;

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

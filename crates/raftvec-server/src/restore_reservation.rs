//! The memory that a voter holds for a shard of a restore, until it has loaded that shard.

use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_api::{Error, ErrorCode, Result};
use raftvec_resources::{MemoryRefusal, Reservation, get_memory_budget};
use raftvec_store::Shard;

use crate::ShardReplica;

/// The deletion of the collection drops it with its replica.
#[derive(Default)]
pub struct RestoreReservation(Mutex<Option<Reservation<'static>>>);

impl RestoreReservation {
    pub fn is_held(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn release_memory(&self) {
        self.0.lock().take();
    }

    /// A load publishes its state before it releases the memory, so no reservation outlasts it.
    fn hold_until_loaded(&self, shard: &Shard, reservation: Reservation<'static>) {
        let mut held_reservation = self.0.lock();
        if !is_loaded(shard) {
            *held_reservation = Some(reservation);
        }
    }
}

fn is_loaded(shard: &Shard) -> bool {
    shard.get_applied_index() > 0
}

/// Reserves the byte count of each of `shards` that is neither reserved nor loaded, or nothing.
pub fn reserve_restore_memory(mut shards: Vec<(Arc<ShardReplica>, u64)>) -> Result<()> {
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
        .map_err(|refusal| create_refusal_error(refusal, total_bytes))?;
    for (shard, byte_count) in shards {
        let machine = &shard.machine;
        (machine.restore_reservation)
            .hold_until_loaded(&machine.shard, reservation.split_off(byte_count));
    }
    Ok(())
}

fn create_refusal_error(refusal: MemoryRefusal, required_bytes: u64) -> Error {
    let required_mib = required_bytes.div_ceil(1 << 20);
    match refusal {
        MemoryRefusal::Busy => Error::overloaded(format!(
            "the restore needs {required_mib} MiB, and the node's available memory is reserved for writes in progress or for another unfinished restore"
        )),
        MemoryRefusal::Full { available_bytes } => Error::new(
            ErrorCode::MemoryFull,
            format!(
                "the memory of the node is full: the restore needs {required_mib} MiB, and {} MiB are available; delete items, or add memory or nodes",
                available_bytes >> 20
            ),
        ),
    }
}

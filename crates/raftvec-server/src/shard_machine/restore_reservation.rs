//! The memory that a voter holds for a shard of a restore, until it has loaded that shard.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_resources::Reservation;
use raftvec_store::Shard;

/// How long the vector cache leaves memory to a refused reservation, for its retry.
const EVICTION_REQUEST_LIFETIME: Duration = Duration::from_secs(5);

enum Claim {
    /// The reservation fits once cached vectors have been evicted.
    EvictionRequest {
        byte_count: u64,
        expiry_time: Instant,
    },
    Held(Reservation<'static>),
}

/// The deletion of the collection drops it with its replica.
#[derive(Default)]
pub struct RestoreReservation(Mutex<Option<Claim>>);

impl RestoreReservation {
    pub fn is_held(&self) -> bool {
        matches!(*self.0.lock(), Some(Claim::Held(_)))
    }

    /// Returns the memory that cached vectors must leave to the restore.
    pub fn get_claimed_bytes(&self) -> u64 {
        match *self.0.lock() {
            Some(Claim::Held(ref reservation)) => reservation.get_byte_count(),
            Some(Claim::EvictionRequest {
                byte_count,
                expiry_time,
            }) if Instant::now() < expiry_time => byte_count,
            _ => 0,
        }
    }

    pub fn release_memory(&self) {
        self.0.lock().take();
    }

    /// A load publishes its state before it releases the memory, so no reservation outlasts it.
    pub fn hold_until_loaded(&self, shard: &Shard, reservation: Reservation<'static>) {
        let mut claim = self.0.lock();
        *claim = (!is_loaded(shard)).then_some(Claim::Held(reservation));
    }

    pub fn request_eviction(&self, byte_count: u64) {
        let mut claim = self.0.lock();
        if !matches!(*claim, Some(Claim::Held(_))) {
            *claim = Some(Claim::EvictionRequest {
                byte_count,
                expiry_time: Instant::now() + EVICTION_REQUEST_LIFETIME,
            });
        }
    }
}

pub fn is_loaded(shard: &Shard) -> bool {
    shard.get_applied_index() > 0
}

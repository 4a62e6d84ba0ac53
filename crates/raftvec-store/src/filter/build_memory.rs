//! Charges the build of a payload index to the memory budget while it proceeds. Its size depends on
//! the values, so it is not known before.

use raftvec_resources::{Reservation, get_memory_budget};

const MIN_STEP_BYTES: u64 = 16 << 10;

/// A build has stopped because the budget lacks `required_bytes`.
#[derive(Clone, Copy)]
pub(super) struct BuildRefusal {
    pub required_bytes: u64,
}

#[derive(Default)]
pub(super) struct BuildMemory {
    reservations: Vec<Reservation<'static>>,
    reserved_bytes: u64,
}

impl BuildMemory {
    /// Grows the reservations to at least `byte_count` in total.
    pub fn reserve_total(&mut self, byte_count: u64) -> Result<(), BuildRefusal> {
        if byte_count <= self.reserved_bytes {
            return Ok(());
        }
        let required_bytes = byte_count.max(self.reserved_bytes / 4 * 5 + MIN_STEP_BYTES);
        let result = get_memory_budget().reserve_derived_data(required_bytes - self.reserved_bytes);
        self.reservations
            .push(result.map_err(|_| BuildRefusal { required_bytes })?);
        self.reserved_bytes = required_bytes;
        Ok(())
    }
}

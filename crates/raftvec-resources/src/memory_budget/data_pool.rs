//! The memory of data that is about to be stored, loaded or derived.

use super::{MemoryBudget, MemoryRefusal, Reservation, ReservedTotal};

/// Derived data leaves the rest of the growth limit to writes.
const DERIVED_DATA_PERCENT: u64 = 90;

#[derive(Default)]
pub(super) struct DataPool {
    growth: ReservedTotal,
    /// Separate from `growth`, because the reports of peers already exclude their restores.
    restores: ReservedTotal,
}

impl MemoryBudget {
    /// Returns the sum of the reservations for data that is about to be added.
    pub fn get_reserved_growth_bytes(&self) -> u64 {
        self.data.growth.get_byte_count() + self.data.restores.get_byte_count()
    }

    /// Returns how much data the process may add after the reserved data.
    pub fn get_unreserved_bytes(&self) -> u64 {
        let available_bytes = self.get_status().get_available_bytes();
        available_bytes.saturating_sub(self.get_reserved_growth_bytes())
    }

    /// Returns how much of that a load may take to be faster. The rest is for the writes of the
    /// replicas that serve meanwhile.
    pub fn get_optional_bytes(&self) -> u64 {
        let write_bytes = self.get_status().growth_limit_bytes / 100 * (100 - DERIVED_DATA_PERCENT);
        self.get_unreserved_bytes().saturating_sub(write_bytes)
    }

    /// Reserves memory for data that a write adds. Other nodes that will store the data too can add
    /// `peer_available_bytes`.
    pub fn reserve_growth(
        &self,
        byte_count: u64,
        peer_available_bytes: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        let available_bytes = self.measure_status(byte_count).get_available_bytes();
        self.reserve_data(byte_count, available_bytes, peer_available_bytes)
    }

    /// Reserves memory for a snapshot that a restore will load. Each voter reserves its own.
    pub fn reserve_restore(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let available_bytes = self.measure_status(byte_count).get_available_bytes();
        let reservation = self
            .data
            .restores
            .reserve_bytes(byte_count, available_bytes)?;
        if self.get_reserved_growth_bytes() > available_bytes {
            return Err(MemoryRefusal::Busy);
        }
        Ok(reservation)
    }

    /// Reserves memory to build data that queries can do without.
    pub fn reserve_derived_data(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let status = self.measure_status(byte_count);
        let capacity = (status.growth_limit_bytes / 100 * DERIVED_DATA_PERCENT)
            .saturating_sub(status.used_bytes);
        self.reserve_data(byte_count, capacity, u64::MAX)
    }

    /// Reserves a part of [`super::MemoryStatus::get_loadable_bytes`].
    pub fn reserve_load(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = self.measure_status(byte_count).get_loadable_bytes();
        self.reserve_data(byte_count, capacity, u64::MAX)
    }

    fn reserve_data(
        &self,
        byte_count: u64,
        capacity: u64,
        peer_available_bytes: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        let available_bytes = capacity.min(peer_available_bytes);
        if byte_count > available_bytes {
            return Err(MemoryRefusal::Full { available_bytes });
        }
        let capacity = capacity.saturating_sub(self.data.restores.get_byte_count());
        (self.data.growth)
            .reserve_bytes(byte_count, capacity.min(peer_available_bytes))
            .map_err(|_| MemoryRefusal::Busy)
    }
}

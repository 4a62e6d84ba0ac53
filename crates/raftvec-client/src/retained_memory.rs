//! Charges what a read keeps between its steps. See journal/3800-reserved-streaming-merges.md.

use raftvec_api::{Error, Result};
use raftvec_resources::{Reservation, get_memory_budget};

/// The budget admits this size only against the measured usage, which includes what is allocated.
/// Reserving all of a larger allocation afterwards would count it twice.
pub(crate) const MEASURED_BYTES: usize = 1 << 20;

/// The reservation of what a read keeps while it waits for further responses or for a thread. The
/// budget admits small responses even in a full process, so only this bounds their sum.
#[derive(Default)]
pub struct RetainedMemory(Option<Reservation<'static>>);

impl RetainedMemory {
    /// Reserves `byte_count`, or fails with `OVERLOADED`.
    pub fn reserve_bytes(byte_count: usize) -> Result<Self> {
        match get_memory_budget().reserve_response(byte_count as u64) {
            Ok(reservation) => Ok(Self(Some(reservation))),
            Err(refusal) => Err(Error::overloaded(refusal.to_string())),
        }
    }

    /// Like [`Self::reserve_bytes`], for memory that is already allocated and will not be copied. From
    /// [`MEASURED_BYTES`] on, it only checks the measured usage.
    pub fn reserve_allocated(byte_count: usize) -> Result<Self> {
        match byte_count {
            ..MEASURED_BYTES => Self::reserve_bytes(byte_count),
            _ => Self::reserve_bytes(MEASURED_BYTES).map(|_| Self::default()),
        }
    }

    /// Raises the reservation to at least `byte_count`. After an error, it is empty.
    pub fn grow_to(&mut self, byte_count: usize) -> Result<()> {
        if byte_count as u64 > self.0.as_ref().map_or(0, Reservation::get_byte_count) {
            self.0 = None;
            *self = Self::reserve_bytes(byte_count)?;
        }
        Ok(())
    }
}

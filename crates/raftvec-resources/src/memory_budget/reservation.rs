//! A bounded sum, and the parts of it that operations hold.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

/// Why a reservation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryRefusal {
    /// It may succeed once other reservations end.
    Busy,
    /// It would fail without the other reservations too.
    Full {
        /// The most that could be reserved.
        available_bytes: u64,
    },
}

impl std::fmt::Display for MemoryRefusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Busy => write!(
                formatter,
                "the node's memory is reserved for other requests in progress"
            ),
            Self::Full { available_bytes } => write!(
                formatter,
                "the request or its response needs more than the {available_bytes} bytes of memory that the node has left; retry later, or in smaller parts"
            ),
        }
    }
}

/// The sum of some [`Reservation`]s. It takes no lock.
#[derive(Default)]
pub struct ReservedTotal(AtomicU64);

impl ReservedTotal {
    pub(super) fn get_byte_count(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Adds `byte_count`, unless the sum would exceed `capacity`.
    pub fn reserve_bytes(
        &self,
        byte_count: u64,
        capacity: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        if byte_count > capacity {
            return Err(MemoryRefusal::Full {
                available_bytes: capacity,
            });
        }
        let total = &self.0;
        let add_bytes = |total: u64| total.checked_add(byte_count).filter(|&sum| sum <= capacity);
        match total.try_update(Relaxed, Relaxed, add_bytes) {
            Ok(_) => Ok(Reservation { total, byte_count }),
            Err(_) => Err(MemoryRefusal::Busy),
        }
    }

    pub(super) fn charge_bytes(&self, byte_count: u64) -> Reservation<'_> {
        let total = &self.0;
        total.fetch_add(byte_count, Relaxed);
        Reservation { total, byte_count }
    }
}

/// Memory that is promised to one operation until this is dropped.
#[must_use]
#[derive(Debug)]
pub struct Reservation<'a> {
    total: &'a AtomicU64,
    byte_count: u64,
}

impl Reservation<'_> {
    /// Returns the size of the reservation.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Moves up to `byte_count` to a new reservation.
    pub fn split_off(&mut self, byte_count: u64) -> Self {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        Self {
            total: self.total,
            byte_count,
        }
    }

    /// Releases what exceeds `byte_count`.
    pub fn shrink_to(&mut self, byte_count: u64) {
        let released_bytes = self.byte_count.saturating_sub(byte_count);
        self.byte_count -= released_bytes;
        self.total.fetch_sub(released_bytes, Relaxed);
    }
}

/// Returns `bytes` with an owner that keeps `guard`, such as a [`Reservation`], until the last clone
/// or slice is dropped.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for GuardedBytes<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(GuardedBytes {
        bytes,
        _guard: guard,
    })
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.total.fetch_sub(self.byte_count, Relaxed);
    }
}

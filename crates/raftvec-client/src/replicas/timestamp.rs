//! A time that every request reads.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

const UNSET: u64 = u64::MAX;

/// An optional time with a resolution of 1 ms. Unlike with a lock, reading it or storing the same
/// value writes nothing, so its cache line does not move between the callers' cores.
pub(crate) struct Timestamp {
    origin: Instant,
    offset_ms: AtomicU64,
}

impl Default for Timestamp {
    fn default() -> Self {
        Self::new()
    }
}

impl Timestamp {
    pub fn new() -> Self {
        Self {
            origin: Instant::now(),
            offset_ms: AtomicU64::new(UNSET),
        }
    }

    pub fn get(&self) -> Option<Instant> {
        let offset_ms = self.offset_ms.load(Relaxed);
        (offset_ms != UNSET).then(|| self.origin + Duration::from_millis(offset_ms))
    }

    pub fn set(&self, time: Option<Instant>) {
        let offset_ms = time.map_or(UNSET, |time| (time - self.origin).as_millis() as u64);
        if self.offset_ms.load(Relaxed) != offset_ms {
            self.offset_ms.store(offset_ms, Relaxed);
        }
    }

    /// Returns whether the time is set and is less than `max_age` ago.
    pub fn is_within(&self, max_age: Duration) -> bool {
        self.get().is_some_and(|time| time.elapsed() < max_age)
    }
}

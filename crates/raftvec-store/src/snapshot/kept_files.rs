//! Limits the index files that restores keep in memory until the indexes have copied them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use raftvec_resources::get_memory_budget;

/// The sum over all [`KeptFiles`] of the process.
static TOTAL_BYTE_COUNT: AtomicU64 = AtomicU64::new(0);

/// The files of one index, until the last is released.
pub(super) struct KeptFiles {
    byte_count: u64,
}

impl KeptFiles {
    /// Returns `None` unless these and the other kept files fit into the optional memory twice.
    pub fn reserve_bytes(byte_count: u64) -> Option<Arc<Self>> {
        let limit = get_memory_budget().get_optional_bytes() / 2;
        let add_bytes = |total: u64| total.checked_add(byte_count).filter(|&sum| sum <= limit);
        let result = TOTAL_BYTE_COUNT.try_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes);
        result.ok().map(|_| Arc::new(Self { byte_count }))
    }

    /// Returns `bytes` with an owner that keeps the reservation.
    pub fn attach_file(self: Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(KeptFile {
            bytes,
            _files: self,
        })
    }
}

impl Drop for KeptFiles {
    fn drop(&mut self) {
        TOTAL_BYTE_COUNT.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

struct KeptFile {
    bytes: Bytes,
    _files: Arc<KeptFiles>,
}

impl AsRef<[u8]> for KeptFile {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

//! The memory of the blocks that a node is receiving or sending.

use std::sync::Arc;

use raftvec_resources::get_memory_budget;
use raftvec_snapshot::BLOCK_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The blocks come out of the headroom above the growth limit, so a full node can transfer too.
const MEMORY_SHARE_DIVISOR: u64 = 32;
/// Lets the network and the disk work at the same time under any memory limit.
const MIN_CAPACITY_BYTES: usize = 4 * BLOCK_BYTES;

/// Bounds the summed length of some blocks. Clones share the bound.
#[derive(Clone)]
pub(crate) struct BlockMemory(Arc<Semaphore>);

impl BlockMemory {
    /// Takes a share of `memory_limit_bytes`.
    pub fn new(memory_limit_bytes: u64) -> Self {
        let capacity_bytes = (memory_limit_bytes / MEMORY_SHARE_DIVISOR) as usize;
        Self(Arc::new(Semaphore::new(
            capacity_bytes.max(MIN_CAPACITY_BYTES),
        )))
    }

    /// Waits in arrival order for the memory of a block or of a part of one.
    pub async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit_count = byte_count.min(BLOCK_BYTES) as u32;
        let permit = self.0.clone().acquire_many_owned(permit_count).await;
        permit.expect("the semaphore is never closed")
    }
}

impl Default for BlockMemory {
    /// Takes a share of the process's memory limit.
    fn default() -> Self {
        Self::new(get_memory_budget().get_status().limit_bytes)
    }
}

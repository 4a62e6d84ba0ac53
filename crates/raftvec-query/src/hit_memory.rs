//! Charges the hits that a search collects over several reads. See
//! journal/3800-reserved-streaming-merges.md.

use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{Error, Item, Result};
use raftvec_client::RetainedMemory;

/// Refuses a response whose hits occupy `byte_count` bytes, if that exceeds the size of a message.
pub fn check_result_size(byte_count: usize) -> Result<()> {
    if byte_count <= MAX_MESSAGE_BYTES {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the results exceed {MAX_MESSAGE_BYTES} bytes; send fewer searches, lower the limit, or omit payloads or vectors"
    )))
}

/// The memory of a result that only grows, and that can list one item many times.
#[derive(Default)]
pub struct HitMemory {
    memory: RetainedMemory,
    byte_count: usize,
    /// The part of `byte_count` that the response is certain to have.
    cloned_bytes: usize,
}

impl HitMemory {
    /// Charges `byte_count` further bytes.
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.byte_count += byte_count;
        self.memory.grow_to(self.byte_count)
    }

    /// Charges one clone of `item` for the result, before it is made.
    pub fn add_clone(&mut self, item: Option<&Item>) -> Result<()> {
        let byte_count = item.map_or(0, Item::estimate_clone_bytes);
        self.cloned_bytes += byte_count;
        check_result_size(self.cloned_bytes)?;
        self.add_bytes(byte_count)
    }
}

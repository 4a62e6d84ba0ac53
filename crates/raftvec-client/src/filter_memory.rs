//! Charges the filters of a fan-out to the memory budget of a node or proxy.

use prost::Message;
use raftvec_api::{Error, Filter, Result};
use raftvec_resources::{Reservation, get_memory_budget};

/// A filter is in a destination's operation, in the request of an attempt, and in its encoding.
const COPIES_PER_DESTINATION: usize = 3;
/// The structs of one value in those copies, without the contents of a string.
const MEMORY_PER_VALUE_BYTES: usize = 64;

/// Reserves memory to send `filter` to `destination_count` shards or tenants concurrently. It always
/// succeeds in a process without a memory budget.
pub fn reserve_filter_copies(
    filter: Option<&Filter>,
    destination_count: usize,
) -> Result<Reservation<'static>> {
    let byte_count = filter.map_or(0, |filter| {
        filter.count_values() * MEMORY_PER_VALUE_BYTES
            + filter.encoded_len() * COPIES_PER_DESTINATION
    });
    get_memory_budget()
        .reserve_response((byte_count * destination_count) as u64)
        .map_err(|refusal| Error::overloaded(refusal.to_string()))
}

//! Charges what a fan-out copies for each destination to the memory budget of a node or proxy. Like
//! a response, it is never refused in a process without a limit.

use prost::Message;
use raftvec_api::limits::MAX_FORMULA_EXPRESSION_COUNT;
use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::write_request::Operation;
use raftvec_api::{Error, Filter, PayloadEdit, Projection, Query, Result, Vector, read_request};
use raftvec_resources::{Reservation, get_memory_budget};

/// A field is in a destination's operation, in the request of an attempt, and in its encoding.
const COPIES_PER_DESTINATION: usize = 3;
/// The structs of one value or key in those copies, without the contents of a string.
const MEMORY_PER_VALUE_BYTES: usize = 96;
/// The futures of a read in progress.
const MEMORY_PER_READ_BYTES: usize = 8 << 10;

/// Reserves memory to send a read to `destination_count` shards or tenants concurrently.
pub fn reserve_read_copies(
    filter: Option<&Filter>,
    projection: Option<&Projection>,
    vector: Option<&Vector>,
    destination_count: usize,
) -> Result<Reservation<'static>> {
    let byte_count = MEMORY_PER_READ_BYTES
        + filter.map_or(0, estimate_filter_copies)
        + projection.map_or(0, estimate_projection_copies)
        // The copies of a vector share its values, so only the encoding counts.
        + vector.map_or(0, Message::encoded_len);
    reserve_bytes(byte_count * destination_count, destination_count)
}

/// Like [`reserve_read_copies`], for all parts of a query.
pub fn reserve_query_copies(
    query: &Query,
    destination_count: usize,
) -> Result<Reservation<'static>> {
    let estimate_part = |part: &Query| {
        let ranking_bytes = part.ranking.as_ref().map_or(0, Message::encoded_len);
        let sparse_bytes = part.sparse_vector.as_ref().map_or(0, Message::encoded_len);
        (size_of::<Query>() + sparse_bytes) * COPIES_PER_DESTINATION
            + ranking_bytes.min(MAX_FORMULA_EXPRESSION_COUNT) * MEMORY_PER_VALUE_BYTES
            + part.vector.as_ref().map_or(0, Message::encoded_len)
    };
    let byte_count = MEMORY_PER_READ_BYTES
        + query
            .iter_filters()
            .map(estimate_filter_copies)
            .sum::<usize>()
        + query
            .projection
            .as_ref()
            .map_or(0, estimate_projection_copies)
        + query.iter_parts().map(estimate_part).sum::<usize>();
    reserve_bytes(byte_count * destination_count, destination_count)
}

/// Reserves memory to send the examples of a query's comparisons to `shard_count` shards. They may be
/// stored vectors, which the reservation of the request does not cover.
pub(super) fn reserve_example_copies(
    operation: &read_request::Operation,
    shard_count: usize,
) -> Result<Option<Reservation<'static>>> {
    match operation {
        read_request::Operation::Query(query)
            if query.comparison.is_some() || !query.prefetch.is_empty() =>
        {
            let comparisons = query.iter_parts().flat_map(|part| &part.comparison);
            let examples =
                comparisons.flat_map(|lists| lists.positive.iter().chain(&lists.negative));
            // The copies of a vector share its values, so those count only for the encoding.
            let estimate_example = |vector: &Vector| {
                size_of::<Vector>() * COPIES_PER_DESTINATION + vector.encoded_len()
            };
            let byte_count: usize = examples.map(estimate_example).sum();
            reserve_bytes(byte_count * shard_count, shard_count).map(Some)
        }
        _ => Ok(None),
    }
}

/// Reserves memory to send `operation` to the shards that it affects, among `shard_count`.
pub(crate) fn reserve_write_copies(
    operation: &Operation,
    shard_count: usize,
) -> Result<Reservation<'static>> {
    let filter_bytes = operation.find_filter().map_or(0, estimate_filter_copies);
    let edit_bytes = match operation {
        Operation::EditPayload(edit) => estimate_edit_copies(edit, shard_count),
        _ => 0,
    };
    reserve_bytes(filter_bytes * shard_count + edit_bytes, shard_count)
}

fn estimate_filter_copies(filter: &Filter) -> usize {
    let struct_bytes = filter.count_conditions() * size_of::<Filter>();
    filter.count_values() * MEMORY_PER_VALUE_BYTES
        + (struct_bytes + filter.encoded_len()) * COPIES_PER_DESTINATION
}

fn estimate_projection_copies(projection: &Projection) -> usize {
    let key_count = (projection.payload_keys.as_ref())
        .map_or(0, |keys| keys.keys.len() + keys.parent_keys.len());
    (key_count + projection.generations.len()) * MEMORY_PER_VALUE_BYTES
        + projection.encoded_len() * COPIES_PER_DESTINATION
}

/// The reservation of the request covers the first shard.
fn estimate_edit_copies(edit: &PayloadEdit, shard_count: usize) -> usize {
    let destination_count = match &edit.selection {
        Some(Selection::Ids(list)) => shard_count.min(list.ids.len()),
        _ => shard_count,
    };
    let key_count = match &edit.change {
        Some(Change::DeleteKeys(list)) => list.keys.len(),
        _ => 0,
    };
    let byte_count = key_count * MEMORY_PER_VALUE_BYTES
        + edit.change.as_ref().map_or(0, Change::encoded_len) * COPIES_PER_DESTINATION;
    byte_count * destination_count.saturating_sub(1)
}

fn reserve_bytes(byte_count: usize, destination_count: usize) -> Result<Reservation<'static>> {
    get_memory_budget()
        .reserve_copies(byte_count as u64, destination_count as u64)
        .map_err(|refusal| Error::overloaded(refusal.to_string()))
}

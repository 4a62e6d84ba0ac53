//! Gives a caller's write a separate id in each layout.

use bytes::Bytes;
use raftvec_api::WriteId;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// Returns the id under which a caller's write is sent with `layout_version`.
///
/// A router that lacks a tenant's layout sends the whole batch to the home shard. If that had the
/// id of the home shard's part of an earlier, partly applied attempt, the shard would acknowledge
/// the whole batch as a duplicate.
pub fn scope_to_layout(write_id: &WriteId, layout_version: u64) -> WriteId {
    let mut scoped_id = write_id.clone();
    if layout_version != 0 {
        let client_ids = (scoped_id.unscoped_client_ids.iter_mut())
            .chain(&mut scoped_id.alternate_client_id)
            .chain([&mut scoped_id.client_id]);
        for client_id in client_ids {
            let hash = xxh3_128_with_seed(client_id, layout_version);
            *client_id = Bytes::copy_from_slice(&hash.to_le_bytes());
        }
    }
    scoped_id
}

//! Refuses the retry of a write that a deleted collection of the same name has answered.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use raftvec_api::shard_command::Kind;
use raftvec_api::sharding::get_tenant;
use raftvec_api::{ALLOCATED_ID_PREFIX, Error, Result, ShardCommand, WriteRequest};
use raftvec_client::scope_to_layout;
use raftvec_cluster::WriteIdChange;

use crate::{ClusterNode, ShardReplica};

/// Success would be wrong too: a caller that refills the new collection under its earlier ids would
/// lose those writes without an error.
pub async fn check_deleted_writes(
    cluster: &ClusterNode,
    shard: &ShardReplica,
    request: &WriteRequest,
) -> Result<()> {
    let write_id = request.write_id.as_ref().filter(|id| {
        !id.get_unscoped_client_id()
            .starts_with(&ALLOCATED_ID_PREFIX)
    });
    let (Some(write_id), Some(spec)) = (write_id, &shard.collection.spec) else {
        return Ok(());
    };
    let sets = Box::pin(cluster.fetch_deleted_writes(&spec.name)).await?;
    // Only the home shard stores a declared layout's version, which scopes the ids on all shards.
    let tenant = get_tenant(&request.target);
    let versions = sets.iter().flat_map(|set| set.list_layout_versions(tenant));
    for version in BTreeSet::from_iter(versions) {
        let record_ids = scope_to_layout(write_id, version).list_record_ids(tenant);
        if (record_ids.iter()).any(|id| {
            sets.iter()
                .any(|set| set.contains_id(id, write_id.sequence))
        }) {
            return Err(Error::failed_precondition(format!(
                "the idempotency key or write_id was used for a deleted collection named {:?}; \
                 use a new one",
                spec.name
            )));
        }
    }
    Ok(())
}

/// Returns what `command` would change in the deduplication table.
pub fn decode_write_id_change(command: Bytes) -> Option<WriteIdChange> {
    let request = match ShardCommand::decode(command).ok()?.kind? {
        Kind::Write(request) => request,
        Kind::PlannedWrite(write) => write.request?,
        Kind::ExpireClientsThroughIndex(index) => return Some(WriteIdChange::Expiry(index)),
        _ => return None,
    };
    let (target, write_id) = request.target.zip(request.write_id)?;
    Some(WriteIdChange::from_write(
        (
            &write_id.list_record_ids(&target.tenant)[0],
            write_id.sequence,
        ),
        (&target.tenant, target.get_layout_version()),
    ))
}

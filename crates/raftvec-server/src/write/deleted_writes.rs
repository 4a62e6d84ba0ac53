//! Refuses the retry of a write that a deleted collection of the same name or alias has answered.

use std::collections::BTreeSet;

use raftvec_api::sharding::get_tenant;
use raftvec_api::{ALLOCATED_ID_PREFIX, Error, Result, Target, WriteId, WriteRequest};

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
    let alias = request.target.as_ref().and_then(Target::find_alias_route);
    if let Some(alias) = alias.filter(|alias| !alias.deleted_collections.is_empty()) {
        if cluster.get_topology()?.version < alias.topology_version {
            return Err(Error::unavailable(format!(
                "the node has yet to learn of topology version {}",
                alias.topology_version
            )));
        }
        for name in alias.deleted_collections.lines() {
            check_collection(cluster, name, request, write_id).await?;
        }
    }
    check_collection(cluster, &spec.name, request, write_id).await
}

async fn check_collection(
    cluster: &ClusterNode,
    name: &str,
    request: &WriteRequest,
    write_id: &WriteId,
) -> Result<()> {
    let sets = Box::pin(cluster.fetch_deleted_writes(name)).await?;
    // Only the home shard stores a declared layout's version, which scopes the ids on all shards.
    let tenant = get_tenant(&request.target);
    let versions = sets.iter().flat_map(|set| set.list_layout_versions(tenant));
    for version in BTreeSet::from_iter(versions) {
        let record_ids = write_id.scope_to_layout(version).list_record_ids(tenant);
        if (record_ids.iter()).any(|id| {
            sets.iter()
                .any(|set| set.contains_id(id, write_id.sequence))
        }) {
            return Err(Error::failed_precondition(format!(
                "the idempotency key or write_id was used for a deleted collection named {name:?}; \
                 use a new one"
            )));
        }
    }
    Ok(())
}

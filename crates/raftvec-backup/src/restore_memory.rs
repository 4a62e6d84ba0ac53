//! Checks that a restore fits on every node that will load it. A node checks only the shards that
//! are uploaded to it, and not those that it fetches from a peer.

use raftvec_api::{ClusterStatus, Collection, Error, ErrorCode, NodeStatus, Result};
use raftvec_snapshot::Manifest;
use raftvec_store::estimate_resident_bytes;

/// `manifests` are those of the shards of `collection`. A node that does not answer is not checked.
pub(crate) fn check_voter_memory(
    status: &ClusterStatus,
    collection: &Collection,
    manifests: &[Manifest],
) -> Result<()> {
    for status in &status.nodes {
        let (Some(node), Some(memory)) = (&status.node, &status.memory) else {
            continue;
        };
        let required_bytes: u64 = (0..)
            .zip(&collection.shards)
            .zip(manifests)
            .filter(|&((shard_index, placement), _)| {
                placement.node_ids.contains(&node.id)
                    && !has_started_loading(status, collection, shard_index)
            })
            .map(|(_, manifest)| estimate_resident_bytes(manifest))
            .sum();
        let available_bytes = memory.growth_limit_bytes.saturating_sub(memory.used_bytes);
        if required_bytes > available_bytes {
            let message = format!(
                "the memory of node {:?} is full: the restore needs {} MiB, and {} MiB are available; delete items, or add memory or nodes",
                node.name,
                required_bytes.div_ceil(1 << 20),
                available_bytes >> 20,
            );
            return Err(Error::new(ErrorCode::MemoryFull, message));
        }
    }
    Ok(())
}

/// When a restore resumes, the node's usage already includes such a replica.
fn has_started_loading(status: &NodeStatus, collection: &Collection, shard_index: u32) -> bool {
    let name = collection.spec.as_ref().map(|spec| &spec.name);
    status.replicas.iter().any(|replica| {
        Some(&replica.collection) == name
            && replica.shard_index == shard_index
            && replica.applied_index.max(replica.snapshot_index) > 0
    })
}

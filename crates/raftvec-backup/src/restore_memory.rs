//! Reserves the memory of a restore on every node that will load it, which also checks its disk space.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use raftvec_api::{Collection, Error, ErrorCode, RestoreMemoryRequest};
use tokio::time::{Instant, sleep};

use crate::ClusterConnection;
use crate::restore::{POLL_INTERVAL, is_transient};

/// For a replica that is still being opened, for memory that others have reserved, and for an eviction.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct RestoreMemory<'a> {
    pub connection: &'a ClusterConnection,
    pub collection: &'a Collection,
    /// The memory of one replica of each shard of `collection`.
    pub shard_bytes: Vec<u64>,
    /// The size of each shard's files.
    pub shard_disk_bytes: Vec<u64>,
    /// The part of `shard_bytes` that can stay on disk.
    pub shard_payload_bytes: Vec<u64>,
}

impl RestoreMemory<'_> {
    /// Reserves all shards on the nodes that answer. After a refusal, no node holds a reservation.
    ///
    /// The nodes are asked in order of their ids, so that two restores do not wait for each other.
    pub async fn reserve_collection(&self) -> Result<()> {
        let mut status = self.connection.client.get_cluster_status().await?;
        status.nodes.retain(|node| node.reachable);
        let mut node_ids = Vec::from_iter(
            status
                .nodes
                .iter()
                .flat_map(|status| &status.node)
                .map(|node| node.id),
        );
        node_ids.sort_unstable();
        node_ids.retain(|&node_id| self.iter_hosted_shards(node_id).next().is_some());
        for (index, &node_id) in node_ids.iter().enumerate() {
            let shard_bytes = self.iter_hosted_shards(node_id).collect();
            if let Err(error) = self.reserve_on_node(node_id, shard_bytes).await {
                for &node_id in &node_ids[..index] {
                    // If this fails, the deletion of the collection releases the memory.
                    _ = self.send_request(node_id, BTreeMap::new()).await;
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns whether every voter of the shard has its reservation, which a restart ends.
    pub async fn reserve_shard(&self, shard_index: u32) -> Result<bool> {
        let shard_bytes = [(shard_index, self.shard_bytes[shard_index as usize])];
        for &node_id in &self.collection.shards[shard_index as usize].node_ids {
            if !self.reserve_on_node(node_id, shard_bytes.into()).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns false if the node does not answer.
    async fn reserve_on_node(&self, node_id: u64, shard_bytes: BTreeMap<u32, u64>) -> Result<bool> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let Err(error) = self.send_request(node_id, shard_bytes.clone()).await else {
                return Ok(true);
            };
            let has_time = Instant::now() < deadline;
            match error.downcast_ref().map(Error::code) {
                Some(ErrorCode::OutcomeUnknown) => return Ok(false),
                Some(ErrorCode::Overloaded) if has_time => {}
                _ if !is_transient(&error) => return Err(error),
                _ if !has_time => return Ok(false),
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn send_request(&self, node_id: u64, shard_bytes: BTreeMap<u32, u64>) -> Result<()> {
        let node = self.connection.find_node(node_id).await?;
        let select_shards = |byte_counts: &[u64]| {
            let indexes = shard_bytes.keys();
            indexes
                .map(|&index| (index, byte_counts[index as usize]))
                .collect()
        };
        let request = RestoreMemoryRequest {
            collection_uuid: self.collection.uuid.clone(),
            shard_disk_bytes: select_shards(&self.shard_disk_bytes),
            shard_payload_bytes: select_shards(&self.shard_payload_bytes),
            shard_bytes,
        };
        let result = self.connection.reserve_restore_memory(&node, request).await;
        result.with_context(|| format!("node {:?}", node.name))
    }

    /// Iterates over the index and the memory of each shard that `node_id` is a voter of.
    fn iter_hosted_shards(&self, node_id: u64) -> impl Iterator<Item = (u32, u64)> {
        let shards = (0..).zip(self.collection.shards.iter().zip(&self.shard_bytes));
        shards
            .filter(move |(_, (placement, _))| placement.node_ids.contains(&node_id))
            .map(|(shard_index, (_, &byte_count))| (shard_index, byte_count))
    }
}

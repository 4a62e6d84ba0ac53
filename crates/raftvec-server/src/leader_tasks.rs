//! The commands that a shard's leader proposes by itself.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::shard_command;

use crate::shard_service::propose_command;
use crate::write_driver::resume_bulk_writes;
use crate::{ClusterNode, ShardReplica};

const COMPACTION_INTERVAL: Duration = Duration::from_millis(500);
const ANNOUNCEMENT_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// A deduplication record is kept for at least this many intervals after its client's last write.
const RETAINED_SAMPLE_COUNT: usize = 15;

/// Runs until it is dropped.
pub async fn run_leader_tasks(cluster: ClusterNode) {
    tokio::join!(
        expire_clients(&cluster),
        advance_compaction(&cluster),
        resume_bulk_writes(&cluster),
        expire_announcements(&cluster)
    );
}

/// Samples each replica's applied index, and expires the clients whose last write precedes a
/// sample that is old enough. Ages come from the monotonic clock, and a restart only delays expiry.
async fn expire_clients(cluster: &ClusterNode) {
    let mut samples = VecDeque::<HashMap<_, _>>::new();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let get_position = |shard: Arc<ShardReplica>| {
            (
                shard.replica.get_group_id(),
                shard.machine.shard.get_applied_index(),
            )
        };
        samples.push_front(
            cluster
                .list_replicas()
                .into_iter()
                .map(get_position)
                .collect(),
        );
        let Some(expired_indexes) = samples.remove(RETAINED_SAMPLE_COUNT) else {
            continue;
        };
        for shard in list_led_shards(cluster) {
            if let Some(&index) = expired_indexes.get(&shard.replica.get_group_id())
                && shard.machine.shard.get_client_count() > 0
            {
                propose_expiry(&shard, index).await;
            }
        }
    }
}

/// Each log entry does a bounded amount of compaction, so a shard that is idle after a large
/// delete needs further entries. An idle shard also needs one to adopt a new cluster version.
async fn advance_compaction(cluster: &ClusterNode) {
    loop {
        tokio::time::sleep(COMPACTION_INTERVAL).await;
        for shard in list_led_shards(cluster) {
            let store = &shard.machine.shard;
            if store.has_pending_compaction()
                || store.get_format_version() < cluster.get_cluster_version()
            {
                propose_noop(&shard).await;
            }
        }
    }
}

/// Releases the memory that a failed leader has announced.
async fn expire_announcements(cluster: &ClusterNode) {
    loop {
        tokio::time::sleep(ANNOUNCEMENT_EXPIRY_INTERVAL).await;
        for shard in cluster.list_replicas() {
            shard
                .machine
                .announced_growth
                .update_reservations(&shard.machine.shard);
        }
    }
}

pub fn list_led_shards(cluster: &ClusterNode) -> Vec<Arc<ShardReplica>> {
    let mut shards = cluster.list_replicas();
    shards.retain(|shard| shard.replica.get_leader() == cluster.get_node_id());
    shards
}

/// An expiry through index 0 expires no client.
pub async fn propose_noop(shard: &ShardReplica) {
    propose_expiry(shard, 0).await;
}

async fn propose_expiry(shard: &ShardReplica, through_index: u64) {
    let command = shard_command::Kind::ExpireClientsThroughIndex(through_index);
    if let Err(error) = propose_command(shard, command).await {
        tracing::debug!(group_id = shard.replica.get_group_id(), %error, "a leader task is deferred");
    }
}

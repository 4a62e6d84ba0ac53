//! The commands that a shard's leader proposes by itself.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::write_request::Operation;
use raftvec_api::{FenceAliases, WriteRequest, shard_command};
use raftvec_cluster::ReplicaScan;

use crate::proposals::{list_led_shards, propose_command, propose_expiry, propose_noop};
use crate::write::write_driver::resume_bulk_writes;
use crate::{ClusterNode, ShardReplica};

const COMPACTION_INTERVAL: Duration = Duration::from_millis(500);
const ANNOUNCEMENT_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const ALIAS_FENCE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// A deduplication record is kept for at least this many intervals after its client's last write.
const RETAINED_SAMPLE_COUNT: usize = 15;

/// Runs until it is dropped.
pub async fn run_leader_tasks(cluster: ClusterNode) {
    tokio::join!(
        expire_clients(&cluster),
        advance_compaction(&cluster),
        resume_bulk_writes(&cluster),
        fence_former_aliases(&cluster),
        expire_announcements(&cluster)
    );
}

/// Samples each replica's applied index, and expires the clients whose last write precedes a
/// sample that is old enough. Ages come from the monotonic clock, and a restart only delays expiry.
async fn expire_clients(cluster: &ClusterNode) {
    let mut samples = VecDeque::<HashMap<_, _>>::new();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let get_position =
            |shard: Arc<ShardReplica>| (shard.replica.get_group_id(), LogSample::new(&shard));
        samples.push_front(
            cluster
                .list_replicas()
                .into_iter()
                .map(get_position)
                .collect(),
        );
        let Some(expired_samples) = samples.remove(RETAINED_SAMPLE_COUNT) else {
            continue;
        };
        for shard in list_led_shards(cluster) {
            if let Some(sample) = expired_samples.get(&shard.replica.get_group_id())
                && let Some(index) = sample.find_index_in(LogSample::new(&shard))
                && shard.machine.shard.get_client_count() > 0
            {
                propose_expiry(&shard, index).await;
            }
        }
    }
}

/// A replica's position in one history of its log. An override starts another with the same indexes.
#[derive(Clone, Copy)]
struct LogSample {
    /// That of the term, and that of the state, which a replica replaces after it has learned the term.
    override_epochs: [u64; 2],
    applied_index: u64,
}

impl LogSample {
    fn new(shard: &ShardReplica) -> Self {
        let store = &shard.machine.shard;
        Self {
            override_epochs: [
                shard.replica.get_override_epoch(),
                store.get_override_epoch(),
            ],
            applied_index: store.get_applied_index(),
        }
    }

    /// Returns the sample's index if it belongs to the history of `current`.
    fn find_index_in(self, current: Self) -> Option<u64> {
        (self.override_epochs == current.override_epochs).then_some(self.applied_index)
    }
}

/// Each log entry does a bounded amount of compaction, so a shard that is idle after a large
/// delete needs further entries. An idle shard also needs one to adopt a new cluster version.
async fn advance_compaction(cluster: &ClusterNode) {
    let mut scan = ReplicaScan::new(cluster);
    loop {
        tokio::time::sleep(COMPACTION_INTERVAL).await;
        for shard in scan.list_led_shards() {
            let store = &shard.machine.shard;
            if store.has_pending_compaction()
                || store.get_format_version() < cluster.get_cluster_version()
            {
                propose_noop(&shard).await;
            }
        }
    }
}

/// Finishes the change of an alias whose request was interrupted, or whose fence an override has lost.
async fn fence_former_aliases(cluster: &ClusterNode) {
    let mut scan = ReplicaScan::new(cluster);
    loop {
        tokio::time::sleep(ALIAS_FENCE_INTERVAL).await;
        let topology = cluster.get_topology().unwrap_or_default();
        let mut versions = HashMap::new();
        for former in (topology.alias_histories.values()).flat_map(|history| &history.collections) {
            let version = versions.entry(&former.uuid).or_default();
            *version = former.topology_version.max(*version);
        }
        if versions.is_empty() {
            continue;
        }
        for shard in scan.list_led_shards() {
            if let Some(&topology_version) = versions.get(&shard.collection.uuid)
                && topology_version > shard.machine.shard.get_min_alias_version()
            {
                let request = WriteRequest {
                    operation: Some(Operation::FenceAliases(FenceAliases { topology_version })),
                    ..WriteRequest::default()
                };
                // The next round repeats a failed proposal.
                _ = propose_command(&shard, shard_command::Kind::Write(request)).await;
            }
        }
    }
}

/// Releases the memory that a failed leader has announced.
async fn expire_announcements(cluster: &ClusterNode) {
    let mut scan = ReplicaScan::new(cluster);
    loop {
        tokio::time::sleep(ANNOUNCEMENT_EXPIRY_INTERVAL).await;
        for shard in scan.list_replicas() {
            shard
                .machine
                .announced_growth
                .update_reservations(&shard.machine.shard);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::LogSample;

    #[test]
    fn sample_of_a_lost_history_expires_no_client() {
        let current = LogSample {
            override_epochs: [7, 7],
            applied_index: 600,
        };
        for (override_epochs, expected_index) in
            [([0, 0], None), ([7, 0], None), ([7, 7], Some(500))]
        {
            let sample = LogSample {
                override_epochs,
                applied_index: 500,
            };
            assert_eq!(sample.find_index_in(current), expected_index);
        }
    }
}

//! Selects the replicas that one round of a periodic task visits.

use std::sync::Arc;

use crate::{ClusterNode, ShardMachine, ShardReplica};

/// A visit costs a few cache misses, and a node's tasks run about 60 rounds a second.
const MAX_QUIESCENT_COUNT: usize = 32;

/// Lists every active replica in each round, and the quiescent ones in rotation. A replica's state
/// changes with its log, which resumes it, so only work that is due to time or to the node waits.
pub struct ReplicaScan<S> {
    cluster: ClusterNode<S>,
    next_offset: usize,
}

impl<S: ShardMachine> ReplicaScan<S> {
    /// Each task needs its own scan.
    pub fn new(cluster: &ClusterNode<S>) -> Self {
        Self {
            cluster: cluster.clone(),
            next_offset: 0,
        }
    }

    /// Returns the replicas of the next round.
    pub fn list_replicas(&mut self) -> Vec<Arc<ShardReplica<S>>> {
        let Some(member) = self.cluster.shared.member.get() else {
            return Vec::new();
        };
        let (view, quiescent_groups) = (member.view.load(), member.host.get_quiescent_groups());
        let offsets = self.next_offset..self.next_offset + MAX_QUIESCENT_COUNT;
        let mut quiescent_count = 0;
        let selected = view.list_hosted_shards().filter(|hosted| {
            !quiescent_groups.contains_key(&hosted.group_id) || {
                quiescent_count += 1;
                offsets.contains(&(quiescent_count - 1))
            }
        });
        let shards = selected.map(|hosted| hosted.shard.clone()).collect();
        self.next_offset = if offsets.end < quiescent_count {
            offsets.end
        } else {
            0
        };
        shards
    }

    /// Returns those replicas of the next round that lead their shards.
    pub fn list_led_shards(&mut self) -> Vec<Arc<ShardReplica<S>>> {
        let mut shards = self.list_replicas();
        shards.retain(|shard| shard.replica.get_leader() == self.cluster.get_node_id());
        shards
    }
}

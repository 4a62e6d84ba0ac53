//! Decides from the nodes' reports whether any disk may hold data that must be purged.

use std::collections::BTreeMap;
use std::time::SystemTime;

use raftvec_api::{
    Collection, ContinuousBackup, NodeStatus, PendingPurge, PurgeStatus, ReplicaStatus,
};

/// A replica that lags has not seen the latest request, so each is compared with the greatest
/// target of its shard. The replica that acknowledged the request has it whenever it serves.
pub(crate) fn summarize_purges(nodes: &[NodeStatus], collections: &[Collection]) -> PurgeStatus {
    let mut target_indexes = BTreeMap::<_, u64>::new();
    for replica in nodes.iter().flat_map(|node| &node.replicas) {
        let target_index = target_indexes.entry(get_shard(replica)).or_default();
        *target_index = replica.purge_target_index.max(*target_index);
    }
    let mut pending = Vec::new();
    for node in nodes {
        let node_id = node.node.as_ref().map_or(0, |node| node.id);
        let mut add_pending = |(collection, shard_index): (&str, u32), reason: &str| {
            pending.push(PendingPurge {
                node_id,
                collection: collection.to_owned(),
                shard_index,
                reason: reason.to_owned(),
            });
        };
        if !node.reachable || !node.waiting_for.is_empty() {
            add_pending(("", 0), "the node is unreachable");
        } else if node.is_purging {
            add_pending(("", 0), "the node is deleting replicas or log files");
        }
        for replica in &node.replicas {
            let shard = get_shard(replica);
            if is_deleted(replica, collections) {
                add_pending(
                    shard,
                    "the collection is being created, restored or deleted",
                );
            } else if replica.phase != "serving" {
                add_pending(shard, "the replica is recovering");
            } else if replica.purged_index < target_indexes[&shard] {
                add_pending(shard, "the replica is rewriting its files");
            } else if replica.tenant_moves.iter().any(|known| known.is_running()) {
                // The move's copies of a deleted tenant are purged when its attempt ends.
                add_pending(shard, "a tenant is moving");
            }
        }
    }
    // A replica that lags may lack a deletion, but the one that acknowledged it has it.
    let replicas = nodes.iter().flat_map(|node| &node.replicas);
    let target_times = replicas.map(|replica| replica.purge_target_time_s);
    PurgeStatus {
        is_complete: pending.is_empty(),
        items_purged_before_time_s: match pending.is_empty() {
            true => target_times.fold(get_unix_time_s(), u64::min),
            false => 0,
        },
        pending,
        ..PurgeStatus::default()
    }
}

/// A point that is captured after a complete purge lacks the purged data, so only earlier ones matter.
pub(crate) fn add_backup_times(purge: PurgeStatus, backups: &[ContinuousBackup]) -> PurgeStatus {
    let time_s = get_unix_time_s();
    let policies = backups.iter().flat_map(|backup| &backup.policy);
    // One interval passes until the next removal starts, and another is left for its duration.
    let expiry_times = policies
        .map(|policy| time_s + policy.retention_s + 2 * policy.get_expiry_interval().as_secs());
    let purged_times = backups.iter().map(|backup| backup.purged_before_time_s);
    PurgeStatus {
        backups_expire_time_s: expiry_times
            .max()
            .filter(|_| purge.is_complete)
            .unwrap_or(0),
        backups_purged_before_time_s: purged_times.fold(time_s, u64::min),
        ..purge
    }
}

fn get_unix_time_s() -> u64 {
    let time = SystemTime::UNIX_EPOCH.elapsed();
    time.unwrap_or_default().as_secs()
}

fn get_shard(replica: &ReplicaStatus) -> (&str, u32) {
    (&replica.collection, replica.shard_index)
}

fn is_deleted(replica: &ReplicaStatus, collections: &[Collection]) -> bool {
    let mut specs = collections.iter().flat_map(|collection| &collection.spec);
    !specs.any(|spec| spec.name == replica.collection)
}

#[cfg(test)]
mod tests {
    use raftvec_api::{CollectionSpec, Node};

    use super::*;

    #[test]
    fn purge_is_complete_only_if_every_node_reports_the_greatest_target() {
        let create_node = |id, purge_target_index, purged_index| NodeStatus {
            node: Some(Node {
                id,
                ..Node::default()
            }),
            reachable: true,
            replicas: vec![ReplicaStatus {
                collection: "passages".into(),
                phase: "serving".into(),
                purge_target_index,
                purge_target_time_s: 100 + id,
                purged_index,
                ..ReplicaStatus::default()
            }],
            ..NodeStatus::default()
        };
        let collections = [Collection {
            spec: Some(CollectionSpec {
                name: "passages".into(),
                ..CollectionSpec::default()
            }),
            ..Collection::default()
        }];
        let list_pending_nodes = |second_node, collections: &[Collection]| {
            let status = summarize_purges(&[create_node(1, 9, 9), second_node], collections);
            assert_eq!(status.is_complete, status.pending.is_empty());
            let expected_time_s = if status.is_complete { 101 } else { 0 };
            assert_eq!(status.items_purged_before_time_s, expected_time_s);
            Vec::from_iter(status.pending.iter().map(|pending| pending.node_id))
        };
        let purged_node = create_node(2, 9, 9);
        assert_eq!(
            list_pending_nodes(purged_node.clone(), &collections),
            [0; 0]
        );
        assert_eq!(list_pending_nodes(purged_node.clone(), &[]), [1, 2]);
        let changes: [fn(&mut NodeStatus); 4] = [
            |node| node.reachable = false,
            |node| node.is_purging = true,
            |node| node.replicas[0].phase = "loading".into(),
            |node| {
                (
                    node.replicas[0].purge_target_index,
                    node.replicas[0].purged_index,
                ) = (4, 4)
            },
        ];
        for change in changes {
            let mut node = purged_node.clone();
            change(&mut node);
            assert_eq!(list_pending_nodes(node, &collections), [2]);
        }
    }
}

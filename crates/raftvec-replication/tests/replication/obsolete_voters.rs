//! The override of a disk that was copied before the voters changed.

use std::time::Duration;

use raftvec_replication::{NodeId, OverridePlacement, ReplicationConfig};
use tokio::time::sleep;

use crate::cluster::{Cluster, GROUP_ID};
use crate::membership::change_voters;

const SETTLING_TIME: Duration = Duration::from_secs(5);

/// Overrides the running voters. The nodes below 10 that are not in `node_ids` have been removed.
async fn force_rejoin(cluster: &Cluster, node_ids: &[NodeId]) {
    sleep(SETTLING_TIME).await;
    for &voter in &cluster.voters {
        if cluster.nodes[&voter].host.is_some() {
            let replica = cluster.get_replica(voter);
            replica.set_override_placement(OverridePlacement {
                voters: cluster.voters.clone(),
                node_ids: node_ids.iter().copied().collect(),
                next_node_id: 10,
            });
            replica.force_rejoin();
        }
    }
    sleep(SETTLING_TIME).await;
}

/// Replaces the voters 1 to `old_count` by `voters`. Then node 1 returns with an earlier disk, and
/// the other `voters` with empty ones. The former voters are stopped.
async fn restore_after_change(old_count: u64, voters: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::start_with(old_count, ReplicationConfig::default()).await;
    cluster.write_commands(3).await;
    cluster.assert_converged().await;
    let old_disk = cluster.copy_disk(1);
    for &node_id in voters.iter().filter(|&&node_id| node_id > old_count) {
        cluster.start_node(node_id);
    }
    change_voters(&mut cluster, voters.iter().copied().collect()).await;
    cluster.write_commands(3).await;
    for node_id in Vec::from_iter(cluster.nodes.keys().copied()) {
        cluster.kill_node(node_id).await;
    }
    cluster.restore_disk(1, old_disk);
    cluster.acknowledged.truncate(3);
    cluster
}

#[tokio::test(start_paused = true)]
async fn override_replaces_voters_that_were_removed_from_the_cluster() {
    for voters in [&[1][..], &[1, 4], &[1, 4, 5]] {
        let mut cluster = restore_after_change(3, voters).await;
        voters[1..].iter().for_each(|&id| cluster.wipe_disk(id));
        voters.iter().for_each(|&id| cluster.start_node(id));
        force_rejoin(&cluster, voters).await;
        cluster.write_commands(1).await;
        cluster.assert_converged().await;

        for &node_id in voters {
            cluster.cut_power(node_id).await;
            cluster.start_node(node_id);
        }
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn override_replaces_former_voters_only_once_they_cannot_form_a_quorum() {
    let mut cluster = restore_after_change(3, &[1]).await;
    cluster.start_node(1);
    let mut hosts = Vec::new();
    for node_id in [2, 3] {
        force_rejoin(&cluster, &[1, 2, 3]).await;
        cluster.assert_unavailable().await;
        cluster.wipe_disk(node_id);
        cluster.start_node(node_id);
        let host = cluster
            .nodes
            .get_mut(&node_id)
            .unwrap()
            .host
            .take()
            .unwrap();
        host.remove_replica(GROUP_ID).await.unwrap();
        hosts.push(host);
    }
    force_rejoin(&cluster, &[1, 2, 3]).await;
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// Node 1 could lead alone, while node 3 leads with the vote of the empty node 2.
#[tokio::test(start_paused = true)]
async fn override_of_a_log_from_before_growth_waits_for_every_voter() {
    let mut cluster = restore_after_change(1, &[1, 2, 3]).await;
    cluster.wipe_disk(2);
    [1, 2].into_iter().for_each(|id| cluster.start_node(id));
    force_rejoin(&cluster, &[1, 2, 3]).await;
    if cluster.propose_on(1, "late").await.is_ok() {
        cluster.acknowledged.push("late".into());
    }
    cluster.block_link(1, 3);
    cluster.block_link(3, 1);
    cluster.start_node(3);
    sleep(SETTLING_TIME).await;
    let is_leader = |node_id| cluster.get_status(node_id).is_leader;
    assert!(!(is_leader(1) && is_leader(3)));
    assert_eq!(cluster.acknowledged.len(), 3);

    cluster.network.unblock_links();
    force_rejoin(&cluster, &[1, 2, 3]).await;
    assert_eq!(cluster.wait_for_first_read(1).await.len(), 6);
}

//! Full disks, failed syncs and overload.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use raftvec_replication::{NodeId, Refusal, ReplicationConfig};
use tokio::time::sleep;

use crate::cluster::{Cluster, REQUEST_TIMEOUT};

async fn set_free_space(cluster: &Cluster, node_id: NodeId, byte_count: u64) {
    let file_system = &cluster.nodes[&node_id].file_system;
    file_system.set_capacity(file_system.get_used_bytes().saturating_add(byte_count));
    sleep(Duration::from_secs(1)).await;
}

#[tokio::test(start_paused = true)]
async fn full_disk_refuses_writes_keeps_a_snapshot_and_recovers_without_a_restart() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.wait_for_leader().await;
    cluster.write_until_trimmed().await;
    cluster.write_commands(3).await;
    let newest_manifest = cluster
        .list_files(leader, ".manifest")
        .into_iter()
        .max()
        .unwrap();
    for node_id in cluster.get_roles().await.into_iter().rev() {
        set_free_space(&cluster, node_id, 0).await;
    }
    assert!(cluster.get_host(leader).is_disk_full());
    let waiting_for = cluster.get_status(leader).waiting_for;
    assert!(waiting_for.unwrap().contains("disk space"));
    assert_eq!(
        cluster.propose_on(leader, "refused").await,
        Err(Refusal::DiskFull.into())
    );
    assert!(cluster.get_replica(leader).save_snapshot().await.is_err());
    assert_eq!(cluster.list_files(leader, ".manifest"), [newest_manifest]);
    let status = cluster.get_status(leader);
    assert!(status.first_log_index <= status.snapshot_index + 1);
    cluster.assert_converged().await;

    for node_id in cluster.get_roles().await {
        set_free_space(&cluster, node_id, u64::MAX).await;
    }
    assert!(!cluster.get_replica(leader).is_disk_full());
    cluster.write_until_trimmed().await;
}

#[tokio::test(start_paused = true)]
async fn reserve_admits_deletes_and_the_whole_log_is_then_trimmed() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.wait_for_leader().await;
    cluster.write_until_trimmed().await;
    set_free_space(&cluster, leader, 16 << 20).await;
    assert!(cluster.get_replica(leader).is_disk_full());
    let index = cluster.write_command("delete".into()).await;
    cluster
        .wait_until("the log is trimmed", || {
            cluster.get_status(leader).first_log_index > index
        })
        .await;
    assert_eq!(cluster.list_files(leader, ".manifest").len(), 1);
    cluster.restart_node(leader).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn idle_replica_on_a_full_disk_releases_its_fallback_without_a_further_write() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_until_trimmed().await;
    let index = cluster.write_command(vec![0; 2 << 20].into()).await;
    cluster.assert_converged().await;
    cluster.get_replica(follower).save_snapshot().await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let is_trimmed = || cluster.get_status(follower).first_log_index > index;
    assert!(!is_trimmed());
    set_free_space(&cluster, follower, 16 << 20).await;
    cluster.wait_until("the log is trimmed", is_trimmed).await;
}

/// Leaves each disk only its reserve. Returns a killed follower, and the entry that it lacks.
async fn delete_without_follower(cluster: &mut Cluster) -> (NodeId, u64) {
    cluster.write_until_trimmed().await;
    for node_id in cluster.get_roles().await.into_iter().rev() {
        set_free_space(cluster, node_id, 16 << 20).await;
    }
    let [_, follower, _] = cluster.get_roles().await;
    cluster.kill_node(follower).await;
    (follower, cluster.write_command("delete".into()).await)
}

async fn assert_follower_replays(cluster: &mut Cluster, follower: NodeId) {
    cluster.start_node(follower);
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(follower).transferred_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn leader_on_a_full_disk_keeps_the_entries_that_a_restarting_follower_lacks() {
    let mut cluster = Cluster::start().await;
    let (follower, index) = delete_without_follower(&mut cluster).await;
    let leader = cluster.wait_for_leader().await;
    sleep(Duration::from_secs(10)).await;
    assert!(cluster.get_status(leader).snapshot_index >= index);
    assert_eq!(cluster.list_files(leader, ".manifest").len(), 1);
    assert_follower_replays(&mut cluster, follower).await;
    let is_trimmed = || cluster.get_status(leader).first_log_index > index;
    cluster.wait_until("the log is trimmed", is_trimmed).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_on_full_disks_keep_their_last_entries_during_an_election() {
    let mut cluster = Cluster::start().await;
    let (follower, _) = delete_without_follower(&mut cluster).await;
    for node_id in (1..=3).filter(|&node_id| node_id != follower) {
        cluster.isolate_node(node_id);
    }
    sleep(Duration::from_secs(10)).await;
    cluster.network.unblock_links();
    cluster.wait_for_leader().await;
    assert_follower_replays(&mut cluster, follower).await;
}

#[tokio::test(start_paused = true)]
async fn leader_on_a_full_disk_releases_a_large_or_old_tail() {
    for (command_bytes, absence_s) in [(1 << 20, 10), (1, 70)] {
        let mut cluster = Cluster::start().await;
        let (_, index) = delete_without_follower(&mut cluster).await;
        for _ in 0..5 {
            cluster.write_command(vec![0; command_bytes].into()).await;
        }
        sleep(Duration::from_secs(absence_s)).await;
        let status = cluster.get_status(cluster.wait_for_leader().await);
        assert!(status.first_log_index > index, "absence_s={absence_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn leader_reports_a_full_disk_when_no_majority_has_space() {
    let mut cluster = Cluster::start().await;
    let [leader, first, second] = cluster.get_roles().await;
    set_free_space(&cluster, first, 0).await;
    assert!(!cluster.get_replica(leader).is_disk_full());
    cluster.write_commands(3).await;
    set_free_space(&cluster, second, 0).await;
    assert!(cluster.get_replica(leader).is_disk_full());
    for node_id in [first, second] {
        set_free_space(&cluster, node_id, u64::MAX).await;
        assert!(!cluster.get_replica(leader).is_disk_full());
    }
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn failed_sync_of_a_snapshot_never_leads_to_trimming() {
    for sync_count in 0..5 {
        let mut cluster = Cluster::start_with(1, ReplicationConfig::default()).await;
        cluster.write_commands(25).await;
        cluster.nodes[&1].file_system.fail_sync_after(sync_count);
        assert!(cluster.get_replica(1).save_snapshot().await.is_err());
        assert_eq!(cluster.get_status(1).snapshot_index, 0);
        cluster.write_until_trimmed().await;
        cluster.write_commands(1).await;
        cluster.cut_power(1).await;
        cluster.start_node(1);
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_without_space_transfers_leadership_to_the_follower_that_has_space() {
    let cluster = Cluster::start().await;
    let [leader, full_follower, healthy_follower] = cluster.get_roles().await;
    set_free_space(&cluster, full_follower, 16 << 20).await;
    set_free_space(&cluster, leader, 16 << 20).await;
    assert_eq!(cluster.wait_for_leader().await, healthy_follower);
}

#[tokio::test(start_paused = true)]
async fn leader_that_cannot_store_a_vote_stops_claiming_leadership() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.wait_for_leader().await;
    cluster.nodes[&leader].log_disk.set_full(true);
    cluster.write_commands(1).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!cluster.get_status(leader).is_leader);
    cluster.write_commands(20).await;
    cluster.nodes[&leader].log_disk.set_full(false);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn stalled_follower_disk_does_not_stop_writes() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.nodes[&follower].log_disk.set_full(true);
    cluster.write_commands(500).await;
    assert!(cluster.get_status(follower).last_log_index < 20);
    cluster.nodes[&follower].log_disk.set_full(false);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn proposals_over_the_queue_limit_are_refused_and_never_apply() {
    let config = ReplicationConfig {
        max_unapplied_bytes: 1 << 20,
        ..Default::default()
    };
    let mut cluster = Cluster::start_with(3, config).await;
    let replica = cluster.get_replica(cluster.wait_for_leader().await);
    let command = Bytes::from(vec![0; 64 << 10]);
    for result in
        join_all((0..100).map(|_| replica.propose(command.clone(), REQUEST_TIMEOUT))).await
    {
        match result {
            Ok(_) => cluster.acknowledged.push(command.clone()),
            Err(error) => assert_eq!(error, Refusal::Overloaded.into()),
        }
    }
    assert_eq!(cluster.acknowledged.len(), 16);
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn proposals_that_timed_out_still_count_toward_the_queue_limit() {
    let config = ReplicationConfig {
        max_unapplied_bytes: 1 << 20,
        ..Default::default()
    };
    let cluster = Cluster::start_with(3, config).await;
    let leader = cluster.wait_for_leader().await;
    cluster.isolate_node(leader);
    let mut result = Ok(Bytes::new());
    for _ in 0..50 {
        result = cluster
            .get_replica(leader)
            .propose(vec![0; 64 << 10].into(), Duration::from_millis(1))
            .await;
    }
    assert_eq!(result, Err(Refusal::Overloaded.into()));
    assert!(cluster.get_status(leader).log_bytes < 2 << 20);
}

#[tokio::test(start_paused = true)]
async fn leader_is_elected_when_fsync_is_slower_than_the_election_timeout() {
    let mut cluster = Cluster::start().await;
    for node in cluster.nodes.values() {
        node.log_disk.set_max_fsync_ms(3000);
    }
    for _ in 0..10 {
        let leader = cluster.wait_for_leader().await;
        cluster.restart_node(leader).await;
        cluster.assert_converged().await;
        cluster.write_commands(1).await;
    }
}

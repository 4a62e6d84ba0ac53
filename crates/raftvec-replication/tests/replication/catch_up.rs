//! The return of a replica with an intact disk. All times are simulated.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use raftvec_replication::{NodeId, ReadConsistency, ReplicaPhase, ReplicationConfig};
use raftvec_transport::{Handler, Service, TransportError};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

const COMMAND_BYTES: usize = 600 << 10;

#[tokio::test(start_paused = true)]
async fn returning_replica_waits_for_no_heartbeat_or_backoff() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    for (absence_ms, is_trimmed) in [(5_010, false), (5_230, false), (5_010, true), (5_230, true)] {
        cluster.kill_node(follower).await;
        cluster.write_commands(5).await;
        if is_trimmed {
            cluster.write_until_trimmed().await;
        }
        sleep(Duration::from_millis(absence_ms)).await;
        let started_at = Instant::now();
        cluster.start_node(follower);
        assert_eq!(
            cluster.wait_for_first_read(follower).await,
            cluster.acknowledged
        );
        let elapsed = started_at.elapsed();
        assert!(
            elapsed < Duration::from_millis(if is_trimmed { 150 } else { 40 }),
            "{elapsed:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn replica_behind_the_trimmed_log_loads_only_the_downloaded_snapshot() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_and_save(25).await;
    let outdated_index = cluster.get_status(follower).snapshot_index;
    cluster.write_commands(3).await;
    cluster.kill_node(follower).await;
    cluster.write_until_trimmed().await;
    cluster.start_node(follower);
    cluster.assert_converged().await;
    let restored_indexes = cluster.nodes[&follower]
        .state
        .restored_indexes
        .lock()
        .clone();
    assert!(
        outdated_index > 0 && matches!(restored_indexes[..], [index] if index > outdated_index),
        "restored_indexes={restored_indexes:?}, outdated_index={outdated_index}"
    );
    assert_eq!(cluster.get_status(follower).repair_count, 0);
}

#[tokio::test(start_paused = true)]
async fn replica_that_downloads_before_its_load_keeps_saving_snapshots() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_and_save(25).await;
    cluster.write_commands(3).await;
    cluster.kill_node(follower).await;
    cluster.write_until_trimmed().await;
    cluster.start_node(follower);
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(follower).snapshots_installed, 1);
    let index = cluster.write_commands(3).await;
    cluster.assert_converged().await;
    cluster.get_replica(follower).request_snapshot();
    let has_saved = || cluster.get_status(follower).snapshot_index == index;
    cluster.wait_until("the follower saves", has_saved).await;
}

#[tokio::test(start_paused = true)]
async fn new_leader_keeps_the_log_for_its_absent_predecessor() {
    let mut cluster = Cluster::start().await;
    for (node_id, node) in &cluster.nodes {
        *node.state.index.lock() = Some(vec![*node_id as u8; 1 << 20].into());
    }
    cluster.write_until_trimmed().await;
    let leader = cluster.wait_for_leader().await;
    cluster.kill_node(leader).await;
    for _ in 0..3 {
        cluster.write_and_save(5).await;
        sleep(Duration::from_secs(5)).await;
    }
    cluster.start_node(leader);
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(leader).transferred_bytes, 0);
}

/// Delays every second large request, so that its successor overtakes it.
struct ReorderingHandler {
    inner: Arc<dyn Handler>,
    large_request_count: AtomicU64,
    received_bytes: AtomicU64,
}

#[async_trait::async_trait]
impl Handler for ReorderingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        self.received_bytes
            .fetch_add(request.len() as u64, Ordering::Relaxed);
        if request.len() > COMMAND_BYTES {
            let index = self.large_request_count.fetch_add(1, Ordering::Relaxed);
            sleep(Duration::from_millis(50 + index % 2 * 50)).await;
        }
        self.inner.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn reordered_appends_are_sent_once_and_report_progress() {
    const COMMAND_COUNT: usize = 60;
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_and_save(3).await;
    cluster.kill_node(follower).await;
    for index in 0..COMMAND_COUNT {
        cluster
            .write_command(vec![index as u8; COMMAND_BYTES].into())
            .await;
    }
    cluster.start_node(follower);
    let handler = Arc::new(ReorderingHandler {
        inner: cluster.get_host(follower).get_raft_handler(),
        large_request_count: AtomicU64::new(0),
        received_bytes: AtomicU64::new(0),
    });
    cluster
        .network
        .register_handler(&follower.to_string(), Service::Raft, handler.clone());

    let get_progress = || cluster.get_status(follower).recovery.unwrap();
    let has_estimate = || get_progress().estimated_remaining.is_some();
    cluster
        .wait_until("the remaining time is estimated", has_estimate)
        .await;
    let progress = get_progress();
    assert_eq!(progress.source, "leader");
    assert!(
        (1..progress.total_bytes).contains(&progress.completed_bytes),
        "{progress:?}"
    );

    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(follower).recovery, None);
    let received_bytes = handler.received_bytes.load(Ordering::Relaxed) as usize;
    assert_eq!(received_bytes / COMMAND_BYTES, COMMAND_COUNT);
}

/// Returns a cluster that transfers 1 MiB/s.
async fn start_paced_cluster() -> Cluster {
    let config = ReplicationConfig {
        max_transfer_bytes_per_s: NonZeroU64::new(1 << 20),
        ..ReplicationConfig::default()
    };
    Cluster::start_with(3, config).await
}

async fn start_paced_cluster_and_kill_follower() -> (Cluster, NodeId) {
    let mut cluster = start_paced_cluster().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.kill_node(follower).await;
    (cluster, follower)
}

#[tokio::test(start_paused = true)]
async fn missed_entries_are_paced_and_survive_a_power_loss_between_parts() {
    let (mut cluster, follower) = start_paced_cluster_and_kill_follower().await;
    // About 3 MiB, in entries both smaller and larger than the initial window.
    for value in 1..=80 {
        cluster
            .write_command(vec![value; usize::from(value) << 10].into())
            .await;
    }
    let started_at = Instant::now();
    cluster.start_node(follower);
    sleep(Duration::from_millis(700)).await;
    cluster.cut_power(follower).await;
    cluster.start_node(follower);

    assert!(cluster.wait_for_first_read(follower).await == cluster.acknowledged);
    assert_eq!(cluster.get_status(follower).transferred_bytes, 0);
    assert!(started_at.elapsed() > Duration::from_secs(2));
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn entries_for_an_empty_disk_are_paced_although_no_append_has_failed() {
    let mut cluster = start_paced_cluster().await;
    let [_, follower, _] = cluster.get_roles().await;
    for value in 0..96 {
        cluster.write_command(vec![value; 32 << 10].into()).await;
    }
    cluster.assert_converged().await;
    sleep(Duration::from_millis(300)).await;
    cluster.wipe_node(follower).await;
    let started_at = Instant::now();
    cluster.start_node(follower);

    assert!(cluster.wait_for_first_read(follower).await == cluster.acknowledged);
    assert_eq!(cluster.get_status(follower).transferred_bytes, 0);
    assert!(started_at.elapsed() > Duration::from_secs(2));
}

#[tokio::test(start_paused = true)]
async fn follower_that_the_commit_needs_is_not_paced() {
    for victim_index in 0..2 {
        let mut cluster = start_paced_cluster().await;
        let roles @ [_, _, lagging] = cluster.get_roles().await;
        cluster.kill_node(lagging).await;
        for value in 0..128 {
            cluster.write_command(vec![value; 64 << 10].into()).await;
        }
        cluster.start_node(lagging);
        sleep(Duration::from_millis(500)).await;
        assert!(!cluster.get_replica(lagging).is_serving());

        cluster.kill_node(roles[victim_index]).await;
        let started_at = Instant::now();
        cluster.write_commands(1).await;
        let elapsed = started_at.elapsed();
        assert!(
            elapsed < Duration::from_millis(700),
            "victim_index={victim_index} elapsed={elapsed:?}"
        );
    }
}

/// Stores the entries of the first large request, and never answers it.
struct ResponseDroppingHandler {
    inner: Arc<dyn Handler>,
    large_request_count: AtomicU64,
}

#[async_trait::async_trait]
impl Handler for ResponseDroppingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let is_dropped = request.len() > COMMAND_BYTES
            && self.large_request_count.fetch_add(1, Ordering::Relaxed) == 0;
        let response = self.inner.handle(request).await;
        if is_dropped {
            std::future::pending().await
        }
        response
    }
}

/// Kills `follower`, lets the leader trim up to its pin, and asserts that it returns by replay.
async fn assert_replay_after_trimming(cluster: &mut Cluster, follower: NodeId) {
    cluster.kill_node(follower).await;
    for (node_id, node) in &cluster.nodes {
        *node.state.index.lock() = Some(vec![*node_id as u8; 8 << 20].into());
    }
    for _ in 0..2 {
        cluster.write_and_save(1).await;
        sleep(Duration::from_secs(2)).await;
    }
    cluster.start_node(follower);
    assert!(cluster.wait_for_first_read(follower).await == cluster.acknowledged);
    assert_eq!(cluster.get_status(follower).transferred_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn replica_that_crashes_between_reordered_responses_replays() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_and_save(3).await;
    let handler = Arc::new(ResponseDroppingHandler {
        inner: cluster.get_host(follower).get_raft_handler(),
        large_request_count: AtomicU64::new(0),
    });
    cluster
        .network
        .register_handler(&follower.to_string(), Service::Raft, handler);
    cluster.write_command(vec![0; COMMAND_BYTES].into()).await;
    sleep(Duration::from_millis(50)).await;
    assert_replay_after_trimming(&mut cluster, follower).await;
}

#[tokio::test(start_paused = true)]
async fn replica_that_crashes_between_paced_parts_replays() {
    let (mut cluster, follower) = start_paced_cluster_and_kill_follower().await;
    for value in 0..60 {
        cluster.write_command(vec![value; 32 << 10].into()).await;
    }
    cluster.start_node(follower);
    sleep(Duration::from_millis(700)).await;
    assert_replay_after_trimming(&mut cluster, follower).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_replica_reports_catching_up_until_it_has_the_missed_entries() {
    for role_index in 0..2 {
        let mut cluster = Cluster::start().await;
        let node_id = cluster.get_roles().await[role_index];
        cluster.isolate_node(node_id);
        sleep(Duration::from_secs(3)).await;
        let status = cluster.get_status(node_id);
        assert_eq!(status.phase, ReplicaPhase::CatchingUp);
        assert!(status.waiting_for.is_some());
        let consistency = ReadConsistency::Session {
            index: 0,
            max_staleness: Duration::MAX,
        };
        assert!(cluster.read_commands(node_id, consistency).await.is_ok());

        let last_index = cluster.write_commands(5).await;
        cluster.network.unblock_links();
        let is_serving = || cluster.get_replica(node_id).is_serving();
        cluster.wait_until("the replica serves", is_serving).await;
        assert!(cluster.get_status(node_id).applied_index >= last_index);
    }
}

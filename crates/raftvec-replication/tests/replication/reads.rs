//! Read consistency and the catch-up gate.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use raftvec_replication::ReadConsistency::{self, Linearizable};
use raftvec_replication::{ReadError, ReplicaPhase, ReplicationConfig};
use raftvec_transport::{Handler, Service, TransportError};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, REQUEST_TIMEOUT};

fn create_session(index: u64, max_staleness_s: u64) -> ReadConsistency {
    ReadConsistency::Session {
        index,
        max_staleness: Duration::from_secs(max_staleness_s),
    }
}

#[tokio::test(start_paused = true)]
async fn follower_sees_a_session_write_before_the_next_heartbeat() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    for _ in 0..30 {
        let index = cluster.write_commands(1).await;
        let started_at = Instant::now();
        assert_eq!(
            cluster
                .read_commands(follower, create_session(index, 2))
                .await
                .unwrap(),
            cluster.acknowledged
        );
        assert!(
            started_at.elapsed() < Duration::from_millis(20),
            "{:?} of simulated time",
            started_at.elapsed()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn isolated_replica_answers_only_within_the_token_and_the_staleness_limit() {
    for role_index in 0..2 {
        let mut cluster = Cluster::start().await;
        let old_index = cluster.write_commands(1).await;
        sleep(Duration::from_secs(10)).await;
        let node_id = cluster.get_roles().await[role_index];
        cluster.isolate_node(node_id);
        assert!(
            cluster
                .read_commands(node_id, create_session(old_index, 2))
                .await
                .is_ok()
        );
        assert_eq!(
            cluster.read_commands(node_id, Linearizable).await,
            Err(ReadError::NoMajority)
        );
        assert_eq!(
            cluster
                .read_commands(node_id, create_session(old_index, 2))
                .await,
            Err(ReadError::NoMajority)
        );

        let new_index = cluster.write_commands(1).await;
        assert!(
            cluster
                .read_commands(node_id, create_session(old_index, 3600))
                .await
                .is_ok()
        );
        assert_eq!(
            cluster
                .read_commands(node_id, create_session(new_index, 3600))
                .await,
            Err(ReadError::Behind {
                required_index: new_index,
                applied_index: old_index
            })
        );
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_replica_answers_nothing_until_it_reaches_a_leader() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    cluster.isolate_node(follower);
    cluster.restart_node(follower).await;
    cluster.write_commands(3).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(
        cluster
            .read_commands(follower, create_session(0, 3600))
            .await,
        Err(ReadError::Recovering(ReplicaPhase::CatchingUp))
    );
    assert!(cluster.get_status(follower).waiting_for.is_some());
    cluster.network.unblock_links();
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn read_permit_delays_the_reset_of_a_rebuild() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    let replica = cluster.get_replica(follower);
    let permit = replica
        .wait_for_read(Linearizable, REQUEST_TIMEOUT)
        .await
        .unwrap();
    replica.rebuild_from_peers("test");
    for _ in 0..1000 {
        sleep(Duration::from_millis(1)).await;
        assert_eq!(
            *cluster.nodes[&follower].state.commands.lock(),
            cluster.acknowledged
        );
    }
    drop(permit);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn leader_and_one_follower_of_five_confirm_no_read_index() {
    let cluster = Cluster::start_with(5, ReplicationConfig::default()).await;
    let leader = cluster.wait_for_leader().await;
    let minority = [leader, leader % 5 + 1];
    for other in (1..=5).filter(|node_id| !minority.contains(node_id)) {
        for member in minority {
            cluster.block_link(member, other);
            cluster.block_link(other, member);
        }
    }
    assert_eq!(
        cluster.read_commands(minority[1], Linearizable).await,
        Err(ReadError::NoMajority)
    );
}

#[tokio::test(start_paused = true)]
async fn follower_learns_of_a_commit_during_its_own_fsync() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.nodes[&follower].log_disk.set_max_fsync_ms(100);
    for _ in 0..5 {
        sleep(Duration::from_secs(2)).await;
        let index = cluster.write_commands(1).await;
        sleep(Duration::from_millis(10)).await;
        cluster.isolate_node(follower);
        let commands = cluster
            .read_commands(follower, create_session(index, 2))
            .await;
        assert_eq!(commands.unwrap(), cluster.acknowledged);
        cluster.network.unblock_links();
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_leader_that_reaches_its_followers_answers_no_stale_read() {
    // The election must fall between two heartbeats, either of which would reveal it.
    for delay_ms in (0..200).step_by(40) {
        let mut cluster = Cluster::start().await;
        let [leader, first, second] = cluster.get_roles().await;
        cluster.write_commands(1).await;
        sleep(Duration::from_millis(1_000 + delay_ms)).await;
        cluster.network.remove_handlers(&leader.to_string());
        let is_leader = |node_id| cluster.get_status(node_id).is_leader;
        cluster
            .wait_until("a follower leads", || is_leader(first) || is_leader(second))
            .await;
        cluster.write_commands(1).await;
        if let Ok(commands) = cluster.read_commands(leader, Linearizable).await {
            assert_eq!(commands, cluster.acknowledged, "delay_ms={delay_ms}");
        }
    }
}

struct CountingHandler(Arc<dyn Handler>, Arc<AtomicU64>);

#[async_trait]
impl Handler for CountingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn linearizable_read_takes_one_request_on_any_of_three_replicas() {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(1).await;
    sleep(Duration::from_secs(1)).await;
    let request_count = Arc::new(AtomicU64::new(0));
    for node_id in 1..=3 {
        let handler = cluster.get_host(node_id).get_raft_handler();
        let handler = Arc::new(CountingHandler(handler, request_count.clone()));
        (cluster.network).register_handler(&node_id.to_string(), Service::Raft, handler);
    }
    for node_id in 1..=3 {
        for _ in 0..100 {
            let commands = cluster.read_commands(node_id, Linearizable).await;
            assert_eq!(commands.unwrap(), cluster.acknowledged);
        }
        // The periodic requests of 200 ms add a few.
        let count = request_count.swap(0, Ordering::Relaxed);
        assert!((100..=115).contains(&count), "node {node_id}: {count}");
    }
}

#[tokio::test(start_paused = true)]
async fn silent_follower_delays_one_read_of_the_leader() {
    for role_index in 1..3 {
        let mut cluster = Cluster::start().await;
        cluster.write_commands(1).await;
        sleep(Duration::from_secs(1)).await;
        let roles = cluster.get_roles().await;
        cluster.isolate_node(roles[role_index]);
        let mut durations = Vec::new();
        for _ in 0..20 {
            let started_at = Instant::now();
            let commands = cluster.read_commands(roles[0], Linearizable).await;
            assert_eq!(commands.unwrap(), cluster.acknowledged);
            durations.push(started_at.elapsed().as_millis());
        }
        durations.sort();
        // A round trip takes 2 ms of simulated time, and a read may wait for a periodic round.
        assert!(durations[18] <= 4 && durations[19] <= 12, "{durations:?}");
    }
}

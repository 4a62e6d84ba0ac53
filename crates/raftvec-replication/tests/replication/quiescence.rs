//! Groups without requests. All times are simulated.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use raftvec_replication::{ClusterId, GroupId, NodeId, ReadConsistency, ReplicaPhase};
use raftvec_transport::{Handler, Service, TransportError, decode_message};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::demotion::{kill_and_demote, start_with_arbiter};

const SESSION_READ: ReadConsistency = ReadConsistency::Session {
    index: 0,
    max_staleness: Duration::from_secs(2),
};

async fn wait_until_quiescent(cluster: &Cluster) {
    let is_quiescent = || (1..=3).all(|node_id| cluster.get_status(node_id).is_quiescent);
    cluster
        .wait_until("the group is quiescent", is_quiescent)
        .await;
}

async fn start_quiescent_cluster() -> Cluster {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(3).await;
    wait_until_quiescent(&cluster).await;
    sleep(Duration::from_secs(60)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn first_request_needs_no_election_at_any_time() {
    let mut cluster = start_quiescent_cluster().await;
    let roles = cluster.get_roles().await;
    for round in 0..8 {
        for node_id in roles {
            assert_eq!(cluster.get_status(node_id).phase, ReplicaPhase::Serving);
        }
        let start_time = Instant::now();
        if round % 2 == 0 {
            cluster.write_commands(1).await;
        } else {
            let replica = cluster.get_replica(roles[round % 3]);
            replica
                .wait_for_read(SESSION_READ, Duration::from_secs(1))
                .await
                .unwrap();
        }
        assert!(
            start_time.elapsed() < Duration::from_millis(20),
            "round={round}"
        );
        wait_until_quiescent(&cluster).await;
        sleep(Duration::from_millis(2_000 + 450 * round as u64)).await;
    }
    assert_eq!(cluster.get_roles().await, roles);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn reads_on_one_follower_keep_the_group_active() {
    let cluster = start_quiescent_cluster().await;
    let [leader, follower, _] = cluster.get_roles().await;
    for _ in 0..30 {
        let replica = cluster.get_replica(follower);
        replica
            .wait_for_read(SESSION_READ, Duration::from_secs(1))
            .await
            .unwrap();
        sleep(Duration::from_millis(1_030)).await;
        assert!(!cluster.get_status(follower).is_quiescent);
    }
    assert!(cluster.get_status(leader).is_leader);
}

#[tokio::test(start_paused = true)]
async fn failed_leader_is_replaced_without_a_request() {
    for (is_silent, expected_ms) in [(false, 100), (true, 550)] {
        let mut cluster = start_quiescent_cluster().await;
        let [leader, b, c] = cluster.get_roles().await;
        let start_time = Instant::now();
        if is_silent {
            cluster.isolate_node(leader);
        } else {
            cluster.kill_node(leader).await;
        }
        let has_successor = || cluster.get_status(b).is_leader || cluster.get_status(c).is_leader;
        cluster.wait_until("a follower leads", has_successor).await;
        let duration = start_time.elapsed();
        assert!(
            duration < Duration::from_millis(expected_ms),
            "{duration:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn isolated_follower_stops_serving_and_answers_no_stale_read() {
    let mut cluster = start_quiescent_cluster().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.isolate_node(follower);
    cluster.write_commands(1).await;
    let replica = cluster.get_replica(follower);
    let read = replica.wait_for_read(SESSION_READ, Duration::from_secs(3));
    assert!(read.await.is_err());
    assert!(!replica.is_serving());
    cluster.network.unblock_links();
    cluster.assert_converged().await;
    wait_until_quiescent(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn wiped_follower_recovers_without_a_request() {
    let mut cluster = start_quiescent_cluster().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.wipe_node(follower).await;
    cluster.start_node(follower);
    wait_until_quiescent(&cluster).await;
    cluster.assert_converged().await;
}

/// Drops the requests of `source`, but not the responses that it sends.
struct EgressFilter {
    handler: Arc<dyn Handler>,
    source: NodeId,
}

#[async_trait]
impl Handler for EgressFilter {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let (_, _, source): (ClusterId, GroupId, NodeId) = decode_message(&request)?;
        if source == self.source {
            return std::future::pending().await;
        }
        self.handler.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn idle_group_replaces_a_leader_whose_outgoing_connections_fail() {
    let cluster = start_quiescent_cluster().await;
    let [source, followers @ ..] = cluster.get_roles().await;
    for node_id in followers {
        let handler = cluster.get_host(node_id).get_raft_handler();
        let filter = Arc::new(EgressFilter { handler, source });
        (cluster.network).register_handler(&node_id.to_string(), Service::Raft, filter);
    }
    sleep(Duration::from_secs(5)).await;
    assert!(
        followers
            .iter()
            .any(|&node_id| cluster.get_status(node_id).is_leader)
    );
}

#[tokio::test(start_paused = true)]
async fn group_quiesces_without_its_demoted_voter_and_resumes_for_its_return() {
    for is_killed in [true, false] {
        let (mut cluster, _, [leader, follower, absent]) = start_with_arbiter().await;
        match is_killed {
            true => kill_and_demote(&mut cluster, absent).await,
            false => cluster.isolate_node(absent),
        }
        for _ in 0..2 {
            cluster.write_commands(1).await;
            let is_quiescent = || [leader, follower].map(|id| cluster.get_status(id).is_quiescent);
            (cluster.wait_until("the others are quiescent", || is_quiescent() == [true; 2])).await;
            sleep(Duration::from_secs(30)).await;
            assert_eq!(is_quiescent(), [true; 2]);
            assert_eq!(cluster.get_status(leader).demoted_voter, Some(absent));
            assert!(cluster.get_replica(leader).is_serving());
        }
        let start_time = Instant::now();
        match is_killed {
            true => cluster.start_node(absent),
            false => cluster.network.unblock_links(),
        }
        let is_serving = || cluster.get_replica(absent).is_serving();
        cluster.wait_until("the voter serves", is_serving).await;
        let duration = start_time.elapsed();
        assert!(duration < Duration::from_secs(3), "{duration:?}");
        cluster.assert_converged().await;
        wait_until_quiescent(&cluster).await;
    }
}

struct DelayingHandler(Arc<dyn Handler>);

#[async_trait]
impl Handler for DelayingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        sleep(Duration::from_millis(80)).await;
        self.0.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn periodic_request_in_flight_does_not_prevent_quiescence() {
    let mut cluster = start_quiescent_cluster().await;
    let leader = cluster.wait_for_leader().await;
    let handler = DelayingHandler(cluster.get_host(leader).get_raft_handler());
    (cluster.network).register_handler(&leader.to_string(), Service::Raft, Arc::new(handler));
    for round in 0..10 {
        sleep(Duration::from_millis(1_000 + 20 * round)).await;
        cluster.write_commands(1).await;
        // The first attempt finds the write, and the second one must succeed.
        sleep(Duration::from_secs(12)).await;
        for node_id in 1..=3 {
            assert!(cluster.get_status(node_id).is_quiescent, "round={round}");
        }
    }
}

//! The replacement of a silent leader. All times are simulated.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftvec_replication::{NodeId, ReadConsistency};
use raftvec_transport::{Handler, Service, TransportError};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

/// Returns the time from cutting off the leader until a write is acknowledged.
async fn measure_silent_failover(cluster: &mut Cluster) -> Duration {
    let [leader, b, c] = cluster.get_roles().await;
    let started_at = Instant::now();
    cluster.isolate_node(leader);
    let has_successor = || cluster.get_status(b).is_leader || cluster.get_status(c).is_leader;
    cluster.wait_until("a follower leads", has_successor).await;
    cluster.write_commands(1).await;
    let duration = started_at.elapsed();
    cluster.network.unblock_links();
    cluster.assert_converged().await;
    sleep(Duration::from_secs(2)).await;
    duration
}

#[tokio::test(start_paused = true)]
async fn silence_timeout_grows_after_repeated_failovers_and_then_resets() {
    let mut cluster = Cluster::start().await;
    let mut durations = Vec::new();
    for _ in 0..7 {
        durations.push(measure_silent_failover(&mut cluster).await);
    }
    assert!(durations[0] < Duration::from_millis(550), "{durations:?}");
    assert!(
        durations.iter().any(|duration| duration.as_secs() >= 2),
        "{durations:?}"
    );
    sleep(Duration::from_secs(30)).await;
    assert!(measure_silent_failover(&mut cluster).await < Duration::from_millis(550));
}

/// Passes each request to `inner` after a delay, as a busy node does, even if its sender has stopped.
struct QueueingHandler {
    inner: Arc<dyn Handler>,
    /// Only requests of this size wait.
    min_request_bytes: usize,
    delay: Duration,
}

#[async_trait::async_trait]
impl Handler for QueueingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        if request.len() < self.min_request_bytes {
            return self.inner.handle(request).await;
        }
        let (inner, delay) = (self.inner.clone(), self.delay);
        let task = tokio::spawn(async move {
            sleep(delay).await;
            inner.handle(request).await
        });
        task.await.unwrap()
    }
}

/// Kills the leader while its last append waits for `delay` on the followers at `role_indexes`. The
/// other follower never receives it. Returns the time until a write is acknowledged.
async fn measure_failover_with_late_append(role_indexes: &[usize], delay: Duration) -> Duration {
    const COMMAND_BYTES: usize = 1_000;
    let mut cluster = Cluster::start().await;
    let roles @ [leader, ..] = cluster.get_roles().await;
    for (index, &follower) in roles.iter().enumerate().skip(1) {
        let handler = QueueingHandler {
            inner: cluster.get_host(follower).get_raft_handler(),
            min_request_bytes: COMMAND_BYTES,
            delay: if role_indexes.contains(&index) {
                delay
            } else {
                Duration::from_hours(1)
            },
        };
        (cluster.network).register_handler(&follower.to_string(), Service::Raft, Arc::new(handler));
    }
    let replica = cluster.get_replica(leader);
    let proposal = replica.propose(vec![0; COMMAND_BYTES].into(), Duration::from_millis(3));
    assert!(proposal.await.is_err());
    for &follower in &roles[1..] {
        let handler = cluster.get_host(follower).get_raft_handler();
        (cluster.network).register_handler(&follower.to_string(), Service::Raft, handler);
    }
    cluster.kill_node(leader).await;

    let started_at = Instant::now();
    cluster.write_commands(1).await;
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn append_that_is_handled_after_the_leaders_exit_does_not_delay_the_election() {
    let mut durations = Vec::new();
    for role_indexes in [&[1][..], &[2], &[1, 2]] {
        for delay in (6..20).map(Duration::from_millis) {
            durations.push(measure_failover_with_late_append(role_indexes, delay).await);
        }
    }
    assert!(
        durations.iter().all(|duration| duration.as_millis() < 300),
        "{durations:?}"
    );
}

/// A delay near the interval between the followers' campaigns makes both candidates at once.
#[tokio::test(start_paused = true)]
async fn split_vote_is_repeated_before_the_election_timeout() {
    for (role_index, delay_ms) in (52..68).map(|index| (1 + index % 2, index / 2)) {
        let mut cluster = Cluster::start().await;
        let roles = cluster.get_roles().await;
        cluster.write_commands(1).await;
        sleep(Duration::from_millis(50)).await;
        let handler = QueueingHandler {
            inner: cluster.get_host(roles[role_index]).get_raft_handler(),
            min_request_bytes: 0,
            delay: Duration::from_millis(delay_ms as u64),
        };
        let address = roles[role_index].to_string();
        (cluster.network).register_handler(&address, Service::Raft, Arc::new(handler));
        cluster.kill_node(roles[0]).await;

        let started_at = Instant::now();
        cluster.write_commands(1).await;
        let elapsed = started_at.elapsed();
        assert!(
            elapsed < Duration::from_millis(400),
            "role_index={role_index} delay_ms={delay_ms} elapsed={elapsed:?}"
        );
    }
}

struct HoldingHandler;

#[async_trait::async_trait]
impl Handler for HoldingHandler {
    async fn handle(&self, _request: Bytes) -> Result<Bytes, TransportError> {
        std::future::pending().await
    }
}

/// Holds the requests to `leader` for 8 s, in which reads keep every replica of `node_ids` active.
async fn hold_inbound_requests(cluster: &Cluster, leader: NodeId, node_ids: &[NodeId]) {
    let handler = Arc::new(HoldingHandler);
    (cluster.network).register_handler(&leader.to_string(), Service::Raft, handler);
    for _ in 0..80 {
        for &node_id in node_ids {
            let replica = cluster.get_replica(node_id);
            let read = replica.wait_for_read(ReadConsistency::Linearizable, Duration::ZERO);
            _ = read.await;
        }
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_that_receives_no_request_transfers_its_leadership() {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(1).await;
    let roles @ [leader, ..] = cluster.get_roles().await;
    hold_inbound_requests(&cluster, leader, &roles).await;
    assert_ne!(cluster.wait_for_leader().await, leader);
    cluster.write_commands(1).await;
    cluster.restart_node(leader).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn leader_that_receives_no_request_stays_if_the_others_are_no_quorum() {
    let mut cluster = Cluster::start().await;
    let [leader, follower, stopped] = cluster.get_roles().await;
    cluster.kill_node(stopped).await;
    hold_inbound_requests(&cluster, leader, &[leader, follower]).await;
    assert!(cluster.propose_on(leader, "command").await.is_ok());
}

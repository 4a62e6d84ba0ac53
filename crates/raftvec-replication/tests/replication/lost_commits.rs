//! A replica knows a commit position beyond its log, and the override gives up those entries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_replication::NodeId;
use raftvec_transport::{Handler, Service, TransportError};
use tokio::time::sleep;

use crate::cluster::Cluster;

const SETTLING_TIME: Duration = Duration::from_secs(3);
/// Delays a new leader's first sync, until which openraft keeps the previous commit position.
const MAX_FSYNC_MS: u64 = 100;

struct RecordingHandler {
    inner: Arc<dyn Handler>,
    requests: Mutex<Vec<Bytes>>,
}

#[async_trait::async_trait]
impl Handler for RecordingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        self.requests.lock().push(request.clone());
        self.inner.handle(request).await
    }
}

/// Returns once a follower that received only the heartbeats of the last writes leads by the
/// override. Also returns that node, and the requests that it received after those writes.
async fn elect_lagging_follower(cluster: &mut Cluster) -> (NodeId, Vec<Bytes>) {
    let [leader, wiped, lagging] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    cluster.assert_converged().await;
    cluster.nodes[&lagging].file_system.set_capacity(0);
    sleep(SETTLING_TIME).await;
    cluster.write_commands(10).await;
    let handler = Arc::new(RecordingHandler {
        inner: cluster.get_host(lagging).get_raft_handler(),
        requests: Mutex::default(),
    });
    let network = &cluster.network;
    network.register_handler(&lagging.to_string(), Service::Raft, handler.clone());
    sleep(SETTLING_TIME).await;
    cluster.kill_node(leader).await;
    cluster.wipe_node(wiped).await;
    let requests = handler.requests.lock().clone();

    let node = &cluster.nodes[&lagging];
    node.file_system.set_capacity(u64::MAX);
    node.log_disk.set_max_fsync_ms(MAX_FSYNC_MS);
    cluster.start_node(wiped);
    sleep(SETTLING_TIME).await;
    assert!(cluster.get_replica(wiped).force_rejoin());
    cluster.acknowledged.truncate(3);
    assert_eq!(cluster.wait_for_leader().await, lagging);
    (lagging, requests)
}

#[tokio::test(start_paused = true)]
async fn follower_ignores_a_commit_position_from_before_the_override() {
    let mut cluster = Cluster::start().await;
    elect_lagging_follower(&mut cluster).await;
    sleep(SETTLING_TIME).await;
    cluster.assert_converged().await;
    cluster.write_commands(20).await;
    cluster.assert_converged().await;
    // A replica that has restarted after a false commit has applied some commands twice.
    for node in cluster.nodes.values().filter(|node| node.host.is_some()) {
        assert_eq!(*node.state.applied_count.lock(), cluster.acknowledged.len());
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_heartbeat_from_before_the_override_commits_nothing_on_the_new_leader() {
    let mut cluster = Cluster::start().await;
    let (leader, requests) = elect_lagging_follower(&mut cluster).await;
    cluster.isolate_node(leader);
    let expected_index = cluster.get_status(leader).committed_index;
    let handler = cluster.get_host(leader).get_raft_handler();
    futures::future::join_all(requests.into_iter().map(|request| handler.handle(request))).await;
    sleep(Duration::from_millis(MAX_FSYNC_MS)).await;
    let status = cluster.get_status(leader);
    assert_eq!(status.committed_index, expected_index);
    assert_eq!(status.applied_index, expected_index);

    cluster.network.unblock_links();
    cluster.assert_converged().await;
}

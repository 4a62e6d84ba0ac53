//! Members that answer reads, and that no voter depends on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_replication::{NodeId, ReplicationError};
use raftvec_transport::{Handler, Service, TransportError};
use tokio::time::sleep;

use crate::cluster::{Cluster, REQUEST_TIMEOUT};

async fn change_members(
    cluster: &Cluster,
    voters: &[NodeId],
    read_replicas: &[NodeId],
) -> Result<(), ReplicationError> {
    let [voters, read_replicas] = [voters, read_replicas].map(|ids| ids.iter().copied().collect());
    let leader = cluster.get_replica(cluster.wait_for_leader().await);
    leader
        .change_members(voters, read_replicas, REQUEST_TIMEOUT)
        .await
}

async fn start_with_read_replica() -> Cluster {
    let mut cluster = Cluster::start().await;
    cluster.write_until_trimmed().await;
    cluster.start_node(4);
    change_members(&cluster, &[1, 2, 3], &[4]).await.unwrap();
    cluster.assert_converged().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn read_replica_is_not_counted() {
    let mut cluster = start_with_read_replica().await;
    let [leader, first, second] = cluster.get_roles().await;
    cluster.kill_node(first).await;
    cluster.kill_node(second).await;
    assert!(cluster.propose_on(leader, "unsaved").await.is_err());
}

#[tokio::test(start_paused = true)]
async fn lost_read_replica_delays_neither_trimming_nor_a_restart_of_the_voters() {
    let mut cluster = start_with_read_replica().await;
    cluster.kill_node(4).await;
    sleep(Duration::from_secs(31)).await;
    cluster.write_until_trimmed().await;
    for node_id in 1..=3 {
        cluster.cut_power(node_id).await;
    }
    (1..=3).for_each(|node_id| cluster.start_node(node_id));
    cluster.assert_converged().await;
    cluster.start_node(4);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn read_replica_and_voter_exchange_their_roles_only_on_request() {
    let mut cluster = start_with_read_replica().await;
    let [leader, first, second] = cluster.get_roles().await;
    let overlap = change_members(&cluster, &[1, 2, 3], &[3]).await;
    assert!(matches!(overlap, Err(ReplicationError::InvalidArgument(_))));
    assert_eq!(cluster.get_status(leader).voters, [1, 2, 3].into());

    change_members(&cluster, &[leader, first, 4], &[second])
        .await
        .unwrap();
    let status = cluster.get_status(leader);
    assert_eq!(
        [status.voters, status.learners, status.read_replicas],
        [[leader, first, 4].into(), BTreeSet::new(), [second].into()]
    );
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// Records the last field of each transfer request, which is `is_optional`.
struct RecordingDonor(Arc<dyn Handler>, Mutex<BTreeSet<bool>>);

#[async_trait]
impl Handler for RecordingDonor {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        self.1.lock().insert(request.ends_with(&[1]));
        self.0.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn copy_is_optional_only_for_a_new_member_while_no_voter_is_missing() {
    let mut cluster = Cluster::start().await;
    cluster.write_until_trimmed().await;
    let [leader, first, second] = cluster.get_roles().await;
    let handler = cluster.get_host(leader).get_transfer_handler();
    let donor = Arc::new(RecordingDonor(handler, Mutex::default()));
    (cluster.network).register_handler(&leader.to_string(), Service::Transfer, donor.clone());
    let take_flags = || std::mem::take(&mut *donor.1.lock());

    cluster.start_node(4);
    change_members(&cluster, &[1, 2, 3], &[4]).await.unwrap();
    cluster.assert_converged().await;
    assert_eq!(take_flags(), [true].into());

    cluster.wipe_node(first).await;
    cluster.start_node(first);
    cluster.assert_converged().await;
    assert_eq!(take_flags(), [false].into());

    cluster.kill_node(second).await;
    sleep(Duration::from_secs(2)).await;
    cluster.start_node(5);
    change_members(&cluster, &[leader, first, 5], &[4])
        .await
        .unwrap();
    assert_eq!(take_flags(), [false].into());
}

//! Damaged snapshots, manifests and logs, and diverged state.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use raftvec_log::LogDiskImage;
use raftvec_replication::{ClusterId, NodeId, ReplicationConfig};
use raftvec_snapshot::{FileRef, SimulatedFileSystem};
use raftvec_transport::{Handler, Service, TransportError};
use rustix::io::Errno;
use tokio::time::sleep;

use crate::cluster::{Cluster, GROUP_ID};

/// Returns a group whose snapshots hold the first 15 and the first 30 of its 33 commands.
async fn start_with_snapshots(voter_count: u64) -> Cluster {
    let mut cluster = Cluster::start_with(voter_count, ReplicationConfig::default()).await;
    cluster.write_until_trimmed().await;
    cluster.write_commands(3).await;
    sleep(Duration::from_secs(1)).await;
    cluster
}

async fn assert_repaired(cluster: &Cluster, node_id: NodeId, expected_damage: &str) {
    cluster
        .wait_until("damage is reported", || {
            cluster.get_status(node_id).repair_count > 0
        })
        .await;
    cluster.assert_converged().await;
    let damage = cluster.get_status(node_id).last_damage.unwrap();
    assert!(damage.contains(expected_damage), "{damage}");
}

#[tokio::test(start_paused = true)]
async fn damaged_newest_snapshot_falls_back_to_the_previous_one_without_peers() {
    let mut cluster = start_with_snapshots(1).await;
    cluster.corrupt_data_file(1, 20..30);
    cluster.restart_node(1).await;
    assert_repaired(&cluster, 1, "snapshot").await;
    assert_eq!(*cluster.nodes[&1].state.applied_count.lock(), 18);
    cluster.write_until_trimmed().await;
}

#[tokio::test(start_paused = true)]
async fn load_that_lacks_a_resource_is_retried_and_discards_no_snapshot() {
    for (voter_count, error) in [(1, Errno::MFILE), (3, Errno::NOMEM)] {
        for failure_count in [1, 2, 20] {
            let mut cluster = start_with_snapshots(voter_count).await;
            let expected_paths = cluster.list_files(1, "");
            let snapshot_index = cluster.get_status(1).snapshot_index;
            cluster.restart_node(1).await;
            let state = &cluster.nodes[&1].state;
            *state.restore_errors.lock() = vec![error; failure_count];
            cluster.assert_converged().await;
            assert_eq!(cluster.list_files(1, ""), expected_paths);
            assert_eq!(
                *state.restored_indexes.lock(),
                vec![snapshot_index; failure_count + 1]
            );
            assert_eq!(cluster.get_status(1).repair_count, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn empty_newest_manifest_falls_back_to_the_previous_one_without_peers() {
    let mut cluster = start_with_snapshots(1).await;
    let manifest_path = cluster.list_files(1, ".manifest").pop().unwrap();
    cluster.nodes[&1]
        .file_system
        .truncate_file(&manifest_path, 0)
        .unwrap();
    cluster.restart_node(1).await;
    assert_repaired(&cluster, 1, ".manifest").await;
    assert_eq!(*cluster.nodes[&1].state.applied_count.lock(), 18);
}

#[tokio::test(start_paused = true)]
async fn replicas_with_different_damaged_files_repair_each_other() {
    let mut cluster = start_with_snapshots(3).await;
    cluster.write_until_trimmed().await;
    for (node_id, range) in [(1, 0..10), (2, 10..20), (3, 20..30)] {
        cluster.kill_node(node_id).await;
        cluster.corrupt_data_file(node_id, range);
    }
    cluster.start_node(1);
    cluster.assert_unavailable().await;
    assert!(
        cluster
            .get_status(1)
            .waiting_for
            .unwrap()
            .contains("damaged")
    );
    cluster.start_node(2);
    cluster.start_node(3);
    for node_id in 1..=3 {
        assert_repaired(&cluster, node_id, "snapshot").await;
        assert_eq!(cluster.get_status(node_id).snapshots_installed, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_snapshot_directory_is_replaced_from_one_peer_without_losing_the_vote() {
    let mut cluster = start_with_snapshots(3).await;
    cluster.kill_node(3).await;
    cluster.kill_node(1).await;
    cluster.nodes.get_mut(&1).unwrap().file_system = SimulatedFileSystem::new(0);
    cluster.start_node(1);
    assert_repaired(&cluster, 1, "no snapshot manifest").await;
    cluster.write_commands(3).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn replica_rebuilds_when_no_peer_has_a_snapshot_to_repair_it() {
    let mut cluster = Cluster::start().await;
    for _ in 0..2 {
        cluster.write_commands(15).await;
        cluster.get_replica(1).save_snapshot().await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    cluster.corrupt_data_file(1, 0..10);
    cluster.restart_node(1).await;
    assert_repaired(&cluster, 1, "snapshot").await;
    assert_eq!(*cluster.nodes[&1].state.applied_count.lock(), 30);
}

#[tokio::test(start_paused = true)]
async fn only_intact_replica_saves_the_snapshot_that_a_damaged_one_needs() {
    let mut cluster = Cluster::start().await;
    let [damaged, wiped, intact] = cluster.get_roles().await;
    for _ in 0..2 {
        cluster.write_commands(15).await;
        cluster.get_replica(damaged).save_snapshot().await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(cluster.get_status(intact).snapshots_saved, 0);
    cluster.kill_node(damaged).await;
    cluster.wipe_node(wiped).await;
    cluster.nodes.get_mut(&damaged).unwrap().file_system = SimulatedFileSystem::new(0);
    cluster.start_node(damaged);
    cluster.start_node(wiped);
    assert_repaired(&cluster, damaged, "no snapshot manifest").await;
    assert_eq!(cluster.get_status(intact).snapshots_saved, 1);
}

const LAST_COMMAND: &[u8] = b"last command";

/// Rejects every request after the one with [`LAST_COMMAND`].
struct DisconnectingHandler {
    inner: Arc<dyn Handler>,
    is_disconnected: AtomicBool,
}

#[async_trait::async_trait]
impl Handler for DisconnectingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let mut windows = request.windows(LAST_COMMAND.len());
        let is_last = windows.any(|window| window == LAST_COMMAND);
        if self.is_disconnected.fetch_or(is_last, Ordering::Relaxed) {
            return Err(TransportError::Timeout);
        }
        self.inner.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn only_intact_replica_learns_a_commit_from_the_damaged_one_if_it_has_the_entry() {
    for has_entry in [true, false] {
        let mut cluster = Cluster::start().await;
        let [damaged, wiped, intact] = cluster.get_roles().await;
        cluster.write_commands(15).await;
        sleep(Duration::from_secs(1)).await;
        let (address, inner) = (
            intact.to_string(),
            cluster.get_host(intact).get_raft_handler(),
        );
        let handler = Arc::new(DisconnectingHandler {
            inner: inner.clone(),
            is_disconnected: AtomicBool::new(!has_entry),
        });
        let network = cluster.network.clone();
        network.register_handler(&address, Service::Raft, handler);
        let trimmed_index = cluster.write_command(LAST_COMMAND.into()).await;
        cluster.get_replica(damaged).save_snapshot().await.unwrap();
        cluster.write_commands(1).await;
        cluster.get_replica(damaged).save_snapshot().await.unwrap();
        let is_trimmed = || cluster.get_status(damaged).first_log_index > trimmed_index;
        cluster.wait_until("the log is trimmed", is_trimmed).await;
        assert!(cluster.get_status(intact).committed_index < trimmed_index);

        cluster.write_commands(1).await;
        cluster.kill_node(damaged).await;
        cluster.wipe_node(wiped).await;
        cluster.nodes.get_mut(&damaged).unwrap().file_system = SimulatedFileSystem::new(0);
        network.register_handler(&address, Service::Raft, inner);
        cluster.start_node(damaged);
        cluster.start_node(wiped);
        if has_entry {
            assert_repaired(&cluster, damaged, "no snapshot manifest").await;
        } else {
            sleep(Duration::from_secs(60)).await;
            assert!(cluster.get_status(intact).applied_index < trimmed_index);
            assert!((1..=3).all(|node_id| !cluster.get_status(node_id).is_leader));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lost_log_is_recovered_on_top_of_the_local_snapshot() {
    let mut cluster = start_with_snapshots(3).await;
    cluster.kill_node(1).await;
    cluster.nodes[&1]
        .log_disk
        .restore_image(LogDiskImage::default());
    cluster.start_node(1);
    assert_repaired(&cluster, 1, "log is missing").await;
    assert_eq!(cluster.get_status(1).transferred_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn replica_with_a_corrupt_log_entry_abstains_until_it_has_caught_up() {
    for distance_from_end in [0, 2] {
        let mut cluster = start_with_snapshots(3).await;
        let [leader, damaged, stale] = cluster.get_roles().await;
        cluster.kill_node(stale).await;
        let index = cluster.write_commands(3).await - distance_from_end;
        sleep(Duration::from_secs(1)).await;
        cluster.kill_node(damaged).await;
        cluster.kill_node(leader).await;
        assert!(
            cluster.nodes[&damaged]
                .log_disk
                .corrupt_entry(GROUP_ID, index)
        );
        cluster.start_node(damaged);
        cluster.start_node(stale);
        cluster.assert_unavailable().await;
        cluster.start_node(leader);
        assert_repaired(&cluster, damaged, &index.to_string()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_log_entry_that_a_snapshot_covers_needs_no_peer() {
    let mut cluster = start_with_snapshots(1).await;
    let index = cluster.get_status(1).first_log_index;
    cluster.kill_node(1).await;
    assert!(cluster.nodes[&1].log_disk.corrupt_entry(GROUP_ID, index));
    cluster.start_node(1);
    assert_repaired(&cluster, 1, &format!("log entry {index}")).await;
}

#[tokio::test(start_paused = true)]
async fn scrub_finds_a_damaged_file_and_repairs_it_from_a_peer() {
    let mut cluster = start_with_snapshots(3).await;
    let leader = cluster.wait_for_leader().await;
    cluster.corrupt_data_file(leader, 0..10);
    assert_repaired(&cluster, leader, "snapshot").await;
    assert!(cluster.get_status(leader).transferred_bytes > 0);
    cluster.restart_node(leader).await;
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(leader).repair_count, 0);
}

#[tokio::test(start_paused = true)]
async fn scrub_rewrites_a_damaged_file_from_memory_without_peers() {
    let mut cluster = start_with_snapshots(1).await;
    cluster.corrupt_data_file(1, 0..10);
    cluster
        .wait_until("a new snapshot is saved", || {
            cluster.get_status(1).snapshots_saved == 3
        })
        .await;
    assert_repaired(&cluster, 1, "snapshot").await;
    cluster.restart_node(1).await;
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(1).repair_count, 0);
}

#[tokio::test(start_paused = true)]
async fn diverged_replica_rebuilds_from_its_peers() {
    for role_index in 0..2 {
        let mut cluster = start_with_snapshots(3).await;
        let node_id = cluster.get_roles().await[role_index];
        let replica = cluster.get_replica(node_id);
        cluster.nodes[&node_id].state.commands.lock()[0] = "diverged".into();
        replica.save_snapshot().await.unwrap();
        replica.rebuild_from_peers("row digest differs");
        assert!(!replica.is_serving());
        assert_repaired(&cluster, node_id, "row digest differs").await;
        cluster.restart_node(node_id).await;
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn disk_of_another_cluster_is_fatal_and_left_unchanged() {
    let mut cluster = start_with_snapshots(1).await;
    let cluster_id = std::mem::replace(&mut cluster.cluster_id, ClusterId::from_u128(2));
    cluster.restart_node(1).await;
    assert!(
        cluster
            .get_host(1)
            .wait_for_fatal_error()
            .await
            .contains("cluster")
    );
    cluster.cluster_id = cluster_id;
    cluster.restart_node(1).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn damaged_index_is_replaced_by_a_peer_index_but_never_awaited() {
    for (voter_count, expected_index) in [(2, Some("peer index".into())), (1, None)] {
        let mut cluster = start_with_snapshots(voter_count).await;
        *cluster.nodes[&voter_count].state.index.lock() = Some("peer index".into());
        *cluster.nodes[&1].state.index.lock() = Some("own index".into());
        cluster.write_and_save(1).await;
        cluster.write_commands(3).await;
        let path = &cluster.list_files(1, &FileRef::compute(&[b"own index"]).to_string())[0];
        cluster.nodes[&1].file_system.corrupt_byte(path, 0).unwrap();
        cluster.restart_node(1).await;
        assert_repaired(&cluster, 1, "damaged").await;
        assert_eq!(*cluster.nodes[&1].state.index.lock(), expected_index);
    }
}

/// A donor that never responds, and records whether it was asked.
#[derive(Default)]
struct SilentDonor(AtomicBool);

#[async_trait::async_trait]
impl Handler for SilentDonor {
    async fn handle(&self, _request: Bytes) -> Result<Bytes, TransportError> {
        self.0.store(true, Ordering::Relaxed);
        std::future::pending().await
    }
}

#[tokio::test(start_paused = true)]
async fn repair_does_not_wait_for_a_donor_that_answers_no_poll() {
    let mut cluster = start_with_snapshots(3).await;
    let [leader, damaged, lost] = cluster.get_roles().await;
    for node_id in [lost, damaged] {
        cluster.kill_node(node_id).await;
    }
    let donor = Arc::new(SilentDonor::default());
    let network = &cluster.network;
    network.register_handler(&lost.to_string(), Service::Transfer, donor.clone());
    for node_id in [leader, damaged] {
        cluster.corrupt_data_file(node_id, 0..10);
    }
    cluster.start_node(damaged);
    cluster.assert_converged().await;
    assert!(cluster.get_status(damaged).repair_count > 0);
    assert!(!donor.0.load(Ordering::Relaxed));
}

//! Saving, trimming and transfer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftvec_replication::{RecoveryWork, ReplicationConfig};
use raftvec_snapshot::FileRef;
use raftvec_transfer::BlockingExecutor;
use raftvec_transport::{Handler, Service, TransportError};
use tokio::time::sleep;

use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn restart_replays_only_the_log_after_the_newest_snapshot() {
    let mut cluster = Cluster::start().await;
    cluster.write_until_trimmed().await;
    cluster.write_commands(4).await;
    cluster.restart_node(1).await;
    cluster.assert_converged().await;
    assert_eq!(*cluster.nodes[&1].state.applied_count.lock(), 4);
    assert_eq!(cluster.get_status(1).transferred_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn follower_behind_the_trimmed_log_installs_a_snapshot() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.isolate_node(follower);
    cluster.kill_node(follower).await;
    cluster.write_until_trimmed().await;
    cluster.start_node(follower);
    cluster.network.unblock_links();
    cluster.write_commands(20).await;
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(follower).snapshots_installed, 1);
    assert_eq!(*cluster.nodes[&follower].state.applied_count.lock(), 20);
}

#[tokio::test(start_paused = true)]
async fn replica_that_is_stopped_during_a_download_changes_no_file_afterwards() {
    for delay_ms in (0..200).step_by(20) {
        let mut cluster = Cluster::start().await;
        let [_, follower, _] = cluster.get_roles().await;
        cluster.write_until_trimmed().await;
        cluster.wipe_node(follower).await;
        cluster.executor = BlockingExecutor::Delayed(Duration::from_millis(20));
        cluster.start_node(follower);
        let is_downloading = || !cluster.list_files(follower, "download").is_empty();
        cluster
            .wait_until("the download starts", is_downloading)
            .await;
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.get_host(follower).abort().await;
        let expected_paths = cluster.list_files(follower, "");
        sleep(Duration::from_secs(1)).await;
        let paths = cluster.list_files(follower, "");
        assert_eq!(paths, expected_paths, "delay_ms={delay_ms}");
        for node_id in 1..=3 {
            cluster.kill_node(node_id).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_budget_bounds_the_log_and_staggers_snapshots() {
    let config = ReplicationConfig {
        recovery_budget: Duration::from_millis(2),
        ..Default::default()
    };
    let mut cluster = Cluster::start_with(3, config).await;
    cluster.write_commands(1500).await;
    let statuses = [1, 2, 3].map(|node_id| cluster.get_status(node_id));
    for status in &statuses {
        assert!(
            status.last_log_index - status.first_log_index < 600,
            "{status:?}"
        );
        assert!(
            status.first_log_index <= status.snapshot_index,
            "{status:?}"
        );
    }
    assert!(
        statuses
            .iter()
            .any(|status| status.snapshot_index != statuses[0].snapshot_index)
    );

    let [_, follower, _] = cluster.get_roles().await;
    cluster.wipe_node(follower).await;
    cluster.start_node(follower);
    cluster.write_commands(500).await;
    assert!(cluster.get_replica(follower).is_serving());
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn idle_group_saves_once_when_its_derived_work_has_finished() {
    let mut cluster = Cluster::start().await;
    let index = cluster.write_and_save(3).await;
    let work = &cluster.nodes[&1].state.recovery_work;
    *work.lock() = RecoveryWork {
        unsaved_duration: Duration::from_millis(5),
        has_pending_work: true,
    };
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.get_status(1).snapshots_saved, 1);
    work.lock().has_pending_work = false;
    sleep(Duration::from_secs(30)).await;
    let status = cluster.get_status(1);
    assert_eq!((status.snapshots_saved, status.snapshot_index), (2, index));
}

#[tokio::test(start_paused = true)]
async fn idle_group_releases_its_fallback_only_if_it_is_large() {
    for (command_bytes, is_released) in [(1 << 20, false), (40 << 20, true)] {
        let mut cluster = Cluster::start_with(1, ReplicationConfig::default()).await;
        cluster.write_and_save(3).await;
        cluster.write_command(vec![0; command_bytes].into()).await;
        let index = cluster.get_replica(1).save_snapshot().await.unwrap();
        sleep(Duration::from_secs(15)).await;
        assert_eq!(cluster.get_status(1).first_log_index > index, is_released);
        cluster.restart_node(1).await;
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn scrub_in_progress_does_not_retain_replaced_files() {
    let mut cluster = Cluster::start_with(1, ReplicationConfig::default()).await;
    // The scrub needs 4 s for this file.
    let index = Bytes::from(vec![0; 64_000_000]);
    let file_name = FileRef::compute(&[&index]).to_string();
    *cluster.nodes[&1].state.index.lock() = Some(index);
    cluster.write_and_save(3).await;
    sleep(ReplicationConfig::default().scrub_interval + Duration::from_secs(1)).await;
    assert_eq!(cluster.list_files(1, &file_name).len(), 1);
    *cluster.nodes[&1].state.index.lock() = None;
    for _ in 0..3 {
        cluster.write_and_save(3).await;
    }
    assert_eq!(cluster.list_files(1, &file_name).len(), 0);
}

#[tokio::test(start_paused = true)]
async fn log_is_kept_for_an_absent_follower_until_its_pin_expires() {
    for (absence_s, expected_install_count) in [(20, 0), (40, 1)] {
        let config = ReplicationConfig {
            log_pin_timeout: Duration::from_secs(30),
            ..Default::default()
        };
        let mut cluster = Cluster::start_with(3, config).await;
        let [_, follower, _] = cluster.get_roles().await;
        cluster.write_command(vec![0; 1 << 20].into()).await;
        cluster.assert_converged().await;
        cluster.kill_node(follower).await;
        cluster.write_and_save(5).await;
        cluster.write_and_save(5).await;
        sleep(Duration::from_secs(absence_s)).await;
        cluster.start_node(follower);
        cluster.assert_converged().await;
        assert_eq!(
            cluster.get_status(follower).snapshots_installed,
            expected_install_count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn power_loss_at_every_file_operation_of_a_save_loses_nothing() {
    for operation_count in 0.. {
        let mut cluster = Cluster::start_with(1, ReplicationConfig::default()).await;
        cluster.write_until_trimmed().await;
        cluster.write_commands(12).await;
        cluster.nodes[&1].file_system.halt_after(operation_count);
        _ = cluster.get_replica(1).save_snapshot().await;
        sleep(Duration::from_secs(1)).await;
        let is_halted = cluster.nodes[&1].file_system.is_halted();
        cluster.cut_power(1).await;
        cluster.start_node(1);
        cluster.assert_converged().await;
        cluster.kill_node(1).await;
        if !is_halted {
            assert!(operation_count > 5);
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn power_loss_at_every_file_operation_of_an_installation_loses_nothing() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.wait_for_leader().await;
    // The old leader's uncommitted entries extend past the snapshot and contradict it.
    cluster.isolate_node(leader);
    futures::future::join_all((0..50).map(|_| cluster.propose_on(leader, "discarded"))).await;
    cluster.kill_node(leader).await;
    cluster.write_until_trimmed().await;
    for operation_count in 0.. {
        let old_disk = cluster.copy_disk(leader);
        let file_system = cluster.nodes[&leader].file_system.clone();
        file_system.halt_after(operation_count);
        cluster.network.unblock_links();
        cluster.start_node(leader);
        let replica = cluster.get_replica(leader);
        cluster
            .wait_until("the installation ends", || {
                file_system.is_halted() || replica.is_serving()
            })
            .await;
        let is_halted = file_system.is_halted();
        cluster.cut_power(leader).await;
        cluster.start_node(leader);
        cluster.assert_converged().await;
        if !is_halted {
            assert!(operation_count > 10);
            break;
        }
        cluster.kill_node(leader).await;
        cluster.restore_disk(leader, old_disk);
    }
}

/// Delays every request, like a slow link.
struct SlowHandler(Arc<dyn Handler>);

#[async_trait::async_trait]
impl Handler for SlowHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        sleep(Duration::from_secs(1)).await;
        self.0.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn transfer_that_outlasts_several_snapshots_is_needed_only_once() {
    let config = ReplicationConfig {
        recovery_budget: Duration::from_micros(100),
        ..Default::default()
    };
    let mut cluster = Cluster::start_with(3, config).await;
    let [leader, follower, donor] = cluster.get_roles().await;
    for node_id in [leader, donor] {
        let handler = Arc::new(SlowHandler(
            cluster.get_host(node_id).get_transfer_handler(),
        ));
        cluster
            .network
            .register_handler(&node_id.to_string(), Service::Transfer, handler);
    }
    cluster.write_commands(300).await;
    cluster.wipe_node(follower).await;
    cluster.start_node(follower);
    let saved_count = cluster.get_status(leader).snapshots_saved;
    while !cluster.get_replica(follower).is_serving() {
        assert!(
            cluster.write_commands(1).await < 8000,
            "the transfer does not converge"
        );
    }
    assert!(cluster.get_status(leader).snapshots_saved > saved_count + 3);
    assert_eq!(cluster.get_status(follower).snapshots_installed, 1);
    cluster.assert_converged().await;
}

//! Each deliberate bug of this crate fails a check that passes without it.
#![cfg(debug_assertions)]

use std::time::Duration;

use raftvec_mutation::{Mutation, enable_on_thread};
use raftvec_replication::{ReadConsistency, ReplicationConfig};

use crate::cluster::Cluster;

pub async fn assert_detected(mutation: Mutation, check: impl AsyncFn() -> bool) {
    assert!(check().await, "the check fails without {mutation:?}");
    let _guard = enable_on_thread(mutation);
    assert!(!check().await, "the check passes with {mutation:?}");
}

async fn check_first_read_after_restart() -> bool {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(5).await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.get_replica(follower).save_snapshot().await.unwrap();
    cluster.write_commands(5).await;
    cluster.kill_node(follower).await;
    cluster.write_commands(5).await;
    cluster.start_node(follower);
    cluster.wait_for_first_read(follower).await == cluster.acknowledged
}

async fn check_power_loss_during_save() -> bool {
    let mut cluster = Cluster::start_with(1, ReplicationConfig::default()).await;
    cluster.write_commands(5).await;
    cluster.nodes[&1].file_system.halt_after(1);
    assert!(cluster.get_replica(1).save_snapshot().await.is_err());
    cluster.cut_power(1).await;
    cluster.start_node(1);
    tokio::time::sleep(Duration::from_secs(10)).await;
    cluster
        .read_commands(1, ReadConsistency::Linearizable)
        .await
        == Ok(cluster.acknowledged)
}

#[tokio::test(start_paused = true)]
async fn snapshot_position_too_high_is_detected() {
    assert_detected(
        Mutation::SnapshotPositionTooHigh,
        check_first_read_after_restart,
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn snapshot_position_too_low_is_detected() {
    assert_detected(
        Mutation::SnapshotPositionTooLow,
        check_first_read_after_restart,
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn serving_before_catch_up_is_detected() {
    assert_detected(Mutation::ServeBeforeCatchUp, check_first_read_after_restart).await;
}

#[tokio::test(start_paused = true)]
async fn trimming_before_the_snapshot_is_durable_is_detected() {
    assert_detected(
        Mutation::TrimBeforeSnapshotDurable,
        check_power_loss_during_save,
    )
    .await;
}

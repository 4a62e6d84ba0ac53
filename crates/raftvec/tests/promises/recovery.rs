//! A replica recovers from a snapshot and the log after it, and serves nothing until it has caught up.

use std::time::Duration;

use raftvec_harness::LocalNode;

use crate::fixture::*;

/// Leaves some writes only in snapshots, and later ones only in the log.
async fn write_around_snapshot(fixture: &Fixture) -> Record {
    let mut record = Record::default();
    record.upsert_items(&fixture.session, 0..2_000, 0).await;
    record.delete_items(&fixture.session, 0..100).await;
    fixture.trim_logs().await;
    record.upsert_items(&fixture.session, 1_900..2_100, 1).await;
    record.delete_items(&fixture.session, 100..200).await;
    record
}

#[tokio::test]
async fn cluster_recovers_from_local_snapshots_and_trimmed_logs() {
    let mut fixture = Fixture::start(build_spec(1)).await;
    let record = write_around_snapshot(&fixture).await;
    fixture.restart_cluster().await;
    fixture.assert_replicas_match(&record).await;
    for node_index in 0..3 {
        let status = fixture.get_replica_status(node_index).await;
        assert!(
            status.trimmed_index > 0 && status.transferred_bytes == 0,
            "{status:?}"
        );
    }
}

#[tokio::test]
async fn empty_disk_recovers_from_the_snapshot_of_a_peer_and_the_log() {
    let mut fixture = Fixture::start(build_spec(1)).await;
    let record = write_around_snapshot(&fixture).await;
    let [leader, ..] = fixture.list_nodes_by_role().await;
    fixture.cluster.nodes[leader].kill().unwrap();
    fixture.cluster.nodes[leader].wipe_disk().unwrap();
    fixture.start_stopped_nodes().await;
    assert!(fixture.get_replica_status(leader).await.transferred_bytes > 0);
    fixture.assert_replicas_match(&record).await;

    fixture.restart_cluster().await;
    fixture.assert_replicas_match(&record).await;
}

/// Polls a returning replica with a token that its old state satisfies, so that only the catch-up
/// rule keeps it from answering.
async fn check_first_answer_is_current(prepare_disk: fn(&LocalNode) -> anyhow::Result<()>) {
    let mut fixture = Fixture::start(build_spec(1)).await;
    let mut record = write_around_snapshot(&fixture).await;
    let reader = fixture
        .open_new_session()
        .with_read_node(fixture.get_node_id(2).await)
        .with_max_staleness(Duration::from_hours(1));
    retry_until_ok(|| reader.count(None)).await;
    fixture.cluster.nodes[2].kill().unwrap();
    prepare_disk(&fixture.cluster.nodes[2]).unwrap();
    for first_id in (10_000..30_000).step_by(500) {
        record
            .upsert_items(&fixture.session, first_id..first_id + 500, 0)
            .await;
    }

    fixture.cluster.nodes[..2]
        .iter()
        .for_each(|node| node.pause().unwrap());
    fixture.cluster.nodes[2].start().unwrap();
    let early_answer =
        tokio::time::timeout(SHORT_TIMEOUT, retry_until_ok(|| reader.count(None))).await;
    assert!(
        early_answer.is_err(),
        "a replica without peers answered {early_answer:?}"
    );
    assert!(!fixture.cluster.nodes[2].is_ready().await);

    fixture.cluster.nodes[..2]
        .iter()
        .for_each(|node| node.resume().unwrap());
    assert_eq!(
        retry_until_ok(|| reader.count(None)).await,
        record.items.len() as u64
    );
}

#[tokio::test]
async fn restarted_replica_answers_nothing_until_it_has_caught_up() {
    check_first_answer_is_current(|_| Ok(())).await;
}

#[tokio::test]
async fn wiped_replica_answers_nothing_until_it_has_caught_up() {
    check_first_answer_is_current(LocalNode::wipe_disk).await;
}

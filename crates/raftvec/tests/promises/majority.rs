//! Without a majority, writes are refused and never silently lost.

use std::cell::Cell;

use anyhow::ensure;
use raftvec_api::*;
use raftvec_harness::{LocalNode, wait_until};

use crate::fixture::*;

type NodeAction = fn(&mut LocalNode) -> anyhow::Result<()>;

/// Stops the nodes other than the one at `surviving_role` in [`Fixture::list_nodes_by_role`].
async fn check_loss_of_majority(
    surviving_role: usize,
    stop_node: NodeAction,
    continue_node: NodeAction,
) {
    let mut fixture = Fixture::start(build_spec(1)).await;
    let mut record = Record::default();
    record.upsert_items(&fixture.session, [0], 0).await;
    let mut stopped_nodes = fixture.list_nodes_by_role().await.to_vec();
    stopped_nodes.remove(surviving_role);
    for &node_index in &stopped_nodes {
        stop_node(&mut fixture.cluster.nodes[node_index]).unwrap();
    }

    // Until the loss is detected, a write may have an unknown outcome. None may be acknowledged.
    let session = fixture.session.with_timeout(SHORT_TIMEOUT);
    let last_id = Cell::new(0);
    let expect_refusal = || async {
        last_id.update(|id| id + 1);
        let error = session
            .upsert(build_items([last_id.get()], 0, &["v1"]))
            .await
            .unwrap_err();
        ensure!(error.code() == ErrorCode::Unavailable, error);
        Ok(())
    };
    wait_until(TIMEOUT, expect_refusal).await.unwrap();
    let tokenless_count = fixture
        .open_new_session()
        .with_timeout(SHORT_TIMEOUT)
        .count(None)
        .await;
    assert_error(tokenless_count, ErrorCode::Unavailable);

    continue_node(&mut fixture.cluster.nodes[stopped_nodes[0]]).unwrap();
    record.upsert_items(&fixture.session, [1_000], 0).await;
    continue_node(&mut fixture.cluster.nodes[stopped_nodes[1]]).unwrap();
    let unknown_ids = build_ids(1..last_id.get());
    fixture.session.delete(unknown_ids).await.unwrap();
    fixture.cluster.wait_until_ready().await.unwrap();
    fixture.assert_replicas_match(&record).await;
}

#[tokio::test]
async fn leader_refuses_writes_while_both_followers_are_dead() {
    check_loss_of_majority(0, LocalNode::kill, LocalNode::start).await;
}

#[tokio::test]
async fn follower_refuses_writes_while_the_other_nodes_are_paused() {
    check_loss_of_majority(1, |node| node.pause(), |node| node.resume()).await;
}

#[tokio::test]
async fn unreachable_shard_fails_a_query_and_leaves_a_batch_partly_applied() {
    let mut fixture = Fixture::start(CollectionSpec {
        replication_factor: 1,
        ..build_spec(3)
    })
    .await;
    fixture
        .session
        .upsert(build_items(0..100, 0, &["v1"]))
        .await
        .unwrap();
    let lost_shard = fixture.get_replica_status(1).await.shard_index;
    fixture.cluster.nodes[1].kill().unwrap();

    let session = fixture.session.with_timeout(SHORT_TIMEOUT);
    assert_error(
        session.query(build_query("v1", 10)).await,
        ErrorCode::Unavailable,
    );
    let error = assert_error(
        session.upsert(build_items(0..100, 1, &["v1"])).await,
        ErrorCode::OutcomeUnknown,
    );
    assert!(error.unfinished_shard_indexes.contains(&lost_shard));
}

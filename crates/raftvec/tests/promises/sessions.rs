//! A read sees its session's writes on any replica, or is refused.

use std::time::Duration;

use raftvec_api::*;
use raftvec_client::Session;

use crate::fixture::*;

/// Leaves the token's position as the only condition of a read.
const UNLIMITED_STALENESS: Duration = Duration::from_hours(1);

#[tokio::test]
async fn lagging_replica_never_answers_with_an_item_that_the_session_deleted() {
    let fixture = Fixture::start(build_spec(1)).await;
    fixture
        .session
        .upsert(build_items(0..100, 0, &["v1"]))
        .await
        .unwrap();
    for round in 0..10 {
        let [_, follower, _] = fixture.list_nodes_by_role().await;
        let node_id = fixture.get_node_id(follower).await;
        let token_session = fixture
            .session
            .with_max_staleness(UNLIMITED_STALENESS)
            .with_read_node(node_id);
        let client = fixture.cluster.connect().unwrap();
        client.get_topology().await.unwrap();
        let tokenless_session = client.open_session(COLLECTION).with_read_node(node_id);

        fixture.cluster.nodes[follower].pause().unwrap();
        fixture
            .session
            .upsert(build_items(100..5_000, round, &["v1"]))
            .await
            .unwrap();
        fixture.session.delete(build_ids([round])).await.unwrap();
        fixture.cluster.nodes[follower].resume().unwrap();
        let nearest_ids = tokio::join!(
            retry_until_ok(|| query_ids(
                &token_session,
                Query {
                    exact: true,
                    ..build_query("v1", 1)
                }
            )),
            retry_until_ok(|| query_ids(
                &tokenless_session,
                Query {
                    exact: true,
                    ..build_query("v1", 1)
                }
            )),
        );
        assert_eq!(nearest_ids, (vec![round + 1], vec![round + 1]));
    }
}

/// Opens a session whose token is `entry_count` entries past the end of the shard's log.
async fn open_session_ahead_of_log(fixture: &Fixture, entry_count: u64) -> Session {
    let response = fixture.session.upsert(build_items([0], 0, &["v1"])).await;
    let mut token = response.unwrap().token.unwrap();
    *token.positions.get_mut(&0).unwrap() += entry_count;
    let session = fixture.open_new_session();
    session.merge_token(&token);
    session
}

#[tokio::test]
async fn replicas_refuse_a_token_until_they_reach_its_position() {
    let fixture = Fixture::start(build_spec(1)).await;
    let reader = open_session_ahead_of_log(&fixture, 20).await;
    assert_error(
        reader.with_timeout(SHORT_TIMEOUT).count(None).await,
        ErrorCode::Unavailable,
    );
    for revision in 0..20 {
        fixture
            .session
            .upsert(build_items([0], revision, &["v1"]))
            .await
            .unwrap();
    }
    assert_eq!(reader.count(None).await, Ok(1));
}

#[cfg(debug_assertions)]
#[tokio::test]
async fn ignore_session_token_mutation_answers_the_read_that_must_be_refused() {
    let mut fixture = Fixture::start(build_spec(1)).await;
    for node in &mut fixture.cluster.nodes {
        node.environment
            .push(("RAFTVEC_MUTATION".into(), "IgnoreSessionToken".into()));
    }
    fixture.restart_cluster().await;
    let reader = open_session_ahead_of_log(&fixture, 20).await;
    // A replica that ignores the token may lag, unless a linearizable read has made it catch up.
    let linearizable_reader = fixture.open_new_session().with_read_node(1);
    assert_eq!(linearizable_reader.count(None).await, Ok(1));
    assert_eq!(reader.with_read_node(1).count(None).await, Ok(1));
}

#[tokio::test]
async fn read_advances_the_token_on_every_shard() {
    let fixture = Fixture::start(build_spec(3)).await;
    let write_token = fixture
        .session
        .upsert(build_items(0..100, 0, &["v1"]))
        .await
        .unwrap()
        .token
        .unwrap();
    let reader = fixture.open_new_session();
    assert_eq!(reader.count(None).await, Ok(100));
    let read_token = reader.get_token().unwrap();
    for shard_index in 0..3 {
        assert!(read_token.positions[&shard_index] >= write_token.positions[&shard_index]);
    }
}

#[tokio::test]
async fn replica_without_a_majority_answers_only_within_max_staleness() {
    let mut fixture = Fixture::start(build_spec(1)).await;
    fixture
        .session
        .upsert(build_items([0], 0, &["v1"]))
        .await
        .unwrap();
    let session = fixture.session.with_read_node(fixture.get_node_id(0).await);
    assert_eq!(retry_until_ok(|| session.count(None)).await, 1);
    for node in &mut fixture.cluster.nodes[1..] {
        node.kill().unwrap();
    }
    let default_staleness = Duration::from_secs(2);
    tokio::time::sleep(default_staleness).await;
    assert_error(session.count(None).await, ErrorCode::Unavailable);
    assert_eq!(
        session
            .with_max_staleness(UNLIMITED_STALENESS)
            .count(None)
            .await,
        Ok(1)
    );
}

#[tokio::test]
async fn session_continues_in_a_recreated_collection() {
    let fixture = Fixture::start(build_spec(1)).await;
    for id in 0..20 {
        fixture
            .session
            .upsert(build_items([id], 0, &["v1"]))
            .await
            .unwrap();
    }
    let old_token = fixture.session.get_token().unwrap();
    let administrator = fixture.cluster.connect().unwrap();
    assert_eq!(administrator.delete_collection(COLLECTION).await, Ok(true));
    assert_error(
        fixture.open_new_session().count(None).await,
        ErrorCode::NotFound,
    );
    administrator
        .create_collection(build_spec(1))
        .await
        .unwrap();

    assert_eq!(fixture.session.count(None).await, Ok(0));
    assert_ne!(
        fixture.session.get_token().unwrap().collection_uuid,
        old_token.collection_uuid
    );
}

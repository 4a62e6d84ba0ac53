//! Requests through an alias that the router has cached.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::*;
use raftvec_client::{Client, Session};

use crate::mock::{MockCluster, UUID, build_ids};

/// The alias `live` means the collection `items`, and the collection `other` exists too.
fn open_alias(cluster: MockCluster) -> (Arc<MockCluster>, Session) {
    let mut topology = cluster.topology.lock();
    let mut other = topology.collections[0].clone();
    (other.uuid, other.spec.as_mut().unwrap().name) = ("second".into(), "other".into());
    topology.collections.push(other);
    topology.aliases.insert("live".into(), "items".into());
    drop(topology);
    let cluster = Arc::new(cluster);
    let session = Client::with_connector(["seed"], cluster.clone()).open_session("live");
    (cluster, session)
}

fn refuse_unconfirmed_alias(route: &ShardRoute) -> Result<()> {
    match route.collection_uuid == UUID && !route.alias.as_ref().unwrap().is_confirmed {
        true => Err(Error {
            is_alias_outdated: true,
            ..Error::new(ErrorCode::StaleTopology, "fenced")
        }),
        false => Ok(()),
    }
}

#[tokio::test(start_paused = true)]
async fn write_follows_a_switch_although_no_time_has_passed_on_the_router() {
    let cluster = MockCluster::new(1).script_writes(|call| refuse_unconfirmed_alias(&call.route));
    let (cluster, session) = open_alias(cluster);
    session.count(None).await.unwrap();
    cluster.topology.lock().version += 1;
    (cluster.topology.lock().aliases).insert("live".into(), "other".into());
    let response = session.delete(build_ids([1])).await.unwrap();
    assert_eq!(response.token.unwrap().collection_uuid, "second");
}

#[tokio::test(start_paused = true)]
async fn sequence_fence_does_not_confirm_an_outdated_alias() {
    let cluster = MockCluster::new(2).script_writes(|call| match call.request.operation {
        Some(write_request::Operation::FenceSequences(_)) => Ok(()),
        _ => refuse_unconfirmed_alias(&call.route),
    });
    let (cluster, session) = open_alias(cluster);
    session.count(None).await.unwrap();
    cluster.topology.lock().version += 1;
    (cluster.topology.lock().aliases).insert("live".into(), "other".into());
    let write_id = WriteId {
        client_id: vec![7; limits::CLIENT_ID_BYTES].into(),
        sequence: 1,
        lowest_outstanding_sequence: 1,
        ..WriteId::default()
    };
    let ids = build_ids(0..20);
    let response = session.write(
        write_request::Operation::Delete(IdList { ids }),
        Some(write_id),
    );
    assert_eq!(
        response.await.unwrap().token.unwrap().collection_uuid,
        "second"
    );
}

#[tokio::test(start_paused = true)]
async fn write_that_one_shard_accepts_during_a_switch_finishes_in_that_collection() {
    let cluster = MockCluster::new(2).script_writes(|call| match call.route.shard_index {
        0 => Ok(()),
        _ => refuse_unconfirmed_alias(&call.route),
    });
    let (_, session) = open_alias(cluster);
    let token = session
        .delete(build_ids(0..20))
        .await
        .unwrap()
        .token
        .unwrap();
    assert_eq!((&*token.collection_uuid, token.positions.len()), (UUID, 2));
}

#[tokio::test(start_paused = true)]
async fn session_that_has_used_the_new_collection_does_not_read_the_former_one() {
    let (cluster, session) = open_alias(MockCluster::new(1));
    session.count(None).await.unwrap();
    cluster.topology.lock().version += 1;
    (cluster.topology.lock().aliases).insert("live".into(), "other".into());
    session.merge_token(&SessionToken::new("second", 0, 1));
    session.count(None).await.unwrap();
    assert_eq!(cluster.reads.lock()[1].route.collection_uuid, "second");
}

#[tokio::test(start_paused = true)]
async fn alias_needs_no_catalog() {
    let mut cluster = MockCluster::new(1);
    cluster.has_catalog = false;
    let (_, session) = open_alias(cluster);
    for _ in 0..2 {
        session.delete(build_ids([1])).await.unwrap();
        tokio::time::sleep(Duration::from_mins(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unavailable_keyed_write_names_the_deleted_former_collection() {
    let cluster = MockCluster::new(1).script_writes(|_| Err(Error::unavailable("no write ids")));
    let former = FormerCollection {
        name: "blue".into(),
        uuid: "deleted".into(),
        topology_version: 1,
    };
    let history = AliasHistory {
        collections: vec![former],
    };
    (cluster.topology.lock().alias_histories).insert("live".into(), history);
    let (_, session) = open_alias(cluster);
    let operation = write_request::Operation::Delete(IdList {
        ids: build_ids([1]),
    });
    let write = session.write(operation, Some(crate::mock::build_write_id()));
    let error = write.await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable);
    assert!(error.message.contains("\"blue\""), "{error}");
}

//! Outcomes, ids and ordering of writes.

use std::time::Duration;

use raftvec_api::generation_change::Kind;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_client::{GrpcConfig, GrpcConnector, NodeConnector, Session};
use tokio::time::Instant;

use crate::mock::*;

async fn delete_item(session: &Session) -> Result<(), ErrorCode> {
    session
        .delete(build_ids([1]))
        .await
        .map(drop)
        .map_err(|error| error.code())
}

fn refuse_as_follower(leader_node_id: Option<u64>) -> Result<()> {
    Err(Error {
        leader_node_id,
        ..Error::new(ErrorCode::NotLeader, "not the leader")
    })
}

#[tokio::test(start_paused = true)]
async fn leader_hint_is_followed_and_remembered() {
    let (cluster, session) = MockCluster::new(1)
        .script_writes(|call| {
            if call.node_id == 3 {
                Ok(())
            } else {
                refuse_as_follower(Some(3))
            }
        })
        .open_session();
    delete_item(&session).await.unwrap();
    delete_item(&session).await.unwrap();
    assert_eq!(
        Vec::from_iter(cluster.writes.lock().iter().map(|call| call.node_id)),
        [1, 3, 3]
    );
}

#[tokio::test(start_paused = true)]
async fn write_without_a_leader_is_refused() {
    let (_, session) = MockCluster::new(1)
        .script_writes(|_| refuse_as_follower(None))
        .open_session();
    for timeout_ms in 20..200 {
        let session = session.with_timeout(Duration::from_millis(timeout_ms));
        assert_eq!(delete_item(&session).await, Err(ErrorCode::Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn write_is_not_sent_to_nodes_that_fail_a_ping() {
    let (cluster, session) = MockCluster::new(1)
        .script_writes(|_| refuse_as_follower(Some(1)))
        .open_session();
    *cluster.silent_node_ids.lock() = vec![1, 2];
    assert_eq!(delete_item(&session).await, Err(ErrorCode::Unavailable));
    assert!(cluster.writes.lock().iter().all(|call| call.node_id == 3));
}

#[tokio::test(start_paused = true)]
async fn refusal_after_an_unknown_attempt_stays_unknown() {
    for code in [
        ErrorCode::NotLeader,
        ErrorCode::Overloaded,
        ErrorCode::InvalidArgument,
        ErrorCode::DiskFull,
        ErrorCode::ClientExpired,
    ] {
        let (cluster, session) = MockCluster::new(1)
            .script_writes(move |call| match call.index {
                0 => Err(Error::outcome_unknown("connection reset")),
                _ => Err(Error {
                    applied_index: 9,
                    ..Error::new(code, "refused")
                }),
            })
            .open_session();
        assert_eq!(
            delete_item(&session).await,
            Err(ErrorCode::OutcomeUnknown),
            "{code:?}"
        );
        let write_ids = cluster.list_write_ids();
        assert!(write_ids.len() > 1 && write_ids.iter().all(|id| *id == write_ids[0]));
    }
}

#[tokio::test(start_paused = true)]
async fn recorded_refusal_settles_an_unknown_attempt() {
    for code in [ErrorCode::AlreadyExists, ErrorCode::InvalidArgument] {
        let (_cluster, session) = MockCluster::new(1)
            .script_writes(move |call| match call.index {
                0 => Err(Error::outcome_unknown("the leader changed")),
                _ => Err(Error {
                    is_recorded: true,
                    ..Error::new(code, "refused")
                }),
            })
            .open_session();
        let error = session.delete(build_ids([1])).await.unwrap_err();
        assert_eq!((error.code(), error.is_recorded), (code, false));
    }
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_silent_leader_receives_the_same_write_id() {
    let (cluster, session) = MockCluster::new(1).open_session();
    delete_item(&session).await.unwrap();
    *cluster.silent_node_ids.lock() = vec![1];
    delete_item(&session.with_timeout(Duration::from_secs(1)))
        .await
        .unwrap();
    let write_ids = cluster.list_write_ids();
    assert_eq!((write_ids.len(), &write_ids[1]), (3, &write_ids[2]));
}

#[tokio::test(start_paused = true)]
async fn lowest_outstanding_sequence_passes_only_finished_writes() {
    let (cluster, session) = MockCluster::new(1).open_session();
    tokio::try_join!(delete_item(&session), delete_item(&session)).unwrap();
    delete_item(&session).await.unwrap();
    let mut sequences = Vec::from_iter(
        cluster
            .list_write_ids()
            .iter()
            .map(|id| (id.sequence, id.lowest_outstanding_sequence)),
    );
    sequences.sort_unstable();
    assert_eq!(sequences, [(1, 1), (2, 1), (3, 3)]);
}

#[tokio::test(start_paused = true)]
async fn expired_client_starts_again_from_the_applied_index() {
    let (_, session) = MockCluster::new(1)
        .script_writes(
            |call| match call.request.write_id.as_ref().unwrap().observed_index {
                30 => Ok(()),
                _ => Err(Error {
                    applied_index: 30,
                    ..Error::new(ErrorCode::ClientExpired, "expired")
                }),
            },
        )
        .open_session();
    assert_eq!(delete_item(&session).await.err(), None);
}

#[tokio::test(start_paused = true)]
async fn forwarding_node_passes_overload_on_before_the_timeout() {
    let mut cluster =
        MockCluster::new(1).script_writes(|_| Err(Error::overloaded("the queue is full")));
    cluster.is_forwarding = true;
    let (cluster, session) = cluster.open_session();
    let start_time = Instant::now();
    assert_eq!(delete_item(&session).await, Err(ErrorCode::Overloaded));
    assert!(start_time.elapsed() < Duration::from_secs(2));
    assert!(cluster.writes.lock().iter().all(|call| call.node_id == 1));
}

#[tokio::test(start_paused = true)]
async fn partly_applied_write_is_unknown_and_names_unfinished_shards() {
    let (_, session) = MockCluster::new(3)
        .script_writes(|call| {
            if call.route.shard_index == 1 {
                refuse_as_follower(None)
            } else {
                Ok(())
            }
        })
        .open_session();
    let error = session.delete(build_ids(0..100)).await.unwrap_err();
    assert_eq!(
        (error.code(), error.unfinished_shard_indexes),
        (ErrorCode::OutcomeUnknown, vec![1])
    );
}

#[tokio::test(start_paused = true)]
async fn corrected_layout_reroutes_a_write_under_another_id() {
    let layout = TenantLayout {
        version: 5,
        shard_indexes: vec![0, 1],
        ..Default::default()
    };
    let (cluster, session) = MockCluster::new(2)
        .with_tenants()
        .script_writes(move |call| match call.route.layout_version {
            5 => Ok(()),
            _ => Err(Error {
                layout: Some(layout.clone().into()),
                ..Error::new(ErrorCode::StaleLayout, "declared")
            }),
        })
        .open_session();
    let session = session.with_tenant("large");
    let write_id = WriteId {
        client_id: vec![7; 16].into(),
        sequence: 1,
        ..Default::default()
    };
    let list_attempts = async || {
        let operation = Operation::Delete((0..100).collect());
        session
            .write(operation, Some(write_id.clone()))
            .await
            .unwrap();
        let ids = cluster.list_write_ids();
        cluster.writes.lock().clear();
        Vec::from_iter(ids.into_iter().map(|id| id.client_id == write_id.client_id))
    };
    // Each element says whether an attempt has the caller's id, which only version 0 uses.
    assert_eq!(list_attempts().await, [true, false, false]);
    assert_eq!(list_attempts().await, [true, false, false]);
    // A jump of the clock counts as one minute.
    for step_mins in [60].into_iter().chain([1; 14]) {
        tokio::time::advance(Duration::from_mins(step_mins)).await;
        assert_eq!(list_attempts().await, [true, false, false]);
    }
    tokio::time::advance(Duration::from_mins(1)).await;
    assert_eq!(list_attempts().await, [false, false]);
}

#[tokio::test(start_paused = true)]
async fn declaration_chooses_the_least_loaded_shards() {
    let (_, session) = MockCluster::new(4)
        .with_tenants()
        .script_reads(|call| {
            let mut description =
                build_description([900, 10, 0, 20][call.route.shard_index as usize], true, 0);
            description.declared_item_counts.insert(2, 1_000);
            Ok(ReadResult::Description(description))
        })
        .open_session();
    let layout = session
        .with_tenant("large")
        .declare_tenant_shards(2)
        .await
        .unwrap();
    assert_eq!(layout.shard_indexes, [1, 3]);
}

#[tokio::test(start_paused = true)]
async fn write_that_one_shard_would_refuse_is_sent_to_none() {
    let (cluster, session) = MockCluster::new(3)
        .script_reads(|call| {
            let shard_index = call.route.shard_index;
            Ok(ReadResult::Description(build_description(
                10,
                shard_index == 2,
                shard_index.into(),
            )))
        })
        .open_session();
    let items = (0..50).map(|id| build_item(id, if id == 17 { 3 } else { 2 }));
    let error = session.upsert(items.collect()).await.unwrap_err();
    assert!(
        error.is_refusal() && error.message.contains("id 17"),
        "{error}"
    );
    let error = session
        .change_generation(Kind::Activate("v1".into()))
        .await
        .unwrap_err();
    assert_eq!(
        (error.code(), error.missing_count),
        (ErrorCode::GenerationIncomplete, 3)
    );
    let error = session
        .change_generation(Kind::Drop("v1".into()))
        .await
        .unwrap_err();
    assert_eq!(error.code(), ErrorCode::FailedPrecondition);
    assert!(cluster.writes.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn batch_check_waits_for_shards_that_have_yet_to_adopt_the_schema() {
    let (_, session) = MockCluster::new(2)
        .script_reads(|call| {
            Ok(ReadResult::Description(match call.index {
                ..4 => Description {
                    lacks_schema: true,
                    ..Default::default()
                },
                _ => build_description(0, false, 0),
            }))
        })
        .open_session();
    let items = (0..50).map(|id| build_item(id, if id == 17 { 3 } else { 2 }));
    let error = session.upsert(items.collect()).await.unwrap_err();
    assert!(
        error.message.starts_with("id 17: vector dimension"),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn rename_that_shard_zero_refuses_reaches_no_other_shard() {
    let (cluster, session) = MockCluster::new(3)
        .script_writes(|_| Err(Error::already_exists("named")))
        .open_session();
    let error = session
        .change_generation(Kind::Rename("v1".into()))
        .await
        .unwrap_err();
    assert_eq!(error.code(), ErrorCode::AlreadyExists);
    assert!(
        cluster
            .writes
            .lock()
            .iter()
            .all(|call| call.route.shard_index == 0)
    );
}

#[tokio::test]
async fn only_a_connection_that_was_never_established_is_a_refusal() {
    let config = GrpcConfig {
        use_unary_calls: true,
        ..GrpcConfig::default()
    };
    assert_eq!(
        write_to_closing_connection(config).await,
        ErrorCode::OutcomeUnknown
    );
}

#[tokio::test]
async fn stream_that_was_never_accepted_is_a_refusal() {
    assert_eq!(
        write_to_closing_connection(GrpcConfig::default()).await,
        ErrorCode::Unavailable
    );
}

/// Checks that a closed port refuses a write. Returns the code from a port that accepts the
/// connection and then closes it.
async fn write_to_closing_connection(config: GrpcConfig) -> ErrorCode {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let node = Node {
        grpc_address: socket.local_addr().unwrap().to_string(),
        ..Default::default()
    };
    let connector = GrpcConnector::new(config).unwrap();
    let error = connector
        .write(&node, WriteRequest::default())
        .await
        .unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable, "{error}");

    let listener = socket.listen(1).unwrap();
    let close_connection = async { listener.accept().await.unwrap().0.readable().await };
    let (result, _) = tokio::join!(
        connector.write(&node, WriteRequest::default()),
        close_connection
    );
    result.unwrap_err().code()
}

#[tokio::test(start_paused = true)]
async fn write_is_not_sent_until_the_cluster_version_is_supported() {
    let (cluster, session) = MockCluster::new(1).open_session();
    cluster.topology.lock().cluster_version = MIN_CLUSTER_VERSION - 1;
    let error = session.upsert(vec![build_item(1, 2)]).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable);
    assert!(error.message.contains(FULL_STOP_UPGRADE_STEP), "{error}");
    assert!(cluster.writes.lock().is_empty());
    cluster.topology.lock().cluster_version = MIN_CLUSTER_VERSION;
    cluster.topology.lock().version += 1;
    session.upsert(vec![build_item(1, 2)]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn payload_with_a_repeated_or_reserved_key_is_not_sent() {
    let (cluster, session) = MockCluster::new(1).open_session();
    for payload in [
        r#"{"a": 1, "a": 2}"#,
        r#"{"a": {"$serde_json::private::RawValue": "1"}}"#,
    ] {
        let item = Item {
            payload: payload.into(),
            ..build_item(1, 2)
        };
        let error = session.upsert(vec![item]).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::InvalidArgument);
    }
    assert!(cluster.writes.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn denied_write_waits_for_its_hedge() {
    for code in [ErrorCode::PermissionDenied, ErrorCode::Unauthenticated] {
        let mut cluster =
            MockCluster::new(1).script_writes(move |_| Err(Error::new(code, "denied")));
        cluster.response_delay = Duration::from_millis(300);
        let (cluster, session) = cluster.open_session();
        assert_eq!(delete_item(&session).await, Err(code));
        assert!(cluster.writes.lock().len() > 1);
    }
}

#[tokio::test(start_paused = true)]
async fn refused_write_waits_for_a_hedge_that_takes_seconds() {
    let refuse = |_: &_| Err(Error::new(ErrorCode::MemoryFull, "full"));
    let mut cluster = MockCluster::new(1).script_writes(refuse);
    cluster.response_delay = Duration::from_secs(2);
    let (cluster, session) = cluster.open_session();
    let session = session.with_timeout(Duration::from_mins(1));
    // The hedges' pings have started by then, so only their writes are slow.
    let slow_down_followers = async {
        while cluster.writes.lock().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        *cluster.slow_node_ids.lock() = vec![2, 3];
    };
    let (result, ()) = tokio::join!(delete_item(&session), slow_down_followers);
    assert_eq!(result, Err(ErrorCode::MemoryFull));
    assert!(cluster.writes.lock().len() > 1, "no hedge was sent");
}

#[tokio::test(start_paused = true)]
async fn only_the_first_writes_wait_before_a_follower_passes_them_to_an_unreachable_leader() {
    let (cluster, session) = MockCluster::new(1)
        .script_writes(
            |call| match (call.node_id, call.route.unreachable_leader_node_id) {
                (1, _) | (_, Some(1)) => Ok(()),
                _ => refuse_as_follower(Some(1)),
            },
        )
        .open_session();
    let session = session.with_timeout(Duration::from_millis(1_500));
    assert_eq!(delete_item(&session).await, Ok(()));
    cluster.silent_node_ids.lock().push(1);
    let start_time = Instant::now();
    while delete_item(&session).await.is_err() {
        assert!(start_time.elapsed() < Duration::from_secs(5));
    }
    assert!(start_time.elapsed() >= Duration::from_secs(2));
    for _ in 0..20 {
        assert_eq!(delete_item(&session).await, Ok(()));
    }

    cluster.silent_node_ids.lock().clear();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(delete_item(&session).await, Ok(()));
    assert_eq!(cluster.writes.lock().last().unwrap().node_id, 1);
}

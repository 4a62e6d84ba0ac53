//! Writes that have a caller's id.

use std::collections::BTreeSet;
use std::time::Duration;

use raftvec_api::sharding::get_item_shard;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_client::Session;

use crate::mock::*;

async fn delete_item(
    session: &Session,
    sequence: u64,
    lowest_outstanding_sequence: u64,
) -> Result<WriteResponse> {
    let write_id = WriteId {
        sequence,
        lowest_outstanding_sequence,
        ..build_write_id()
    };
    session
        .write(Operation::Delete((0..1).collect()), Some(write_id))
        .await
}

#[tokio::test(start_paused = true)]
async fn write_reaches_all_shards_only_if_it_may_abandon_a_sequence() {
    let (cluster, session) = MockCluster::new(4).open_session();
    // This router acknowledges neither sequence 0 nor sequence 4.
    for (sequence, lowest_sequence, expected_count) in [
        (1, 0, 1),
        (2, 2, 4),
        (3, 3, 1),
        (5, 4, 1),
        (6, 6, 4),
        (7, 7, 1),
    ] {
        let response = delete_item(&session, sequence, lowest_sequence).await;
        assert_eq!(response.unwrap().affected_count, 1);
        let calls = std::mem::take(&mut *cluster.writes.lock());
        let shard_indexes = BTreeSet::from_iter(calls.iter().map(|call| call.route.shard_index));
        assert_eq!(shard_indexes.len(), expected_count, "sequence={sequence}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_is_not_acknowledged_while_an_abandoned_sequence_may_apply() {
    let item_shard = get_item_shard(&0.into(), &[0, 1]);
    let (_, session) = MockCluster::new(2)
        .script_writes(move |call| {
            if call.route.shard_index == item_shard {
                Ok(())
            } else {
                Err(Error::unavailable("no majority"))
            }
        })
        .open_session();
    for _ in 0..2 {
        let error = delete_item(&session, 2, 2).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::OutcomeUnknown);
        assert_eq!(error.token.unwrap().positions[&item_shard], LOG_INDEX);
    }
    delete_item(&session, 3, 0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn forwarded_write_has_the_timeout_of_its_caller() {
    let mut cluster = MockCluster::new(1);
    cluster.has_scoped_write_ids = true;
    let (cluster, session) = cluster.open_session();
    delete_item(&session.with_timeout(Duration::from_mins(1)), 1, 0)
        .await
        .unwrap();
    let timeout_ms = cluster.writes.lock()[0].request.timeout_ms;
    assert!(matches!(timeout_ms, Some(59_000..60_000)), "{timeout_ms:?}");
}

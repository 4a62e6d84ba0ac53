//! Writes that have a caller's id.

use std::collections::BTreeSet;

use raftvec_api::sharding::get_item_shard;
use raftvec_api::write_request::Operation;
use raftvec_api::*;
use raftvec_client::Session;

use crate::mock::{Call, *};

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
async fn refusal_does_not_say_that_the_write_may_apply() {
    let (_, session) = MockCluster::new(2)
        .script_reads(|_| {
            Ok(read_response::Result::Description(build_description(
                0, true, 0,
            )))
        })
        .script_writes(|_| Err(Error::outcome_unknown("the connection broke")))
        .open_session();
    // The shards get only a dry run of the first, and only the refusal of the second to record.
    let edit = Operation::EditPayload(PayloadEdit {
        selection: Some(payload_edit::Selection::Filter(Filter::and([]))),
        change: Some(payload_edit::Change::Overwrite("{}".into())),
        ..Default::default()
    });
    let items = Vec::from_iter((0..20).map(|id| build_item(id, 2 + usize::from(id == 0))));
    for operation in [edit, Operation::Upsert(Upsert { items })] {
        let result = session.write(operation, Some(build_write_id())).await;
        let error = result.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Unavailable, "{error}");
        assert!(error.message.contains("the connection broke"), "{error}");
        assert!(!error.message.contains("may or may not"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn overridden_shard_gets_a_change_only_if_the_other_shards_still_have_it() {
    use ErrorCode::{OutcomeUnknown, Unavailable};
    let policy = Operation::SetTenantPolicy(TenantPolicy { is_explicit: true });
    // Shard 0 has the result of the change or fails. Shard 1 is overridden.
    for (has_failed, is_current, expected) in [
        (false, Some(true), (None, true)),
        (false, Some(false), (None, false)),
        (false, None, (Some(OutcomeUnknown), false)),
        (true, Some(true), (Some(Unavailable), false)),
    ] {
        let may_apply = |call: &Call<WriteRequest>| {
            let write_id = call.request.write_id.as_ref().unwrap();
            call.route.shard_index == 1 && !write_id.requires_intact_results
        };
        let (cluster, session) = MockCluster::new(2)
            .script_reads(move |_| {
                Ok(read_response::Result::Description(Description {
                    has_explicit_tenants: is_current.ok_or(Error::unavailable("no majority"))?,
                    ..build_description(0, true, 0)
                }))
            })
            .script_writes(move |call| match call.route.shard_index {
                0 if has_failed => Err(Error::unavailable("no majority")),
                1 if !may_apply(call) => Err(Error {
                    may_have_lost_result: true,
                    ..Error::failed_precondition("overridden")
                }),
                _ => Ok(()),
            })
            .open_session();
        let result = session.write(policy.clone(), Some(build_write_id())).await;
        let has_applied = cluster.writes.lock().iter().any(may_apply);
        assert_eq!(
            (result.err().map(|error| error.code()), has_applied),
            expected
        );
    }
}

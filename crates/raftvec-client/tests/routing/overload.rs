//! The load that a client sends to nodes that are overloaded.

use std::collections::HashSet;
use std::time::Duration;

use futures::future::join_all;
use raftvec_api::limits::MAX_ADMISSION_RANK;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::*;
use raftvec_client::Session;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::mock::{Call, MockCluster, build_ids};

const READ_COUNT: usize = 2_000;

/// Sends a query each millisecond, and returns the number of answers.
async fn send_queries(session: &Session) -> usize {
    let mut reads = JoinSet::new();
    for _ in 0..READ_COUNT {
        let (session, vector) = (session.clone(), Some(Vector::new("", &[1.0])));
        reads.spawn(async move {
            session
                .query(Query {
                    vector,
                    k: 1,
                    ..Query::default()
                })
                .await
        });
        sleep(Duration::from_millis(1)).await;
    }
    let errors = Vec::from_iter(reads.join_all().await.into_iter().filter_map(Result::err));
    assert!(
        errors
            .iter()
            .all(|error| error.code() == ErrorCode::Overloaded)
    );
    READ_COUNT - errors.len()
}

/// Admits a quarter of the reads for which `is_limited` holds.
fn create_cluster(
    shard_count: u32,
    is_limited: impl Fn(&Call<ReadRequest>) -> bool + Send + Sync + 'static,
) -> MockCluster {
    let admission_limit = MAX_ADMISSION_RANK / 4;
    MockCluster::new(shard_count).script_reads(move |call| {
        if is_limited(call) && call.request.admission_rank > admission_limit {
            return Err(Error {
                admission_limit,
                ..Error::overloaded("over the limit")
            });
        }
        Ok(ReadResult::Query(QueryResult::default()))
    })
}

#[tokio::test(start_paused = true)]
async fn excess_queries_are_refused_whole_before_they_reach_any_shard() {
    const SHARD_COUNT: usize = 8;
    let (cluster, session) = create_cluster(SHARD_COUNT as u32, |_| true).open_session();
    let answer_count = send_queries(&session).await;
    assert!(
        (READ_COUNT / 5..READ_COUNT / 3).contains(&answer_count),
        "{answer_count}"
    );
    let calls = cluster.reads.lock();
    let ranks = HashSet::<_>::from_iter(calls.iter().map(|call| call.request.admission_rank));
    assert!(ranks.len() < answer_count * 3 / 2, "{}", ranks.len());
    assert!(
        calls.len() < ranks.len() * SHARD_COUNT * 6 / 5,
        "{}",
        calls.len()
    );
}

#[tokio::test(start_paused = true)]
async fn limit_of_one_node_moves_reads_to_the_others() {
    let (cluster, session) = create_cluster(1, |call| call.node_id == 1).open_session();
    assert_eq!(send_queries(&session).await, READ_COUNT);
    assert!(cluster.reads.lock().len() < READ_COUNT * 21 / 20);
}

#[tokio::test(start_paused = true)]
async fn limit_applies_to_one_tenant_and_ends_unless_it_is_renewed() {
    let end_time = tokio::time::Instant::now() + Duration::from_millis(READ_COUNT as u64);
    let is_limited = move |call: &Call<ReadRequest>| {
        call.arrival_time < end_time && call.request.target.as_ref().unwrap().tenant == "hot"
    };
    let (_, session) = create_cluster(1, is_limited).with_tenants().open_session();
    let (hot, other) = (session.with_tenant("hot"), session.with_tenant("other"));
    let (hot_count, other_count) = tokio::join!(send_queries(&hot), send_queries(&other));
    assert!(hot_count < READ_COUNT / 3, "{hot_count}");
    assert_eq!(other_count, READ_COUNT);
    sleep(Duration::from_millis(300)).await;
    assert_eq!(send_queries(&hot).await, READ_COUNT);
}

#[tokio::test(start_paused = true)]
async fn hedges_that_lose_are_a_small_share_of_the_reads() {
    let mut cluster = create_cluster(1, |_| false);
    cluster.read_index_delay = Duration::from_secs(2);
    let (cluster, session) = cluster.open_session();
    for _ in 0..5 {
        assert_eq!(send_queries(&session).await, READ_COUNT);
    }
    let call_count = cluster.reads.lock().len();
    assert!(call_count < 5 * READ_COUNT * 23 / 20, "{call_count}");
}

#[tokio::test(start_paused = true)]
async fn hedges_that_lose_leave_the_budget_for_the_refusals_of_one_node() {
    let mut cluster = MockCluster::new(1).script_reads(|call| {
        if call.node_id == 1 && call.request.admission_rank.is_multiple_of(64) {
            return Err(Error {
                admission_limit: MAX_ADMISSION_RANK,
                ..Error::overloaded("the read has waited too long")
            });
        }
        Ok(ReadResult::Query(QueryResult::default()))
    });
    cluster.read_index_delay = Duration::from_secs(2);
    let (_, session) = cluster.open_session();
    for _ in 0..5 {
        assert_eq!(send_queries(&session).await, READ_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn refused_reads_of_all_shards_retry_within_one_budget_and_refused_writes_all_wait() {
    let end_time = tokio::time::Instant::now() + Duration::from_secs(3);
    let check_overload = move |time| match time < end_time {
        true => Err(Error::overloaded("the queue is full")),
        false => Ok(()),
    };
    let (_, session) = (MockCluster::new(48).with_tenants())
        .script_reads(move |call| check_overload(call.arrival_time).map(|()| ReadResult::Count(1)))
        .script_writes(move |call| check_overload(call.arrival_time))
        .open_session();
    let sessions = Vec::from_iter((0..1_000).map(|index| session.with_tenant(index.to_string())));
    let (reads, writes) = tokio::join!(
        join_all(sessions.iter().map(|session| session.count(None))),
        join_all(
            sessions
                .iter()
                .map(|session| session.delete(build_ids([1])))
        ),
    );
    assert!(reads.iter().filter(|result| result.is_ok()).count() <= 130);
    assert!(writes.iter().all(Result::is_ok));
    assert_eq!(sessions[0].count(None).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn single_refused_read_retries_until_the_overload_ends() {
    let end_time = tokio::time::Instant::now() + Duration::from_secs(3);
    let (_, session) = MockCluster::new(1)
        .script_reads(move |call| match call.arrival_time < end_time {
            true => Err(Error::overloaded("the queue is full")),
            false => Ok(ReadResult::Count(1)),
        })
        .open_session();
    assert_eq!(session.count(None).await, Ok(1));
}

//! The timeout of a write that its leader works on for longer.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::{Error, ErrorCode, Result};
use raftvec_client::Client;
use tokio::time::Instant;

use crate::mock::*;

const TIMEOUT: Duration = Duration::from_millis(4_500);

/// Node 1 answers each attempt with `result` after `write_s`, and has a majority for `majority_s`.
fn create_client(write_s: u64, majority_s: u64, result: Result<()>) -> Client {
    let mut cluster = MockCluster::new(1).script_writes(move |call| match call.node_id {
        1 => result.clone(),
        _ => Err(Error {
            leader_node_id: Some(1),
            ..Error::new(ErrorCode::NotLeader, "not the leader")
        }),
    });
    cluster.write_duration = Duration::from_secs(write_s);
    cluster.majority_end_time = Instant::now() + Duration::from_secs(majority_s);
    Client::with_connector(["seed"], Arc::new(cluster))
}

async fn measure_write(client: Client) -> (Result<()>, Duration) {
    let (session, start_time) = (client.open_session("items"), Instant::now());
    let result = session.with_timeout(TIMEOUT).delete(build_ids([1])).await;
    (result.map(drop), start_time.elapsed())
}

#[tokio::test(start_paused = true)]
async fn write_finishes_while_its_leader_has_a_majority() {
    let client = create_client(60, 100, Ok(())).with_extended_write_timeouts();
    assert_eq!(measure_write(client).await.0, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn fixed_timeout_blames_no_majority() {
    let (result, duration) = measure_write(create_client(60, 100, Ok(()))).await;
    let error = result.unwrap_err();
    assert_eq!(
        (error.code(), duration),
        (ErrorCode::OutcomeUnknown, TIMEOUT)
    );
    assert!(error.message.contains("no answer from node 1"), "{error}");
    assert!(!error.message.contains("majority") && !error.message.contains("not the leader"));
}

#[tokio::test(start_paused = true)]
async fn write_fails_within_the_timeout_after_the_loss_of_the_majority() {
    for majority_s in [0, 2, 20] {
        let client = create_client(60, majority_s, Ok(())).with_extended_write_timeouts();
        let (result, duration) = measure_write(client).await;
        assert_eq!(result.unwrap_err().code(), ErrorCode::OutcomeUnknown);
        assert!(duration <= Duration::from_secs(majority_s) + TIMEOUT);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_refusals_do_not_extend_the_timeout() {
    let refusal = Err(Error::unavailable("the tenant is moving"));
    let client = create_client(1, 100, refusal).with_extended_write_timeouts();
    let (result, duration) = measure_write(client).await;
    assert_eq!(result.unwrap_err().code(), ErrorCode::Unavailable);
    assert!(duration <= TIMEOUT + Duration::from_secs(1), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn extension_ends_after_ten_minutes() {
    let client = create_client(10_000, 10_000, Ok(())).with_extended_write_timeouts();
    assert_eq!(
        measure_write(client).await.1,
        TIMEOUT + Duration::from_mins(10)
    );
}

#[tokio::test(start_paused = true)]
async fn writes_that_wait_on_a_leader_that_commits_are_not_hedged_and_are_extended() {
    const WRITE_COUNT: usize = 400;
    let mut cluster = MockCluster::new(1).script_writes(|call| match call.node_id {
        1 => Ok(()),
        _ => Err(Error {
            leader_node_id: Some(1),
            ..Error::new(ErrorCode::NotLeader, "not the leader")
        }),
    });
    cluster.write_duration = TIMEOUT + Duration::from_secs(1);
    // Only the first writes need a confirmation.
    cluster.majority_end_time = Instant::now() + TIMEOUT;
    let cluster = Arc::new(cluster);
    let client = Client::with_connector(["seed"], cluster.clone()).with_extended_write_timeouts();
    let mut writes = tokio::task::JoinSet::new();
    for _ in 0..WRITE_COUNT {
        writes.spawn(measure_write(client.clone()));
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let half_time = Instant::now() - Duration::from_millis(25) * WRITE_COUNT as u32;
    let results = writes.join_all().await;
    assert!(results.iter().all(|(result, _)| result.is_ok()));
    let calls = cluster.writes.lock();
    let mut late_calls = calls.iter().filter(|call| call.arrival_time >= half_time);
    assert!(late_calls.all(|call| call.node_id == 1));
}

//! The latency of scheduled reads, in simulated time, while nodes are silent or busy.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::*;
use raftvec_client::{Client, RequestOptions};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::mock::*;

const LATENCY_LIMIT: Duration = Duration::from_millis(50);
const ELECTION_DURATION: Duration = Duration::from_millis(600);
const PHASE_DURATION: Duration = Duration::from_secs(10);

fn create_cluster(latency_ms: u64, batch_delay_ms: u64) -> Arc<MockCluster> {
    let mut cluster =
        MockCluster::new(1).script_reads(|_| Ok(ReadResult::Page(ItemPage::default())));
    cluster.response_delay = Duration::from_millis(latency_ms);
    cluster.batch_delay = Duration::from_millis(batch_delay_ms);
    Arc::new(cluster)
}

/// Every fifth read has no token.
fn build_read(index: u128) -> ReadRequest {
    ReadRequest {
        target: Some(Target {
            collection: "items".into(),
            ..Target::default()
        }),
        tokens: Vec::from_iter((!index.is_multiple_of(5)).then(|| SessionToken::new(UUID, 0, 1))),
        operation: Some(Operation::Get(Get {
            ids: build_ids([1]),
            projection: None,
            position: None,
        })),
        ..ReadRequest::default()
    }
}

/// Sends a read every `interval`. Returns each one's start time and latency.
async fn send_reads(client: &Client, interval: Duration) -> Vec<(Instant, Duration)> {
    let mut reads = JoinSet::new();
    for index in 0..PHASE_DURATION.as_millis() / interval.as_millis() {
        let request = build_read(index);
        let (client, start_time) = (client.clone(), Instant::now());
        reads.spawn(async move {
            let result = client.read(request, RequestOptions::default()).await;
            result.map(|_| (start_time, start_time.elapsed())).unwrap()
        });
        sleep(interval).await;
    }
    reads.join_all().await
}

#[tokio::test(start_paused = true)]
async fn silent_leader_delays_no_read_after_the_election_and_is_used_after_its_return() {
    let mut slow_counts = Vec::new();
    for (interval_ms, latency_ms, batch_delay_ms) in
        [(16, 3, 0), (4, 3, 0), (16, 12, 0), (4, 12, 0), (4, 12, 5)]
    {
        let interval = Duration::from_millis(interval_ms);
        let cluster = create_cluster(latency_ms, batch_delay_ms);
        let clients = [(); 10].map(|()| Client::with_connector(["seed"], cluster.clone()));
        let run_phase = async || {
            let phases = clients.iter().map(|client| send_reads(client, interval));
            futures::future::join_all(phases).await.concat()
        };
        run_phase().await;

        let election_end_time = Instant::now() + ELECTION_DURATION;
        *cluster.silent_node_ids.lock() = vec![1];
        *cluster.election_end_time.lock() = election_end_time;
        let mut reads = run_phase().await;
        reads.retain(|&(time, latency)| time >= election_end_time && latency >= LATENCY_LIMIT);
        slow_counts.push(reads.len());

        cluster.silent_node_ids.lock().clear();
        cluster.reads.lock().clear();
        let read_count = run_phase().await.len();
        assert!(cluster.count_reads(1) > read_count / 5);
    }
    assert_eq!(slow_counts, [0; 5]);
}

#[tokio::test(start_paused = true)]
async fn reads_wait_for_each_other_only_if_they_overlap_on_a_busy_and_distant_node() {
    for (interval_ms, latency_ms, batch_delay_ms, expected_batch_size, expected_max_ms) in [
        (1, 4, 5, 5, 9),
        (1, 4, 0, 1, 4),
        (10, 4, 5, 1, 4),
        (1, 1, 5, 1, 1),
    ] {
        let interval = Duration::from_millis(interval_ms);
        let cluster = create_cluster(latency_ms, batch_delay_ms);
        let client = Client::with_connector(["seed"], cluster.clone());
        client.refresh_topology().await.unwrap();
        let reads = send_reads(&client, interval).await;
        let calls = cluster.reads.lock();
        let messages: HashSet<_> = calls
            .iter()
            .map(|call| (call.node_id, call.arrival_time))
            .collect();
        let batch_size = reads.len().div_ceil(messages.len());
        let max_ms = reads.iter().map(|(_, latency)| latency.as_millis()).max();
        assert_eq!(
            (batch_size, max_ms),
            (expected_batch_size, Some(expected_max_ms))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn reads_for_one_node_share_its_batches_and_join_no_other() {
    const READ_COUNT: u128 = 3_000;
    let cluster = create_cluster(4, 5);
    let client = Client::with_connector(["seed"], cluster.clone());
    client.refresh_topology().await.unwrap();
    let mut reads = JoinSet::new();
    for index in 0..READ_COUNT {
        let options = RequestOptions {
            node_id: Some(1 + index as u64 % 2),
            ..RequestOptions::default()
        };
        let client = client.clone();
        reads.spawn(async move { client.read(build_read(index), options).await.unwrap() });
        sleep(Duration::from_millis(1)).await;
    }
    reads.join_all().await;
    let read_counts = [1, 2, 3].map(|node_id| cluster.count_reads(node_id));
    assert_eq!(read_counts, [1_500, 1_500, 0]);
    let calls = cluster.reads.lock();
    let messages = calls.iter().map(|call| (call.node_id, call.arrival_time));
    let message_count = HashSet::<_>::from_iter(messages).len();
    assert!(message_count < calls.len() / 2, "{message_count}");
}

#[tokio::test(start_paused = true)]
async fn caller_that_waits_for_each_read_waits_for_no_batch() {
    let client = Client::with_connector(["seed"], create_cluster(4, 5));
    client.refresh_topology().await.unwrap();
    let mut callers = JoinSet::new();
    for _ in 0..8 {
        let client = client.clone();
        callers.spawn(async move {
            let start_time = Instant::now();
            for index in 0..200 {
                let read = client.read(build_read(index), RequestOptions::default());
                read.await.unwrap();
            }
            start_time.elapsed()
        });
        sleep(Duration::from_millis(1)).await;
    }
    // Only a caller's first read may wait, for at most 5 ms.
    let durations = callers.join_all().await;
    let max_duration = Duration::from_millis(200 * 4 + 5);
    assert!(
        durations.iter().all(|&duration| duration <= max_duration),
        "{durations:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn slow_replica_gets_few_reads_until_it_is_fast_again() {
    let cluster = create_cluster(4, 0);
    let client = Client::with_connector(["seed"], cluster.clone());
    for (slow_node_ids, expected_percent) in [(vec![1], 0..15), (vec![], 20..50)] {
        *cluster.slow_node_ids.lock() = slow_node_ids;
        cluster.reads.lock().clear();
        let read_count = send_reads(&client, Duration::from_millis(1)).await.len();
        let percent = cluster.count_reads(1) * 100 / read_count;
        assert!(expected_percent.contains(&percent), "{percent}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_replica_is_hedged_early_and_gets_no_read_while_it_is_silent() {
    const LATENCY_MS: u64 = 25;
    let (cluster, interval) = (create_cluster(LATENCY_MS, 0), Duration::from_millis(1));
    let client = Client::with_connector(["seed"], cluster.clone());
    client.refresh_topology().await.unwrap();
    send_reads(&client, interval).await;

    cluster.reads.lock().clear();
    let read_count = send_reads(&client, interval).await.len();
    assert!(cluster.reads.lock().len() < read_count + read_count / 100);

    let failure_time = Instant::now();
    *cluster.silent_node_ids.lock() = vec![1];
    let reads = send_reads(&client, interval).await;
    let max_latency = reads.iter().map(|&(_, latency)| latency).max();
    assert!(
        max_latency < Some(Duration::from_millis(3 * LATENCY_MS)),
        "{max_latency:?}"
    );
    let calls = cluster.reads.lock();
    let last_call = calls.iter().rfind(|call| call.node_id == 1).unwrap();
    assert!(last_call.arrival_time < failure_time + Duration::from_millis(4 * LATENCY_MS));
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_an_outage_retry_rarely_and_yield_to_new_ones() {
    let outage_end_time = Instant::now() + PHASE_DURATION / 2;
    let cluster = Arc::new(MockCluster::new(1).script_reads(move |call| {
        if call.arrival_time < outage_end_time {
            return Err(Error::unavailable("starting"));
        }
        Ok(ReadResult::Page(ItemPage::default()))
    }));
    let client = Client::with_connector(["seed"], cluster.clone());
    let reads = send_reads(&client, Duration::from_millis(1)).await;
    let is_timely = |(_, latency): &&(Instant, Duration)| *latency < LATENCY_LIMIT;
    let timely_count = reads.iter().filter(is_timely).count();
    assert!(timely_count >= reads.len() / 2, "{timely_count}");

    let calls = cluster.reads.lock();
    assert!(calls.len() < 5 * reads.len(), "{}", calls.len());
    let answered_calls = calls
        .iter()
        .filter(|call| call.arrival_time >= outage_end_time);
    let delayed_count = answered_calls
        .filter(|call| call.request.is_delayed)
        .count();
    assert_eq!(delayed_count, reads.len() - timely_count);
}

/// Each client sends each shard a read every 50 ms or so, so no replica's own latency is current.
#[tokio::test(start_paused = true)]
async fn slow_node_gets_only_the_reads_that_it_answers_in_time() {
    const CLIENT_COUNT: usize = 8;
    for batch_delay_ms in [0, 5] {
        let mut cluster = (MockCluster::new(48).with_tenants())
            .script_reads(|_| Ok(ReadResult::Page(ItemPage::default())));
        // The load is 87% of the capacity, and a third of it is three times the capacity of node 1.
        cluster.service_times = Some([1_200, 240, 240].map(Duration::from_micros));
        cluster.batch_delay = Duration::from_millis(batch_delay_ms);
        let cluster = Arc::new(cluster);
        let clients =
            [(); CLIENT_COUNT].map(|()| Client::with_connector(["seed"], cluster.clone()));
        let mut reads = JoinSet::new();
        for (index, client) in (0..16_000).zip(clients.iter().cycle()) {
            let tenant = (index * 7_919 % 1_009).to_string();
            let (session, start_time) = (client.open_session("items"), Instant::now());
            reads.spawn(async move {
                let session = session.with_tenant(&tenant);
                let result = session.get(build_ids([1]), Projection::default()).await;
                result.map(|_| start_time.elapsed()).unwrap()
            });
            if index % CLIENT_COUNT == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        }
        let mut latencies = reads.join_all().await;
        latencies.sort();
        let p99 = latencies[latencies.len() * 99 / 100];
        let attempt_ratio = cluster.reads.lock().len() as f64 / latencies.len() as f64;
        assert!(
            p99 < LATENCY_LIMIT && attempt_ratio < 1.05,
            "batch_delay_ms={batch_delay_ms} p99={p99:?} attempt_ratio={attempt_ratio}"
        );
    }
}

//! The latency of reads, in simulated time, while hosts stall their nodes. See journal/2080-early-hedges.md.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::*;
use raftvec_client::Client;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::mock::*;

const READ_COUNT: u32 = 8_000;
const READ_INTERVAL: Duration = Duration::from_millis(10);

/// Returns stalls of 5 to 100 ms, uniform in their logarithm, that cover `share` of the time.
fn generate_stalls(share: f64, generator: &mut StdRng) -> Vec<Range<Instant>> {
    const MEAN_STALL_S: f64 = 0.032;
    let (mut time, mut stalls) = (Instant::now(), Vec::new());
    let end_time = time + READ_INTERVAL * READ_COUNT;
    while time < end_time {
        let mean_gap_s = MEAN_STALL_S * (1.0 - share) / share;
        let gap_s = -generator.random_range(1e-6..1.0_f64).ln() * mean_gap_s;
        let start_time = time + Duration::from_secs_f64(gap_s);
        time = start_time + Duration::from_secs_f64(0.005 * 20_f64.powf(generator.random()));
        stalls.push(start_time..time);
    }
    stalls
}

/// A response takes 5 ms on average outside of stalls. The tenant `hot` is always refused.
fn create_cluster(stall_shares: [f64; 3]) -> Arc<MockCluster> {
    let mut generator = StdRng::seed_from_u64(1);
    let mut cluster = MockCluster::new(1).with_tenants().script_reads(|call| {
        match call.request.target.as_ref().unwrap().tenant == "hot" {
            true => Err(Error::overloaded("the queue is full")),
            false => Ok(ReadResult::Page(ItemPage::default())),
        }
    });
    cluster.response_delay = Duration::from_millis(3);
    cluster.stalls = stall_shares.map(|share| generate_stalls(share, &mut generator));
    cluster.jitter = Some((Duration::from_micros(1_500), generator.into()));
    Arc::new(cluster)
}

/// Returns the percentage of reads that took over 25 ms, and the attempts for each read.
async fn measure_reads(cluster: Arc<MockCluster>, refusals_per_read: usize) -> (f64, f64) {
    let session = Client::with_connector(["seed"], cluster.clone()).open_session("items");
    let mut reads = JoinSet::new();
    for _ in 0..READ_COUNT {
        for _ in 0..refusals_per_read {
            let session = session.with_tenant("hot");
            tokio::spawn(async move { session.count(None).await });
        }
        let (session, start_time) = (session.with_tenant("other"), Instant::now());
        reads.spawn(async move {
            let result = session.get(build_ids([1]), Projection::default()).await;
            result.map(|_| start_time.elapsed()).unwrap()
        });
        sleep(READ_INTERVAL).await;
    }
    let mut latencies = reads.join_all().await;
    latencies.sort();
    let late_count = (latencies.iter())
        .filter(|latency| latency.as_millis() > 25)
        .count();
    let attempt_count = (cluster.reads.lock().iter())
        .filter(|call| call.request.target.as_ref().unwrap().tenant == "other")
        .count();
    let late_percent = 100.0 * late_count as f64 / f64::from(READ_COUNT);
    let attempt_ratio = attempt_count as f64 / f64::from(READ_COUNT);
    let p99 = latencies[latencies.len() * 99 / 100];
    println!("p99={p99:?} late_percent={late_percent:.2} attempt_ratio={attempt_ratio:.3}");
    (late_percent, attempt_ratio)
}

#[tokio::test(start_paused = true)]
async fn stall_of_one_replica_delays_few_reads() {
    for (stall_shares, silent_node_ids, refusals_per_read, max_late_percent) in [
        ([0.07, 0.07, 0.07], vec![], 0, 0.3),
        ([0.4, 0.07, 0.07], vec![], 0, 0.8),
        ([0.07, 0.07, 0.07], vec![3], 0, 0.5),
        ([0.4, 0.07, 0.07], vec![3], 0, 1.6),
        ([0.07, 0.07, 0.07], vec![], 3, 0.4),
    ] {
        let cluster = create_cluster(stall_shares);
        *cluster.silent_node_ids.lock() = silent_node_ids;
        let (late_percent, attempt_ratio) = measure_reads(cluster, refusals_per_read).await;
        assert!(
            late_percent < max_late_percent && attempt_ratio < 1.2,
            "stall_shares={stall_shares:?} late_percent={late_percent} attempt_ratio={attempt_ratio}"
        );
    }
}

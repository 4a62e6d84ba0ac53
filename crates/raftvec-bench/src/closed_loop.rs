//! Load with a fixed number of requests in flight.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use raftvec_harness::Workload;
use tokio::task::JoinSet;

/// Keeps `concurrency` calls of `send_request` in flight for `duration`. Returns the time from
/// before the first request until after the last response.
pub async fn run_closed_loop<F>(
    workload: &Arc<Workload>,
    concurrency: u16,
    duration: Duration,
    send_request: fn(Arc<Workload>) -> F,
) -> Range<Duration>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let started_at = workload.get_time();
    let mut senders = JoinSet::new();
    for _ in 0..concurrency {
        let workload = workload.clone();
        senders.spawn(async move {
            while workload.get_time() < started_at + duration {
                // The record holds the error.
                let _ = send_request(workload.clone()).await;
            }
        });
    }
    senders.join_all().await;
    started_at..workload.get_time()
}

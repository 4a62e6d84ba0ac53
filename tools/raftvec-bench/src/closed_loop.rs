//! Load with a fixed number of requests in flight.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use raftvec_harness::Workload;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

/// Keeps `concurrency` calls of `send_request` in flight for `duration`. Returns the time from
/// before the first request until after the last response.
pub async fn run_closed_loop<F>(
    workload: &Arc<Workload>,
    concurrency: u16,
    duration: Duration,
    send_request: impl Fn(Arc<Workload>) -> F + Clone + Send + 'static,
) -> Range<Duration>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let started_at = workload.get_time();
    let mut senders = JoinSet::new();
    for _ in 0..concurrency {
        let (workload, send_request) = (workload.clone(), send_request.clone());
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

/// Like [`run_closed_loop`] for queries, but each core has its own runtime and connections. A query
/// that stays on one core costs the load generator little enough to saturate the servers.
pub async fn saturate_with_queries(
    workload: &Arc<Workload>,
    concurrency: u16,
    duration: Duration,
) -> Result<Range<Duration>> {
    let started_at = workload.get_time();
    let thread_count = concurrency.min(Handle::current().metrics().num_workers() as u16);
    let mut threads = JoinSet::new();
    for thread_index in 0..thread_count {
        let share = (concurrency - thread_index).div_ceil(thread_count);
        let workload = workload.clone();
        threads.spawn_blocking(move || send_queries_from_thread(&workload, share, duration));
    }
    threads
        .join_all()
        .await
        .into_iter()
        .collect::<Result<()>>()?;
    Ok(started_at..workload.get_time())
}

fn send_queries_from_thread(
    workload: &Arc<Workload>,
    concurrency: u16,
    duration: Duration,
) -> Result<()> {
    let session = Arc::new(workload.database.reconnect_session()?);
    let send_query = move |workload: Arc<Workload>| {
        let session = session.clone();
        async move {
            let session = session.as_deref().unwrap_or(&*workload.database);
            let now = workload.get_time();
            let plan = workload.plan_query(now);
            workload.send_query_in_session(plan, session, now).await
        }
    };
    let runtime = Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(run_closed_loop(workload, concurrency, duration, send_query));
    Ok(())
}

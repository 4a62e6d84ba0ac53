//! Queries and writes at fixed rates to a tenant that the measured operation does not touch.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use raftvec_api::Query;
use raftvec_harness::{LatencySummary, NEIGHBOR_COUNT};
use serde::Serialize;
use tokio::task::{JoinHandle, JoinSet};

use super::tenant::Tenant;

const QUERY_INTERVAL: Duration = Duration::from_millis(2);
const WRITE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Serialize)]
pub struct ProbeLatencies {
    queries: LatencySummary,
    writes: LatencySummary,
}

impl ProbeLatencies {
    pub fn has_no_failure(&self) -> bool {
        self.queries.failed_count + self.writes.failed_count == 0
    }
}

/// Probes `tenant` while `operation` runs.
pub async fn run_with_probes<T>(
    tenant: &Arc<Tenant>,
    operation: impl Future<Output = T>,
) -> Result<(T, ProbeLatencies)> {
    let is_stopped = Arc::new(AtomicBool::new(false));
    let queries = schedule_requests(tenant, &is_stopped, QUERY_INTERVAL, send_query);
    let writes = schedule_requests(tenant, &is_stopped, WRITE_INTERVAL, send_write);
    let result = operation.await;
    is_stopped.store(true, Relaxed);
    let latencies = ProbeLatencies {
        queries: summarize_requests(queries.await?).await,
        writes: summarize_requests(writes.await?).await,
    };
    Ok((result, latencies))
}

/// Each request's latency from its scheduled time, and its error.
type Requests = JoinSet<(Duration, Option<String>)>;

fn schedule_requests<F: Future<Output = Result<()>> + Send + 'static>(
    tenant: &Arc<Tenant>,
    is_stopped: &Arc<AtomicBool>,
    interval: Duration,
    send_request: fn(Arc<Tenant>, u64) -> F,
) -> JoinHandle<Requests> {
    let (tenant, is_stopped) = (tenant.clone(), is_stopped.clone());
    tokio::task::spawn_blocking(move || {
        let (mut requests, start) = (JoinSet::new(), Instant::now());
        for tick in (0..).take_while(|_| !is_stopped.load(Relaxed)) {
            let scheduled_at = start + interval * tick;
            std::thread::sleep(scheduled_at - Instant::now());
            let request = send_request(tenant.clone(), tenant.select_id(tick.into()));
            requests.spawn(async move {
                let error = request.await.err().map(|error| error.to_string());
                (scheduled_at.elapsed(), error)
            });
        }
        requests
    })
}

async fn summarize_requests(requests: Requests) -> LatencySummary {
    let outcomes = requests.join_all().await;
    LatencySummary::new(
        outcomes
            .iter()
            .map(|(latency, error)| (*latency, error.as_ref())),
    )
}

async fn send_query(tenant: Arc<Tenant>, id: u64) -> Result<()> {
    let query = Query {
        vector: Some(tenant.create_vector(id, 0)),
        k: NEIGHBOR_COUNT as u32,
        ..Query::default()
    };
    let hit_count = tenant.session.query(query).await?.hits.len();
    let expected_count = NEIGHBOR_COUNT.min(tenant.live_ids.len());
    ensure!(
        hit_count == expected_count,
        "the query has {hit_count} hits; expected {expected_count}"
    );
    Ok(())
}

async fn send_write(tenant: Arc<Tenant>, id: u64) -> Result<()> {
    tenant.session.upsert(vec![tenant.create_item(id)]).await?;
    Ok(())
}

//! Load at fixed rates. Requests are sent on schedule however slowly earlier ones are answered.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::{QueryPlan, WRITE_BATCH_SIZE, Workload};

/// A staleness probe accompanies one query in this many. With this period, probes cycle through
/// three replicas, two generations, and the presence and absence of a token.
const PROBE_PERIOD: usize = 22;

/// The rates of an [`OpenLoop`]. Either may be 0.
#[derive(Clone, Copy, Debug)]
pub struct LoadRates {
    /// Queries per second.
    pub queries_per_s: u32,
    /// Upserted and deleted rows per second.
    pub operations_per_s: u32,
}

type Routing = Box<dyn Fn(u32, usize) -> Option<usize> + Send + Sync>;

/// Running load. Dropping it ends the schedule.
pub struct OpenLoop {
    pub(crate) workload: Arc<Workload>,
    routing: Arc<OnceLock<Routing>>,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl OpenLoop {
    /// Starts queries and mixed writes.
    pub fn start(workload: &Arc<Workload>, rates: LoadRates) -> Self {
        let load = Self {
            workload: workload.clone(),
            routing: Arc::default(),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
        };
        load.schedule_writes(rates.operations_per_s);
        load.schedule_queries(rates.queries_per_s);
        load
    }

    /// From now on, each replica gets an equal share of the queries, with no retry or hedging.
    pub fn enable_local_routing(&self) {
        let replica_count = self.workload.database.get_replica_count();
        self.set_routing(move |_, tick| Some(tick % replica_count));
    }

    /// From now on, `select_replica` maps the tenant and the sequence number of a query to the only
    /// replica that may answer it. Only the first call has an effect.
    pub fn set_routing(
        &self,
        select_replica: impl Fn(u32, usize) -> Option<usize> + Send + Sync + 'static,
    ) {
        self.routing.get_or_init(|| Box::new(select_replica));
    }

    /// Ends the schedule, and waits until every request has been recorded.
    pub async fn stop(self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    fn schedule_writes(&self, operations_per_s: u32) {
        let (workload, tasks) = (self.workload.clone(), self.tasks.clone());
        let batches_per_s = f64::from(operations_per_s) / WRITE_BATCH_SIZE as f64;
        self.run_schedule(batches_per_s, move |_, scheduled_at| {
            let (workload, batch) = (workload.clone(), workload.plan_mixed_write());
            tasks.spawn(async move { workload.send_write(batch, scheduled_at).await });
        });
    }

    fn schedule_queries(&self, queries_per_s: u32) {
        let (workload, tasks) = (self.workload.clone(), self.tasks.clone());
        let routing = self.routing.clone();
        self.run_schedule(queries_per_s.into(), move |tick, scheduled_at| {
            let probe = tick
                .is_multiple_of(PROBE_PERIOD)
                .then(|| workload.plan_staleness_probe());
            for plan in probe.into_iter().chain([workload.plan_query(scheduled_at)]) {
                let replica_index = routing.get().and_then(|select_replica| {
                    select_replica(workload.dataset.get_query_tenant(plan.source), tick)
                });
                let (workload, plan) = (
                    workload.clone(),
                    QueryPlan {
                        replica_index,
                        ..plan
                    },
                );
                tasks.spawn(async move { workload.send_query(plan).await });
            }
        });
    }

    /// Calls `send` with each tick's number and time. It sleeps on a thread, because tokio's timer
    /// would add up to 1 ms to every latency.
    fn run_schedule(&self, ticks_per_s: f64, send: impl Fn(usize, Duration) + Send + 'static) {
        if ticks_per_s == 0.0 {
            return;
        }
        let (workload, stop) = (self.workload.clone(), self.stop.clone());
        self.tasks.spawn_blocking(move || {
            let started_at = workload.get_time();
            for tick in (0..).take_while(|_| !stop.is_cancelled()) {
                let scheduled_at = started_at + Duration::from_secs_f64(tick as f64 / ticks_per_s);
                std::thread::sleep(scheduled_at.saturating_sub(workload.get_time()));
                send(tick, scheduled_at);
            }
        });
    }
}

impl Drop for OpenLoop {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

//! Load at fixed rates. Requests are sent on schedule however slowly earlier ones are answered.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::{Database, QueryPlan, WRITE_BATCH_SIZE, Workload};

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

/// The options of an [`OpenLoop`] besides its rates.
#[derive(Clone, Default)]
pub struct LoadShape {
    /// Requests arrive as a Poisson process, instead of at equal intervals.
    pub is_poisson: bool,
    /// The schedule is a task of the runtime instead of a thread. That saves the wake-ups of both,
    /// but tokio's timer adds up to 1 ms to each latency (journal 1760).
    pub uses_runtime_timer: bool,
    /// A tenant, and the share of the queries that go to it regardless of its size.
    pub hot_tenant: Option<(u32, f64)>,
    /// A [`Database::reconnect_session`] of the workload's database, which sends the queries.
    pub session: Option<Arc<dyn Database>>,
}

type Routing = Box<dyn Fn(u32, usize) -> Option<usize> + Send + Sync>;

/// Running load. Dropping it ends the schedule.
pub struct OpenLoop {
    pub(crate) workload: Arc<Workload>,
    shape: LoadShape,
    routing: Arc<OnceLock<Routing>>,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl OpenLoop {
    /// Starts queries and mixed writes.
    pub fn start(workload: &Arc<Workload>, rates: LoadRates) -> Self {
        Self::start_with_shape(workload, rates, LoadShape::default())
    }

    /// Like [`Self::start`]. The requests run on the current runtime.
    pub fn start_with_shape(workload: &Arc<Workload>, rates: LoadRates, shape: LoadShape) -> Self {
        let load = Self {
            workload: workload.clone(),
            shape,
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
        let (routing, shape) = (self.routing.clone(), self.shape.clone());
        self.run_schedule(queries_per_s.into(), move |tick, scheduled_at| {
            let hot_tenant = shape
                .hot_tenant
                .filter(|(_, share)| rand::random_bool(*share));
            // A probe beside a hot tenant's query would add to the load of the other tenants.
            let probe = (hot_tenant.is_none() && tick.is_multiple_of(PROBE_PERIOD))
                .then(|| workload.plan_staleness_probe());
            let query = match hot_tenant {
                Some((tenant, _)) => workload.plan_tenant_query(tenant, scheduled_at),
                None => workload.plan_query(scheduled_at),
            };
            for plan in probe.into_iter().chain([query]) {
                let replica_index = routing.get().and_then(|select_replica| {
                    select_replica(workload.dataset.get_query_tenant(plan.source), tick)
                });
                let plan = QueryPlan {
                    replica_index,
                    ..plan
                };
                let (workload, session) = (workload.clone(), shape.session.clone());
                tasks.spawn(async move {
                    let session = session.as_deref().unwrap_or(&*workload.database);
                    let now = workload.get_time();
                    workload.send_query_in_session(plan, session, now).await
                });
            }
        });
    }

    /// Calls `send` with each tick's number and time.
    fn run_schedule(&self, ticks_per_s: f64, send: impl Fn(usize, Duration) + Send + 'static) {
        if ticks_per_s == 0.0 {
            return;
        }
        let (workload, stop) = (self.workload.clone(), self.stop.clone());
        let rng = Xoshiro256PlusPlus::from_rng(&mut rand::rng());
        let offsets = generate_offsets(ticks_per_s, self.shape.is_poisson, rng);
        let uses_runtime_timer = self.shape.uses_runtime_timer;
        let schedule = async move {
            let started_at = workload.get_time();
            for (tick, offset) in offsets.enumerate().take_while(|_| !stop.is_cancelled()) {
                let scheduled_at = started_at + offset;
                match scheduled_at.checked_sub(workload.get_time()) {
                    Some(delay) if uses_runtime_timer => tokio::time::sleep(delay).await,
                    Some(delay) => std::thread::sleep(delay),
                    // A late schedule lets the requests run, which it could otherwise starve.
                    None if uses_runtime_timer => tokio::task::consume_budget().await,
                    None => {}
                }
                send(tick, scheduled_at);
            }
        };
        if uses_runtime_timer {
            self.tasks.spawn(schedule);
        } else {
            (self.tasks).spawn_blocking(|| futures::executor::block_on(schedule));
        }
    }
}

/// Returns the time of each tick since the first.
fn generate_offsets(
    ticks_per_s: f64,
    is_poisson: bool,
    mut rng: impl RngExt,
) -> impl Iterator<Item = Duration> {
    let advance = move |time: &f64| Some(time + if is_poisson { rng.sample(Exp1) } else { 1.0 });
    std::iter::successors(Some(0.0), advance)
        .map(move |time| Duration::from_secs_f64(time / ticks_per_s))
}

impl Drop for OpenLoop {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn poisson_arrivals_have_the_rate_and_exponential_intervals() {
        let rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let offsets = Vec::from_iter(generate_offsets(1_000.0, true, rng).take(10_001));
        assert!((9.7..10.3).contains(&offsets[10_000].as_secs_f64()));
        let is_long = |pair: &&[Duration]| pair[1] - pair[0] > Duration::from_millis(2);
        // A share of exp(-2) exceeds twice the mean.
        assert!((1_250..1_450).contains(&offsets.windows(2).filter(is_long).count()));
    }
}

//! The steps of one load generator: load, send each rate, check.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_client::Client;
use raftvec_harness::{
    Database, Dataset, LoadRates, LocalNode, Migration, MigrationProgress, OpenLoop,
    ShardedDatabase, Verdict, Workload, check_read_only_run, check_run, wait_until,
};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Scale;
use super::monitor::Monitor;
use super::trace::{Stage, TRACE_VERSION, Trace, collect_seconds};
use super::usage::UsageMeter;

const LOAD_TIMEOUT: Duration = Duration::from_hours(2);
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Bulk batches in flight for each shard, over all load generators.
const BULK_BATCHES_PER_SHARD: f64 = 2.0;
/// The share of the rows that gets the second generation.
const MIGRATED_FRACTION: f64 = 0.25;
/// Keeps the query vectors of the workloads apart.
const QUERIES_PER_WORKLOAD: u64 = 1 << 40;
/// The hot tenant of the full deployment has rank 1,500, and about 10,000 rows.
const HOT_TENANT_RANK_DIVISOR: u32 = 6;
/// Other load generators may have written for this much longer.
const MAX_START_DIFFERENCE: Duration = Duration::from_mins(1);

pub struct ScaleRun<'a> {
    options: &'a Scale,
    database: ShardedDatabase,
    workload: Arc<Workload>,
    /// Sends an equal share of the queries beyond the first rate, to all tenants. One machine could
    /// not send all of those of the largest tenant.
    read_only_workload: Arc<Workload>,
    monitor: Arc<Monitor>,
    /// This load generator's share of the rows, and so of the rates.
    share: f64,
}

impl<'a> ScaleRun<'a> {
    pub async fn connect(
        options: &'a Scale,
        addresses: &[String],
        mut dataset: Dataset,
    ) -> Result<Self> {
        let config = options.remote.build_grpc_config()?;
        let name = format!("scale-{}", options.seed);
        let database =
            ShardedDatabase::create(addresses, &config, &dataset, name, options.shards).await?;
        if options.declare_tenants {
            database.declare_tenants(&dataset).await?;
        }
        dataset
            .corpus
            .select_partition(options.generator_index, options.generator_count);
        let share = dataset.corpus.get_total_row_count() as f64 / options.rows as f64;
        let workload = Workload::new(dataset, Box::new(database.clone()));
        let read_only_workload = Arc::new(Workload::new_read_only(
            options.create_dataset()?,
            database.fork_session(),
            (options.generator_index as u64 + 1) * QUERIES_PER_WORKLOAD,
        ));
        let client = Client::new(addresses, config)?;
        let monitor = Monitor::new(client, &workload, &database, options.get_phase_duration());
        Ok(Self {
            options,
            database,
            workload,
            read_only_workload,
            monitor,
            share,
        })
    }

    /// `nodes` is empty unless the cluster is local.
    pub async fn record_trace(&self, nodes: &mut [LocalNode]) -> Result<Trace> {
        let mut migration = Migration {
            workload: &self.workload,
            database: &self.database,
            rows_per_s: f64::from(self.options.get_backfill_rate()) * self.share,
            progress: MigrationProgress::default(),
        };
        self.load_rows(&migration).await?;
        let load_duration = self.workload.get_time();
        self.wait_for_placement(&migration).await?;
        migration.add_generation().await?;

        self.workload.log_step("measuring the idle cluster");
        sleep(self.options.get_phase_duration()).await;
        let meter = UsageMeter::start(nodes).await?;
        sleep(self.options.get_phase_duration()).await;
        let idle = meter.finish(nodes).await?;

        let watchers = self.monitor.start_watchers();
        let mut migration_times = Vec::new();
        let stages = tokio::select! {
            stages = self.run_stages(nodes) => stages?,
            Err(error) = self.migrate_tenants(&mut migration, &mut migration_times) => return Err(error),
        };
        self.monitor.wait_until_healthy().await?;
        drop(watchers);
        self.database.refresh_layouts().await?;
        let seconds = collect_seconds(&self.monitor, &self.read_only_workload, &migration_times);
        let returns = self.monitor.observations.read().returns.clone();

        self.workload
            .log_step("checking answers, stored rows and recall");
        Ok(Trace {
            version: TRACE_VERSION,
            options: self.options.clone(),
            load_duration,
            check: self.check_workloads().await?,
            migration: migration.progress,
            idle,
            stages,
            returns,
            seconds,
        })
    }

    async fn check_workloads(&self) -> Result<Verdict> {
        let write_duration = self.workload.get_time() + MAX_START_DIFFERENCE;
        let operation_count = write_duration.as_secs() * u64::from(self.options.get_write_rate());
        let mut verdict = check_run(&self.workload, &[]).await?;
        let generator_count = self.options.generator_count;
        verdict.merge(&check_read_only_run(
            &self.read_only_workload,
            generator_count,
            operation_count,
        ));
        Ok(verdict)
    }

    /// Returns once the rows of all load generators are indexed.
    async fn load_rows(&self, migration: &Migration<'_>) -> Result<()> {
        ensure!(
            !migration.has_started().await?,
            "an earlier run has used the collection of --seed={}; delete it",
            self.options.seed
        );
        self.workload.log_step("loading the rows");
        let concurrency = f64::from(self.options.shards) * BULK_BATCHES_PER_SHARD * self.share;
        let mut batches = Vec::from_iter(self.workload.list_bulk_batches());
        // Most tenants have one shard, so consecutive batches would not load the shards in parallel.
        batches.sort_by_cached_key(|_| rand::random::<u32>());
        self.workload
            .send_batches(batches.into_iter(), concurrency.ceil() as usize, |_| {})
            .await?;

        self.workload.log_step("waiting until all rows are indexed");
        let database = &self.workload.database;
        wait_until(LOAD_TIMEOUT, || async {
            sleep(LOAD_POLL_INTERVAL).await;
            // Another load generator has then seen the condition below.
            if migration.has_started().await? {
                return Ok(());
            }
            for replica_index in 0..database.get_replica_count() {
                let state = database.get_replica_state(replica_index).await?;
                ensure!(
                    state.row_count == self.options.rows && state.unindexed_count == 0,
                    "the replicas are indexing: {state:?}"
                );
            }
            Ok(())
        })
        .await
    }

    /// A placement that is still changing at the timeout is measured as it is.
    async fn wait_for_placement(&self, migration: &Migration<'_>) -> Result<()> {
        self.workload.log_step("waiting until nothing moves");
        let wait_for_others = || async {
            // Another load generator has then stopped waiting.
            while !migration.has_started().await? {
                sleep(LOAD_POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        let timeout = Duration::from_secs_f64(self.options.settle_s);
        let interval = self.options.get_phase_duration();
        tokio::select! {
            _ = wait_until(timeout, wait_for_others) => {}
            result = wait_until(timeout, || self.database.check_placement_is_stable(interval)) => {
                if let Err(error) = result {
                    self.workload.log_step(&format!("the placement has not settled: {error:#}"));
                }
            }
        }
        Ok(())
    }

    /// Starts with the smallest tenants, and appends the time of each switch to `times`.
    async fn migrate_tenants(
        &self,
        migration: &mut Migration<'_>,
        times: &mut Vec<Duration>,
    ) -> Result<()> {
        let corpus = &self.workload.dataset.corpus;
        let mut remaining_count = (corpus.get_total_row_count() as f64 * MIGRATED_FRACTION) as u64;
        for tenant in (0..corpus.get_tenant_count()).rev() {
            let row_count = corpus.get_row_count(tenant);
            if migration.rows_per_s > 0.0 && (1..=remaining_count).contains(&row_count) {
                migration.migrate_tenant(tenant).await?;
                times.push(self.workload.get_time());
                remaining_count -= row_count;
            }
        }
        Ok(())
    }

    async fn run_stages(&self, nodes: &mut [LocalNode]) -> Result<Vec<Stage>> {
        let (mut stages, mut stopping_loads) = (Vec::new(), JoinSet::new());
        let mut skip_signal = signal(SignalKind::user_defined1())?;
        let rates = self.options.list_query_rates();
        for (index, &query_rate) in rates.iter().enumerate() {
            if index + 1 == rates.len() && self.options.hot_tenant_rate > 0 {
                let share =
                    f64::from(self.options.hot_tenant_rate) / f64::from(query_rate - rates[0]);
                self.read_only_workload
                    .set_hot_tenant(self.options.tenants / HOT_TENANT_RANK_DIVISOR, share);
            }
            let (started_at, meter) = (self.monitor.get_time(), UsageMeter::start(nodes).await?);
            let loads = self.start_loads(query_rate);
            _ = timeout(self.options.get_stage_duration(index), skip_signal.recv()).await;
            stages.push(Stage {
                query_rate,
                window: started_at..self.monitor.get_time(),
                usage: meter.finish(nodes).await?,
            });
            if !nodes.is_empty() {
                self.apply_outages(nodes).await?;
            }
            // Waiting for the last answers here would shift the load generators against each other.
            stopping_loads.extend(loads.map(OpenLoop::stop));
        }
        stopping_loads.join_all().await;
        Ok(stages)
    }

    fn start_loads(&self, query_rate: u32) -> [OpenLoop; 2] {
        self.workload
            .log_step(&format!("sending query_rate={query_rate}"));
        let generator_count = self.options.generator_count as u32;
        let read_only_rate = match generator_count {
            1 => 0,
            _ => query_rate.saturating_sub(self.options.list_query_rates()[0]),
        };
        let take_share = |rate: u32| (f64::from(rate) * self.share).ceil() as u32;
        let rates = LoadRates {
            queries_per_s: take_share(query_rate - read_only_rate),
            operations_per_s: take_share(self.options.get_write_rate()),
        };
        let (load, monitor) = (OpenLoop::start(&self.workload, rates), self.monitor.clone());
        load.set_routing(move |tenant, tick| monitor.select_replica(tenant, tick));
        let read_only_rates = LoadRates {
            queries_per_s: read_only_rate.div_ceil(generator_count),
            operations_per_s: 0,
        };
        [
            load,
            OpenLoop::start(&self.read_only_workload, read_only_rates),
        ]
    }

    async fn apply_outages(&self, nodes: &mut [LocalNode]) -> Result<()> {
        let phase_duration = self.options.get_phase_duration();
        for outage in &self.options.outages {
            self.workload.log_step(&format!("outage={outage:?}"));
            outage.apply(nodes, phase_duration).await?;
            self.monitor.wait_until_healthy().await?;
            sleep(phase_duration.mul_f64(1.1)).await;
        }
        Ok(())
    }
}

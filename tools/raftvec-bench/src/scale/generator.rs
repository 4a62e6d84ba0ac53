//! What a load generator does in `scale`, `peak` and `overload`: load, migrate, cause outages, observe.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_client::{Client, GrpcConfig};
use raftvec_harness::{
    Database, Dataset, LocalNode, Migration, OpenLoop, ShardedDatabase, Workload, WriteBatch,
    wait_until,
};
use tokio::time::sleep;

use super::monitor::Monitor;
use super::options::DeploymentOptions;
use super::outage::Outage;
use super::timeline::Timeline;

const LOAD_TIMEOUT: Duration = Duration::from_hours(2);
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Bulk batches in flight for each shard, over all load generators.
const BULK_BATCHES_PER_SHARD: f64 = 2.0;
/// The share of the rows that gets the second generation.
const MIGRATED_FRACTION: f64 = 0.25;

pub struct LoadGenerator<'a> {
    pub options: &'a DeploymentOptions,
    pub database: ShardedDatabase,
    pub workload: Arc<Workload>,
    pub monitor: Arc<Monitor>,
    pub migration: Migration,
    /// This load generator's share of the rows, and so of the rates.
    pub share: f64,
    migration_ended_at: OnceLock<Duration>,
}

impl<'a> LoadGenerator<'a> {
    /// Creates the collection, and takes the tenants of one of `generator_count` load generators.
    pub async fn connect(
        options: &'a DeploymentOptions,
        addresses: &[String],
        config: GrpcConfig,
        mut dataset: Dataset,
        (generator_index, generator_count): (usize, usize),
    ) -> Result<Self> {
        let name = format!("scale-{}", options.seed);
        let database =
            ShardedDatabase::create(addresses, &config, &dataset, name, options.shards).await?;
        if options.declare_tenants {
            database.declare_tenants(&dataset).await?;
        }
        dataset
            .corpus
            .select_partition(generator_index, generator_count);
        let share = dataset.corpus.get_total_row_count() as f64 / options.rows as f64;
        let workload = Workload::new(dataset, Box::new(database.clone()));
        let client = Client::new(addresses, config)?;
        let backfill_rate = f64::from(options.get_backfill_rate()) * share;
        Ok(Self {
            options,
            monitor: Monitor::new(client, &workload, &database, options.get_phase_duration()),
            migration: Migration::new(workload.clone(), database.clone(), backfill_rate),
            database,
            workload,
            share,
            migration_ended_at: OnceLock::new(),
        })
    }

    /// Waits until the rows of all load generators are indexed, and returns when those of this one
    /// were acknowledged.
    pub async fn load_rows(&self) -> Result<Duration> {
        ensure!(
            !self.migration.has_started().await?,
            "an earlier run has used the collection of --seed={}; delete it",
            self.options.seed
        );
        self.workload.log_step("loading the rows");
        let mut batches = Vec::from_iter(self.workload.list_bulk_batches());
        // Most tenants have one shard, so consecutive batches would not load the shards in parallel.
        batches.sort_by_cached_key(|_| rand::random::<u32>());
        let result = self.send_bulk_batches(batches).await;
        result.context("the bulk load failed")?;
        let acknowledged_at = self.workload.get_time();
        tokio::select! {
            Ok(()) = self.wait_for_other_generator(LOAD_TIMEOUT) => {}
            result = self.wait_until_indexed() => result?,
        }
        Ok(acknowledged_at)
    }

    pub async fn send_bulk_batches(&self, batches: Vec<WriteBatch>) -> Result<()> {
        let concurrency = f64::from(self.options.shards) * BULK_BATCHES_PER_SHARD * self.share;
        self.workload
            .send_batches(batches.into_iter(), concurrency.ceil() as usize, |_| {})
            .await
    }

    pub async fn wait_until_indexed(&self) -> Result<()> {
        self.workload.log_step("waiting until all rows are indexed");
        wait_until(LOAD_TIMEOUT, || async {
            sleep(LOAD_POLL_INTERVAL).await;
            for replica_index in 0..self.database.get_replica_count() {
                let state = self.database.get_replica_state(replica_index).await?;
                ensure!(
                    state.row_count == self.options.rows && state.unindexed_count == 0,
                    "the replicas are indexing: {state:?}"
                );
            }
            Ok(())
        })
        .await
    }

    /// Returns once another load generator has ended all of its waits, and has begun to migrate.
    async fn wait_for_other_generator(&self, timeout: Duration) -> Result<()> {
        wait_until(timeout, || async {
            while !self.migration.has_started().await? {
                sleep(LOAD_POLL_INTERVAL).await;
            }
            Ok(())
        })
        .await
    }

    /// Returns false if the placement is still changing at the timeout. It is then measured as it is.
    pub async fn wait_for_placement(&self) -> bool {
        self.workload.log_step("waiting until nothing moves");
        let timeout = Duration::from_secs_f64(self.options.settle_s);
        let interval = self.options.get_phase_duration();
        let result = tokio::select! {
            Ok(()) = self.wait_for_other_generator(timeout) => Ok(()),
            result = wait_until(timeout, || self.database.check_placement_is_stable(interval)) => result,
        };
        if let Err(error) = &result {
            let description = format!("the placement has not settled: {error:#}");
            self.workload.log_step(&description);
        }
        result.is_ok()
    }

    /// Runs `measurement` while the nodes are watched and the tenants migrate.
    pub async fn run_measurement<T>(
        &self,
        measurement: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _watchers = self.monitor.start_watchers();
        let value = tokio::select! {
            result = measurement => result?,
            Err(error) = self.migrate_tenants() => return Err(error),
        };
        self.monitor.wait_until_healthy().await?;
        self.database.refresh_layouts().await?;
        Ok(value)
    }

    /// Starts with the smallest tenants.
    async fn migrate_tenants(&self) -> Result<()> {
        let corpus = &self.workload.dataset.corpus;
        let mut remaining_count = (corpus.get_total_row_count() as f64 * MIGRATED_FRACTION) as u64;
        let tenants = (0..corpus.get_tenant_count()).rev().filter(|&tenant| {
            let row_count = corpus.get_row_count(tenant);
            let is_selected = (1..=remaining_count).contains(&row_count);
            remaining_count -= u64::from(is_selected) * row_count;
            is_selected
        });
        let mut tenants = tenants.peekable();
        if tenants.peek().is_none() && self.share < 1.0 {
            // This load generator has only large tenants. The others decide when the backfill ends.
            return Ok(());
        }
        if self.options.get_backfill_rate() > 0 {
            self.migration.migrate_tenants(tenants).await?;
        }
        self.migration_ended_at
            .get_or_init(|| self.monitor.get_time());
        Ok(())
    }

    /// Gives each replica that returns its share of the queries of `load`.
    pub fn route_to_returned_replicas(&self, load: &OpenLoop) {
        let monitor = self.monitor.clone();
        load.set_routing(move |tenant, tick| monitor.select_replica(tenant, tick));
    }

    /// Returns once the nodes have served again for one phase.
    pub async fn apply_outage(&self, outage: Outage, nodes: &mut [LocalNode]) -> Result<()> {
        let phase_duration = self.options.get_phase_duration();
        self.workload.log_step(&format!("outage={outage:?}"));
        outage.apply(nodes, phase_duration).await?;
        self.monitor.wait_until_healthy().await?;
        sleep(phase_duration.mul_f64(1.1)).await;
        Ok(())
    }

    /// Has the finished queries of `workloads`, and the failures of nodes, from `start_time` on.
    /// It blocks the recording of requests, so no load may be running.
    pub fn collect_timeline(&self, workloads: &[&Workload], start_time: Duration) -> Timeline {
        let (origin, observations) = (self.monitor.origin, self.monitor.observations.read());
        let mut timeline = Timeline {
            returns: observations.returns.clone(),
            migration_ended_at: self.migration_ended_at.get().copied(),
            ..Timeline::default()
        };
        timeline
            .returns
            .retain(|event| event.served_at >= start_time);
        for (&key, &bytes) in &observations.transferred_bytes {
            timeline.seconds.entry(key).or_default().transferred_bytes = bytes;
        }
        drop(observations);
        for workload in workloads {
            let origin = self.monitor.get_time() - workload.get_time();
            workload.visit_queries(|sample| {
                let time = origin + sample.scheduled_at;
                if time >= start_time {
                    let shard_indexes = self.database.get_tenant_shards(sample.tenant);
                    timeline
                        .get_second_mut(time)
                        .record_query(&sample, &shard_indexes);
                }
            });
        }
        self.workload.visit_writes(|sample| {
            let time = origin + sample.scheduled_at;
            if time >= start_time {
                timeline.get_second_mut(time).writes.record(&sample);
            }
        });
        for (time, progress) in self.migration.list_steps() {
            timeline.get_second_mut(origin + time).migration += progress;
        }
        timeline
    }
}

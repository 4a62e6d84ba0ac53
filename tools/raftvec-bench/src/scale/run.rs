//! The steps of one load generator of `scale`: load, send each rate, check.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use raftvec_harness::{
    Database, Dataset, LoadRates, LoadShape, LocalNode, OpenLoop, Verdict, Workload,
    check_read_only_run, check_run,
};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Scale;
use super::generator::LoadGenerator;
use super::trace::{Stage, TRACE_VERSION, Trace};
use super::usage::UsageMeter;

/// Keeps the query vectors of the workloads apart.
const QUERIES_PER_WORKLOAD: u64 = 1 << 40;
/// Other load generators may have written for this much longer.
const MAX_START_DIFFERENCE: Duration = Duration::from_mins(1);

pub struct ScaleRun<'a> {
    options: &'a Scale,
    generator: LoadGenerator<'a>,
    /// Sends an equal share of the queries beyond the first rate, to all tenants. One machine could
    /// not send all of those of the largest tenant.
    read_only_workload: Arc<Workload>,
}

impl<'a> ScaleRun<'a> {
    pub async fn connect(
        options: &'a Scale,
        addresses: &[String],
        dataset: Dataset,
    ) -> Result<Self> {
        let config = options.remote.build_grpc_config()?;
        let partition = (options.generator_index, options.generator_count);
        let generator =
            LoadGenerator::connect(&options.deployment, addresses, config, dataset, partition)
                .await?;
        let read_only_workload = Arc::new(Workload::new_read_only(
            options.deployment.create_dataset()?,
            generator.database.fork_session(),
            (options.generator_index as u64 + 1) * QUERIES_PER_WORKLOAD,
        ));
        Ok(Self {
            options,
            generator,
            read_only_workload,
        })
    }

    /// `nodes` is empty unless the cluster is local.
    pub async fn record_trace(&self, nodes: &mut [LocalNode]) -> Result<Trace> {
        let (generator, workload) = (&self.generator, &self.generator.workload);
        generator.load_rows().await?;
        let load_duration = workload.get_time();
        generator.wait_for_placement().await;
        generator.migration.add_generation().await?;

        workload.log_step("measuring the idle cluster");
        sleep(generator.options.get_phase_duration()).await;
        let meter = UsageMeter::start(nodes).await?;
        sleep(generator.options.get_phase_duration()).await;
        let idle = meter.finish(nodes).await?;

        let stages = generator.run_measurement(self.run_stages(nodes)).await?;
        let timeline =
            generator.collect_timeline(&[workload, &self.read_only_workload], Duration::ZERO);

        workload.log_step("checking answers, stored rows and recall");
        Ok(Trace {
            version: TRACE_VERSION,
            options: self.options.clone(),
            load_duration,
            check: self.check_workloads().await?,
            idle,
            stages,
            timeline,
        })
    }

    async fn check_workloads(&self) -> Result<Verdict> {
        let LoadGenerator {
            workload, options, ..
        } = &self.generator;
        let write_duration = workload.get_time() + MAX_START_DIFFERENCE;
        let operation_count = write_duration.as_secs() * u64::from(options.get_write_rate());
        let mut verdict = check_run(workload, &[]).await?;
        verdict.merge(&check_read_only_run(
            &self.read_only_workload,
            self.options.generator_count,
            operation_count,
        ));
        Ok(verdict)
    }

    async fn run_stages(&self, nodes: &mut [LocalNode]) -> Result<Vec<Stage>> {
        let (mut stages, mut stopping_loads) = (Vec::new(), JoinSet::new());
        let mut skip_signal = signal(SignalKind::user_defined1())?;
        let (rates, monitor) = (self.options.list_query_rates(), &self.generator.monitor);
        for (index, &query_rate) in rates.iter().enumerate() {
            let hot_rate = self.options.hot_tenant_rate * u32::from(index + 1 == rates.len());
            let (started_at, meter) = (monitor.get_time(), UsageMeter::start(nodes).await?);
            let loads = self.start_loads(query_rate, hot_rate);
            _ = timeout(self.options.get_stage_duration(index), skip_signal.recv()).await;
            stages.push(Stage {
                query_rate,
                window: started_at..monitor.get_time(),
                usage: meter.finish(nodes).await?,
            });
            if !nodes.is_empty() {
                for &outage in &self.options.outages {
                    self.generator.apply_outage(outage, nodes).await?;
                }
            }
            // Waiting for the last answers here would shift the load generators against each other.
            stopping_loads.extend(loads.map(OpenLoop::stop));
        }
        stopping_loads.join_all().await;
        Ok(stages)
    }

    fn start_loads(&self, query_rate: u32, hot_rate: u32) -> [OpenLoop; 2] {
        let LoadGenerator {
            workload,
            options,
            share,
            ..
        } = &self.generator;
        workload.log_step(&format!("sending query_rate={query_rate}"));
        let generator_count = self.options.generator_count as u32;
        let read_only_rate = match generator_count {
            1 => 0,
            _ => query_rate.saturating_sub(self.options.list_query_rates()[0]),
        };
        let take_share = |rate: u32| (f64::from(rate) * share).ceil() as u32;
        let rates = LoadRates {
            queries_per_s: take_share(query_rate - read_only_rate),
            operations_per_s: take_share(options.get_write_rate()),
        };
        let load = OpenLoop::start(workload, rates);
        self.generator.route_to_returned_replicas(&load);
        let read_only_rates = LoadRates {
            queries_per_s: read_only_rate.div_ceil(generator_count),
            operations_per_s: 0,
        };
        let hot_share = f64::from(hot_rate) / f64::from(read_only_rate);
        let shape = LoadShape {
            hot_tenant: (hot_rate > 0).then(|| (options.get_hot_tenant(), hot_share)),
            ..LoadShape::default()
        };
        [
            load,
            OpenLoop::start_with_shape(&self.read_only_workload, read_only_rates, shape),
        ]
    }
}

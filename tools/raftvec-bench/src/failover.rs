//! The `failover` scenario.

use std::time::Duration;

use anyhow::Result;
use raftvec_harness::{
    LatencySummary, LoadRates, LocalNode, check_query_failures, check_query_latency,
    check_write_resumption, check_writes,
};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::closed_loop::run_closed_loop;
use crate::options::CommonOptions;
use crate::search::send_query;
use crate::testbed::{Scenario, Testbed};

/// A slow node alternates between these two durations, so it runs a fifth of the time.
const SLOW_PAUSE_DURATION: Duration = Duration::from_millis(80);
const SLOW_RUN_DURATION: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Failover {
    #[command(flatten)]
    options: CommonOptions,
    /// Queries in flight while the capacity of two replicas is measured
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// The query rate, as a percentage of that capacity
    #[arg(long, default_value_t = 70, value_parser = clap::value_parser!(u8).range(1..=100))]
    load_percent: u8,
    /// Upserts and deletes per second
    #[arg(long, default_value_t = 4_000)]
    write_rate: u32,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    KilledLeader,
    /// To its peers and clients, a paused node is the same as one that is silently cut off.
    PausedLeader,
    SlowFollower,
}

#[derive(Serialize)]
pub struct FailoverFigures {
    killed_write_resume_ms: Option<f64>,
    silent_write_resume_ms: Option<f64>,
    queries_per_s: u32,
    faults: [FaultFigures; 3],
}

/// The requests that were scheduled during one phase with the fault.
#[derive(Serialize)]
struct FaultFigures {
    fault: Fault,
    /// From the fault until a write that was sent after it is acknowledged.
    write_resume_ms: Option<f64>,
    token_queries: LatencySummary,
    /// Includes the linearizable queries, which must wait for an election.
    queries: LatencySummary,
    writes: LatencySummary,
}

impl Scenario for Failover {
    const NAME: &str = "failover";
    type Figures = FailoverFigures;

    fn get_options(&self) -> &CommonOptions {
        &self.options
    }

    async fn measure_figures(&self, testbed: &mut Testbed<'_>) -> Result<FailoverFigures> {
        let load_fraction = f64::from(self.load_percent) / 100.0;
        let rates = LoadRates {
            queries_per_s: (self.measure_capacity(testbed).await? * load_fraction) as u32,
            operations_per_s: self.write_rate,
        };
        let killed = measure_fault(testbed, Fault::KilledLeader, rates).await?;
        let paused = measure_fault(testbed, Fault::PausedLeader, rates).await?;
        let slow = measure_fault(testbed, Fault::SlowFollower, rates).await?;
        Ok(FailoverFigures {
            killed_write_resume_ms: killed.write_resume_ms,
            silent_write_resume_ms: paused.write_resume_ms,
            queries_per_s: rates.queries_per_s,
            faults: [killed, paused, slow],
        })
    }

    fn list_failed_conditions(figures: &FailoverFigures) -> Vec<String> {
        let conditions = figures.faults.iter().flat_map(|figures| {
            let name = &format!("{:?}", figures.fault);
            let has_writes = figures.writes.request_count > 0;
            [
                check_query_latency(name, &figures.token_queries),
                check_query_failures(name, &figures.queries),
                check_writes(name, &figures.writes),
                check_write_resumption(name, figures.write_resume_ms).filter(|_| has_writes),
            ]
        });
        conditions.flatten().collect()
    }
}

impl Failover {
    /// Returns the queries per second that two replicas answer at saturation, beside the writes.
    async fn measure_capacity(&self, testbed: &mut Testbed<'_>) -> Result<f64> {
        let (workload, duration) = (testbed.workload.clone(), testbed.phase_duration);
        // The first queries start a calibration on each replica.
        run_closed_loop(&workload, self.concurrency, duration / 5, send_query).await;
        testbed.wait_until_idle().await?;
        let node_index = workload.find_follower().await?;
        let rates = LoadRates {
            queries_per_s: 0,
            operations_per_s: self.write_rate,
        };
        let writes = testbed.start_load(rates).await;
        testbed.log_step("measuring the capacity of two replicas");
        testbed.nodes[node_index].kill()?;
        let window = run_closed_loop(&workload, self.concurrency, duration, send_query).await;
        writes.stop().await;
        testbed.nodes[node_index].start()?;
        testbed.wait_until_recovered().await?;
        let answered_count = workload.summarize_queries(&window).get_success_count();
        Ok(answered_count as f64 / (window.end - window.start).as_secs_f64())
    }
}

async fn measure_fault(
    testbed: &mut Testbed<'_>,
    fault: Fault,
    rates: LoadRates,
) -> Result<FaultFigures> {
    let (workload, duration) = (testbed.workload.clone(), testbed.phase_duration);
    let load = testbed.start_load(rates).await;
    let node_index = match fault {
        Fault::KilledLeader | Fault::PausedLeader => workload.find_leader().await?,
        Fault::SlowFollower => workload.find_follower().await?,
    };
    testbed.log_step(&format!(
        "injecting {fault:?} on {}",
        testbed.nodes[node_index].name
    ));
    let node = &mut testbed.nodes[node_index];
    let started_at = workload.get_time();
    match fault {
        Fault::KilledLeader => {
            node.kill()?;
            sleep(duration).await;
            node.start()?;
        }
        Fault::PausedLeader => pause_node(node, duration).await?,
        Fault::SlowFollower => {
            let deadline = Instant::now() + duration;
            while Instant::now() < deadline {
                pause_node(node, SLOW_PAUSE_DURATION).await?;
                sleep(SLOW_RUN_DURATION).await;
            }
        }
    }
    load.stop().await;
    testbed.wait_until_recovered().await?;
    let window = started_at..started_at + duration;
    let resumed_at = workload.find_first_acknowledgement(started_at);
    Ok(FaultFigures {
        fault,
        write_resume_ms: resumed_at.map(|time| (time - started_at).as_secs_f64() * 1e3),
        token_queries: workload.summarize_token_queries(&window),
        queries: workload.summarize_queries(&window),
        writes: workload.summarize_writes(&window),
    })
}

async fn pause_node(node: &LocalNode, duration: Duration) -> Result<()> {
    node.pause()?;
    sleep(duration).await;
    node.resume()
}

//! `raftvec demo`: two recoveries under load on a temporary cluster, with every answer checked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use raftvec_harness::{
    ClusterOptions, Dataset, LoadRates, LocalCluster, LocalNode, NEIGHBOR_COUNT, OpenLoop,
    RaftvecDatabase, Recovery, RecoveryPlan, Verdict, Workload, check_run, measure_recovery,
};
use tokio::time::sleep;

const SERVE_TIMEOUT: Duration = Duration::from_mins(20);
const NODE_COUNT: usize = 3;
const TENANT_COUNT: u32 = 8;
const DIMENSION: usize = 128;
const GENERATION_COUNT: u64 = 2;
/// Three nodes can carry this load on two cores.
const RATES: LoadRates = LoadRates {
    queries_per_s: 200,
    operations_per_s: 400,
};
const SPINNER_INTERVAL: Duration = Duration::from_millis(100);

/// The options of `raftvec demo`.
#[derive(clap::Args)]
pub struct DemoOptions {
    /// Number of passages to load
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(100..))]
    rows: u64,
    /// Seconds of load before each failure, and for which the node then stays down
    #[arg(long, value_name = "SECONDS", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    phase_s: u16,
}

/// Runs the demo. It fails if an answer is wrong, a write is lost or recall is too low.
pub async fn run_demo(options: DemoOptions) -> Result<()> {
    println!("[1/5] Starting {NODE_COUNT} nodes on this machine");
    let mut cluster =
        LocalCluster::start(ClusterOptions::new(std::env::current_exe()?, NODE_COUNT)).await?;
    for node in &cluster.nodes {
        println!(
            "      {} in rack {} at http://{}",
            node.name, node.rack, node.http_address
        );
    }
    let result = run_steps(&mut cluster, &options).await;
    result.inspect_err(|_| eprint!("{}", cluster.format_log_tails()))
}

async fn run_steps(cluster: &mut LocalCluster, options: &DemoOptions) -> Result<()> {
    println!(
        "[2/5] Loading {} passages of {TENANT_COUNT} tenants, in {GENERATION_COUNT} generations of {DIMENSION} dimensions",
        HumanCount(options.rows)
    );
    let workload = load_collection(cluster, options.rows).await?;
    let phase_duration = Duration::from_secs(options.phase_s.into());
    let plan_recovery = |name, node_index| RecoveryPlan {
        name,
        node_index,
        minimum_window: 2 * phase_duration,
        serve_timeout: SERVE_TIMEOUT,
        full_speed_timeout: Duration::ZERO,
    };

    let killed_index = workload.find_follower().await?;
    println!(
        "[3/5] Killing {} with SIGKILL, under {} queries/s and {} writes/s",
        cluster.nodes[killed_index].name, RATES.queries_per_s, RATES.operations_per_s
    );
    let plan = plan_recovery("killed", killed_index);
    let killed = run_outage(cluster, &workload, plan, phase_duration, |_| Ok(())).await?;

    let wiped_index = (killed_index + NODE_COUNT - 1) % NODE_COUNT;
    println!(
        "[4/5] Killing {} and wiping its disk, under the same load",
        cluster.nodes[wiped_index].name
    );
    let plan = plan_recovery("wiped", wiped_index);
    let wiped = run_outage(
        cluster,
        &workload,
        plan,
        phase_duration,
        LocalNode::wipe_disk,
    )
    .await?;

    println!("[5/5] Checking the answers against the record of writes and brute force");
    let verdict = show_spinner("checking", check_run(&workload, &[killed, wiped])).await?;
    report_verdict(&verdict)
}

async fn load_collection(cluster: &LocalCluster, row_count: u64) -> Result<Arc<Workload>> {
    let dataset = Dataset::new(1, row_count, TENANT_COUNT, DIMENSION, GENERATION_COUNT)?;
    let database = RaftvecDatabase::create(
        &cluster.list_grpc_addresses(),
        &Default::default(),
        &dataset,
    )
    .await?;
    let workload = Workload::new(dataset, Box::new(database));
    let start = Instant::now();
    let style = ProgressStyle::with_template("      {bar:40.cyan/blue} {human_pos}/{human_len}")?;
    let bar = ProgressBar::new(row_count).with_style(style);
    workload.load_rows(|batch_size| bar.inc(batch_size)).await?;
    bar.finish_and_clear();
    show_spinner(
        "building the graph indexes",
        workload.wait_until_indexed(None),
    )
    .await?;
    println!(
        "      loaded and indexed in {:.1} s",
        start.elapsed().as_secs_f64()
    );
    Ok(workload)
}

async fn run_outage(
    cluster: &mut LocalCluster,
    workload: &Arc<Workload>,
    plan: RecoveryPlan,
    phase_duration: Duration,
    prepare_node: fn(&LocalNode) -> Result<()>,
) -> Result<Recovery> {
    let load = OpenLoop::start(workload, RATES);
    show_spinner("all nodes serve", sleep(phase_duration)).await;
    cluster.nodes[plan.node_index].kill()?;
    prepare_node(&cluster.nodes[plan.node_index])?;
    show_spinner(
        "the node is down, and the others serve",
        sleep(phase_duration),
    )
    .await;
    let recovery = show_spinner(
        "the node has been started again",
        measure_recovery(plan, &mut cluster.nodes, load),
    )
    .await?;
    let queries = &recovery.queries;
    println!(
        "      time to serve {:.2} s, with {} of snapshot files from its peers",
        recovery.time_to_serve_s,
        HumanBytes(recovery.transferred_bytes)
    );
    println!(
        "      query p99 {:.1} ms during the recovery; {} of {} queries failed",
        queries.p99_ms,
        queries.failed_count,
        HumanCount(queries.request_count as u64)
    );
    Ok(recovery)
}

fn report_verdict(verdict: &Verdict) -> Result<()> {
    let failed_conditions = verdict.list_failed_conditions();
    ensure!(
        failed_conditions.is_empty(),
        "{}",
        failed_conditions.join("\n")
    );
    let lowest_recall = verdict
        .recall
        .values()
        .map(|recall| recall.mean)
        .fold(1.0, f64::min);
    let [answer_count, operation_count, row_count] = [
        verdict.checked_answer_count,
        verdict.acknowledged_operation_count,
        verdict.checked_row_count,
    ]
    .map(|count| HumanCount(count as u64));
    println!(
        "      recall@{NEIGHBOR_COUNT} is {lowest_recall:.3} or more, also in the first answers of the recovered nodes"
    );
    println!(
        "      none of {answer_count} answers had a deleted item, a stale one or the wrong generation"
    );
    println!(
        "      no acknowledged write was lost: {operation_count} writes, {row_count} ids checked on every node"
    );
    Ok(())
}

/// Shows `message` on a terminal until `task` completes.
async fn show_spinner<T>(message: &'static str, task: impl Future<Output = T>) -> T {
    let style = ProgressStyle::with_template("      {spinner} {msg} ({elapsed})")
        .expect("the template is valid");
    let spinner = ProgressBar::new_spinner()
        .with_style(style)
        .with_message(message);
    spinner.enable_steady_tick(SPINNER_INTERVAL);
    let output = task.await;
    spinner.finish_and_clear();
    output
}

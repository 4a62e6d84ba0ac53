//! Runs the workload, with a plan of faults or against a cluster with external faults.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use raftvec_history::{Event, Rule, Timestamp};

use crate::health::wait_until_serving;
use crate::recorder::Recorder;
use crate::workload::{Endpoints, Workload, WorkloadOptions};
use crate::{Activity, Coverage, Fault, FaultCluster, FaultClusterConfig, FaultKind, Report, Step};

/// [`Step::RepeatUntilViolation`] ends a plan that has run for this long.
const VIOLATION_TIMEOUT: Duration = Duration::from_mins(5);

/// Starts a local cluster, runs `plan` under the workload, and checks the history. A hang or a
/// crash ends the plan early, and is a violation in the report.
pub async fn run_plan(
    config: &FaultClusterConfig,
    options: impl Into<WorkloadOptions>,
    plan: &[Step],
) -> anyhow::Result<Report> {
    let cluster = FaultCluster::start(config).await?;
    let recorder = cluster.recorder.clone();
    let mut run = Run {
        workload: Workload::start(cluster.endpoints.clone(), recorder.clone(), options.into())
            .await?,
        cluster,
        coverage: Coverage::default(),
        current_activity: None,
        majority_losses: Vec::new(),
    };
    let result = run.execute_plan(plan).await;
    match (run.cluster.check_processes(), result) {
        (Err(error), _) => recorder.record_failure(Rule::NoCrash, format!("{error:#}")),
        (_, Err(error)) => recorder.record_failure(Rule::Liveness, format!("{error:#}")),
        _ => {}
    }
    run.workload.abort_clients().await;
    drop(run.cluster);
    Report::check_file(recorder.get_complete_history()?, run.coverage)
}

/// Runs the workload on an existing cluster for `duration`, and checks the history.
pub async fn observe_cluster(
    endpoints: Endpoints,
    options: impl Into<WorkloadOptions>,
    duration: Duration,
    output_directory: &Path,
) -> anyhow::Result<Report> {
    let recorder = Arc::new(Recorder::create(output_directory)?);
    let mut workload = Workload::start(endpoints, recorder.clone(), options.into()).await?;
    eprintln!("the collection is loaded; the workload runs for {duration:?}");
    tokio::time::sleep(duration).await;
    if let Err(error) = workload.finish().await {
        recorder.record_failure(Rule::Liveness, format!("{error:#}"));
    }
    workload.abort_clients().await;
    Report::check_file(recorder.get_complete_history()?, Coverage::default())
}

struct Run {
    cluster: FaultCluster,
    workload: Workload,
    coverage: Coverage,
    /// The activity that the next fault interrupts.
    current_activity: Option<Activity>,
    /// The active faults that leave no majority, with their start times.
    majority_losses: Vec<(Fault, Timestamp)>,
}

impl Run {
    async fn execute_plan(&mut self, plan: &[Step]) -> anyhow::Result<()> {
        let (start_time, mut step_index) = (Instant::now(), 0);
        while let Some(&step) = plan.get(step_index) {
            self.cluster.check_processes()?;
            self.cluster.recorder.record_note(format!("{step:?}"));
            match step {
                Step::Begin(activity, node_index) => {
                    self.current_activity = self
                        .cluster
                        .begin_activity(activity, node_index)
                        .await?
                        .then_some(activity);
                }
                Step::Inject(fault) => self.inject_fault(fault).await?,
                Step::Heal(fault) => self.heal_fault(fault)?,
                Step::CopyDisk(node_index) => self.cluster.copy_disk(node_index)?,
                Step::DeleteTenant => self.workload.delete_tenant().await?,
                Step::Wait(duration) => tokio::time::sleep(duration).await,
                Step::AwaitDemotions => self.cluster.wait_for_demotions().await?,
                Step::AwaitService { may_use_command } => {
                    wait_until_serving(self.cluster.get_client(), may_use_command).await?;
                }
                Step::AwaitRecovery => drop(self.cluster.wait_for_recovery().await?),
                Step::RepeatUntilViolation { step_count, rule } => {
                    if !self.workload.has_violation(rule).await? {
                        anyhow::ensure!(
                            start_time.elapsed() < VIOLATION_TIMEOUT,
                            "no violation of rule={rule:?} occurred in {VIOLATION_TIMEOUT:?}"
                        );
                        step_index -= step_count;
                        continue;
                    }
                }
            }
            step_index += 1;
        }
        self.workload.finish().await
    }

    async fn inject_fault(&mut self, fault: Fault) -> anyhow::Result<()> {
        self.coverage.count_fault(
            fault.kind,
            self.current_activity.take(),
            self.workload.is_migrating(),
        );
        self.cluster.inject_fault(fault).await?;
        if matches!(
            fault.kind,
            FaultKind::KillMajority | FaultKind::PartitionAll
        ) {
            self.majority_losses
                .push((fault, self.cluster.recorder.get_time()));
            self.workload.write_until_refused().await?;
        }
        Ok(())
    }

    fn heal_fault(&mut self, fault: Fault) -> anyhow::Result<()> {
        let recorder = &self.cluster.recorder;
        for (_, start) in self
            .majority_losses
            .extract_if(.., |(active, _)| *active == fault)
        {
            recorder.record_event(&Event::MajorityLoss(recorder.end_interval(start)));
        }
        self.cluster.heal_fault(fault)
    }
}

//! Runs the continuous backups while this node leads the catalog.
//!
//! Two leaders may run one at the same time. The bucket's claims protect its files, and a removal of
//! points needs the confirmation of the catalog's majority. All policies share two threads.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use jiff::Timestamp;
use parking_lot::Mutex;
use raftvec_api::{BackupPolicy, ConfigureBackupRequest, ContinuousBackup};
use raftvec_backup::{
    BackupStore, Bucket, ClockSample, ClusterClock, ClusterConnection, PointExpiry, PointWriter,
};
use raftvec_client::GrpcConfig;
use raftvec_priority::{ThreadPriority, lower_thread_priority};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::bucket_transfers::reserve_backup_memory;
use crate::ClusterNode;
use crate::backup::runtime_thread::spawn_runtime_thread;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// After a failure. It is short, so that one failure leaves no gap of 60 s between two points.
const POINT_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A stopped job may finish its step, so that it leaves no claim in the bucket.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const EXPIRY_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The connections, calls and records of one point or one removal.
const STEP_MEMORY_BYTES: usize = 256 << 10;
const STEP_MEMORY_TIMEOUT: Duration = Duration::from_secs(15);

/// Starts and stops a job for each policy, and publishes the jobs' progress.
pub async fn run_continuous_backups(cluster: ClusterNode, peer_config: GrpcConfig) {
    let mut jobs: Vec<(Arc<Job>, DropGuard)> = Vec::new();
    let (mut threads, clock) = (None, Arc::new(ClusterClock::default()));
    let mut next_sample_instant = Instant::now();
    loop {
        let assignments = cluster.list_assigned_backups();
        jobs.retain(|(job, _)| assignments.contains(&job.assignment));
        if assignments.is_empty() {
            threads = None;
        } else if Instant::now() >= next_sample_instant || clock.get_time(None).is_err() {
            clock.set_peer_samples(sample_peer_clocks(&cluster).await);
            next_sample_instant = Instant::now() + CLOCK_SAMPLE_INTERVAL;
        }
        if threads.is_none() && !assignments.is_empty() {
            let result = JobThreads::start(&cluster, &peer_config);
            threads = (result.inspect_err(
                |error| tracing::warn!(%error, "cannot start the continuous backups"),
            ))
            .ok();
        }
        for assignment in assignments {
            if let Some(threads) = &threads
                && jobs.iter().all(|(job, _)| job.assignment != assignment)
            {
                let job = Arc::new(Job {
                    cluster: cluster.clone(),
                    clock: clock.clone(),
                    node_runtime: Handle::current(),
                    policy: assignment.policy.clone().unwrap_or_default(),
                    status: assignment.clone().into(),
                    assignment,
                    progress_instant: Instant::now().into(),
                    cancellation: CancellationToken::new(),
                });
                jobs.push((job.clone(), threads.start_job(job)));
            }
        }
        cluster.report_backups(jobs.iter().map(|(job, _)| job.get_status()).collect());
        sleep(POLL_INTERVAL).await;
    }
}

async fn sample_peer_clocks(cluster: &ClusterNode) -> Vec<ClockSample> {
    let (samples, start) = (Mutex::new(Vec::new()), Instant::now().into());
    let add_sample = |time_ms| {
        let time = Timestamp::from_millisecond(time_ms as i64).ok();
        (samples.lock()).extend(time.and_then(|time| ClockSample::from_response(time, start)));
    };
    _ = timeout(ClockSample::MAX_DELAY, cluster.read_peer_clocks(add_sample)).await;
    samples.into_inner()
}

/// The threads end with their last job, once this is dropped.
struct JobThreads {
    writer: UnboundedSender<Arc<Job>>,
    expiry: UnboundedSender<Arc<Job>>,
}

impl JobThreads {
    /// The thread that adds points keeps its priority, because writes wait for its round trips. It
    /// moves no data.
    fn start(cluster: &ClusterNode, peer_config: &GrpcConfig) -> Result<Self> {
        let node = cluster.get_node_status().node.unwrap_or_default();
        let connection = ClusterConnection::new(vec![node.peer_address], peer_config.clone())?;
        let connection = Arc::new(connection);
        let add_points = async move |job: &Job| job.add_points(connection.clone()).await;
        Ok(Self {
            writer: spawn_thread("backup", None, add_points)?,
            expiry: spawn_thread(
                "backup-expiry",
                Some(ThreadPriority::Lowest),
                Job::remove_points,
            )?,
        })
    }

    /// Dropping the result stops the job.
    fn start_job(&self, job: Arc<Job>) -> DropGuard {
        let guard = job.cancellation.clone().drop_guard();
        // A receiver outlives its sender.
        if !job.assignment.is_collection_deleted {
            _ = self.writer.unbounded_send(job.clone());
        }
        _ = self.expiry.unbounded_send(job);
        guard
    }
}

/// Calls `run` concurrently for each job that is sent. The futures of a backup are not `Send`.
fn spawn_thread(
    name: &str,
    priority: Option<ThreadPriority>,
    run: impl AsyncFn(&Job) + Send + 'static,
) -> std::io::Result<UnboundedSender<Arc<Job>>> {
    let (sender, jobs) = unbounded();
    let work = async move || {
        if let Some(priority) = priority {
            lower_thread_priority(priority);
        }
        let run_until_stopped = async |job: Arc<Job>| {
            let wait_for_stop = async {
                job.cancellation.cancelled().await;
                sleep(STOP_TIMEOUT).await;
            };
            tokio::select! {
                () = run(&job) => {}
                () = wait_for_stop => {}
            }
        };
        jobs.for_each_concurrent(None, &run_until_stopped).await;
    };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    spawn_runtime_thread(builder.thread_name(name), work)?;
    Ok(sender)
}

struct Job {
    cluster: ClusterNode,
    clock: Arc<ClusterClock>,
    node_runtime: Handle,
    /// The catalog's entry, which has no progress.
    assignment: ContinuousBackup,
    policy: BackupPolicy,
    status: Mutex<ContinuousBackup>,
    /// When the job started, or last added a point.
    progress_instant: Mutex<Instant>,
    cancellation: CancellationToken,
}

impl Job {
    fn get_status(&self) -> ContinuousBackup {
        let mut status = self.status.lock().clone();
        let time_ms = match status.newest_point_time_ms {
            0 => self.policy.start_time_s * 1_000,
            time_ms => time_ms,
        };
        let now_ms = (self.clock.get_time(None)).map_or(0, |now| now.as_millisecond() as u64);
        let min_age_ms = self.progress_instant.lock().elapsed().as_millis() as u64;
        status.age_ms = now_ms.saturating_sub(time_ms).max(min_age_ms);
        status
    }

    fn open_store(&self) -> Result<BackupStore> {
        Ok(BackupStore::from_bucket(Bucket::open(
            self.policy.url.parse()?,
        )?))
    }

    async fn add_points(&self, connection: Arc<ClusterConnection>) {
        let mut writer = match self.open_store() {
            Ok(store) => {
                PointWriter::new(connection, self.clock.clone(), store, self.policy.clone())
            }
            // The environment does not change.
            Err(error) => return self.record_error(Some(error), |status| &mut status.point_error),
        };
        let interval = Duration::from_secs(self.policy.interval_s.into());
        while !self.cancellation.is_cancelled() {
            let start = Instant::now();
            let result = run_step(writer.add_point()).await;
            let time = writer.get_newest_time().unwrap_or_default();
            self.status.lock().newest_point_time_ms = time.as_millisecond() as u64;
            let next_start = match &result {
                Ok(report) => {
                    *self.progress_instant.lock() = Instant::now();
                    let (url, duration) = (&self.policy.url, start.elapsed());
                    tracing::info!(
                        url,
                        report.backup_id,
                        report.copied_bytes,
                        ?duration,
                        "added a recovery point"
                    );
                    start + interval
                }
                Err(_) => Instant::now() + POINT_RETRY_DELAY,
            };
            self.record_error(result.err(), |status| &mut status.point_error);
            sleep_until(next_start).await;
        }
    }

    async fn remove_points(&self) {
        let (policy, is_deleted) = (self.policy.clone(), self.assignment.is_collection_deleted);
        let mut expiry = match self.open_store() {
            Ok(store) => PointExpiry::new(store, self.clock.clone(), policy, is_deleted),
            Err(error) => return self.record_error(Some(error), |status| &mut status.expiry_error),
        };
        while !self.cancellation.is_cancelled() {
            let result = run_step(self.remove_points_once(&mut expiry)).await;
            let max_delay = if result.is_ok() {
                Duration::MAX
            } else {
                EXPIRY_RETRY_DELAY
            };
            self.record_error(result.err(), |status| &mut status.expiry_error);
            sleep(self.policy.get_expiry_interval().min(max_delay)).await;
        }
    }

    async fn remove_points_once(&self, expiry: &mut PointExpiry) -> Result<()> {
        let confirm_policy = async || {
            let (cluster, assignment) = (self.cluster.clone(), self.assignment.clone());
            let request = async move { cluster.confirm_backup(&assignment).await };
            Ok(self.node_runtime.spawn(request).await??)
        };
        let remainder = expiry.remove_expired_points(confirm_policy).await?;
        // The bucket's times have whole seconds, so a file from that second may remain.
        let time_s = (remainder.oldest_time.as_second() as u64).saturating_sub(1);
        self.status.lock().purged_before_time_s = time_s;
        if self.assignment.is_collection_deleted && !remainder.has_points {
            let cluster = self.cluster.clone();
            let request = ConfigureBackupRequest {
                policy: Some(self.policy.clone()),
                stop: true,
                ..ConfigureBackupRequest::default()
            };
            (self
                .node_runtime
                .spawn(async move { cluster.configure_backup(request).await }))
            .await??;
        }
        Ok(())
    }

    /// Logs an error unless it repeats the previous one.
    fn record_error(
        &self,
        error: Option<anyhow::Error>,
        get_field: fn(&mut ContinuousBackup) -> &mut String,
    ) {
        let message = error.map(|error| format!("{error:#}")).unwrap_or_default();
        let previous = std::mem::replace(get_field(&mut self.status.lock()), message.clone());
        if !message.is_empty() && message != previous {
            tracing::warn!(url = self.policy.url, error = ?message, "a continuous backup failed");
        }
    }
}

/// The reservation limits how many policies work at a time on a node that is short of memory.
async fn run_step<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    let _reservation = reserve_backup_memory(STEP_MEMORY_BYTES, STEP_MEMORY_TIMEOUT).await?;
    step.await
}

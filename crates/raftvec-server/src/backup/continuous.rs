//! Runs the continuous backups while this node leads the catalog.
//!
//! Two leaders may run one at the same time, which the bucket's claims make safe.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use raftvec_api::{BackupPolicy, ConfigureBackupRequest, ContinuousBackup};
use raftvec_backup::{BackupStore, Bucket, ClusterConnection, PointExpiry, PointWriter};
use raftvec_client::GrpcConfig;
use raftvec_priority::{ThreadPriority, lower_thread_priority};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::ClusterNode;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After a failure. It is short, so that one failure leaves no gap of 60 s between two points.
const POINT_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A stopped job may finish its step, so that it leaves no claim in the bucket.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const EXPIRY_RETRY_DELAY: Duration = Duration::from_secs(60);

/// Starts and stops a job for each policy, and publishes the jobs' progress.
pub async fn run_continuous_backups(cluster: ClusterNode, peer_config: GrpcConfig) {
    let mut jobs: Vec<(ContinuousBackup, Job, DropGuard)> = Vec::new();
    loop {
        let assignments = cluster.list_assigned_backups();
        jobs.retain(|(assignment, ..)| assignments.contains(assignment));
        for assignment in assignments {
            if jobs.iter().all(|(known, ..)| *known != assignment) {
                let job = Job {
                    cluster: cluster.clone(),
                    peer_config: peer_config.clone(),
                    node_runtime: Handle::current(),
                    policy: assignment.policy.clone().unwrap_or_default(),
                    status: Arc::new(Mutex::new(assignment.clone())),
                    cancellation: CancellationToken::new(),
                };
                match job.start_threads() {
                    Ok(guard) => jobs.push((assignment, job, guard)),
                    Err(error) => tracing::warn!(%error, "cannot start a continuous backup"),
                }
            }
        }
        cluster.report_backups(
            jobs.iter()
                .map(|(_, job, _)| job.status.lock().clone())
                .collect(),
        );
        sleep(POLL_INTERVAL).await;
    }
}

#[derive(Clone)]
struct Job {
    cluster: ClusterNode,
    peer_config: GrpcConfig,
    node_runtime: Handle,
    policy: BackupPolicy,
    status: Arc<Mutex<ContinuousBackup>>,
    cancellation: CancellationToken,
}

impl Job {
    /// The thread that adds points keeps its priority, because writes wait for its round trips. It
    /// moves no data.
    fn start_threads(&self) -> std::io::Result<DropGuard> {
        let guard = self.cancellation.clone().drop_guard();
        if !self.status.lock().is_collection_deleted {
            self.spawn_thread("backup", Self::add_points)?;
        }
        self.spawn_thread("backup-expiry", Self::remove_points)?;
        Ok(guard)
    }

    /// The futures of a backup are not `Send`.
    fn spawn_thread(
        &self,
        name: &str,
        run: impl AsyncFnOnce(&Self) + Send + 'static,
    ) -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let job = self.clone();
        let work = move || {
            let wait_for_stop = async {
                job.cancellation.cancelled().await;
                sleep(STOP_TIMEOUT).await;
            };
            runtime.block_on(async {
                tokio::select! {
                    () = run(&job) => {}
                    () = wait_for_stop => {}
                }
            });
        };
        std::thread::Builder::new()
            .name(name.into())
            .spawn(work)
            .map(drop)
    }

    fn open_store(&self) -> Result<BackupStore> {
        Ok(BackupStore::from_bucket(Bucket::open(
            self.policy.url.parse()?,
        )?))
    }

    fn open_writer(&self) -> Result<PointWriter> {
        let node = self.cluster.get_node_status().node.unwrap_or_default();
        let connection = ClusterConnection::new(vec![node.peer_address], self.peer_config.clone())?;
        Ok(PointWriter::new(
            connection,
            self.open_store()?,
            self.policy.clone(),
        ))
    }

    async fn add_points(&self) {
        let mut writer = match self.open_writer() {
            Ok(writer) => writer,
            // The environment does not change.
            Err(error) => return self.record_error(Some(error), |status| &mut status.point_error),
        };
        let interval = Duration::from_secs(self.policy.interval_s.into());
        while !self.cancellation.is_cancelled() {
            let start = Instant::now();
            let result = writer.add_point().await;
            let time = writer.get_newest_time().unwrap_or_default();
            self.status.lock().newest_point_time_ms = time.as_millisecond() as u64;
            let next_start = match &result {
                Ok(report) => {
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
        lower_thread_priority(ThreadPriority::Lowest);
        let mut expiry = match self.open_store() {
            Ok(store) => PointExpiry::new(store, self.policy.clone()),
            Err(error) => return self.record_error(Some(error), |status| &mut status.expiry_error),
        };
        while !self.cancellation.is_cancelled() {
            let result = self.remove_points_once(&mut expiry).await;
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
        let is_collection_deleted = self.status.lock().is_collection_deleted;
        let remainder = expiry.remove_expired_points(is_collection_deleted).await?;
        // The bucket's times have whole seconds, so a file from that second may remain.
        let time_s = (remainder.oldest_time.as_second() as u64).saturating_sub(1);
        self.status.lock().purged_before_time_s = time_s;
        if is_collection_deleted && !remainder.has_points {
            let (cluster, policy) = (self.cluster.clone(), Some(self.policy.clone()));
            let request = ConfigureBackupRequest { policy, stop: true };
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

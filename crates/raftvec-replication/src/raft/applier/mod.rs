//! The only caller of the state machine's mutating methods.

mod adapter;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_snapshot::{Manifest, Repository, Snapshot};
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::log_codec::{decode_value, encode_value};
use super::{Entry, RaftLog, RaftSnapshot, SnapshotMeta, StoredMembership, get_command};
use crate::error::Failure;
use crate::group::{Group, wait_for_value};
use crate::{ApplyError, ApplyErrorKind, SnapshotWriter, StateMachine};

type Result<T> = std::result::Result<T, Failure>;

pub(crate) struct Applier {
    pub repository: Repository,
    group: Arc<Group>,
    log: Arc<RaftLog>,
    instance_token: CancellationToken,
    /// The position of the state machine. It is locked during each call of the state machine, so
    /// a snapshot captures the two together.
    position: Mutex<SnapshotMeta>,
    /// The position of the newest durable snapshot.
    newest_snapshot: Mutex<SnapshotMeta>,
    total_apply_duration: Mutex<Duration>,
    load_state: watch::Sender<LoadState>,
}

/// The progress of a load beside a running Raft.
#[derive(Clone, PartialEq)]
enum LoadState {
    /// Raft sees this position, at which the load ends, as applied. Its later changes wait.
    Pending(SnapshotMeta),
    /// The state stays empty until Raft installs a snapshot, which covers the entries before it.
    Cancelled,
    Finished,
}

impl Applier {
    pub fn new(
        group: Arc<Group>,
        log: Arc<RaftLog>,
        repository: Repository,
        instance_token: CancellationToken,
    ) -> Self {
        Self {
            repository,
            group,
            log,
            instance_token,
            position: Mutex::default(),
            newest_snapshot: Mutex::default(),
            total_apply_duration: Mutex::default(),
            load_state: watch::Sender::new(LoadState::Finished),
        }
    }

    /// Lets Raft start before the state has been loaded from `snapshot` and replayed to `target`.
    pub fn defer_load(&self, snapshot: SnapshotMeta, target: SnapshotMeta) {
        *self.newest_snapshot.lock() = snapshot;
        self.load_state.send_replace(LoadState::Pending(target));
    }

    /// The load must not have started. Unless Raft then installs a snapshot, the instance must stop.
    pub fn cancel_deferred_load(&self) {
        self.load_state.send_replace(LoadState::Cancelled);
    }

    pub fn finish_deferred_load(&self) {
        self.load_state.send_replace(LoadState::Finished);
    }

    pub fn is_stopped(&self) -> bool {
        self.instance_token.is_cancelled()
    }

    pub fn is_loading(&self) -> bool {
        *self.load_state.borrow() != LoadState::Finished
    }

    /// Waits until the load has finished or is cancelled.
    pub async fn wait_for_load(&self) -> Result<()> {
        let load = wait_for_value(&self.load_state, |state| {
            !matches!(state, LoadState::Pending(_))
        });
        let result = self.instance_token.run_until_cancelled(load).await;
        result.map(drop).ok_or_else(Failure::from_stopped_instance)
    }

    pub fn decode_position(snapshot: &Snapshot) -> Result<SnapshotMeta> {
        Self::decode_manifest_position(snapshot.manifest())
    }

    pub fn decode_manifest_position(manifest: &Manifest) -> Result<SnapshotMeta> {
        Ok(decode_value(&manifest.raft_state)?)
    }

    pub fn get_snapshot_index(&self) -> u64 {
        self.newest_snapshot.lock().last_log_id.index().unwrap_or(0)
    }

    pub fn get_total_apply_duration(&self) -> Duration {
        *self.total_apply_duration.lock()
    }

    /// Runs `operation` on the blocking executor, unless the instance has been stopped: openraft's
    /// worker task can outlive its shutdown, and must not change the next instance's state.
    async fn access_state<T: Send + 'static>(
        self: &Arc<Self>,
        permits: Option<&Arc<Semaphore>>,
        operation: impl FnOnce(&dyn StateMachine, &mut SnapshotMeta) -> T + Send + 'static,
    ) -> Result<T> {
        let applier = self.clone();
        let work = move || {
            let mut position = applier.position.lock();
            if applier.instance_token.is_cancelled() {
                return Err(Failure::from_stopped_instance());
            }
            let output = operation(&*applier.group.state_machine, &mut position);
            applier
                .group
                .gate
                .set_applied_index(position.last_log_id.index().unwrap_or(0));
            Ok(output)
        };
        match permits {
            Some(permits) => self.group.run_bounded(permits, work).await,
            None => self.group.run_blocking(work).await,
        }
    }

    pub async fn apply_entries(self: &Arc<Self>, entries: Vec<Entry>) -> Result<Vec<Bytes>> {
        let applier = self.clone();
        let permits = Some(&self.group.services.state_change_permits);
        let apply = self.access_state(permits, move |state_machine, position| {
            let started_at = Instant::now();
            if let (Some(first), Some(last)) = (entries.first(), entries.last()) {
                assert!(
                    position.last_log_id.next_index() <= first.log_id.index,
                    "entry {} is already applied at {position}",
                    first.log_id
                );
                applier.log.assert_committed(last.log_id);
            }
            let commands: Vec<_> = entries
                .iter()
                .map(|entry| (entry.log_id.index, get_command(entry).cloned()))
                .collect();
            let results = state_machine.apply_with_repository(&commands, Some(&applier.repository));
            let end_index = results
                .as_ref()
                .map_or_else(|error| error.log_index, |_| u64::MAX);
            for entry in entries
                .into_iter()
                .take_while(|entry| entry.log_id.index < end_index)
            {
                let previous_id = position.last_log_id.replace(entry.log_id);
                if previous_id.is_some_and(|log_id| log_id.leader_id != entry.log_id.leader_id) {
                    applier
                        .group
                        .get_rejoin_record()
                        .add_term_start(entry.log_id)?;
                }
                if let EntryPayload::Membership(membership) = entry.payload {
                    position.last_membership =
                        StoredMembership::new(position.last_log_id, membership);
                }
            }
            *applier.total_apply_duration.lock() += started_at.elapsed();
            results.map_err(|error| applier.stop_at_entry(&error))
        });
        apply.await?
    }

    /// Ends the instance while the position is locked, so that nothing uses the state afterwards.
    fn stop_at_entry(&self, error: &ApplyError) -> Failure {
        match error.kind {
            ApplyErrorKind::UnsupportedFormat => {
                tracing::error!(group_id = self.group.group_id, %error, "stopping the replica");
                self.group.diagnostics.lock().stop_reason =
                    Some(format!("waiting for an upgrade of this node: {error}"));
                self.group.stop_token.cancel();
            }
            ApplyErrorKind::Storage => {
                self.group.record_damage(error.to_string());
                self.instance_token.cancel();
            }
        }
        Failure::Recoverable(error.to_string())
    }

    /// Replaces the state with a published snapshot, or with the empty state.
    pub async fn replace_state(
        self: &Arc<Self>,
        snapshot: Option<Snapshot>,
    ) -> Result<SnapshotMeta> {
        let meta = snapshot
            .as_ref()
            .map(Self::decode_position)
            .transpose()?
            .unwrap_or_default();
        self.group.gate.drain_reads().await;
        let (repository, new_position) = (self.repository.clone(), meta.clone());
        let permits = Some(&self.group.services.state_change_permits);
        let replace = self.access_state(permits, move |state_machine, position| {
            // Resetting first avoids holding two copies of the state in memory.
            state_machine.reset();
            *position = SnapshotMeta::default();
            if let Some(snapshot) = snapshot {
                state_machine.restore(&repository, snapshot.manifest())?;
            }
            *position = new_position;
            raftvec_snapshot::Result::Ok(())
        });
        self.group.time_recovery_step("restore", replace).await??;
        *self.newest_snapshot.lock() = meta.clone();
        Ok(meta)
    }

    pub async fn capture_snapshot(
        self: &Arc<Self>,
    ) -> Result<(SnapshotMeta, Box<dyn SnapshotWriter>)> {
        // The changes that hold the permits may be waiting for this save.
        self.access_state(None, |state_machine, position| {
            (position.clone(), state_machine.capture_snapshot())
        })
        .await
    }

    /// Writes and publishes a captured snapshot while entries are applied.
    pub async fn write_snapshot(
        self: &Arc<Self>,
        meta: SnapshotMeta,
        writer: Box<dyn SnapshotWriter>,
    ) -> Result<()> {
        let applier = self.clone();
        let work = move || {
            if applier.instance_token.is_cancelled() {
                return Err(Failure::from_stopped_instance());
            }
            let repository = &applier.repository;
            let (contents, _handles) = writer.write(repository)?;
            let recorded_meta = apply_position_mutation(meta.clone());
            repository.publish(Manifest {
                cluster_id: repository.cluster_id(),
                group_id: repository.group_id(),
                last_applied_index: recorded_meta.last_log_id.index().unwrap_or(0),
                raft_state: encode_value(&recorded_meta),
                contents,
            })?;
            // A newer snapshot may have been installed since the capture.
            let mut newest_snapshot = applier.newest_snapshot.lock();
            if meta.last_log_id > newest_snapshot.last_log_id {
                *newest_snapshot = meta;
            }
            Ok(())
        };
        let permits = &self.group.services.save_permits;
        self.group.run_bounded(permits, work).await
    }

    /// Runs `operation` on the repository, on the blocking executor.
    pub async fn access_repository<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Repository) -> raftvec_snapshot::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (repository, instance_token) = (self.repository.clone(), self.instance_token.clone());
        let work = move || {
            if instance_token.is_cancelled() {
                return Err(Failure::from_stopped_instance());
            }
            Ok(operation(&repository)?)
        };
        self.group.run_blocking(work).await
    }

    /// Makes a peer's downloaded snapshot the newest local one. The result keeps its preloaded files.
    pub async fn publish_download(&self, snapshot: Snapshot) -> Result<Snapshot> {
        let manifest = snapshot.manifest().clone();
        self.access_repository(move |repository| repository.publish(manifest))
            .await?;
        self.group.diagnostics.lock().snapshots_installed += 1;
        Ok(snapshot)
    }

    pub async fn remove_snapshots(&self, index_range: Range<u64>) -> Result<()> {
        let removal = self.access_repository(move |repository| {
            let snapshots = repository.list_snapshots();
            let indexes = snapshots
                .iter()
                .map(|snapshot| snapshot.manifest().last_applied_index);
            indexes
                .filter(|index| index_range.contains(index))
                .try_for_each(|index| repository.remove_snapshot(index))
        });
        removal.await
    }

    fn describe_newest_snapshot(&self) -> RaftSnapshot {
        RaftSnapshot {
            meta: self.newest_snapshot.lock().clone(),
            snapshot: None,
        }
    }
}

fn apply_position_mutation(mut meta: SnapshotMeta) -> SnapshotMeta {
    if let Some(log_id) = &mut meta.last_log_id {
        log_id.index += u64::from(is_enabled(Mutation::SnapshotPositionTooHigh));
        log_id.index -= u64::from(is_enabled(Mutation::SnapshotPositionTooLow));
    }
    meta
}

//! Background verification of snapshot files, and their repair while the replica serves.
//!
//! The state machine verifies whatever it reads from a file, so damage changes no answer.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use raftvec_snapshot::{FileRef, Repository, Snapshot};
use tokio::time::sleep;

use crate::ReplicationError;
use crate::error::Failure;
use crate::group::Group;
use crate::instance::Instance;

/// For all replicas of a node together.
const SCRUB_BYTES_PER_SECOND: f64 = 16e6;
const QUARANTINE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Group {
    /// Returns whether the newest snapshot lacks a required file, which the state may need too.
    pub fn has_damaged_snapshot(&self) -> bool {
        self.repository.get().is_some_and(|repository| {
            let snapshots = repository.list_snapshots();
            (snapshots.first())
                .is_some_and(|newest| !repository.list_missing_files(newest.manifest()).is_empty())
        })
    }
}

impl Instance {
    pub async fn scrub_snapshots(&self) -> Infallible {
        loop {
            sleep(self.group.host.config.scrub_interval).await;
            if let Err(error) = self.run_scrub_pass().await {
                tracing::warn!(%error, "scrubbing the snapshots failed");
            }
        }
    }

    async fn run_scrub_pass(&self) -> Result<(), Failure> {
        let applier = &self.applier;
        // The snapshots must be dropped before the loop, or they would pin their files for minutes.
        let files = list_files(&applier.repository.list_snapshots());
        for file in files {
            let _guard = self.group.services.scrub_lock.lock().await;
            // A damaged file is quarantined. A newer snapshot may also have released the file.
            match applier
                .access_repository(move |repository| repository.verify_file(&file).map(drop))
                .await
            {
                Ok(()) => {
                    sleep(Duration::from_secs_f64(
                        file.length as f64 / SCRUB_BYTES_PER_SECOND,
                    ))
                    .await
                }
                Err(error) => tracing::debug!(%error, "the scrub could not verify a file"),
            }
        }
        let rewritten_count = applier
            .access_repository(|repository| Ok(repository.scrub_manifests()))
            .await?;
        if rewritten_count > 0 {
            self.group
                .record_damage(format!("{rewritten_count} snapshot manifests were damaged"));
        }
        // A recovering replica keeps its unreferenced files, because a download can reuse them.
        if self.group.gate.is_open() {
            applier
                .access_repository(Repository::collect_garbage)
                .await?;
        }
        Ok(())
    }

    /// Repairs the snapshots whenever any reader, such as the scrub or a donor, finds damage.
    ///
    /// Returns if the state is unusable, or needs a file that no peer has any more. The next instance
    /// then repairs the snapshot or loads a peer's.
    pub async fn repair_quarantined_files(&self) -> Failure {
        let mut handled_count = 0;
        loop {
            self.wait_for_check(QUARANTINE_CHECK_INTERVAL).await;
            if let Some(reason) = self.group.state_machine.get_storage_failure() {
                self.group.record_damage(reason.clone());
                return Failure::Recoverable(reason);
            }
            let quarantine_count = self.applier.repository.get_quarantine_count();
            if quarantine_count > handled_count {
                match self.replace_missing_files().await {
                    Ok(()) => handled_count = quarantine_count,
                    Err(error) if self.is_peer_snapshot_needed() => {
                        return Failure::Recoverable(format!(
                            "repairing a snapshot failed: {error}"
                        ));
                    }
                    Err(error) => tracing::warn!(%error, "repairing a snapshot failed"),
                }
            }
        }
    }

    /// Without a peer or disk space, a restart would only end the reads that still succeed.
    fn is_peer_snapshot_needed(&self) -> bool {
        self.group.has_damaged_snapshot()
            && self.group.gate.is_serving()
            && !self.group.list_peers().is_empty()
            && !self.group.services.disk_space.is_full()
    }

    /// Fetches the missing files from peers. If the newest snapshot still lacks one, a new snapshot
    /// is written from memory.
    async fn replace_missing_files(&self) -> Result<(), ReplicationError> {
        let repository = &self.applier.repository;
        let list_missing_files = |snapshots: &[Snapshot]| {
            Vec::from_iter(
                list_files(snapshots)
                    .into_iter()
                    .filter(|file| !repository.has_file(file)),
            )
        };
        let snapshots = repository.list_snapshots();
        let missing_files = list_missing_files(&snapshots);
        if missing_files.is_empty() {
            return Ok(());
        }
        let paths = Vec::from_iter(
            missing_files
                .iter()
                .map(|file| repository.get_file_path(file)),
        );
        self.group
            .record_damage(format!("snapshot files {paths:?} are damaged"));
        self.group.fetch_files(repository, &missing_files).await;
        if !list_missing_files(&snapshots[..1]).is_empty() {
            self.save_snapshot().await?;
        }
        Ok(())
    }
}

pub(super) fn list_files(snapshots: &[Snapshot]) -> BTreeSet<FileRef> {
    let entries = snapshots
        .iter()
        .flat_map(|snapshot| &snapshot.manifest().contents.files);
    entries.map(|entry| entry.file).collect()
}

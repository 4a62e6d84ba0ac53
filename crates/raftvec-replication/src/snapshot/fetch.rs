//! Downloads from the other members of a group.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{FutureExt, StreamExt};
use openraft::LogIdOptionExt;
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_snapshot::{FileRef, Repository, Snapshot};
use raftvec_transfer::SnapshotFilter;

use crate::NodeId;
use crate::group::Group;
use crate::raft::{Applier, LogId, RaftLog};

/// The history that a downloaded snapshot must belong to. A donor may have another, and a longer one.
#[derive(Clone)]
pub(crate) enum RequiredHistory {
    /// That of the local log, from its trimmed position on.
    LocalLog(Arc<RaftLog>),
    /// That of this log id, from it on. If an override has followed the log id, all donors must be
    /// known to have the override's history.
    LogId(Option<LogId>),
}

impl RequiredHistory {
    fn get_minimum_index(&self) -> u64 {
        match self {
            Self::LocalLog(log) => log.get_first_index().saturating_sub(1),
            Self::LogId(log_id) => log_id.index().unwrap_or(0),
        }
    }

    async fn includes_snapshot(self, snapshot_id: Option<LogId>) -> bool {
        match (self, snapshot_id) {
            _ if is_enabled(Mutation::FetchSnapshotOfAnyHistory) => true,
            (Self::LocalLog(log), Some(snapshot_id)) => log.shares_history(snapshot_id).await,
            (Self::LocalLog(_), None) => false,
            (Self::LogId(log_id), _) => snapshot_id >= log_id,
        }
    }

    fn into_filter(self) -> SnapshotFilter {
        Arc::new(move |manifest| {
            let meta = Applier::decode_manifest_position(manifest);
            let snapshot_id = meta.ok().and_then(|meta| meta.last_log_id);
            self.clone().includes_snapshot(snapshot_id).boxed()
        })
    }
}

impl Group {
    /// Downloads a snapshot of `history` from `donors`.
    /// After a failure, the next call resumes the download. `is_load_deferred` says that no local
    /// snapshot is loaded until it ends.
    pub async fn fetch_snapshot(
        &self,
        repository: &Repository,
        donors: BTreeSet<NodeId>,
        history: RequiredHistory,
        is_load_deferred: bool,
        is_optional: bool,
    ) -> Option<Snapshot> {
        let donors = self.list_donor_addresses(donors);
        // A replica with a state has no memory for a second one.
        let is_empty = self.gate.get_applied_index() == 0 && repository.list_snapshots().is_empty();
        let minimum_index = history.get_minimum_index();
        let fetcher = self
            .create_fetcher()
            .with_snapshot_filter(history.into_filter())
            .with_optional_copy(is_optional)
            .with_file_source(self.state_machine.get_file_source().filter(|_| is_empty))
            .with_preloading(is_empty || is_load_deferred);
        let fetch =
            fetcher.fetch_snapshot(repository, &donors, minimum_index, &self.transfer_progress);
        self.time_recovery_step("download", fetch)
            .await
            .inspect_err(|error| tracing::warn!(%error, "fetching a snapshot failed"))
            .ok()
    }

    /// Downloads `files`, and returns whether all of them arrived.
    pub async fn fetch_files(&self, repository: &Repository, files: &[FileRef]) -> bool {
        let donors = self.list_donor_addresses(self.list_reachable_peers().await);
        let fetcher = self.create_fetcher();
        let fetch = fetcher.fetch_files(repository, &donors, files, &self.transfer_progress);
        fetch
            .await
            .inspect_err(|error| tracing::warn!(%error, "fetching damaged files failed"))
            .is_ok()
    }

    /// Returns the donors for a repair. A download that no donor can complete would wait for a silent
    /// peer several times, and a repair tries several such downloads before it asks for a snapshot.
    pub async fn list_reachable_peers(&self) -> BTreeSet<NodeId> {
        let responses = self.poll_peers(self.list_peers());
        responses.map(|(node_id, _)| node_id).collect().await
    }

    fn list_donor_addresses(&self, mut donors: BTreeSet<NodeId>) -> Vec<String> {
        donors.remove(&self.host.node_id);
        let resolver = &self.host.address_resolver;
        donors
            .into_iter()
            .filter_map(|node_id| resolver.resolve_address(node_id))
            .collect()
    }
}

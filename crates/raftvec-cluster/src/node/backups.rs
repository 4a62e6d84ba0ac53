//! The policies of continuous backups, and the progress that the catalog leader reports for them.

use std::time::SystemTime;

use futures::FutureExt;
use futures::future::join_all;
use raftvec_api::{
    BackupPolicy, ConfigureBackupRequest, ContinuousBackup, Error, NodeStatus, Result,
};

use crate::catalog::{CatalogState, Command};
use crate::encoding::Protobuf;
use crate::{ClusterNode, ShardMachine};

impl<S: ShardMachine> ClusterNode<S> {
    /// Starts, changes or stops a continuous backup. The caller has checked the URL. Returns the
    /// policy that results.
    pub async fn configure_backup(
        &self,
        mut request: ConfigureBackupRequest,
    ) -> Result<Option<BackupPolicy>> {
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let policy = request.policy.get_or_insert_default();
        policy.start_time_s = time.as_secs();
        let url = policy.url.clone();
        let command = Command::ConfigureBackup(Protobuf(request));
        let state = self.execute_command(command).await?;
        Ok(state.extension.backup_policies.get(&url).cloned())
    }

    /// Fails unless a majority of the catalog has `backup`, from [`Self::list_assigned_backups`], during
    /// the call. Returns the `backup_id` of each unfinished restore.
    pub async fn confirm_backup(&self, backup: &ContinuousBackup) -> Result<Vec<String>> {
        let state = self.fetch_state().await?;
        if !state.list_backups().contains(backup) {
            return Err(Error::failed_precondition("the policy has changed"));
        }
        let ids = (state.collections.values()).map(|record| record.spec.0.backup_id.clone());
        Ok(ids.filter(|id| !id.is_empty()).collect())
    }

    /// Asks the catalog's other voters for the Unix time in milliseconds, and calls `on_response` as
    /// soon as each answers.
    pub async fn read_peer_clocks(&self, on_response: impl Fn(u64)) {
        let Ok(state) = self.get_context().get_state() else {
            return;
        };
        let mut peers = Vec::from_iter(&state.nodes);
        peers.retain(|(id, _)| {
            state.catalog_group.voters.contains(id) && self.get_node_id() != Some(**id)
        });
        let read_clock = |(&node_id, node)| {
            let status = self.get_context().request_status(node_id, node);
            status.map(|status| {
                status
                    .filter(|status| status.time_ms != 0)
                    .inspect(|status| on_response(status.time_ms))
            })
        };
        join_all(Vec::from_iter(peers.into_iter().map(read_clock))).await;
    }

    /// Lists the continuous backups that this node must run: all if it leads the catalog, or else none.
    /// A former leader may not know better, so a removal needs [`Self::confirm_backup`].
    pub fn list_assigned_backups(&self) -> Vec<ContinuousBackup> {
        let Ok(member) = self.get_member() else {
            return Vec::new();
        };
        let view = member.view.load();
        match &view.catalog_replica {
            Some(catalog) if catalog.replica.get_status().is_leader => view.state.list_backups(),
            _ => Vec::new(),
        }
    }

    /// Returns the URL of a collection's continuous backup, from this node's copy of the catalog.
    pub fn find_backup_url(&self, collection_uuid: &str) -> Option<String> {
        let state = self.get_context().get_state().ok()?;
        let mut policies = state.extension.backup_policies.values();
        Some(
            policies
                .find(|policy| policy.collection_uuid == collection_uuid)?
                .url
                .clone(),
        )
    }

    /// Returns the disk space that a restore may take on this node.
    pub fn get_unreserved_disk_bytes(&self) -> u64 {
        (self.get_member()).map_or(0, |member| member.host.get_unreserved_disk_bytes())
    }

    /// Replaces the `backups` of this node's status.
    pub fn report_backups(&self, backups: Vec<ContinuousBackup>) {
        *self.shared.backups.lock() = backups;
    }
}

/// Adds to each policy the most recent progress that a node reports.
pub(super) fn summarize_backups(
    state: &CatalogState,
    nodes: &[NodeStatus],
) -> Vec<ContinuousBackup> {
    let add_progress = |backup: ContinuousBackup| {
        let reports = nodes.iter().flat_map(|node| &node.backups);
        let reports = reports.filter(|report| report.policy == backup.policy);
        (reports.max_by_key(|report| report.newest_point_time_ms))
            .map_or(backup.clone(), Clone::clone)
    };
    state.list_backups().into_iter().map(add_progress).collect()
}

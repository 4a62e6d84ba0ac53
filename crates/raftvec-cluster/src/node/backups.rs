//! The policies of continuous backups, and the progress that the catalog leader reports for them.

use std::time::SystemTime;

use raftvec_api::{ConfigureBackupRequest, ContinuousBackup, NodeStatus, Result};

use crate::catalog::{CatalogState, Command};
use crate::encoding::Protobuf;
use crate::{ClusterNode, ShardMachine};

impl<S: ShardMachine> ClusterNode<S> {
    /// Starts, changes or stops a continuous backup. The caller has checked the URL.
    pub async fn configure_backup(&self, mut request: ConfigureBackupRequest) -> Result<()> {
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        request.policy.get_or_insert_default().start_time_s = time.as_secs();
        let command = Command::ConfigureBackup(Protobuf(request));
        self.execute_command(command).await.map(drop)
    }

    /// Lists the continuous backups that this node must run: all if it leads the catalog, or else none.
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

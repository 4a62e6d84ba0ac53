//! Keeps a restore from reviving a tenant that has been deleted since its backup.
//!
//! Two sources know of a later deletion: the newest backup in the same store, and the collection
//! with the same name or alias in the cluster.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use raftvec_api::{CLUSTER_VERSION_4, Describe, Topology, check_cluster_version};
use raftvec_store::{ShardMetadata, has_tenant_been_emptied, list_stored_tenants};

use crate::record::BackupRecord;
use crate::{BackupStore, ClusterConnection};

const MAX_SHOWN_NAME_COUNT: usize = 20;
const SKIP_ADVICE: &str = "to restore without that check, pass --revive-all-tenants";

/// What a restore does with the tenants that have been deleted or emptied since its backup. It fails
/// if one is neither revived nor omitted.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct DeletedTenantOptions {
    /// Restore this tenant although it has been deleted or emptied since the backup
    #[arg(long = "revive-tenant", value_name = "NAME")]
    pub revived_tenants: Vec<String>,
    /// Restore every tenant of the backup, without looking for later deletions
    #[arg(long, conflicts_with_all = ["revived_tenants", "omit_deleted_tenants"])]
    pub revive_all_tenants: bool,
    /// Delete the other tenants that have been deleted or emptied since the backup
    #[arg(long)]
    pub omit_deleted_tenants: bool,
}

/// The backup that is being restored.
pub(crate) struct SelectedBackup<'a> {
    pub name: &'a str,
    pub record: &'a BackupRecord,
    pub shards: &'a [ShardMetadata],
}

impl DeletedTenantOptions {
    /// Returns the tenants that the restore must delete.
    pub(crate) async fn select_omitted_tenants(
        &self,
        connection: &ClusterConnection,
        store: &BackupStore,
        backup: SelectedBackup<'_>,
        topology: &Topology,
    ) -> Result<Vec<String>> {
        let spec = backup.record.decode_spec()?;
        if self.revive_all_tenants || !spec.multi_tenant {
            return Ok(Vec::new());
        }
        let mut names = list_stored_tenants(backup.shards);
        for name in &self.revived_tenants {
            ensure!(
                names.contains(&**name),
                "--revive-tenant is {name:?}, but backup {} has no items of that tenant",
                backup.name
            );
        }
        names.retain(|name| !self.revived_tenants.iter().any(|revived| revived == name));
        let mut kept_names = names.clone();
        (remove_by_newest_backup(&mut kept_names, store, &backup).await).with_context(|| {
            format!("cannot read the newest backup, to find the tenants that have been deleted; {SKIP_ADVICE}")
        })?;
        let live_name = topology.aliases.get(&spec.name).unwrap_or(&spec.name);
        let mut specs = topology.collections.iter().flat_map(|known| &known.spec);
        if !kept_names.is_empty() && specs.any(|known| known.name == *live_name) {
            (remove_by_collection(&mut kept_names, connection, live_name).await).with_context(
                || {
                    format!(
                        "cannot ask collection {:?} which tenants have been deleted; {SKIP_ADVICE}",
                        spec.name
                    )
                },
            )?;
        }
        let deleted_names =
            Vec::from_iter(names.difference(&kept_names).map(|&name| name.to_owned()));
        if !deleted_names.is_empty() {
            ensure!(
                self.omit_deleted_tenants,
                "according to the newest backup or to the collection named {:?}, {} tenants have been \
                 deleted or emptied since backup {}, starting with {:?}; pass --revive-tenant NAME for \
                 each that should return and --omit-deleted-tenants for the others, or --revive-all-tenants",
                spec.name,
                deleted_names.len(),
                backup.name,
                &deleted_names[..deleted_names.len().min(MAX_SHOWN_NAME_COUNT)]
            );
            check_cluster_version(
                "--omit-deleted-tenants",
                CLUSTER_VERSION_4,
                topology.get_cluster_version(),
            )?;
        }
        Ok(deleted_names)
    }
}

async fn remove_by_newest_backup(
    names: &mut BTreeSet<&str>,
    store: &BackupStore,
    backup: &SelectedBackup<'_>,
) -> Result<()> {
    for id in store.list_backup_ids().await?.iter().rev() {
        if crate::record::find_backup_id(backup.name) >= Some(id) {
            break;
        }
        let Some(record) = store.read_intact_record(id).await? else {
            continue;
        };
        let is_same_collection = record.collection_uuid == backup.record.collection_uuid;
        if is_same_collection && backup.record.covers_record(&record) {
            break;
        }
        let shards = store.load_metadata(&record.manifests).await?;
        let later_names = list_stored_tenants(&shards);
        names.retain(|name| {
            later_names.contains(name)
                && !(is_same_collection && has_tenant_been_emptied(name, backup.shards, &shards))
        });
        break;
    }
    Ok(())
}

async fn remove_by_collection(
    names: &mut BTreeSet<&str>,
    connection: &ClusterConnection,
    collection: &str,
) -> Result<()> {
    let session = connection.client.open_session(collection);
    let tenants = session
        .describe(Describe { list_tenants: true })
        .await?
        .tenants;
    let tenants = tenants.iter().filter(|tenant| tenant.item_count > 0);
    let current_names = BTreeSet::from_iter(tenants.map(|tenant| &*tenant.name));
    names.retain(|name| current_names.contains(name));
    Ok(())
}

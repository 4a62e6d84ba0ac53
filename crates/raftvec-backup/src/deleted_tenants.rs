//! Keeps a restore from reviving a tenant that has been deleted since its backup.
//!
//! Two sources know of a later deletion: the newest backup in the same store, and the collection
//! with the same name or alias in the cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::{
    CLUSTER_VERSION_4, CLUSTER_VERSION_5, CollectionSpec, Describe, ErrorCode, Topology,
    check_cluster_version,
};
use raftvec_client::Session;
use raftvec_store::{
    ShardMetadata, has_tenant_been_emptied, is_erasure_later, is_tenant_marked, list_stored_tenants,
};

use crate::record::{BackupRecord, find_backup_id};
use crate::store::has_alternating_clusters;
use crate::{BackupStore, ClusterConnection};

const MAX_SHOWN_NAME_COUNT: usize = 20;
const CONCURRENT_READ_COUNT: usize = 8;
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

/// By name: whether the tenant's requests are refused until it is created again.
pub(crate) type DeletedTenants = BTreeMap<String, bool>;

impl DeletedTenantOptions {
    /// Returns the tenants that the restore must delete.
    pub(crate) async fn select_omitted_tenants(
        &self,
        connection: &ClusterConnection,
        store: &BackupStore,
        backup: SelectedBackup<'_>,
        topology: &Topology,
    ) -> Result<DeletedTenants> {
        let spec = backup.record.decode_spec()?;
        if self.revive_all_tenants || !spec.multi_tenant {
            return Ok(DeletedTenants::new());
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
        let mut deleted = (find_in_later_backups(&names, store, &spec, &backup).await).with_context(|| {
            format!("cannot read the newest backup, to find the tenants that have been deleted; {SKIP_ADVICE}")
        })?;
        if let Some(live) = topology
            .resolve_collection(&spec.name)
            .filter(|_| !names.is_empty())
        {
            let session =
                (connection.client).open_session(&live.spec.clone().unwrap_or_default().name);
            (update_from_collection(&mut deleted, &names, &session, &spec, &backup).await)
                .with_context(|| {
                    format!(
                        "cannot ask collection {:?} which tenants have been deleted; {SKIP_ADVICE}",
                        spec.name
                    )
                })?;
        }
        if !deleted.is_empty() {
            ensure!(
                self.omit_deleted_tenants,
                "according to the newest backup or to the collection named {:?}, {} tenants have been \
                 deleted or emptied since backup {}, starting with {:?}; pass --revive-tenant NAME for \
                 each that should return and --omit-deleted-tenants for the others, or --revive-all-tenants",
                spec.name,
                deleted.len(),
                backup.name,
                Vec::from_iter(deleted.keys().take(MAX_SHOWN_NAME_COUNT))
            );
            check_cluster_version(
                "--omit-deleted-tenants",
                CLUSTER_VERSION_4,
                topology.get_cluster_version(),
            )?;
        }
        let is_explicit = backup.shards.iter().all(|shard| shard.has_explicit_tenants);
        let can_mark = topology.get_cluster_version() >= CLUSTER_VERSION_5;
        for is_marked in deleted.values_mut() {
            *is_marked = can_mark && (*is_marked || is_explicit);
        }
        Ok(deleted)
    }
}

/// Reads the newest intact backup after `backup`, and the renamed ones that may be later still.
async fn read_later_records(
    store: &BackupStore,
    backup: &SelectedBackup<'_>,
) -> Result<Vec<BackupRecord>> {
    let is_shared = backup.record.get_cluster_id().is_some()
        && has_alternating_clusters(store.list_cluster_ids().await?);
    let mut records = Vec::new();
    for (_, name) in store.list_dated_names().await?.iter().rev() {
        if find_backup_id(backup.name) >= find_backup_id(name) {
            break;
        }
        let record = store.read_intact_record(name).await?;
        records
            .extend(record.filter(|record| !is_shared || record.has_same_cluster(backup.record)));
        if !records.is_empty() {
            break;
        }
    }
    let mut names = store.list_record_names().await?;
    names.retain(|name| find_backup_id(name).is_none());
    let undated_records = store.read_renamed_records(&names).await?.into_iter();
    records.extend(
        (undated_records.map(|(_, record)| record))
            .filter(|record| record.covers_record(backup.record)),
    );
    records.retain(|record| !backup.record.covers_record(record));
    Ok(records)
}

async fn find_in_later_backups(
    names: &BTreeSet<&str>,
    store: &BackupStore,
    spec: &CollectionSpec,
    backup: &SelectedBackup<'_>,
) -> Result<DeletedTenants> {
    let mut deleted = DeletedTenants::new();
    for record in read_later_records(store, backup).await? {
        let is_same_collection = record.collection_uuid == backup.record.collection_uuid;
        let shards = store.load_metadata(&record.manifests).await?;
        let later_names = list_stored_tenants(&shards);
        for &name in names {
            if !later_names.contains(name)
                || has_tenant_been_emptied(name, spec, backup.shards, &shards, is_same_collection)
            {
                (deleted.entry(name.into())).or_insert_with(|| is_tenant_marked(name, &shards));
            }
        }
    }
    Ok(deleted)
}

async fn update_from_collection(
    deleted: &mut DeletedTenants,
    names: &BTreeSet<&str>,
    session: &Session,
    spec: &CollectionSpec,
    backup: &SelectedBackup<'_>,
) -> Result<()> {
    let tenants = session
        .describe(Describe { list_tenants: true })
        .await?
        .tenants;
    let mut absent_names = names.clone();
    for tenant in tenants {
        let erasure = tenant.erasures.unwrap_or_default().into_last();
        if absent_names.remove(&*tenant.name)
            && (deleted.contains_key(&tenant.name)
                || tenant.item_count == 0
                || is_erasure_later(&erasure, spec, backup.shards))
        {
            deleted.insert(tenant.name, false);
        }
    }
    // The list omits both a marked tenant and one that this collection has never had.
    let check_mark = async |name| match session.with_tenant(name).count(None).await {
        Err(error) if error.code() == ErrorCode::NotFound => Ok((name, true)),
        result => result.map(|_| (name, false)),
    };
    let marks = stream::iter(absent_names).map(&check_mark);
    let marks: Vec<(&str, bool)> = marks.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
    for (name, is_marked) in marks {
        *deleted.entry(name.into()).or_default() |= is_marked;
    }
    Ok(())
}

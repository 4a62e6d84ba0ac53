//! `raftvec backup` and `raftvec restore`.

use std::ffi::{OsStr, OsString};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use indicatif::HumanBytes;
use raftvec_api::{Deactivation, ShardRepair};
use raftvec_backup::{
    BackupSelector, BackupStore, Bucket, BucketUrl, DeletedTenantOptions, RestoreOptions,
    create_backup, restore_backup,
};

use crate::admin_client::{AdminClient, find_collection};
use crate::local_path::check_local_path;
use crate::output::{create_byte_progress, print_line};

#[derive(clap::Args)]
pub struct BackupCommand {
    /// Name of the collection
    collection: String,
    /// Directory on this machine, or s3://BUCKET/PREFIX, for the collection's backups
    location: OsString,
    /// Afterwards remove all but this many of the newest backups [default: keep all]
    #[arg(long, value_name = "COUNT")]
    keep: Option<NonZeroUsize>,
    #[command(flatten)]
    client: AdminClient,
}

#[derive(clap::Args)]
pub struct RestoreCommand {
    /// Directory or s3://BUCKET/PREFIX that holds the backups
    location: OsString,
    /// Name of an ID.backup file, without the extension [default: the newest]
    #[arg(long, value_name = "ID")]
    backup_id: Option<String>,
    /// Restore the newest recovery point of a continuous backup at or before this time, such as
    /// 2027-01-08T07:15:00Z. The point is at most 60 s earlier
    #[arg(long, value_name = "TIME", conflicts_with = "backup_id")]
    to_time: Option<jiff::Timestamp>,
    /// Name of the new collection, which must not exist [default: the original name]
    #[arg(long)]
    collection: Option<String>,
    /// Replicas of each shard [default: the original number]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    replication_factor: Option<u32>,
    #[command(flatten)]
    deleted_tenants: DeletedTenantOptions,
    #[command(flatten)]
    client: AdminClient,
}

/// clap does not parse it, because its error would repeat a URL that has a secret.
enum Location {
    Directory(PathBuf),
    Bucket(Bucket),
}

impl Location {
    fn parse(text: &OsStr) -> Result<Self> {
        let url = text.to_string_lossy();
        if BucketUrl::has_scheme(&url) {
            return Ok(Self::Bucket(Bucket::open(url.parse()?)?));
        }
        let path = check_local_path(text.into()).map_err(|reason| {
            let shown_url = url.rsplit('@').next().unwrap_or_default();
            anyhow!("the location is {shown_url:?}: {reason}, or s3://BUCKET/PREFIX")
        });
        path.map(Self::Directory)
    }

    fn open_store(self, open_directory: fn(&Path) -> Result<BackupStore>) -> Result<BackupStore> {
        match self {
            Self::Directory(path) => open_directory(&path),
            Self::Bucket(bucket) => Ok(BackupStore::from_bucket(bucket)),
        }
    }
}

pub async fn run_backup(command: BackupCommand) -> Result<()> {
    let location = Location::parse(&command.location)?;
    let connection = command.client.connect_grpc().await?;
    let collection = find_collection(&connection.client, &command.collection).await?;
    let store = location.open_store(BackupStore::open_directory_for_writing)?;
    let report = create_backup(&connection, &collection, &store, &create_byte_progress()).await?;
    print_line(format!(
        "Created backup {}: {}, of which {} were copied.",
        report.backup_id,
        HumanBytes(report.total_bytes),
        HumanBytes(report.copied_bytes)
    ))?;
    let spared = store
        .remove_old_backups(&report.backup_id, command.keep.unwrap_or(NonZeroUsize::MAX))
        .await
        .context("the backup is complete, but obsolete files were not removed")?;
    if command.keep.is_some() && !spared.foreign_ids.is_empty() {
        eprintln!(
            "warning: --keep ignores {} backups that another cluster may have made, the newest being {}; give \
             each cluster its own directory or prefix, or remove their .backup files if that cluster is gone",
            spared.foreign_ids.len(),
            spared.foreign_ids[0]
        );
    }
    for id in spared.restored_ids {
        eprintln!("note: backup {id} remains, because a restore of it is unfinished");
    }
    for id in spared.damaged_ids {
        eprintln!(
            "warning: {id}.backup is damaged; obsolete data files remain until it is replaced or removed"
        );
    }
    Ok(())
}

pub async fn run_restore(command: RestoreCommand) -> Result<()> {
    let store =
        Location::parse(&command.location)?.open_store(BackupStore::open_directory_for_reading)?;
    let connection = command.client.connect_grpc().await?;
    let options = RestoreOptions {
        backup: (command.backup_id.map(BackupSelector::Name))
            .or(command.to_time.map(BackupSelector::Time))
            .unwrap_or_default(),
        deleted_tenants: command.deleted_tenants,
        collection: command.collection,
        replication_factor: command.replication_factor,
    };
    let report = restore_backup(&connection, &store, options, &create_byte_progress()).await?;
    if report.skipped_file_count > 0 {
        eprintln!(
            "warning: {} index files of the backup are damaged; the nodes rebuild those indexes",
            report.skipped_file_count
        );
    }
    for name in &report.omitted_tenants {
        eprintln!(
            "note: omitted tenant {name:?}, which has been deleted or emptied since the backup"
        );
    }
    for (shard_index, repair) in report.repairs.iter().enumerate() {
        for change in describe_repair(repair) {
            eprintln!("note: to agree with the other shards, shard {shard_index} {change}");
        }
    }
    print_line(format!(
        "Restored backup {} as collection {:?}.",
        report.backup_id, report.collection
    ))
}

fn describe_repair(repair: &ShardRepair) -> Vec<String> {
    let mut changes = Vec::new();
    for name in &repair.removed_tenants {
        changes.push(format!(
            "omits tenant {name:?}, which was declared during the backup"
        ));
    }
    if let Some(name) = &repair.generation_name {
        changes.push(format!("names its generation {name:?}"));
    }
    for spec in &repair.added_generations {
        changes.push(format!("adds generation {:?}", spec.name));
    }
    for name in &repair.dropped_generations {
        changes.push(format!("drops generation {name:?}"));
    }
    for Deactivation { generation, tenant } in &repair.deactivations {
        let scope = tenant
            .as_ref()
            .map_or("new tenants".to_owned(), |name| format!("tenant {name:?}"));
        changes.push(format!("deactivates generation {generation:?} for {scope}"));
    }
    for key in &repair.dropped_payload_indexes {
        changes.push(format!("drops the payload index of key {key:?}"));
    }
    if repair.allows_implicit_tenants {
        changes.push("does not require explicit tenants".to_owned());
    }
    for name in &repair.created_tenants {
        changes.push(format!(
            "accepts requests for tenant {name:?}, whose deletion was unfinished"
        ));
    }
    changes
}

//! `raftvec continuous-backup`, and the backups' part of `raftvec cluster status`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use raftvec_api::{BackupPolicy, ClusterStatus, ConfigureBackupRequest, ContinuousBackup};
use raftvec_backup::{BackupStore, Bucket, BucketUrl};
use raftvec_client::Client;

use crate::admin_client::{AdminClient, find_collection};
use crate::output::{format_table, print_line};

const DEFAULT_RETENTION_S: u64 = 86_400;
const DEFAULT_INTERVAL_S: u32 = 20;

#[derive(clap::Args)]
pub struct ContinuousBackupCommand {
    #[command(subcommand)]
    action: Action,
}

// clap does not parse the URLs, because its error would repeat one that has a secret.
#[derive(clap::Subcommand)]
enum Action {
    /// Start a continuous backup, or change its settings
    Start {
        /// Name of the collection
        collection: String,
        /// s3://BUCKET/PREFIX, for this collection alone
        location: String,
        /// Remove the recovery points that are older [default: the current value, or else 86400]
        #[arg(long, value_name = "SECONDS")]
        retention_s: Option<u64>,
        /// Time between two recovery points [default: the current value, or else 20]
        #[arg(long, value_name = "SECONDS")]
        interval_s: Option<u32>,
        #[command(flatten)]
        client: AdminClient,
    },
    /// Stop adding and removing recovery points
    Stop {
        /// s3://BUCKET/PREFIX
        location: String,
        #[command(flatten)]
        client: AdminClient,
    },
    /// Print the ids of the recovery points, oldest first. This needs no cluster
    List {
        /// s3://BUCKET/PREFIX
        location: String,
    },
}

pub async fn run_command(command: ContinuousBackupCommand) -> Result<()> {
    match command.action {
        Action::Start {
            collection,
            location,
            retention_s,
            interval_s,
            client,
        } => {
            start_backup(
                &client,
                &collection,
                location.parse()?,
                retention_s,
                interval_s,
            )
            .await
        }
        Action::Stop { location, client } => stop_backup(&client, location.parse()?).await,
        Action::List { location } => {
            let ids = open_store(&location)?.list_backup_ids().await?;
            ids.into_iter().try_for_each(print_line)
        }
    }
}

fn open_store(url: &str) -> Result<BackupStore> {
    Ok(BackupStore::from_bucket(Bucket::open(url.parse()?)?))
}

async fn find_policy(client: &Client, url: &str) -> Result<Option<BackupPolicy>> {
    let backups = client.get_cluster_status().await?.backups;
    let mut policies = backups.into_iter().flat_map(|backup| backup.policy);
    Ok(policies.find(|policy| policy.url == url))
}

async fn start_backup(
    client: &AdminClient,
    collection: &str,
    url: BucketUrl,
    retention_s: Option<u64>,
    interval_s: Option<u32>,
) -> Result<()> {
    let (store, url) = (
        BackupStore::from_bucket(Bucket::open(url.clone())?),
        url.to_string(),
    );
    let client = client.connect_grpc().await?.client;
    let collection = find_collection(&client, collection).await?;
    // This copy can be outdated, so from cluster version 5 the catalog keeps the values itself.
    let existing = find_policy(&client, &url).await?;
    let existing = existing.as_ref();
    let policy = BackupPolicy {
        collection: collection.spec.unwrap_or_default().name,
        collection_uuid: collection.uuid,
        retention_s: (retention_s.or(existing.map(|policy| policy.retention_s)))
            .unwrap_or(DEFAULT_RETENTION_S),
        interval_s: (interval_s.or(existing.map(|policy| policy.interval_s)))
            .unwrap_or(DEFAULT_INTERVAL_S),
        url,
        start_time_s: 0,
    };
    policy.validate()?;
    store.prepare_policy(&policy).await?;
    if retention_s.is_none() && existing.is_none() {
        let old_count = (store.count_old_backups(Duration::from_secs(policy.retention_s))).await?;
        ensure!(
            old_count == 0,
            "the default retention of {DEFAULT_RETENTION_S} s would remove {old_count} recovery points from {}; pass --retention-s",
            policy.url
        );
    }
    let request = ConfigureBackupRequest {
        policy: Some(policy.clone()),
        stop: false,
        keeps_retention: retention_s.is_none(),
        keeps_interval: interval_s.is_none(),
    };
    let policy = (client.configure_backup(request).await?.policy).unwrap_or(policy);
    print_line(format!(
        "The cluster backs up collection {:?} to {} every {} s, with a retention of {} s. \
         `raftvec cluster status` shows its newest recovery point, or why it has none.",
        policy.collection, policy.url, policy.interval_s, policy.retention_s
    ))
}

async fn stop_backup(client: &AdminClient, url: BucketUrl) -> Result<()> {
    let (client, url) = (client.connect_grpc().await?.client, url.to_string());
    let policy = (find_policy(&client, &url).await?)
        .with_context(|| format!("the cluster has no continuous backup in {url}"))?;
    let request = ConfigureBackupRequest {
        policy: Some(policy),
        stop: true,
        ..ConfigureBackupRequest::default()
    };
    client.configure_backup(request).await?;
    print_line(format!(
        "Stopped. The recovery points in {url} remain: they no longer expire, and no purge covers them."
    ))
}

/// Returns a table of the continuous backups, their errors, and when purged data leaves them.
pub fn format_backups(status: &ClusterStatus) -> Vec<String> {
    if status.backups.is_empty() {
        return Vec::new();
    }
    let header = [
        "CONTINUOUS BACKUP",
        "COLLECTION",
        "RETENTION",
        "NEWEST POINT",
    ];
    let mut sections = vec![format_table(header, status.backups.iter().map(format_row))];
    for backup in &status.backups {
        let url = backup.policy.as_ref().map_or("", |policy| &policy.url);
        for (action, error) in [
            ("add a point to", &backup.point_error),
            ("remove expired points from", &backup.expiry_error),
        ] {
            if !error.is_empty() {
                sections.push(format!("WARNING: cannot {action} {url}: {error}"));
            }
        }
    }
    if let Some(purge) = status.purge.as_ref().filter(|purge| purge.is_complete) {
        sections.push(format!(
            "Purge of backups: the last recovery point with data that the nodes have purged expires by {}. \
             None holds data that was purged before {}.",
            format_time(purge.backups_expire_time_s * 1_000),
            format_time(purge.backups_purged_before_time_s * 1_000)
        ));
    }
    sections
}

fn format_row(backup: &ContinuousBackup) -> [String; 4] {
    let policy = backup.policy.clone().unwrap_or_default();
    let newest_point = match backup.newest_point_time_ms {
        _ if backup.is_collection_deleted => "the collection is deleted".to_owned(),
        0 => "none known".to_owned(),
        time_ms => format_time(time_ms),
    };
    [
        policy.url,
        policy.collection,
        format!("{} s", policy.retention_s),
        newest_point,
    ]
}

fn format_time(time_ms: u64) -> String {
    Timestamp::from_millisecond(time_ms as i64)
        .unwrap_or_default()
        .to_string()
}

//! Backs the collection up, restores it under another name and reads the copy, again and again.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context as _, Result};
use indicatif::ProgressBar;
use raftvec_api::sharding::get_home_shard;
use raftvec_api::{Describe, ReadRequest};
use raftvec_backup::{
    BackupReport, BackupSelector, BackupStore, ClusterConnection, DeletedTenantOptions,
    RestoreOptions, create_backup, restore_backup,
};
use raftvec_client::RequestOptions;
use raftvec_history::{Backup, Event, Generation, Interval, Lookup, RestoredTenant};
use rand::prelude::*;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::context::Context;
use super::protocol::{decode_answer, decode_generation, encode_lookup};
use super::tenants::{SHARD_COUNT, Tenant, iter_tenants};

const BACKUP_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A longer step is interrupted and repeated, as an operator would do.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
/// The counts cover all items, and reading more would multiply the size of the history.
const MAX_READ_KEY_COUNT: u64 = 200;
const READ_DECLARED_TENANT_COUNT: u32 = 4;

pub struct BackupClient {
    context: Arc<Context>,
    connection: ClusterConnection,
    directory: BackupStore,
}

impl BackupClient {
    pub fn new(context: &Arc<Context>) -> Result<Self> {
        let endpoints = context.endpoints.clone();
        Ok(Self {
            context: context.clone(),
            connection: ClusterConnection::new(endpoints.addresses, endpoints.config)?,
            directory: BackupStore::open_directory_for_writing(
                &context.recorder.get_path("backups"),
            )?,
        })
    }

    /// Runs until the workload stops, or until this is dropped. The thread confines the mutation,
    /// and the backup's futures are not `Send`.
    pub async fn run_on_own_thread(self, rng: StdRng) {
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let thread = tokio::task::spawn_blocking(move || {
            let mutation = self.context.options.backup_mutation;
            let _guard = mutation.map(raftvec_mutation::enable_on_thread);
            Handle::current().block_on(cancellation.run_until_cancelled(self.run_backups(rng)));
        });
        thread.await.expect("the backup client does not panic");
    }

    /// When the workload stops, the current backup and its restore finish.
    async fn run_backups(self, mut rng: StdRng) {
        for number in 0.. {
            let (interval, report) = self.repeat_step("backup", || self.create_backup()).await;
            let tenants = &self.choose_tenants(&mut rng);
            let name = &format!("{}-copy-{number}", self.context.collection_name);
            self.repeat_step("restore", || self.restore_backup(name, &report))
                .await;
            let read_copy = || self.read_copy(name, interval, &report, tenants);
            let backup = self
                .repeat_step("read of a restored collection", read_copy)
                .await;
            self.context.recorder.record_event(&Event::Backup(backup));
            let delete_copy =
                || async { Ok(self.connection.client.delete_collection(name).await?) };
            self.repeat_step("deletion of a restored collection", delete_copy)
                .await;
            if !self.context.sleep_unless_stopped(BACKUP_INTERVAL).await {
                return;
            }
        }
    }

    async fn repeat_step<T, F: Future<Output = Result<T>>>(
        &self,
        description: &str,
        run_step: impl Fn() -> F,
    ) -> T {
        loop {
            match timeout(STEP_TIMEOUT, run_step())
                .await
                .unwrap_or_else(|error| Err(error.into()))
            {
                Ok(output) => return output,
                Err(error) => self
                    .context
                    .recorder
                    .record_note(format!("{description}: {error:#}")),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn find_collection(&self, name: &str) -> Result<Option<raftvec_api::Collection>> {
        let topology = self.connection.client.refresh_topology().await?;
        let mut collections = topology.collections.iter();
        let has_name = |spec: &raftvec_api::CollectionSpec| spec.name == name;
        Ok(collections
            .find(|collection| collection.spec.as_ref().is_some_and(has_name))
            .cloned())
    }

    async fn create_backup(&self) -> Result<(Interval, BackupReport)> {
        let collection = self.find_collection(&self.context.collection_name).await?;
        let collection = collection.context("the topology lacks the collection")?;
        let (start, progress) = (self.context.recorder.get_time(), ProgressBar::hidden());
        let report =
            create_backup(&self.connection, &collection, &self.directory, &progress).await?;
        let interval = self.context.recorder.end_interval(start);
        self.directory
            .remove_old_backups(&report.backup_id, NonZeroUsize::MIN)
            .await?;
        Ok((interval, report))
    }

    async fn restore_backup(&self, name: &str, report: &BackupReport) -> Result<()> {
        // An interrupted restore may have finished by itself.
        if self.find_collection(name).await?.is_some() {
            return Ok(());
        }
        let options = RestoreOptions {
            backup: BackupSelector::Name(report.backup_id.clone()),
            deleted_tenants: DeletedTenantOptions {
                revive_all_tenants: true,
                ..DeletedTenantOptions::default()
            },
            collection: Some(name.to_owned()),
            replication_factor: None,
        };
        restore_backup(
            &self.connection,
            &self.directory,
            options,
            &ProgressBar::hidden(),
        )
        .await?;
        Ok(())
    }

    /// Returns the tenants to read, each with a range of its ids.
    fn choose_tenants(&self, rng: &mut StdRng) -> Vec<(Tenant, std::ops::Range<u64>)> {
        let declared_count = self.context.declared_tenant_count.load(Relaxed);
        let numbers = declared_count.saturating_sub(READ_DECLARED_TENANT_COUNT)..declared_count;
        let tenants = iter_tenants()
            .copied()
            .chain(numbers.map(Tenant::new_declared));
        let choose_ids = |tenant: Tenant| {
            let id_count = self.context.get_id_count(&tenant);
            let key_count = id_count.min(MAX_READ_KEY_COUNT);
            let start_id = rng.random_range(0..=id_count - key_count);
            (tenant, start_id..start_id + key_count)
        };
        tenants.map(choose_ids).collect()
    }

    async fn read_copy(
        &self,
        name: &str,
        interval: Interval,
        report: &BackupReport,
        tenants: &[(Tenant, std::ops::Range<u64>)],
    ) -> Result<Backup> {
        let session = self.connection.client.open_session(name);
        let mut backup = Backup {
            interval,
            positions: (0..).zip(report.log_indexes.iter().copied()).collect(),
            generations: Vec::new(),
            item_count: session.describe(Describe::default()).await?.item_count,
            tenants: Vec::new(),
        };
        for shard in 0..SHARD_COUNT {
            backup
                .generations
                .push(self.read_generations(name, shard).await?);
        }
        for (tenant, ids) in tenants {
            let keys = tenant.build_keys(ids.clone());
            let request = ReadRequest {
                target: Some(raftvec_api::Target {
                    collection: name.to_owned(),
                    tenant: tenant.get_name(),
                    route: None,
                }),
                operation: Some(encode_lookup(tenant, &Lookup::Get(keys.clone()))),
                ..ReadRequest::default()
            };
            let response = self
                .connection
                .client
                .read(request, RequestOptions::default())
                .await?;
            backup.tenants.push(RestoredTenant {
                tenant: tenant.index,
                item_count: session.with_tenant(tenant.get_name()).count(None).await?,
                keys,
                items: decode_answer(&response)
                    .context("the response is malformed")?
                    .items,
            });
        }
        Ok(backup)
    }

    /// Describes an unused tenant, which only its home shard answers for.
    async fn read_generations(&self, name: &str, shard: u32) -> Result<BTreeMap<Generation, bool>> {
        let mut tenants = (0..).map(|number| format!("unused-{number}"));
        let tenant = tenants.find(|tenant| get_home_shard(tenant, SHARD_COUNT) == shard);
        let session = self
            .connection
            .client
            .open_session(name)
            .with_tenant(tenant.unwrap_or_default());
        let statuses = session
            .describe(Describe::default())
            .await?
            .generations
            .into_iter();
        let generations =
            statuses.map(|status| Some((decode_generation(&status.spec?.name)?, status.active)));
        generations
            .collect::<Option<_>>()
            .context("a generation is unknown")
    }
}

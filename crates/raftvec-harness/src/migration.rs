//! Moves tenants to the second generation of a dataset, while the load runs.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use raftvec_api::generation_change::Kind;
use raftvec_api::{BackfillVector, Describe, Item, Vector};
use raftvec_synthetic::Passage;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::raftvec_database::{build_collection_spec, decode_id};
use crate::write_stream::INITIAL_REVISION;
use crate::{ShardedDatabase, Workload, wait_until};

const NEW_GENERATION_INDEX: usize = 1;
const PAGE_SIZE: u32 = 500;
/// A small tenant takes longer to activate than to backfill, so one at a time would miss the rate.
const TENANT_CONCURRENCY: usize = 8;
/// A step is repeated for this long, which outlasts any outage.
const RETRY_TIMEOUT: Duration = Duration::from_mins(10);

/// What a [`Migration`] has done in some time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MigrationProgress {
    /// Vectors that were attached to existing items.
    pub backfilled_row_count: u64,
    /// Tenants whose queries use the second generation.
    pub migrated_tenant_count: u32,
}

impl AddAssign for MigrationProgress {
    fn add_assign(&mut self, other: Self) {
        self.backfilled_row_count += other.backfilled_row_count;
        self.migrated_tenant_count += other.migrated_tenant_count;
    }
}

/// The migration of a workload whose bulk load has only the first generation.
pub struct Migration {
    /// Its queries switch to the second generation, tenant by tenant.
    workload: Arc<Workload>,
    database: ShardedDatabase,
    rows_per_s: f64,
    next_send_time: Mutex<Duration>,
    steps: Mutex<Vec<(Duration, MigrationProgress)>>,
}

impl Migration {
    /// `database` is the workload's, and `rows_per_s` is the rate of the backfill.
    pub fn new(workload: Arc<Workload>, database: ShardedDatabase, rows_per_s: f64) -> Self {
        Self {
            workload,
            database,
            rows_per_s,
            next_send_time: Mutex::default(),
            steps: Mutex::default(),
        }
    }

    /// Returns whether some process has called [`Self::add_generation`].
    pub async fn has_started(&self) -> Result<bool> {
        let description = self
            .database
            .open_session(Some(0))
            .describe(Describe::default())
            .await?;
        Ok(description.generations.len() > NEW_GENERATION_INDEX)
    }

    /// Must precede the first write after the bulk load, since those carry both generations.
    pub async fn add_generation(&self) -> Result<()> {
        let mut generations = build_collection_spec(&self.workload.dataset).generations;
        let change = Kind::Add(generations.swap_remove(NEW_GENERATION_INDEX));
        self.database
            .open_session(None)
            .change_generation(change)
            .await?;
        Ok(())
    }

    /// Migrates `tenants`, starting them in that order. It may be cancelled.
    pub async fn migrate_tenants(&self, tenants: impl Iterator<Item = u32>) -> Result<()> {
        stream::iter(tenants)
            .map(|tenant| self.migrate_tenant(tenant))
            .buffer_unordered(TENANT_CONCURRENCY)
            .try_collect()
            .await
    }

    /// Returns when each step so far was acknowledged, on the workload's clock, and its progress.
    pub fn list_steps(&self) -> Vec<(Duration, MigrationProgress)> {
        self.steps.lock().clone()
    }

    /// Backfills `tenant`, activates the generation for it, and switches its queries.
    async fn migrate_tenant(&self, tenant: u32) -> Result<()> {
        let session = &self.database.open_session(Some(tenant));
        let name = &self.workload.dataset.generations[NEW_GENERATION_INDEX].name;
        let mut start_id = None;
        loop {
            let list_page = || async {
                Ok(session
                    .list_missing(name, start_id.clone(), PAGE_SIZE)
                    .await?)
            };
            let page = wait_until(RETRY_TIMEOUT, list_page).await?;
            let vectors = page.items.iter().map(|item| self.embed_item(tenant, item));
            let vectors: Vec<_> = vectors.collect::<Result<_>>()?;
            if !vectors.is_empty() {
                sleep(self.reserve_send_time(vectors.len())).await;
                let send_page = || async { Ok(session.backfill(vectors.clone()).await?) };
                let row_count = wait_until(RETRY_TIMEOUT, send_page).await?.affected_count;
                self.record_step(row_count, 0);
            }
            start_id = page.next_id;
            if start_id.is_none() {
                break;
            }
        }
        let activate = || async {
            Ok(session
                .change_generation(Kind::Activate(name.clone()))
                .await?)
        };
        wait_until(RETRY_TIMEOUT, activate).await?;
        self.database
            .get_session(tenant)
            .merge_token(session.get_token());
        self.workload.mark_tenant_migrated(tenant);
        self.record_step(0, 1);
        Ok(())
    }

    /// Returns the delay of a page of `row_count` rows. Time that was lost is not made up.
    fn reserve_send_time(&self, row_count: usize) -> Duration {
        let (mut next_time, now) = (self.next_send_time.lock(), self.workload.get_time());
        let send_time = now.max(*next_time);
        *next_time = send_time + Duration::from_secs_f64(row_count as f64 / self.rows_per_s);
        send_time - now
    }

    fn record_step(&self, backfilled_row_count: u64, migrated_tenant_count: u32) {
        let progress = MigrationProgress {
            backfilled_row_count,
            migrated_tenant_count,
        };
        self.steps.lock().push((self.workload.get_time(), progress));
    }

    /// Only rows of the bulk load can lack the generation.
    fn embed_item(&self, tenant: u32, item: &Item) -> Result<BackfillVector> {
        let dataset = &self.workload.dataset;
        let passage = Passage {
            tenant,
            id: decode_id(item.id.as_ref())?,
            revision: INITIAL_REVISION,
        };
        let values = dataset.embed_passage(passage, NEW_GENERATION_INDEX);
        Ok(BackfillVector {
            id: item.id.clone(),
            version: item.version,
            vector: Some(Vector::new(
                &dataset.generations[NEW_GENERATION_INDEX].name,
                &values,
            )),
            ..Default::default()
        })
    }
}

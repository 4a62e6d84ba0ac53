//! Moves tenants to the second generation of a dataset, one after another, while the load runs.

use std::time::Duration;

use anyhow::Result;
use raftvec_api::generation_change::Kind;
use raftvec_api::{BackfillVector, Describe, Item, Vector};
use raftvec_synthetic::Passage;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::raftvec_database::{build_collection_spec, decode_id};
use crate::write_stream::INITIAL_REVISION;
use crate::{ShardedDatabase, Workload, wait_until};

const NEW_GENERATION_INDEX: usize = 1;
const PAGE_SIZE: u32 = 500;
/// A step is repeated for this long, which outlasts any outage.
const RETRY_TIMEOUT: Duration = Duration::from_mins(10);

/// What a [`Migration`] has done so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MigrationProgress {
    /// Vectors that were attached to existing items.
    pub backfilled_row_count: u64,
    /// Tenants whose queries use the second generation.
    pub migrated_tenant_count: u32,
}

/// The migration of a workload whose bulk load has only the first generation.
pub struct Migration<'a> {
    /// Its queries switch to the second generation, tenant by tenant.
    pub workload: &'a Workload,
    /// The workload's database.
    pub database: &'a ShardedDatabase,
    /// The backfill rate.
    pub rows_per_s: f64,
    /// Remains valid if [`Self::migrate_tenant`] is cancelled.
    pub progress: MigrationProgress,
}

impl Migration<'_> {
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

    /// Backfills `tenant`, activates the generation for it, and switches its queries.
    pub async fn migrate_tenant(&mut self, tenant: u32) -> Result<()> {
        let session = &self.database.open_session(Some(tenant));
        let name = &self.workload.dataset.generations[NEW_GENERATION_INDEX].name;
        let mut start_id = None;
        loop {
            let started_at = Instant::now();
            let list_page = || async {
                Ok(session
                    .list_missing(name, start_id.clone(), PAGE_SIZE)
                    .await?)
            };
            let page = wait_until(RETRY_TIMEOUT, list_page).await?;
            let vectors = page.items.iter().map(|item| self.embed_item(tenant, item));
            let vectors: Vec<_> = vectors.collect::<Result<_>>()?;
            if !vectors.is_empty() {
                let send_page = || async { Ok(session.backfill(vectors.clone()).await?) };
                self.progress.backfilled_row_count +=
                    wait_until(RETRY_TIMEOUT, send_page).await?.affected_count;
            }
            sleep_until(
                started_at + Duration::from_secs_f64(vectors.len() as f64 / self.rows_per_s),
            )
            .await;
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
        self.progress.migrated_tenant_count += 1;
        Ok(())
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
        })
    }
}

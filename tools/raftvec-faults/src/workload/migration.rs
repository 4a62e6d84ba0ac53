//! Migrates the collection from one embedding generation to the next, again and again.

use std::time::Duration;

use raftvec_history::{BackfillSource, Change, Filter, Generation, Lookup};
use rand::prelude::*;

use super::context::RETRY_DELAY;
use super::reader::Reader;
use super::tenants::{EDITED_TENANT, Tenant, iter_tenants};
use super::writer::{Delivery, Writer};

const PAGE_SIZE: u32 = 500;
/// The time to embed a page, during which writers make some of its versions stale.
const EMBEDDING_DURATION: Duration = Duration::from_millis(60);
const COEXISTENCE_DURATION: Duration = Duration::from_secs(3);
const MIGRATION_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Idle,
    /// The next generation exists, and some upserts omit it.
    Backfilling,
    /// All upserts carry both generations.
    DualWriting,
}

#[derive(Clone, Copy, Default)]
pub struct MigrationState {
    /// The oldest active generation, which is also the number of finished migrations.
    pub generation: Generation,
    stage: Stage,
}

impl MigrationState {
    pub fn is_migrating(&self) -> bool {
        self.stage != Stage::Idle
    }

    pub fn choose_write_generations(&self, rng: &mut StdRng) -> Vec<Generation> {
        let includes_next = match self.stage {
            Stage::Idle => false,
            Stage::Backfilling => rng.random(),
            Stage::DualWriting => true,
        };
        (self.generation..=self.generation + Generation::from(includes_next)).collect()
    }

    /// Includes generations that are incomplete or dropped, which must refuse the query.
    pub fn choose_query_generation(&self, rng: &mut StdRng) -> Generation {
        match rng.random_range(0..20) {
            0 => self.generation.saturating_sub(1),
            1..8 if self.is_migrating() => self.generation + 1,
            _ => self.generation,
        }
    }
}

pub struct Migrator {
    pub writer: Writer,
    pub reader: Reader,
}

impl Migrator {
    /// When the workload stops, the current migration finishes without delays.
    pub async fn run_migrations(mut self) {
        for generation in 0.. {
            self.migrate_generation(generation, generation + 1).await;
            if !self
                .writer
                .context
                .sleep_unless_stopped(MIGRATION_INTERVAL)
                .await
            {
                return;
            }
        }
    }

    async fn migrate_generation(&mut self, old: Generation, new: Generation) {
        self.commit_change(Change::AddGeneration(new)).await;
        self.set_state(old, Stage::Backfilling).await;
        let (stale_backfill, _) = self.embed_page(&EDITED_TENANT, new, 0).await;
        self.edit_items(old).await;
        if let Some(change) = stale_backfill {
            self.commit_change(change).await;
        }
        self.backfill_tenants(new).await;
        self.set_state(old, Stage::DualWriting).await;
        // Activation fails while an upsert that omitted the new generation lacks its backfill.
        while !self.try_activation(new).await {
            tokio::time::sleep(RETRY_DELAY).await;
            self.backfill_tenants(new).await;
        }
        self.writer
            .context
            .sleep_unless_stopped(COEXISTENCE_DURATION)
            .await;
        self.commit_change(Change::DeactivateGeneration(old)).await;
        self.set_state(new, Stage::Idle).await;
        self.commit_change(Change::DropGeneration(old)).await;
    }

    async fn set_state(&self, generation: Generation, stage: Stage) {
        *self.writer.context.migration.lock() = MigrationState { generation, stage };
        drop(self.writer.context.edit_lock.write().await);
    }

    async fn commit_change(&mut self, change: Change) {
        self.writer
            .commit_change(&EDITED_TENANT, change, Delivery::Resolved)
            .await;
    }

    async fn try_activation(&mut self, generation: Generation) -> bool {
        let change = Change::ActivateGeneration(generation);
        self.writer
            .send_change(&EDITED_TENANT, change, Delivery::Identified)
            .await
            .outcome
            .is_acknowledged()
    }

    /// Of three items, deletes one, deletes and re-creates one, and replaces one.
    async fn edit_items(&mut self, generation: Generation) {
        let keys =
            EDITED_TENANT.build_keys((0..3).map(|offset| (u64::from(generation) + offset) % 3));
        self.commit_change(Change::Delete(keys[..2].to_vec())).await;
        self.commit_change(Change::Upsert {
            keys: keys[1..].to_vec(),
            generations: vec![generation],
        })
        .await;
    }

    async fn backfill_tenants(&mut self, generation: Generation) {
        for tenant in iter_tenants() {
            let mut next_id = Some(0);
            while let Some(start_id) = next_id {
                let backfill;
                (backfill, next_id) = self.embed_page(tenant, generation, start_id).await;
                if let Some(change) = backfill {
                    self.writer
                        .context
                        .sleep_unless_stopped(EMBEDDING_DURATION)
                        .await;
                    self.writer
                        .commit_change(tenant, change, Delivery::Resolved)
                        .await;
                }
            }
        }
    }

    /// Returns the backfill for a page of items that lack `generation`, and the next page's start.
    async fn embed_page(
        &self,
        tenant: &Tenant,
        generation: Generation,
        start_id: u64,
    ) -> (Option<Change>, Option<u64>) {
        let lookup = Lookup::Scroll {
            start_id,
            limit: PAGE_SIZE,
            filter: Filter::MissingGeneration(generation),
        };
        let page = self.reader.read_until_answered(tenant, lookup).await;
        let keys = tenant.build_keys(page.items.iter().map(|item| item.id));
        let has_edits = self.writer.context.options.has_edits;
        let sources =
            Vec::from_iter(
                page.items
                    .iter()
                    .zip(keys)
                    .map(|(item, key)| BackfillSource {
                        key,
                        version: item.version,
                        write_id: item.payload.write_id,
                        names_embedded_field: has_edits && key.id % 2 == 1,
                    }),
            );
        (
            (!sources.is_empty()).then_some(Change::Backfill {
                generation,
                sources,
            }),
            page.next_id,
        )
    }
}

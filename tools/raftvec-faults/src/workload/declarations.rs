//! Declares one new tenant after another, and retries writes across each declaration.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use raftvec_history::{BUCKET_COUNT, Change, Edit, Key, Lookup, Selection, Write};
use rand::prelude::*;

use super::reader::Reader;
use super::tenants::Tenant;
use super::writer::{Delivery, Writer};

/// A tenant is deleted after this long, since the migration does not backfill it.
const TENANT_LIFETIME: Duration = Duration::from_millis(400);

pub struct Declarer {
    pub writer: Writer,
    pub reader: Reader,
    pub rng: StdRng,
}

impl Declarer {
    pub async fn run_declarations(mut self) {
        let context = self.writer.context.clone();
        while !context.stop.is_cancelled() {
            let number = context.declared_tenant_count.fetch_add(1, Relaxed);
            let tenant = &Tenant::new_declared(number);
            let keys = tenant.build_keys(0..tenant.id_count);
            let early_change = self.choose_early_change(tenant, &keys);
            let early_write = self.commit_change(tenant, early_change).await;
            self.commit_change(tenant, Change::DeclareTenant).await;
            let guard = context.edit_lock.read().await;
            let upsert = Change::Upsert {
                keys: keys.clone(),
                generations: context
                    .migration
                    .lock()
                    .choose_write_generations(&mut self.rng),
            };
            let upsert = self.commit_change(tenant, upsert).await;
            drop(guard);
            self.repeat_write(tenant, &early_write, &keys).await;
            context.sleep_unless_stopped(TENANT_LIFETIME).await;
            self.commit_change(tenant, Change::DeleteTenant).await;
            self.repeat_write(tenant, &upsert, &keys).await;
        }
    }

    /// Returns a change that has no effect before the tenant's first upsert, and would have one
    /// after it. Until the declaration, all keys are on the home shard.
    fn choose_early_change(&mut self, tenant: &Tenant, keys: &[Key]) -> Change {
        let shard = tenant.get_home_shard();
        let keys = Vec::from_iter(keys.iter().map(|&key| Key { shard, ..key }));
        match self.rng.random_range(0..4) {
            0 => Change::DeleteBucket(self.rng.random_range(0..BUCKET_COUNT)),
            1 => Change::Edit(Edit::SetFields(Selection::Keys(keys))),
            _ => Change::Delete(keys),
        }
    }

    async fn commit_change(&mut self, tenant: &Tenant, change: Change) -> Write {
        self.writer
            .commit_change(tenant, change, Delivery::Forwarded)
            .await
    }

    /// Sends `write` again through every node, of which only some know the layout, and reads `keys`.
    async fn repeat_write(&self, tenant: &Tenant, write: &Write, keys: &[Key]) {
        let nodes = self.writer.context.nodes.iter();
        join_all(nodes.map(|node| self.writer.send_duplicate(tenant, write, Some(node)))).await;
        self.reader
            .read_until_answered(tenant, Lookup::Get(keys.to_vec()))
            .await;
    }
}

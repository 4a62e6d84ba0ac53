//! The recorded load: writers, readers on every node, and generation migrations.

mod churn;
mod context;
mod migration;
mod protocol;
mod reader;
mod tenants;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context as _;
use futures::future::{join_all, try_join_all};
use raftvec_api::write_request::Operation;
use raftvec_api::{CollectionSpec, DeclareTenant};
use raftvec_client::Client;
use raftvec_harness::wait_until;
use raftvec_history::{Change, Event, Lookup, Outcome, ShardIndex};
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::context::Context;
pub use self::context::Endpoints;
use self::migration::Migrator;
use self::reader::{Reader, TokenPolicy};
use self::tenants::{APPEND_ONLY_TENANT, CHURNED_TENANTS, SHARD_COUNT, Tenant, iter_tenants};
use self::writer::{Delivery, Writer};
use crate::health::{LIVENESS_TIMEOUT, wait_until_healthy};
use crate::recorder::Recorder;

const BULK_BATCH_SIZE: usize = 500;
const MAX_REFUSAL_ATTEMPT_COUNT: usize = 30;

/// What the clients send. A seed alone converts to the default workload.
#[derive(Clone, Copy)]
pub struct WorkloadOptions {
    /// Seeds the choice of requests.
    pub seed: u64,
    /// Makes half of the random changes conditional writes and payload edits.
    pub has_edits: bool,
}

impl From<u64> for WorkloadOptions {
    fn from(seed: u64) -> Self {
        Self {
            seed,
            has_edits: false,
        }
    }
}

pub struct Workload {
    context: Arc<Context>,
    client: Client,
    tasks: JoinSet<()>,
    rng: StdRng,
}

impl Workload {
    /// Creates and loads a new collection, and starts the clients.
    pub async fn start(
        endpoints: Endpoints,
        recorder: Arc<Recorder>,
        WorkloadOptions { seed, has_edits }: WorkloadOptions,
    ) -> anyhow::Result<Self> {
        let mut workload = Self {
            client: endpoints.create_client()?,
            context: Arc::new(Context {
                endpoints,
                recorder,
                // Not seeded: the history must not meet the items of an earlier run.
                collection_name: format!("faults-{:016x}", rand::random::<u64>()),
                session_token: Default::default(),
                migration: Default::default(),
                has_edits,
                edit_lock: Default::default(),
                next_client_index: 0.into(),
                next_write_id: 1.into(),
                next_appended_id: APPEND_ONLY_TENANT.id_count.into(),
                stop: Default::default(),
            }),
            tasks: JoinSet::new(),
            rng: StdRng::seed_from_u64(seed),
        };
        workload
            .create_collection()
            .await
            .context("cannot create the collection")?;
        let loads = try_join_all(iter_tenants().map(|tenant| workload.load_tenant(tenant)));
        timeout(LIVENESS_TIMEOUT, loads)
            .await
            .context("the initial load did not finish")??;
        workload.spawn_clients().await?;
        Ok(workload)
    }

    async fn create_collection(&self) -> raftvec_api::Result<()> {
        let spec = CollectionSpec {
            name: self.context.collection_name.clone(),
            shard_count: SHARD_COUNT,
            replication_factor: 3,
            multi_tenant: true,
            generations: vec![protocol::build_generation_spec(0)],
            ..CollectionSpec::default()
        };
        self.client.create_collection(spec).await.map(drop)
    }

    async fn load_tenant(&self, tenant: &Tenant) -> raftvec_api::Result<()> {
        if tenant.shard_count > 1 {
            let declaration = DeclareTenant {
                expected_item_count: tenant.id_count,
                shard_indexes: tenant.list_shards(),
            };
            let session = self
                .client
                .open_session(&self.context.collection_name)
                .with_tenant(tenant.get_name());
            session
                .with_timeout(LIVENESS_TIMEOUT)
                .write(Operation::DeclareTenant(declaration), None)
                .await?;
        }
        let mut writer = Writer::new(&self.context)?;
        for keys in tenant
            .build_keys(0..tenant.id_count)
            .chunks(BULK_BATCH_SIZE)
        {
            let change = Change::Upsert {
                keys: keys.to_vec(),
                generations: vec![0],
            };
            writer
                .commit_change(tenant, change, Delivery::Resolved)
                .await;
        }
        Ok(())
    }

    async fn spawn_clients(&mut self) -> raftvec_api::Result<()> {
        let Self {
            context,
            client,
            tasks,
            rng,
        } = self;
        let node_ids = Vec::from_iter(
            client
                .refresh_topology()
                .await?
                .nodes
                .iter()
                .map(|node| node.id),
        );
        for node_id in node_ids.iter().copied().map(Some).chain([None]) {
            for policy in [
                TokenPolicy::Absent,
                TokenPolicy::Latest,
                TokenPolicy::Oldest,
            ] {
                tasks.spawn(Reader::new(context)?.run_random_reads(node_id, policy, rng.fork()));
            }
        }
        for tenant in &CHURNED_TENANTS {
            tasks.spawn(churn::run_churn(
                Writer::new(context)?,
                Reader::new(context)?,
                tenant,
                rng.fork(),
            ));
        }
        for _ in 0..SHARD_COUNT {
            tasks.spawn(churn::run_appends(
                Writer::new(context)?,
                node_ids.clone(),
                rng.fork(),
            ));
        }
        tasks.spawn(
            Migrator {
                writer: Writer::new(context)?,
                reader: Reader::new(context)?,
            }
            .run_migrations(),
        );
        Ok(())
    }

    pub fn is_migrating(&self) -> bool {
        self.context.migration.lock().is_migrating()
    }

    /// Ends the clients, which records their unfinished writes as unknown.
    pub async fn abort_clients(&mut self) {
        self.tasks.shutdown().await;
    }

    /// Sends writes until one is refused. The checker reports it if none is.
    pub async fn write_until_refused(&mut self) -> anyhow::Result<()> {
        let mut writer = Writer::new(&self.context)?;
        for _ in 0..MAX_REFUSAL_ATTEMPT_COUNT {
            if let Outcome::Refused(_) = churn::append_items(&mut writer, None, &mut self.rng).await
            {
                break;
            }
        }
        Ok(())
    }

    /// Lets every client finish, reads each replica in full and deletes the collection. Faults must
    /// have stopped.
    pub async fn finish(&mut self) -> anyhow::Result<()> {
        self.context.stop.cancel();
        wait_until_healthy(&self.client).await?;
        timeout(LIVENESS_TIMEOUT, self.join_clients())
            .await
            .context("a request or the migration did not finish after the faults stopped")?;
        timeout(2 * LIVENESS_TIMEOUT, self.read_final_replicas())
            .await
            .context("a replica did not answer its final read")??;
        let delete_collection = || async {
            Ok(self
                .client
                .delete_collection(&self.context.collection_name)
                .await?)
        };
        wait_until(LIVENESS_TIMEOUT, delete_collection)
            .await
            .map(drop)
            .context("cannot delete the collection")
    }

    /// Unlike `join_all`, this leaves unfinished clients for [`Self::abort_clients`] if cancelled.
    async fn join_clients(&mut self) {
        while let Some(result) = self.tasks.join_next().await {
            result.expect("a client does not panic");
        }
    }

    async fn read_final_replicas(&self) -> anyhow::Result<()> {
        let time = self.context.recorder.get_time();
        let reader = Reader::new(&self.context)?;
        reader.fetch_layouts().await;
        // The cluster may still rebalance, which makes a read fail and changes the placement.
        loop {
            let replicas = self.list_replicas().await?;
            let reads = replicas
                .iter()
                .map(|&(shard, node_id)| self.read_replica(&reader, shard, node_id));
            if join_all(reads).await.iter().all(Option::is_some) {
                self.context
                    .recorder
                    .record_event(&Event::FinalPlacement { time, replicas });
                return Ok(());
            }
        }
    }

    async fn list_replicas(&self) -> anyhow::Result<Vec<(ShardIndex, u64)>> {
        let status = wait_until_healthy(&self.client).await?;
        let name = &self.context.collection_name;
        let collection = status
            .collections
            .iter()
            .find(|collection| {
                collection
                    .spec
                    .as_ref()
                    .is_some_and(|spec| spec.name == *name)
            })
            .with_context(|| format!("the catalog has lost collection {name:?}"))?;
        let shards = collection.shards.iter().zip(0..);
        Ok(shards
            .flat_map(|(placement, shard)| {
                placement
                    .node_ids
                    .iter()
                    .map(move |&node_id| (shard, node_id))
            })
            .collect())
    }

    /// Returns `None` if a read fails.
    async fn read_replica(&self, reader: &Reader, shard: ShardIndex, node_id: u64) -> Option<()> {
        for tenant in iter_tenants() {
            let is_append_only = tenant.index == APPEND_ONLY_TENANT.index;
            let id_count = if is_append_only {
                self.context.next_appended_id.load(Relaxed)
            } else {
                tenant.id_count
            };
            let mut keys = tenant.build_keys(0..id_count);
            keys.retain(|key| key.shard == shard);
            for keys in keys.chunks(BULK_BATCH_SIZE) {
                reader
                    .read_linearizably(tenant, Lookup::Get(keys.to_vec()), Some(node_id))
                    .await?;
            }
        }
        Some(())
    }
}

//! The recorded load: writers, readers on every node, generation migrations, declarations and
//! backups.

mod backups;
mod churn;
mod context;
mod declarations;
mod final_reads;
mod migration;
mod moves;
mod protocol;
mod read_replicas;
mod reader;
mod tenants;
mod violations;
mod writer;

use std::sync::Arc;

use anyhow::Context as _;
use futures::future::try_join_all;
use raftvec_api::CollectionSpec;
use raftvec_client::Client;
use raftvec_harness::wait_until;
use raftvec_history::{Change, Outcome};
use raftvec_mutation::Mutation;
use rand::prelude::*;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::backups::BackupClient;
use self::context::Context;
pub use self::context::Endpoints;
use self::declarations::Declarer;
use self::migration::Migrator;
pub use self::moves::{HttpRead, HttpReader};
use self::reader::{Reader, TokenPolicy};
use self::tenants::{
    APPEND_ONLY_TENANT, CHURNED_TENANTS, DELETED_TENANT, SHARD_COUNT, Tenant, iter_tenants,
};
use self::writer::{Delivery, Writer};
use crate::health::{LIVENESS_TIMEOUT, wait_until_healthy};
use crate::recorder::Recorder;

const VOTER_COUNT: u32 = 3;
const BULK_BATCH_SIZE: usize = 500;
const MAX_REFUSAL_ATTEMPT_COUNT: usize = 30;

/// What the clients send. A seed alone converts to the workload without the optional requests.
#[derive(Clone, Copy, Default)]
pub struct WorkloadOptions {
    /// Seeds the choice of requests.
    pub seed: u64,
    /// Makes half of the random changes conditional writes and payload edits.
    pub has_edits: bool,
    /// With `has_edits`: some edits delete by filter and upsert in one write. It needs cluster version 4.
    pub has_replacements: bool,
    /// Declares tenants during the run, and lets nodes route writes and their retries.
    pub has_declarations: bool,
    /// Moves, splits and merges the tenants of a second collection.
    pub has_moves: bool,
    /// Also reads the moving tenants through HTTP, unless the cluster has TLS or API keys.
    pub has_http_reads: bool,
    /// Also gives the moving tenants sparse vectors, and compares their queries with brute force.
    pub has_sparse_vectors: bool,
    /// Takes backups and restores them.
    pub has_backups: bool,
    /// Adds and removes read replicas, if the cluster has more than three nodes.
    pub has_read_replicas: bool,
    /// A deliberate bug of the client that takes the backups, in a debug build.
    pub backup_mutation: Option<Mutation>,
}

impl WorkloadOptions {
    /// Returns the workload with every kind of request.
    pub fn new_full(seed: u64) -> Self {
        Self {
            has_edits: true,
            has_replacements: true,
            has_declarations: true,
            has_moves: true,
            has_http_reads: true,
            has_sparse_vectors: true,
            has_backups: true,
            has_read_replicas: true,
            ..seed.into()
        }
    }
}

impl From<u64> for WorkloadOptions {
    fn from(seed: u64) -> Self {
        Self {
            seed,
            ..Self::default()
        }
    }
}

pub struct Workload {
    context: Arc<Context>,
    client: Client,
    tasks: JoinSet<()>,
    rng: StdRng,
    deleted_tenant: Option<Tenant>,
}

impl Workload {
    /// Creates and loads a new collection, and starts the clients.
    pub async fn start(
        endpoints: Endpoints,
        recorder: Arc<Recorder>,
        options: WorkloadOptions,
    ) -> anyhow::Result<Self> {
        let client = endpoints.create_client()?;
        let nodes = client.refresh_topology().await?.nodes.clone();
        let mut workload = Self {
            client,
            context: Arc::new(Context {
                endpoints,
                recorder,
                // Not seeded: the history must not meet the items of an earlier run.
                collection_name: format!("faults-{:016x}", rand::random::<u64>()),
                session_token: Default::default(),
                migration: Default::default(),
                options,
                nodes,
                declared_tenant_count: 0.into(),
                edit_lock: Default::default(),
                next_client_index: 0.into(),
                next_write_id: 1.into(),
                next_appended_id: APPEND_ONLY_TENANT.id_count.into(),
                stop: Default::default(),
            }),
            tasks: JoinSet::new(),
            rng: StdRng::seed_from_u64(options.seed),
            deleted_tenant: None,
        };
        workload
            .create_collection()
            .await
            .context("cannot create the collection")?;
        let loads = try_join_all(iter_tenants().map(|tenant| workload.load_tenant(tenant)));
        timeout(LIVENESS_TIMEOUT, loads)
            .await
            .context("the initial load did not finish")??;
        if options.has_moves {
            let moves = moves::MoveWorkload::create(&workload.context).await;
            let moves = moves.context("cannot create the collection for moves")?;
            workload.tasks.spawn(moves.run_clients(workload.rng.fork()));
        }
        workload.spawn_clients()?;
        Ok(workload)
    }

    async fn create_collection(&self) -> raftvec_api::Result<()> {
        let spec = CollectionSpec {
            name: self.context.collection_name.clone(),
            shard_count: SHARD_COUNT,
            replication_factor: VOTER_COUNT,
            multi_tenant: true,
            generations: vec![protocol::build_generation_spec(0)],
            ..CollectionSpec::default()
        };
        self.client.create_collection(spec).await.map(drop)
    }

    async fn load_tenant(&self, tenant: &Tenant) -> raftvec_api::Result<()> {
        let mut writer = Writer::new(&self.context)?;
        if tenant.shard_count > 1 {
            writer
                .commit_change(tenant, Change::DeclareTenant, Delivery::Resolved)
                .await;
        }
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

    /// Fills and deletes a tenant, and waits for the acknowledgments.
    pub async fn delete_tenant(&mut self) -> anyhow::Result<()> {
        self.deleted_tenant = Some(DELETED_TENANT);
        let mut writer = Writer::new(&self.context)?;
        let deletion = async {
            self.load_tenant(&DELETED_TENANT).await?;
            writer
                .commit_change(&DELETED_TENANT, Change::DeleteTenant, Delivery::Resolved)
                .await;
            Ok(())
        };
        timeout(LIVENESS_TIMEOUT, deletion)
            .await
            .context("the deletion of a tenant did not finish")?
    }

    fn spawn_clients(&mut self) -> anyhow::Result<()> {
        let Self {
            context,
            tasks,
            rng,
            ..
        } = self;
        let node_ids = Vec::from_iter(context.nodes.iter().map(|node| node.id));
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
        if context.options.has_declarations {
            let declarer = Declarer {
                writer: Writer::new(context)?,
                reader: Reader::new(context)?,
                rng: rng.fork(),
            };
            tasks.spawn(declarer.run_declarations());
        }
        if context.options.has_read_replicas {
            let client = context.endpoints.create_client()?;
            tasks.spawn(read_replicas::cycle_read_replicas(context.clone(), client));
        }
        if context.options.has_backups {
            tasks.spawn(BackupClient::new(context)?.run_on_own_thread(rng.fork()));
        }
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
            .context(
                "a request, the migration or a restore did not finish after the faults stopped",
            )?;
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
}

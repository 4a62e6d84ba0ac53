//! A second collection, whose tenants move, split and merge all the time.
//!
//! The history checker orders writes by the positions of fixed shards. Here each tenant has one
//! client instead, which therefore knows the right answer to each of its requests.

mod generations;
mod http_reads;
mod model;
mod owner;
mod sparse;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::join_all;
use raftvec_api::generation_change::Kind;
use raftvec_api::{AddShardsRequest, CollectionSpec, Describe, PayloadFieldType, TenantMoveState};
use raftvec_client::{Client, Session};
use raftvec_harness::wait_until;
use raftvec_history::{Event, Rule};
use rand::prelude::*;

pub use self::http_reads::{HttpRead, HttpReader};
use self::model::build_generation;
use self::owner::Owner;
use super::context::Context;
use crate::health::LIVENESS_TIMEOUT;

/// Each client's tenants have its name as a prefix. The planner moves those that the workload does
/// not, if the cluster has more nodes than a shard has replicas.
const CLIENT_NAMES: [&str; 4] = ["moved-a", "moved-b", "planned-a", "planned-b"];
/// A tenant's size swings around a few times this.
const TARGET_SHARD_ITEM_COUNT: u64 = 60;
const MAX_ADDED_SHARD_COUNT: u32 = 4;
const MOVE_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub struct MoveWorkload {
    context: Arc<Context>,
    client: Client,
    name: String,
}

impl MoveWorkload {
    pub async fn create(context: &Arc<Context>) -> Result<Self> {
        let client = context.endpoints.create_client()?;
        let name = format!("{}-moves", context.collection_name);
        let spec = CollectionSpec {
            name: name.clone(),
            shard_count: 2,
            replication_factor: 3,
            multi_tenant: true,
            generations: vec![build_generation("required")],
            sparse_fields: Vec::from_iter(
                context.options.has_sparse_vectors.then(sparse::build_field),
            ),
            target_shard_item_count: TARGET_SHARD_ITEM_COUNT,
            ..CollectionSpec::default()
        };
        client.create_collection(spec).await?;
        let session = client.open_session(&name).with_timeout(LIVENESS_TIMEOUT);
        session
            .change_generation(Kind::Add(build_generation("optional")))
            .await?;
        Ok(Self {
            context: context.clone(),
            client,
            name,
        })
    }

    /// Runs until the workload stops, checks that every move ends, and deletes the collection.
    pub async fn run_clients(self, mut rng: StdRng) {
        if let Err(error) = self.try_run_clients(&mut rng).await {
            self.context
                .recorder
                .record_failure(Rule::Liveness, format!("moves: {error:#}"));
        }
    }

    async fn try_run_clients(&self, rng: &mut StdRng) -> Result<()> {
        let clients = CLIENT_NAMES.map(|name| self.run_client(name, rng.fork()));
        let session = self
            .client
            .open_session(&self.name)
            .with_timeout(REQUEST_TIMEOUT);
        let changes = self.change_generations(&session);
        let (results, (), change_result) = tokio::join!(
            join_all(clients),
            self.request_moves(&session, rng),
            changes
        );
        change_result?;
        let mut owners = results.into_iter().collect::<Result<Vec<_>>>()?;
        let check_moves_ended = || async {
            let description = session.describe(Describe { list_tenants: true }).await?;
            let mut moves = description
                .placements
                .iter()
                .flat_map(|known| &known.tenant_move);
            let running = moves.find(|known| known.is_running());
            running.map_or(Ok(()), |running| {
                Err(anyhow::anyhow!("{}: {running}", running.tenant))
            })
        };
        wait_until(LIVENESS_TIMEOUT, check_moves_ended)
            .await
            .context("a move did not end")?;
        for owner in &mut owners {
            owner.check_final_items().await?;
        }
        let delete_collection = || async { Ok(self.client.delete_collection(&self.name).await?) };
        wait_until(LIVENESS_TIMEOUT, delete_collection)
            .await
            .map(drop)
    }

    /// A tenant's moves are limited, so a client replaces its tenant from time to time. Returns the
    /// owner of the last one.
    async fn run_client(&self, name: &str, mut rng: StdRng) -> Result<Owner> {
        let mut number = 0;
        loop {
            let tenant = format!("{name}-{number}");
            let session = self.client.open_session(&self.name).with_tenant(&tenant);
            let create_tenant = || async { Ok(session.create_tenant().await?) };
            let token = wait_until(LIVENESS_TIMEOUT, create_tenant)
                .await?
                .token
                .unwrap_or_default();
            let mut owner = Owner::new(&self.context, &self.name, tenant, token, rng.fork())?;
            if !owner.run_requests().await {
                return Ok(owner);
            }
            owner.check_final_items().await?;
            wait_until(LIVENESS_TIMEOUT, || async {
                Ok(session.delete_tenant().await?)
            })
            .await?;
            number += 1;
        }
    }

    /// Failed requests are skipped, except that a change to all tenants is repeated.
    async fn request_moves(&self, session: &Session, rng: &mut StdRng) {
        let mut finished_versions = std::collections::HashSet::new();
        let (mut shard_count, mut has_index, mut is_schema_settled) = (2, false, true);
        while self.context.sleep_unless_stopped(MOVE_INTERVAL).await {
            if shard_count < MAX_ADDED_SHARD_COUNT && rng.random_bool(0.1) {
                shard_count += 1;
                let collection = self.name.clone();
                _ = self
                    .client
                    .add_shards(AddShardsRequest {
                        collection,
                        shard_count,
                    })
                    .await;
            }
            if !is_schema_settled || rng.random_bool(0.05) {
                has_index ^= is_schema_settled;
                let result = match has_index {
                    true => {
                        session
                            .create_payload_index("bucket", PayloadFieldType::Integer)
                            .await
                    }
                    false => session.drop_payload_index("bucket").await,
                };
                is_schema_settled = result.is_ok();
            }
            let slice_count = rng.random_range(1..=3);
            let mut shard_indexes = (0..shard_count).sample(rng, slice_count);
            shard_indexes.shuffle(rng);
            let Ok(description) = session.describe(Describe { list_tenants: true }).await else {
                continue;
            };
            for latest in description
                .placements
                .iter()
                .flat_map(|known| &known.tenant_move)
            {
                if latest.state() == TenantMoveState::Finished
                    && finished_versions.insert((latest.tenant.clone(), latest.layout_version))
                {
                    self.context.recorder.record_event(&Event::TenantMove {
                        description: format!("{}: {latest}", latest.tenant),
                        is_automatic: latest.is_automatic,
                        failed_attempt_count: latest.failed_attempt_count,
                    });
                }
            }
            if is_schema_settled && description.payload_indexes.is_empty() == has_index {
                let message = format!("a shard missed the change to has_index={has_index}");
                self.context
                    .recorder
                    .record_failure(Rule::Durability, message);
            }
            let tenants = description.tenants.iter();
            if let Some(tenant) = tenants
                .filter(|tenant| tenant.name.starts_with("moved") && tenant.item_count > 0)
                .choose(rng)
            {
                _ = session
                    .with_tenant(&tenant.name)
                    .move_tenant(shard_indexes)
                    .await;
            }
        }
    }
}

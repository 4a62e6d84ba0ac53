//! Fences, compares and releases tenants after `force-rejoin`.
//!
//! Several nodes and commands may do this at once, and any may stop after any call. Each fences all
//! shards with a random id, and then reads that id back from all of them. Of two that both succeed,
//! the later one has seen every step of the earlier one, whose remaining steps are refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use raftvec_api::quarantine_action::Kind;
use raftvec_api::{
    Collection, CollectionSpec, Error, MAX_CLUSTER_VERSION, MoveStep, PlacementQuery,
    QuarantineAction, QuarantineStep, Result, SchemaRecovery, SessionToken, ShardPlacements,
    ShardPositions, move_step, read_request, read_response, require_field, write_request,
};
use raftvec_client::{Client, ShardCaller};
use raftvec_resharding::{TenantCopy, TenantShards, group_by_tenant, merge_schemas};

/// It covers a read that hashes the ids of whole tenants, and a step that deletes their rows.
const SCAN_TIMEOUT: Duration = Duration::from_mins(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_SHARD_COUNT: usize = 32;
/// Tenants in one log entry.
const BATCH_TENANT_COUNT: usize = 128;

/// Single calls to the shards of a collection. Reads are linearizable.
#[async_trait]
pub(super) trait CollectionShards: Send + Sync {
    async fn read_placements(
        &self,
        shard_index: u32,
        query: PlacementQuery,
    ) -> Result<ShardPlacements>;

    /// Returns the log index of the step.
    async fn apply_step(&self, shard_index: u32, step: move_step::Kind) -> Result<u64>;
}

fn get_position(token: Option<SessionToken>, shard_index: u32) -> Result<u64> {
    let position = token.and_then(|token| token.positions.get(&shard_index).copied());
    require_field("position", position)
}

#[async_trait]
impl CollectionShards for ShardCaller {
    async fn read_placements(
        &self,
        shard_index: u32,
        query: PlacementQuery,
    ) -> Result<ShardPlacements> {
        let timeout = match query.inspected_tenants.is_empty() {
            true => CALL_TIMEOUT,
            false => SCAN_TIMEOUT,
        };
        let operation = read_request::Operation::ListPlacements(query);
        let response = self.read(shard_index, &operation, timeout).await?;
        let Some(read_response::Result::Placements(placements)) = response.result else {
            return Err(Error::unavailable("the response has no placements"));
        };
        Ok(ShardPlacements {
            applied_index: get_position(response.token, shard_index)?,
            ..placements
        })
    }

    async fn apply_step(&self, shard_index: u32, step: move_step::Kind) -> Result<u64> {
        let operation = write_request::Operation::MoveStep(MoveStep {
            layout_version: 0,
            kind: Some(step),
        });
        let response = self.write(shard_index, &operation, SCAN_TIMEOUT).await?;
        get_position(response.token, shard_index)
    }
}

/// A tenant that is refused after `force-rejoin`.
#[derive(Debug)]
pub struct QuarantinedTenant {
    /// Empty in a collection without tenants.
    pub name: String,
    /// Empty while the shards are being compared.
    pub reason: String,
    /// The first has the newest layout that has served.
    pub copies: Vec<TenantCopy>,
}

/// The quarantine of one collection.
pub struct Quarantine<'a> {
    pub(super) shards: Box<dyn CollectionShards + 'a>,
    pub(super) spec: CollectionSpec,
    pub(super) shard_count: u32,
}

impl Quarantine<'_> {
    /// Fails if another collection now has the name of `collection`.
    pub async fn open(client: &Client, collection: &Collection) -> Result<Self> {
        let spec = require_field("spec", collection.spec.clone())?;
        Ok(Self {
            shards: Box::new(ShardCaller::new(client, &spec.name, &collection.uuid, "").await?),
            spec,
            shard_count: collection.shards.len() as u32,
        })
    }

    /// Lists the fenced tenants in order of names, or only `selected_tenant`.
    pub async fn list_tenants(
        &self,
        selected_tenant: Option<&str>,
    ) -> Result<Vec<QuarantinedTenant>> {
        let names = match selected_tenant {
            Some(name) => vec![name.to_owned()],
            None => self.select_tenants(|tenant| tenant.is_fenced()).await?,
        };
        let mut tenants = Vec::new();
        for names in names.chunks(BATCH_TENANT_COUNT) {
            let placements = self.read_placements(names).await?;
            for (name, tenant) in group_by_tenant(&self.spec, &placements) {
                if tenant.is_fenced() && names.iter().any(|known| known == name) {
                    tenants.push(QuarantinedTenant {
                        name: name.to_owned(),
                        reason: tenant.find_reason().unwrap_or_default().to_owned(),
                        copies: tenant.list_copies(),
                    });
                }
            }
        }
        Ok(tenants)
    }

    /// Deletes all other copies of each tenant in `choices`, and ends its quarantine. It fails
    /// without deleting them if the chosen copy has changed since it was listed.
    pub async fn keep_copies(&self, choices: &[(String, TenantCopy)]) -> Result<()> {
        for choices in choices.chunks(BATCH_TENANT_COUNT) {
            let names = Vec::from_iter(choices.iter().map(|(name, _)| name.clone()));
            let (fence_id, placements) = self.fence_tenants(&names).await?;
            let tenants = group_by_tenant(&self.spec, &placements);
            let mut kept_copies = Vec::new();
            for (name, choice) in choices {
                let (tenant, id) = (&tenants[name.as_str()], choice.compute_id());
                let mut copies = tenant.list_copies().into_iter();
                let copy = copies.find(|copy| copy.compute_id() == id).ok_or_else(|| {
                    Error::failed_precondition(format!(
                        "copy {id} of tenant {name:?} no longer exists; list the copies again"
                    ))
                })?;
                let indexes = &copy.layout.shard_indexes;
                if indexes.iter().any(|&index| index >= self.shard_count) {
                    return Err(Error::failed_precondition(format!(
                        "copy {id} of tenant {name:?} needs shards {indexes:?}, but the collection \
                         has {}; add shards first",
                        self.shard_count
                    )));
                }
                kept_copies.push((name.as_str(), tenant, copy));
            }
            self.release_copies(fence_id, &kept_copies).await?;
        }
        Ok(())
    }

    /// Lists the tenants that `overridden_shards` may not serve before [`Self::compare_tenants`].
    pub(super) async fn list_suspect_tenants(
        &self,
        overridden_shards: &BTreeSet<u32>,
    ) -> Result<Vec<String>> {
        self.select_tenants(|tenant| tenant.is_suspect(overridden_shards))
            .await
    }

    /// Releases each tenant whose shards agree, and quarantines the others.
    pub(super) async fn compare_tenants(&self, names: &[String]) -> Result<()> {
        for names in names.chunks(BATCH_TENANT_COUNT) {
            let (fence_id, placements) = self.fence_tenants(names).await?;
            let tenants = group_by_tenant(&self.spec, &placements);
            let (mut refusals, mut kept_copies) = (Vec::new(), Vec::new());
            for name in names {
                let tenant = &tenants[name.as_str()];
                if let Some(reason) = tenant.find_disagreement() {
                    tracing::warn!(collection = ?self.spec.name, tenant = ?name, reason, "the tenant is quarantined");
                    refusals.push((name.clone(), Kind::Refuse(reason)));
                } else {
                    kept_copies.push((name.as_str(), tenant, tenant.list_copies().remove(0)));
                }
            }
            self.send_actions(fence_id, |_| refusals.clone()).await?;
            self.release_copies(fence_id, &kept_copies).await?;
        }
        Ok(())
    }

    /// Repeats the lost changes to all tenants on each overridden shard, whoever leads it, so that
    /// no comparison sees them on only some.
    pub(super) async fn recover_schemas(&self) -> Result<()> {
        let shards = &self.read_placements(&[]).await?;
        let Some(schema) = &merge_schemas(shards) else {
            return Ok(());
        };
        let recover_schema = |index: u32| async move {
            let shard = &shards[index as usize];
            if !shard.is_overridden || shard.schema.is_none() {
                return Ok(0);
            }
            let step = move_step::Kind::RecoverSchema(SchemaRecovery {
                override_epoch: shard.override_epoch,
                schema: Some(schema.clone()),
            });
            self.shards.apply_step(index, step).await
        };
        call_shards(0..self.shard_count, recover_schema)
            .await
            .map(drop)
    }

    /// Makes every shard refuse the layouts that routers learned before the override with `epoch`.
    pub(super) async fn raise_layout_epoch(&self, epoch: u64) -> Result<()> {
        let raise =
            |index| (self.shards).apply_step(index, move_step::Kind::RaiseLayoutEpoch(epoch));
        call_shards(0..self.shard_count, raise).await.map(drop)
    }

    async fn select_tenants(
        &self,
        is_selected: impl Fn(&TenantShards<'_>) -> bool,
    ) -> Result<Vec<String>> {
        let placements = self.read_placements(&[]).await?;
        let mut tenants = group_by_tenant(&self.spec, &placements);
        tenants.retain(|_, tenant| is_selected(tenant));
        Ok(tenants.into_keys().map(str::to_owned).collect())
    }

    /// Returns the id of the new fences, and a state that only steps with that id can change.
    async fn fence_tenants(&self, names: &[String]) -> Result<(u64, Vec<ShardPlacements>)> {
        let fence_id = rand::random();
        let list_fences =
            |_| Vec::from_iter(names.iter().map(|name| (name.clone(), Kind::Fence(true))));
        self.send_actions(fence_id, list_fences).await?;
        let placements = self.read_placements(names).await?;
        let tenants = group_by_tenant(&self.spec, &placements);
        let is_lost = |name: &&String| {
            (tenants.get(name.as_str())).is_none_or(|tenant| !tenant.is_fenced_by(fence_id))
        };
        if let Some(name) = names.iter().find(is_lost) {
            return Err(Error::unavailable(format!(
                "another comparison or command has fenced tenant {name:?}"
            )));
        }
        Ok((fence_id, placements))
    }

    /// No shard serves a copy before all have deleted the others.
    async fn release_copies(
        &self,
        fence_id: u64,
        copies: &[(&str, &TenantShards<'_>, TenantCopy)],
    ) -> Result<()> {
        let plans = copies
            .iter()
            .map(|(name, tenant, copy)| (*name, tenant.plan_adoption(copy)));
        let plans = Vec::from_iter(plans);
        let list_adoptions = |index| {
            Vec::from_iter(plans.iter().filter_map(|(name, plan)| {
                Some((name.to_string(), Kind::Adopt(plan.get(&index)?.clone())))
            }))
        };
        let log_indexes = self.send_actions(fence_id, list_adoptions).await?;
        let list_releases = |index| {
            Vec::from_iter(plans.iter().map(|(name, plan)| {
                let indexes = plan.keys().filter(|_| plan.contains_key(&index));
                let positions = indexes
                    .map(|&other| (other, log_indexes[other as usize]))
                    .collect();
                (
                    name.to_string(),
                    Kind::Release(ShardPositions { positions }),
                )
            }))
        };
        self.send_actions(fence_id, list_releases).await.map(drop)
    }

    /// Returns the log index of each shard's step, or 0 if it has no action.
    async fn send_actions(
        &self,
        fence_id: u64,
        list_actions: impl Fn(u32) -> Vec<(String, Kind)>,
    ) -> Result<Vec<u64>> {
        let send_step = |index| {
            let actions = list_actions(index).into_iter();
            let actions = BTreeMap::from_iter(
                actions.map(|(name, kind)| (name, QuarantineAction { kind: Some(kind) })),
            );
            async move {
                if actions.is_empty() {
                    return Ok(0);
                }
                let step = move_step::Kind::Quarantine(QuarantineStep { fence_id, actions });
                self.shards.apply_step(index, step).await
            }
        };
        call_shards(0..self.shard_count, send_step).await
    }

    async fn read_placements(&self, inspected_tenants: &[String]) -> Result<Vec<ShardPlacements>> {
        let read_shard = |index| {
            let query = PlacementQuery {
                inspected_tenants: inspected_tenants.to_vec(),
                max_cluster_version: MAX_CLUSTER_VERSION,
            };
            self.shards.read_placements(index, query)
        };
        call_shards(0..self.shard_count, read_shard).await
    }
}

/// Returns the results in the order of `shard_indexes`.
pub(super) async fn call_shards<T, F: Future<Output = Result<T>>>(
    shard_indexes: Range<u32>,
    call: impl FnMut(u32) -> F,
) -> Result<Vec<T>> {
    let calls = futures::stream::iter(shard_indexes).map(call);
    calls
        .buffered(MAX_CONCURRENT_SHARD_COUNT)
        .try_collect()
        .await
}

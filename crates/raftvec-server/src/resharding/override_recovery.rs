//! Recovers a shard whose log `force-rejoin` may have shortened.
//!
//! The shard refuses requests until its leader has invalidated the routers' cached layouts, has
//! reconciled the tenants' layouts with the other shards, and has committed an entry that skips the
//! item versions of the lost entries.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt};
use raftvec_api::{
    CLUSTER_VERSION_3, Error, MoveStep, PlacementQuery, Result, ShardPlacements, move_step,
    read_request, read_response, require_field, shard_command, write_request,
};
use raftvec_client::{Client, ShardCaller};
use raftvec_resharding::{TenantRecovery, list_lost_declarations, plan_recoveries};

use super::shards::{MoveShards, RoutedShards};
use super::{POLL_INTERVAL, wait_for_move};
use crate::leader_tasks::list_led_shards;
use crate::shard_service::{get_format_version, propose_command};
use crate::{ClusterNode, ShardReplica};

/// Releases before 0.3.0 count epochs from 1. Their shards have served since those overrides, so a
/// recovery at the upgrade could only delete later writes.
const MIN_CLOCK_EPOCH: u64 = 1 << 16;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For a read that hashes the ids of whole tenants.
const SCAN_TIMEOUT: Duration = Duration::from_mins(1);
const MAX_CONCURRENT_TENANT_COUNT: usize = 64;
const MAX_CONCURRENT_SHARD_COUNT: usize = 32;

/// Returns the epoch of an override from which the shard has yet to recover.
pub fn find_pending_override(shard: &ShardReplica) -> Option<u64> {
    let epoch = shard.replica.get_override_epoch();
    (epoch >= MIN_CLOCK_EPOCH
        && epoch > shard.machine.shard.get_override_epoch()
        && get_format_version(shard) >= CLUSTER_VERSION_3)
        .then_some(epoch)
}

/// Waits briefly for the recovery from an override, and fails with `UNAVAILABLE` if it continues.
pub async fn wait_for_override_recovery(shard: &ShardReplica) -> Result<()> {
    let is_pending = || find_pending_override(shard).is_some();
    if is_pending() {
        wait_for_move(is_pending).await;
        if is_pending() {
            return Err(Error::unavailable(format!(
                "after force-rejoin, shard {} is comparing its tenants' layouts with all other \
                 shards of the collection, each of which needs a leader",
                shard.shard_index
            )));
        }
    }
    Ok(())
}

/// A shard that this node leads, and the epoch of its pending override.
type OverriddenShard = (Arc<ShardReplica>, u64);

/// Runs until it is dropped.
pub async fn run_override_recovery(cluster: ClusterNode, router: Client) {
    let recover = async |(uuid, shards): (String, Vec<OverriddenShard>)| {
        if let Err(error) = Box::pin(recover_shards(&cluster, &router, &uuid, &shards)).await {
            tracing::warn!(uuid, %error, "the recovery after force-rejoin is deferred");
        }
    };
    loop {
        let mut collections = BTreeMap::<_, Vec<_>>::new();
        for shard in list_led_shards(&cluster) {
            if let Some(epoch) = find_pending_override(&shard) {
                let uuid = shard.collection.uuid.clone();
                collections.entry(uuid).or_default().push((shard, epoch));
            }
        }
        join_all(collections.into_iter().map(recover)).await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The `shards` of one collection share the reads of the placements, which follow all their overrides.
async fn recover_shards(
    cluster: &ClusterNode,
    router: &Client,
    uuid: &str,
    shards: &[OverriddenShard],
) -> Result<()> {
    let topology = cluster.get_topology()?;
    let collection = topology.collections.iter().find(|known| known.uuid == uuid);
    let shard_count = require_field("collection", collection)?.shards.len() as u32;
    let spec = require_field("spec", shards[0].0.collection.spec.as_ref())?;
    if shard_count > 1 {
        let caller = ShardCaller::new(router, &spec.name, uuid, "").await?;
        let mut placements = read_placements(&caller, shard_count, Vec::new()).await?;
        let epoch = shards.iter().map(|&(_, epoch)| epoch).fold(0, u64::max);
        call_shards(0..shard_count, |index| {
            raise_layout_epoch(&caller, index, epoch)
        })
        .await?;
        let shard_indexes = shards.iter().map(|(shard, _)| shard.shard_index).collect();
        let initial_count = spec.shard_count.max(1);
        if spec.multi_tenant {
            // Until the epoch rose, routers could write under a lost declaration.
            placements = read_placements(&caller, shard_count, Vec::new()).await?;
            let tenants = list_lost_declarations(&placements, initial_count, &shard_indexes);
            if !tenants.is_empty() {
                placements = read_placements(&caller, shard_count, tenants).await?;
            }
        }
        let plans = plan_recoveries(&placements, initial_count, &shard_indexes);
        futures::stream::iter(plans)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_TENANT_COUNT, |plan| async move {
                let shards = RoutedShards::new(router, &spec.name, uuid, &plan.tenant).await?;
                recover_tenant(&shards, &plan).await
            })
            .await?;
    }
    let proposals = Vec::from_iter(shards.iter().map(|(shard, epoch)| {
        propose_command(shard, shard_command::Kind::FinishOverrideEpoch(*epoch))
    }));
    (join_all(proposals).await.into_iter()).try_for_each(|result| result.map(drop))
}

/// Returns the results in the order of `shard_indexes`.
pub async fn call_shards<T, F: Future<Output = Result<T>>>(
    shard_indexes: Range<u32>,
    call: impl FnMut(u32) -> F,
) -> Result<Vec<T>> {
    let calls = futures::stream::iter(shard_indexes).map(call);
    calls
        .buffered(MAX_CONCURRENT_SHARD_COUNT)
        .try_collect()
        .await
}

async fn raise_layout_epoch(caller: &ShardCaller, shard_index: u32, epoch: u64) -> Result<()> {
    let operation = write_request::Operation::MoveStep(MoveStep {
        layout_version: 0,
        kind: Some(move_step::Kind::RaiseLayoutEpoch(epoch)),
    });
    let write = caller.write(shard_index, &operation, CALL_TIMEOUT);
    write.await.map(drop)
}

async fn read_placements(
    caller: &ShardCaller,
    shard_count: u32,
    hashed_tenants: Vec<String>,
) -> Result<Vec<ShardPlacements>> {
    let timeout = match hashed_tenants.is_empty() {
        true => CALL_TIMEOUT,
        false => SCAN_TIMEOUT,
    };
    let operation = &read_request::Operation::ListPlacements(PlacementQuery { hashed_tenants });
    call_shards(0..shard_count, |index| async move {
        match caller.read(index, operation, timeout).await?.result {
            Some(read_response::Result::Placements(placements)) => Ok(placements),
            _ => Err(Error::unavailable("the response has no placements")),
        }
    })
    .await
}

/// The first pass switches the shards, and the second releases them.
pub async fn recover_tenant(shards: &dyn MoveShards, plan: &TenantRecovery) -> Result<()> {
    let positions = send_steps(shards, plan, &BTreeMap::new()).await?;
    send_steps(shards, plan, &positions).await.map(drop)
}

/// Returns each shard's position after its step.
async fn send_steps(
    shards: &dyn MoveShards,
    plan: &TenantRecovery,
    positions: &BTreeMap<u32, u64>,
) -> Result<BTreeMap<u32, u64>> {
    let send_step = |index: u32| async move {
        let step = plan.create_step(index, positions);
        let (_, state) = shards.send_step(index, step, CALL_TIMEOUT).await?;
        Ok::<_, Error>((
            index,
            *require_field("position", state.positions.get(&index))?,
        ))
    };
    let home_position = send_step(plan.home_shard).await?;
    let other_positions = try_join_all(plan.other_shards.iter().copied().map(send_step)).await?;
    Ok(other_positions.into_iter().chain([home_position]).collect())
}

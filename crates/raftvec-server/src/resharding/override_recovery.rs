//! Recovers a shard whose log `force-rejoin` may have shortened.
//!
//! The shard refuses requests until its leader has invalidated the routers' cached layouts, has
//! reconciled the tenants' layouts with the other shards, and has committed an entry that skips the
//! item versions of the lost entries.
//!
//! Those steps need cluster version 3. At version 2, each replica refuses only the tenants whose rows
//! they will replace.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use raftvec_api::{
    CLUSTER_VERSION_2, CLUSTER_VERSION_3, CollectionSpec, Error, MoveStep, PlacementQuery, Result,
    ShardPlacements, move_step, read_request, read_response, require_field, shard_command,
    write_request,
};
use raftvec_client::{Client, ShardCaller};
use raftvec_resharding::{list_lost_declarations, list_outdated_tenants, plan_recoveries};
use tokio::time::Instant;

use super::shards::RoutedShards;
use super::tenant_recovery::recover_tenant;
use super::{POLL_INTERVAL, wait_for_move};
use crate::services::shard_service::{get_format_version, propose_command};
use crate::tasks::leader_tasks::list_led_shards;
use crate::{ClusterNode, ShardReplica};

/// Releases before 0.3.0 count epochs from 1. Their shards have served since those overrides, so a
/// recovery at the upgrade could only delete later writes.
const MIN_CLOCK_EPOCH: u64 = 1 << 16;
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For a read that hashes the ids of whole tenants.
const SCAN_TIMEOUT: Duration = Duration::from_mins(1);
const MAX_CONCURRENT_TENANT_COUNT: usize = 64;
const MAX_CONCURRENT_SHARD_COUNT: usize = 32;

/// A move that overlaps the reads can make a tenant seem outdated.
const OUTDATED_TENANT_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The tenants that a replica refuses at cluster version 2.
pub struct OutdatedTenants {
    override_epoch: u64,
    names: BTreeSet<String>,
    check_time: Instant,
}

/// Returns the epoch of an override from which the shard has yet to recover.
pub fn find_pending_override(shard: &ShardReplica) -> Option<u64> {
    let epoch = shard.replica.get_override_epoch();
    (epoch >= MIN_CLOCK_EPOCH && epoch > shard.machine.shard.get_override_epoch()).then_some(epoch)
}

/// Returns whether the shard must refuse `tenant`, or all tenants if that is empty, until its recovery.
pub fn awaits_override_recovery(shard: &ShardReplica, tenant: &str) -> bool {
    let Some(epoch) = find_pending_override(shard) else {
        return false;
    };
    match get_format_version(shard) {
        // No tenant can have moved.
        ..CLUSTER_VERSION_2 => false,
        CLUSTER_VERSION_2 => (shard.machine.outdated_tenants.lock().as_ref())
            .filter(|outdated| outdated.override_epoch == epoch)
            .is_none_or(|outdated| match tenant {
                "" => !outdated.names.is_empty(),
                _ => outdated.names.contains(tenant),
            }),
        _ => true,
    }
}

/// Waits briefly for [`awaits_override_recovery`] to end, and fails with `UNAVAILABLE` if it does not.
pub async fn wait_for_override_recovery(shard: &ShardReplica, tenant: &str) -> Result<()> {
    let is_pending = || awaits_override_recovery(shard, tenant);
    if is_pending() {
        wait_for_move(is_pending).await;
        if is_pending() {
            let advice = match get_format_version(shard) {
                CLUSTER_VERSION_2 => {
                    "; a tenant whose layout it has lost needs cluster version 3, so finish the \
                     upgrade and remove the nodes that are lost"
                }
                _ => "",
            };
            return Err(Error::unavailable(format!(
                "after force-rejoin, shard {} is comparing its tenants' layouts with all other \
                 shards of the collection, each of which needs a leader{advice}",
                shard.shard_index
            )));
        }
    }
    Ok(())
}

/// A replica on this node, and the epoch of its pending override.
type OverriddenShard = (Arc<ShardReplica>, u64);

/// Runs until it is dropped.
pub async fn run_override_recovery(cluster: ClusterNode, router: Client) {
    let recover = async |(uuid, shards): (String, Vec<OverriddenShard>)| {
        if let Err(error) = Box::pin(recover_shards(&cluster, &router, &uuid, &shards)).await {
            tracing::warn!(uuid, %error, "the recovery after force-rejoin is deferred");
        }
    };
    let check = async |(uuid, shards): (String, Vec<OverriddenShard>)| {
        if let Err(error) = Box::pin(check_tenants(&cluster, &router, &uuid, &shards)).await {
            tracing::warn!(uuid, %error, "the comparison of layouts after force-rejoin is deferred");
        }
    };
    loop {
        let recoveries = group_overridden_shards(list_led_shards(&cluster), |shard, _| {
            get_format_version(shard) >= CLUSTER_VERSION_3
        });
        let checks = group_overridden_shards(cluster.list_replicas(), needs_tenant_check);
        tokio::join!(
            join_all(recoveries.into_iter().map(recover)),
            join_all(checks.into_iter().map(check))
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Groups the `shards` with pending overrides by collection UUID. `is_selected` gets the epoch.
fn group_overridden_shards(
    shards: Vec<Arc<ShardReplica>>,
    is_selected: impl Fn(&ShardReplica, u64) -> bool,
) -> BTreeMap<String, Vec<OverriddenShard>> {
    let mut collections = BTreeMap::<_, Vec<_>>::new();
    for shard in shards {
        if let Some(epoch) =
            find_pending_override(&shard).filter(|&epoch| is_selected(&shard, epoch))
        {
            let uuid = shard.collection.uuid.clone();
            collections.entry(uuid).or_default().push((shard, epoch));
        }
    }
    collections
}

fn needs_tenant_check(shard: &ShardReplica, epoch: u64) -> bool {
    get_format_version(shard) == CLUSTER_VERSION_2
        && (shard.machine.outdated_tenants.lock().as_ref()).is_none_or(|outdated| {
            outdated.override_epoch != epoch
                || (!outdated.names.is_empty()
                    && outdated.check_time.elapsed() >= OUTDATED_TENANT_CHECK_INTERVAL)
        })
}

/// Returns the specification and the current shard count of the collection of `shard`.
fn describe_collection<'a>(
    cluster: &ClusterNode,
    shard: &'a ShardReplica,
) -> Result<(&'a CollectionSpec, u32)> {
    let topology = cluster.get_topology()?;
    let collection =
        (topology.collections.iter()).find(|known| known.uuid == shard.collection.uuid);
    let shard_count = require_field("collection", collection)?.shards.len() as u32;
    Ok((
        require_field("spec", shard.collection.spec.as_ref())?,
        shard_count,
    ))
}

/// Sets the [`OutdatedTenants`] of the `shards` of one collection.
async fn check_tenants(
    cluster: &ClusterNode,
    router: &Client,
    uuid: &str,
    shards: &[OverriddenShard],
) -> Result<()> {
    let (spec, shard_count) = describe_collection(cluster, &shards[0].0)?;
    let mut placements = Vec::new();
    if shard_count > 1 {
        let caller = ShardCaller::new(router, &spec.name, uuid, "").await?;
        placements = read_placements(&caller, shard_count, Vec::new()).await?;
    }
    for (shard, epoch) in shards {
        let names = list_outdated_tenants(&placements, spec.shard_count.max(1), shard.shard_index);
        *shard.machine.outdated_tenants.lock() = Some(OutdatedTenants {
            override_epoch: *epoch,
            names,
            check_time: Instant::now(),
        });
    }
    Ok(())
}

/// The `shards` of one collection share the reads of the placements, which follow all their overrides.
async fn recover_shards(
    cluster: &ClusterNode,
    router: &Client,
    uuid: &str,
    shards: &[OverriddenShard],
) -> Result<()> {
    let (spec, shard_count) = describe_collection(cluster, &shards[0].0)?;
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

//! Recovers a shard whose log `force-rejoin` may have shortened.
//!
//! The shard refuses requests until its leader has invalidated the routers' cached layouts, has
//! repeated the changes to all tenants that it has lost, has released or
//! [quarantined](super::quarantine) each tenant whose shards may disagree, and has committed an entry
//! that skips the item versions of the lost entries.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftvec_api::{
    CLUSTER_VERSION_3, CLUSTER_VERSION_4, Error, Result, require_field, shard_command,
};
use raftvec_client::Client;
use raftvec_cluster::{ReplicaScan, ShardMachine as _};

use super::quarantine::Quarantine;
use super::{POLL_INTERVAL, wait_for_move};
use crate::proposals::{get_format_version, list_led_shards, propose_command};
use crate::{ClusterNode, ShardReplica};

/// Delays are random up to a limit that doubles to this, since concurrent comparisons fail each other.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);
/// A leader takes over a comparison whose fence it has seen for this long.
const ABANDONED_FENCE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the epoch of an override from which the shard has yet to recover.
pub fn find_pending_override(shard: &ShardReplica) -> Option<u64> {
    let epoch = shard.replica.get_override_epoch();
    shard.machine.is_override_pending(epoch).then_some(epoch)
}

/// Waits briefly for a pending override to end, and fails with `UNAVAILABLE` if it does not.
pub async fn wait_for_override_recovery(shard: &ShardReplica) -> Result<()> {
    let is_pending = || find_pending_override(shard).is_some();
    if is_pending() {
        wait_for_move(is_pending).await;
        if is_pending() {
            let advice = match get_format_version(shard) {
                ..CLUSTER_VERSION_4 => {
                    "; if they differ it needs cluster version 4, so upgrade or stop the older \
                     nodes, and repeat force-rejoin"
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

/// Runs until it is dropped.
pub async fn run_override_recovery(cluster: ClusterNode, router: Client) {
    tokio::join!(
        recover_overridden_shards(&cluster, &router),
        finish_abandoned_comparisons(&cluster, &router)
    );
}

async fn recover_overridden_shards(cluster: &ClusterNode, router: &Client) {
    let (mut max_delay, mut scan) = (POLL_INTERVAL, ReplicaScan::new(cluster));
    let is_pending = |shard: &Arc<ShardReplica>| {
        find_pending_override(shard).is_some() && get_format_version(shard) >= CLUSTER_VERSION_3
    };
    loop {
        let mut shards = scan.list_led_shards();
        // The shards of a collection recover together.
        if max_delay > POLL_INTERVAL || shards.iter().any(is_pending) {
            shards = list_led_shards(cluster);
        }
        shards.retain(is_pending);
        max_delay = match recover_collections(cluster, router, shards).await {
            true => POLL_INTERVAL,
            false => (2 * max_delay).min(MAX_RETRY_DELAY),
        };
        tokio::time::sleep(rand::random_range(POLL_INTERVAL..=max_delay)).await;
    }
}

async fn finish_abandoned_comparisons(cluster: &ClusterNode, router: &Client) {
    let mut earlier_fence_ids = HashSet::new();
    loop {
        tokio::time::sleep(ABANDONED_FENCE_INTERVAL.mul_f64(rand::random_range(1.0..1.5))).await;
        let (mut shards, mut fence_ids) = (list_led_shards(cluster), HashSet::new());
        shards.retain(|shard| {
            let own_ids = shard.machine.shard.list_running_fence_ids();
            fence_ids.extend(own_ids.iter().copied());
            own_ids.iter().any(|id| earlier_fence_ids.contains(id))
        });
        earlier_fence_ids = fence_ids;
        recover_collections(cluster, router, shards).await;
    }
}

/// Returns whether all `shards` have recovered.
async fn recover_collections(
    cluster: &ClusterNode,
    router: &Client,
    shards: Vec<Arc<ShardReplica>>,
) -> bool {
    let mut collections = BTreeMap::<_, Vec<_>>::new();
    for shard in shards {
        let uuid = shard.collection.uuid.clone();
        collections.entry(uuid).or_default().push(shard);
    }
    let recover = async |(uuid, shards): (String, Vec<Arc<ShardReplica>>)| {
        let result = Box::pin(recover_shards(cluster, router, &uuid, &shards)).await;
        result.inspect_err(
            |error| tracing::warn!(uuid, %error, "the recovery after force-rejoin is deferred"),
        )
    };
    let results = join_all(collections.into_iter().map(recover)).await;
    results.iter().all(Result::is_ok)
}

/// The `shards` of one collection share the reads of the placements, which follow all their overrides.
async fn recover_shards(
    cluster: &ClusterNode,
    router: &Client,
    uuid: &str,
    shards: &[Arc<ShardReplica>],
) -> Result<()> {
    let overrides = shards
        .iter()
        .filter_map(|shard| Some((shard, find_pending_override(shard)?)));
    let overrides = Vec::from_iter(overrides);
    let topology = cluster.get_topology()?;
    let collection = topology.collections.iter().find(|known| known.uuid == uuid);
    let collection = require_field("collection", collection)?;
    let quarantine = Quarantine::open(router, collection).await?;
    let indexes = BTreeSet::from_iter(overrides.iter().map(|(shard, _)| shard.shard_index));
    let list_suspect_tenants = async || {
        let names = quarantine.list_suspect_tenants(&indexes).await?;
        match names
            .first()
            .filter(|_| get_format_version(&shards[0]) < CLUSTER_VERSION_4)
        {
            Some(name) => Err(Error::failed_precondition(format!(
                "the shards of tenant {name:?} differ, and a quarantine needs cluster version 4"
            ))),
            None => Ok(names),
        }
    };
    if let Some(epoch) = overrides.iter().map(|&(_, epoch)| epoch).max() {
        // A round that cannot finish then adds no log entry.
        list_suspect_tenants().await?;
        quarantine.recover_schemas().await?;
        // Until the epoch rises, routers can write under a lost declaration.
        quarantine.raise_layout_epoch(epoch).await?;
    }
    quarantine
        .compare_tenants(&list_suspect_tenants().await?)
        .await?;
    let proposals = Vec::from_iter(overrides.iter().map(|&(shard, epoch)| {
        propose_command(shard, shard_command::Kind::FinishOverrideEpoch(epoch))
    }));
    (join_all(proposals).await.into_iter()).try_for_each(|result| result.map(drop))
}

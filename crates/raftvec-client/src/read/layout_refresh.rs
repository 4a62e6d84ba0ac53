//! Learns a tenant's layout for requests that are restricted to one node.
//!
//! A router learns a layout from the refusal of a shard of an earlier one. Such a request never gets
//! that refusal if its node is not that shard's leader, or has no replica of it.

use std::time::Duration;

use raftvec_api::{Error, ErrorCode};
use tokio::time::Instant;

use crate::read::find_existing_ids;
use crate::routing::Route;

const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks any replica for the layout if `error` says that `node_id` was the wrong node. The refusal
/// does not wait for the answer.
pub(crate) fn refresh_layout_in_background(route: &Route<'_>, node_id: u64, error: &Error) {
    let lacks_replica = |&shard_index: &u32| {
        route.get_shard(shard_index).is_ok_and(|shard| {
            (shard.replicas.load().iter()).all(|replica| replica.get_node_id() != node_id)
        })
    };
    let is_wrong_node =
        error.code() == ErrorCode::NotLeader || route.shard_indexes.iter().any(lacks_replica);
    if !is_wrong_node || route.check_tenant(false).is_err() {
        return;
    }
    let (topology, collection) = (route.topology.clone(), route.collection.clone());
    let Ok(permit) = collection
        .layout_refresh_permits
        .clone()
        .try_acquire_owned()
    else {
        return;
    };
    let tenant = route.tenant.to_owned();
    tokio::spawn(async move {
        let route = Route::new(
            &topology,
            collection,
            &tenant,
            Instant::now() + REFRESH_TIMEOUT,
        );
        if let Err(error) = find_existing_ids(&route, Vec::new()).await {
            // Any error but `STALE_LAYOUT` leaves the cached layout in use.
            let _ = route.correct_layout(&error);
        }
        drop(permit);
    });
}

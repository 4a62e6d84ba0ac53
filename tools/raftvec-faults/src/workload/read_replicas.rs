//! Adds and removes read replicas. The readers of each node then reach them.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::ConfigurePlacementRequest;
use raftvec_client::Client;

use super::VOTER_COUNT;
use super::context::Context;
use crate::health::wait_until_healthy;

const MAX_READ_REPLICA_COUNT: u32 = 2;
/// Both durations begin once the cluster is healthy.
const LIFETIME: Duration = Duration::from_secs(12);
const ABSENCE: Duration = Duration::from_millis(1_500);

pub async fn cycle_read_replicas(context: Arc<Context>, client: Client) {
    let spare_node_count = (context.nodes.len() as u32).saturating_sub(VOTER_COUNT);
    let phases = [
        (spare_node_count.min(MAX_READ_REPLICA_COUNT), LIFETIME),
        (0, ABSENCE),
    ];
    for (count, duration) in phases.into_iter().cycle() {
        let request = ConfigurePlacementRequest {
            collection: context.collection_name.clone(),
            min_read_replicas: Some(count),
            ..ConfigurePlacementRequest::default()
        };
        // The catalog may have no leader, and a draining node does not count as spare.
        let result = client.configure_placement(request).await;
        context
            .recorder
            .record_note(format!("min_read_replicas={count}: {result:?}"));
        // Otherwise, on a slow machine, some replica would always be moving.
        _ = context
            .stop
            .run_until_cancelled(wait_until_healthy(&client))
            .await;
        if !context
            .sleep_unless_stopped(result.map_or(ABSENCE, |()| duration))
            .await
        {
            return;
        }
    }
}

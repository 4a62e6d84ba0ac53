//! Lets a node finish bulk edits that have committed although they exceed its memory.
//!
//! Release 0.2.0 admits such edits, and so does a leader while a voter is down. They cannot be
//! undone, so above the growth limit their steps slow down, and saved payloads leave memory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use raftvec_resources::get_memory_budget;

use crate::ShardReplica;

/// The longest wait of a leader before one step. The edit blocks its tenant's deletes, so it must end.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn is_above_growth_limit() -> bool {
    get_memory_budget().get_status().get_available_bytes() == 0
}

/// Delays the next step of `tenant`'s bulk write, if that is an edit and a voter is above its growth
/// limit.
pub async fn wait_for_step_memory(shard: &ShardReplica, tenant: &str) {
    let deadline = Instant::now() + STEP_TIMEOUT;
    while (is_above_growth_limit() || shard.replica.get_follower_memory_bytes() == 0)
        && shard
            .machine
            .shard
            .list_bulk_edits()
            .iter()
            .any(|(name, _)| name == tenant)
        && Instant::now() < deadline
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Drops saved payloads from memory while one of `shards` has a bulk edit above the growth limit.
pub fn evict_payloads_for_edits(shards: &[Arc<ShardReplica>]) {
    let has_edit = || {
        shards
            .iter()
            .any(|shard| !shard.machine.shard.list_bulk_edits().is_empty())
    };
    if !is_above_growth_limit() || !has_edit() {
        return;
    }
    for shard in shards.iter().take_while(|_| is_above_growth_limit()) {
        if let Some(repository) = shard.replica.get_repository() {
            shard.machine.shard.force_payload_eviction(&repository);
            shard.replica.request_snapshot();
        }
    }
}

//! Lets a node finish bulk edits that have committed although they exceed its memory.
//!
//! Release 0.2.0 admits such edits, and so does a leader while a voter is down. They cannot be
//! undone, so above the growth limit their steps slow down, and saved payloads leave memory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::ApplyError;
use raftvec_resources::get_memory_budget;
use raftvec_store::Shard;

use crate::ShardReplica;

/// The longest wait of a leader before one step. The edit blocks its tenant's deletes, so it must end.
const STEP_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest wait of a replica during one batch of entries.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The steps that a replica applies between two checks of its memory. Each adds about 2 MiB.
const MAX_UNCHECKED_STEP_COUNT: usize = 4;

/// A replica cannot save a snapshot while it applies a batch. With one replay at a time, the others'
/// payloads can leave memory.
static REPLAY_LOCK: Mutex<()> = Mutex::new(());

fn is_above_growth_limit() -> bool {
    get_memory_budget().get_status().get_available_bytes() == 0
}

fn is_bulk_step((_, command): &(u64, Option<Bytes>)) -> bool {
    #[derive(Message)]
    struct CommandOutline {
        #[prost(bytes = "bytes", optional, tag = "21")]
        continue_bulk_write: Option<Bytes>,
    }
    let outline = command
        .clone()
        .and_then(|command| CommandOutline::decode(command).ok());
    outline.is_some_and(|outline| outline.continue_bulk_write.is_some())
}

/// Like [`Shard::apply`]. A step is an entry of a few bytes, so the size of a batch does not bound
/// the memory that it adds.
pub fn apply_entries(
    shard: &Shard,
    entries: &[(u64, Option<Bytes>)],
) -> Result<Vec<Bytes>, ApplyError> {
    let mut step_count = 0;
    let mut parts = entries.split_inclusive(|entry| {
        is_bulk_step(entry) && {
            step_count += 1;
            step_count % MAX_UNCHECKED_STEP_COUNT == 0
        }
    });
    let mut results = shard.apply(parts.next().unwrap_or_default())?;
    let mut replay = None;
    for part in parts {
        if !shard.list_bulk_edits().is_empty() {
            let (_, deadline) =
                replay.get_or_insert_with(|| (REPLAY_LOCK.lock(), Instant::now() + REPLAY_TIMEOUT));
            while get_memory_budget().get_status().get_loadable_bytes() == 0
                && Instant::now() < *deadline
            {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        results.extend(shard.apply(part)?);
    }
    Ok(results)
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

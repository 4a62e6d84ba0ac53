//! Obtains snapshots of all shards that are their states at one instant.
//!
//! A round asks one replica of each shard to capture a state with every committed entry. If two
//! successive rounds return the same log indexes, each was its shard's commit index at the instant
//! between the rounds. Pausing the writes makes that likely, but the proof does not depend on it.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::future::{join_all, try_join_all};
use jiff::Timestamp;
use raftvec_mutation::{Mutation, is_enabled};
use tokio::time::{Instant, sleep};

use crate::replica::{CaptureCall, PinnedSnapshot, RemoteReplica};

/// After this long, no further round starts during one pause. The nodes end a pause after 1 s.
const PAUSE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_PAUSE_COUNT: usize = 20;
/// Lets the delayed writes drain before the next pause.
const PAUSE_INTERVAL: Duration = Duration::from_secs(1);

/// An error, and the shard whose next replica may avoid it.
pub(crate) struct ShardFailure {
    pub shard_index: usize,
    pub error: anyhow::Error,
}

pub(crate) type ShardResult<T> = Result<T, ShardFailure>;

/// Attributes an error to a shard.
pub(crate) fn name_shard<T>(shard_index: usize, result: Result<T>) -> ShardResult<T> {
    result.map_err(|error| ShardFailure { shard_index, error })
}

/// Returns a snapshot from each of `sources`, which has one replica of each shard, and a time just
/// after their instant. `replicas` has every replica, since any may lead its shard.
pub(crate) async fn capture_shards(
    sources: &[&RemoteReplica],
    replicas: &[&RemoteReplica],
) -> ShardResult<(Vec<PinnedSnapshot>, Timestamp)> {
    let mut calls = Vec::new();
    // Concurrent backups reserve in the same order, so they cannot deadlock.
    for (shard_index, source) in sources.iter().enumerate() {
        calls.push(name_shard(shard_index, source.reserve_snapshot().await)?);
    }
    if is_enabled(Mutation::CaptureShardsSeparately) {
        let mut snapshots = Vec::new();
        for (shard_index, mut call) in calls.into_iter().enumerate() {
            name_shard(shard_index, call.capture_state().await)?;
            snapshots.push(name_shard(shard_index, call.save_capture().await)?);
            // This stands for the time that a shard's copy takes.
            sleep(PAUSE_TIMEOUT).await;
        }
        return Ok((snapshots, Timestamp::now()));
    }
    capture_one_instant(&mut calls, replicas).await?;
    let time = Timestamp::now();
    let saves = calls.into_iter().enumerate();
    let saves = saves.map(async |(index, call)| name_shard(index, call.save_capture().await));
    Ok((try_join_all(saves).await?, time))
}

async fn capture_one_instant(
    calls: &mut [CaptureCall],
    replicas: &[&RemoteReplica],
) -> ShardResult<()> {
    let mut pause_count = 0;
    loop {
        // Before the pause, this lets the replicas catch up and finds those that cannot.
        let mut log_indexes = run_round(calls).await?;
        if calls.len() == 1 {
            return Ok(());
        }
        let pause_writes = async {
            let _pauses = join_all(replicas.iter().map(|replica| replica.pause_writes())).await;
            std::future::pending().await
        };
        let changed_shard_index = tokio::select! {
            biased;
            never = pause_writes => never,
            result = repeat_rounds(calls, &mut log_indexes) => result?,
        };
        let Some(shard_index) = changed_shard_index else {
            return Ok(());
        };
        pause_count += 1;
        if pause_count == MAX_PAUSE_COUNT {
            let error = anyhow!("the shard committed entries during each of {pause_count} pauses");
            return Err(ShardFailure { shard_index, error });
        }
        sleep(PAUSE_INTERVAL).await;
    }
}

/// Runs rounds until one repeats `log_indexes`. After the timeout, returns a shard that changed.
async fn repeat_rounds(
    calls: &mut [CaptureCall],
    log_indexes: &mut Vec<u64>,
) -> ShardResult<Option<usize>> {
    let start = Instant::now();
    loop {
        let previous_indexes = std::mem::replace(log_indexes, run_round(calls).await?);
        let mut pairs = previous_indexes.iter().zip(&*log_indexes);
        let changed_shard_index = pairs.position(|(previous, current)| previous != current);
        if changed_shard_index.is_none() || start.elapsed() > PAUSE_TIMEOUT {
            return Ok(changed_shard_index);
        }
    }
}

async fn run_round(calls: &mut [CaptureCall]) -> ShardResult<Vec<u64>> {
    let calls = calls.iter_mut().enumerate();
    try_join_all(calls.map(async |(index, call)| name_shard(index, call.capture_state().await)))
        .await
}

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

/// Returns the current time.
pub(crate) type Clock<'a> = dyn Fn() -> Result<Timestamp> + 'a;

/// Returns a snapshot from each of `sources`, which has one replica of each shard. `replicas` has
/// every replica, since any may lead its shard.
///
/// With `clock`, the returned time is a whole millisecond at which the shards had those states, so
/// it is both a lower and an upper bound (journal 3405). Otherwise it is just after their instant.
pub(crate) async fn capture_shards(
    sources: &[&RemoteReplica],
    replicas: &[&RemoteReplica],
    clock: Option<&Clock<'_>>,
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
    let time = capture_one_instant(&mut calls, replicas, clock).await?;
    let saves = calls.into_iter().enumerate();
    let saves = saves.map(async |(index, call)| name_shard(index, call.save_capture().await));
    Ok((try_join_all(saves).await?, time))
}

async fn capture_one_instant(
    calls: &mut [CaptureCall],
    replicas: &[&RemoteReplica],
    clock: Option<&Clock<'_>>,
) -> ShardResult<Timestamp> {
    let mut pause_count = 0;
    loop {
        // Before the pause, this lets the replicas catch up and finds those that cannot.
        let log_indexes = run_round(calls).await?;
        if calls.len() == 1 && clock.is_none() {
            return Ok(Timestamp::now());
        }
        let pause_writes = async {
            let _pauses = join_all(replicas.iter().map(|replica| replica.pause_writes())).await;
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            never = pause_writes => never,
            result = repeat_rounds(calls, log_indexes, clock) => result?,
        };
        let shard_index = match outcome {
            RoundsOutcome::Unchanged(time) => return Ok(time),
            RoundsOutcome::Changed { shard_index } => shard_index,
        };
        pause_count += 1;
        if pause_count == MAX_PAUSE_COUNT {
            let error = anyhow!("the shard committed entries during each of {pause_count} pauses");
            return Err(ShardFailure { shard_index, error });
        }
        sleep(PAUSE_INTERVAL).await;
    }
}

enum RoundsOutcome {
    Unchanged(Timestamp),
    Changed { shard_index: usize },
}

/// Runs rounds until one repeats `log_indexes`, or a shard changes after the timeout. With `clock`,
/// a millisecond must begin between the first round that had those indexes and the last.
async fn repeat_rounds(
    calls: &mut [CaptureCall],
    mut log_indexes: Vec<u64>,
    clock: Option<&Clock<'_>>,
) -> ShardResult<RoundsOutcome> {
    let start = Instant::now();
    let mut unchanged_since = start;
    loop {
        let unchanged_duration = unchanged_since.elapsed();
        let time = name_shard(0, clock.map_or(Ok(Timestamp::now()), |get_time| get_time()))?;
        let fraction = Duration::from_nanos(time.subsec_nanosecond() as u64 % 1_000_000);
        let previous_indexes = std::mem::replace(&mut log_indexes, run_round(calls).await?);
        let mut pairs = previous_indexes.iter().zip(&log_indexes);
        match pairs.position(|(previous, current)| previous != current) {
            None if clock.is_some() && unchanged_duration < fraction => {}
            None => return Ok(RoundsOutcome::Unchanged(time - fraction)),
            Some(shard_index) if start.elapsed() > PAUSE_TIMEOUT => {
                return Ok(RoundsOutcome::Changed { shard_index });
            }
            Some(_) => unchanged_since = Instant::now(),
        }
    }
}

async fn run_round(calls: &mut [CaptureCall]) -> ShardResult<Vec<u64>> {
    let calls = calls.iter_mut().enumerate();
    try_join_all(calls.map(async |(index, call)| name_shard(index, call.capture_state().await)))
        .await
}

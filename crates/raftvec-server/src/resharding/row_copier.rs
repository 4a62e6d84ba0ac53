//! Makes the hidden partitions of a move equal to its sources, by copying differences.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::sharding::get_item_shard;
use raftvec_api::{
    Error, ErrorCode, ExportedRows, ItemId, MoveStep, PartitionState, Result, RowImport, move_step,
};
use raftvec_resharding::Coordinator;
use tokio::time::Instant;

use super::STEP_TIMEOUT;
use super::shards::MoveShards;

/// Rows in one request, unless their size ends it earlier.
const BATCH_ROW_COUNT: usize = 2_048;
/// Batches of one source that are being read or written at a time: two for each target, since each
/// target gets only its part of a batch.
const BATCH_COUNT_PER_TARGET: usize = 2;
const MAX_CONCURRENT_BATCH_COUNT: usize = 8;
const CONCURRENT_SOURCE_COUNT: usize = 2;
/// The tenant is frozen after a round with at most this many changed rows.
const MAX_FINAL_ROW_COUNT: usize = 1_000;
/// It is also frozen after a round that has more than this share of the previous round's rows. Further
/// rounds would not shorten the freeze, and each row that is written meanwhile is stored twice.
const MAX_SHRINKING_RATIO: f64 = 0.75;
/// Applies while the tenant is not frozen. It covers an election, and a target's link backlog.
const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);

type States = Vec<(u32, PartitionState)>;

/// The rows of one source that the targets have.
#[derive(Default)]
struct CopiedRows {
    /// 0 until the source has had rows.
    tenant_id: u32,
    /// In ascending order of row keys.
    rows: Vec<(u64, ItemId)>,
}

/// The state of one attempt. After an error it no longer describes the targets.
#[derive(Default)]
pub struct RowCopier {
    sources: BTreeMap<u32, CopiedRows>,
}

struct Round<'a> {
    shards: &'a dyn MoveShards,
    coordinator: &'a Coordinator,
    is_final: bool,
    /// Whether an earlier round has copied the rows that the tenant had at the start.
    is_catch_up: bool,
    /// The response of each target with the greatest position.
    states: parking_lot::Mutex<BTreeMap<u32, PartitionState>>,
}

impl RowCopier {
    /// Returns the last response of each target that it changed.
    pub async fn copy_rows(
        &mut self,
        shards: &dyn MoveShards,
        coordinator: &Coordinator,
        is_final: bool,
    ) -> Result<States> {
        for source in coordinator.list_sources() {
            self.sources.entry(source).or_default();
        }
        let mut round = Round {
            shards,
            coordinator,
            is_final,
            is_catch_up: false,
            states: Default::default(),
        };
        if !is_final {
            let sources = self.sources.keys();
            try_join_all(sources.map(|&source| round.check_generations(source))).await?;
        }
        let source_count = if is_final {
            self.sources.len()
        } else {
            CONCURRENT_SOURCE_COUNT
        };
        let mut previous_count = usize::MAX;
        loop {
            let start_time = Instant::now();
            let copies = Vec::from_iter(
                (self.sources.iter_mut())
                    .map(|(&source, copied)| round.copy_difference(source, copied)),
            );
            let counts: Vec<_> = stream::iter(copies)
                .buffer_unordered(source_count)
                .try_collect()
                .await?;
            let row_count: usize = counts.iter().sum();
            if row_count > MAX_FINAL_ROW_COUNT {
                let (tenant, duration) = (&coordinator.get_move().tenant, start_time.elapsed());
                tracing::info!(
                    ?tenant,
                    row_count,
                    ?duration,
                    is_final,
                    "a round of a move ended"
                );
            }
            let is_shrinking = row_count as f64 <= MAX_SHRINKING_RATIO * previous_count as f64;
            if is_final || row_count <= MAX_FINAL_ROW_COUNT || !is_shrinking {
                break;
            }
            // The first round is slower for each row, so only the later ones compare.
            if std::mem::replace(&mut round.is_catch_up, true) {
                previous_count = row_count;
            }
        }
        Ok(round.states.into_inner().into_iter().collect())
    }
}

impl Round<'_> {
    async fn check_generations(&self, source: u32) -> Result<()> {
        let description =
            self.retry_overload(|timeout| self.shards.describe_shard(source, timeout));
        (self.coordinator).check_source_generations(source, &description.await?)
    }

    /// Returns the number of rows that were deleted or copied.
    async fn copy_difference(&self, source: u32, copied: &mut CopiedRows) -> Result<usize> {
        let listing = self.export_rows(source, &[]).await?;
        if ![0, listing.tenant_id].contains(&copied.tenant_id) {
            // Aborting purges the copies of its items at once.
            return Err(Error::failed_precondition(
                "the tenant was deleted during the attempt",
            ));
        }
        copied.tenant_id = listing.tenant_id;
        let (deleted_ids, new_keys) = remove_absent_rows(&mut copied.rows, listing.iter_row_keys());
        // A replaced item is in both lists, so the deletions come first.
        for ids in deleted_ids.chunks(BATCH_ROW_COUNT) {
            self.import_rows(ids.to_vec(), Vec::new()).await?;
        }
        let batches = Vec::from_iter(
            new_keys
                .chunks(BATCH_ROW_COUNT)
                .map(|keys| self.copy_batch(source, keys)),
        );
        let batch_count = BATCH_COUNT_PER_TARGET * self.coordinator.list_targets().len();
        let mut batches = stream::iter(batches)
            .buffer_unordered(batch_count.clamp(1, MAX_CONCURRENT_BATCH_COUNT));
        while let Some(rows) = batches.try_next().await? {
            copied.rows.extend(rows);
        }
        copied.rows.sort_by_key(|(key, _)| *key);
        Ok(deleted_ids.len() + new_keys.len())
    }

    async fn copy_batch(&self, source: u32, mut keys: &[u64]) -> Result<Vec<(u64, ItemId)>> {
        let mut rows = Vec::with_capacity(keys.len());
        while !keys.is_empty() {
            let items = self.export_rows(source, keys).await?.items;
            let ids = std::iter::zip(keys, &items)
                .filter_map(|(&key, item)| Some((key, item.id.clone()?)));
            rows.extend(ids);
            keys = &keys[items.len().clamp(1, keys.len())..];
            self.import_rows(Vec::new(), items).await?;
        }
        Ok(rows)
    }

    async fn export_rows(&self, source: u32, row_keys: &[u64]) -> Result<ExportedRows> {
        self.retry_overload(|timeout| self.shards.export_rows(source, row_keys, timeout))
            .await
    }

    async fn import_rows(
        &self,
        deleted_ids: Vec<ItemId>,
        items: Vec<raftvec_api::Item>,
    ) -> Result<()> {
        let tenant_move = self.coordinator.get_move();
        let get_target = |id: &ItemId| get_item_shard(id, &tenant_move.target_shard_indexes);
        let mut imports = BTreeMap::<u32, RowImport>::new();
        for id in deleted_ids {
            imports
                .entry(get_target(&id))
                .or_default()
                .deleted_ids
                .push(id);
        }
        for item in items {
            if let Some(target) = item.id.as_ref().map(get_target) {
                imports.entry(target).or_default().items.push(item);
            }
        }
        let calls = imports.into_iter().map(|(target, import)| async move {
            let step = MoveStep {
                layout_version: tenant_move.layout_version,
                kind: Some(move_step::Kind::Import(RowImport {
                    is_final: self.is_final,
                    is_catch_up: self.is_catch_up,
                    ..import
                })),
            };
            self.retry_overload(|timeout| self.shards.send_step(target, step.clone(), timeout))
                .await
        });
        for (target, state) in try_join_all(calls).await? {
            let mut states = self.states.lock();
            let known = states.entry(target).or_default();
            if known.positions.get(&target) < state.positions.get(&target) {
                *known = state;
            }
        }
        Ok(())
    }

    async fn retry_overload<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn(Duration) -> F,
    ) -> Result<T> {
        let timeout = if self.is_final {
            STEP_TIMEOUT
        } else {
            COPY_TIMEOUT
        };
        retry_overload(timeout, call).await
    }
}

/// A refusal had no effect, so the call can be repeated as a new one.
async fn retry_overload<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    call: impl Fn(Duration) -> F,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match call(deadline - Instant::now()).await {
            Err(error) if error.code() == ErrorCode::Overloaded && Instant::now() < deadline => {
                tokio::time::sleep(OVERLOAD_DELAY).await;
            }
            result => return result,
        }
    }
}

/// Removes the `rows` whose keys a listing lacks. Returns their ids, and the keys that `rows` lacks.
fn remove_absent_rows(
    rows: &mut Vec<(u64, ItemId)>,
    keys: impl Iterator<Item = u64>,
) -> (Vec<ItemId>, Vec<u64>) {
    let (mut keys, mut new_keys) = (keys.peekable(), Vec::new());
    let absent_rows = rows.extract_if(.., |(row_key, _)| {
        new_keys.extend(std::iter::from_fn(|| keys.next_if(|key| key < row_key)));
        keys.next_if_eq(row_key).is_none()
    });
    let deleted_ids = absent_rows.map(|(_, id)| id).collect();
    new_keys.extend(keys);
    (deleted_ids, new_keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn difference_has_the_absent_ids_and_the_new_keys() {
        let mut rows = Vec::from_iter([2, 5, 7, 9].map(|key| (key, ItemId::from(key * 10))));
        let difference = remove_absent_rows(&mut rows, [1, 5, 6, 9, 12].into_iter());
        assert_eq!(difference, (vec![20.into(), 70.into()], vec![1, 6, 12]));
        assert_eq!(rows, [(5, 50.into()), (9, 90.into())]);
    }
}

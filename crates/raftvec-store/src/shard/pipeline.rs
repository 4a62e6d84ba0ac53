//! Applies batches of entries, on several threads if they are large, and publishes their views.

use bytes::Bytes;
use parking_lot::RwLockWriteGuard;
use raftvec_api::{ApplyError, ApplyErrorKind, GenerationSpec};
use raftvec_index::Placement;

use super::Shard;
use super::apply_memory::ViewBudget;
use crate::apply::{DecodedEntry, State, decode_entries};
use crate::worker::Worker;

/// A view is published at least this often, which bounds the wait of a get.
const MAX_ENTRIES_PER_VIEW: usize = 1024;
/// Entries pass between the threads of the pipeline in groups, which amortizes waking them.
const ENTRIES_PER_GROUP: usize = 32;
/// Quantizing a vector and touching its slot takes longer than applying its row.
const INDEXER_COUNT: usize = 2;
/// A smaller batch applies in about the time that it takes to start the threads.
const MIN_PIPELINED_BYTES: usize = 256 << 10;
/// Freeing this much memory takes a few milliseconds.
const MIN_DEFERRED_DROP_BYTES: usize = 64 << 20;

type Group = Vec<Result<DecodedEntry, ApplyError>>;

impl Shard {
    /// Applies consecutive entries, each a log index and an encoded `ShardCommand`, or `None` for
    /// an entry of Raft itself.
    ///
    /// Returns an encoded `ShardCommandResult` for each command, and no bytes for the others.
    pub fn apply(&self, entries: &[(u64, Option<Bytes>)]) -> Result<Vec<Bytes>, ApplyError> {
        self.apply_with_repository(entries, None)
    }

    /// Like [`Self::apply`]. Payloads that belong on disk and do not fit in memory go to `repository`.
    pub fn apply_with_repository(
        &self,
        entries: &[(u64, Option<Bytes>)],
        repository: Option<&raftvec_snapshot::Repository>,
    ) -> Result<Vec<Bytes>, ApplyError> {
        let commands = entries.iter().flat_map(|(_, command)| command);
        let is_pipelined = entries.len() > ENTRIES_PER_GROUP
            && commands.map(Bytes::len).sum::<usize>() >= MIN_PIPELINED_BYTES;
        let generations = if is_pipelined {
            self.list_generation_specs()
        } else {
            Vec::new()
        };
        // A replay ends sooner if the index threads route its rows afterwards.
        let placement = match is_pipelined {
            true => Placement::Deferred,
            false => Placement::Nearest,
        };
        let results = std::thread::scope(|scope| {
            let decoder = Worker::new(scope, "apply-decoder", is_pipelined);
            let indexers =
                std::array::from_fn(|_| Worker::new(scope, "apply-indexer", is_pipelined));
            let mut groups = decoder.map_ahead(entries.chunks(ENTRIES_PER_GROUP), |group| {
                decode_entries(group, &generations)
            });
            let (mut results, mut remainder) = (Vec::with_capacity(entries.len()), None);
            while results.len() < entries.len() {
                let view_groups = (remainder.take().into_iter().chain(&mut groups))
                    .take(MAX_ENTRIES_PER_VIEW / ENTRIES_PER_GROUP);
                let budget = self.acquire_view_budget();
                remainder =
                    self.apply_groups(view_groups, &indexers, placement, &budget, &mut results)?;
                self.release_replaced_data(budget, repository);
            }
            Ok(results)
        });
        // A pipeline leaves these to the next batch or to maintenance, so that it has no serial tail.
        if !is_pipelined {
            self.remove_unreachable_rows();
        }
        raftvec_snapshot::confirm_loaded_files();
        results
    }

    fn list_generation_specs(&self) -> Vec<GenerationSpec> {
        let view = self.published_view.load();
        view.generations
            .iter()
            .map(|generation| generation.metadata.spec.clone())
            .collect()
    }

    /// Applies `groups` until `budget` is spent, publishes one view, and returns the rest of the last group
    /// that it took. Only the calling thread changes the rows, so the pipeline does not affect the result.
    fn apply_groups<'scope>(
        &'scope self,
        groups: impl Iterator<Item = Group>,
        indexers: &[Worker<'scope>; INDEXER_COUNT],
        placement: Placement,
        budget: &ViewBudget,
        results: &mut Vec<Bytes>,
    ) -> Result<Option<Group>, ApplyError> {
        indexers[INDEXER_COUNT - 1].submit_task(|| self.remove_unreachable_rows());
        let mut state = self.state.write();
        let mut outcome = Ok(None);
        for (mut group, indexer) in groups.zip(indexers.iter().cycle()) {
            for index in 0..group.len() {
                match self.apply_decoded_entry(&mut state, &mut group[index]) {
                    Ok(result) => results.push(result),
                    Err(error) => outcome = Err(error),
                }
                if outcome.is_ok() && budget.is_spent(&state.view) {
                    outcome = Ok(Some(group.split_off(index + 1)));
                }
                if !matches!(outcome, Ok(None)) {
                    break;
                }
            }
            let appends = std::mem::take(&mut state.index_appends);
            indexer.submit_task(move || {
                appends.apply_to_indexes(placement);
                drop(group);
            });
            if !matches!(outcome, Ok(None)) {
                break;
            }
        }
        let State { id_map, view, .. } = &mut *state;
        id_map.continue_cleanup(&view.items);
        for indexer in indexers {
            indexer.submit_task(|| ()).wait_for_value();
        }
        self.publish_and_retire_view(&mut state);
        RwLockWriteGuard::unlock_fair(state);
        outcome
    }

    fn apply_decoded_entry(
        &self,
        state: &mut State,
        entry: &mut Result<DecodedEntry, ApplyError>,
    ) -> Result<Bytes, ApplyError> {
        let entry = entry.as_mut().map_err(|error| error.clone())?;
        let previous_version = state.view.format_version;
        let earlier_rows = state.view.count_appended_rows();
        let result = state.apply_entry(entry)?;
        if let Some(request) = entry.get_write() {
            (state.view).purge_discarded_data(request, earlier_rows, &result);
        }
        state.update_purge(Some(entry), previous_version);
        state.view.check_storage().map_err(|reason| ApplyError {
            log_index: entry.log_index,
            kind: ApplyErrorKind::Storage,
            reason,
        })?;
        self.record_digest_if_due(&state.view);
        Ok(result)
    }

    fn remove_unreachable_rows(&self) {
        self.retained_views.release_expired_views();
        let mut queue = self.removal_queue.lock();
        queue.remove_unreachable_rows(&self.published_view.load());
    }

    pub(super) fn publish_and_retire_view(&self, state: &mut State) {
        let mut queue = self.removal_queue.lock();
        let replaced_view = self.publish_view(state);
        queue.retire_view(&replaced_view, std::mem::take(&mut state.index_removals));
        if replaced_view.get_row_bytes() >= state.view.get_row_bytes() + MIN_DEFERRED_DROP_BYTES {
            rayon::spawn(|| drop(replaced_view));
        }
    }
}

//! The public state machine, which publishes the views that the writer produces to readers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::{GenerationSpec, Get, ReadRequest, ReadResponse, Result, Target};
use raftvec_snapshot::{Manifest, Repository};

use crate::apply::{DecodedEntry, State, decode_entries};
use crate::filter::Priority;
use crate::index_removal::RemovalQueue;
use crate::item::{Id, Key};
use crate::rows::Location;
use crate::snapshot::restore_state;
use crate::view::{Scope, View, require_field};
use crate::worker::Worker;
use crate::{CapturedSnapshot, ShardConfig};

/// A digest is kept at each log index that is a multiple of this, so that replicas at different
/// positions have indexes in common.
const DIGEST_INTERVAL: u64 = 256;
const DIGEST_HISTORY_LENGTH: usize = 32;
/// A view is published at least this often, which bounds the wait of a get and the memory that
/// the previous view keeps alive.
const MAX_ENTRIES_PER_VIEW: usize = 1024;
/// Entries pass between the threads of the pipeline in groups, which amortizes waking them.
const ENTRIES_PER_GROUP: usize = 32;
/// Quantizing a vector and touching its slot takes longer than applying its row.
const INDEXER_COUNT: usize = 2;
/// A smaller batch applies in about the time that it takes to start the threads.
const MIN_PIPELINED_BYTES: usize = 256 << 10;
/// Approximate CPU time to link one row into a graph.
const LINK_DURATION: Duration = Duration::from_micros(100);
/// The dimension above which the time to link a row grows in proportion.
const LINK_REFERENCE_DIMENSION: f64 = 128.0;

/// Counters of a [`Shard`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ShardStatistics {
    /// Log index of the last applied entry.
    pub applied_index: u64,
    /// Live items.
    pub item_count: u64,
    /// Tenant records.
    pub tenant_count: u64,
    /// Vectors that wait to be linked into a graph.
    pub unlinked_count: u64,
    /// The lowest recall that calibration measured, if any index is calibrated.
    pub measured_recall: Option<f32>,
    /// Size of the item and vector rows, including dead ones.
    pub row_bytes: u64,
    /// Approximate size of the indexes in memory.
    pub index_bytes: u64,
}

/// One replica's copy of a shard.
///
/// The caller runs [`apply`](Self::apply), [`capture_snapshot`](Self::capture_snapshot),
/// [`restore`](Self::restore) and [`reset`](Self::reset) one at a time. The other methods may run
/// concurrently with them and with each other.
pub struct Shard {
    config: Arc<ShardConfig>,
    // Locks are taken in the order of these fields.
    state: RwLock<State>,
    removal_queue: Mutex<RemovalQueue>,
    digests: Mutex<VecDeque<(u64, u64)>>,
    /// Equal to the view in `state` whenever that is not locked for writing. It is replaced only
    /// while `removal_queue` is locked.
    published_view: ArcSwap<View>,
    client_count: AtomicUsize,
}

impl Shard {
    /// Creates an empty shard. `config.spec` must be valid.
    pub fn new(config: ShardConfig) -> Self {
        let config = Arc::new(config);
        let state = State::new(config.clone());
        Self {
            config,
            published_view: ArcSwap::from_pointee(state.view.clone()),
            state: RwLock::new(state),
            removal_queue: Mutex::default(),
            digests: Mutex::default(),
            client_count: AtomicUsize::new(0),
        }
    }

    /// Applies consecutive entries, each a log index and an encoded `ShardCommand`, or `None` for
    /// an entry of Raft itself.
    ///
    /// Returns an encoded `ShardCommandResult` for each command, and no bytes for the others.
    pub fn apply(&self, entries: &[(u64, Option<Bytes>)]) -> Vec<Bytes> {
        let commands = entries.iter().flat_map(|(_, command)| command);
        let is_pipelined = entries.len() > ENTRIES_PER_GROUP
            && commands.map(Bytes::len).sum::<usize>() >= MIN_PIPELINED_BYTES;
        let generations = if is_pipelined {
            self.list_generation_specs()
        } else {
            Vec::new()
        };
        let results = std::thread::scope(|scope| {
            let decoder = Worker::new(scope, "apply-decoder", is_pipelined);
            let indexers =
                std::array::from_fn(|_| Worker::new(scope, "apply-indexer", is_pipelined));
            let mut groups = decoder.map_ahead(entries.chunks(ENTRIES_PER_GROUP), |group| {
                decode_entries(group, &generations)
            });
            let mut results = Vec::with_capacity(entries.len());
            while results.len() < entries.len() {
                let view_groups = groups
                    .by_ref()
                    .take(MAX_ENTRIES_PER_VIEW / ENTRIES_PER_GROUP);
                self.apply_groups(view_groups, &indexers, &mut results);
            }
            results
        });
        // A pipeline leaves these to the next batch or to maintenance, so that it has no serial tail.
        if !is_pipelined {
            self.remove_unreachable_rows();
        }
        results
    }

    /// Evaluates a validated read at the last applied position, which the response's token names.
    ///
    /// Only a get can wait for [`apply`](Self::apply), and only while it looks up its ids.
    pub fn read(&self, request: &ReadRequest) -> Result<ReadResponse> {
        let target = request.target.as_ref();
        let operation = require_field("operation", request.operation.as_ref())?;
        let scope = match operation {
            Operation::Describe(_) => Scope::Generations,
            _ => Scope::Items,
        };
        let mut view = self.published_view.load();
        let tenant = view.check_target(target, scope)?;
        let result = match operation {
            Operation::Query(query) => ReadResult::Query(view.query_items(tenant, query)?),
            Operation::Get(get) => {
                let locations;
                (view, locations) = self.locate_items(target, get)?;
                ReadResult::Page(view.get_items(&locations, get.projection)?)
            }
            Operation::Scroll(scroll) => ReadResult::Page(view.scroll_items(tenant, scroll)?),
            Operation::Count(count) => {
                ReadResult::Count(view.count_items(tenant, count.filter.as_ref())?)
            }
            Operation::Describe(describe) => {
                ReadResult::Description(view.describe_tenants(tenant, describe)?)
            }
        };
        Ok(ReadResponse {
            token: Some(view.create_token()),
            result: Some(result),
        })
    }

    /// Like [`read`](Self::read) for each of `requests`, in order.
    pub fn read_batch(&self, requests: &[&ReadRequest]) -> Vec<Result<ReadResponse>> {
        requests.iter().map(|request| self.read(request)).collect()
    }

    /// Returns whether the time of a read may grow with its tenant's size to many milliseconds.
    pub fn may_scan(&self, request: &ReadRequest) -> bool {
        let tenant = request.target.as_ref().map_or("", |target| &target.tenant);
        let is_quick = |query| {
            self.published_view
                .load()
                .is_filtered_query_quick(tenant, query)
        };
        match &request.operation {
            Some(Operation::Query(query)) => {
                query.exact || query.filter.is_some() && is_quick(query) == Ok(false)
            }
            Some(Operation::Count(count)) => count.filter.is_some(),
            Some(Operation::Scroll(_)) => true,
            Some(Operation::Get(_) | Operation::Describe(_)) | None => false,
        }
    }

    /// Returns whether the tenant has been declared or written on this shard. From then on, its
    /// layout never changes. The empty name is always known.
    pub fn has_tenant(&self, name: &str) -> bool {
        name.is_empty() || self.published_view.load().tenants.get(name).is_some()
    }

    /// Captures the state at the last applied position without copying rows.
    pub fn capture_snapshot(&self) -> CapturedSnapshot {
        let state = self.state.read();
        // An index must not be captured during a removal, which maintenance threads also run.
        let _queue = self.removal_queue.lock();
        CapturedSnapshot::new(&state)
    }

    /// Replaces all state with that of a snapshot. After an error the state is unchanged.
    ///
    /// An index file that is missing, damaged or not the expected one is no error: its rows are
    /// searchable at once and are linked again by maintenance.
    pub fn restore(
        &self,
        repository: &Repository,
        manifest: &Manifest,
    ) -> raftvec_snapshot::Result<()> {
        self.replace_state(restore_state(&self.config, repository, manifest)?);
        Ok(())
    }

    /// Returns to the empty state.
    pub fn reset(&self) {
        self.replace_state(State::new(self.config.clone()));
    }

    /// Does a few milliseconds of index work for each generation, and returns whether there was
    /// any. Queries create work too, so call it periodically even without writes.
    pub fn run_index_maintenance(&self) -> bool {
        if let Some(mut queue) = self.removal_queue.try_lock() {
            queue.remove_unreachable_rows(&self.published_view.load());
        }
        // A clone, unlike the published view, does not delay removals while this low-priority
        // thread waits for a core.
        let generations = self.published_view.load().generations.clone();
        let outcomes = generations
            .iter()
            .map(|generation| generation.index.run_maintenance(generation));
        let did_vector_work =
            outcomes.fold(false, |did_any_work, did_work| did_any_work | did_work);

        let payload_indexes = self.published_view.load().payload_indexes.clone();
        payload_indexes.review_fields(&self.published_view.load());
        let lowest_priority = if did_vector_work {
            Priority::Requested
        } else {
            Priority::Background
        };
        let clone_view = || View::clone(&self.published_view.load());
        payload_indexes.index_next_block(lowest_priority, clone_view) || did_vector_work
    }

    /// Returns whether the last entry left compaction unfinished. Any further entry continues it.
    pub fn has_pending_compaction(&self) -> bool {
        let view = self.published_view.load();
        view.items.needs_compaction()
            || view
                .generations
                .iter()
                .any(|generation| generation.vectors.needs_compaction())
    }

    /// Returns the counters, in time proportional to the number of tenants.
    pub fn get_statistics(&self) -> ShardStatistics {
        let view = self.published_view.load();
        let mut statistics = ShardStatistics {
            applied_index: view.applied_index,
            item_count: view.items.live.row_count as u64,
            tenant_count: view.tenants.len() as u64,
            row_bytes: view.items.total_bytes as u64,
            index_bytes: view.payload_indexes.get_memory_bytes(),
            ..ShardStatistics::default()
        };
        for generation in &view.generations {
            let index = generation.index.get_statistics();
            statistics.unlinked_count += index.unlinked_count;
            let recalls = [statistics.measured_recall, index.measured_recall];
            statistics.measured_recall = recalls.into_iter().flatten().reduce(f32::min);
            statistics.row_bytes += generation.vectors.total_bytes as u64;
            statistics.index_bytes += index.memory_bytes;
        }
        statistics
    }

    /// Estimates the CPU time to repeat the linking and payload indexing that no snapshot holds. It
    /// takes constant time and no lock.
    pub fn estimate_unsaved_link_duration(&self) -> Duration {
        let view = self.published_view.load();
        let durations = view.generations.iter().map(|generation| {
            let cost_factor =
                (f64::from(generation.metadata.spec.dimension) / LINK_REFERENCE_DIMENSION).max(1.0);
            LINK_DURATION.mul_f64(generation.index.get_unsaved_link_count() as f64 * cost_factor)
        });
        view.payload_indexes.estimate_unsaved_duration() + durations.sum()
    }

    /// Returns [`ShardStatistics::unlinked_count`] in constant time.
    pub fn get_unlinked_count(&self) -> u64 {
        let view = self.published_view.load();
        view.generations
            .iter()
            .map(|generation| generation.index.get_unlinked_count())
            .sum()
    }

    /// Returns the unlinked vectors plus the dead index slots that are overdue, in constant time.
    pub fn get_index_backlog_count(&self) -> u64 {
        let view = self.published_view.load();
        let generations = view.generations.iter();
        generations
            .map(|generation| generation.index.get_backlog_count())
            .sum()
    }

    /// Returns the dimension of each generation.
    pub fn list_dimensions(&self) -> Vec<u32> {
        let generations = &self.published_view.load().generations;
        Vec::from_iter(
            generations
                .iter()
                .map(|generation| generation.metadata.spec.dimension),
        )
    }

    /// Returns the log index of the last applied entry.
    pub fn get_applied_index(&self) -> u64 {
        self.published_view.load().applied_index
    }

    /// Returns the number of clients that have deduplication records.
    pub fn get_client_count(&self) -> u64 {
        self.client_count.load(Ordering::Relaxed) as u64
    }

    /// Returns recent log indexes in ascending order, ending with the last applied one, each with
    /// the digest of the rows that were live there. Replicas that differ at an index have diverged.
    pub fn get_digests(&self) -> Vec<(u64, u64)> {
        let view = self.published_view.load();
        let mut digests = Vec::from(self.digests.lock().clone());
        digests.retain(|&(log_index, _)| log_index < view.applied_index);
        digests.push((view.applied_index, view.compute_digest()));
        digests
    }

    /// Returns the newest view and the locations in it of the live items among the ids of `get`.
    /// The id map exists only at the newest position, so this excludes the writer.
    fn locate_items(
        &self,
        target: Option<&Target>,
        get: &Get,
    ) -> Result<(Guard<Arc<View>>, Vec<Location>)> {
        let state = self.state.read();
        let tenant_id = state
            .view
            .get_tenant(state.view.check_target(target, Scope::Items)?)
            .id;
        let mut locations = Vec::new();
        for id in &get.ids {
            let id = Id::from_message(Some(id))?;
            locations.extend(
                state
                    .id_map
                    .find_item(&state.view.items, Key { tenant_id, id }),
            );
        }
        Ok((self.published_view.load(), locations))
    }

    fn list_generation_specs(&self) -> Vec<GenerationSpec> {
        let view = self.published_view.load();
        view.generations
            .iter()
            .map(|generation| generation.metadata.spec.clone())
            .collect()
    }

    /// Applies `groups` and publishes one view. Only the calling thread changes the rows, so the
    /// pipeline does not affect the result.
    fn apply_groups<'scope>(
        &'scope self,
        groups: impl Iterator<Item = Vec<DecodedEntry>>,
        indexers: &[Worker<'scope>; INDEXER_COUNT],
        results: &mut Vec<Bytes>,
    ) {
        indexers[INDEXER_COUNT - 1].submit_task(|| self.remove_unreachable_rows());
        let mut state = self.state.write();
        for (mut group, indexer) in groups.zip(indexers.iter().cycle()) {
            results.extend(
                group
                    .iter_mut()
                    .map(|entry| self.apply_entry(&mut state, entry)),
            );
            let appends = std::mem::take(&mut state.index_appends);
            indexer.submit_task(|| {
                appends.apply_to_indexes();
                drop(group);
            });
        }
        for indexer in indexers {
            indexer.submit_task(|| ()).wait_for_value();
        }
        self.publish_and_retire_view(&mut state);
        RwLockWriteGuard::unlock_fair(state);
    }

    fn remove_unreachable_rows(&self) {
        let mut queue = self.removal_queue.lock();
        queue.remove_unreachable_rows(&self.published_view.load());
    }

    fn apply_entry(&self, state: &mut State, entry: &mut DecodedEntry) -> Bytes {
        let result = state.apply_entry(entry);
        if entry.log_index.is_multiple_of(DIGEST_INTERVAL) {
            self.record_digest(&state.view);
        }
        result
    }

    fn record_digest(&self, view: &View) {
        let mut digests = self.digests.lock();
        if digests.len() == DIGEST_HISTORY_LENGTH {
            digests.pop_front();
        }
        digests.push_back((view.applied_index, view.compute_digest()));
    }

    fn publish_and_retire_view(&self, state: &mut State) {
        let mut queue = self.removal_queue.lock();
        queue.retire_view(
            self.publish_view(state),
            std::mem::take(&mut state.index_removals),
        );
    }

    /// Returns the view that was published before.
    fn publish_view(&self, state: &State) -> Arc<View> {
        self.client_count
            .store(state.deduplication.get_client_count(), Ordering::Relaxed);
        self.published_view.swap(Arc::new(state.view.clone()))
    }

    fn replace_state(&self, new_state: State) {
        let mut state = self.state.write();
        let mut queue = self.removal_queue.lock();
        *state = new_state;
        *queue = RemovalQueue::default();
        self.digests.lock().clear();
        self.publish_view(&state);
    }
}

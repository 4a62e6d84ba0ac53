//! The public state machine, which publishes the views that the writer produces to readers.

mod apply_memory;
mod cache;
mod digest;
mod index_sizes;
mod memory_estimate;
mod moves;
mod pipeline;
mod planning;
mod purge;
mod recorded_writes;
mod retained_views;
mod sparse_maintenance;
mod statistics;
mod view_selection;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arc_swap::{ArcSwap, Guard};
use parking_lot::{Mutex, RwLock};
use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::sharding::get_tenant;
use raftvec_api::{
    ItemId, Query, ReadRequest, ReadResponse, Result, SessionToken, Target, require_field,
};
use raftvec_resources::Deadline;
use raftvec_snapshot::{Manifest, Repository, confirm_loaded_files};

use self::digest::DigestCalculator;
use self::index_sizes::IndexSizeCache;
pub use self::recorded_writes::RecordedWrites;
use self::retained_views::RetainedViews;
pub use self::statistics::ShardStatistics;
use self::view_selection::get_pinned_position;
use crate::apply::State;
use crate::filter::Priority;
use crate::index_removal::RemovalQueue;
use crate::item::{Id, Key};
use crate::placement::Scope;
use crate::query_parts::has_search;
use crate::read::check_deadline;
use crate::rows::Location;
use crate::snapshot::restore_state;
use crate::view::View;
use crate::{CapturedSnapshot, ShardConfig};

/// Each part of a query may take about a millisecond without being costly.
const MAX_LOOKUP_PART_COUNT: usize = 8;

/// One replica's copy of a shard.
///
/// The caller runs [`apply`](Self::apply), [`capture_snapshot`](Self::capture_snapshot),
/// [`restore`](Self::restore) and [`reset`](Self::reset) one at a time. The other methods may run
/// concurrently with them and with each other.
pub struct Shard {
    config: Arc<ShardConfig>,
    // Locks are taken in the order of these fields.
    sparse_maintenance_lock: Mutex<()>,
    state: RwLock<State>,
    removal_queue: Mutex<RemovalQueue>,
    digests: Mutex<VecDeque<(u64, u64)>>,
    digest_calculator: Mutex<DigestCalculator>,
    /// Equal to the view in `state` whenever that is not locked for writing. It is replaced only
    /// while `removal_queue` is locked.
    published_view: ArcSwap<View>,
    retained_views: RetainedViews<View>,
    index_sizes: IndexSizeCache,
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
            sparse_maintenance_lock: Mutex::default(),
            state: RwLock::new(state),
            removal_queue: Mutex::default(),
            digests: Mutex::default(),
            digest_calculator: Mutex::default(),
            retained_views: RetainedViews::default(),
            index_sizes: IndexSizeCache::default(),
            client_count: AtomicUsize::new(0),
        }
    }

    /// Evaluates a validated read at the last applied position, which the response's token names.
    ///
    /// Only a get can wait for [`apply`](Self::apply), and only while it looks up its ids.
    pub fn read(&self, request: &ReadRequest) -> Result<ReadResponse> {
        self.read_until(request, &Deadline::default())
    }

    /// Like [`read`](Self::read), but fails with `DEADLINE_EXCEEDED` soon after `deadline` expires.
    pub fn read_until(&self, request: &ReadRequest, deadline: &Deadline) -> Result<ReadResponse> {
        let operation = require_field("operation", request.operation.as_ref())?;
        let scope = Scope::from_read(operation);
        let result = self.evaluate_read(request, operation, deadline);
        confirm_loaded_files();
        self.published_view.load().check_availability()?;
        result.map_err(|error| {
            (self.published_view.load()).add_dependencies(error, &request.target, scope)
        })
    }

    fn evaluate_read(
        &self,
        request: &ReadRequest,
        operation: &Operation,
        deadline: &Deadline,
    ) -> Result<ReadResponse> {
        let (target, scope) = (request.target.as_ref(), Scope::from_read(operation));
        let Some(mut selected) = self.select_view(request, scope)? else {
            return self.report_lost_view(request);
        };
        let view = &mut selected.view;
        let tenant = view.check_target(target, scope)?;
        let mut result = match operation {
            Operation::Query(query) => ReadResult::Query(
                view.select_view(tenant)?
                    .evaluate_query(tenant, query, deadline)?,
            ),
            Operation::Get(get) if get.position.or(get_pinned_position(request)).is_some() => {
                let has_position = get.position.is_none_or(|index| index == view.applied_index);
                let view = view.select_view(tenant)?;
                let locations = match has_position {
                    true => view.search_items(tenant, &get.ids, deadline)?,
                    false => Vec::new(),
                };
                ReadResult::Page(view.get_items(&locations, get.projection.as_ref(), deadline)?)
            }
            Operation::Get(get) => {
                let mut locations;
                (*view, locations) = self.locate_items(target, &get.ids)?;
                let has_bulk_write = view.earlier_views.contains_key(tenant);
                let view = view.select_view(tenant)?;
                if has_bulk_write {
                    locations = view.search_items(tenant, &get.ids, deadline)?;
                }
                ReadResult::Page(view.get_items(&locations, get.projection.as_ref(), deadline)?)
            }
            Operation::Scroll(scroll) => ReadResult::Page(
                view.select_view(tenant)?
                    .scroll_items(tenant, scroll, deadline)?,
            ),
            Operation::Count(count) => ReadResult::Count(view.select_view(tenant)?.count_items(
                tenant,
                count.filter.as_ref(),
                deadline,
            )?),
            Operation::Facet(facet) => ReadResult::ValueCounts(
                view.select_view(tenant)?
                    .count_values(tenant, facet, deadline)?,
            ),
            Operation::OrderedScroll(scroll) => ReadResult::OrderedItems(
                view.select_view(tenant)?
                    .scroll_in_order(tenant, scroll, deadline)?,
            ),
            Operation::Describe(describe) => ReadResult::Description(
                view.select_view(tenant)?
                    .describe_tenants(tenant, describe)?,
            ),
            Operation::ListPlacements(query) => {
                ReadResult::Placements(view.describe_placements(query))
            }
            Operation::ExportRows(export) => {
                ReadResult::Rows(view.export_rows(tenant, export, deadline)?)
            }
        };
        // A filter that was stopped has returned arbitrary matches.
        check_deadline(deadline, 0)?;
        Ok(ReadResponse {
            admission_limit: 0,
            queue_delay_us: 0,
            token: Some(view.create_scoped_token(tenant, scope)),
            view_position: self.retain_view(request, &selected, &mut result),
            result: Some(result),
        })
    }

    /// Returns a token that covers every entry applied so far.
    pub fn create_token(&self) -> SessionToken {
        self.published_view.load().create_token()
    }

    /// Returns whether the time of a read may grow with its tenant's size to many milliseconds.
    pub fn may_scan(&self, request: &ReadRequest) -> bool {
        let tenant = get_tenant(&request.target);
        let is_costly = |query: &Query| {
            let view = self.published_view.load();
            match query.sparse_vector {
                Some(_) => view.is_costly_sparse_query(tenant, query),
                None => {
                    query.exact
                        || query.filter.is_some()
                            && view.has_bounded_cost(tenant, query) == Ok(false)
                }
            }
        };
        match &request.operation {
            Some(Operation::Query(query)) if query.prefetch.is_empty() => is_costly(query),
            Some(Operation::Query(query)) => {
                query.iter_parts().count() > MAX_LOOKUP_PART_COUNT
                    || has_search(query, &[], &is_costly)
            }
            Some(Operation::Count(count)) => count.filter.is_some(),
            Some(
                Operation::Scroll(_)
                | Operation::OrderedScroll(_)
                | Operation::Facet(_)
                | Operation::ExportRows(_)
                | Operation::ListPlacements(_),
            ) => true,
            Some(Operation::Get(_) | Operation::Describe(_)) | None => false,
        }
    }

    /// Returns whether the tenant has been declared or written on this shard. From then on,
    /// the dependencies in tokens reveal a change of its layout. The empty name is always known.
    pub fn has_tenant(&self, name: &str) -> bool {
        name.is_empty() || self.published_view.load().tenants.get(name).is_some()
    }

    /// Captures the state at the last applied position without copying rows.
    pub fn capture_snapshot(&self) -> CapturedSnapshot {
        let state = self.state.read();
        // An index must not be captured during a removal, which maintenance threads also run.
        CapturedSnapshot::new(&state, &self.removal_queue.lock())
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
        self.retained_views.release_expired_views();
        // A sweep that starts now would miss the remaining rows of a large deletion.
        if let Some(mut queue) = self.removal_queue.try_lock()
            && queue.remove_unreachable_rows(&self.published_view.load())
        {
            return true;
        }
        let generations =
            self.clone_generations(|generation| generation.index.has_scheduled_tenant());
        let outcomes = generations
            .iter()
            .map(|generation| generation.index.run_maintenance(generation));
        let did_other_work = self.purge_indexes() | self.maintain_sparse_indexes();
        let did_vector_work = outcomes.fold(did_other_work, |did_any_work, did_work| {
            did_any_work | did_work
        });

        let payload_indexes = self.published_view.load().payload_indexes.clone();
        payload_indexes.refresh_fields(&self.published_view.load());
        let lowest_priority = if did_vector_work {
            Priority::Requested
        } else {
            Priority::Background
        };
        let clone_view = || View::clone(&self.published_view.load());
        payload_indexes.index_next_block(lowest_priority, clone_view) || did_vector_work
    }

    /// Indexes one block of payloads whose lack of an index has slowed reads, and returns whether there
    /// was any. [`Self::run_index_maintenance`] does that too, after its other work.
    pub fn index_requested_block(&self) -> bool {
        let payload_indexes = self.published_view.load().payload_indexes.clone();
        let clone_view = || View::clone(&self.published_view.load());
        payload_indexes.index_next_block(Priority::Requested, clone_view)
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

    /// Returns the newest view and the locations in it of the live items among `ids`.
    /// The id map exists only at the newest position, so this excludes the writer.
    fn locate_items<'a>(
        &self,
        target: Option<&Target>,
        ids: impl IntoIterator<Item = &'a ItemId>,
    ) -> Result<(Guard<Arc<View>>, Vec<Location>)> {
        let state = self.state.read();
        let tenant_id = state
            .view
            .get_tenant(state.view.check_target(target, Scope::Items)?)
            .id;
        let mut locations = Vec::new();
        for id in ids {
            let id = Id::from_message(Some(id))?;
            locations.extend(
                state
                    .id_map
                    .find_item(&state.view.items, Key { tenant_id, id }),
            );
        }
        Ok((self.published_view.load(), locations))
    }

    /// Returns the view that was published before.
    fn publish_view(&self, state: &State) -> Arc<View> {
        self.client_count
            .store(state.deduplication.get_client_count(), Ordering::Relaxed);
        self.published_view.swap(Arc::new(state.view.clone()))
    }

    fn replace_state(&self, new_state: State) {
        // The first digest visits every tenant, which a heartbeat should not wait for.
        let mut calculator = DigestCalculator::default();
        calculator.compute_digest(&new_state.view);
        let mut state = self.state.write();
        let mut queue = self.removal_queue.lock();
        *state = new_state;
        *queue = RemovalQueue::default();
        self.digests.lock().clear();
        self.retained_views.release_all_views();
        *self.digest_calculator.lock() = calculator;
        self.publish_view(&state);
    }
}

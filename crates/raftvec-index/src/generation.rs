//! The public index: all tenants of one generation, and the scheduling of their maintenance.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use imbl::OrdMap;
use parking_lot::Mutex;

use crate::cells::{CellIndex, Frame, Placement};
use crate::config::{IndexConfig, ResultCount};
use crate::context::Context;
use crate::file::{IndexCapture, SaveHistory, load_tenants};
use crate::file_store::FileStore;
use crate::filter::{RowFilter, SlotBlock};
use crate::maintenance::{MaintainedTenant, Progress, Purge};
use crate::metric::Neighbor;
use crate::parse::LoadError;
use crate::row_source::{RowSource, SearchError};
use crate::search::{SearchRequest, rerank_rows, run_deferred_audit};
use crate::table::Table;
use crate::table_state::RecordCoverage;
use crate::tenant::{Tables, Tenant};

/// Counters of a [`GenerationIndex`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct IndexStatistics {
    /// Appended minus removed rows.
    pub row_count: u64,
    /// Rows that wait for a move to another cell or, in a table without cells, to be linked.
    pub unlinked_count: u64,
    /// Rows linked since the start of the last completed save.
    pub linked_since_save_count: u64,
    /// The lowest recall that calibration measured among the tenants, if any is calibrated.
    pub measured_recall: Option<f32>,
    /// Searches of a table that scanned its cells or its records.
    pub scan_count: u64,
    /// The other searches of a table, which used its graph.
    pub graph_search_count: u64,
    /// Approximate size of the index in memory.
    pub memory_bytes: u64,
}

/// The index of all tenants of one embedding generation in one shard.
///
/// All methods may be called concurrently, except where they state otherwise.
pub struct GenerationIndex {
    context: Arc<Context>,
    tenants: ArcSwap<OrdMap<u32, Arc<MaintainedTenant>>>,
    /// Tenants that may need maintenance, served in round-robin order.
    maintenance_queue: Mutex<VecDeque<Arc<MaintainedTenant>>>,
    /// The loaded tenants that [`Self::is_in_files`] has yet to find copied from their files.
    pub(crate) loaded_tenant_ids: Mutex<VecDeque<u32>>,
    /// Locked for the duration of a save.
    save_history: Arc<Mutex<SaveHistory>>,
    purge: Mutex<Purge>,
    /// See [`Self::get_purged_index`].
    purged_index: AtomicU64,
}

impl GenerationIndex {
    /// Creates an empty index.
    pub fn new(config: IndexConfig) -> Self {
        Self::with_context(Context::new(config))
    }

    pub(crate) fn with_context(context: Context) -> Self {
        Self {
            context: Arc::new(context),
            tenants: ArcSwap::default(),
            save_history: Arc::default(),
            purge: Mutex::default(),
            purged_index: AtomicU64::new(0),
            maintenance_queue: Mutex::default(),
            loaded_tenant_ids: Mutex::default(),
        }
    }

    /// Loads the `root` and the files of an [`IndexCapture::save`]. `rows` are the rows at `position`.
    ///
    /// Saved rows that are not live in `rows` are dropped, so the result holds exactly the
    /// rows at `position`, and log replay continues with [`append`](Self::append) and
    /// [`remove`](Self::remove). If a graph file is unreadable, the result lacks its rows, and the
    /// caller must first append those that [`list_rows`](Self::list_rows) omits.
    ///
    /// # Errors
    ///
    /// Fails if a file is malformed, too many edges are unreadable, or the index was saved with another
    /// `config` or `position`.
    pub fn load(
        config: IndexConfig,
        position: u64,
        root: &[u8],
        store: &impl FileStore,
        rows: &(impl RowSource + Sync),
    ) -> Result<Self, LoadError> {
        Self::new(config).load_files(position, root, store, rows)
    }

    /// Returns the rows of an index that has not changed since its load, in ascending order.
    pub fn list_rows(&self) -> Vec<u64> {
        let mut rows = Vec::new();
        for tenant in self.tenants.load().values() {
            for table in tenant.get_tables().iter() {
                let slots = 0..table.state.lock().slot_count;
                let slots = slots.filter(|&slot| table.slots.get_state(slot).is_searchable());
                rows.extend(slots.map(|slot| table.slots.get_row(slot)));
            }
        }
        rows.sort_unstable();
        rows
    }

    pub(crate) fn load_files(
        self,
        position: u64,
        root: &[u8],
        store: &impl FileStore,
        rows: &(impl RowSource + Sync),
    ) -> Result<Self, LoadError> {
        let (tenants, history) = load_tenants(&self.context, position, root, store, rows)?;
        *self.save_history.lock() = history;
        for (id, tenant) in tenants {
            let tenant = Arc::new(MaintainedTenant::new(tenant));
            self.schedule_tenant(&tenant);
            self.loaded_tenant_ids.lock().push_back(id);
            self.tenants
                .rcu(|tenants| tenants.update(id, tenant.clone()));
        }
        Ok(self)
    }

    /// Captures the index at log index `position`. No append or removal may run during this call.
    ///
    /// The saved file holds every row that is live now, whatever changes follow. The slots of rows
    /// that are removed later are not reused until the capture is dropped.
    pub fn capture(&self, position: u64) -> IndexCapture {
        let tenants = self.tenants.load();
        let tables = tenants
            .iter()
            .map(|(&id, tenant)| (id, tenant.get_tables()));
        IndexCapture::new(
            self.context.clone(),
            self.save_history.clone(),
            position,
            tables,
        )
    }

    /// Gives new tables cells, and makes maintenance add them to the others. Release 0.3.0 cannot read
    /// the files of later saves.
    pub fn enable_cells(&self) {
        let uses_cells = &self.context.uses_cells;
        if !uses_cells.load(Ordering::Relaxed) && !uses_cells.swap(true, Ordering::Relaxed) {
            (self.tenants.load().values()).for_each(|tenant| self.schedule_tenant(tenant));
        }
    }

    fn create_table(&self) -> Table {
        let context = self.context.clone();
        if !context.uses_cells.load(Ordering::Relaxed) {
            return Table::new(context, Vec::new());
        }
        let cells = CellIndex::new(context.config, Frame::default());
        Table::with_cells(context, Vec::new(), cells, RecordCoverage::None)
    }

    /// Adds a row, which searches find at once. It reads no other row.
    ///
    /// Call it once per row, before any [`RowSource`] reports the row as live. `vector` has the
    /// configured dimension.
    pub fn append(&self, tenant: u32, row: u64, vector: &[f32]) {
        self.append_rows(tenant, &[(row, vector)], Placement::Nearest);
    }

    /// Like [`append`](Self::append) for each of `rows`. It encodes them without a lock.
    pub fn append_rows(&self, tenant: u32, rows: &[(u64, &[f32])], placement: Placement) {
        let dimension = self.context.config.dimension;
        debug_assert!(rows.iter().all(|(_, vector)| vector.len() == dimension));
        let tenant = self.get_tenant(tenant).unwrap_or_else(|| {
            let current = Arc::new(self.create_table());
            let tables = Tables {
                current,
                previous: None,
            };
            let created = Arc::new(MaintainedTenant::new(Tenant::new(tables, 0)));
            // Another thread may create the same tenant meanwhile.
            let mut inserted = created.clone();
            self.tenants.rcu(|tenants| {
                inserted = tenants.get(&tenant).unwrap_or(&created).clone();
                tenants.update(tenant, inserted.clone())
            });
            inserted
        });
        tenant.append_rows(rows, placement);
        self.schedule_tenant(&tenant);
    }

    /// Releases an appended row in constant time.
    ///
    /// Call it once per row, when no running or future search uses a [`RowSource`] in which the
    /// row is live.
    pub fn remove(&self, tenant: u32, row: u64) {
        self.remove_rows(tenant, &[row]);
    }

    /// Like [`remove`](Self::remove) for each of `rows`, under one lock.
    pub fn remove_rows(&self, tenant: u32, rows: &[u64]) {
        if let Some(tenant) = self.get_tenant(tenant) {
            tenant.remove_rows(rows);
            self.schedule_tenant(&tenant);
        }
    }

    /// Releases all rows of a tenant, under the same condition as [`remove`](Self::remove).
    pub fn remove_tenant(&self, tenant: u32) {
        let old_tenants = self.tenants.rcu(|tenants| tenants.without(&tenant));
        if let Some(tenant) = old_tenants.get(&tenant) {
            tenant.mark_removed();
            // Freeing a large tenant takes tens of milliseconds, and writes wait for this call.
            rayon::spawn(|| drop(old_tenants));
        }
    }

    /// Removes the tenants without rows. No append may run during this call.
    pub fn remove_empty_tenants(&self) {
        for &tenant in self.tenants.load().keys() {
            if self.get_row_count(tenant) == 0 {
                self.remove_tenant(tenant);
            }
        }
    }

    /// Returns the tenant's `count` nearest rows that are live in `rows` and satisfy `filter`, nearest
    /// first. Each row occurs at most once, and the result is short only if fewer rows match.
    ///
    /// # Errors
    ///
    /// Fails if `rows` cannot read a candidate's vector, or cancels the search.
    pub fn search(
        &self,
        tenant: u32,
        query: &[f32],
        count: impl Into<ResultCount>,
        rows: &impl RowSource,
        filter: Option<RowFilter<'_>>,
    ) -> Result<Vec<Neighbor>, SearchError> {
        let count @ ResultCount { k, .. } = count.into();
        let tenants = self.tenants.load();
        let Some(tenant) = tenants.get(&tenant).filter(|_| k > 0) else {
            return Ok(Vec::new());
        };
        let request = SearchRequest {
            query,
            count: count.resolve_defaults(),
            rows,
            filter,
        };
        let tables = tenant.pin_tables();
        let (mut neighbors, is_migrating) = (Vec::new(), tables.previous.is_some());
        for table in tables.iter() {
            let results = request.search_table(table, is_migrating)?;
            neighbors.extend(results.neighbors);
            // If the queue is locked, a later search schedules the tenant.
            if results.needs_maintenance
                && !tenant.is_scheduled.load(Ordering::Relaxed)
                && let Some(mut queue) = self.maintenance_queue.try_lock()
                && !tenant.is_scheduled.swap(true, Ordering::SeqCst)
            {
                queue.push_back(tenant.clone());
            }
        }
        if !is_migrating {
            return Ok(neighbors);
        }
        let candidates = Vec::from_iter(neighbors.iter().map(|neighbor| neighbor.row));
        rerank_rows(self.context.config.metric, query, k, candidates, rows)
    }

    /// Multiplies the calibrated search effort by `factor`, to measure recall against throughput.
    /// Only the `recall_curve` example calls it. Below 1, the recall promise does not hold.
    pub fn set_effort_factor(&self, factor: f32) {
        let effort_factor = &self.context.effort_factor;
        effort_factor.store(factor.to_bits(), Ordering::Relaxed);
    }

    /// Does the part of [`Self::run_maintenance`] that audits the earlier searches of `tenant`. Only
    /// measurements call it.
    pub fn run_deferred_audits(&self, tenant: u32, rows: &impl RowSource) {
        if let Some(tenant) = self.get_tenant(tenant) {
            while run_deferred_audit(&tenant.get_tables().current, rows) {}
        }
    }

    /// Like [`set_default_graph_threshold`](crate::set_default_graph_threshold), for this index. Only
    /// tests and measurements call it.
    pub fn set_graph_threshold(&self, row_count: usize) {
        (self.context.graph_sizes).set_row_counts(row_count, row_count);
    }

    /// Lists the slots of the tenant's rows, for the caller's payload indexes.
    pub fn list_slot_blocks(&self, tenant: u32) -> Vec<SlotBlock> {
        let tables = self.get_tenant(tenant).map(|tenant| tenant.get_tables());
        let tables = tables.iter().flat_map(Tables::iter);
        tables.flat_map(SlotBlock::split_table).collect()
    }

    /// Does a few milliseconds of work on cells, sweeps, linking or calibration with any recent `rows`.
    /// With a large link backlog, some calls take up to about a second.
    ///
    /// Returns false if there is nothing to do now. Searches create work too, so call it
    /// periodically even without writes.
    pub fn run_maintenance(&self, rows: &impl RowSource) -> bool {
        let tenant_count = self.maintenance_queue.lock().len();
        for _ in 0..tenant_count {
            let Some(tenant) = self.take_scheduled_tenant() else {
                break;
            };
            let progress = tenant.run_maintenance(rows);
            if progress != Progress::Idle {
                self.schedule_tenant(&tenant);
            }
            if progress >= Progress::Advanced {
                return true;
            }
        }
        false
    }

    /// Does about a millisecond of the work that advances [`Self::get_purged_index`] to `log_index`.
    /// Returns false if there is nothing to do now. It may wait for [`Self::run_maintenance`].
    ///
    /// Every row that was dead at `log_index` has been removed, and is not live in `rows`.
    pub fn run_purge(&self, log_index: u64, rows: &impl RowSource) -> bool {
        let purge = self.purge.try_lock();
        let Some(mut purge) = purge.filter(|purge| purge.requested_index <= log_index) else {
            return false;
        };
        if purge.requested_index < log_index && self.context.uses_cells.load(Ordering::Relaxed) {
            let tenants = self.tenants.load();
            let changed = tenants
                .iter()
                .filter(|(_, tenant)| tenant.take_removal_flag());
            purge.add_tenants(changed.map(|(&id, _)| id));
        }
        purge.requested_index = log_index;
        let schedule_tenant =
            |id| (self.get_tenant(id)).inspect(|tenant| self.schedule_tenant(tenant));
        let progress = purge.run_step(rows, schedule_tenant);
        if progress == Progress::Finished {
            self.mark_purged(log_index);
        }
        progress == Progress::Advanced
    }

    /// Returns a log index such that later captures have no centroid, radius or frame to which a row
    /// contributed that was dead at it.
    pub fn get_purged_index(&self) -> u64 {
        match self.context.uses_cells.load(Ordering::Relaxed) {
            true => self.purged_index.load(Ordering::Acquire),
            false => u64::MAX,
        }
    }

    /// Returns whether [`Self::run_purge`] has yet to finish for `log_index`.
    pub fn is_purge_due(&self, log_index: u64) -> bool {
        self.purged_index.load(Ordering::Relaxed) < log_index
    }

    /// Advances [`Self::get_purged_index`] without work, as the load of purged files does.
    pub fn mark_purged(&self, log_index: u64) {
        self.purged_index.fetch_max(log_index, Ordering::Release);
    }

    /// Returns whether [`Self::run_maintenance`] has a tenant to visit.
    pub fn has_scheduled_tenant(&self) -> bool {
        !self.maintenance_queue.lock().is_empty()
    }

    /// Returns the counters, in time proportional to the number of tenants.
    pub fn get_statistics(&self) -> IndexStatistics {
        let mut statistics = IndexStatistics {
            unlinked_count: self.get_unlinked_count(),
            linked_since_save_count: self.get_unsaved_link_count(),
            scan_count: self.get_scan_count(),
            graph_search_count: self.get_graph_search_count(),
            measured_recall: self.get_measured_recall(),
            ..IndexStatistics::default()
        };
        for tenant in self.tenants.load().values() {
            statistics.row_count += tenant.get_row_count();
            statistics.memory_bytes += size_of::<MaintainedTenant>() as u64;
            for table in tenant.get_tables().iter() {
                statistics.memory_bytes += table.get_memory_bytes() as u64;
            }
        }
        statistics
    }

    /// Returns [`IndexStatistics::scan_count`] in constant time.
    pub fn get_scan_count(&self) -> u64 {
        self.context.scan_count.load(Ordering::Relaxed)
    }

    /// Returns [`IndexStatistics::graph_search_count`] in constant time.
    pub fn get_graph_search_count(&self) -> u64 {
        self.context.graph_search_count.load(Ordering::Relaxed)
    }

    /// Returns [`IndexStatistics::measured_recall`], without a visit to the tenants that have no graph.
    pub fn get_measured_recall(&self) -> Option<f32> {
        let recalls = self.context.measured_recalls.lock();
        recalls.values().copied().reduce(f32::min)
    }

    /// Returns [`IndexStatistics::linked_since_save_count`] in constant time.
    pub fn get_unsaved_link_count(&self) -> u64 {
        let saved_link_count = self.context.saved_link_count.load(Ordering::Relaxed);
        let link_count = self.context.link_count.load(Ordering::Relaxed);
        link_count.saturating_sub(saved_link_count)
    }

    /// Returns [`IndexStatistics::unlinked_count`] in constant time.
    pub fn get_unlinked_count(&self) -> u64 {
        self.context.unlinked_count.load(Ordering::Relaxed)
    }

    /// Returns the unlinked rows plus those that wait for the calibration of a graph without cells. Queries
    /// may scan them. It takes constant time.
    pub fn get_unindexed_count(&self) -> u64 {
        self.get_unlinked_count() + self.context.uncalibrated_count.load(Ordering::Relaxed)
    }

    /// Returns the number of rows that cells answer for while they wait for a graph or its calibration.
    /// Neither writes nor readiness should wait for them. It takes constant time.
    pub fn get_graph_backlog_count(&self) -> u64 {
        self.context.graph_backlog_count.load(Ordering::Relaxed)
    }

    /// Returns the number of rows that a calibrated graph beside cells lacks. Until maintenance has added
    /// them, its searches cost up to as much as those of the cells. It takes constant time.
    pub fn get_graph_lag_count(&self) -> u64 {
        self.context.graph_lag_count.load(Ordering::Relaxed)
    }

    /// Returns the number of unlinked rows plus the dead slots by which sweeps are behind, as they
    /// are while a long save holds its capture. It takes constant time.
    pub fn get_backlog_count(&self) -> u64 {
        self.get_unlinked_count() + self.context.overdue_count.load(Ordering::Relaxed)
    }

    /// Returns whether maintenance has yet to copy a loaded table from its files, in amortized
    /// constant time.
    pub fn is_in_files(&self) -> bool {
        let is_tenant_in_files = |tenant: Arc<MaintainedTenant>| {
            (tenant.get_tables().iter())
                .any(|table| table.state.pin_search_state().in_place_view.is_some())
        };
        let mut tenant_ids = self.loaded_tenant_ids.lock();
        while let Some(&id) = tenant_ids.front() {
            if self.get_tenant(id).is_some_and(is_tenant_in_files) {
                return true;
            }
            tenant_ids.pop_front();
        }
        tenant_ids.shrink_to_fit();
        false
    }

    /// Returns whether searches scan a calibrated graph of an earlier release because maintenance has
    /// yet to check its edges, in time proportional to the number of tenants.
    pub fn has_unchecked_graph(&self) -> bool {
        self.tenants.load().values().any(|tenant| {
            let table = tenant.get_tables().current;
            let state = table.state.lock();
            !state.has_complete_cells
                && state.is_graph_unchecked()
                && state.calibrations.allows_graph_search()
        })
    }

    /// Returns the number of the tenant's rows that were loaded or appended, and not removed.
    pub fn get_row_count(&self, tenant: u32) -> u64 {
        self.get_tenant(tenant)
            .map_or(0, |tenant| tenant.get_row_count())
    }

    pub(crate) fn get_tenant(&self, tenant: u32) -> Option<Arc<MaintainedTenant>> {
        self.tenants.load().get(&tenant).cloned()
    }

    /// A tenant with parallel work stays in the queue, so that other threads take part.
    fn take_scheduled_tenant(&self) -> Option<Arc<MaintainedTenant>> {
        let mut queue = self.maintenance_queue.lock();
        let tenant = queue.pop_front()?;
        if tenant.has_parallel_work() {
            queue.push_back(tenant.clone());
        } else {
            tenant.is_scheduled.store(false, Ordering::SeqCst);
        }
        Some(tenant)
    }

    fn schedule_tenant(&self, tenant: &Arc<MaintainedTenant>) {
        if !tenant.is_scheduled.swap(true, Ordering::SeqCst) {
            self.maintenance_queue.lock().push_back(tenant.clone());
        }
    }
}

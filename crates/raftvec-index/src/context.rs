//! State that all tenants of one index share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_resources::{Reservation, get_memory_budget};

use crate::audit::AuditBudget;
use crate::calibration::EARLY_START_AGES;
use crate::config::{FileSizes, IndexConfig};
use crate::graph_economy::GraphSizes;
use crate::planner::CostModel;
use crate::write_pacer::WritePacer;

pub(crate) struct Context {
    pub config: IndexConfig,
    pub cost_model: CostModel,
    /// Whether new tables get cells. It is never cleared.
    pub uses_cells: AtomicBool,
    pub graph_sizes: GraphSizes,
    pub audit_budget: Arc<AuditBudget>,
    /// Whether a calibrated beam answers before audits have verified its class. Only tests set it, which would
    /// otherwise check the recall of scans instead of the graph's (journal 3605).
    pub trusts_calibration: bool,
    /// A query avoids a scan that is expected to take this long: maintenance runs its audit.
    pub long_scan_time: Duration,
    /// The bits of the f32 that multiplies the calibrated margins.
    pub effort_factor: AtomicU32,
    pub file_sizes: FileSizes,
    /// A bulk linking session frees its partition after this long without a batch.
    pub bulk_idle_timeout: Duration,
    /// From this age on, few changes make a table detect its regions again.
    pub max_region_age: Duration,
    pub write_pacer: Mutex<WritePacer>,
    /// The age at which a repeated calibration starts. It is random, so that it differs between replicas.
    pub calibration_start_age: f32,
    pub are_queries_late: fn() -> bool,
    /// Returns how much memory a graph or a second copy of a table's cells could get.
    pub get_spare_bytes: fn() -> u64,
    pub next_table_id: AtomicU64,
    /// Sum of the tenants' [backlogs](crate::table::Table::count_backlog).
    pub unlinked_count: AtomicU64,
    /// Sum of the tenants' dead slots beyond those that sweeps leave while they keep up.
    pub overdue_count: AtomicU64,
    /// The nodes of the graphs without cells whose calibration is overdue.
    pub uncalibrated_count: AtomicU64,
    /// Sum of the tenants' [graph backlogs](crate::table::Table::count_graph_backlog).
    pub graph_backlog_count: AtomicU64,
    /// The rows that calibrated graphs beside cells do not cover yet.
    pub graph_lag_count: AtomicU64,
    /// The measured recall of each calibrated table, by table id.
    pub measured_recalls: Mutex<BTreeMap<u64, f32>>,
    /// See [`IndexStatistics::scan_count`](crate::IndexStatistics::scan_count).
    pub scan_count: AtomicU64,
    /// See [`IndexStatistics::graph_search_count`](crate::IndexStatistics::graph_search_count).
    pub graph_search_count: AtomicU64,
    /// The work since the index was created or loaded, in units of one linked row.
    pub link_count: AtomicU64,
    /// `link_count` at the start of the last completed save.
    pub saved_link_count: AtomicU64,
}

impl Context {
    /// Reserves the memory of a copy that replaces its original.
    pub fn reserve_spare_bytes(&self, byte_count: u64) -> Option<Reservation<'static>> {
        if byte_count > (self.get_spare_bytes)() {
            return None;
        }
        get_memory_budget().reserve_load(byte_count).ok()
    }

    pub fn new(config: IndexConfig) -> Self {
        Self {
            config,
            cost_model: CostModel::new(config.dimension),
            uses_cells: AtomicBool::new(false),
            graph_sizes: GraphSizes::default(),
            audit_budget: AuditBudget::get_shared(),
            trusts_calibration: false,
            long_scan_time: Duration::from_millis(1),
            effort_factor: AtomicU32::new(1f32.to_bits()),
            file_sizes: FileSizes::default(),
            bulk_idle_timeout: Duration::from_secs(5),
            max_region_age: Duration::from_secs(30),
            write_pacer: Mutex::default(),
            calibration_start_age: rand::random_range(EARLY_START_AGES),
            are_queries_late: raftvec_priority::are_queries_late,
            get_spare_bytes: || get_memory_budget().get_status().get_loadable_bytes(),
            next_table_id: AtomicU64::new(0),
            unlinked_count: AtomicU64::new(0),
            uncalibrated_count: AtomicU64::new(0),
            graph_backlog_count: AtomicU64::new(0),
            graph_lag_count: AtomicU64::new(0),
            overdue_count: AtomicU64::new(0),
            measured_recalls: Mutex::default(),
            scan_count: AtomicU64::new(0),
            graph_search_count: AtomicU64::new(0),
            link_count: AtomicU64::new(0),
            saved_link_count: AtomicU64::new(0),
        }
    }
}

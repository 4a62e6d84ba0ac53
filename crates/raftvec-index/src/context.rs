//! State that all tenants of one index share.

use std::sync::atomic::AtomicU64;

use crate::IndexConfig;
use crate::planner::CostModel;

pub(crate) struct Context {
    pub config: IndexConfig,
    pub cost_model: CostModel,
    /// Sum of the tenants' unlinked rows.
    pub unlinked_count: AtomicU64,
    /// Rows linked since the index was created or loaded.
    pub link_count: AtomicU64,
    /// `link_count` at the start of the last completed save.
    pub saved_link_count: AtomicU64,
}

impl Context {
    pub fn new(config: IndexConfig, cost_model: CostModel) -> Self {
        Self {
            config,
            cost_model,
            unlinked_count: AtomicU64::new(0),
            link_count: AtomicU64::new(0),
            saved_link_count: AtomicU64::new(0),
        }
    }
}

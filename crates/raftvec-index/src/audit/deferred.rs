//! Audits of large tables, which maintenance runs after the query has been answered (journal 2220).

use std::collections::VecDeque;

use parking_lot::Mutex;

use super::{PrepaidAudit, SearchPlan};
use crate::config::ResultCount;
use crate::graph_economy::QueryClass;
use crate::metric::Neighbor;

/// Covers the polling interval of the server's maintenance threads at the urgent rate.
pub(crate) const MAX_QUEUE_LENGTH: usize = 8;

/// A graph search that awaits its comparison with a scan.
pub(crate) struct DeferredAudit {
    pub query: Vec<f32>,
    pub count: ResultCount,
    pub matches: MatchingSlots,
    /// What the query received.
    pub found: Vec<Neighbor>,
    pub plan: SearchPlan,
    pub query_class: QueryClass,
    pub scans_records: bool,
    pub prepaid: PrepaidAudit,
}

/// A bit for each slot that a query could have returned. It replaces the filter, which cannot outlive its
/// request, and excludes the rows of later writes, which would count as misses.
pub(crate) struct MatchingSlots {
    pub words: Vec<u64>,
    /// The filter's estimate.
    pub count: usize,
}

/// Its lock is held only to add or remove one audit.
#[derive(Default)]
pub(crate) struct AuditQueue(Mutex<VecDeque<DeferredAudit>>);

impl AuditQueue {
    pub fn get_length(&self) -> usize {
        self.0.lock().len()
    }

    /// Concurrent searches may each add one audit beyond [`MAX_QUEUE_LENGTH`].
    pub fn is_full(&self) -> bool {
        self.get_length() >= MAX_QUEUE_LENGTH
    }

    pub fn push_audit(&self, audit: DeferredAudit) {
        self.0.lock().push_back(audit);
    }

    pub fn pop_audit(&self) -> Option<DeferredAudit> {
        self.0.lock().pop_front()
    }
}

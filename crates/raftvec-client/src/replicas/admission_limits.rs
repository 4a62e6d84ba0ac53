//! The share of each tenant's reads that an overloaded node has said that it admits.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use parking_lot::RwLock;
use raftvec_api::limits::MAX_ADMISSION_RANK;
use tokio::time::Instant;

use crate::replicas::timestamp::Timestamp;

/// A limit that no response renews doubles in this time, so that reads reach the node again.
const DOUBLING_INTERVAL: Duration = Duration::from_millis(100);
/// By then even the least limit admits every read.
const LIFETIME: Duration = DOUBLING_INTERVAL.saturating_mul(MAX_ADMISSION_RANK.ilog2());

/// Identifies a read to the admission of all nodes.
#[derive(Clone, Copy)]
pub(crate) struct RankedRead<'a> {
    pub collection_uuid: &'a str,
    pub tenant: &'a str,
    pub rank: u32,
}

/// The limits of one node.
#[derive(Default)]
pub(crate) struct AdmissionLimits {
    /// Keeps the reads of a node without limits from taking the lock.
    last_update_time: Timestamp,
    hasher: RandomState,
    /// Each tenant's limit, and when it arrived.
    limits: RwLock<HashMap<u64, (u32, Instant)>>,
}

impl AdmissionLimits {
    /// Stores the `admission_limit` of a response to `read`, unless it is 0.
    pub fn record_limit(&self, read: RankedRead<'_>, limit: u32) {
        if limit == 0 {
            return;
        }
        let (now, mut limits) = (Instant::now(), self.limits.write());
        if limits.len() == limits.capacity() {
            limits.retain(|_, (_, time)| now - *time < LIFETIME);
        }
        limits.insert(self.hash_tenant(read), (limit, now));
        self.last_update_time.set(Some(now));
    }

    pub fn admits(&self, read: RankedRead<'_>) -> bool {
        if !self.last_update_time.is_within(LIFETIME) {
            return true;
        }
        let entry = self.limits.read().get(&self.hash_tenant(read)).copied();
        entry.is_none_or(|(limit, time)| {
            let growth = time.elapsed().div_duration_f32(DOUBLING_INTERVAL).exp2();
            read.rank as f32 <= limit as f32 * growth
        })
    }

    fn hash_tenant(&self, read: RankedRead<'_>) -> u64 {
        self.hasher.hash_one((read.collection_uuid, read.tenant))
    }
}

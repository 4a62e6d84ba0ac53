//! The cached topology, the routing state of each collection, and the route of one request.

pub(crate) mod alias_check;
pub(crate) mod any_node;
pub(crate) mod attempt_budget;
pub(crate) mod cluster_identity;
pub(crate) mod deadline;
pub(crate) mod finished_sequences;
pub(crate) mod layout_cache;
pub(crate) mod node_monitor;
pub(crate) mod topology;
pub(crate) mod write_id_allocator;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use raftvec_api::limits::MAX_SHARD_COUNT;
use raftvec_api::sharding::get_item_shard;
use raftvec_api::{
    CollectionSpec, Error, ItemId, Result, SessionToken, ShardRoute, Target, TenantLayout,
};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::replicas::admission_limits::RankedRead;
use crate::replicas::hedging::HedgePolicy;
use crate::replicas::replica::{PerClass, Replica, RequestClass};
use crate::routing::alias_check::AliasCheck;
use crate::routing::deadline::DeadlineExtension;
use crate::routing::finished_sequences::FinishedSequences;
use crate::routing::layout_cache::LayoutCache;
use crate::routing::topology::TopologyCache;
use crate::routing::write_id_allocator::WriteIdAllocator;

const MAX_LAYOUT_REFRESH_COUNT: usize = 16;
/// A node stops a request this long before the deadline, so that its explanation arrives in time.
const MAX_RESPONSE_MARGIN: Duration = Duration::from_millis(100);

/// Lives as long as the collection's UUID, across topology versions.
pub(crate) struct CollectionState {
    pub uuid: String,
    pub spec: CollectionSpec,
    /// One slot for each possible index. A shard that a layout names before the topology does has no
    /// replicas, so its calls refresh the topology.
    shards: Box<[OnceLock<Box<ShardState>>]>,
    /// Exceeds that of `spec` once shards have been added.
    shard_count: AtomicU32,
    pub layouts: LayoutCache,
    pub finished_sequences: FinishedSequences,
    pub is_deleted: AtomicBool,
    /// Concurrent declarations would see the same loads and choose the same shards.
    pub declaration_lock: tokio::sync::Mutex<()>,
    /// Each background refresh of a tenant's layout holds one permit.
    pub layout_refresh_permits: Arc<Semaphore>,
}

impl CollectionState {
    pub fn new(uuid: String, spec: CollectionSpec) -> Self {
        Self {
            uuid,
            shards: (0..MAX_SHARD_COUNT).map(|_| OnceLock::new()).collect(),
            shard_count: AtomicU32::new(spec.shard_count),
            spec,
            layouts: LayoutCache::default(),
            finished_sequences: FinishedSequences::default(),
            is_deleted: AtomicBool::new(false),
            declaration_lock: tokio::sync::Mutex::new(()),
            layout_refresh_permits: Arc::new(Semaphore::new(MAX_LAYOUT_REFRESH_COUNT)),
        }
    }

    pub fn get_shard(&self, shard_index: u32) -> Result<&ShardState> {
        let slot = self.shards.get(shard_index as usize).ok_or_else(|| {
            Error::invalid_argument(format!(
                "shard index {shard_index} is not less than the limit of {MAX_SHARD_COUNT}"
            ))
        })?;
        Ok(slot.get_or_init(|| Box::new(ShardState::new(shard_index))))
    }

    pub fn get_shard_count(&self) -> u32 {
        self.shard_count.load(Relaxed)
    }

    pub fn raise_shard_count(&self, shard_count: u32) {
        self.shard_count
            .fetch_max(shard_count.min(MAX_SHARD_COUNT as u32), Relaxed);
    }
}

pub(crate) struct ShardState {
    pub index: u32,
    /// The preferred leader is first.
    pub replicas: ArcSwap<Vec<Arc<Replica>>>,
    pub leader_node_id: Mutex<Option<u64>>,
    /// The highest log index in any response.
    pub observed_index: AtomicU64,
    pub write_ids: WriteIdAllocator,
    pub hedge_policies: PerClass<HedgePolicy>,
}

impl ShardState {
    fn new(index: u32) -> Self {
        Self {
            index,
            replicas: ArcSwap::default(),
            leader_node_id: Mutex::new(None),
            observed_index: AtomicU64::new(0),
            write_ids: WriteIdAllocator::new(),
            hedge_policies: RequestClass::ALL.map(HedgePolicy::new),
        }
    }

    pub fn observe_token(&self, token: Option<&SessionToken>) {
        if let Some(&position) = token.and_then(|token| token.positions.get(&self.index)) {
            self.observed_index.fetch_max(position, Relaxed);
        }
    }
}

/// Where one request goes, according to what the client knew when it was routed.
pub(crate) struct Route<'a> {
    pub topology: &'a Arc<TopologyCache>,
    pub collection: Arc<CollectionState>,
    pub tenant: &'a str,
    /// Set if the request names an alias, or a name that recently was one.
    pub alias: Option<Arc<AliasCheck>>,
    /// The epoch of the layout cache when the request was routed.
    pub layout_epoch: u64,
    pub layout_version: u64,
    /// The shards that hold the tenant's items.
    pub shard_indexes: Vec<u32>,
    pub deadline: Instant,
    /// Set for a write whose calls to shards may outlast `deadline`.
    pub deadline_extension: Option<&'a DeadlineExtension>,
    /// Set for a caller's lookup, which is refused as a whole.
    pub admission_rank: Option<u32>,
    /// Covers the descriptions that the request has read, which its error may reveal.
    pub described_token: Mutex<SessionToken>,
}

impl<'a> Route<'a> {
    pub fn new(
        topology: &'a Arc<TopologyCache>,
        collection: Arc<CollectionState>,
        tenant: &'a str,
        deadline: Instant,
    ) -> Self {
        let layout_epoch = collection.layouts.get_epoch();
        let layout = collection.layouts.get_current(&collection.spec, tenant);
        Self {
            topology,
            collection,
            tenant,
            alias: None,
            layout_epoch,
            layout_version: layout.version,
            shard_indexes: layout.shard_indexes,
            deadline,
            deadline_extension: None,
            admission_rank: None,
            described_token: Mutex::default(),
        }
    }

    /// Returns the route of the same request under another of its tenant's layouts.
    pub fn with_layout(&self, layout: TenantLayout) -> Self {
        Self {
            collection: self.collection.clone(),
            alias: self.alias.clone(),
            layout_version: layout.version,
            shard_indexes: layout.shard_indexes,
            described_token: Mutex::default(),
            ..*self
        }
    }

    /// Returns the route of a request for all tenants.
    pub fn with_all_shards(&self) -> Self {
        self.with_layout(TenantLayout {
            shard_indexes: (0..self.collection.get_shard_count()).collect(),
            ..TenantLayout::default()
        })
    }

    /// Learns the layout with which a shard refused this route.
    pub fn correct_layout(&self, error: &Error) -> Result<()> {
        let CollectionState { layouts, spec, .. } = &*self.collection;
        layouts.insert_correction(spec, self.tenant, self.layout_version, error)
    }

    /// Checks that a tenant is named exactly when the collection has tenants.
    pub fn check_tenant(&self, allows_all_tenants: bool) -> Result<()> {
        let name = &self.collection.spec.name;
        match (self.collection.spec.multi_tenant, self.tenant) {
            (true, "") if !allows_all_tenants => Err(Error::invalid_argument(format!(
                "tenant (shard key) is missing; collection {name:?} requires one"
            ))),
            (true, _) | (false, "") => Ok(()),
            (false, tenant) => Err(Error::invalid_argument(format!(
                "tenant (shard key) is {tenant:?}, but collection {name:?} has no tenants"
            ))),
        }
    }

    pub fn get_shard(&self, shard_index: u32) -> Result<&ShardState> {
        self.collection.get_shard(shard_index)
    }

    pub fn get_ranked_read(&self) -> Option<RankedRead<'_>> {
        self.admission_rank.map(|rank| RankedRead {
            collection_uuid: &self.collection.uuid,
            tenant: self.tenant,
            rank,
        })
    }

    /// Returns the `timeout_ms` of a request that is sent now.
    pub fn compute_node_timeout_ms(&self) -> u64 {
        let timeout = self.get_extended_deadline() - Instant::now();
        (timeout - MAX_RESPONSE_MARGIN.min(timeout / 8)).as_millis() as u64
    }

    pub fn build_target(&self, shard_index: u32) -> Target {
        Target {
            collection: self.collection.spec.name.clone(),
            tenant: self.tenant.to_owned(),
            route: Some(ShardRoute {
                alias: self.alias.as_ref().map(|alias| alias.build_route()),
                layout_epoch: Some(self.layout_epoch),
                layout_version: self.layout_version,
                follows_dependencies: self.tenant.is_empty(),
                supports_sparse_fields: !self.collection.spec.sparse_fields.is_empty(),
                ..ShardRoute::new(&self.collection.uuid, shard_index)
            }),
        }
    }

    /// Gives each of the tenant's shards a copy of `operation`.
    pub fn broadcast<O: Clone>(&self, operation: &O) -> Vec<(u32, O)> {
        self.shard_indexes
            .iter()
            .map(|&shard_index| (shard_index, operation.clone()))
            .collect()
    }

    /// Builds an operation for each shard that holds any of `elements`, preserving their order.
    pub fn split_by_id<T: Clone, O>(
        &self,
        elements: &[T],
        get_id: impl Fn(&T) -> Option<&ItemId>,
        build_operation: impl Fn(Vec<T>) -> O,
    ) -> Vec<(u32, O)> {
        let first_shard = self.shard_indexes[0];
        if self.shard_indexes.len() == 1 || elements.is_empty() {
            return vec![(first_shard, build_operation(elements.to_vec()))];
        }
        let mut parts = BTreeMap::<u32, Vec<T>>::new();
        for element in elements {
            let shard_index =
                get_id(element).map_or(first_shard, |id| get_item_shard(id, &self.shard_indexes));
            parts.entry(shard_index).or_default().push(element.clone());
        }
        parts
            .into_iter()
            .map(|(shard_index, part)| (shard_index, build_operation(part)))
            .collect()
    }
}

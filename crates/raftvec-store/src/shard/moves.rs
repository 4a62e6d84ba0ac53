//! What a node needs to know about the moves of a shard's tenants.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use raftvec_api::{ErrorCode, ReadRequest, Target, TenantMove, WriteRequest};
use raftvec_resharding::Access;

use super::Shard;
use crate::placement::{Scope, get_min_shard_count};
use crate::view::View;

const RECENT_ENDED_MOVE_COUNT: usize = 3;

fn iter_moves(view: &View) -> impl Iterator<Item = &TenantMove> {
    (view.placements.values()).filter_map(|placement| placement.tenant_move.as_ref())
}

impl Shard {
    /// Returns whether the read would be refused until a move has proceeded.
    pub fn is_read_delayed(&self, request: &ReadRequest) -> bool {
        let scope = request.operation.as_ref().map(Scope::from_read);
        self.is_delayed(&request.target, scope, Access::Read)
    }

    /// Returns whether the write would be refused until a move has proceeded.
    pub fn is_write_delayed(&self, request: &WriteRequest) -> bool {
        let scope = request.operation.as_ref().map(Scope::from_write);
        self.is_delayed(&request.target, scope, Access::Write)
    }

    /// Returns the number of live items, hidden ones included, in constant time.
    pub fn get_item_count(&self) -> u64 {
        self.published_view.load().items.live.row_count as u64
    }

    /// Returns how many shards the collection must have for this shard's moves to be valid.
    pub fn get_min_shard_count(&self) -> usize {
        get_min_shard_count(&self.published_view.load().placements)
    }

    /// Returns the epoch of the last override from which the shard has recovered, or 0.
    pub fn get_override_epoch(&self) -> u64 {
        self.published_view.load().last_override.epoch
    }

    /// Returns the epoch of the last override of any shard of the collection that this one knows of.
    pub fn get_layout_epoch(&self) -> u64 {
        self.published_view.load().last_override.layout_epoch
    }

    /// Returns whether the tenant is being compared or is quarantined after `force-rejoin`.
    pub fn is_fenced(&self, tenant_name: &str) -> bool {
        self.published_view.load().is_fenced(tenant_name)
    }

    /// Returns whether [`Self::is_fenced`] holds for any tenant.
    pub fn has_fences(&self) -> bool {
        !self.published_view.load().quarantines.fences.is_empty()
    }

    /// Lists the ids of the fences whose comparisons have no result yet.
    pub fn list_running_fence_ids(&self) -> Vec<u64> {
        let view = self.published_view.load();
        let fences = view.quarantines.fences.values();
        let running = fences.filter(|fence| fence.reason.is_empty());
        running.map(|fence| fence.fence_id).collect()
    }

    /// Returns the reason for each quarantined tenant whose home is this shard.
    pub fn list_quarantined_tenants(&self) -> BTreeMap<String, String> {
        let view = self.published_view.load();
        (view.quarantines.fences.iter())
            .filter(|(name, fence)| !fence.reason.is_empty() && view.is_home_shard(name))
            .map(|(name, fence)| (name.clone(), fence.reason.clone()))
            .collect()
    }

    /// Lists the running moves of the tenants whose home is this shard.
    pub fn list_running_moves(&self) -> Vec<TenantMove> {
        let view = self.published_view.load();
        iter_moves(&view)
            .filter(|known| known.is_running())
            .cloned()
            .collect()
    }

    /// Lists the running moves and a few ended ones, most recently changed first.
    pub fn list_recent_moves(&self) -> Vec<TenantMove> {
        let view = self.published_view.load();
        let mut moves = Vec::from_iter(iter_moves(&view));
        moves.sort_by_key(|known| Reverse((known.is_running(), known.log_index)));
        let running_count = moves.partition_point(|known| known.is_running());
        let selected = moves
            .into_iter()
            .take(running_count + RECENT_ENDED_MOVE_COUNT);
        selected
            .map(|known| TenantMove {
                cutover: None,
                ..known.clone()
            })
            .collect()
    }

    /// Counts the latest moves of the tenants whose home is this shard, by the name of their state.
    pub fn count_moves_by_state(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for known in iter_moves(&self.published_view.load()) {
            *counts.entry(known.format_state()).or_default() += 1;
        }
        counts
    }

    /// Returns the latest move of a tenant whose home is this shard.
    pub fn find_move(&self, tenant_name: &str) -> Option<TenantMove> {
        let view = self.published_view.load();
        view.placements.get(tenant_name)?.tenant_move.clone()
    }

    /// See [`raftvec_resharding::Placement::has_ended_copy`].
    pub fn has_ended_copy(&self, tenant_name: &str, layout_version: u64) -> bool {
        let view = self.published_view.load();
        (view.placements.get(tenant_name)).is_some_and(|known| known.has_ended_copy(layout_version))
    }

    fn is_delayed(&self, target: &Option<Target>, scope: Option<Scope>, access: Access) -> bool {
        let view = self.published_view.load();
        // A shard without a placement has at most a lagging replica, which a router avoids.
        !view.placements.is_empty()
            && target.as_ref().zip(scope).is_some_and(|(target, scope)| {
                let verdict = view.check_route(target, scope, access);
                verdict.is_err_and(|error| {
                    error.code() == ErrorCode::Unavailable && error.layout_epoch == 0
                })
            })
    }
}

//! The requests for a purge that follow from an entry, and its effects outside the segments.

use raftvec_api::write_request::Operation;
use raftvec_api::{
    CLUSTER_VERSION_1, CLUSTER_VERSION_3, CLUSTER_VERSION_5, IdList, TenantLayout, WriteRequest,
};
use raftvec_resharding::Access;

use super::refusals::redact_item_id;
use crate::apply::{DecodedEntry, State};
use crate::index_removal::{IndexRemoval, IndexRemovals};
use crate::placement::Scope;
use crate::view::View;

impl State {
    /// Must follow each applied entry, and the adoption of a snapshot, which has no `entry`.
    /// `previous_version` is the `format_version` before it.
    pub fn update_purge(&mut self, entry: Option<&DecodedEntry>, previous_version: u32) {
        let view = &mut self.view;
        // The leader may run an earlier release, which would never start the requested sweep.
        if view.format_version < CLUSTER_VERSION_3 {
            return;
        }
        if previous_version < CLUSTER_VERSION_3 {
            view.request_upgrade_purge(previous_version);
        }
        // Earlier versions left the data of retries in the log, and deleted vectors in centers.
        if previous_version < CLUSTER_VERSION_5
            && view.format_version >= CLUSTER_VERSION_5
            && view.count_deletions() > 0
        {
            view.schedule_purge();
        }
        if entry
            .and_then(DecodedEntry::get_write)
            .is_some_and(|request| view.is_foreign_write(request))
        {
            view.request_purge();
        }
        if view.purge.requested_index == view.applied_index {
            view.remove_empty_indexes(&mut self.index_removals);
        }
        if view.purge.started_index == view.applied_index {
            self.deduplication.update_results(redact_item_id);
        }
    }
}

impl View {
    /// Returns the tenant's layout if `request` writes items under an earlier one. Layout versions
    /// never fall, so the request will never apply.
    pub fn find_newer_layout(&self, request: &WriteRequest) -> Option<Box<TenantLayout>> {
        let target = request.target.as_ref()?;
        if Scope::from_write(request.operation.as_ref()?) != Scope::Items {
            return None;
        }
        let error = self.check_route(target, Scope::Items, Access::Read).err()?;
        (error.layout).filter(|layout| layout.version > target.get_layout_version())
    }

    /// Drops the indexes of the tenants without items, whose centers derive from deleted vectors.
    pub fn remove_empty_indexes(&mut self, removals: &mut IndexRemovals) {
        if self.format_version >= CLUSTER_VERSION_3 {
            let ids = self.tenants.release_unused_ids().into_iter();
            (removals.immediate).extend(ids.map(|tenant_id| IndexRemoval::Tenant { tenant_id }));
        }
    }

    /// Returns whether `request` carries data of a tenant whose deletion will not reach this shard.
    fn is_foreign_write(&self, request: &WriteRequest) -> bool {
        self.find_newer_layout(request).is_some_and(|layout| {
            !layout.shard_indexes.contains(&self.config.shard_index)
                && request.operation != Some(Operation::Delete(IdList::default()))
        })
    }

    /// Gives all replicas the same request. Release 0.1.0 recorded none, and the purges of 0.2.0
    /// left data in state files and in the logs of a tenant's earlier shards.
    fn request_upgrade_purge(&mut self, previous_version: u32) {
        if self.count_deletions() > 0
            || !self.placements.is_empty()
            || (self.tenants.values()).any(|tenant| tenant.declaration.is_some())
        {
            self.request_purge();
        } else if previous_version == CLUSTER_VERSION_1 {
            self.purge.requested_index = 0;
        }
    }
}

//! Sends declarations and moves to a tenant's home shard.

use raftvec_api::sharding::get_home_shard;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    DeclareTenant, Describe, Error, ErrorCode, MergeDeletedTenant, MoveTenant, Result,
    TenantLayout, WriteResponse,
};
use tokio::time::timeout_at;

use crate::read::merge::merge_descriptions;
use crate::read::{describe_each_shard, describe_shards};
use crate::routing::Route;
use crate::write::Writer;

/// Returns the version of the route's layout if none of its shards has the explicit tenant.
async fn find_deleted_layout_version(route: &Route<'_>) -> Result<Option<u64>> {
    let mut is_deleted = true;
    for result in describe_each_shard(route, Describe::default()).await {
        match result {
            Ok(_) => is_deleted = false,
            Err(error) if error.code() == ErrorCode::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    Ok(is_deleted.then_some(route.layout_version))
}

impl Writer<'_> {
    pub(crate) async fn move_tenant(&self, request: &MoveTenant) -> Result<WriteResponse> {
        let get_shard_count = || self.route.collection.get_shard_count() as usize;
        if request.check_shard_count(get_shard_count()).is_err() {
            self.route.topology.fetch(true).await?;
            request.check_shard_count(get_shard_count())?;
        }
        self.write_home_shard(&Operation::MoveTenant(request.clone()))
            .await
    }

    pub(crate) async fn merge_deleted_tenant(&self) -> Result<WriteResponse> {
        let deleted_layout_version = find_deleted_layout_version(self.route).await?;
        // A write with a caller's id must leave a record, even if it changes nothing.
        if deleted_layout_version.is_none() && self.caller_write_id.is_none() {
            return Ok(WriteResponse {
                token: Some(self.route.described_token.lock().clone()),
                ..WriteResponse::default()
            });
        }
        let merge = MergeDeletedTenant {
            deleted_layout_version,
        };
        self.write_home_shard(&Operation::MergeDeletedTenant(merge))
            .await
    }

    /// The id must not depend on whether the router has learned the layout, and must differ from
    /// that of a creation which follows a declaration in the same HTTP request.
    async fn write_home_shard(&self, operation: &Operation) -> Result<WriteResponse> {
        let write_id = (self.caller_write_id).map(|write_id| write_id.scope_to_layout(u64::MAX));
        let writer = Writer {
            route: &self.route.with_layout(TenantLayout::default()),
            caller_write_id: write_id.as_ref(),
            ..*self
        };
        let home_shard = get_home_shard(self.route.tenant, self.route.collection.spec.shard_count);
        writer.write_shard(home_shard, operation).await
    }

    pub(crate) async fn declare_tenant(
        &self,
        mut declaration: DeclareTenant,
    ) -> Result<WriteResponse> {
        let Route {
            collection,
            tenant,
            deadline,
            ..
        } = self.route;
        let home_shard = get_home_shard(tenant, collection.spec.shard_count);
        // The version needs a key that covers all tenants, as the choice of shards does.
        let may_send_version =
            declaration.shard_indexes.is_empty() || !self.route.shard_indexes.contains(&home_shard);
        declaration.deleted_layout_version =
            (find_deleted_layout_version(self.route).await?).filter(|_| may_send_version);
        let _guard = timeout_at(*deadline, collection.declaration_lock.lock())
            .await
            .map_err(|_| {
                Error::overloaded("earlier tenant declarations did not finish within the timeout")
            })?;
        if declaration.shard_indexes.is_empty() {
            let shard_count = self.compute_shard_count(&declaration);
            declaration.shard_indexes = self.choose_shards(home_shard, shard_count).await?;
        }
        declaration.shard_count = 0;
        let response = self
            .write_home_shard(&Operation::DeclareTenant(declaration))
            .await?;
        if let Some(layout) = &response.layout {
            collection.layouts.insert(
                &collection.spec,
                tenant,
                self.route.layout_epoch,
                layout.clone(),
            );
        }
        Ok(response)
    }

    /// The route's spec is the first that the router saw, and the target can change.
    fn compute_shard_count(&self, declaration: &DeclareTenant) -> usize {
        let Route {
            topology,
            collection,
            ..
        } = self.route;
        let topology = topology.get_cached();
        let mut collections = topology.iter().flat_map(|topology| &topology.collections);
        let current = collections.find(|current| current.uuid == collection.uuid);
        let spec = current.and_then(|current| current.spec.as_ref());
        declaration.compute_shard_count(spec.unwrap_or(&collection.spec))
    }

    /// Chooses the least-loaded shards. A shard's load counts declared items that have yet to arrive.
    async fn choose_shards(&self, home_shard: u32, shard_count: usize) -> Result<Vec<u32>> {
        let all_tenants = Route::new(
            self.route.topology,
            self.route.collection.clone(),
            "",
            self.route.deadline,
        );
        let descriptions = describe_shards(&all_tenants, Describe::default()).await?;
        let declared_item_counts = merge_descriptions(&descriptions).declared_item_counts;
        let mut shard_indexes = all_tenants.shard_indexes;
        // Ties go to the shards from the home shard on, which spreads concurrent routers' choices.
        shard_indexes.rotate_left(home_shard as usize);
        shard_indexes.sort_by_key(|shard_index| {
            let declared_count = declared_item_counts.get(shard_index).copied().unwrap_or(0);
            declared_count.max(descriptions[*shard_index as usize].item_count)
        });
        shard_indexes.truncate(shard_count);
        shard_indexes.sort_unstable();
        Ok(shard_indexes)
    }
}

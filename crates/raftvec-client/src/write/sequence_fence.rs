//! Enforces a caller's `lowest_outstanding_sequence` on the records that its write does not reach.
//!
//! A caller's writes of items are recorded under an id for each layout. Before a write is acknowledged,
//! each shard of the tenant records a fence: an empty operation with the write's id. One layout
//! suffices, because a delayed write visits the retired layouts first. Declarations, move requests and
//! changes for all tenants have ids that depend on no layout, and get fences of their own.

use futures::FutureExt;
use futures::future::try_join;
use raftvec_api::sharding::get_home_shard;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Error, ErrorCode, FenceSequences, IdList, Result, WriteId, WriteResponse, scope_to_tenant,
};

use crate::write::Writer;

impl Writer<'_> {
    /// Succeeds once the write has applied, and none that its caller has abandoned can apply.
    pub async fn write(&self, operation: &Operation) -> Result<WriteResponse> {
        let write_id = (self.caller_write_id).filter(|id| id.lowest_outstanding_sequence > 0);
        match write_id {
            Some(write_id) => self.write_with_fences(operation, write_id).boxed().await,
            None => Ok(self.write_without_fences(operation).await?.0),
        }
    }

    async fn write_with_fences(
        &self,
        operation: &Operation,
        write_id: &WriteId,
    ) -> Result<WriteResponse> {
        let sequences = &self.route.collection.finished_sequences;
        let client_id = scope_to_tenant(write_id.get_unscoped_client_id(), self.route.tenant);
        let lowest_sequence = write_id.lowest_outstanding_sequence;
        let needs_fences = sequences.get_lowest_unfinished(&client_id) < lowest_sequence;
        // This fence records no result, so it need not wait for that of the write.
        let fence_layout_changes = async {
            match needs_fences {
                true => self.fence_id(&write_id.scope_to_layout(u64::MAX)).await,
                false => Ok(()),
            }
        };
        let write = self.write_without_fences(operation);
        let ((response, has_reached_all_shards), mut fence_result) =
            try_join(write, fence_layout_changes.map(Ok)).await?;
        if needs_fences && fence_result.is_ok() {
            fence_result = self
                .fence_other_writes(write_id, has_reached_all_shards)
                .await;
        }
        if let Err(error) = fence_result {
            let error = Error::outcome_unknown(format!(
                "the write applied, but a shard has not recorded \
                 lowest_outstanding_sequence={lowest_sequence}: {error}"
            ));
            return Err(error.add_token(&response.token.unwrap_or_default()));
        }
        sequences.record_acknowledgement(client_id, write_id);
        Ok(response)
    }

    /// Must follow the success of the whole write.
    async fn fence_other_writes(
        &self,
        write_id: &WriteId,
        has_reached_all_shards: bool,
    ) -> Result<()> {
        if !has_reached_all_shards {
            self.write_fences().await?;
        }
        // Changes for all tenants have the id of layout 0.
        let collection = &self.route.collection;
        if self.route.tenant.is_empty()
            && collection.layouts.get_current(&collection.spec, "").version > 0
        {
            self.fence_id(write_id).await?;
        }
        Ok(())
    }

    /// Fences `write_id` itself on the tenant's home shard, or on all shards for the empty name.
    async fn fence_id(&self, write_id: &WriteId) -> Result<()> {
        if !self.has_cluster_version_5() {
            return Ok(());
        }
        let mut route = self.route.with_all_shards();
        // A shard accepts a fence under any alias, so its answer must not confirm this one.
        route.alias = None;
        if !route.tenant.is_empty() {
            route.shard_indexes = vec![get_home_shard(
                route.tenant,
                route.collection.spec.shard_count,
            )];
        }
        let writer = Writer {
            route: &route,
            caller_write_id: Some(write_id),
            node_id: None,
        };
        let parts = route.broadcast(&Operation::FenceSequences(FenceSequences {}));
        let results = writer.write_parts(&parts).await;
        (results.into_iter()).try_for_each(|(_, result)| result.map(drop))
    }

    async fn write_fences(&self) -> Result<()> {
        let collection = &self.route.collection;
        loop {
            let layout = collection
                .layouts
                .get_current(&collection.spec, self.route.tenant);
            let route = &self.route.with_layout(layout);
            let writer = Writer {
                route,
                node_id: None,
                ..*self
            };
            let parts = route.broadcast(&Operation::Delete(IdList::default()));
            let results = writer.write_parts(&parts).await;
            let mut errors = results.into_iter().filter_map(|(_, result)| result.err());
            // A shard on which the tenant is deleted has recorded the id with its refusal.
            match errors.find(|error| error.code() != ErrorCode::NotFound) {
                Some(error) if error.code() == ErrorCode::StaleLayout => {
                    route.correct_layout(&error)?
                }
                error => return error.map_or(Ok(()), Err),
            }
        }
    }
}

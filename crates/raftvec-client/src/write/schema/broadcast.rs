//! Sends a write for all tenants to every shard, and repeats it until it has missed no tenant
//! move. See [`crate::read::all_tenants`].

use std::collections::BTreeSet;

use futures::future::join_all;
use raftvec_api::sharding::get_initial_layout;
use raftvec_api::write_request::Operation as WriteOperation;
use raftvec_api::{Error, Result, WriteResponse};

use crate::read::all_tenants::has_missed_move;
use crate::read::merge::merge_write_results;
use crate::write::preconditions::check_change_for_all_tenants;
use crate::write::schema::schema_agreement::check_agreement;
use crate::write::write_id::scope_to_layout;
use crate::write::{PartResults, Writer};

impl Writer<'_> {
    /// `operation` must be idempotent.
    pub(crate) async fn write_all_tenants(
        &self,
        operation: &WriteOperation,
    ) -> Result<WriteResponse> {
        let required_generations = check_change_for_all_tenants(self.route, operation).await?;
        let mut write_id = self.caller_write_id.cloned();
        let mut earlier_results = Vec::new();
        loop {
            let writer = Writer {
                caller_write_id: write_id.as_ref(),
                ..*self
            };
            let results = writer
                .write_shards_with_schema(operation, &required_generations)
                .await;
            let tokens = (results.iter())
                .map(|(index, result)| (*index, result.as_ref().ok().map(|part| &part.token)));
            let is_final = !has_missed_move(self.route, tokens);
            earlier_results.extend(results);
            if is_final {
                let response = merge_write_results(earlier_results)?;
                check_agreement(self.route, operation, &response).await?;
                return Ok(response);
            }
            write_id = write_id.map(|write_id| scope_to_layout(&write_id, u64::MAX));
        }
    }

    /// Writes to the initial shards, and then to the added shards that the responses name. Every
    /// move involves the tenant's home shard, which is an initial one, so none is missed.
    ///
    /// A retry gets the recorded responses, and so reaches the shards of the first attempt. With the
    /// router's shard count, it would apply again on a shard that has adopted a later schema.
    async fn write_shards_with_schema(
        &self,
        operation: &WriteOperation,
        required_generations: &[String],
    ) -> PartResults {
        let collection = &self.route.collection;
        let route = &self
            .route
            .with_layout(get_initial_layout(&collection.spec, ""));
        let writer = Writer { route, ..*self };
        let mut shard_indexes = BTreeSet::from_iter(route.shard_indexes.iter().copied());
        let (mut results, other_operation) = writer
            .order_on_first_shard(operation, required_generations)
            .await;
        loop {
            let responses = results
                .iter()
                .filter_map(|(_, result)| result.as_ref().ok());
            for token in responses.filter_map(|response| response.token.as_ref()) {
                shard_indexes.extend(token.positions.keys());
            }
            shard_indexes.retain(|index| results.iter().all(|(written, _)| written != index));
            if shard_indexes.is_empty() {
                return results;
            }
            let write_part = async |index: u32| {
                let operation = other_operation.as_ref().map_err(Error::clone)?;
                writer.write_schema_change(index, operation).await
            };
            let mut writes = Vec::new();
            for &index in &shard_indexes {
                writes.push(write_part(index));
            }
            let responses = join_all(writes).await;
            results.extend(std::iter::zip(
                std::mem::take(&mut shard_indexes),
                responses,
            ));
        }
    }
}

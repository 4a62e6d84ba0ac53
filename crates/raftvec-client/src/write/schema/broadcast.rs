//! Sends a write for all tenants to every shard, and repeats it until it has missed no tenant
//! move. See [`crate::read::all_tenants`].

use std::collections::BTreeSet;

use futures::future::join_all;
use raftvec_api::sharding::get_initial_layout;
use raftvec_api::write_request::Operation as WriteOperation;
use raftvec_api::{Error, Result, WriteId, WriteResponse};

use crate::read::all_tenants::has_missed_move;
use crate::read::merge::merge_write_results;
use crate::write::preconditions::check_change_for_all_tenants;
use crate::write::schema::schema_agreement::{
    Setting, check_agreement, should_skip_overridden_shards,
};
use crate::write::{PartResults, Writer};

fn may_have_lost_result((_, result): &(u32, Result<WriteResponse>)) -> bool {
    result
        .as_ref()
        .is_err_and(|error| error.may_have_lost_result)
}

impl Writer<'_> {
    /// `operation` must be idempotent.
    pub(crate) async fn write_all_tenants(
        &self,
        operation: &WriteOperation,
    ) -> Result<WriteResponse> {
        let required_generations = check_change_for_all_tenants(self.route, operation).await?;
        // The other changes concern names, which are never reused, so a repetition has no effect.
        let mut write_id = self.caller_write_id.map(|write_id| WriteId {
            requires_intact_results: Setting::from_operation(operation).is_some(),
            ..write_id.clone()
        });
        let mut earlier_results = Vec::new();
        loop {
            let writer = Writer {
                caller_write_id: write_id.as_ref(),
                ..*self
            };
            let mut results = writer
                .write_shards_with_schema(operation, &required_generations)
                .await;
            if let Some(write_id) = write_id.as_mut().filter(|id| id.requires_intact_results)
                && results.iter().any(may_have_lost_result)
            {
                let should_skip = self.resolve_lost_results(operation, &mut results).await;
                earlier_results.extend(results);
                if should_skip != Some(false) {
                    let mut response = merge_write_results(earlier_results)?;
                    let token = response.token.get_or_insert_default();
                    token.merge(&self.route.described_token.lock());
                    return Ok(response);
                }
                write_id.requires_intact_results = false;
                continue;
            }
            let tokens = (results.iter())
                .map(|(index, result)| (*index, result.as_ref().ok().map(|part| &part.token)));
            let is_final = !has_missed_move(self.route, tokens);
            earlier_results.extend(results);
            if is_final {
                let response = merge_write_results(earlier_results)?;
                check_agreement(self.route, operation, &response).await?;
                return Ok(response);
            }
            write_id = write_id.map(|write_id| write_id.scope_to_layout(u64::MAX));
        }
    }

    /// Decides for the shards that `force-rejoin` has overridden. Such a shard has regained the
    /// schema of the others but not their results, so a retry would undo a later change on it alone.
    ///
    /// Returns whether `operation` succeeds without reaching those shards, and removes their
    /// refusals from `results`. If a failure leaves that unknown, they get its error instead.
    async fn resolve_lost_results(
        &self,
        operation: &WriteOperation,
        results: &mut PartResults,
    ) -> Option<bool> {
        let lost_results =
            Vec::from_iter(results.extract_if(.., |part| may_have_lost_result(part)));
        let verdict = match results.iter().find_map(|(_, result)| result.as_ref().err()) {
            Some(error) => Err(error.clone()),
            None if results.is_empty() => Ok(false),
            None => {
                should_skip_overridden_shards(self.route, operation, results, &lost_results).await
            }
        };
        if let Err(error) = &verdict {
            results.extend(
                lost_results
                    .iter()
                    .map(|(index, _)| (*index, Err(error.clone()))),
            );
        }
        verdict.ok()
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

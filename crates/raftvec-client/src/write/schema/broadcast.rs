//! Sends a write for all tenants to every shard, and repeats it until it has missed no tenant
//! move. See [`crate::read::all_tenants`].

use std::collections::BTreeSet;

use futures::future::join_all;
use raftvec_api::sharding::get_initial_layout;
use raftvec_api::write_request::Operation as WriteOperation;
use raftvec_api::{Error, RecordRefusal, Result, WriteId, WriteResponse};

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

fn is_duplicate((_, result): &(u32, Result<WriteResponse>)) -> bool {
    result.as_ref().is_ok_and(|response| response.is_duplicate)
}

impl Writer<'_> {
    /// `operation` must be idempotent.
    pub(crate) async fn write_all_tenants(
        &self,
        operation: &WriteOperation,
    ) -> Result<WriteResponse> {
        let required_generations = match check_change_for_all_tenants(self.route, operation).await {
            Ok(names) => names,
            Err(refusal) => {
                self.refuse_change_unless_applied(refusal, operation)
                    .await?;
                Vec::new()
            }
        };
        if matches!(operation, WriteOperation::SetTenantPolicy(policy) if !policy.is_explicit) {
            self.finish_all_deletions().await?;
        }
        // The other changes concern names, which are never reused, so a repetition has no effect.
        let mut write_id = self.caller_write_id.map(|write_id| WriteId {
            requires_intact_results: Setting::from_operation(operation).is_some(),
            ..write_id.clone()
        });
        let (mut earlier_results, mut may_repeat) = (PartResults::new(), true);
        loop {
            let writer = Writer {
                caller_write_id: write_id.as_ref(),
                ..*self
            };
            let mut results = match may_repeat {
                false => writer.fetch_recorded_repetition().await?,
                true => (writer.write_shards_with_schema(operation, &required_generations)).await,
            };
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
            // A repetition for an earlier attempt would undo the changes that have followed it.
            may_repeat = write_id.is_none()
                || Setting::from_operation(operation).is_none()
                || !earlier_results.iter().any(is_duplicate);
            write_id = write_id.map(|write_id| write_id.scope_to_layout(u64::MAX));
        }
    }

    /// Returns the results of the repetition that an earlier attempt has made, and applies nothing.
    async fn fetch_recorded_repetition(&self) -> Result<PartResults> {
        let lookup = WriteOperation::RecordRefusal(RecordRefusal::default());
        let results = self.write_shards_with_schema(&lookup, &[]).await;
        match results.iter().find_map(|(_, result)| result.as_ref().err()) {
            None => Ok(results),
            Some(error) => Err(Error::outcome_unknown(format!(
                "the change applied on all shards, but may have missed a tenant that moved between its \
                 attempts; to apply it to all tenants, use a new Idempotency-Key or write id: {error}"
            ))),
        }
    }

    /// Returns the `refusal` of the router's checks, unless an earlier attempt passed them.
    async fn refuse_change_unless_applied(
        &self,
        refusal: Error,
        operation: &WriteOperation,
    ) -> Result<()> {
        if !self.has_cluster_version_5() {
            return Err(refusal);
        }
        let route = &(self.route).with_layout(get_initial_layout(&self.route.collection.spec, ""));
        let (writer, parts) = (Writer { route, ..*self }, route.broadcast(operation));
        merge_write_results(writer.refuse_unless_applied(refusal, &parts).await?).map(drop)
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
    pub(crate) async fn write_shards_with_schema(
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

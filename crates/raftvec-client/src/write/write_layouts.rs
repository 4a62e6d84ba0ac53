//! Applies a write once although its tenant's layout changes.
//!
//! The result of a write stays on the shard that applied it. A write with a caller's id may repeat
//! one that another router sent under an earlier layout, so it visits the recently retired layouts
//! first, oldest first. Each of their shards returns its recorded result, or `STALE_LAYOUT`, which
//! proves that its part never applied there and never will. Only the ids of those parts go on to
//! the next layout, so every router computes the same parts.

use raftvec_api::payload_edit::Selection;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Error, ErrorCode, FetchResult, Filter, IdList, IdSlices, ItemId, Result, WriteResponse,
};

use crate::read::fan_out_memory::reserve_write_copies;
use crate::read::merge::merge_write_results;
use crate::routing::Route;
use crate::write::schema::tenant_agreement::{check_tenant_agreement, find_redundant_result};
use crate::write::{PartResults, Writer};

impl Writer<'_> {
    /// Also returns whether the write had a part on every shard of its last layout. With `is_lookup`,
    /// it applies nothing, and only collects the recorded results.
    pub(crate) async fn write_across_layouts(
        &self,
        operation: &Operation,
        is_lookup: bool,
    ) -> Result<(WriteResponse, bool)> {
        let (collection, tenant) = (&self.route.collection, self.route.tenant);
        let _reservation = reserve_write_copies(operation, self.route.shard_indexes.len())?;
        let mut min_version = 0;
        let mut remainder = None;
        let mut applied_results = PartResults::new();
        loop {
            let operation = remainder.as_ref().unwrap_or(operation);
            let (layout, is_retired) =
                collection
                    .layouts
                    .select_next(&collection.spec, tenant, |layout| {
                        self.caller_write_id.is_some() && layout.version >= min_version
                    });
            let route = self.route.with_layout(layout);
            let writer = Writer {
                route: &route,
                ..*self
            };
            let results = if is_retired || is_lookup {
                // The caller has chosen the node for the shards of the current layout.
                let writer = Writer {
                    node_id: None,
                    ..writer
                };
                // The shards of a retired layout apply nothing, so an empty operation suffices.
                let lookup = match is_lookup {
                    true => Operation::FetchResult(FetchResult {}),
                    false => Operation::Delete(IdList::default()),
                };
                Ok(writer.fetch_recorded_results(operation, &lookup).await)
            } else {
                // A write with a caller's id must leave a record, even if it changes nothing.
                if self.caller_write_id.is_none()
                    && self.node_id.is_none()
                    && applied_results.is_empty()
                    && let Some(result) = find_redundant_result(&route, operation).await
                {
                    return result.map(|response| (response, false));
                }
                match operation {
                    Operation::DeleteTenant(deletion)
                        if route.shard_indexes.len() > 1 && self.has_cluster_version_5() =>
                    {
                        Box::pin(writer.write_split_deletion(deletion)).await
                    }
                    _ => writer.write_in_layout(operation).await,
                }
            };
            let mut results = match results {
                Ok(results) => results,
                Err(error) => match learn_layout(&route, &error) {
                    Ok(()) => continue,
                    Err(error) if applied_results.is_empty() => return Err(error),
                    Err(error) => vec![(route.shard_indexes[0], Err(error))],
                },
            };
            // A repetition finishes a deletion that some shards have applied already.
            if matches!(operation, Operation::DeleteTenant(_)) && !results.iter().all(is_not_found)
            {
                // A tenant with a mark moves only after its deletion has been finished on all shards.
                let has_marked_tenant = (results.iter().flat_map(|(_, result)| result))
                    .any(|response| response.deleted_incarnation.is_some());
                for (_, result) in &mut results {
                    if let Err(error) = result
                        && (error.code() == ErrorCode::NotFound
                            || has_marked_tenant && learn_layout(&route, error).is_ok())
                    {
                        *result = Ok(WriteResponse {
                            token: error.token.as_deref().cloned(),
                            ..WriteResponse::default()
                        });
                    }
                }
            }
            let mut is_refused_as_stale = false;
            let mut has_failed = false;
            for error in results
                .iter_mut()
                .filter_map(|(_, result)| result.as_mut().err())
            {
                match learn_layout(&route, error) {
                    // It is reported only together with a failure, which then takes precedence.
                    Ok(()) => {
                        (is_refused_as_stale, *error) = (true, Error::unavailable(&error.message))
                    }
                    Err(failure) => (has_failed, *error) = (true, failure),
                }
            }
            if has_failed || !is_refused_as_stale {
                let has_reached_all_shards = results.len() == route.shard_indexes.len();
                applied_results.extend(results);
                let response = merge_write_results(applied_results)?;
                if !is_lookup {
                    check_tenant_agreement(&route, operation, &response).await?;
                }
                return Ok((response, has_reached_all_shards));
            }
            results.retain(|(_, result)| result.is_ok());
            if let Some((shard_index, result)) = results.first() {
                let mut operation = exclude_ids(operation.clone(), find_slices(&route, &results));
                if let (true, Ok(response)) = (*shard_index == route.shard_indexes[0], result) {
                    writer.assign_ticket(&mut operation, response);
                }
                remainder = Some(operation);
            }
            applied_results.extend(results);
            min_version = route.layout_version + 1;
        }
    }
}

/// Succeeds if `error` reveals a newer layout. Otherwise it returns the error to report.
fn learn_layout(route: &Route<'_>, error: &Error) -> Result<()> {
    if error.code() == ErrorCode::StaleLayout {
        return route.correct_layout(error);
    }
    Err(error.clone().add_token(&route.described_token.lock()))
}

fn is_not_found((_, result): &(u32, Result<WriteResponse>)) -> bool {
    matches!(result, Err(error) if error.code() == ErrorCode::NotFound)
}

fn find_slices(route: &Route<'_>, results: &PartResults) -> IdSlices {
    let has_result = |shard_index| results.iter().any(|(index, _)| index == shard_index);
    let shards = std::iter::zip(0.., &route.shard_indexes);
    IdSlices {
        slice_count: route.shard_indexes.len() as u32,
        indexes: Vec::from_iter(
            shards.filter_map(|(index, shard)| has_result(shard).then_some(index)),
        ),
    }
}

/// Returns the operation without its effects on the ids in `slices`. A change to the state of the
/// whole tenant is idempotent, and repeats on all its shards.
fn exclude_ids(mut operation: Operation, slices: IdSlices) -> Operation {
    let is_kept = |id: Option<&ItemId>| id.is_none_or(|id| !slices.contains(id));
    let restrict_filter = |filter: &mut Filter| filter.exclude_slices(slices.clone());
    match &mut operation {
        Operation::Upsert(upsert) => upsert.items.retain(|item| is_kept(item.id.as_ref())),
        Operation::ConditionalUpsert(upsert) => {
            upsert.items.retain(|item| is_kept(item.id.as_ref()));
            upsert.delete_filter.iter_mut().for_each(restrict_filter);
        }
        Operation::UpdateVectors(update) => update.items.retain(|item| is_kept(item.id.as_ref())),
        Operation::Backfill(backfill) => {
            backfill.vectors.retain(|entry| is_kept(entry.id.as_ref()))
        }
        Operation::Delete(list) => list.ids.retain(|id| is_kept(Some(id))),
        Operation::DeleteByFilter(filter) => restrict_filter(filter),
        Operation::EditPayload(edit) => match &mut edit.selection {
            Some(Selection::Ids(list)) => list.ids.retain(|id| is_kept(Some(id))),
            Some(Selection::Filter(filter)) => restrict_filter(filter),
            None => {}
        },
        Operation::DeleteTenant(deletion) => {
            restrict_filter(deletion.remainder.get_or_insert_with(|| Filter::and([])))
        }
        Operation::CreateTenant(_)
        | Operation::ChangeGeneration(_)
        | Operation::ChangePayloadIndex(_)
        | Operation::SetTenantPolicy(_)
        | Operation::DeclareTenant(_)
        | Operation::MergeDeletedTenant(_)
        | Operation::RecordRefusal(_)
        | Operation::FenceSequences(_)
        | Operation::FenceAliases(_)
        | Operation::FetchResult(_)
        | Operation::MoveTenant(_)
        | Operation::MoveStep(_) => {}
    }
    operation
}

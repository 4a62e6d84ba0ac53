//! Keeps a write that one shard refuses for its stored items from applying on the others.
//!
//! Only that shard can tell a write to refuse from the retry of one that has applied, so the router
//! finds its part and sends that first.

use std::collections::{BTreeMap, HashSet};

use futures::future::try_join_all;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Error, ErrorCode, Filter, GenerationStatus, RecordRefusal, Result, UpdateVectors,
};

use crate::read::{count_matches, find_existing_ids};
use crate::routing::Route;
use crate::transport::connector::convert_to_refusal;
use crate::write::preconditions::{check_vectors, fetch_description};
use crate::write::{PartResults, Writer};

impl Writer<'_> {
    /// Returns the index of one of `parts` that its shard will refuse because of the stored items,
    /// unless it repeats a write that has applied.
    pub(crate) async fn find_part_failing_precondition(
        &self,
        parts: &[(u32, Operation)],
    ) -> Result<Option<usize>> {
        match find_part_with_missing_id(self.route, parts).await? {
            None if matches!(parts[0].1, Operation::UpdateVectors(_)) => {
                Box::pin(self.find_part_with_incomplete_replacement(parts)).await
            }
            None if matches!(parts[0].1, Operation::EditPayload(_)) => {
                Box::pin(self.find_oversized_edit(parts)).await
            }
            index => Ok(index),
        }
    }

    /// Returns the index of one of `parts` that exceeds a limit on the size of its edited payloads.
    async fn find_oversized_edit(&self, parts: &[(u32, Operation)]) -> Result<Option<usize>> {
        let dry_runs = (parts.iter()).map(|(index, part)| self.is_dry_run_refused(*index, part));
        let refusals = try_join_all(dry_runs).await?;
        Ok(refusals.into_iter().position(|is_refused| is_refused))
    }

    /// Returns the index of one of `parts` that replaces a vector and omits a generation which
    /// it must carry.
    async fn find_part_with_incomplete_replacement(
        &self,
        parts: &[(u32, Operation)],
    ) -> Result<Option<usize>> {
        let mut generations = fetch_description(self.route).await?.generations;
        if matches!(&parts[0].1, Operation::UpdateVectors(update) if !update.removes_omitted_vectors)
        {
            // A shard then also refuses the omission of an inactive generation that the item has.
            (generations.iter_mut()).for_each(|status| status.active = true);
        }
        let mut first_index = None;
        for (index, (shard_index, part)) in parts.iter().enumerate() {
            if let Operation::UpdateVectors(update) = part
                && may_replace_incompletely(self.route, *shard_index, update, &generations).await?
            {
                if first_index.is_some() && self.is_dry_run_refused(*shard_index, part).await? {
                    return Ok(Some(index));
                }
                first_index.get_or_insert(index);
            }
        }
        Ok(first_index)
    }

    /// Only a shard can tell the size of an edited payload, or whether a vector is identical to the
    /// stored one, and so replaces nothing.
    async fn is_dry_run_refused(&self, shard_index: u32, part: &Operation) -> Result<bool> {
        let writer = Writer {
            caller_write_id: None,
            ..*self
        };
        let mut dry_run = part.clone();
        match &mut dry_run {
            Operation::UpdateVectors(update) => update.is_dry_run = true,
            Operation::EditPayload(edit) => edit.is_dry_run = true,
            _ => return Ok(false),
        }
        match writer.write_shard(shard_index, &dry_run).await {
            Ok(_) => Ok(false),
            Err(error) if error.is_final_refusal() => Ok(true),
            Err(error) => Err(convert_to_refusal(error)),
        }
    }

    /// Sends the other parts only once the first has applied.
    pub(crate) async fn write_through_first_shard(
        &self,
        mut parts: Vec<(u32, Operation)>,
    ) -> Result<PartResults> {
        let (first_part, other_parts) = parts.split_at_mut(1);
        let mut results = self.write_parts(first_part).await;
        let other_results = match &results[0].1 {
            _ if other_parts.is_empty() => return Ok(results),
            Ok(response) => {
                for (_, part) in &mut *other_parts {
                    self.assign_ticket(part, response);
                }
                Ok(self.write_parts(other_parts).await)
            }
            Err(error) => self.record_refusal(error, other_parts).await,
        };
        results.extend(other_results.map_err(|error| Error {
            unfinished_shard_indexes: self.route.shard_indexes.clone(),
            ..error
        })?);
        Ok(results)
    }

    /// Returns the `refusal` of the router's own checks, unless an earlier attempt passed them and
    /// has applied. The shards receive the write id, and none of `parts`.
    pub(crate) async fn refuse_unless_applied(
        &self,
        refusal: Error,
        parts: &[(u32, Operation)],
    ) -> Result<PartResults> {
        let mut results = self.record_refusal(&refusal, parts).await?;
        if (results.iter()).all(|(_, result)| result.as_ref().is_err_and(Error::is_final_refusal)) {
            return Err(refusal);
        }
        for error in results
            .iter_mut()
            .filter_map(|(_, result)| result.as_mut().err())
        {
            if error.is_final_refusal() {
                *error = Error {
                    token: error.token.take(),
                    ..refusal.clone()
                };
            }
        }
        Ok(results)
    }

    /// Makes the shards of `parts` refuse a retry too, although the cause of `refusal` may be gone
    /// by then. A shard on which an earlier attempt has applied returns that result.
    async fn record_refusal(
        &self,
        refusal: &Error,
        parts: &[(u32, Operation)],
    ) -> Result<PartResults> {
        if self.caller_write_id.is_none() || !refusal.is_final_refusal() {
            return Err(refusal.clone());
        }
        let writer = Writer {
            node_id: None,
            ..*self
        };
        let mut recorded = refusal.to_recordable().map(Box::new);
        let build_part = |(index, part): &(u32, Operation)| {
            let record = self.has_cluster_version_5().then(|| RecordRefusal {
                refusal: recorded.clone(),
                covers_all_tenants: part.changes_schema() && self.route.tenant.is_empty(),
            });
            // The counts of the shards' errors are added up.
            recorded
                .iter_mut()
                .for_each(|error| error.missing_count = 0);
            (*index, Operation::RecordRefusal(record.unwrap_or_default()))
        };
        let parts = Vec::from_iter(parts.iter().map(build_part));
        let results = writer.write_parts(&parts).await;
        let mut errors = results
            .iter()
            .filter_map(|(_, result)| result.as_ref().err());
        // After a move, a retry gets the recorded refusal before it sends any part.
        match errors
            .find(|error| !error.is_final_refusal() && error.code() != ErrorCode::StaleLayout)
        {
            None => Ok(results),
            Some(error) => Err(Error {
                token: refusal.token.clone(),
                ..Error::unavailable(format!(
                    "the write was refused ({refusal}), and a shard could not record that: {}",
                    convert_to_refusal(error.clone()).message
                ))
            }),
        }
    }
}

/// Returns whether an entry that omits an active generation has a stored or an earlier vector.
async fn may_replace_incompletely(
    route: &Route<'_>,
    shard_index: u32,
    update: &UpdateVectors,
    generations: &[GenerationStatus],
) -> Result<bool> {
    let mut ids_by_generation = BTreeMap::<_, Vec<_>>::new();
    let mut earlier_ids = HashSet::new();
    for item in &update.items {
        let is_repeated = !earlier_ids.insert(&item.id);
        if check_vectors(generations, &item.vectors, true).is_ok() {
            continue;
        }
        if is_repeated {
            return Ok(true);
        }
        for vector in &item.vectors {
            let ids = ids_by_generation.entry(&vector.generation).or_default();
            ids.extend(item.id.clone());
        }
    }
    for (generation, ids) in ids_by_generation {
        let conditions = [Filter::has_id(ids), Filter::has_vector(generation)];
        let filter = Filter::and(conditions.into_iter().chain(update.condition.clone()));
        if count_matches(route, shard_index, filter).await? > 0 {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the index of the first of `parts` that requires an id which does not exist.
async fn find_part_with_missing_id(
    route: &Route<'_>,
    parts: &[(u32, Operation)],
) -> Result<Option<usize>> {
    let ids_by_part = Vec::from_iter(parts.iter().map(|(_, part)| part.list_required_ids()));
    let required_ids = Vec::from_iter(ids_by_part.iter().flatten().copied().cloned());
    if required_ids.is_empty() {
        return Ok(None);
    }
    let existing_ids = Box::pin(find_existing_ids(route, required_ids)).await?;
    Ok(ids_by_part
        .iter()
        .position(|ids| ids.iter().any(|id| !existing_ids.contains(id))))
}

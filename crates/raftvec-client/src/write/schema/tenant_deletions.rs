//! Finishes a deletion that has reached only some shards of a tenant, before its marks are cleared.
//!
//! One shard's mark makes the tenant deleted for all readers, so its other shards must lose their
//! items. A creation that has reached only some shards leaves the same marks, but those shards have a
//! greater incarnation, and keep the items that were written since.
//!
//! Once it is finished, the parts that the deletion itself has yet to apply must change nothing.

use raftvec_api::write_request::Operation;
use raftvec_api::{CreateTenant, DeleteTenant, Describe, Error, ErrorCode, Result};

use crate::read::{describe_all_tenants, describe_each_shard};
use crate::routing::Route;
use crate::transport::connector::convert_to_refusal;
use crate::write::{PartResults, Writer};

/// Returns each shard's incarnation of the tenant, and whether it is marked as deleted.
async fn read_incarnations(route: &Route<'_>) -> Result<Vec<(u32, bool)>> {
    let results = describe_each_shard(route, Describe::default()).await;
    (results.into_iter())
        .map(|result| match result {
            Ok(description) => Ok((description.tenant_incarnation, false)),
            Err(error) if error.code() == ErrorCode::NotFound => {
                Ok((error.tenant_incarnation, true))
            }
            Err(error) => Err(error),
        })
        .collect()
}

/// Sends `operation` to the shards whose entry in `incarnations` `is_selected` accepts.
async fn write_to_incarnations(
    route: &Route<'_>,
    operation: &Operation,
    incarnations: &[(u32, bool)],
    is_selected: impl Fn((u32, bool)) -> bool,
) -> Result<()> {
    let mut parts = route.broadcast(operation);
    let mut states = incarnations.iter().copied();
    parts.retain(|_| states.next().is_some_and(&is_selected));
    let writer = Writer {
        route,
        caller_write_id: None,
        node_id: None,
    };
    for (_, result) in writer.write_parts(&parts).await {
        match result {
            // Nothing of the caller's own write has been sent.
            Err(error) if error.code() != ErrorCode::NotFound => {
                return Err(convert_to_refusal(error));
            }
            _ => {}
        }
    }
    Ok(())
}

fn find_last_incarnation(incarnations: &[(u32, bool)], is_deleted: bool) -> Option<u32> {
    let states = incarnations.iter().filter(|state| state.1 == is_deleted);
    states.map(|state| state.0).max()
}

/// Returns the incarnation that a creation gives the tenant.
async fn finish_deletion(route: &Route<'_>) -> Result<u32> {
    let incarnations = read_incarnations(route).await?;
    let (last_incarnation, _) = incarnations.iter().copied().max().unwrap_or_default();
    let Some(deleted_incarnation) = find_last_incarnation(&incarnations, true) else {
        return Ok(last_incarnation);
    };
    let deletion = Operation::DeleteTenant(DeleteTenant {
        remainder: None,
        prevents_revival: true,
        max_incarnation: Some(deleted_incarnation),
    });
    // A shard that had the mark of an earlier incarnation may have been created since it was read.
    let is_unfinished = |state| state < (deleted_incarnation, true);
    write_to_incarnations(route, &deletion, &incarnations, is_unfinished).await?;
    Ok(last_incarnation.max(deleted_incarnation.saturating_add(1)))
}

/// Gives all unmarked shards one incarnation. A shard whose override has lost a deletion and a
/// creation has an earlier one, to which it would limit the next deletion on the other shards.
async fn equalize_incarnations(route: &Route<'_>) -> Result<()> {
    let incarnations = read_incarnations(route).await?;
    let incarnation = find_last_incarnation(&incarnations, false);
    let creation = Operation::CreateTenant(CreateTenant { incarnation });
    let is_earlier = |(other, is_deleted): (u32, bool)| !is_deleted && Some(other) < incarnation;
    write_to_incarnations(route, &creation, &incarnations, is_earlier).await
}

impl Writer<'_> {
    /// Sends `deletion` to one shard at a time until it applies, and then limits the other parts to
    /// the incarnation that it has deleted. A retry gets the same limit from the recorded results.
    pub(crate) async fn write_split_deletion(
        &self,
        deletion: &DeleteTenant,
    ) -> Result<PartResults> {
        // The epoch is 0 until the collection's first override.
        if self.route.layout_epoch > 0 {
            equalize_incarnations(self.route).await?;
        }
        let mut parts = (self.route).broadcast(&Operation::DeleteTenant(deletion.clone()));
        let mut results = PartResults::new();
        while !parts.is_empty() {
            let (shard_index, result) = self.write_parts(&[parts.remove(0)]).await.remove(0);
            match result {
                Ok(response) => {
                    let limited_deletion = Operation::DeleteTenant(DeleteTenant {
                        max_incarnation: response.deleted_incarnation,
                        ..deletion.clone()
                    });
                    for (_, part) in &mut parts {
                        part.clone_from(&limited_deletion);
                    }
                    results.push((shard_index, Ok(response)));
                    results.extend(self.write_parts(&parts).await);
                    break;
                }
                Err(error) if error.code() == ErrorCode::NotFound => {
                    results.push((shard_index, Err(error)));
                }
                Err(error) => {
                    return Err(Error {
                        unfinished_shard_indexes: self.route.shard_indexes.clone(),
                        ..error
                    });
                }
            }
        }
        Ok(results)
    }

    /// Returns the creation to send to each shard of a split tenant.
    pub(crate) async fn prepare_creation(&self) -> Result<Operation> {
        Ok(Operation::CreateTenant(CreateTenant {
            incarnation: Some(finish_deletion(self.route).await?),
        }))
    }

    /// Must precede the end of explicit tenants, which clears every mark.
    pub(crate) async fn finish_all_deletions(&self) -> Result<()> {
        let Route {
            topology,
            collection,
            deadline,
            ..
        } = self.route;
        if !self.has_cluster_version_5() || collection.get_shard_count() == 1 {
            return Ok(());
        }
        let parts = describe_all_tenants(self.route, Describe { list_tenants: true }).await?;
        let explicit_parts = parts.into_iter().filter(|part| part.has_explicit_tenants);
        for placement in explicit_parts.flat_map(|part| part.placements) {
            let Some(layout) = placement
                .layout
                .filter(|layout| layout.shard_indexes.len() > 1)
            else {
                continue;
            };
            let route = Route::new(topology, collection.clone(), &placement.tenant, *deadline);
            match finish_deletion(&route.with_layout(layout)).await {
                // Only a tenant that is deleted on all its shards or on none can move.
                Err(error) if error.code() == ErrorCode::StaleLayout => {}
                result => _ = result?,
            }
        }
        Ok(())
    }
}

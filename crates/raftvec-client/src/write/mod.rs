//! Splits a write across its shards.

pub(crate) mod aliases;
pub(crate) mod failing_parts;
pub(crate) mod preconditions;
pub(crate) mod replacement_order;
pub(crate) mod schema;
pub(crate) mod sequence_fence;
pub(crate) mod write_layouts;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use raftvec_api::payload_edit::Selection;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Backfill, ConditionalUpsert, ErrorCode, IdList, PayloadEdit, Result, UpdateVectors, Upsert,
    WriteId, WriteRequest, WriteResponse,
};
use tokio::time::Instant;

use crate::attempts::outcome::call_shard;
use crate::attempts::selection::Destination;
use crate::replicas::batching::Dispatch;
use crate::replicas::replica::RequestClass;
use crate::routing::{Route, ShardState};
use crate::write::preconditions::check_preconditions;

/// Longer than an election, after which the followers no longer name a leader that has failed.
const RELAY_DELAY: Duration = Duration::from_secs(2);

/// Returns the leader to which the follower of `dispatch` should pass a write that began at `start_time`.
fn find_unreachable_leader(
    route: &Route<'_>,
    shard: &ShardState,
    dispatch: &Dispatch,
    start_time: Instant,
) -> Option<u64> {
    let node_id =
        (*shard.leader_node_id.lock()).filter(|id| *id != dispatch.replica.get_node_id())?;
    let replicas = shard.replicas.load();
    let leader = replicas
        .iter()
        .find(|replica| replica.get_node_id() == node_id)?;
    if leader.host.has_responded_recently() {
        return None;
    }
    // The delay counts from the start of the silence, so later writes need not wait again.
    let silence_start_time = leader.host.health.silence_start_time.get();
    if silence_start_time.is_none() {
        route.topology.monitor_in_background(&leader.host);
    }
    let start_time = silence_start_time.map_or(start_time, |time| time.min(start_time));
    (start_time.elapsed() >= RELAY_DELAY).then_some(node_id)
}

/// The result of each part of a write, with its shard index.
pub(crate) type PartResults = Vec<(u32, Result<WriteResponse>)>;

pub(crate) struct Writer<'a> {
    pub route: &'a Route<'a>,
    pub caller_write_id: Option<&'a WriteId>,
    pub node_id: Option<u64>,
}

impl Writer<'_> {
    /// Also returns whether the write had a part on every shard of a layout, under that layout's id.
    async fn write_without_fences(&self, operation: &Operation) -> Result<(WriteResponse, bool)> {
        if (self.route.alias.as_ref()).is_some_and(|alias| !alias.former_collections.is_empty()) {
            self.check_former_collections(operation).boxed().await?;
        }
        let response = match operation {
            Operation::DeclareTenant(declaration) => {
                Box::pin(self.declare_tenant(declaration.clone())).await
            }
            Operation::MergeDeletedTenant(_) => Box::pin(self.merge_deleted_tenant()).await,
            Operation::MoveTenant(request) => Box::pin(self.move_tenant(request)).await,
            _ if operation.changes_schema() && self.route.tenant.is_empty() => {
                self.write_all_tenants(operation).boxed().await
            }
            _ => return self.write_across_layouts(operation, false).await,
        };
        // In a collection with tenants, the empty name has neither items nor a layout.
        let has_no_items = self.route.collection.spec.multi_tenant && self.route.tenant.is_empty();
        Ok((response?, has_no_items))
    }

    fn has_cluster_version_5(&self) -> bool {
        self.route.topology.get_cluster_version() >= raftvec_api::CLUSTER_VERSION_5
    }

    /// Returns the result of each part, or an error if no part has applied.
    pub async fn write_in_layout(&self, operation: &Operation) -> Result<PartResults> {
        let mut parts = self.split_operation(operation);
        if parts.len() > 1 {
            if matches!(operation, Operation::CreateTenant(_)) && self.has_cluster_version_5() {
                parts = (self.route).broadcast(&Box::pin(self.prepare_creation()).await?);
            }
            let check_parts = async {
                check_preconditions(self.route, operation).await?;
                self.find_part_failing_precondition(&parts).await
            };
            match check_parts.await {
                Ok(None) => {}
                Ok(Some(index)) => {
                    parts.swap(0, index);
                    return Box::pin(self.write_through_first_shard(parts)).await;
                }
                Err(error) => return Box::pin(self.refuse_unless_applied(error, &parts)).await,
            }
        }
        if self.request_ticket(&mut parts[0].1) {
            return Box::pin(self.write_through_first_shard(parts)).await;
        }
        Ok(self.write_parts(&parts).await)
    }

    /// Sends `lookup` in place of each part of the write.
    pub async fn fetch_recorded_results(
        &self,
        operation: &Operation,
        lookup: &Operation,
    ) -> PartResults {
        let mut parts = self.split_operation(operation);
        for (_, part) in &mut parts {
            *part = lookup.clone();
        }
        self.write_parts(&parts).await
    }

    fn split_operation(&self, operation: &Operation) -> Vec<(u32, Operation)> {
        let route = self.route;
        match operation {
            Operation::Upsert(upsert) => route.split_by_id(
                &upsert.items,
                |item| item.id.as_ref(),
                |items| Operation::Upsert(Upsert { items }),
            ),
            Operation::Delete(list) => route.split_by_id(
                &list.ids,
                |id| Some(id),
                |ids| Operation::Delete(IdList { ids }),
            ),
            Operation::Backfill(backfill) => route.split_by_id(
                &backfill.vectors,
                |entry| entry.id.as_ref(),
                |vectors| Operation::Backfill(Backfill { vectors }),
            ),
            Operation::ConditionalUpsert(upsert) => self.split_conditional_upsert(upsert),
            Operation::UpdateVectors(update) => route.split_by_id(
                &update.items,
                |item| item.id.as_ref(),
                |items| {
                    Operation::UpdateVectors(UpdateVectors {
                        items,
                        condition: update.condition.clone(),
                        ..*update
                    })
                },
            ),
            Operation::EditPayload(PayloadEdit {
                selection: Some(Selection::Ids(list)),
                change,
                requires_existing_ids,
                is_dry_run,
            }) => route.split_by_id(
                &list.ids,
                |id| Some(id),
                |ids| {
                    Operation::EditPayload(PayloadEdit {
                        selection: Some(Selection::Ids(IdList { ids })),
                        change: change.clone(),
                        requires_existing_ids: *requires_existing_ids,
                        is_dry_run: *is_dry_run,
                    })
                },
            ),
            _ => route.broadcast(operation),
        }
    }

    /// With a `delete_filter`, every shard gets a part, in the order of the layout.
    fn split_conditional_upsert(&self, upsert: &ConditionalUpsert) -> Vec<(u32, Operation)> {
        let build_part = |items| {
            Operation::ConditionalUpsert(ConditionalUpsert {
                items,
                condition: upsert.condition.clone(),
                mode: upsert.mode,
                delete_filter: upsert.delete_filter.clone(),
                ticket: upsert.ticket,
            })
        };
        let parts = (self.route).split_by_id(&upsert.items, |item| item.id.as_ref(), build_part);
        if upsert.delete_filter.is_none() {
            return parts;
        }
        let mut parts = BTreeMap::from_iter(parts);
        Vec::from_iter(self.route.shard_indexes.iter().map(|index| {
            (
                *index,
                parts
                    .remove(index)
                    .unwrap_or_else(|| build_part(Vec::new())),
            )
        }))
    }

    pub async fn write_parts(&self, parts: &[(u32, Operation)]) -> PartResults {
        let mut results = join_all(
            parts
                .iter()
                .map(|(shard_index, part)| self.write_shard(*shard_index, part)),
        )
        .await;
        // A write that one shard has accepted during a switch of its alias finishes in that collection.
        if (self.route.alias.as_ref()).is_some_and(|alias| alias.is_confirmed()) {
            for ((shard_index, part), result) in std::iter::zip(parts, &mut results) {
                if result.as_ref().is_err_and(|error| error.is_alias_outdated) {
                    *result = Box::pin(self.write_shard(*shard_index, part)).await;
                }
            }
        }
        parts
            .iter()
            .map(|(shard_index, _)| *shard_index)
            .zip(results)
            .collect()
    }

    pub async fn write_shard(
        &self,
        shard_index: u32,
        operation: &Operation,
    ) -> Result<WriteResponse> {
        let shard = self.route.get_shard(shard_index)?;
        let outstanding_write;
        let mut write_id = match self.caller_write_id {
            // A node has checked its caller's API key before it routes the write.
            Some(write_id) if self.route.topology.is_forwarding => {
                write_id.scope_to_layout(self.route.layout_version)
            }
            Some(write_id) => write_id.scope_to_layout_before_tenant(self.route.layout_version),
            None => {
                outstanding_write = shard.write_ids.allocate();
                outstanding_write.id.clone()
            }
        };
        loop {
            write_id.observed_index = shard.observed_index.load(Relaxed);
            match self.send_to_leader(shard, &write_id, operation).await {
                // Every attempt so far was refused, or the error would be OUTCOME_UNKNOWN. So the
                // expired records were not of this write, and it can start again as a new one.
                Err(error)
                    if error.code() == ErrorCode::ClientExpired
                        && error.applied_index > write_id.observed_index =>
                {
                    shard.observed_index.fetch_max(error.applied_index, Relaxed);
                }
                result => {
                    return result.inspect(|response| shard.observe_token(response.token.as_ref()));
                }
            }
        }
    }

    async fn send_to_leader(
        &self,
        shard: &ShardState,
        write_id: &WriteId,
        operation: &Operation,
    ) -> Result<WriteResponse> {
        let start_time = Instant::now();
        call_shard(
            self.route,
            shard,
            Destination {
                class: RequestClass::Write,
                node_id: self.node_id,
                preferred_node_id: None,
            },
            |dispatch| async move {
                let mut target = self.route.build_target(shard.index);
                if let Some(route) = &mut target.route
                    && self.node_id.is_none()
                {
                    route.unreachable_leader_node_id =
                        find_unreachable_leader(self.route, shard, &dispatch, start_time);
                }
                let request = WriteRequest {
                    target: Some(target),
                    write_id: Some(write_id.clone()),
                    operation: Some(operation.clone()),
                    timeout_ms: None,
                };
                self.route
                    .topology
                    .connector
                    .write(&dispatch.replica.host.node, request)
                    .await
            },
        )
        .await
    }
}

//! Applies a large delete, replacement or payload edit in steps, each a log entry of a few milliseconds.
//!
//! The first entry commits the write: it is checked in full, and any leader finishes it. It takes
//! effect with the last step. Until then the tenant's other writes are deferred, and its reads use
//! the view from before the first entry, so it is atomic.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use prost::Message;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Error, PayloadEdit, PayloadEditor, Result, WritePlan, WriteRequest, WriteResponse,
    require_field,
};
use raftvec_resources::get_memory_budget;

use super::edits::EditSize;
use super::items::ItemWriter;
use super::{State, encode_result};
use crate::placement::Scope;
use crate::tenant::TenantTable;
use crate::view::View;
use crate::write_plan::{
    Dependencies, create_deferral, create_outdated_plan_error, decode_rows, encode_rows,
};

/// Deleting this many items takes a few milliseconds. All replicas must use equal values.
pub(crate) const STEP_DELETED_COUNT: usize = 32_768;

/// The stored progress of a tenant's bulk write.
#[derive(Clone, PartialEq)]
pub(crate) struct BulkWrite {
    pub action: Action,
    /// [`WritePlan::matching_rows`], except those that a replacement has upserted.
    pub rows: Bytes,
    /// The earlier steps have finished this many of `rows`.
    pub finished_count: u64,
    /// The client id and the sequence number.
    pub write_id: Option<(Bytes, u64)>,
}

impl BulkWrite {
    pub fn deletes_tenant(&self) -> bool {
        self.action == Action::DeleteTenant
    }

    /// Returns the fraction of its rows that a payload edit has yet to copy, or `None` for a delete.
    pub fn get_remaining_edit_fraction(&self) -> Option<f64> {
        matches!(self.action, Action::EditPayloads { .. }).then(|| {
            let row_count = decode_rows(&self.rows).unwrap_or_default().len().max(1);
            1.0 - self.finished_count as f64 / row_count as f64
        })
    }
}

#[derive(Clone, PartialEq)]
pub(crate) enum Action {
    DeleteItems,
    DeleteTenant,
    /// `edit` is an encoded [`PayloadEdit`] without its selection.
    EditPayloads {
        edit: Bytes,
        version: u64,
    },
    /// The part of a tenant's deletion that had not applied before a move.
    DeleteRemainder,
    /// The first entry has upserted `upserted_count` items at `version`, and the steps delete the
    /// other matches.
    ReplaceItems {
        upserted_count: u64,
        version: u64,
    },
}

/// The tenants that have a [`BulkWrite`], each with the view from before it. A replica lacks that
/// view if it has loaded a snapshot since, or has run out of memory.
pub(crate) type EarlierViews = OrdMap<Arc<str>, Option<Arc<View>>>;

pub(crate) fn list_bulk_writes(tenants: &TenantTable) -> EarlierViews {
    let tenants = tenants
        .iter()
        .filter(|(_, tenant)| tenant.extension.bulk_write.is_some());
    tenants
        .map(|(name, _)| (Arc::<str>::from(name), None))
        .collect()
}

impl View {
    /// The empty name stands for every tenant.
    pub fn has_bulk_write(&self, tenant_name: &str) -> bool {
        !self.earlier_views.is_empty()
            && (tenant_name.is_empty() || self.earlier_views.contains_key(tenant_name))
    }

    pub fn check_no_bulk_write(&self, tenant_name: &str) -> Result<()> {
        if self.has_bulk_write(tenant_name) {
            return Err(create_deferral(
                "a large delete or payload edit is in progress",
            ));
        }
        Ok(())
    }

    /// Returns the view in which the tenant has the items that are visible at this position.
    pub fn select_view(&self, tenant_name: &str) -> Result<&Self> {
        match self.earlier_views.get(tenant_name) {
            None => Ok(self),
            Some(view) => view.as_deref().ok_or_else(|| {
                Error::unavailable("the replica is finishing a large delete or payload edit")
            }),
        }
    }
}

impl State {
    /// Starts a write whose plan is a bulk write or a refusal, and completes its `response`. Such
    /// a plan has decided everything, so it holds only if the tenant has not changed.
    pub(super) fn start_bulk_write(
        &mut self,
        tenant_name: &str,
        request: &WriteRequest,
        plan: &WritePlan,
        response: WriteResponse,
    ) -> Result<WriteResponse> {
        let operation = require_field("operation", request.operation.as_ref())?;
        let mut tenant = self.view.get_tenant(tenant_name).into_owned();
        self.view
            .compile_filter(Dependencies::find(operation).and_then(|found| found.filter))?;
        if !self.view.is_unchanged_since(&tenant, plan) {
            return Err(create_outdated_plan_error());
        }
        let mut version = 0;
        self.write_items(tenant_name, |writer| {
            version = writer.get_new_version();
            writer
                .check_existence(&operation.list_required_ids())
                .map(|()| 0)
        })?;
        plan.refusal.clone().map_or(Ok(()), Err)?;
        let matching_rows = decode_rows(&plan.matching_rows)?;
        // A copy, because a slice would keep the whole log entry in memory.
        let mut rows = Bytes::copy_from_slice(&plan.matching_rows);
        // Keeping other tenants' earlier views would chain them for as long as bulk writes overlap.
        let earlier_view = Arc::new(View {
            earlier_views: EarlierViews::new(),
            // It lacks this entry's changes, so it must not use a payload index that has them.
            applied_index: self.view.applied_index - 1,
            ..self.view.clone()
        });
        let action = match operation {
            Operation::ConditionalUpsert(upsert) if let Some(filter) = &upsert.delete_filter => {
                let target = require_field("target", request.target.as_ref())?;
                let matches =
                    Vec::from_iter(self.view.find_live_rows(&tenant, matching_rows.iter()));
                let upserted_count = self.write_items(tenant_name, |writer| {
                    let items = writer.start_replacement(target, filter, upsert, matches)?;
                    let get_row_number = |item| writer.view.items.get_row_number(item);
                    rows = encode_rows(items.into_iter().map(get_row_number)).into();
                    Ok(upsert.items.len())
                })?;
                tenant = self.view.get_tenant(tenant_name).into_owned();
                Action::ReplaceItems {
                    upserted_count,
                    version,
                }
            }
            Operation::DeleteByFilter(_) => Action::DeleteItems,
            Operation::DeleteTenant(deletion) if self.view.find_remainder(deletion).is_some() => {
                Action::DeleteRemainder
            }
            Operation::DeleteTenant(_) => Action::DeleteTenant,
            Operation::EditPayload(edit) if !edit.is_dry_run => {
                let edit = PayloadEdit {
                    change: edit.change.clone(),
                    ..PayloadEdit::default()
                };
                Action::EditPayloads {
                    edit: edit.encode_to_vec().into(),
                    version,
                }
            }
            _ => {
                return Err(Error::invalid_argument(
                    "the operation cannot be a bulk write",
                ));
            }
        };
        let row_count = decode_rows(&rows).unwrap_or_default().len();
        let response = self.complete_response(response, &action, row_count);
        self.index_removals.earlier_views.push(earlier_view.clone());
        self.view
            .earlier_views
            .insert(tenant_name.into(), Some(earlier_view));
        if action == Action::DeleteTenant {
            self.view.record_tenant_deletion(tenant_name);
            // The steps do not have the request, and this entry has committed the deletion.
            tenant.extension.is_deleted |= matches!(operation, Operation::DeleteTenant(deletion) if self.view.prevents_revival(deletion));
        }
        tenant.extension.bulk_write = Some(BulkWrite {
            action,
            rows,
            finished_count: 0,
            write_id: (request.write_id.as_ref()).map(|id| {
                let record_ids = self.list_record_ids(id, tenant_name);
                (Bytes::copy_from_slice(&record_ids[0]), id.sequence)
            }),
        });
        self.view.tenants.insert(tenant_name, tenant);
        Ok(response)
    }

    /// `row_count` is the number of rows in the steps of `action`.
    fn complete_response(
        &self,
        mut response: WriteResponse,
        action: &Action,
        row_count: u64,
    ) -> WriteResponse {
        response.affected_count = row_count;
        if let &Action::ReplaceItems {
            upserted_count,
            version,
        } = action
        {
            response.affected_count += upserted_count;
            // The token will have the position of the last step.
            response.item_versions = [(self.view.config.shard_index, version)].into();
        }
        response
    }

    /// Does one step of the tenant's bulk write, if it has one.
    pub(crate) fn continue_bulk_write(&mut self, tenant_name: &str) {
        let Some(mut write) = self
            .view
            .get_tenant(tenant_name)
            .extension
            .bulk_write
            .clone()
        else {
            return;
        };
        let rows = decode_rows(&write.rows).unwrap_or_default();
        let result = self.write_items(tenant_name, |writer| {
            let mut remaining_rows = rows.iter();
            remaining_rows.advance_to(rows.select(write.finished_count).unwrap_or(u64::MAX));
            let row_count = writer.apply_step(&write.action, remaining_rows)?;
            write.finished_count += row_count as u64;
            Ok(row_count)
        });
        if let Err(error) = &result {
            tracing::error!(%error, "a bulk write cannot do what its plan has checked");
        }
        let is_finished =
            write.finished_count >= rows.len() || !result.is_ok_and(|count| count > 0);
        let mut tenant = self.view.get_tenant(tenant_name).into_owned();
        tenant.extension.bulk_write = (!is_finished).then(|| write.clone());
        self.view.tenants.insert(tenant_name, tenant);
        if is_finished {
            self.finish_bulk_write(tenant_name, &write);
        } else if get_memory_budget().get_status().is_exhausted() {
            // The earlier view keeps the segments that compaction has replaced.
            self.view.earlier_views.insert(tenant_name.into(), None);
        }
    }

    fn finish_bulk_write(&mut self, tenant_name: &str, write: &BulkWrite) {
        self.view.earlier_views.remove(tenant_name);
        if matches!(write.action, Action::DeleteTenant | Action::DeleteRemainder) {
            self.view.mark_tenant_deleted(tenant_name, false);
        }
        if write.action == Action::DeleteRemainder {
            self.view.request_purge();
        }
        // A retry must get a token that covers the last step.
        if let Some((client_id, sequence)) = &write.write_id {
            let version = match write.action {
                Action::EditPayloads { version, .. } => version,
                _ => self.view.get_item_version(tenant_name),
            };
            let response = (self.view).create_write_response(tenant_name, Scope::Items, version);
            let mut response =
                self.complete_response(response, &write.action, write.finished_count);
            if write.deletes_tenant() && self.view.get_tenant(tenant_name).extension.is_deleted {
                response.deleted_incarnation = self.view.find_incarnation(tenant_name);
            }
            self.deduplication
                .replace_result(client_id, *sequence, encode_result(Ok(response)));
        }
    }
}

impl ItemWriter<'_> {
    /// Returns how many of `row_numbers` it has finished.
    fn apply_step(
        &mut self,
        action: &Action,
        row_numbers: impl Iterator<Item = u64>,
    ) -> Result<usize> {
        if *action == Action::DeleteTenant && self.tenant.item_count <= STEP_DELETED_COUNT as u64 {
            return Ok(self.delete_tenant());
        }
        let items = self.view.find_live_rows(&self.tenant, row_numbers);
        let Action::EditPayloads { edit, version } = action else {
            let items = Vec::from_iter(items.take(STEP_DELETED_COUNT));
            return Ok(self.delete_locations(&items));
        };
        let edit = PayloadEdit::decode(edit.clone()).unwrap_or_default();
        let editor = PayloadEditor::compile(require_field("change", edit.change.as_ref())?)?;
        let (mut size, mut edits) = (EditSize::default(), Vec::new());
        for item in items {
            edits.push((item, self.view.compute_payload(&editor, item, &mut size)?));
            if size.exceeds_steps(1) {
                break;
            }
        }
        self.prefetch_copied_vectors(&Vec::from_iter(edits.iter().map(|(item, _)| *item)));
        for (item, payload) in &edits {
            self.copy_item(*item, *version, payload, |_| true);
        }
        Ok(edits.len())
    }
}

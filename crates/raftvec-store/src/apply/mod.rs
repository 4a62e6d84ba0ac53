//! Applies log entries. Every operation finishes its checks before its first change, so a refused
//! write changes nothing.

mod absence_markers;
mod bulk_deletes;
mod bulk_writes;
mod decoding;
mod edits;
mod generations;
mod items;
mod move_recovery;
mod moves;
mod payload_indexes;
mod quarantine;
mod replacements;
mod schema;
mod schema_recovery;
mod tenants;
mod vectors;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    ApplyError, CLUSTER_VERSION_2, DeleteTenant, Error, ErrorCode, Result, ShardCommandResult,
    UpsertMode, WriteId, WritePlan, WriteRequest, WriteResponse, move_step, require_field,
    shard_command, shard_command_result,
};
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_resharding::Access;

pub(crate) use self::absence_markers::{AbsenceMarker, AbsenceMarkers};
pub(crate) use self::bulk_writes::{
    Action as BulkWriteAction, BulkWrite, EarlierViews, STEP_DELETED_COUNT, list_bulk_writes,
};
pub(crate) use self::decoding::{DecodedEntry, PreparedVectors, decode_entries};
pub(crate) use self::edits::EditSize;
pub(crate) use self::replacements::{AppliedReplacement, AppliedReplacements};
use crate::ShardConfig;
use crate::deduplication::{Admission, DeduplicationTable};
use crate::id_map::IdMap;
use crate::index_appends::IndexAppends;
use crate::index_removal::IndexRemovals;
use crate::placement::Scope;
use crate::snapshot::SavedState;
use crate::view::View;

/// The newest view, and the state that exists only at the newest position.
pub(crate) struct State {
    pub view: View,
    pub id_map: IdMap,
    pub deduplication: DeduplicationTable,
    /// Those of the entry that is being applied.
    pub prepared_vectors: PreparedVectors,
    /// That of the entry that is being applied.
    pub keeps_vector_rows: bool,
    pub index_appends: IndexAppends,
    /// Rows that died since the view was last published.
    pub index_removals: IndexRemovals,
    /// What the last snapshot stored. The next one stores the difference, and replaces this.
    pub saved_state: Arc<Mutex<Option<SavedState>>>,
}

impl State {
    pub fn new(config: Arc<ShardConfig>) -> Self {
        Self {
            view: View::new(config),
            id_map: IdMap::new(),
            deduplication: DeduplicationTable::default(),
            prepared_vectors: PreparedVectors::default(),
            keeps_vector_rows: false,
            index_appends: IndexAppends::default(),
            index_removals: IndexRemovals::default(),
            saved_state: Arc::default(),
        }
    }

    /// Returns the encoded [`ShardCommandResult`], or no bytes for an entry without a command.
    /// An error must leave the state as it was before the entry.
    pub fn apply_entry(&mut self, entry: &mut DecodedEntry) -> Result<Bytes, ApplyError> {
        self.prepared_vectors = std::mem::take(&mut entry.vectors);
        self.keeps_vector_rows = entry.keeps_vector_rows;
        self.view.applied_index = entry.log_index;
        self.view.format_version = self.view.format_version.max(entry.format_version);
        for generation in &self.view.generations {
            self.view.select_index_format(&generation.index);
        }
        let command = entry.command.as_ref();
        let result = command.map_or(Ok(Bytes::new()), |command| self.apply_command(command));
        // A client waits for a write. Other entries are how an idle shard finishes compaction.
        let is_write = matches!(
            command,
            Some(Ok(shard_command::Kind::Write(_)
                | shard_command::Kind::PlannedWrite(_)
                | shard_command::Kind::ContinueBulkWrite(_)))
        );
        self.view.drop_old_replacements();
        self.compact_tables(usize::from(!is_write) * self.view.config.segment_bytes);
        Ok(result.unwrap_or_else(|error| encode_result(Err(error))))
    }

    fn apply_command(&mut self, command: &Result<shard_command::Kind>) -> Result<Bytes> {
        let log_index = self.view.applied_index;
        let command = command.as_ref().map_err(Error::clone).inspect_err(
            |error| tracing::error!(log_index, %error, "log entry is not a valid command"),
        )?;
        match command {
            shard_command::Kind::Write(request) => self.apply_write_once(request, None),
            shard_command::Kind::PlannedWrite(write) => {
                let request = require_field("request", write.request.as_ref())?;
                self.apply_write_once(request, write.plan.as_ref())
            }
            &shard_command::Kind::FinishOverrideEpoch(epoch) => {
                self.view.finish_override(epoch);
                Ok(encode_result(Ok(self.create_response())))
            }
            shard_command::Kind::ContinueBulkWrite(tenant) => {
                self.continue_bulk_write(tenant);
                Ok(encode_result(Ok(self.create_response())))
            }
            shard_command::Kind::ExpireClientsThroughIndex(through_index) => {
                // No client can observe a later index, so a later one would refuse every write.
                self.deduplication
                    .expire_clients(log_index.min(*through_index));
                self.view.expire_layouts(*through_index);
                self.view.expire_replacements(*through_index);
                self.view.expire_keyed_write_refusals(*through_index);
                Ok(encode_result(Ok(self.create_response())))
            }
            &shard_command::Kind::SchedulePurgeAtTimeS(time_s) => {
                self.view.purge.record_deletion_time(time_s);
                Ok(encode_result(Ok(self.create_response())))
            }
            &shard_command::Kind::AdvancePurgeAtTimeS(time_s) => {
                self.view.advance_purge(time_s);
                Ok(encode_result(Ok(self.create_response())))
            }
        }
    }

    fn apply_write_once(
        &mut self,
        request: &WriteRequest,
        plan: Option<&WritePlan>,
    ) -> Result<Bytes> {
        if let Some(operation) = (request.operation.as_ref()).filter(|known| known.is_fence()) {
            match operation {
                Operation::FenceAliases(fence) => {
                    self.view.min_alias_version =
                        self.view.min_alias_version.max(fence.topology_version);
                }
                _ => self.fence_sequences(request)?,
            }
            return Ok(encode_result(Ok(self.create_response())));
        }
        // A recorded result would make the router send the write's other parts to this collection.
        self.view.check_alias(request.target.as_ref())?;
        // This includes a retry of the bulk write itself, whose result is not final.
        self.view.check_no_bulk_write(get_tenant(&request.target))?;
        let write_id = request.write_id.as_ref();
        let Some(write_id) = write_id.filter(|_| !is_enabled(Mutation::SkipDeduplication)) else {
            self.view.check_quarantine(request)?;
            return Ok(encode_result(self.apply_write(request, plan)));
        };
        let log_index = self.view.applied_index;
        let max_result_count = self.view.config.max_recorded_result_count;
        let record_ids = self.list_record_ids(write_id, get_tenant(&request.target));
        self.forget_undone_write(request, &record_ids, write_id.sequence);
        match self
            .deduplication
            .admit_write(write_id, &record_ids, log_index, max_result_count)?
        {
            Admission::Duplicate(result) => {
                // A retry may have abandoned sequences that its first attempt had not.
                if self.view.format_version >= raftvec_api::CLUSTER_VERSION_5 {
                    self.fence_sequences(request)?;
                }
                self.view.check_result_is_current(request, &result)?;
                Ok(mark_duplicate(request, result))
            }
            Admission::New(_) if let Some(Operation::FetchResult(_)) = request.operation => {
                Err(self
                    .view
                    .create_missing_result_error(request.target.as_ref()))
            }
            Admission::New(client_id) => {
                self.view.check_quarantine(request)?;
                self.view.check_intact_results(write_id)?;
                let result = match self.apply_write(request, plan) {
                    // A bulk write or a move delays the write, whose retry must be evaluated again.
                    Err(error) if error.is_deferred || error.code() == ErrorCode::Unavailable => {
                        return Err(error);
                    }
                    // Layout versions never fall, so this refusal is final without a record.
                    Err(error)
                        if self.view.format_version >= raftvec_api::CLUSTER_VERSION_3
                            && is_layout_retired(request, &error) =>
                    {
                        return Err(Error {
                            is_recorded: true,
                            ..error
                        });
                    }
                    result => result,
                };
                let result = encode_result(result.map_err(|error| Error {
                    is_recorded: true,
                    ..error
                }));
                self.deduplication.record_result(
                    get_tenant(&request.target),
                    client_id,
                    write_id,
                    log_index,
                    result.clone(),
                );
                Ok(result)
            }
        }
    }

    fn fence_sequences(&mut self, request: &WriteRequest) -> Result<()> {
        let write_id = require_field("write_id", request.write_id.as_ref())?;
        let tenant = get_tenant(&request.target);
        self.deduplication.fence_sequences(
            tenant,
            &self.list_record_ids(write_id, tenant)[0],
            write_id,
            self.view.applied_index,
            self.view.config.max_recorded_result_count,
        )
    }

    /// Like [`WriteId::list_record_ids`], at the cluster version that the log has reached.
    fn list_record_ids(&self, write_id: &WriteId, tenant: &str) -> Vec<Bytes> {
        if self.view.format_version >= raftvec_api::CLUSTER_VERSION_3 {
            let mut record_ids = write_id.list_record_ids(tenant);
            if self.view.format_version >= raftvec_api::CLUSTER_VERSION_4 {
                record_ids.extend(write_id.alternate_client_id.clone());
            }
            record_ids
        } else {
            vec![write_id.client_id.clone()]
        }
    }

    fn apply_write(
        &mut self,
        request: &WriteRequest,
        plan: Option<&WritePlan>,
    ) -> Result<WriteResponse> {
        let operation = require_field("operation", request.operation.as_ref())?;
        let scope = Scope::from_write(operation);
        let result = self.apply_operation(request, plan, operation, scope);
        // No filter can be tested on an absent item, which it may have been meant to erase.
        if result.is_ok()
            && (operation.is_replacement()
                || matches!(
                    operation,
                    Operation::DeleteTenant(_) | Operation::DeleteByFilter(_)
                ))
        {
            (self.view.absence_markers).remove(get_tenant(&request.target));
        }
        if let (Ok(_), Some(target)) = (&result, &request.target) {
            self.view.record_requested_erasure(target, operation);
        }
        result.map_err(|error| self.view.add_dependencies(error, &request.target, scope))
    }

    fn apply_operation(
        &mut self,
        request: &WriteRequest,
        plan: Option<&WritePlan>,
        operation: &Operation,
        scope: Scope,
    ) -> Result<WriteResponse> {
        if let Operation::MoveStep(step) = operation
            && operation.is_recovery_step()
        {
            match &step.kind {
                &Some(move_step::Kind::RaiseLayoutEpoch(epoch)) => {
                    self.view.raise_layout_epoch(epoch)
                }
                Some(move_step::Kind::Quarantine(step)) => self.apply_quarantine_step(step)?,
                Some(move_step::Kind::RecoverSchema(step)) => self.view.recover_schema(step)?,
                _ => {}
            }
            return Ok(self.create_response());
        }
        if !self.view.placements.is_empty() {
            let target = require_field("target", request.target.as_ref())?;
            self.view.check_route(target, scope, Access::Write)?;
        }
        let tenant = self.view.check_target(request.target.as_ref(), scope)?;
        if (scope.covers_all_tenants(tenant) && !self.view.has_schema())
            || self.view.is_deletion_outdated(tenant, operation)
        {
            return Ok(self.create_response());
        }
        if matches!(
            operation,
            Operation::DeleteTenant(_) | Operation::ChangeGeneration(_)
        ) && self.view.format_version >= CLUSTER_VERSION_2
        {
            self.view.check_tenant_exists(request.target.as_ref())?;
        }
        let mut response =
            self.view
                .create_write_response(tenant, scope, self.view.get_item_version(tenant));
        if let Operation::DeleteTenant(deletion) = operation
            && deletion.remainder.is_none()
            && (self.view.has_explicit_tenants || self.view.prevents_revival(deletion))
        {
            response.deleted_incarnation = self.view.find_incarnation(tenant);
        }
        if let Some(plan) = plan.filter(|plan| plan.is_bulk || plan.refusal.is_some()) {
            return self.start_bulk_write(tenant, request, plan, response);
        }
        response.affected_count = match operation {
            Operation::Upsert(upsert) => {
                self.write_items(tenant, |writer| writer.upsert_items(&upsert.items))?
            }
            Operation::Delete(list) => {
                self.write_items(tenant, |writer| writer.delete_ids(&list.ids))?
            }
            Operation::DeleteByFilter(filter) => {
                self.write_items(tenant, |writer| writer.delete_matches(filter, plan))?
            }
            Operation::Backfill(backfill) => {
                self.write_items(tenant, |writer| writer.backfill_vectors(&backfill.vectors))?
            }
            Operation::ConditionalUpsert(upsert) => {
                let target = require_field("target", request.target.as_ref())?;
                match upsert.mode() {
                    _ if let Some(filter) = &upsert.delete_filter => self
                        .write_items(tenant, |writer| {
                            writer.replace_matches(target, filter, upsert, plan)
                        })?,
                    UpsertMode::MarkAbsent | UpsertMode::ExtendMarker => {
                        self.mark_absent_ids(target, upsert)?
                    }
                    UpsertMode::InsertMarked => self.write_items(tenant, |writer| {
                        writer.insert_marked_items(target, &upsert.items)
                    })?,
                    _ => self
                        .write_items(tenant, |writer| writer.upsert_conditionally(upsert, plan))?,
                }
            }
            Operation::UpdateVectors(update) => self.write_items(tenant, |writer| {
                writer.check_existence(&operation.list_required_ids())?;
                writer.update_vectors(update, plan)
            })?,
            Operation::EditPayload(edit) => self.write_items(tenant, |writer| {
                writer.check_existence(&operation.list_required_ids())?;
                writer.edit_payloads(edit, plan)
            })?,
            Operation::ChangePayloadIndex(change) => {
                self.view.change_payload_index(change)?;
                0
            }
            Operation::DeleteTenant(deletion) => self.delete_tenant(tenant, deletion, plan)?,
            Operation::MoveTenant(request) => {
                response.tenant_move = Some(self.view.request_move(tenant, request)?.into());
                0
            }
            Operation::MoveStep(step) => {
                response.partition = Some(self.apply_move_step(tenant, step)?.into());
                0
            }
            Operation::RecordRefusal(record) => {
                return Err(record.refusal.as_deref().cloned().unwrap_or_else(|| Error::failed_precondition(
                    "another shard has refused this write; use a new Idempotency-Key or write id",
                )));
            }
            Operation::FenceSequences(_)
            | Operation::FenceAliases(_)
            | Operation::FetchResult(_) => 0,
            Operation::CreateTenant(creation) => {
                self.view.create_incarnation(tenant, creation.incarnation);
                0
            }
            Operation::SetTenantPolicy(policy) => {
                self.view.set_tenant_policy(policy)?;
                0
            }
            Operation::DeclareTenant(declaration) => {
                response.layout = Some(self.view.declare_tenant(tenant, declaration)?);
                let resize = self.view.find_resize(tenant, declaration);
                response.tenant_move = resize.cloned().map(Box::new);
                0
            }
            Operation::MergeDeletedTenant(merge) => {
                self.view.merge_deleted_tenant(tenant, merge)?;
                0
            }
            Operation::ChangeGeneration(change) => {
                let default_count = self.view.count_default_generations();
                self.view.change_generation(tenant, change)?;
                if tenant.is_empty() && self.view.format_version >= raftvec_api::CLUSTER_VERSION_4 {
                    response.override_epoch = self.view.last_override.layout_epoch;
                    response.has_changed_default =
                        self.view.count_default_generations() != default_count;
                }
                0
            }
        };
        Ok(response)
    }

    fn delete_tenant(
        &mut self,
        name: &str,
        deletion: &DeleteTenant,
        plan: Option<&WritePlan>,
    ) -> Result<u64> {
        let item_count = match self.view.find_remainder(deletion) {
            Some(filter) => {
                self.view.request_purge();
                self.write_items(name, |writer| writer.delete_matches(filter, plan))?
            }
            None => {
                self.view.record_tenant_deletion(name);
                self.write_items(name, |writer| Ok(writer.delete_tenant()))?
            }
        };
        let prevents_revival = self.view.prevents_revival(deletion);
        self.view.mark_tenant_deleted(name, prevents_revival);
        Ok(item_count)
    }

    fn create_response(&self) -> WriteResponse {
        WriteResponse {
            token: Some(self.view.create_token()),
            ..WriteResponse::default()
        }
    }

    fn compact_tables(&mut self, extra_bytes: usize) {
        let View {
            items, generations, ..
        } = &mut self.view;
        items.compact_segments(extra_bytes, |rewrite| {
            for generation in generations.iter_mut() {
                generation.track_rewrite(rewrite);
            }
        });
        for generation in generations {
            generation.vectors.compact_segments(extra_bytes, |_| {});
        }
    }
}

fn encode_result(result: Result<WriteResponse>) -> Bytes {
    use shard_command_result::Kind;
    let kind = Some(result.map_or_else(Kind::Refused, Kind::Applied));
    ShardCommandResult { kind }.encode_to_vec().into()
}

/// Returns `None` for the recorded `result` of a refused write.
fn decode_response(result: &Bytes) -> Option<WriteResponse> {
    match ShardCommandResult::decode(result.clone()).ok()?.kind? {
        shard_command_result::Kind::Applied(response) => Some(response),
        shard_command_result::Kind::Refused(_) => None,
    }
}

/// Sets [`WriteResponse::is_duplicate`] in the recorded `result` of a change for all tenants.
fn mark_duplicate(request: &WriteRequest, result: Bytes) -> Bytes {
    if get_tenant(&request.target).is_empty()
        && (request.operation.as_ref()).is_some_and(Operation::changes_schema)
        && let Some(response) = decode_response(&result)
    {
        return encode_result(Ok(WriteResponse {
            is_duplicate: true,
            ..response
        }));
    }
    result
}

fn is_layout_retired(request: &WriteRequest, error: &Error) -> bool {
    let versions = request.target.as_ref().zip(error.layout.as_ref());
    error.code() == ErrorCode::StaleLayout
        && versions.is_some_and(|(target, layout)| target.get_layout_version() < layout.version)
}

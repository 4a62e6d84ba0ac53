//! The purge of items that enter the log and no segment, as those of a retry or a refused write.

use prost::Message;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    CLUSTER_VERSION_5, ErrorCode, MoveStep, ShardCommandResult, WriteRequest, move_step,
    shard_command_result,
};

use crate::view::View;

/// As the `started_deletion_count`, it differs from every count, so another sweep is scheduled.
const OUTDATED_DELETION_COUNT: u64 = u64::MAX;

/// The rows that have ever been appended to a shard.
#[derive(Clone, Copy)]
pub(crate) struct AppendedRows {
    item_count: u64,
    vector_count: u64,
}

impl View {
    pub fn count_appended_rows(&self) -> AppendedRows {
        let tables = self
            .generations
            .iter()
            .map(|generation| &generation.vectors);
        AppendedRows {
            item_count: self.items.next_row_number,
            vector_count: tables.map(|table| table.next_row_number).sum(),
        }
    }

    /// Must follow each write. If the shard has not stored all of its data, that may be data which
    /// an earlier purge has removed, so this schedules a purge, or requests one for a deleted tenant.
    pub fn purge_discarded_data(
        &mut self,
        request: &WriteRequest,
        earlier_rows: AppendedRows,
        result: &[u8],
    ) {
        if self.format_version < CLUSTER_VERSION_5 || self.has_stored_data(request, earlier_rows) {
            return;
        }
        self.schedule_purge();
        if self.may_be_deleted(get_tenant(&request.target), result) {
            self.request_purge();
        }
    }

    /// Makes the leader start the interval until the next sweep, as a deletion does.
    pub(super) fn schedule_purge(&mut self) {
        self.purge.started_deletion_count = OUTDATED_DELETION_COUNT;
    }

    /// Returns whether a write with `result` may have the data of a deleted tenant.
    fn may_be_deleted(&self, tenant: &str, result: &[u8]) -> bool {
        let tenant = self.get_tenant(tenant);
        match ShardCommandResult::decode(result).map(|result| result.kind) {
            // A new tenant is empty too, and a client may repeat an invalid write without end.
            Ok(Some(shard_command_result::Kind::Refused(error))) => match error.code() {
                _ if tenant.extension.is_deleted => true,
                ErrorCode::NotFound => tenant.item_count == 0,
                // The retry of a write from before the tenant was created again.
                ErrorCode::FailedPrecondition => {
                    tenant.extension.recreation_index > 0 && !error.is_recorded
                }
                _ => false,
            },
            Ok(Some(shard_command_result::Kind::Applied(response))) => {
                let positions = response.token.unwrap_or_default().positions;
                let precedes_erasure = |index: &u64| {
                    index.saturating_add(self.get_version_offset())
                        < tenant.extension.erasures.position
                };
                tenant.item_count == 0
                    || (positions.get(&self.config.shard_index)).is_some_and(precedes_erasure)
            }
            _ => false,
        }
    }

    fn has_stored_data(&self, request: &WriteRequest, earlier_rows: AppendedRows) -> bool {
        let rows = self.count_appended_rows();
        let (item_count, vector_count) = match &request.operation {
            Some(Operation::Upsert(upsert)) => (upsert.items.len(), 0),
            Some(Operation::ConditionalUpsert(upsert)) => {
                let items = upsert.items.iter();
                let has_data = |item: &&raftvec_api::Item| {
                    !(item.vectors.is_empty()
                        && item.payload.is_empty()
                        && item.sparse_vectors.is_empty())
                };
                (items.filter(has_data).count(), 0)
            }
            Some(Operation::MoveStep(MoveStep {
                kind: Some(move_step::Kind::Import(import)),
                ..
            })) => (import.items.len(), 0),
            Some(Operation::EditPayload(_)) => (1, 0),
            Some(Operation::UpdateVectors(update)) => (0, update.items.len()),
            Some(Operation::Backfill(backfill)) => (0, backfill.vectors.len()),
            _ => return true,
        };
        rows.item_count >= earlier_rows.item_count + item_count as u64
            && rows.vector_count >= earlier_rows.vector_count + vector_count as u64
    }
}

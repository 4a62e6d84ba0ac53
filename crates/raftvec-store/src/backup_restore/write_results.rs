//! Makes the retry of a partly applied change that a repair has undone apply again, and no other.
//!
//! A recorded result does not name its request, so only the retry itself can be compared with the
//! repair. A restored shard therefore keeps its repair for as long as it keeps the results.

use std::collections::HashMap;

use bytes::Bytes;
use prost::Message;
use raftvec_api::generation_change::Kind as Change;
use raftvec_api::limits::CLIENT_ID_BYTES;
use raftvec_api::shard_command_result::Kind;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    CLUSTER_VERSION_3, ErrorCode, ShardCommandResult, ShardRepair, WriteRequest,
    payload_index_change,
};

use super::{Adoption, ShardMetadata};
use crate::apply::State;
use crate::deduplication::DeduplicationTable;

/// Its only result in the deduplication table has [`ResultAnnotation::repair`].
const REPAIR_CLIENT_ID: [u8; CLIENT_ID_BYTES] = *b"\0restore repair\0";

/// Follows a recorded [`ShardCommandResult`], whose decoder skips the fields.
#[derive(Message)]
struct ResultAnnotation {
    /// The number of shards that had a result of the write before a repair.
    #[prost(uint32, optional, tag = "41")]
    shard_count: Option<u32>,
    #[prost(message, optional, tag = "42")]
    repair: Option<ShardRepair>,
}

/// Sets [`ShardRepair::result_shard_counts`] of the nonempty `repairs`.
pub(super) fn count_result_shards(shards: &[ShardMetadata], repairs: &mut [ShardRepair]) {
    let mut counts = HashMap::<_, u32>::new();
    for write_id in shards
        .iter()
        .flat_map(|shard| shard.clients.iter_write_ids())
    {
        *counts.entry(write_id).or_default() += 1;
    }
    for (shard, repair) in shards.iter().zip(repairs) {
        if *repair != ShardRepair::default() {
            let write_ids = shard.clients.iter_write_ids();
            repair.result_shard_counts = write_ids.map(|write_id| counts[&write_id]).collect();
        }
    }
}

/// Makes the results those of the collection `uuid`. Their tokens' positions stay valid, because
/// the new log continues at a higher index.
pub(super) fn adopt_results(table: &mut DeduplicationTable, uuid: &str, adoption: &Adoption) {
    let mut repair = adoption.repair.clone();
    let mut shard_counts = std::mem::take(&mut repair.result_shard_counts).into_iter();
    let is_repaired = repair != ShardRepair::default();
    let keeps_repair = is_repaired && adoption.cluster_version >= CLUSTER_VERSION_3;
    table.replace_results(|encoded_result| {
        let mut result = ShardCommandResult::decode(encoded_result).unwrap_or_default();
        let mut annotation = ResultAnnotation::decode(encoded_result).unwrap_or_default();
        let shard_count = shard_counts.next();
        let may_be_undone = match &mut result.kind {
            Some(Kind::Applied(response)) => {
                if let Some(token) = &mut response.token {
                    uuid.clone_into(&mut token.collection_uuid);
                }
                response.affected_count == 0 || !repair.created_tenants.is_empty()
            }
            // A router counts this as success for a tenant's deletion.
            Some(Kind::Refused(error)) => keeps_repair && error.code() == ErrorCode::NotFound,
            None => false,
        };
        if may_be_undone && keeps_repair {
            annotation.shard_count = shard_count;
        } else if may_be_undone && is_repaired {
            // A replica of release 0.2.0 would ignore the annotation.
            return None;
        }
        Some(
            [result.encode_to_vec(), annotation.encode_to_vec()]
                .concat()
                .into(),
        )
    });
    if keeps_repair {
        let annotation = ResultAnnotation {
            shard_count: None,
            repair: Some(repair),
        };
        // Concatenation merges it with the repair of an earlier restore.
        let earlier = table
            .find_result(&REPAIR_CLIENT_ID, 0)
            .cloned()
            .unwrap_or_default();
        let merged = [&*earlier, &annotation.encode_to_vec()].concat();
        table.set_only_result(REPAIR_CLIENT_ID, adoption.log_index, merged.into());
    }
}

impl State {
    /// Removes the recorded result of `request` if a restore has undone it, so that it applies again.
    pub(crate) fn forget_undone_write(
        &mut self,
        request: &WriteRequest,
        record_ids: &[Bytes],
        sequence: u64,
    ) {
        for client_id in record_ids {
            let result = self.deduplication.find_result(client_id, sequence);
            if result.is_some_and(|result| is_write_undone(&self.deduplication, result, request))
                && !self.has_retired_layout(request)
            {
                self.deduplication.remove_result(client_id, sequence);
            }
        }
    }

    /// The write may have reached all shards of that layout, which the repair did not compare.
    fn has_retired_layout(&self, request: &WriteRequest) -> bool {
        request.target.as_ref().is_some_and(|target| {
            !target.tenant.is_empty()
                && target.get_layout_version() < self.view.get_layout(&target.tenant).version
        })
    }
}

/// Returns whether `request`, which has `recorded_result` in `table`, had not reached all its shards
/// at a backup, and the restore has undone it on this one.
fn is_write_undone(
    table: &DeduplicationTable,
    recorded_result: &Bytes,
    request: &WriteRequest,
) -> bool {
    let decode_annotation = |result: Bytes| ResultAnnotation::decode(result).unwrap_or_default();
    let Some(shard_count) = decode_annotation(recorded_result.clone()).shard_count else {
        return false;
    };
    let repair_result = table
        .find_result(&REPAIR_CLIENT_ID, 0)
        .cloned()
        .unwrap_or_default();
    let repair = decode_annotation(repair_result).repair.unwrap_or_default();
    let required_count = repair.tenant_shard_counts.get(get_tenant(&request.target));
    Some(&shard_count) < required_count && undoes_request(&repair, request)
}

fn undoes_request(repair: &ShardRepair, request: &WriteRequest) -> bool {
    let tenant = get_tenant(&request.target);
    match &request.operation {
        Some(Operation::ChangeGeneration(change)) => match &change.kind {
            Some(Change::Drop(name) | Change::ForceDrop(name)) => {
                (repair.added_generations.iter()).any(|spec| spec.name == *name)
            }
            Some(Change::Activate(name)) => repair.deactivations.iter().any(|deactivation| {
                deactivation.generation == *name
                    && (tenant.is_empty() || deactivation.tenant.as_deref() == Some(tenant))
            }),
            _ => false,
        },
        Some(Operation::ChangePayloadIndex(change)) => matches!(
            &change.kind,
            Some(payload_index_change::Kind::Create(spec))
                if repair.dropped_payload_indexes.contains(&spec.key)
        ),
        Some(Operation::SetTenantPolicy(policy)) => {
            policy.is_explicit && repair.allows_implicit_tenants
        }
        Some(Operation::DeleteTenant(_)) => {
            repair.created_tenants.iter().any(|name| name == tenant)
        }
        _ => false,
    }
}

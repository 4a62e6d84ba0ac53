//! Decides which recorded results a restored shard keeps. The retry of a change that a repair has
//! undone must apply again, and no other retry may.

use bytes::Bytes;
use prost::Message;
use raftvec_api::generation_change::Kind as Change;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    CLUSTER_VERSION_3, ShardCommandResult, ShardRepair, WriteRequest, payload_index_change,
    shard_command_result,
};

use crate::view::View;

/// Follows the recorded [`ShardCommandResult`] of a change, whose decoder skips the field.
#[derive(Message)]
struct ResultAnnotation {
    #[prost(message, optional, tag = "40")]
    request: Option<WriteRequest>,
}

impl ResultAnnotation {
    fn append_to(&self, result: &[u8]) -> Bytes {
        [result, &self.encode_to_vec()].concat().into()
    }
}

/// Returns `result` with the annotation of `replaced_result`, if that has one.
pub(crate) fn copy_annotation(replaced_result: &[u8], result: &[u8]) -> Bytes {
    let annotation = ResultAnnotation::decode(replaced_result).unwrap_or_default();
    annotation.append_to(result)
}

impl View {
    /// Appends `request` to its encoded `result`, if a restore may have to undo it.
    pub(crate) fn annotate_result(&self, result: Bytes, request: &WriteRequest) -> Bytes {
        let is_repairable = request.operation.as_ref().is_some_and(|operation| {
            operation.changes_schema()
                || self.has_explicit_tenants && matches!(operation, Operation::DeleteTenant(_))
        });
        if !is_repairable || self.format_version < CLUSTER_VERSION_3 {
            return result;
        }
        let request = Some(WriteRequest {
            write_id: None,
            ..request.clone()
        });
        ResultAnnotation { request }.append_to(&result)
    }
}

/// Returns a recorded result for the collection `uuid`, or `None` if `repair` undoes its write. Its
/// token's position stays valid, because the new log continues at a higher index.
pub(super) fn adopt_result(
    encoded_result: &[u8],
    uuid: &str,
    repair: &ShardRepair,
    format_version: u32,
) -> Option<Bytes> {
    let mut result = ShardCommandResult::decode(encoded_result).unwrap_or_default();
    if let Some(shard_command_result::Kind::Applied(response)) = &mut result.kind {
        let is_undone = if format_version >= CLUSTER_VERSION_3 {
            let annotation = ResultAnnotation::decode(encoded_result).unwrap_or_default();
            annotation
                .request
                .is_some_and(|request| undoes_request(repair, &request))
        } else {
            // Without annotations, only its count distinguishes a schema change from an item write.
            !repair.created_tenants.is_empty()
                || response.affected_count == 0 && *repair != ShardRepair::default()
        };
        if is_undone {
            return None;
        }
        if let Some(token) = &mut response.token {
            uuid.clone_into(&mut token.collection_uuid);
        }
    }
    Some(result.encode_to_vec().into())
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

//! Decides which writes wait while queries need the cores.

use prost::Message;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{MoveStep, Result, WriteRequest, move_step};
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardReplica;
use crate::shard_machine::write_budget::compute_entry_cost;
use crate::shard_machine::write_pacer::WriteLoad;

/// A larger write is part of a bulk load.
const MAX_ORDINARY_WRITE_BYTES: usize = 128 << 10;

/// Waits until the leader and the other voters that respond have time for `request`.
pub async fn admit_write(shard: &ShardReplica, request: &WriteRequest) -> Result<()> {
    let get_max_rate = || shard.replica.get_max_write_rate();
    match describe_load(request) {
        Some(load) => (shard.machine.write_pacer.admit_write(load, get_max_rate)).await,
        None => Ok(()),
    }
}

/// Returns `None` for a change of a schema or layout, for which other requests may be waiting.
fn describe_load(request: &WriteRequest) -> Option<WriteLoad> {
    let is_background = match request.operation.as_ref()? {
        Operation::Upsert(_)
        | Operation::ConditionalUpsert(_)
        | Operation::UpdateVectors(_)
        | Operation::EditPayload(_)
        | Operation::Delete(_)
        | Operation::DeleteByFilter(_) => false,
        Operation::Backfill(_) => true,
        Operation::MoveStep(MoveStep {
            kind: Some(move_step::Kind::Import(import)),
            ..
        }) if !import.is_final => true,
        _ => return None,
    };
    let byte_count = request.encoded_len();
    Some(WriteLoad {
        cost_bytes: compute_entry_cost(byte_count),
        tenant_hash: xxh3_64(get_tenant(&request.target).as_bytes()),
        is_bulk: is_background || byte_count > MAX_ORDINARY_WRITE_BYTES,
    })
}

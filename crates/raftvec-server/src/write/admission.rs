//! Decides which writes wait while queries or index maintenance need the cores.

use prost::Message;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{MoveStep, Result, RowImport, WriteRequest, move_step};
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardReplica;
use crate::shard_machine::write_budget::compute_entry_cost;
use crate::shard_machine::write_pacer::WriteLoad;

/// A larger write is part of a bulk load.
const MAX_ORDINARY_WRITE_BYTES: usize = 128 << 10;
/// A core scans this many values of vectors that wait for index maintenance in about 1 ms.
const MAX_BACKLOG_VALUE_COUNT: u64 = 24 << 20;
/// The rate of a shard with a greater backlog on any voter. One core links more rows than that into a graph.
const BACKLOGGED_BYTES_PER_S: u64 = 2 << 20;

/// Waits until the leader and the other voters that respond have time for `request`.
pub async fn admit_write(shard: &ShardReplica, request: &WriteRequest) -> Result<()> {
    let Some(load) = describe_load(request) else {
        return Ok(());
    };
    let is_catch_up = find_import(request).is_some_and(|import| import.is_catch_up);
    let get_max_rate = || {
        let rate = shard.replica.get_max_write_rate();
        match !is_catch_up && has_index_backlog(shard) {
            true => rate.min(BACKLOGGED_BYTES_PER_S),
            false => rate,
        }
    };
    (shard.machine.write_pacer)
        .admit_write(load, get_max_rate)
        .await
}

fn hash_tenant(request: &WriteRequest) -> u64 {
    xxh3_64(get_tenant(&request.target).as_bytes())
}

fn has_index_backlog(shard: &ShardReplica) -> bool {
    let row_count = shard.replica.get_max_pending_work_count();
    let exceeds_limit = |dimension| row_count * u64::from(dimension) > MAX_BACKLOG_VALUE_COUNT;
    row_count > 0 && (shard.machine.shard.list_dimensions().into_iter()).any(exceeds_limit)
}

fn find_import(request: &WriteRequest) -> Option<&RowImport> {
    match request.operation.as_ref()? {
        Operation::MoveStep(MoveStep {
            kind: Some(move_step::Kind::Import(import)),
            ..
        }) => Some(import),
        _ => None,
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
        _ if !find_import(request)?.is_final => true,
        _ => return None,
    };
    // A move has another queue than its tenant, whose writes would otherwise keep it out.
    let queue_offset = u64::from(find_import(request).is_some());
    let byte_count = request.encoded_len();
    Some(WriteLoad {
        cost_bytes: compute_entry_cost(byte_count),
        tenant_hash: hash_tenant(request) ^ queue_offset,
        is_bulk: is_background || byte_count > MAX_ORDINARY_WRITE_BYTES,
    })
}

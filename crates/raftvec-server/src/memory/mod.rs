//! Applies the node's memory budget to requests and writes.

pub(crate) mod edit_pressure;
pub(crate) mod growth_reservation;
pub(crate) mod json_size;
pub(crate) mod request_class;
pub(crate) mod request_size;
pub(crate) mod vector_cache;

use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Error, ErrorCode, MemoryUsage, MoveStep, PayloadIndexChange, Result, WriteRequest, move_step,
    payload_index_change,
};
use raftvec_resources::{MemoryRefusal, Reservation, get_memory_budget};
use raftvec_store::Shard;

use crate::memory::request_size::estimate_filter_bytes;
use crate::shard_machine::memory_pressure::adds_data;
use crate::{ClusterNode, ShardReplica};

const MIB: f64 = (1 << 20) as f64;
/// Rows and their index take up to about twice the bytes of the request that adds them.
const GROWTH_PER_REQUEST_BYTE: u64 = 2;
/// The records, the id map entry and the graph node of an item.
const GROWTH_PER_ITEM_BYTES: u64 = 256;
/// The posting of a sparse vector's term, beyond [`GROWTH_PER_REQUEST_BYTE`], if the term is rare.
const GROWTH_PER_TERM_BYTES: u64 = 12;
/// Both payload indexes of one key, for each item.
const GROWTH_PER_INDEXED_ITEM_BYTES: u64 = 12;
/// A filter of 100,000 values fits into the headroom of a full follower.
const MAX_EXEMPT_FILTER_BYTES: u64 = 20 << 20;
const ROW_BYTES_PER_RECLAIMED_BYTE: u64 = 100;

pub fn describe_memory() -> MemoryUsage {
    let status = get_memory_budget().get_status();
    MemoryUsage {
        used_bytes: status.used_bytes,
        limit_bytes: status.limit_bytes,
        growth_limit_bytes: status.growth_limit_bytes,
        is_full: status.is_full(),
    }
}

/// Reserves memory for a request in progress.
pub fn reserve_request(byte_count: usize) -> Result<Reservation<'static>> {
    let reservation = get_memory_budget().reserve_request(byte_count as u64);
    reservation.map_err(create_overload_error)
}

/// Reserves memory for the response to a read. That to a write must never be refused.
pub fn reserve_response(byte_count: usize) -> Result<Reservation<'static>> {
    let reservation = get_memory_budget().reserve_response(byte_count as u64);
    reservation.map_err(create_overload_error)
}

pub fn create_overload_error(refusal: MemoryRefusal) -> Error {
    Error::overloaded(refusal.to_string())
}

/// Estimates what a write adds to each replica, if it copies `copied_bytes` of stored items.
/// Returns `None` if it must be accepted also without memory.
pub fn estimate_growth_bytes(
    shard: &ShardReplica,
    request: &WriteRequest,
    copied_bytes: u64,
) -> Option<u64> {
    let operation = request.operation.as_ref()?;
    let data_bytes =
        estimate_data_bytes(shard, get_tenant(&request.target), operation, copied_bytes);
    let filter_bytes = Shard::find_write_filter(operation).map_or(0, estimate_filter_bytes) as u64;
    if filter_bytes <= MAX_EXEMPT_FILTER_BYTES {
        return data_bytes;
    }
    Some(data_bytes.unwrap_or(0) + filter_bytes)
}

fn estimate_data_bytes(
    shard: &ShardReplica,
    tenant: &str,
    operation: &Operation,
    copied_bytes: u64,
) -> Option<u64> {
    let estimate_row_bytes = |item_count: usize| {
        let request_bytes = operation.encoded_len() as u64 + copied_bytes;
        let term_counts = operation
            .iter_sparse_vectors()
            .map(|vector| vector.indices.len() as u64);
        request_bytes * GROWTH_PER_REQUEST_BYTE
            + term_counts.sum::<u64>() * GROWTH_PER_TERM_BYTES
            + item_count as u64 * GROWTH_PER_ITEM_BYTES
    };
    let item_count = match operation {
        Operation::Upsert(upsert) => upsert.items.len(),
        Operation::ConditionalUpsert(upsert) => upsert.items.len(),
        Operation::UpdateVectors(update) => update.items.len(),
        Operation::Backfill(backfill) => backfill.vectors.len(),
        Operation::ChangePayloadIndex(PayloadIndexChange {
            kind: Some(payload_index_change::Kind::Create(_)),
            ..
        }) => {
            let item_count = shard.machine.shard.get_item_count();
            return Some(item_count * GROWTH_PER_INDEXED_ITEM_BYTES);
        }
        Operation::MoveStep(MoveStep {
            kind: Some(move_step::Kind::Import(import)),
            ..
        }) => import.items.len(),
        _ if !adds_data(operation) => return None,
        _ => return Some(estimate_row_bytes(1)),
    };
    Some(estimate_row_bytes(item_count) + shard.machine.shard.estimate_new_index_bytes(tenant))
}

/// Reserves memory for a write on this node, if it also fits into `follower_bytes`.
pub fn reserve_growth(
    shard: &ShardReplica,
    byte_count: u64,
    follower_bytes: u64,
) -> Result<Reservation<'static>> {
    let result = get_memory_budget().reserve_growth(byte_count, follower_bytes);
    result.map_err(|refusal| {
        let MemoryRefusal::Full { available_bytes } = refusal else {
            return create_overload_error(refusal);
        };
        let role = if available_bytes == follower_bytes {
            "a follower"
        } else {
            "the leader"
        };
        create_full_error(shard, role, byte_count, available_bytes)
    })
}

/// `role` names the replica that has only `available_bytes` for a write of `byte_count`.
pub fn create_full_error(
    shard: &ShardReplica,
    role: &str,
    byte_count: u64,
    available_bytes: u64,
) -> Error {
    let message = format!(
        "the memory of {role} of shard {} is full: the write needs {:.1} MiB, and {:.1} MiB are available; delete items, or add memory or nodes",
        shard.shard_index,
        byte_count as f64 / MIB,
        available_bytes as f64 / MIB,
    );
    Error::new(ErrorCode::MemoryFull, message)
}

/// Returns whether a replica is near its limit, and removing the shard's dead rows is worth copying
/// the others.
pub fn should_reclaim_memory(shard: &ShardReplica) -> bool {
    let (dead_bytes, total_bytes) = shard.machine.shard.get_dead_and_total_bytes();
    let get_available_bytes = || {
        let available_bytes = get_memory_budget().get_status().get_available_bytes();
        available_bytes.min(shard.replica.get_follower_memory_bytes())
    };
    dead_bytes > total_bytes / ROW_BYTES_PER_RECLAIMED_BYTE && get_available_bytes() < dead_bytes
}

/// Refuses to restore a shard of `byte_count` unless this node has the memory for one of that size
/// in each of its replicas that the restore has yet to start. It is for the commands of earlier
/// releases, which reserve nothing.
pub fn check_restore_memory(
    cluster: &ClusterNode,
    shard: &ShardReplica,
    byte_count: u64,
) -> Result<()> {
    if shard.machine.restore_reservation.is_held() {
        return Ok(());
    }
    let mut replicas = cluster.list_replicas();
    replicas.retain(|other| {
        other.collection.uuid == shard.collection.uuid
            && other.replica.needs_seed()
            && !other.machine.restore_reservation.is_held()
    });
    let follower_bytes = shard.replica.get_follower_memory_bytes();
    reserve_growth(shard, byte_count * replicas.len() as u64, follower_bytes).map(drop)
}

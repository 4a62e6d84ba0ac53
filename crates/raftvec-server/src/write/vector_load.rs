//! Measures the linking work that a write will cause.

use raftvec_api::sharding::get_tenant;
use raftvec_api::{
    ConditionalUpsert, MoveStep, Upsert, Vector, WriteRequest, move_step, payload_edit,
    write_request,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardReplica;
use crate::shard_machine::link_throttle::VectorLoad;

pub fn measure_vector_load(shard: &ShardReplica, request: &WriteRequest) -> VectorLoad {
    use write_request::Operation;
    let mut load = VectorLoad {
        tenant_hash: xxh3_64(get_tenant(&request.target).as_bytes()),
        ..VectorLoad::default()
    };
    let add_vector = |vector: &Vector| {
        load.vector_count += 1;
        load.max_dimension = load.max_dimension.max(vector.dimension() as u64);
    };
    match &request.operation {
        Some(Operation::UpdateVectors(update)) => update
            .items
            .iter()
            .flat_map(|item| &item.vectors)
            .for_each(add_vector),
        Some(
            Operation::Upsert(Upsert { items })
            | Operation::ConditionalUpsert(ConditionalUpsert { items, .. }),
        ) => items
            .iter()
            .flat_map(|item| &item.vectors)
            .for_each(add_vector),
        Some(Operation::MoveStep(MoveStep {
            kind: Some(move_step::Kind::Import(import)),
            ..
        })) if !import.is_final => import
            .items
            .iter()
            .flat_map(|item| &item.vectors)
            .for_each(add_vector),
        Some(Operation::Backfill(backfill)) => backfill
            .vectors
            .iter()
            .flat_map(|entry| &entry.vector)
            .for_each(add_vector),
        Some(Operation::EditPayload(edit)) if !edit.is_dry_run => {
            // An edit copies its items' vectors. The matches of a filter delay only later writes.
            let item_count = match &edit.selection {
                Some(payload_edit::Selection::Ids(list)) => list.ids.len(),
                _ => 1,
            };
            let dimensions = shard.machine.shard.list_dimensions();
            load.vector_count = (item_count * dimensions.len()) as u64;
            load.max_dimension = dimensions.into_iter().max().map_or(0, u64::from);
        }
        _ => {}
    }
    load
}

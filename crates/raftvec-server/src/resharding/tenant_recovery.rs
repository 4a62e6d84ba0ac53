//! Runs the recovery of one tenant after `force-rejoin`. Any step may repeat, on any node.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use raftvec_api::sharding::get_item_shard;
use raftvec_api::{Error, Item, MoveStep, Result, RowImport, move_step, require_field};
use raftvec_resharding::TenantRecovery;

use super::override_recovery::CALL_TIMEOUT;
use super::row_copier::{BATCH_ROW_COUNT, COPY_TIMEOUT, decode_row_keys, retry_overload};
use super::shards::MoveShards;

/// No shard imports before all have deleted their superseded rows, and none switches before every
/// remaining row is on its new shard. A second pass releases the shards.
pub async fn recover_tenant(shards: &dyn MoveShards, plan: &TenantRecovery) -> Result<()> {
    let preparations = plan.row_sources.keys().filter_map(|&index| {
        Some(shards.send_step(index, plan.create_preparation(index)?, COPY_TIMEOUT))
    });
    let states = BTreeMap::from_iter(try_join_all(Vec::from_iter(preparations)).await?);
    for &source in plan.row_sources.keys() {
        let has_staged_rows =
            (states.get(&source)).is_some_and(|state| state.staged_item_count > 0);
        let is_target = |target: u32| {
            plan.incomplete_shards.contains_key(&target) && (target != source || has_staged_rows)
        };
        if plan.incomplete_shards.keys().copied().any(is_target) {
            copy_rows(shards, plan, source, is_target).await?;
        }
    }
    let positions = send_steps(shards, plan, &BTreeMap::new()).await?;
    send_steps(shards, plan, &positions).await.map(drop)
}

/// Copies those rows of `source` whose shards in the new layout satisfy `is_target`.
async fn copy_rows(
    shards: &dyn MoveShards,
    plan: &TenantRecovery,
    source: u32,
    is_target: impl Fn(u32) -> bool,
) -> Result<()> {
    let layout = require_field("layout", plan.get_layout())?;
    let listing = retry_overload(COPY_TIMEOUT, |timeout| {
        shards.export_rows(source, &[], timeout)
    });
    let row_keys = Vec::from_iter(decode_row_keys(&listing.await?.row_key_differences));
    let mut remaining_keys = &row_keys[..];
    while !remaining_keys.is_empty() {
        let keys = &remaining_keys[..remaining_keys.len().min(BATCH_ROW_COUNT)];
        let rows = retry_overload(COPY_TIMEOUT, |timeout| {
            shards.export_rows(source, keys, timeout)
        });
        let items = rows.await?.items;
        remaining_keys = &remaining_keys[items.len().clamp(1, keys.len())..];
        let mut batches = BTreeMap::<u32, Vec<Item>>::new();
        for mut item in items {
            let target = (item.id.as_ref()).map(|id| get_item_shard(id, &layout.shard_indexes));
            if let Some(target) = target.filter(|&target| is_target(target)) {
                rename_first_generation(&mut item, plan, source, target);
                batches.entry(target).or_default().push(item);
            }
        }
        let imports = batches.into_iter().map(|(target, items)| async move {
            let step = MoveStep {
                layout_version: layout.version,
                kind: Some(move_step::Kind::Import(RowImport {
                    items,
                    is_recovery: true,
                    ..RowImport::default()
                })),
            };
            retry_overload(COPY_TIMEOUT, |timeout| {
                shards.send_step(target, step.clone(), timeout)
            })
            .await
        });
        try_join_all(imports).await?;
    }
    Ok(())
}

fn rename_first_generation(item: &mut Item, plan: &TenantRecovery, source: u32, target: u32) {
    let old_name = plan.row_sources[&source].first_generation.as_ref();
    let mut vectors = item.vectors.iter_mut();
    if let Some(vector) = vectors.find(|vector| Some(&vector.generation) == old_name)
        && let Some(new_name) = &plan.incomplete_shards[&target]
    {
        vector.generation.clone_from(new_name);
    }
}

/// Returns each shard's position after its step.
async fn send_steps(
    shards: &dyn MoveShards,
    plan: &TenantRecovery,
    positions: &BTreeMap<u32, u64>,
) -> Result<BTreeMap<u32, u64>> {
    let send_step = |index: u32| async move {
        let step = plan.create_step(index, positions);
        let (_, state) = shards.send_step(index, step, CALL_TIMEOUT).await?;
        Ok::<_, Error>((
            index,
            *require_field("position", state.positions.get(&index))?,
        ))
    };
    let home_position = send_step(plan.home_shard).await?;
    let other_positions = try_join_all(plan.other_shards.iter().copied().map(send_step)).await?;
    Ok(other_positions.into_iter().chain([home_position]).collect())
}

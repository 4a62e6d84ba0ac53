//! Random operations, most of which are valid in the model's state.

use rand::seq::{IndexedRandom, SliceRandom};

use super::payloads::{
    draw_index_change, draw_payload, draw_payload_change, draw_payload_condition,
};
use super::reference::Model;
use crate::support::*;

pub const TENANT_NAMES: [&str; 3] = [TENANT, "globex", "initech"];

pub fn draw_id(random: &mut Random) -> ItemId {
    match random.random_range(0..120_u64) {
        0 => u64::MAX.into(),
        number if number % 3 == 0 => format!("é-{number}").into(),
        number => (number - 1).into(),
    }
}

pub fn draw_filter(random: &mut Random, model: &Model) -> Filter {
    let operands = 0..random.random_range(1..4);
    match random.random_range(0..12) {
        0 => Filter::has_id((0..30).map(|_| draw_id(random))),
        1 => !Filter::has_vector(model.generations.choose(random).unwrap()),
        2 | 3 => Filter::and(operands.map(|_| draw_filter(random, model))),
        4 => Filter::or(operands.map(|_| draw_filter(random, model))),
        5 => !draw_filter(random, model),
        _ => draw_payload_condition(random),
    }
}

/// Returns a write and the name of its tenant.
pub fn draw_write(random: &mut Random, model: &Model) -> (&'static str, Write) {
    let tenant = *TENANT_NAMES.choose(random).unwrap();
    let batch = 0..random.random_range(0..25);
    // A longer batch almost always has a missing id.
    let requires_existing_ids = batch.end < 4;
    let operation = match random.random_range(0..125) {
        0..45 => upsert_items(batch.map(|_| draw_item(random, model, tenant))),
        45..55 => Write::Delete(IdList {
            ids: batch.map(|_| draw_id(random)).collect(),
        }),
        55..59 => Write::DeleteByFilter(draw_filter(random, model)),
        // One tenant is often empty, whether deleted whole or item by item.
        59..64 if tenant == TENANT_NAMES[2] => Write::DeleteByFilter(Filter::and([])),
        64..72 if tenant == TENANT_NAMES[2] => Write::DeleteTenant(DeleteTenant::default()),
        59 => Write::DeleteTenant(DeleteTenant::default()),
        60..80 => draw_backfill(random, model, tenant),
        100..108 => {
            let items = Vec::from_iter(batch.map(|_| draw_item(random, model, tenant)));
            let condition = random.random_bool(0.7).then(|| draw_filter(random, model));
            let mode = random.random_range(0..3);
            let (condition, delete_filter) = match (mode, items.len() % 2) {
                (0, 0) => (None, condition),
                _ => (condition, None),
            };
            Write::ConditionalUpsert(ConditionalUpsert {
                items,
                condition,
                mode,
                delete_filter,
                ticket: None,
            })
        }
        108..114 => Write::UpdateVectors(UpdateVectors {
            requires_existing_ids,
            is_dry_run: false,
            removes_omitted_vectors: true,
            items: batch
                .map(|_| draw_item(random, model, tenant))
                .map(|Item { id, vectors, .. }| ItemVectors {
                    id,
                    vectors,
                    sparse_vectors: Vec::new(),
                })
                .filter(|entry| !entry.vectors.is_empty())
                .collect(),
            condition: random.random_bool(0.7).then(|| draw_filter(random, model)),
        }),
        114..122 => Write::EditPayload(PayloadEdit {
            requires_existing_ids,
            selection: Some(if random.random() {
                payload_edit::Selection::Ids(batch.map(|_| draw_id(random)).collect())
            } else {
                payload_edit::Selection::Filter(draw_filter(random, model))
            }),
            change: Some(draw_payload_change(random)),
            is_dry_run: false,
        }),
        122.. => draw_index_change(random),
        _ => {
            let (tenant, change) = draw_change(random, model, tenant);
            return (tenant, change_generation(change));
        }
    };
    (tenant, operation)
}

fn draw_item(random: &mut Random, model: &Model, tenant: &str) -> Item {
    let is_active = |name: &str| model.tenants[tenant].active_generations.contains(name);
    let mut generations: Vec<_> = model.generations.iter().map(String::as_str).collect();
    generations.retain(|name| random.random_bool(if is_active(name) { 0.997 } else { 0.9 }));
    generations.shuffle(random);
    let mut item = create_item(draw_id(random), random.random::<u32>().into(), &generations);
    match (random.random_range(0..400), item.vectors.first_mut()) {
        (0, Some(vector)) => vector.values.truncate(4),
        (1, Some(vector)) => vector.generation = "unknown".into(),
        (2..40, _) => item.payload.clear(),
        _ => item.payload = draw_payload(random),
    }
    item
}

fn draw_backfill(random: &mut Random, model: &Model, tenant: &str) -> Write {
    let generation = model.generations.choose(random).unwrap();
    let items = &model.tenants[tenant].items;
    let mut ids: Vec<_> = (0..5).map(|_| draw_id(random)).collect();
    ids.extend(
        items
            .values()
            .filter(|item| item.find_vector(generation).is_none())
            .flat_map(|item| item.id.clone()),
    );
    let vectors = ids.into_iter().map(|id| BackfillVector {
        version: items.get(&id).map_or(1, |item| item.version)
            - u64::from(random.random_bool(0.05)),
        id: Some(id),
        vector: Some(create_vector(generation, random.random())),
        replaces_vectors: true,
        ..Default::default()
    });
    Write::Backfill(Backfill {
        vectors: vectors.collect(),
    })
}

fn draw_change(random: &mut Random, model: &Model, tenant: &'static str) -> (&'static str, Change) {
    let used_count = model.generations.len() + model.dropped_generations.len();
    let name = match random.random_range(0..8) {
        0 => format!("g{}", random.random_range(0..used_count)),
        _ => model.generations.choose(random).unwrap().clone(),
    };
    let scope = if random.random_bool(0.5) { tenant } else { "" };
    match random.random_range(0..8) {
        0 | 1 if model.generations.len() < 3 => {
            ("", Change::Add(create_spec(&format!("g{used_count}"))))
        }
        0 => ("", Change::Add(create_spec(&name))),
        1..4 => (scope, Change::Activate(name)),
        4..6 => (scope, Change::Deactivate(name)),
        _ if random.random_bool(0.5) => ("", Change::ForceDrop(name)),
        _ => ("", Change::Drop(name)),
    }
}

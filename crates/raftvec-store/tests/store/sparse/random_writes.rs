//! Random writes of every kind, compared with a model of each item's sparse vectors.

use std::collections::BTreeMap;

use super::*;
use crate::bulk_writes::set_field;

const TENANTS: [&str; 3] = ["first", "second", "third"];
const ID_COUNT: u64 = 300;

/// The sparse vectors of a tenant's items.
type Model = BTreeMap<ItemId, Vec<SparseVector>>;

fn draw_ids(random: &mut Random, max_count: usize) -> Vec<ItemId> {
    let id_count = random.random_range(1..=max_count);
    let numbers = (0..id_count).map(|_| random.random_range(0..ID_COUNT));
    Vec::from_iter(numbers.map(|number| match number % 3 {
        0 => format!("id{number}").into(),
        _ => number.into(),
    }))
}

fn update_model(vectors: &mut Vec<SparseVector>, update: &SparseVector) {
    vectors.retain(|vector| vector.field != update.field);
    vectors.extend((!update.indices.is_empty()).then(|| update.clone()));
    vectors.sort_by_key(|vector| vector.field == RAW_FIELD);
}

/// Applies the write to `model`.
fn draw_write(replica: &Replica, model: &mut Model, random: &mut Random) -> Write {
    match random.random_range(0..100) {
        0..45 => upsert_items(draw_ids(random, 60).into_iter().map(|id| {
            let mut item = create_sparse_item(id.clone(), random.random_range(0..100));
            item.sparse_vectors.retain(|_| random.random_ratio(4, 5));
            model.insert(id, item.sparse_vectors.clone());
            item.sparse_vectors.reverse();
            item
        })),
        45..55 => {
            let ids = draw_ids(random, 20);
            model.retain(|id, _| !ids.contains(id));
            Write::Delete(IdList { ids })
        }
        55..60 => {
            let filter = Filter::match_any("group", [random.random_range(0..4_i64)]);
            for item in replica.scroll_pages(Some(filter.clone()), 1_000).concat() {
                model.remove(&item.id.unwrap());
            }
            Write::DeleteByFilter(filter)
        }
        60..63 => {
            model.retain(|_, vectors| vectors.iter().any(|vector| vector.field == TEXT_FIELD));
            Write::DeleteByFilter(!Filter::has_vector(TEXT_FIELD))
        }
        63..75 => set_field(
            Filter::has_id(draw_ids(random, 50)),
            format!(r#"{{"note":"{}"}}"#, "x".repeat(random.random_range(0..9))),
        ),
        75..92 => update_vectors(draw_ids(random, 40).into_iter().map(|id| {
            let field = [TEXT_FIELD, RAW_FIELD][random.random_range(0..2)];
            let sparse = match random.random_range(0..4) {
                0 => None,
                1 => Some(create_terms(field, [])),
                _ => Some(draw_terms(field, random)),
            };
            if let Some((vectors, update)) = model.get_mut(&id).zip(sparse.as_ref()) {
                update_model(vectors, update);
            }
            let dense =
                (sparse.is_none() || random.random()).then(|| create_vector("a", random.random()));
            (id, Vec::from_iter(dense), Vec::from_iter(sparse))
        })),
        92..99 => {
            let items = replica.get_items(draw_ids(random, 30)).unwrap().into_iter();
            let vectors = items.map(|item| BackfillVector {
                id: item.id,
                version: item.version,
                vector: Some(create_vector("a", random.random())),
                replaces_vectors: true,
                ..Default::default()
            });
            Write::Backfill(Backfill {
                vectors: vectors.collect(),
            })
        }
        _ => {
            model.clear();
            Write::DeleteTenant(DeleteTenant::default())
        }
    }
}

fn check_random_writes(seed: u64) {
    let mut random = Random::seed_from_u64(seed);
    let config = ShardConfig {
        keeps_payloads_on_disk: seed % 2 == 1,
        ..create_sparse_config()
    };
    let [mut leader, mut follower] = [(); 2].map(|()| Replica::from_config(config.clone()));
    leader.select_tenant("").write(create_payload_index("seed"));
    let (mut models, repository) = (TENANTS.map(|_| Model::new()), create_repository());
    for step in 0..300 {
        let tenant_index = random.random_range(0..5).min(TENANTS.len() - 1);
        let (tenant, model) = (TENANTS[tenant_index], &mut models[tenant_index]);
        leader
            .select_tenant(tenant)
            .write(Write::CreateTenant(CreateTenant::default()));
        leader.write(draw_write(&leader, model, &mut random));
        if step % 50 == 0 {
            schedule_purge(&mut leader);
        }
        apply_purge_step(&mut leader);
        if step % 20 == 0 {
            follower.replay_log(&leader.log);
            follower.finish_maintenance();
            let snapshot = follower.try_save(&repository).unwrap();
            follower = follower
                .try_restore(&repository, snapshot.manifest())
                .unwrap();
            assert_eq!(follower.get_digest(), leader.get_digest());
            assert_eq!(
                follower.select_tenant(tenant).list_items(),
                leader.list_items()
            );
            check_queries(&follower, random.random());
        }
        let items = leader.list_items().into_iter();
        let stored = Model::from_iter(items.map(|item| (item.id.unwrap(), item.sparse_vectors)));
        assert_eq!(stored, *model, "seed={seed} step={step}");
        if step % 5 == 0 {
            leader.finish_maintenance();
            check_queries(&leader, random.random());
        }
    }
    follower.replay_log(&leader.log);
    assert_eq!(follower.compute_state_files(), leader.compute_state_files());
}

#[test]
fn random_writes_keep_sparse_vectors_and_queries_equal_brute_force() {
    (0..4).for_each(check_random_writes);
}

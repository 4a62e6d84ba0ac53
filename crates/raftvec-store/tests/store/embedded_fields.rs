//! Backfills that name the payload fields which they embedded.

use crate::bulk_writes::{create_write_id, set_field};
use crate::support::*;

/// Returns a replica whose items lack the generation `b`, and those items.
fn start_migration(format_version: u32) -> (Replica, Vec<Item>) {
    let mut replica = Replica::new(&["a"]);
    replica.format_version = format_version;
    replica.write(upsert_ids(0..8, &["a"]));
    replica.write(change_generation(Change::Add(create_spec("b"))));
    let items = replica.list_items();
    (replica, items)
}

fn embed_seeds(items: &[Item], generation: &str) -> Write {
    let vectors = items.iter().map(|item| {
        let entry = BackfillVector {
            id: item.id.clone(),
            version: item.version,
            vector: Some(create_vector(generation, get_number(item))),
            optional_fields: vec!["title".into()],
            ..BackfillVector::default()
        };
        (entry.with_embedded_fields(&item.payload, &["seed", "title"])).unwrap()
    });
    Write::Backfill(Backfill {
        vectors: vectors.collect(),
    })
}

fn edit_item(replica: &mut Replica, id: i64, payload: &str) {
    replica.write(set_field(Filter::match_any("seed", [id]), payload.into()));
}

fn count_view(replica: &mut Replica) {
    replica.write(set_field(Filter::and([]), r#"{"view_count":1}"#.into()));
}

fn list_covered_ids(replica: &Replica) -> Vec<u64> {
    let pages = replica.scroll_pages(Some(Filter::has_vector("b")), 100);
    pages.concat().iter().map(get_number).collect()
}

#[test]
fn backfill_attaches_exactly_where_its_embedded_fields_are_unchanged() {
    let (mut replica, items) = start_migration(MAX_CLUSTER_VERSION);
    count_view(&mut replica);
    edit_item(&mut replica, 1, r#"{"seed":100}"#);
    edit_item(&mut replica, 2, r#"{"title":"new"}"#);
    replica.write(delete_ids([3, 4]));
    replica.write(upsert_items([
        create_item(4, 4, &["a"]),
        create_item(5, 500, &["a"]),
    ]));
    let mut restored = replica.save_and_restore();
    let versions = Vec::from_iter(replica.list_items().iter().map(|item| item.version));
    assert_eq!(replica.write(backfill_ids(0..8, items[0].version, "b")), 0);
    for replica in [&mut replica, &mut restored] {
        assert_eq!(replica.write(embed_seeds(&items, "b")), 4);
        assert_eq!(list_covered_ids(replica), [0, 4, 6, 7]);
        let items = replica.list_items();
        assert!(items.iter().map(|item| &item.version).eq(&versions));
    }
    assert_eq!(replica.get_digest(), restored.get_digest());
}

#[test]
fn accepted_change_of_an_embedded_field_is_caught() {
    assert_mutation_is_caught(
        Mutation::AcceptChangedEmbeddedFields,
        backfill_attaches_exactly_where_its_embedded_fields_are_unchanged,
    );
}

#[test]
fn embedded_fields_do_not_replace_a_newer_vector() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids([1], &["a"]));
    let items = replica.list_items();
    replica.write(upsert_items([Item {
        vectors: vec![create_vector("a", 99)],
        ..items[0].clone()
    }]));
    let digest = replica.get_digest();
    assert_eq!(replica.write(embed_seeds(&items, "a")), 0);
    assert_eq!(replica.get_digest(), digest);
}

#[test]
fn entry_of_version_3_ignores_embedded_fields() {
    let (mut replica, items) = start_migration(CLUSTER_VERSION_3);
    count_view(&mut replica);
    let backfill = embed_seeds(&items, "b");
    assert!(backfill.check_cluster_version(CLUSTER_VERSION_3).is_err());
    assert_eq!(replica.write(backfill), 0);
}

#[test]
fn retry_after_a_change_of_an_embedded_field_has_the_first_result() {
    let (mut replica, items) = start_migration(MAX_CLUSTER_VERSION);
    count_view(&mut replica);
    for _ in 0..2 {
        let response = replica.try_write_with_id(embed_seeds(&items, "b"), create_write_id());
        assert_eq!(response.unwrap().affected_count, 8);
        replica.write(upsert_items([create_item(0, 100, &["a"])]));
    }
    assert_eq!(list_covered_ids(&replica), Vec::from_iter(1..8));
}

#[test]
fn backfill_after_a_deletion_of_its_tenant_or_generation_attaches_nothing() {
    let (mut replica, items) = start_migration(MAX_CLUSTER_VERSION);
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    assert_eq!(replica.write(embed_seeds(&items, "b")), 0);
    replica.write(upsert_ids(0..8, &["a"]));
    (replica.select_tenant("")).write(change_generation(Change::Drop("b".into())));
    (replica.select_tenant(TENANT)).assert_refused(embed_seeds(&items, "b"), ErrorCode::NotFound);
}

#[test]
fn backfill_compares_a_bounded_size_of_payloads_and_its_repetition_finishes() {
    let (mut replica, items) = start_migration(MAX_CLUSTER_VERSION);
    replica.write(upsert_ids(8..20, &["a"]));
    let items = [items, replica.get_items(8..20).unwrap()].concat();
    let padding = format!(r#"{{"padding":"{}"}}"#, "x".repeat(512 << 10));
    replica.write(set_field(Filter::and([]), padding));
    assert_eq!(replica.write(embed_seeds(&items, "b")), 16);
    assert_eq!(replica.write(embed_seeds(&items[16..], "b")), 4);
}

//! Payload indexes at sizes and interleavings that the model test does not reach.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde_json::{Value, json};

use crate::support::*;

fn create_item_with_payload(id: u64, seed: u64, payload: &Value) -> Item {
    Item {
        payload: payload.to_string().into(),
        ..create_item(id, seed, &["a"])
    }
}

/// `position` is correlated with the vector, and the other fields are not.
fn create_tagged_item(id: u64, seed: u64) -> Item {
    let payload = json!({
        "bucket": seed % 1_000,
        "tags": [{ "name": (seed % 7).to_string() }, { "name": (seed % 101).to_string() }],
        "position": create_vector("a", seed).to_floats()[0],
    });
    create_item_with_payload(id, seed, &payload)
}

fn create_filtered_query(seed: u64, k: u32, filter: &Filter) -> Query {
    Query {
        k,
        filter: Some(filter.clone()),
        projection: FULL_PROJECTION,
        ..create_query(create_vector("a", u64::MAX - seed))
    }
}

fn get_index_bytes(replica: &Replica) -> u64 {
    replica.finish_maintenance();
    replica.shard.get_statistics().index_bytes
}

/// `seeds` has the seed of each id.
fn check_filters(replica: &Replica, seeds: &[u64]) {
    let has_tag = |seed: u64, tag| seed % 7 == tag || seed % 101 == tag;
    let tag_filter = |tag| Filter::match_any("tags.name", [tag]);
    let cases: [(_, &dyn Fn(u64) -> bool); 6] = [
        (Filter::match_any("bucket", [7_i64]), &|seed| {
            seed % 1_000 == 7
        }),
        (Filter::range("bucket", ..500_i64), &|seed| {
            seed % 1_000 < 500
        }),
        (!tag_filter("3"), &|seed| !has_tag(seed, 3)),
        (
            Filter::and([tag_filter("3"), Filter::range("bucket", 900_i64..)]),
            &|seed| has_tag(seed, 3) && seed % 1_000 >= 900,
        ),
        (Filter::range("position", 0.8..), &|seed| {
            f64::from(create_vector("a", seed).to_floats()[0]) >= 0.8
        }),
        (Filter::has_id([5, 69_999, 70_000]), &|seed| {
            seed == seeds[5] || seed == seeds[69_999]
        }),
    ];
    for (filter, is_match) in cases {
        let expected_ids = Vec::from_iter(
            (0..)
                .zip(seeds)
                .filter(|(_, seed)| is_match(**seed))
                .map(|(id, _)| id),
        );
        assert_eq!(
            replica.count_items(Some(filter.clone())),
            Ok(expected_ids.len() as u64)
        );
        let items = replica.scroll_pages(Some(filter.clone()), 5_000).concat();
        assert!(
            items
                .iter()
                .map(get_number)
                .eq(expected_ids.iter().copied())
        );
        let (mut found_count, mut expected_count) = (0, 0);
        for seed in 0..20 {
            let query = create_filtered_query(seed, 40, &filter);
            let ids = replica.query_ids(query.clone());
            let nearest_ids = replica.query_ids(Query {
                exact: true,
                ..query
            });
            assert_eq!(ids.len(), expected_ids.len().min(40));
            assert!(ids.iter().all(|id| expected_ids.binary_search(id).is_ok()));
            found_count += nearest_ids.iter().filter(|id| ids.contains(id)).count();
            expected_count += nearest_ids.len();
        }
        assert!(
            found_count * 100 >= expected_count * 95,
            "{found_count} of {expected_count} for {filter:?}"
        );
    }
}

#[test]
fn filters_are_correct_with_missing_current_and_stale_indexes() {
    let mut replica = Replica::from_config(ShardConfig {
        segment_bytes: 1 << 20,
        ..create_config(&["a"])
    });
    let mut seeds = Vec::from_iter(0..70_000);
    replica.write(upsert_items(
        seeds.iter().map(|&id| create_tagged_item(id, id)),
    ));
    replica.finish_maintenance();
    check_filters(&replica, &seeds);
    replica.finish_maintenance();
    check_filters(&replica, &seeds);
    // The second round reuses the slots that the first one frees.
    for stride in [9, 41] {
        replica.finish_maintenance();
        let items = (0..).zip(&mut seeds).step_by(stride).map(|(id, seed)| {
            *seed += 1_000_003;
            create_tagged_item(id, *seed)
        });
        replica.write(upsert_items(items));
        check_filters(&replica, &seeds);
    }
}

#[test]
fn indexes_follow_declarations_and_reads() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..3_000, &["a"]));
    let initial_bytes = get_index_bytes(&replica);
    replica.write(create_payload_index("group"));
    assert!(get_index_bytes(&replica) > initial_bytes);
    replica.write(Write::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(payload_index_change::Kind::Drop("group".into())),
        ..PayloadIndexChange::default()
    }));
    assert_eq!(get_index_bytes(&replica), initial_bytes);

    let request = ReadRequest {
        target: replica.target.clone(),
        operation: Some(Read::Query(create_filtered_query(
            0,
            10,
            &Filter::match_any("seed", [5_i64]),
        ))),
        ..ReadRequest::default()
    };
    let response = replica.shard.read(&request);
    assert!(replica.shard.may_scan(&request));
    assert!(get_index_bytes(&replica) > initial_bytes);
    assert_eq!(replica.shard.read(&request), response);
    assert!(!replica.shard.may_scan(&request));
}

#[test]
fn only_the_blocks_that_slow_a_read_are_requested() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..3_000, &["a"]));
    replica.finish_maintenance();
    replica.write(create_payload_index("group"));
    assert!(!replica.shard.index_requested_block());

    let query = create_filtered_query(0, 10, &Filter::match_any("seed", [5_i64]));
    let request = ReadRequest {
        target: replica.target.clone(),
        operation: Some(Read::Query(query)),
        ..ReadRequest::default()
    };
    let response = replica.shard.read(&request);
    assert!(replica.shard.may_scan(&request));
    while replica.shard.index_requested_block() {}
    assert_eq!(replica.shard.read(&request), response);
    assert!(!replica.shard.may_scan(&request));
}

#[test]
fn strict_and_uuid_matches_do_not_depend_on_the_built_indexes() {
    const UUID: &str = "550e8400-e29b-41d4-a716-446655440000";
    let payloads = [
        json!({"user": {"id": UUID}}),
        json!({"user": {"id": UUID.to_uppercase()}}),
        json!({"user": [{"id": UUID}]}),
    ];
    let mut replica = Replica::new(&["a"]);
    let items = (0..900).map(|id| create_item_with_payload(id, id, &payloads[id as usize % 3]));
    replica.write(upsert_items(items));
    replica.write(Write::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(payload_index_change::Kind::Create(PayloadIndexSpec {
            key: "user.id".into(),
            field_type: PayloadFieldType::Uuid.into(),
        })),
        expects_strict_keys: true,
    }));
    let check_matches = |replica: &Replica, key: &str, is_strict, remainders: &[u64]| {
        let filter = Filter {
            has_strict_keys: is_strict,
            ..Filter::match_any(key, [UUID])
        };
        let mut ids = replica.query_ids(create_filtered_query(0, 900, &filter));
        ids.sort_unstable();
        assert_eq!(
            ids,
            Vec::from_iter((0..900).filter(|id| remainders.contains(&(id % 3))))
        );
        assert_eq!(replica.count_items(Some(filter)), Ok(ids.len() as u64));
    };
    let check_all_forms = |replica: &Replica| {
        check_matches(replica, "user.id", true, &[0, 1]);
        check_matches(replica, "user[].id", true, &[2]);
        check_matches(replica, "user.id", false, &[0, 1, 2]);
    };
    // The declaration has built all that a strict filter needs.
    let declared_bytes = get_index_bytes(&replica);
    check_matches(&replica, "user.id", true, &[0, 1]);
    assert_eq!(get_index_bytes(&replica), declared_bytes);

    check_all_forms(&replica);
    assert!(get_index_bytes(&replica) > declared_bytes);
    check_all_forms(&replica);
    check_all_forms(&replica.save_and_restore());
}

#[test]
fn indexes_that_cover_different_rows_are_combined() {
    let mut replica = Replica::new(&["a"]);
    let (narrow, wide) = (
        Filter::match_any("seed", [1_001_i64]),
        Filter::range("group", 1_i64..),
    );
    for (ids, filter) in [(0..1_000, &wide), (1_000..1_005, &narrow)] {
        replica.write(upsert_ids(ids, &["a"]));
        replica.query_ids(create_filtered_query(0, 10, filter));
        replica.finish_maintenance();
    }
    let query = create_filtered_query(0, 10, &Filter::and([narrow, wide]));
    assert_eq!(replica.query_ids(query), [1_001]);
}

#[test]
fn scan_of_matches_is_exact_when_the_nearest_are_deleted() {
    let mut replica = Replica::new(&["a"]);
    replica.write(create_payload_index("seed"));
    replica.write(upsert_ids(0..3_000, &["a"]));
    replica.finish_maintenance();
    let query = create_filtered_query(0, 10, &Filter::range("seed", ..600_i64));
    for _ in 0..5 {
        let nearest_ids = replica.query_ids(Query {
            exact: true,
            ..query.clone()
        });
        assert_eq!(replica.query_ids(query.clone()), nearest_ids);
        replica.write(delete_ids(nearest_ids));
    }
}

#[test]
fn ids_are_reused_during_and_after_the_cleanup_of_a_large_deletion() {
    let mut replica = Replica::from_config(ShardConfig {
        segment_bytes: 1 << 20,
        ..create_config(&["a"])
    });
    replica.write(upsert_ids(0..100_000, &["a"]));
    let filter = Filter::match_any("group", [1_i64]);
    assert_eq!(replica.write(Write::DeleteByFilter(filter.clone())), 25_000);
    for id in (1..1_200).step_by(4) {
        assert_eq!(replica.get_items([id]), Ok(Vec::new()));
        replica.write(upsert_ids([id, id + 1], &["a"]));
        assert_eq!(
            replica.query_ids(create_query(create_vector("a", id)))[0],
            id
        );
    }
    assert_eq!(replica.count_items(Some(filter)), Ok(300));
    let expected_ids = Vec::from_iter((0..100_000).filter(|id| id % 4 != 1 || *id < 1_200));
    for replica in [replica.save_and_restore(), replica] {
        let items = replica.get_items(0..100_000).unwrap();
        assert_eq!(Vec::from_iter(items.iter().map(get_number)), expected_ids);
        assert_eq!(replica.list_ids(), expected_ids);
    }
}

#[test]
fn number_of_declared_indexes_is_limited() {
    let mut replica = Replica::new(&["a"]);
    for number in (0..limits::MAX_PAYLOAD_INDEX_COUNT).chain([0]) {
        replica.write(create_payload_index(&number.to_string()));
    }
    replica.assert_refused(create_payload_index("extra"), ErrorCode::FailedPrecondition);
}

#[test]
fn row_with_too_many_values_for_an_index_is_found() {
    let mut replica = Replica::new(&["a"]);
    replica.write(create_payload_index("group"));
    replica.write(upsert_ids(0..300, &["a"]));
    let payload = json!({ "group": Vec::from_iter(0..10_000) });
    replica.write(upsert_items([create_item_with_payload(7, 7, &payload)]));
    replica.finish_maintenance();
    let filter = Filter::match_any("group", [9_999_i64]);
    assert_eq!(
        replica.query_ids(create_filtered_query(0, 10, &filter)),
        [7]
    );
    assert_eq!(replica.count_items(Some(!filter)), Ok(299));
}

#[test]
fn payload_edit_past_a_limit_changes_nothing() {
    let mut replica = Replica::from_config(ShardConfig {
        segment_bytes: 1 << 20,
        ..create_config(&["a"])
    });
    let set_field = |filter, name: &str, length| {
        Write::EditPayload(PayloadEdit {
            requires_existing_ids: false,
            selection: Some(payload_edit::Selection::Filter(filter)),
            change: Some(payload_edit::Change::Set(SetPayload {
                payload: json!({ name: "x".repeat(length) }).to_string().into(),
                key: String::new(),
            })),
            is_dry_run: false,
        })
    };
    replica.write(upsert_ids(0..=limits::MAX_BATCH_ITEM_COUNT as u64, &["a"]));
    replica.assert_refused(
        set_field(Filter::and([]), "first", 1),
        ErrorCode::InvalidArgument,
    );
    let length = limits::MAX_PAYLOAD_BYTES / 2;
    replica.write(set_field(Filter::has_id([2]), "first", length));
    let error = replica.assert_refused(
        set_field(Filter::has_id([1, 2]), "second", length),
        ErrorCode::InvalidArgument,
    );
    assert!(error.message.starts_with("id 2: payload size"), "{error}");
}

/// Every position has exactly `MATCH_COUNT` matches, while slots are reused and tables migrate.
#[test]
fn concurrent_reads_see_the_matches_of_one_position() {
    const MATCH_COUNT: u64 = 20;
    let move_matches = |round: u64| {
        upsert_items((0..5 * MATCH_COUNT).map(|id| {
            create_item_with_payload(
                id,
                round * 1_000 + id,
                &json!({ "selected": id % 5 == round % 5 }),
            )
        }))
    };
    let mut replica = Replica::new(&["a"]);
    replica.write(move_matches(0));
    let (reader, is_finished) = (Reader::clone(&replica), AtomicBool::new(false));
    let filter = Filter::match_any("selected", [true]);
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                while !is_finished.load(Relaxed) {
                    let hits = reader
                        .query_hits(create_filtered_query(0, 40, &filter))
                        .unwrap();
                    let payloads =
                        Vec::from_iter(hits.into_iter().map(|hit| hit.item.unwrap().payload));
                    assert_eq!(payloads, [r#"{"selected":true}"#; MATCH_COUNT as usize]);
                    assert_eq!(reader.count_items(Some(filter.clone())), Ok(MATCH_COUNT));
                    reader.shard.run_index_maintenance();
                }
            });
        }
        for round in 1..1_500 {
            replica.write(move_matches(round));
            match round % 100 {
                0 => replica.write(delete_ids(1_000..3_000)),
                20 => replica.write(upsert_ids(1_000..3_000, &["a"])),
                _ => continue,
            };
        }
        is_finished.store(true, Relaxed);
    });
}

//! What single writes and reads do with sparse vectors.

use raftvec_api::limits::{MAX_ID_BYTES, MAX_SPARSE_FIELD_COUNT, MAX_SPARSE_TERM_COUNT};

use super::*;
use crate::bulk_writes::{create_write_id, set_field};

fn list_sparse_vectors(reader: &Reader) -> Vec<Vec<SparseVector>> {
    Vec::from_iter(
        reader
            .list_items()
            .into_iter()
            .map(|item| item.sparse_vectors),
    )
}

#[test]
fn invalid_vector_is_refused_with_its_field_and_stores_nothing() {
    let mut replica = create_replica(10);
    let too_many_terms = (0..=MAX_SPARSE_TERM_COUNT as u32).map(|term| (term, 1.0));
    let mut without_values = create_terms(TEXT_FIELD, [(1, 1.0)]);
    without_values.values.clear();
    for (vector, expected_message) in [
        (
            create_terms("other", [(1, 1.0)]),
            r#"sparse field "other" does not exist"#,
        ),
        (
            create_terms(TEXT_FIELD, [(2, 1.0), (1, 1.0)]),
            "indices[1] is 1",
        ),
        (
            create_terms(TEXT_FIELD, [(2, 1.0), (2, 1.0)]),
            "indices[1] is 2",
        ),
        (
            create_terms(TEXT_FIELD, [(2, f32::NAN)]),
            "values[0] is NaN",
        ),
        (create_terms(TEXT_FIELD, [(2, -2e15)]), "values[0] is -2e15"),
        (
            create_terms(TEXT_FIELD, too_many_terms),
            "number of indices is 65537",
        ),
        (without_values, "values has 0 elements"),
    ] {
        let code = match vector.field.as_str() {
            TEXT_FIELD => ErrorCode::InvalidArgument,
            _ => ErrorCode::NotFound,
        };
        let item = Item {
            sparse_vectors: vec![vector.clone()],
            ..create_item(1, 1, &["a"])
        };
        let valid_update = (
            0.into(),
            Vec::new(),
            vec![create_terms(RAW_FIELD, [(1, 1.0)])],
        );
        for write in [
            upsert_items([create_sparse_item(20, 20), item]),
            update_vectors([valid_update, (1.into(), Vec::new(), vec![vector.clone()])]),
        ] {
            let error = replica.assert_refused(write, code);
            assert!(error.message.contains(expected_message), "{error}");
        }
        let error = replica
            .query_hits(create_sparse_query(vector, 1))
            .unwrap_err();
        assert_eq!(error.code(), code, "{error}");
    }
    let addition = change_generation(Change::Add(create_spec(TEXT_FIELD)));
    (replica.select_tenant("")).assert_refused(addition, ErrorCode::InvalidArgument);
}

#[test]
fn largest_item_round_trips() {
    let mut config = create_config(&["a"]);
    let names = (0..MAX_SPARSE_FIELD_COUNT).map(|index| format!("field{index}"));
    config.spec.sparse_fields = Vec::from_iter(names.clone().map(|name| SparseFieldSpec {
        name,
        ..SparseFieldSpec::default()
    }));
    let terms = (0..MAX_SPARSE_TERM_COUNT as u32).map(|term| (term * 65_537, term as f32));
    let item = Item {
        sparse_vectors: Vec::from_iter(names.map(|name| create_terms(&name, terms.clone()))),
        version: 1,
        ..create_item("x".repeat(MAX_ID_BYTES), 1, &["a"])
    };
    let mut replica = Replica::from_config(config);
    replica.write(upsert_items([item.clone()]));
    assert!(replica.save_and_restore().list_items() == [item]);
}

#[test]
fn only_a_changed_sparse_vector_gives_a_new_version_and_dense_vectors_stay() {
    let mut replica = create_replica(1);
    (replica.select_tenant("")).write(change_generation(Change::Add(create_spec("b"))));
    replica
        .select_tenant(TENANT)
        .write(backfill_ids([0], 1, "b"));
    let mut expected = replica.list_items().remove(0);
    assert_eq!(expected.vectors.len(), 2);
    for (value, is_changed) in [(7.0, true), (7.0, false), (8.0, true)] {
        let vectors =
            Vec::from([TEXT_FIELD, RAW_FIELD].map(|field| create_terms(field, [(3, value)])));
        assert_eq!(
            replica.write(update_vectors([(0.into(), Vec::new(), vectors.clone())])),
            1
        );
        expected.sparse_vectors = vectors;
        if is_changed {
            expected.version = replica.shard.get_applied_index();
        }
        assert_eq!(replica.list_items(), [expected.clone()]);
    }
}

#[test]
fn generation_changes_leave_sparse_vectors_alone() {
    let mut replica = create_replica(200);
    let expected = list_sparse_vectors(&replica);
    for (tenant, write) in [
        ("", change_generation(Change::Add(create_spec("b")))),
        (TENANT, backfill_ids(0..200, 1, "b")),
        ("", change_generation(Change::Activate("b".into()))),
        ("", change_generation(Change::Deactivate("a".into()))),
        ("", change_generation(Change::Drop("a".into()))),
    ] {
        replica.select_tenant(tenant).write(write);
        assert_eq!(list_sparse_vectors(replica.select_tenant(TENANT)), expected);
        check_queries(&replica, 0);
    }
}

#[test]
fn keyed_retry_neither_restores_nor_counts_a_vector_again() {
    let mut replica = create_replica(0);
    let upsert = upsert_sparse_ids(0..50);
    let response = replica.try_write_with_id(upsert.clone(), create_write_id());
    replica.write(delete_ids(0..10));
    assert_eq!(
        replica.try_write_with_id(upsert, create_write_id()),
        response
    );
    assert_eq!(replica.list_items().len(), 40);
    check_queries(&replica, 0);
}

#[test]
fn queries_see_none_or_all_of_a_write_in_steps() {
    let mut replica = create_replica(2_000);
    let expected_vectors = list_sparse_vectors(&replica);
    let query = Query {
        filter: Some(Filter::match_any("group", [9])),
        ..create_sparse_query(create_terms(TEXT_FIELD, [(0, 1.0)]), 10)
    };
    let initial_result = run_query(&replica, query.clone());
    let request = replica.create_request(set_field(Filter::and([]), r#"{"group":9}"#.into()), None);
    replica
        .apply_plan(&request, &replica.plan_write(&request, None))
        .unwrap();
    assert!(replica.shard.has_bulk_write(TENANT));
    while replica.shard.has_bulk_write(TENANT) {
        assert_eq!(run_query(&replica, query.clone()), initial_result);
        replica.continue_bulk_write(TENANT);
    }
    assert_eq!(run_query(&replica, query).hits.len(), 10);
    assert_eq!(list_sparse_vectors(&replica), expected_vectors);
    check_queries(&replica, 0);
}

#[test]
fn query_options_select_weights_statistics_and_returned_fields() {
    let replica = create_replica(100);
    let (items, vector) = (replica.list_items(), create_terms(TEXT_FIELD, [(0, 2.0)]));
    let query = create_sparse_query(vector.clone(), 1);
    let statistics = Some(count_terms(&items, &vector).into());
    let result = run_query(
        &replica,
        Query {
            only_statistics: true,
            ..query.clone()
        },
    );
    assert_eq!((result.hits.len(), &result.statistics), (0, &statistics));
    let projection = Some(Projection {
        generations: vec![TEXT_FIELD.into()],
        ..Projection::new(false, true)
    });
    let result = run_query(
        &replica,
        Query {
            has_idf_weights: true,
            projection,
            ..query
        },
    );
    // The greatest value of an item is 3.
    assert_eq!((result.hits[0].score, result.statistics), (6.0, statistics));
    let hit = result.hits[0].item.as_ref().unwrap();
    let expected = items[get_number(hit) as usize].find_sparse_vector(TEXT_FIELD);
    assert_eq!(
        (hit.vectors.len(), &hit.sparse_vectors),
        (0, &Vec::from_iter(expected.cloned()))
    );
}

#[test]
fn digest_covers_each_sparse_value() {
    let digests = [1.0, 2.0].map(|value| {
        let mut replica = create_replica(1);
        let vectors = vec![create_terms(RAW_FIELD, [(1, value)])];
        replica.write(update_vectors([(0.into(), Vec::new(), vectors)]));
        replica.get_digest()
    });
    assert_ne!(digests[0], digests[1]);
}

#[test]
fn sparse_vectors_need_cluster_version_4() {
    let query = Read::Query(create_sparse_query(create_terms(TEXT_FIELD, []), 1));
    let update = update_vectors([(0.into(), Vec::new(), vec![create_terms(TEXT_FIELD, [])])]);
    for (version, is_accepted) in [(CLUSTER_VERSION_3, false), (CLUSTER_VERSION_4, true)] {
        let results = [
            query.check_cluster_version(version),
            update.check_cluster_version(version),
            upsert_sparse_ids(0..5).check_cluster_version(version),
        ];
        assert_eq!(results.map(|result| result.is_ok()), [is_accepted; 3]);
    }
    let config = create_sparse_config();
    assert_eq!(config.spec.find_version_4_feature(), Some("a sparse field"));
    // The backup command of release 0.3.0 is refused for this version.
    assert_eq!(Shard::new(config).get_format_version(), CLUSTER_VERSION_4);
}

#[test]
fn plan_has_the_size_of_the_sparse_vectors_that_a_write_copies() {
    const SECTION_BYTES: u64 = 8 * 10_000;
    let mut replica = create_replica(0);
    replica.write(upsert_items([Item {
        sparse_vectors: vec![create_terms(
            TEXT_FIELD,
            (0..10_000).map(|term| (term, 1.0)),
        )],
        ..create_item(1, 1, &["a"])
    }]));
    let raw_vectors = vec![create_terms(RAW_FIELD, [(1, 1.0)])];
    let dense_vectors = create_item(1, 2, &["a"]).vectors;
    for (operation, expected_count) in [
        (
            update_vectors([(1.into(), Vec::new(), raw_vectors.clone())]),
            2,
        ),
        (update_vectors([(2.into(), Vec::new(), raw_vectors)]), 0),
        (update_vectors([(1.into(), dense_vectors, Vec::new())]), 2),
        (set_field(Filter::and([]), r#"{"group":9}"#.into()), 2),
    ] {
        assert!(replica.shard.needs_plan(&operation));
        let request = replica.create_request(operation, None);
        let prepared = (replica
            .shard
            .prepare_write(&request, None, &Default::default()))
        .unwrap();
        assert_eq!(prepared.copied_bytes / SECTION_BYTES, expected_count);
        let response = replica.apply_plan(&request, &prepared.plan).unwrap();
        assert_eq!(response.affected_count, expected_count.min(1));
    }
}

/// Only an exact search is scheduled as a scan, and `may_scan` builds the searches as a read does.
#[test]
fn exact_applies_to_all_prefetches_below() {
    let replica = create_replica(10);
    let fuse = |part, exact| Query {
        prefetch: vec![part],
        ranking: Some(Box::new(Ranking {
            kind: Some(ranking::Kind::ScoreFusion(ScoreFusion::default())),
        })),
        k: 5,
        exact,
        ..Query::default()
    };
    for (is_root_exact, is_child_exact) in [(false, false), (true, false), (false, true)] {
        let dense = Query {
            vector: create_item(0, 0, &["a"]).vectors.pop(),
            k: 5,
            ..Query::default()
        };
        let request = ReadRequest {
            target: replica.create_request(delete_ids([]), None).target,
            operation: Some(Read::Query(fuse(
                fuse(dense, is_child_exact),
                is_root_exact,
            ))),
            ..ReadRequest::default()
        };
        assert_eq!(
            replica.shard.may_scan(&request),
            is_root_exact || is_child_exact
        );
    }
}

//! The generation life cycle.

use crate::support::*;

fn add_generation(name: &str) -> Write {
    change_generation(Change::Add(create_spec(name)))
}

#[test]
fn migration_with_edits_deletes_and_a_restart_keeps_no_stale_vector() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..400, &["a"]));
    replica.write(add_generation("b"));
    assert_eq!(replica.write(backfill_ids(0..200, 1, "b")), 200);
    replica.write(delete_ids(100..247));
    replica.write(upsert_ids([0, 399], &["a"]));
    let edit_version = replica.shard.get_applied_index();

    let mut replica = replica.save_and_restore();
    assert_eq!(replica.write(backfill_ids(100..400, 1, "b")), 152);
    let error = replica
        .query_hits(create_query(create_vector("b", 5)))
        .unwrap_err();
    assert_eq!(
        (error.code(), error.missing_count),
        (ErrorCode::GenerationIncomplete, 2)
    );
    replica.assert_refused(
        change_generation(Change::Activate("b".into())),
        ErrorCode::GenerationIncomplete,
    );
    let missing_items = replica
        .scroll_pages(Some(!Filter::has_vector("b")), 10)
        .concat();
    assert_eq!(
        Vec::from_iter(missing_items.iter().map(get_number)),
        [0, 399]
    );
    replica.write(backfill_ids([0, 399], edit_version, "b"));
    for generation in ["a", "b"] {
        let mut ids = replica.query_ids(Query {
            k: 1_000,
            ..create_query(create_vector(generation, 5))
        });
        assert_eq!(ids[0], 5);
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter((0..100).chain(247..400)));
    }

    let row_bytes = replica.shard.get_statistics().row_bytes;
    for change in [
        Change::Activate("b".into()),
        Change::Deactivate("a".into()),
        Change::Drop("a".into()),
    ] {
        replica
            .select_tenant("")
            .write(change_generation(change.clone()));
        replica.write(change_generation(change));
    }
    assert!(replica.shard.get_statistics().row_bytes < row_bytes * 3 / 4);
    let mut replica = replica.save_and_restore();
    replica.assert_recall("b");
    assert_eq!(
        replica
            .query_hits(create_query(create_vector("a", 5)))
            .unwrap_err()
            .code(),
        ErrorCode::NotFound
    );
    replica
        .select_tenant("")
        .assert_refused(add_generation("a"), ErrorCode::FailedPrecondition);
}

#[test]
fn drop_without_another_complete_generation_must_be_forced() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..5, &["a"]));
    replica.write(add_generation("b"));
    replica.write(change_generation(Change::Deactivate("a".into())));
    // Now neither generation is complete.
    replica.write(upsert_ids([5], &["b"]));
    replica
        .select_tenant("")
        .write(change_generation(Change::Deactivate("a".into())));
    replica.write(add_generation("empty"));
    replica.write(change_generation(Change::Drop("empty".into())));
    for name in ["a", "b"] {
        replica.assert_refused(
            change_generation(Change::Drop(name.into())),
            ErrorCode::FailedPrecondition,
        );
    }
    replica.write(change_generation(Change::ForceDrop("a".into())));
    replica.assert_refused(
        change_generation(Change::ForceDrop("b".into())),
        ErrorCode::FailedPrecondition,
    );
}

#[test]
fn unnamed_generation_is_renamed_before_another_is_added() {
    let mut replica = Replica::new(&[""]);
    replica.write(upsert_ids([1], &[""]));
    replica
        .select_tenant("")
        .assert_refused(add_generation("b"), ErrorCode::FailedPrecondition);
    for _ in 0..2 {
        replica.write(change_generation(Change::Rename("a".into())));
        replica.write(add_generation("b"));
    }
    replica.assert_refused(
        change_generation(Change::Rename("b".into())),
        ErrorCode::NotFound,
    );
    let replica = replica.save_and_restore();
    assert_eq!(replica.query_ids(create_query(create_vector("a", 0))), [1]);
    assert_eq!(replica.query_ids(create_query(create_vector("", 0))), [1]);
}

#[test]
fn alias_of_a_deactivated_generation_is_refused() {
    let mut replica = Replica::new(&[""]);
    replica.select_tenant("");
    replica.write(change_generation(Change::Rename("a".into())));
    replica.write(add_generation("b"));
    replica.select_tenant("t");
    replica.write(upsert_ids([1], &[""]));
    replica.write(change_generation(Change::Deactivate("a".into())));
    replica.assert_refused(upsert_ids([1], &[""]), ErrorCode::FailedPrecondition);
    replica.write(upsert_ids([1], &["", "b"]));
    let query = create_query(create_vector("", 0));
    let result = replica.query_hits(query.clone());
    assert_eq!(result.unwrap_err().code(), ErrorCode::FailedPrecondition);
    assert_eq!(replica.query_ids(create_query(create_vector("a", 0))), [1]);
    replica.write(change_generation(Change::Activate("a".into())));
    assert_eq!(replica.query_ids(query), [1]);
}

#[test]
fn backfill_of_a_deactivated_generation_needs_its_name() {
    let mut replica = Replica::new(&[""]);
    replica.select_tenant("t");
    replica.write(upsert_ids([1], &[""]));
    replica.select_tenant("");
    replica.write(change_generation(Change::Rename("a".into())));
    replica.write(add_generation("b"));
    replica.select_tenant("t");
    replica.write(backfill_ids(1..2, 1, ""));
    replica.write(change_generation(Change::Deactivate("a".into())));
    replica.assert_refused(backfill_ids(1..2, 1, ""), ErrorCode::FailedPrecondition);
    replica.write(backfill_ids(1..2, 1, "a"));
}

#[test]
fn renamed_generation_has_no_alias_in_format_version_1() {
    let mut replica = Replica::new(&[""]);
    replica.format_version = raftvec_api::CLUSTER_VERSION_1;
    replica.select_tenant("");
    replica.write(change_generation(Change::Rename("a".into())));
    replica.select_tenant("t");
    replica.assert_refused(upsert_ids([1], &[""]), ErrorCode::NotFound);
    replica.format_version = raftvec_api::CLUSTER_VERSION_2;
    replica.write(upsert_ids([1], &[""]));
    assert_eq!(replica.query_ids(create_query(create_vector("a", 0))), [1]);
}

#[test]
fn conflicting_or_excess_generations_are_refused() {
    let mut replica = Replica::new(&["a"]);
    let conflict = Change::Add(GenerationSpec {
        dimension: 3,
        ..create_spec("a")
    });
    replica
        .select_tenant("")
        .assert_refused(change_generation(conflict), ErrorCode::AlreadyExists);
    for number in 1..limits::MAX_GENERATION_COUNT {
        replica.write(add_generation(&number.to_string()));
    }
    replica.assert_refused(add_generation("excess"), ErrorCode::FailedPrecondition);
}

#[test]
fn filter_on_an_unknown_generation_deletes_nothing() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..5, &["a"]));
    replica.assert_refused(
        Write::DeleteByFilter(!Filter::has_vector("unknown")),
        ErrorCode::NotFound,
    );
}

#[test]
fn backfill_rewrites_no_existing_segment() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..500, &["a"]));
    let old_files = replica.compute_state_files();
    replica.write(add_generation("b"));
    replica.write(backfill_ids(0..500, 1, "b"));
    let new_files = replica.compute_state_files();
    let replaced_count = old_files
        .iter()
        .filter(|file| !new_files.contains(file))
        .count();
    assert_eq!(replaced_count, 1, "only the state file changes");
}

//! Insertions that depend on an id having stayed absent.

use std::time::Duration;

use crate::support::*;

const DAY_S: u64 = 24 * 60 * 60;

/// Returns the affected count of a write of `ids` with `marker_id`.
pub fn write_marked(
    replica: &mut Replica,
    mode: UpsertMode,
    marker_id: u64,
    ids: std::ops::Range<u64>,
) -> Result<u64> {
    let items = ids.map(|id| Item {
        version: marker_id,
        ..create_item(id, id, &["a"])
    });
    let upsert = Write::ConditionalUpsert(ConditionalUpsert {
        delete_filter: None,
        items: items.collect(),
        condition: None,
        mode: mode.into(),
        ticket: None,
    });
    Ok(replica.try_write_with_id(upsert, None)?.affected_count)
}

#[track_caller]
pub fn assert_invalid_marker(replica: &mut Replica, marker_id: u64) {
    let error = write_marked(replica, UpsertMode::InsertMarked, marker_id, 900..901).unwrap_err();
    assert_eq!(error.code(), ErrorCode::FailedPrecondition, "{error}");
}

fn run_purges(replica: &mut Replica, time_s: u64) {
    while let Some(command) = (replica.shard.plan_purge_step(time_s, Duration::ZERO, || 0))
        .or_else(|| replica.shard.plan_purge_schedule(time_s))
    {
        replica.apply_command(encode_command(command)).unwrap();
    }
}

#[test]
fn insertion_skips_each_id_that_was_written_or_deleted_since_its_marking() {
    let (mut replica, repository) = (Replica::new(&["a"]), create_repository());
    replica.write(upsert_ids(100..400, &["a"]));
    replica.write(upsert_ids([0], &["a"]));
    assert_eq!(
        write_marked(&mut replica, UpsertMode::MarkAbsent, 7, 0..8),
        Ok(7)
    );
    let writes = [
        upsert_ids([1, 2], &["a"]),
        delete_ids([0, 1, 3]),
        delete_ids([2].into_iter().chain(100..400)),
    ];
    for write in writes {
        replica.write(write);
        let snapshot = replica.try_save(&repository).unwrap();
        replica = replica
            .try_restore(&repository, snapshot.manifest())
            .unwrap();
    }
    replica.select_tenant("other").write(delete_ids([4]));
    assert_invalid_marker(&mut replica, 7);
    replica.select_tenant(TENANT);
    run_purges(&mut replica, DAY_S);

    // A later marker does not restore the ids of an earlier one.
    assert_eq!(
        write_marked(&mut replica, UpsertMode::MarkAbsent, 8, 0..8),
        Ok(8)
    );
    assert_eq!(
        write_marked(&mut replica, UpsertMode::InsertMarked, 7, 0..9),
        Ok(4)
    );
    assert_eq!(replica.list_ids(), [4, 5, 6, 7]);
    replica.write(delete_ids(4..8));
    assert_eq!(
        write_marked(&mut replica, UpsertMode::InsertMarked, 7, 0..9),
        Ok(0)
    );
    assert_eq!(
        write_marked(&mut replica, UpsertMode::InsertMarked, 8, 0..9),
        Ok(4)
    );
    assert_eq!(replica.list_ids(), [0, 1, 2, 3]);
    replica.write(Write::DeleteByFilter(Filter::or([])));
    assert_invalid_marker(&mut replica, 8);
}

#[test]
fn marker_ends_with_its_tenant_its_lifetime_or_eight_newer_ones() {
    let mut replica = Replica::new(&["a"]);
    for marker_id in 1..=9 {
        write_marked(&mut replica, UpsertMode::MarkAbsent, marker_id, 0..2).unwrap();
    }
    assert_invalid_marker(&mut replica, 1);
    for time_s in [DAY_S, 7 * DAY_S] {
        run_purges(&mut replica, time_s);
    }
    replica = replica.save_and_restore();
    assert_eq!(
        write_marked(&mut replica, UpsertMode::InsertMarked, 2, 0..1),
        Ok(1)
    );
    run_purges(&mut replica, 8 * DAY_S);
    assert_invalid_marker(&mut replica, 2);

    write_marked(&mut replica, UpsertMode::MarkAbsent, 10, 0..2).unwrap();
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    assert_invalid_marker(&mut replica, 10);
}

#[test]
fn markers_are_refused_before_cluster_version_4() {
    for mode in [UpsertMode::MarkAbsent, UpsertMode::InsertMarked] {
        let upsert = Write::ConditionalUpsert(ConditionalUpsert {
            mode: mode.into(),
            ..ConditionalUpsert::default()
        });
        assert!(upsert.check_cluster_version(CLUSTER_VERSION_3).is_err());
        assert!(upsert.check_cluster_version(CLUSTER_VERSION_4).is_ok());
    }
}

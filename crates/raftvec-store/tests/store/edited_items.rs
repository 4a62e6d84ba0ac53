//! Payload edits that keep their items' vector rows and slots.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::support::*;

const GROUP_COUNT: u64 = 4;

fn set_group(ids: impl IntoIterator<Item = impl Into<ItemId>>, group: u64) -> Write {
    let ids = ids.into_iter().map(Into::into).collect();
    Write::EditPayload(PayloadEdit {
        selection: Some(payload_edit::Selection::Ids(IdList { ids })),
        change: Some(payload_edit::Change::Set(SetPayload {
            payload: format!(r#"{{"group":{group}}}"#).into(),
            key: String::new(),
        })),
        ..PayloadEdit::default()
    })
}

fn create_indexed_replica(item_count: u64) -> Replica {
    let mut replica = Replica::new(&["a"]);
    replica.write(create_payload_index("group"));
    replica.write(upsert_ids(0..item_count, &["a"]));
    query_group(&replica, 0);
    replica.finish_maintenance();
    replica
}

fn create_group_filter(group: u64) -> Option<Filter> {
    Some(Filter::match_any("group", [group as i64]))
}

/// Returns the log index of the answer, and the ids of all items of `group` in ascending order.
fn query_group(reader: &Reader, group: u64) -> (u64, Vec<u64>) {
    let response = reader.read(Read::Query(Query {
        k: 1_000,
        filter: create_group_filter(group),
        ..create_query(create_vector("a", group))
    }));
    let response = response.unwrap();
    let Some(ReadResult::Query(result)) = response.result else {
        panic!("unexpected response {response:?}");
    };
    let mut ids = Vec::from_iter(result.hits.iter().flat_map(|hit| &hit.item).map(get_number));
    ids.sort_unstable();
    (response.token.unwrap().positions[&0], ids)
}

/// Compares queries, which use the indexes on slots, with the stored payloads.
fn check_groups(reader: &Reader) {
    let items = reader.list_items();
    for group in 0..GROUP_COUNT {
        let field = format!(r#""group":{group}"#);
        let matches =
            (items.iter()).filter(|item| String::from_utf8_lossy(&item.payload).contains(&field));
        assert_eq!(
            query_group(reader, group).1,
            Vec::from_iter(matches.map(get_number))
        );
    }
}

#[test]
fn edit_appends_no_vector_and_gives_the_index_no_work() {
    let mut replica = Replica::new(&["a", "b"]);
    let ids = [ItemId::from(0), u64::MAX.into(), "text".into()];
    replica.write(upsert_items(
        (0..)
            .zip(&ids)
            .map(|(seed, id)| create_item(id.clone(), seed, &["a", "b"])),
    ));
    replica.finish_maintenance();
    let original_items = replica.list_items();
    for group in 5..8 {
        let appended_bytes = replica.shard.get_appended_bytes();
        assert_eq!(replica.write(set_group(ids.clone(), group)), 3);
        let row_bytes = (replica.shard.get_appended_bytes() - appended_bytes) / 3;
        assert!(row_bytes < 80, "row_bytes={row_bytes}");
        for (item, original) in replica.list_items().iter().zip(&original_items) {
            assert_eq!((&item.id, &item.vectors), (&original.id, &original.vectors));
            let hits = replica.query_hits(Query {
                projection: Some(Projection::new(true, false)),
                ..create_query(item.vectors[1].clone())
            });
            assert_eq!(
                hits.unwrap()[0].item.as_ref().unwrap().payload,
                item.payload
            );
        }
        let restored = replica.save_and_restore();
        assert_eq!(restored.get_digest(), replica.get_digest());
        replica = restored;
    }
}

#[test]
fn payload_indexes_follow_edits_before_during_and_after_a_save() {
    let (mut replica, repository) = (create_indexed_replica(2_000), create_repository());
    let mut random = Random::seed_from_u64(0);
    let mut select_ids = || {
        let start = random.random_range(0..1_500);
        let max_count = if random.random_bool(0.1) { 500 } else { 20 };
        start..start + random.random_range(1..max_count)
    };
    for round in 0..60 {
        let ids = select_ids();
        replica.write(set_group(ids.clone(), round % GROUP_COUNT));
        if round % 3 == 0 {
            check_groups(&replica);
        }
        let (capture, log_index) = (
            replica.shard.capture_snapshot(),
            replica.shard.get_applied_index(),
        );
        // The edited rows leave the index, and their slots are reused, while the snapshot has them.
        replica.write(delete_ids(ids.clone()));
        replica.finish_maintenance();
        replica.write(upsert_ids(ids, &["a"]));
        replica.write(set_group(select_ids(), 0));
        check_groups(&replica);
        let snapshot = publish_capture(capture, log_index, &repository).unwrap();
        let restored = (replica.try_restore(&repository, snapshot.manifest())).unwrap();
        check_groups(&restored);
        restored.replay_log(&replica.log);
        check_groups(&restored);
        assert_eq!(restored.get_digest(), replica.get_digest());
        if round % 5 == 4 {
            replica = restored;
        }
        replica.finish_maintenance();
    }
}

#[test]
fn edit_that_payload_indexes_miss_is_caught() {
    assert_mutation_is_caught(
        Mutation::HideEditsFromPayloadIndexes,
        payload_indexes_follow_edits_before_during_and_after_a_save,
    );
}

#[test]
fn queries_and_snapshots_beside_edits_match_the_payloads_at_their_position() {
    const ITEM_COUNT: u64 = 1_000;
    const SLICE_COUNT: u64 = 101;
    let mut replica = create_indexed_replica(ITEM_COUNT);
    let (reader, start_index) = (&Reader::clone(&replica), replica.shard.get_applied_index());
    // Each entry gives one slice of the ids a group that follows from its log index.
    let check_query = |reader: &Reader, group: u64| {
        let (position, ids) = query_group(reader, group);
        let get_group = |id: u64| {
            let last_edit =
                (start_index + 1..=position).rfind(|index| index % SLICE_COUNT == id % SLICE_COUNT);
            last_edit.unwrap_or(id) % GROUP_COUNT
        };
        assert_eq!(
            ids,
            Vec::from_iter((0..ITEM_COUNT).filter(|&id| get_group(id) == group))
        );
    };
    let is_stopped = AtomicBool::new(false);
    let (capture_sender, capture_receiver) = std::sync::mpsc::sync_channel(0);
    thread::scope(|scope| {
        let readers = [0, 1]
            .map(|group| scope.spawn(move || (0..300).for_each(|_| check_query(reader, group))));
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                reader.shard.run_index_maintenance();
                thread::yield_now();
            }
        });
        scope.spawn(move || {
            let repository = create_repository();
            for (capture, log_index) in capture_receiver {
                let snapshot = publish_capture(capture, log_index, &repository).unwrap();
                let restored = Replica::new(&["a"]).try_restore(&repository, snapshot.manifest());
                check_query(&restored.unwrap(), log_index % GROUP_COUNT);
            }
        });
        let writer = scope.spawn(move || {
            while !readers.iter().all(|handle| handle.is_finished()) {
                let log_index = replica.shard.get_applied_index() + 1;
                let ids = (log_index % SLICE_COUNT..ITEM_COUNT).step_by(SLICE_COUNT as usize);
                replica.write(set_group(ids, log_index % GROUP_COUNT));
                replica.log.clear();
                _ = capture_sender.try_send((replica.shard.capture_snapshot(), log_index));
            }
        });
        let writer_result = writer.join();
        is_stopped.store(true, Ordering::Relaxed);
        writer_result.unwrap();
    });
}

#[test]
fn deletions_remove_the_vectors_of_edited_items_and_spare_other_tenants() {
    let mut replica = create_indexed_replica(400);
    replica.write(set_group(0..400, 1));
    replica.write(set_group(0..200, 2));
    let items = replica.list_items();
    for deletion in [
        delete_ids(0..400),
        Write::DeleteByFilter(create_group_filter(3).unwrap()),
        Write::DeleteTenant(DeleteTenant::default()),
    ] {
        (replica.select_tenant("other")).write(upsert_ids(0..401, &["a"]));
        replica.write(set_group(0..400, 3));
        assert!(replica.write(deletion) >= 400);
        check_groups(&replica);
        // A load refuses a live vector whose item is dead.
        let restored = replica.save_and_restore();
        assert_eq!(restored.list_items(), items);
        check_groups(replica.select_tenant(TENANT));
    }
}

#[test]
fn edited_item_gains_keeps_and_loses_generations() {
    let mut replica = create_indexed_replica(100);
    replica.write(set_group(0..50, 1));
    let version = replica.list_items()[0].version;
    replica.write(change_generation(Change::Add(create_spec("b"))));
    assert_eq!(replica.write(backfill_ids(0..100, version, "b")), 50);
    replica.write(set_group(0..100, 2));
    let version = replica.list_items()[0].version;
    let mut replica = replica.save_and_restore();
    assert_eq!(replica.write(backfill_ids(50..100, version, "b")), 50);
    for change in [
        Change::Activate("b".into()),
        Change::Deactivate("a".into()),
        Change::Drop("a".into()),
    ] {
        replica.select_tenant("").write(change_generation(change));
    }
    replica.select_tenant(TENANT).write(set_group(25..75, 3));
    for reader in [&replica, &replica.save_and_restore()] {
        for id in 0..100 {
            assert_eq!(
                reader.query_ids(create_query(create_vector("b", id)))[0],
                id
            );
        }
    }
}

#[test]
fn entries_that_copy_vectors_mix_with_those_that_keep_them() {
    let mut replica = create_indexed_replica(300);
    let mut apply_edit = |format_version, keeps_vector_rows| {
        let group = replica.shard.get_applied_index() % GROUP_COUNT;
        let request = replica.create_request(set_group(0..10, group), None);
        let command = ShardCommand {
            format_version,
            keeps_vector_rows,
            kind: Some(shard_command::Kind::Write(request)),
        };
        let appended_bytes = replica.shard.get_appended_bytes();
        (replica.apply_command(command.encode_to_vec().into())).unwrap();
        check_groups(&replica);
        check_groups(&replica.save_and_restore());
        replica.shard.get_appended_bytes() - appended_bytes
    };
    let copied_bytes = apply_edit(CLUSTER_VERSION_4, false);
    assert!(apply_edit(CLUSTER_VERSION_4, true) < copied_bytes);
    assert_eq!(apply_edit(CLUSTER_VERSION_4, false), copied_bytes);
    assert_eq!(apply_edit(CLUSTER_VERSION_3, true), copied_bytes);
}

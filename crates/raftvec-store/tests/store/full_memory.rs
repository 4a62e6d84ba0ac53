//! A replica without any available memory has the state and the files of one with plenty.

use std::process::Command;

use raftvec_api::payload_edit::Selection;
use raftvec_resources::{enable_memory_budget, get_memory_budget};

use crate::support::*;

const ITEM_COUNT: u64 = 1_500;

/// The memory budget is global, so the test that enables it needs a process of its own.
fn enter_own_process() -> bool {
    const VARIABLE: &str = "RAFTVEC_TEST_HAS_OWN_PROCESS";
    if std::env::var_os(VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([std::thread::current().name().unwrap(), "--exact"]);
    assert!(command.env(VARIABLE, "1").status().unwrap().success());
    false
}

fn write_random_change(replica: &mut Replica, random: &mut Random) {
    let (kind, length) = (random.random_range(0..4), random.random_range(0..900));
    let payload = Bytes::from(format!(r#"{{"text":"{}"}}"#, "x".repeat(length)));
    let ids = Vec::from_iter((0..60).map(|_| match random.random_range(0..ITEM_COUNT) {
        id if id % 3 == 0 => ItemId::from(format!("text-{id}")),
        id => id.into(),
    }));
    let mut ids = Vec::from_iter(std::collections::BTreeSet::from_iter(ids));
    ids.truncate(random.random_range(1..60));
    let operation = match kind {
        0 => Write::Delete(IdList { ids }),
        1 => Write::EditPayload(PayloadEdit {
            selection: Some(Selection::Filter(Filter::has_id(ids))),
            change: Some(payload_edit::Change::Overwrite(payload)),
            ..PayloadEdit::default()
        }),
        _ => upsert_items(ids.into_iter().map(|id| Item {
            // Some segments have rows without any data, or of one length.
            payload: payload.slice(..payload.len() * (kind - 2)),
            ..create_item(id, random.random(), &["a"])
        })),
    };
    replica.write(operation);
}

#[test]
fn state_and_files_do_not_depend_on_memory_views_or_saves() {
    if !enter_own_process() {
        return;
    }
    let (mut expected, mut random) = (Replica::new(&["a"]), Random::seed_from_u64(1));
    let checkpoints = Vec::from_iter((0..12).map(|_| {
        for _ in 0..random.random_range(1..150) {
            write_random_change(&mut expected, &mut random);
        }
        let state = (expected.get_digest(), expected.list_items());
        (expected.log.len(), state, expected.compute_state_files())
    }));
    // The usage exceeds the growth limit and a quarter of the headroom, but responses still fit.
    enable_memory_budget(Some(512 << 20));
    let loadable_bytes = get_memory_budget().get_status().get_loadable_bytes();
    let _filler = std::hint::black_box(vec![1_u8; loadable_bytes as usize + (32 << 20)]);
    for keeps_payloads_on_disk in [false, true] {
        let repository = create_repository();
        let mut replica = Replica::from_config(ShardConfig {
            keeps_payloads_on_disk,
            ..expected.config.clone()
        });
        for (round, (entry_count, state, files)) in checkpoints.iter().enumerate() {
            let earlier_view = (round % 2 == 0).then(|| replica.shard.capture_snapshot());
            replica.replay_log(&expected.log[..*entry_count]);
            assert!((replica.get_digest(), replica.list_items()) == *state);
            drop(earlier_view);
            if round % 3 == 1 {
                let snapshot = replica.try_save(&repository).unwrap();
                if round % 2 == 1 {
                    replica = (replica.try_restore(&repository, snapshot.manifest())).unwrap();
                }
            }
            replica.shard.evict_payloads(&repository);
            assert!((replica.get_digest(), replica.list_items()) == *state);
            assert_eq!(replica.compute_state_files(), *files);
        }
    }
}

#[test]
fn spilled_payloads_leave_the_state_and_the_files_unchanged() {
    if !enter_own_process() {
        return;
    }
    let (mut expected, mut random) = (Replica::new(&["a"]), Random::seed_from_u64(2));
    // The process is always above this growth limit.
    enable_memory_budget(Some(512 << 20));
    let available_bytes = get_memory_budget().get_status().get_available_bytes();
    let _filler = std::hint::black_box(vec![1_u8; available_bytes as usize + (32 << 20)]);
    let repository = create_repository();
    let replica = Replica::from_config(ShardConfig {
        keeps_payloads_on_disk: true,
        ..expected.config.clone()
    });
    for round in 0..6 {
        for _ in 0..100 {
            write_random_change(&mut expected, &mut random);
        }
        let entries = std::mem::take(&mut expected.log);
        (replica.shard)
            .apply_with_repository(&entries, Some(&repository))
            .unwrap();
        // The spilled files are pinned, and in no snapshot.
        assert!(!repository.remove_unpublished_files().unwrap());
        assert_eq!(replica.get_digest(), expected.get_digest());
        assert!(replica.list_items() == expected.list_items());
        assert_eq!(
            replica.compute_state_files(),
            expected.compute_state_files()
        );
        if round % 2 == 1 {
            let snapshot = replica.try_save(&repository).unwrap();
            replica.shard.evict_payloads(&repository);
            let restored = (replica.try_restore(&repository, snapshot.manifest())).unwrap();
            assert!(restored.list_items() == expected.list_items());
        }
    }
}

#[test]
fn spilled_files_of_replaced_segments_are_removed_without_a_save() {
    if !enter_own_process() {
        return;
    }
    let (mut expected, mut random) = (Replica::new(&["a"]), Random::seed_from_u64(3));
    enable_memory_budget(Some(512 << 20));
    let available_bytes = get_memory_budget().get_status().get_available_bytes();
    let _filler = std::hint::black_box(vec![1_u8; available_bytes as usize + (32 << 20)]);
    let file_system = SimulatedFileSystem::new(0);
    let repository = open_repository(&file_system).unwrap();
    let replica = Replica::from_config(ShardConfig {
        keeps_payloads_on_disk: true,
        ..expected.config.clone()
    });
    for _ in 0..600 {
        write_random_change(&mut expected, &mut random);
        let entries = std::mem::take(&mut expected.log);
        (replica.shard)
            .apply_with_repository(&entries, Some(&repository))
            .unwrap();
    }
    let used_bytes = file_system.get_used_bytes();
    repository.collect_garbage().unwrap();
    let needed_bytes = file_system.get_used_bytes();
    assert!(
        used_bytes < 2 * needed_bytes,
        "{used_bytes} of {needed_bytes}"
    );
    assert!(replica.list_items() == expected.list_items());
}

#[test]
fn compaction_frees_the_ids_of_segments_on_disk_without_a_save() {
    const BATCH_COUNT: u64 = 200;
    if !enter_own_process() {
        return;
    }
    let create_id = |index: u64| ItemId::from(format!("{index:01000}"));
    let create_ids = |batch: u64| (batch * 500..(batch + 1) * 500).map(create_id);
    let repository = create_repository();
    let mut replica = Replica::from_config(ShardConfig {
        keeps_payloads_on_disk: true,
        segment_bytes: 8 << 20,
        ..create_config(&["a"])
    });
    for batch in 0..BATCH_COUNT {
        let items = create_ids(batch).map(|id| create_item(id, batch, &["a"]));
        replica.write(upsert_items(items));
        replica.log.clear();
    }
    replica.try_save(&repository).unwrap();
    replica.shard.evict_payloads(&repository);
    let get_used_mib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let (_, rest) = status.split_once("RssAnon:").unwrap();
        let used_kib = rest.split_whitespace().next().unwrap().parse::<u64>();
        used_kib.unwrap() >> 10
    };
    let initial_mib = get_used_mib();
    for batch in 0..BATCH_COUNT {
        let ids = create_ids(batch * 37 % BATCH_COUNT).step_by(2).collect();
        assert_eq!(replica.write(Write::Delete(IdList { ids })), 250);
        replica.log.clear();
    }
    // The ids took 95 MiB, and at most a fifth of the table is dead.
    let used_mib = get_used_mib();
    assert!(
        used_mib + 20 < initial_mib,
        "{used_mib} of {initial_mib} MiB"
    );
}

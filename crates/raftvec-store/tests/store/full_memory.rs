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

//! Behavior without faults.

use std::sync::mpsc;
use std::time::Duration;

use raftvec_log::{LogError, LogStore, SimulatedLogDisk};

use crate::faulty_file_system::FaultyFileSystem;
use crate::support::{
    TestMachine, append_entries, assert_entries, create_identity, create_payload, read_all_entries,
    wait_until,
};
use crate::workload::Workload;

#[tokio::test]
async fn random_operations_match_the_model_across_restarts() {
    for seed in 0..8 {
        let machine = TestMachine::new();
        let mut workload = Workload::new(seed);
        for restart_count in 0..10 {
            let store = LogStore::open(&machine.config).unwrap();
            let allowed_states = workload.allowed_states.lock().clone();
            allowed_states
                .assert_store_matches(
                    &store,
                    &format!("seed={seed} restart_count={restart_count}"),
                )
                .await;
            workload.run_operations(&store, 300).await.unwrap();
        }
    }
}

#[tokio::test]
async fn reset_while_a_purge_copies_the_entries_keeps_the_new_ones() {
    let machine = TestMachine::new();
    let file_system = FaultyFileSystem::default();
    let store =
        LogStore::open_with_file_system(&machine.config, file_system.clone(), || ()).unwrap();
    let [idle_log, busy_log] = [1, 2].map(|id| store.open_group(create_identity(id)).unwrap());
    append_entries(&idle_log, 10..11).await;
    file_system.lock_state().rewrite_sync_delay = Duration::from_millis(100);
    let rewrite_path = machine
        .get_engine_directory()
        .join("0000000000000001.rewrite");
    let payload = create_payload(10);
    let is_copied = || {
        let contents = std::fs::read(&rewrite_path).unwrap();
        contents
            .windows(payload.len())
            .any(|window| window == payload)
    };
    for index in (0..).take_while(|_| !is_copied()) {
        append_entries(&busy_log, index..index + 1).await;
        busy_log.purge(index).unwrap();
    }

    idle_log.reset().unwrap();
    append_entries(&idle_log, 5..15).await;
    assert_entries(&idle_log, 5..15).await;
    store.close();
    assert_entries(&machine.open_group(), 5..15).await;
}

#[tokio::test(start_paused = true)]
async fn simulated_disk_matches_the_model_after_power_loss() {
    for seed in 0..50 {
        let disk = SimulatedLogDisk::new(seed);
        let mut workload = Workload::new(seed);
        let store = disk.open_store();
        workload.run_operations(&store, 200).await.unwrap();
        disk.lose_power();
        let allowed_states = workload.allowed_states.lock().clone();
        allowed_states
            .assert_store_matches(&disk.open_store(), &format!("seed={seed}"))
            .await;
    }
}

#[tokio::test]
async fn concurrent_appends_of_many_groups_share_fsync() {
    let machine = TestMachine::new();
    let file_system = FaultyFileSystem::default();
    let store =
        LogStore::open_with_file_system(&machine.config, file_system.clone(), || ()).unwrap();
    let (sender, acknowledgements) = mpsc::channel();
    let mut blocked_disk = file_system.lock_state();
    // Opening the store has synced a file.
    blocked_disk.sync_paths.clear();
    for group_id in 0..20 {
        let log = store.open_group(create_identity(group_id)).unwrap();
        let sender = sender.clone();
        log.append(0, vec!["entry".into()], move || sender.send(()).unwrap())
            .unwrap();
    }
    assert!(acknowledgements.try_recv().is_err());
    drop(blocked_disk);
    assert_eq!(acknowledgements.iter().take(20).count(), 20);
    // One batch can be waiting for the disk, and the next has all other appends.
    let sync_paths = file_system.lock_state().sync_paths.clone();
    assert!(sync_paths.len() <= 2, "sync_paths={sync_paths:?}");
}

#[tokio::test]
async fn purged_entries_free_their_files_despite_an_idle_group() {
    let machine = TestMachine::new();
    let store = LogStore::open(&machine.config).unwrap();
    let [idle_log, busy_log] =
        [1, 2].map(|group_id| store.open_group(create_identity(group_id)).unwrap());
    append_entries(&idle_log, 0..2).await;
    append_entries(&busy_log, 0..300).await;
    assert!(machine.list_log_files().len() > 30);
    busy_log.purge(298).unwrap();
    wait_until("the files are freed", || {
        machine.list_log_files().len() <= 2
    })
    .await;
    assert_entries(&idle_log, 0..2).await;
    assert_entries(&busy_log, 298..300).await;
}

#[tokio::test]
async fn read_respects_max_bytes_but_returns_at_least_one_entry() {
    let machine = TestMachine::new();
    let log = machine.open_group();
    append_entries(&log, 0..10).await;
    let entry_bytes = create_payload(0).len() as u64;
    assert_eq!(log.get_byte_count(4), 6 * entry_bytes);
    assert_eq!(log.read_entries(2..10, 0).await.unwrap().len(), 1);
    assert_eq!(
        log.read_entries(2..10, 3 * entry_bytes)
            .await
            .unwrap()
            .len(),
        3
    );
}

#[tokio::test]
async fn stores_read_from_one_thread_return_their_own_entries() {
    for payload in ["first", "other"] {
        let machine = TestMachine::new();
        machine
            .open_group()
            .append(0, vec![payload.into()], || ())
            .unwrap();
        assert_eq!(
            read_all_entries(&machine.open_group()).await,
            [(0, payload.into())]
        );
    }
}

#[tokio::test]
async fn append_with_a_gap_or_to_a_removed_group_is_refused() {
    let machine = TestMachine::new();
    let store = LogStore::open(&machine.config).unwrap();
    let log = store.open_group(create_identity(1)).unwrap();
    append_entries(&log, 0..2).await;
    let append_entry = |index| log.append(index, vec![create_payload(index)], || ());
    assert!(matches!(
        append_entry(3),
        Err(LogError::NonContiguous {
            first_index: 3,
            next_index: 2
        })
    ));
    store.remove_group(1).await.unwrap();
    assert!(store.list_groups().is_empty());
    let recreated_log = store.open_group(create_identity(1)).unwrap();
    assert!(matches!(append_entry(2), Err(LogError::Closed)));
    assert_entries(&recreated_log, 0..0).await;
}

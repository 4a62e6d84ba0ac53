//! Erasing the bytes of removed entries from the files that all groups share.

use std::fs;

use raftvec_log::LogStore;

use crate::support::*;

fn has_entry_bytes(machine: &TestMachine, index: u64) -> bool {
    let expected = format!("<entry {index:04}>");
    list_files(&machine.get_engine_directory())
        .iter()
        .any(|path| {
            String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(&expected)
        })
}

#[tokio::test]
async fn erasure_removes_only_the_purged_entries_while_another_group_appends() {
    let machine = TestMachine::new();
    let store = LogStore::open(&machine.config).unwrap();
    let [purged, busy] = [1, 2].map(|id| store.open_group(create_identity(id)).unwrap());
    append_entries(&busy, 1_000..1_100).await;
    append_entries(&purged, 0..40).await;
    // From the second round on, the purged entries are in the files that an erasure wrote.
    for round in 0..3 {
        let first_index = 10 * (round + 1);
        purged.purge(first_index).unwrap();
        purged.sync().await.unwrap();
        assert!(has_entry_bytes(&machine, first_index - 1));
        store.request_erasure();
        append_entries(&busy, 1_100 + 50 * round..1_150 + 50 * round).await;
        wait_until("the erasure ends", || !store.is_erasure_pending()).await;
        assert!((0..first_index).all(|index| !has_entry_bytes(&machine, index)));
    }
    store.close();
    let store = LogStore::open(&machine.config).unwrap();
    assert_entries(&store.open_group(create_identity(1)).unwrap(), 30..40).await;
    assert_entries(&store.open_group(create_identity(2)).unwrap(), 1_000..1_250).await;
}

#[tokio::test]
async fn removed_group_and_damaged_log_are_erased_after_a_restart() {
    let mut machine = TestMachine::new();
    let purge_interval = machine.config.purge_interval;
    machine.config.purge_interval = std::time::Duration::from_hours(1);
    let store = LogStore::open(&machine.config).unwrap();
    append_entries(&store.open_group(create_identity(1)).unwrap(), 0..3).await;
    store.remove_group(1).await.unwrap();
    store.close();
    assert!(has_entry_bytes(&machine, 2));
    let damaged_directory = machine.config.directory.join("damaged");
    replace_directory(&machine.get_engine_directory(), &damaged_directory);

    machine.config.purge_interval = purge_interval;
    let store = LogStore::open(&machine.config).unwrap();
    store.release_damaged_logs();
    wait_until("the erasure ends", || !store.is_erasure_pending()).await;
    assert!(!has_entry_bytes(&machine, 2) && !damaged_directory.exists());
    assert!(store.list_groups().is_empty());
}

#[tokio::test]
async fn files_before_a_missing_file_are_erased() {
    let mut machine = TestMachine::new();
    let purge_interval = machine.config.purge_interval;
    machine.config.purge_interval = std::time::Duration::from_hours(1);
    append_entries(&machine.open_group(), 0..20).await;
    fs::remove_file(&machine.list_log_files()[1]).unwrap();

    machine.config.purge_interval = purge_interval;
    let store = LogStore::open(&machine.config).unwrap();
    assert!(has_entry_bytes(&machine, 0));
    store.remove_group(1).await.unwrap();
    wait_until("the erasure ends", || !store.is_erasure_pending()).await;
    assert!(!has_entry_bytes(&machine, 0));
}

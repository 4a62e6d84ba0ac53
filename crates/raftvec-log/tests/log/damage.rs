//! What the marker and the recovery code make of old, empty, corrupt and inaccessible disks.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use raftvec_log::{DiskState, GroupIdentity, LogError, LogStore};

use crate::support::{
    TestMachine, append_entries, assert_entries, create_identity, flip_bit, list_files,
    replace_directory, wait_until,
};

/// Returns a stopped machine with a confirmed log of entries `0..20`, in three files.
async fn create_confirmed_machine() -> TestMachine {
    let mut machine = TestMachine::new();
    machine.config.purge_interval = Duration::from_secs(3600);
    let log = machine.open_group();
    assert_eq!(log.get_disk_state(), DiskState::Unconfirmed);
    log.confirm().await.unwrap();
    append_entries(&log, 0..20).await;
    machine
}

#[tokio::test]
async fn confirmation_survives_a_restart_but_not_a_reboot() {
    let machine = create_confirmed_machine().await;
    assert_eq!(machine.open_group().get_disk_state(), DiskState::Confirmed);
    machine.reboot();
    let log = machine.open_group();
    assert_eq!(log.get_disk_state(), DiskState::Unconfirmed);
    assert_entries(&log, 0..20).await;
}

#[tokio::test]
async fn disk_that_returns_from_another_host_is_unconfirmed_but_has_lost_nothing() {
    let mut machine = create_confirmed_machine().await;
    let first_host = machine.config.runtime_directory.clone();
    machine.config.runtime_directory = first_host.with_file_name("second-host");
    let log = machine.open_group();
    log.confirm().await.unwrap();
    append_entries(&log, 20..21).await;
    drop(log);
    machine.config.runtime_directory = first_host;
    assert_eq!(
        machine.open_group().get_disk_state(),
        DiskState::Unconfirmed
    );
}

#[tokio::test]
async fn corrupt_marker_confirms_nothing() {
    let machine = create_confirmed_machine().await;
    flip_bit(&list_files(&machine.config.runtime_directory)[0], 100);
    assert_eq!(
        machine.open_group().get_disk_state(),
        DiskState::Unconfirmed
    );
}

#[tokio::test]
async fn old_disk_stays_marked_until_it_is_confirmed() {
    let (machine, backup) = (create_confirmed_machine().await, TestMachine::new());
    replace_directory(
        &machine.get_engine_directory(),
        &backup.get_engine_directory(),
    );
    append_entries(&machine.open_group(), 20..21).await;
    replace_directory(
        &backup.get_engine_directory(),
        &machine.get_engine_directory(),
    );

    // These batches take the disk's counter past the marker's.
    append_entries(&machine.open_group(), 20..30).await;
    assert_eq!(machine.open_group().get_disk_state(), DiskState::DataLost);
    machine.reboot();
    assert_eq!(machine.open_group().get_disk_state(), DiskState::DataLost);
    machine.open_group().confirm().await.unwrap();
    assert_eq!(machine.open_group().get_disk_state(), DiskState::Confirmed);
}

#[tokio::test]
async fn original_disk_is_not_confirmed_after_a_run_on_an_empty_one() {
    let (machine, backup) = (create_confirmed_machine().await, TestMachine::new());
    replace_directory(
        &machine.get_engine_directory(),
        &backup.get_engine_directory(),
    );
    fs::remove_dir_all(&machine.config.directory).unwrap();
    assert_eq!(machine.open_group().get_disk_state(), DiskState::DataLost);
    replace_directory(
        &backup.get_engine_directory(),
        &machine.get_engine_directory(),
    );
    assert_eq!(machine.open_group().get_disk_state(), DiskState::DataLost);
}

/// The log must open, and either report the damage or return exactly what was written.
async fn assert_damage_is_not_silent(file_index: usize, damage_file: impl Fn(&Path)) {
    let machine = create_confirmed_machine().await;
    damage_file(&machine.list_log_files()[file_index]);
    let log = machine.open_group();
    let is_reported = log.get_disk_state() == DiskState::DataLost
        || matches!(
            log.read_entries(0..20, u64::MAX).await,
            Err(LogError::Corrupt { .. })
        );
    if !is_reported {
        assert_entries(&log, 0..20).await;
    }
    log.reset().unwrap();
    append_entries(&log, 5..7).await;
    drop(log);
    assert_entries(&machine.open_group(), 5..7).await;
}

#[tokio::test]
async fn damage_to_any_part_of_any_file_is_detected() {
    for file_index in 0..3 {
        assert_damage_is_not_silent(file_index, |path| fs::remove_file(path).unwrap()).await;
        for percent in (0..=100).step_by(2) {
            let get_offset = |path: &Path| (fs::read(path).unwrap().len() - 1) * percent / 100;
            assert_damage_is_not_silent(file_index, |path| flip_bit(path, get_offset(path))).await;
            assert_damage_is_not_silent(file_index, |path| {
                fs::write(path, &fs::read(path).unwrap()[..get_offset(path)]).unwrap();
            })
            .await;
            assert_damage_is_not_silent(file_index, |path| {
                let mut contents = fs::read(path).unwrap();
                contents
                    .iter_mut()
                    .skip(get_offset(path))
                    .take(512)
                    .for_each(|byte| *byte = 0);
                fs::write(path, contents).unwrap();
            })
            .await;
        }
    }
}

/// The header of a file and the header of its first batch have no checksum.
#[tokio::test]
async fn log_of_a_killed_process_opens_with_any_header_bit_flipped() {
    const HEADER_BYTES: usize = 69 + 16;
    const PREALLOCATED_BYTES: usize = 4_096;
    for bit_index in 0..8 * HEADER_BYTES {
        assert_damage_is_not_silent(2, |path| {
            let mut contents = fs::read(path).unwrap();
            contents[bit_index / 8] ^= 1 << (bit_index % 8);
            contents.extend([0; PREALLOCATED_BYTES]);
            fs::write(path, contents).unwrap();
        })
        .await;
    }
}

#[tokio::test]
async fn overwritten_entries_do_not_replace_those_of_a_lost_file() {
    for should_remove_group in [false, true] {
        let mut machine = TestMachine::new();
        let store = LogStore::open(&machine.config).unwrap();
        let log = store.open_group(create_identity(1)).unwrap();
        append_entries(&log, 0..2).await;
        log.append(2, vec!["uncommitted".into(); 30], || ())
            .unwrap();
        log.sync().await.unwrap();
        // This moves the entries to the rewrite queue, which outlives the append queue's files.
        store.request_erasure();
        wait_until("the erasure ends", || !store.is_erasure_pending()).await;
        store.close();

        machine.config.purge_interval = Duration::from_hours(1);
        let store = LogStore::open(&machine.config).unwrap();
        if should_remove_group {
            store.remove_group(1).await.unwrap();
        }
        let log = store.open_group(create_identity(1)).unwrap();
        log.truncate(2).unwrap();
        let first_index = log.get_index_range().end;
        append_entries(&log, first_index..20).await;
        store.close();
        fs::remove_file(&machine.list_log_files()[0]).unwrap();

        let result = machine.open_group().read_entries(0..20, u64::MAX).await;
        assert!(
            matches!(result, Err(LogError::Corrupt { index, .. }) if index == first_index),
            "should_remove_group={should_remove_group} error={:?}",
            result.err()
        );
    }
}

#[tokio::test]
async fn stray_file_never_discards_the_log() {
    let names: [&[u8]; 4] = [
        b"caf\xe9.txt",
        "fifteen-letters\u{e9}.txt".as_bytes(),
        b"0000000000000002 (copy).raftlog",
        b"notes.txt",
    ];
    for name in names {
        let machine = create_confirmed_machine().await;
        let path = machine.get_engine_directory().join(OsStr::from_bytes(name));
        fs::write(&path, "").unwrap();
        match LogStore::open(&machine.config) {
            Ok(_) => assert_eq!(name, b"notes.txt"),
            Err(error) => assert!(error.to_string().contains(&format!("{path:?}")), "{error}"),
        }
        fs::remove_file(path).unwrap();
        let log = machine.open_group();
        assert_eq!(log.get_disk_state(), DiskState::Confirmed);
        assert_entries(&log, 0..20).await;
    }
}

#[tokio::test]
async fn damaged_logs_are_kept_through_further_damage_and_erasures() {
    let mut machine = create_confirmed_machine().await;
    for _ in 0..2 {
        flip_bit(&machine.list_log_files()[0], 0);
        append_entries(&machine.open_group(), 0..20).await;
    }
    machine.config.purge_interval = Duration::from_millis(1);
    let newest_file = machine.list_log_files().pop().unwrap();
    let store = LogStore::open(&machine.config).unwrap();
    store.request_erasure();
    wait_until("the files are replaced", || !newest_file.exists()).await;
    let damaged_directory = machine.config.directory.join("damaged");
    assert_eq!(list_files(&damaged_directory).len(), 2);
    assert!(store.is_erasure_pending());
    store.release_damaged_logs();
    wait_until("the erasure ends", || !store.is_erasure_pending()).await;
    assert!(!damaged_directory.exists());
}

#[tokio::test]
async fn truncation_of_an_open_file_is_reported_as_corruption() {
    for percent in [0, 50] {
        let machine = create_confirmed_machine().await;
        let log = machine.open_group();
        let path = &machine.list_log_files()[0];
        let contents = fs::read(path).unwrap();
        fs::write(path, &contents[..contents.len() * percent / 100]).unwrap();
        let result = log.read_entries(0..20, u64::MAX).await;
        assert!(
            matches!(result, Err(LogError::Corrupt { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn corrupt_entry_is_found_without_a_read_or_an_erasure() {
    let mut machine = create_confirmed_machine().await;
    machine.config.purge_interval = Duration::from_millis(1);
    machine.config.scrub_interval = Duration::ZERO;
    let path = &machine.list_log_files()[1];
    let contents = fs::read(path).unwrap();
    let offset = contents
        .windows(12)
        .position(|bytes| bytes == b"<entry 0010>");
    flip_bit(path, offset.unwrap());
    let store = LogStore::open(&machine.config).unwrap();
    let log = store.open_group(create_identity(1)).unwrap();
    wait_until("the entry is found", || {
        store.get_damaged_index(1) == Some(10)
    })
    .await;
    log.purge(11).unwrap();
    log.sync().await.unwrap();
    wait_until("the report ends", || store.get_damaged_index(1).is_none()).await;
    assert_entries(&log, 11..20).await;
}

#[tokio::test]
async fn second_store_on_a_directory_is_refused() {
    let machine = create_confirmed_machine().await;
    let log = machine.open_group();
    assert!(matches!(
        LogStore::open(&machine.config),
        Err(LogError::Locked { .. })
    ));
    append_entries(&log, 20..22).await;
    drop(log);
    let log = machine.open_group();
    assert_eq!(log.get_disk_state(), DiskState::Confirmed);
    assert_entries(&log, 0..22).await;
}

#[tokio::test]
async fn inaccessible_log_is_an_error_and_stays_intact() {
    let machine = create_confirmed_machine().await;
    // Unlike a permission bit, a directory in place of a file also stops root from opening it.
    let lock_path = machine.get_engine_directory().join("LOCK");
    fs::remove_file(&lock_path).unwrap();
    fs::create_dir(&lock_path).unwrap();
    assert!(matches!(
        LogStore::open(&machine.config),
        Err(LogError::Io { .. })
    ));
    fs::remove_dir(&lock_path).unwrap();
    let log = machine.open_group();
    assert_eq!(log.get_disk_state(), DiskState::Confirmed);
    assert_entries(&log, 0..20).await;
}

#[tokio::test]
async fn group_of_another_cluster_is_refused() {
    let machine = create_confirmed_machine().await;
    let identity = GroupIdentity {
        cluster_id: 7,
        ..create_identity(1)
    };
    let result = LogStore::open(&machine.config)
        .unwrap()
        .open_group(identity);
    assert!(matches!(result, Err(LogError::IdentityMismatch { .. })));
}

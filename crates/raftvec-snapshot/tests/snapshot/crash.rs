//! A crash, an fsync failure or a full disk at every operation of a save, which includes
//! publication and garbage collection.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use raftvec_snapshot::{
    BLOCK_BYTES, CrashMode, FileRef, SimulatedFileSystem, read_record, write_record,
};

use crate::fixture::*;

const SEED_COUNT: usize = 20;

/// Runs `workload` on copies of `initial_disk`, with `seed_count` crashes of each mode before each
/// operation and after the last. `check` gets the recovered disk and whether `workload` succeeded.
fn crash_at_every_operation(
    initial_disk: &SimulatedFileSystem,
    seed_count: usize,
    workload: impl Fn(&Arc<SimulatedFileSystem>) -> std::io::Result<()>,
    check: impl Fn(Arc<SimulatedFileSystem>, bool),
) {
    for operation_count in 0.. {
        let disk = initial_disk.copy_disk();
        disk.halt_after(operation_count);
        let has_succeeded = workload(&disk).is_ok();
        for mode in CRASH_MODES {
            println!("operation_count={operation_count} mode={mode:?}");
            (0..seed_count).for_each(|_| check(disk.copy_disk().crash(mode), has_succeeded));
        }
        if !disk.is_halted() {
            assert!(has_succeeded);
            return;
        }
    }
}

/// Checks a disk with snapshots 1 and 2 on which a save at `saved_index` was attempted.
fn assert_save_is_atomic(disk: Arc<SimulatedFileSystem>, saved_index: u64, is_saved: bool) {
    let repository = open_repository(&disk).unwrap();
    let newest_index = get_newest_index(&repository).unwrap();
    assert!(newest_index == saved_index || (newest_index == 2 && !is_saved));
    assert_snapshots_load(&repository);
    assert_eq!(repository.scrub().unwrap().damaged_files, []);

    // The log may be trimmed up to any snapshot that `open` found.
    let rebooted = open_repository(&disk.copy_disk().crash(CrashMode::DropUnsynced)).unwrap();
    assert_eq!(get_newest_index(&rebooted), Some(newest_index));

    repository.collect_garbage().unwrap();
    assert_eq!(
        list_snapshot_indexes(&repository),
        [newest_index, newest_index - 1]
    );
    assert_no_garbage(&disk, &repository);

    save_snapshot(&repository, 3).unwrap();
    let rebooted = open_repository(&disk.crash(CrashMode::DropUnsynced)).unwrap();
    assert_eq!(list_snapshot_indexes(&rebooted), [3, 2]);
    assert_snapshots_load(&rebooted);
}

#[test]
fn save_at_a_new_or_equal_index_is_atomic_under_crashes() {
    let (initial_disk, _) = create_repository(&[1, 2]);
    for index in [2, 3] {
        crash_at_every_operation(
            &initial_disk,
            SEED_COUNT,
            |disk| save_snapshot(&open_repository(disk)?, index),
            |disk, is_saved| assert_save_is_atomic(disk, index, is_saved),
        );
    }
}

#[test]
fn file_of_several_sync_intervals_is_intact_or_absent_after_a_crash() {
    let content = generate_content(1, 10 * BLOCK_BYTES + 1);
    let file = FileRef::compute(&[&content]);
    crash_at_every_operation(
        &SimulatedFileSystem::new(0),
        1,
        |disk| Ok(open_repository(disk)?.write_file(&[&content]).map(drop)?),
        |disk, _| {
            let repository = open_repository(&disk).unwrap();
            assert!(
                !repository.has_file(&file)
                    || repository.load_file(&file).unwrap().bytes == content
            );
            repository.collect_garbage().unwrap();
            assert_no_garbage(&disk, &repository);
        },
    );
}

#[test]
fn record_is_replaced_atomically_under_crashes() {
    let (initial_disk, path) = (SimulatedFileSystem::new(0), Path::new("/record"));
    let [old, new] = [1, 2].map(|seed| generate_content(seed, 2000));
    write_record(&*initial_disk, path, 1, &old).unwrap();
    crash_at_every_operation(
        &initial_disk,
        SEED_COUNT,
        |disk| Ok(write_record(&**disk, path, 1, &new)?),
        |disk, is_written| {
            let value: Vec<u8> = read_record(&*disk, path, 1).unwrap().unwrap();
            assert!(value == new || (value == old && !is_written));
        },
    );
}

#[test]
fn save_is_atomic_and_can_be_retried_after_any_fsync_failure() {
    let mut failure_count = 0;
    for sync_count in 0..10 {
        println!("sync_count={sync_count}");
        let (disk, repository) = create_repository(&[1, 2]);
        disk.fail_sync_after(sync_count);
        let is_saved = save_snapshot(&repository, 3).is_ok();
        assert_eq!(get_newest_index(&repository), Some(2 + u64::from(is_saved)));
        for mode in CRASH_MODES.repeat(SEED_COUNT) {
            assert_save_is_atomic(disk.copy_disk().crash(mode), 3, is_saved);
        }
        if !is_saved {
            failure_count += 1;
            save_snapshot(&repository, 3).unwrap();
            assert_save_is_atomic(disk.crash(CrashMode::DropUnsynced), 3, true);
        }
    }
    assert_eq!(
        failure_count, 5,
        "two data files, the manifest and twice the directory"
    );
}

#[test]
fn garbage_collection_after_an_fsync_failure_leaves_no_manifest_without_its_files() {
    for sync_count in 0..6 {
        println!("sync_count={sync_count}");
        let (disk, repository) = create_repository(&[1, 2]);
        disk.fail_sync_after(sync_count);
        let is_saved = save_snapshot(&repository, 3).is_ok();
        repository.collect_garbage().unwrap();
        assert_no_garbage(&disk, &repository);
        for mode in CRASH_MODES.repeat(SEED_COUNT) {
            assert_save_is_atomic(disk.copy_disk().crash(mode), 3, is_saved);
        }
    }
}

#[test]
fn full_disk_keeps_the_previous_snapshots_and_leaves_no_garbage() {
    let (disk, repository) = create_repository(&[1, 2]);
    let expected_paths = disk.list_files();
    for capacity_bytes in (disk.get_used_bytes()..).step_by(7) {
        disk.set_capacity(capacity_bytes);
        let Err(error) = save_snapshot(&repository, 3) else {
            break;
        };
        assert_eq!(error.kind(), ErrorKind::StorageFull);
        repository.collect_garbage().unwrap();
        assert_eq!(disk.list_files(), expected_paths);
        assert_snapshots_load(&repository);
    }
    assert_save_is_atomic(disk.crash(CrashMode::DropUnsynced), 3, true);
}

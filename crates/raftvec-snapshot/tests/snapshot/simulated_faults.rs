//! The faults of the simulated file system, on which the crash tests depend.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use raftvec_snapshot::{CrashMode, FileSystem, SimulatedFileSystem, WritableFile};

use crate::fixture::*;

const FILE_PATH: &str = "/file";

fn create_durable_file(
    seed: u64,
    content: &[u8],
) -> (Arc<SimulatedFileSystem>, Box<dyn WritableFile>) {
    let disk = SimulatedFileSystem::new(seed);
    let mut file = disk.open_for_writing(Path::new(FILE_PATH)).unwrap();
    file.write_at(0, content).unwrap();
    file.sync().unwrap();
    disk.sync_directory(Path::new("/")).unwrap();
    (disk, file)
}

fn read_file(disk: &SimulatedFileSystem) -> Vec<u8> {
    read_bytes(disk, Path::new(FILE_PATH))
}

#[test]
fn unsynced_changes_survive_a_kill_but_not_a_later_power_loss() {
    let (disk, mut file) = create_durable_file(0, b"old");
    file.write_at(0, b"newer").unwrap();
    disk.rename(Path::new(FILE_PATH), Path::new("/renamed"))
        .unwrap();

    let restarted_disk = disk.crash(CrashMode::KillProcess);
    assert!(file.sync().is_err(), "the killed process reached the disk");
    assert_eq!(
        read_bytes(&*restarted_disk, Path::new("/renamed")),
        b"newer"
    );

    let rebooted_disk = restarted_disk.crash(CrashMode::DropUnsynced);
    assert_eq!(rebooted_disk.list_files(), [Path::new(FILE_PATH)]);
    assert_eq!(read_file(&rebooted_disk), b"old");
}

#[test]
fn torn_crash_keeps_any_subset_of_sectors_and_entries_as_the_seed_determines() {
    let tear_disk = |seed| {
        let (disk, mut file) = create_durable_file(seed, &[1; 1024]);
        file.write_at(0, &[2; 1024]).unwrap();
        write_bytes(&*disk, Path::new("/other"), b"");
        let disk = disk.crash(CrashMode::TearUnsynced);
        (read_file(&disk), disk.list_files())
    };
    let outcomes: Vec<_> = (0..100).map(tear_disk).collect();
    assert!((0..100).map(tear_disk).eq(outcomes.clone()));
    assert_eq!(BTreeSet::from_iter(outcomes).len(), 8);
}

#[test]
fn retry_of_a_failed_sync_does_not_make_the_writes_durable() {
    let (disk, mut file) = create_durable_file(0, b"old");
    disk.fail_sync_after(1);
    file.sync().unwrap();
    file.write_at(0, b"new").unwrap();
    file.sync().unwrap_err();
    file.sync().unwrap();
    assert_eq!(read_file(&disk), b"new");
    assert_eq!(read_file(&disk.crash(CrashMode::DropUnsynced)), b"old");
}

#[test]
fn halt_counts_only_mutating_operations() {
    let (disk, mut file) = create_durable_file(0, b"old");
    disk.halt_after(1);
    read_file(&disk);
    file.write_at(0, b"new").unwrap();
    assert!(!disk.is_halted());
    file.sync().unwrap_err();
    assert!(disk.is_halted());
    disk.read_file(Path::new(FILE_PATH)).unwrap_err();
}

#[test]
fn capacity_limits_only_growth() {
    let (disk, mut file) = create_durable_file(0, b"old");
    disk.set_capacity(5);
    assert_eq!(disk.get_available_space(Path::new("/")).unwrap(), 2);
    assert_eq!(
        file.write_at(3, b"abc").unwrap_err().kind(),
        ErrorKind::StorageFull
    );
    file.write_at(0, b"12345").unwrap();
    disk.remove_file(Path::new(FILE_PATH)).unwrap();
    assert_eq!(disk.get_used_bytes(), 0);
}

#[test]
fn damage_is_durable_and_does_not_affect_a_copy() {
    let (disk, _) = create_durable_file(0, &[0, 0, 0]);
    let copy = disk.copy_disk();
    disk.corrupt_byte(Path::new(FILE_PATH), 4).unwrap();
    disk.truncate_file(Path::new(FILE_PATH), 2).unwrap();
    assert_eq!(read_file(&disk.crash(CrashMode::DropUnsynced)), [0, 0xff]);
    assert_eq!(read_file(&copy), [0, 0, 0]);
}

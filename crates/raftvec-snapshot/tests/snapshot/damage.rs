//! Detection and repair of damaged files and manifests.

use raftvec_snapshot::{
    BLOCK_BYTES, CrashMode, Error, FileRef, FileSystem, Repository, ScrubReport,
    SimulatedFileSystem,
};
use rustix::io::Errno;

use crate::fixture::*;

#[test]
fn damaged_required_file_makes_the_older_snapshot_the_newest() {
    let (disk, repository) = create_repository(&[1, 5]);
    let file = get_file(5, TAIL_FILE);
    disk.corrupt_byte(&repository.get_file_path(&file), 10)
        .unwrap();

    let error = repository.load_file(&file).unwrap_err();
    assert!(error.to_string().contains("block_index=0"), "{error}");
    assert_eq!(repository.get_quarantine_count(), 1);
    assert_eq!(repository.list_missing_files(&create_manifest(5)), [file]);
    assert_eq!(get_newest_index(&repository), Some(1));
    save_snapshot(&repository, 3).unwrap();
    assert_eq!(get_newest_index(&repository), Some(3));
}

#[test]
fn incomplete_snapshot_does_not_count_as_the_fallback() {
    let (disk, repository) = create_repository(&[1, 2]);
    disk.truncate_file(&repository.get_file_path(&get_file(2, TAIL_FILE)), 0)
        .unwrap();
    repository.scrub().unwrap();
    save_snapshot(&repository, 3).unwrap();
    assert_eq!(list_snapshot_indexes(&repository), [3, 2, 1]);
    save_snapshot(&repository, 4).unwrap();
    assert_eq!(list_snapshot_indexes(&repository), [4, 3]);
    assert_no_garbage(&disk, &repository);
}

#[test]
fn snapshot_is_complete_without_its_derived_file() {
    let (disk, repository) = create_repository(&[1]);
    let file = get_file(1, DERIVED_FILE);
    disk.remove_file(&repository.get_file_path(&file)).unwrap();
    assert_eq!(repository.scrub().unwrap().damaged_files, [file]);
    assert_eq!(get_newest_index(&repository), Some(1));
    repository.publish(create_manifest(1)).unwrap();
    assert_eq!(get_newest_index(&open_repository(&disk).unwrap()), Some(1));
}

#[test]
fn save_replaces_an_undetected_damaged_copy_of_its_content() {
    let (disk, repository) = create_repository(&[1]);
    disk.corrupt_byte(&repository.get_file_path(&get_file(1, SHARED_FILE)), 0)
        .unwrap();
    save_snapshot(&repository, 2).unwrap();
    assert_snapshots_load(&repository);
}

#[test]
fn damaged_or_misnamed_manifest_is_dropped_at_open() {
    let (disk, _) = create_repository(&[1, 2]);
    let paths = list_manifest_paths(&disk);
    let copies = [(); 3].map(|()| disk.copy_disk());
    copies[0].corrupt_byte(&paths[1], 8).unwrap();
    copies[1].truncate_file(&paths[1], 0).unwrap();
    write_bytes(&*copies[2], &paths[1], &read_bytes(&*disk, &paths[0]));
    for disk in copies {
        let repository = open_repository(&disk).unwrap();
        assert_eq!(list_snapshot_indexes(&repository), [1]);
        assert!(
            repository.has_file(&get_file(2, TAIL_FILE)),
            "a download can reuse the file"
        );
    }
}

#[test]
fn scrub_quarantines_files_and_rewrites_manifests() {
    let (disk, repository) = create_repository(&[1]);
    let file = get_file(1, DERIVED_FILE);
    disk.corrupt_byte(&repository.get_file_path(&file), 99)
        .unwrap();
    disk.corrupt_byte(&list_manifest_paths(&disk)[0], 99)
        .unwrap();
    let expected = ScrubReport {
        verified_bytes: create_manifest(1).get_total_bytes() - file.length,
        damaged_files: vec![file],
        rewritten_manifest_count: 1,
    };
    assert_eq!(repository.scrub().unwrap(), expected);
    let repository = open_repository(&disk.crash(CrashMode::DropUnsynced)).unwrap();
    assert_eq!(get_newest_index(&repository), Some(1));
}

#[test]
fn quarantined_file_accepts_only_the_correct_copy_of_its_damaged_block() {
    let expected = generate_content(1, 3 * BLOCK_BYTES);
    let [(disk, repository), (_, peer)] = [(); 2].map(|()| create_repository(&[]));
    let file = repository.write_file(&[&expected]).unwrap().file_ref();
    peer.write_file(&[&expected]).unwrap();
    let other_file = peer
        .write_file(&[&generate_content(2, expected.len())])
        .unwrap()
        .file_ref();
    let read_peer_block = |file, index| peer.read_block(file, index).unwrap().unwrap();

    disk.corrupt_byte(&repository.get_file_path(&file), BLOCK_BYTES as u64)
        .unwrap();
    assert!(matches!(
        repository.read_block(&file, 1),
        Err(Error::Damaged { .. })
    ));
    let partial = repository.open_partial_file(&file).unwrap();
    assert_eq!(partial.list_missing_blocks(), [1]);
    for wrong_block in [read_peer_block(&file, 2), read_peer_block(&other_file, 1)] {
        assert!(matches!(
            partial.write_block(1, &wrong_block),
            Err(Error::Damaged { .. })
        ));
    }
    assert!(matches!(partial.finish(), Err(Error::MissingFile { .. })));

    partial.write_block(1, &read_peer_block(&file, 1)).unwrap();
    partial.finish().unwrap();
    assert!(repository.load_file(&file).unwrap().bytes == expected);
}

#[test]
fn block_parts_stay_within_their_block_and_the_first_detects_damage() {
    let content = generate_content(1, BLOCK_BYTES + 100);
    let (disk, repository) = create_repository(&[]);
    let file = repository.write_file(&[&content]).unwrap().file_ref();
    let read_part = |block_index, range| repository.read_block_part(&file, block_index, range);
    for range in [0..1, 0..100, 40..100] {
        let part = read_part(1, range.clone()).unwrap().unwrap();
        assert_eq!(part.data, content[BLOCK_BYTES..][range]);
    }
    for (block_index, range) in [(1, 0..101), (1, 5..5), (0, 1..usize::MAX), (u64::MAX, 1..2)] {
        assert_eq!(read_part(block_index, range).unwrap(), None);
    }

    disk.corrupt_byte(&repository.get_file_path(&file), 5_000)
        .unwrap();
    assert!(matches!(read_part(0, 0..10), Err(Error::Damaged { .. })));
    assert!(matches!(
        read_part(0, 10..20),
        Err(Error::MissingFile { .. })
    ));
}

#[test]
fn transient_eio_discards_neither_a_file_nor_a_manifest() {
    let (disk, repository) = create_repository(&[1]);
    let expected_paths = disk.list_files();
    disk.fail_next_reads(vec![Errno::IO; 2]);
    repository.load_file(&get_file(1, TAIL_FILE)).unwrap();
    disk.fail_next_reads(vec![Errno::IO; 2]);
    assert_eq!(get_newest_index(&open_repository(&disk).unwrap()), Some(1));
    assert_eq!(disk.list_files(), expected_paths);
}

#[test]
fn of_the_persistent_read_errors_only_eio_is_damage() {
    let (disk, repository) = create_repository(&[1]);
    let (file, expected_paths) = (get_file(1, TAIL_FILE), disk.list_files());
    for error in [Errno::NOSPC, Errno::MFILE, Errno::ACCESS, Errno::NOMEM] {
        disk.fail_next_reads(vec![error; 100]);
        assert!(matches!(repository.load_file(&file), Err(Error::Io { .. })));
        assert!(matches!(open_repository(&disk), Err(Error::Io { .. })));
        assert_eq!(disk.list_files(), expected_paths);
    }
    disk.fail_next_reads(vec![Errno::IO; 100]);
    assert!(matches!(
        repository.load_file(&file),
        Err(Error::Damaged { .. })
    ));
    assert!(!repository.has_file(&file));
}

#[test]
fn failed_reads_change_nothing_in_a_backup() {
    let (disk, _) = create_repository(&[1]);
    let (file, expected_paths) = (get_file(1, TAIL_FILE), disk.list_files());
    disk.fail_reads_after(Some(0));
    let backup = Repository::open_backup(disk.clone(), DIRECTORY.as_ref()).unwrap();
    backup.load_file(&file).unwrap_err();
    disk.fail_reads_after(None);
    backup.load_file(&file).unwrap();
    disk.corrupt_byte(&backup.get_file_path(&file), 0).unwrap();
    backup.load_file(&file).unwrap_err();
    assert_eq!(disk.list_files(), expected_paths);
}

/// Makes `repository` take the intact `file` for a damaged one.
fn quarantine_intact_file(disk: &SimulatedFileSystem, repository: &Repository, file: &FileRef) {
    disk.fail_reads_after(Some(0));
    repository.load_file(file).unwrap_err();
    disk.fail_reads_after(None);
    assert!(!repository.has_file(file));
}

fn repair_without_peers(repository: &Repository, file: &FileRef) -> Result<(), Error> {
    repository.open_partial_file(file)?.finish().map(drop)
}

#[test]
fn failed_fsync_of_a_repair_keeps_the_quarantined_file() {
    for mode in CRASH_MODES {
        let (disk, repository) = create_repository(&[1]);
        let file = get_file(1, TAIL_FILE);
        quarantine_intact_file(&disk, &repository, &file);
        let partial = repository.open_partial_file(&file).unwrap();
        disk.fail_sync_after(0);
        assert!(matches!(partial.finish(), Err(Error::Io { .. })));
        repository.collect_garbage().unwrap();

        let disk = disk.crash(mode);
        repair_without_peers(&open_repository(&disk).unwrap(), &file).unwrap();
        let repository = open_repository(&disk.crash(CrashMode::KillProcess)).unwrap();
        assert_eq!(get_newest_index(&repository), Some(1));
        assert_snapshots_load(&repository);
    }
}

#[test]
fn file_whose_fsync_keeps_failing_is_repaired_in_a_new_file() {
    let (disk, repository) = create_repository(&[1]);
    let file = get_file(1, TAIL_FILE);
    disk.fail_syncs_of_file(&repository.get_file_path(&file))
        .unwrap();
    quarantine_intact_file(&disk, &repository, &file);
    let expected_paths = disk.list_files();
    repair_without_peers(&repository, &file).unwrap_err();
    disk.fail_sync_after(0);
    repair_without_peers(&repository, &file).unwrap_err();
    disk.fail_reads_after(Some(0));
    repair_without_peers(&repository, &file).unwrap_err();
    disk.fail_reads_after(None);
    repository.collect_garbage().unwrap();
    assert_eq!(disk.list_files(), expected_paths);

    repair_without_peers(&repository, &file).unwrap();
    repository.collect_garbage().unwrap();
    assert_no_garbage(&disk, &repository);
    let repository = open_repository(&disk.crash(CrashMode::DropUnsynced)).unwrap();
    assert_eq!(get_newest_index(&repository), Some(1));
    assert_snapshots_load(&repository);
}

#[test]
fn repair_reuses_the_quarantined_file_if_a_new_one_does_not_fit() {
    let (disk, repository) = create_repository(&[1]);
    let file = get_file(1, TAIL_FILE);
    quarantine_intact_file(&disk, &repository, &file);
    let partial = repository.open_partial_file(&file).unwrap();
    disk.fail_sync_after(0);
    partial.finish().unwrap_err();
    disk.set_capacity(disk.get_used_bytes());
    let error = repair_without_peers(&repository, &file).unwrap_err();
    assert!(error.is_disk_full(), "{error}");
    repair_without_peers(&repository, &file).unwrap();
    assert_snapshots_load(&repository);
}

#[test]
fn failed_rename_of_a_quarantine_keeps_the_file_for_its_repair() {
    let (disk, repository) = create_repository(&[1]);
    let file = get_file(1, TAIL_FILE);
    disk.fail_next_renames(vec![Errno::IO; 2]);
    quarantine_intact_file(&disk, &repository, &file);
    repository.collect_garbage().unwrap();
    repair_without_peers(&repository, &file).unwrap_err();

    repair_without_peers(&repository, &file).unwrap();
    assert_snapshots_load(&repository);
    assert_no_garbage(&disk, &repository);
}

#[test]
fn persistent_corruption_error_of_the_file_system_is_damage() {
    for error in [Errno::BADMSG, Errno::UCLEAN] {
        let (disk, repository) = create_repository(&[1]);
        disk.fail_next_reads(vec![error; 100]);
        let result = repository.load_file(&get_file(1, TAIL_FILE));
        assert!(matches!(result, Err(Error::Damaged { .. })), "{result:?}");
    }
}

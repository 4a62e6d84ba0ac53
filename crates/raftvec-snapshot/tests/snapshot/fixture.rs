//! Seeded content and snapshots.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use raftvec_snapshot::{
    CrashMode, FileRef, FileSystem, Manifest, OsFileSystem, Repository, Result,
    SimulatedFileSystem, SnapshotContents, SnapshotFile,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

pub const CLUSTER_ID: u128 = 0xc1;
pub const GROUP_ID: u64 = 7;
pub const DIRECTORY: &str = "/snapshots";
pub const CRASH_MODES: [CrashMode; 3] = [
    CrashMode::KillProcess,
    CrashMode::DropUnsynced,
    CrashMode::TearUnsynced,
];

/// Runs `test` with an empty directory of each file system.
pub fn run_on_both_file_systems(test: impl Fn(Arc<dyn FileSystem>, &Path)) {
    let directory = tempfile::tempdir().unwrap();
    let file_systems: [Arc<dyn FileSystem>; 2] =
        [Arc::new(OsFileSystem), SimulatedFileSystem::new(0)];
    for file_system in file_systems {
        println!("file_system={file_system:?}");
        file_system.create_directories(directory.path()).unwrap();
        test(file_system, directory.path());
    }
}

pub fn open_repository(disk: &Arc<SimulatedFileSystem>) -> Result<Repository> {
    Repository::open(disk.clone(), Path::new(DIRECTORY), CLUSTER_ID, GROUP_ID)
}

/// Creates a simulated disk with a [`save_snapshot`] at each of `indexes`.
pub fn create_repository(indexes: &[u64]) -> (Arc<SimulatedFileSystem>, Repository) {
    let disk = SimulatedFileSystem::new(0);
    let repository = open_repository(&disk).unwrap();
    for &index in indexes {
        save_snapshot(&repository, index).unwrap();
    }
    (disk, repository)
}

pub fn generate_content(seed: u64, length: usize) -> Vec<u8> {
    let mut content = vec![0; length];
    Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

/// Positions in the file list of [`create_manifest`].
pub const SHARED_FILE: usize = 0;
pub const TAIL_FILE: usize = 1;
pub const DERIVED_FILE: usize = 2;

pub fn generate_snapshot_contents(index: u64) -> [Vec<u8>; 3] {
    [0, 2 * index + 1, 2 * index + 2].map(|seed| generate_content(seed, 1500))
}

pub fn get_file(index: u64, position: usize) -> FileRef {
    FileRef::compute(&[&generate_snapshot_contents(index)[position]])
}

pub fn create_manifest(index: u64) -> Manifest {
    let files = [SHARED_FILE, TAIL_FILE, DERIVED_FILE].map(|position| SnapshotFile {
        file: get_file(index, position),
        is_derived: position == DERIVED_FILE,
    });
    Manifest {
        cluster_id: CLUSTER_ID,
        group_id: GROUP_ID,
        last_applied_index: index,
        raft_state: Bytes::from_static(b"membership"),
        contents: SnapshotContents {
            state: generate_content(index, 600).into(),
            files: files.into(),
        },
    }
}

/// Writes the files of [`create_manifest`] and publishes it.
pub fn save_snapshot(repository: &Repository, index: u64) -> io::Result<()> {
    let [shared, tail, derived] = generate_snapshot_contents(index);
    let _handles = [
        repository.write_file(&[&shared])?,
        repository.write_file(&[&tail])?,
        repository.write_file(&[&derived])?,
    ];
    repository.publish(create_manifest(index))?;
    Ok(())
}

pub fn list_snapshot_indexes(repository: &Repository) -> Vec<u64> {
    let snapshots = repository.list_snapshots();
    snapshots
        .iter()
        .map(|snapshot| snapshot.manifest().last_applied_index)
        .collect()
}

pub fn get_newest_index(repository: &Repository) -> Option<u64> {
    Some(
        repository
            .get_newest_snapshot()?
            .manifest()
            .last_applied_index,
    )
}

/// Checks that every listed snapshot has the manifest and contents that were saved.
#[track_caller]
pub fn assert_snapshots_load(repository: &Repository) {
    for snapshot in repository.list_snapshots() {
        let index = snapshot.manifest().last_applied_index;
        assert_eq!(snapshot.manifest(), &create_manifest(index));
        let files =
            [SHARED_FILE, TAIL_FILE, DERIVED_FILE].map(|position| get_file(index, position));
        for (result, expected) in repository
            .load_files(&files)
            .into_iter()
            .zip(generate_snapshot_contents(index))
        {
            assert!(result.unwrap().bytes == expected, "index={index}");
        }
    }
}

/// Checks that `disk` holds only the listed snapshots.
#[track_caller]
pub fn assert_no_garbage(disk: &SimulatedFileSystem, repository: &Repository) {
    let snapshots = repository.list_snapshots();
    let mut paths = disk.list_files();
    for entry in snapshots
        .iter()
        .flat_map(|snapshot| &snapshot.manifest().contents.files)
    {
        paths.retain(|path| *path != repository.get_file_path(&entry.file));
    }
    assert_eq!(paths, list_manifest_paths(disk));
    assert_eq!(paths.len(), snapshots.len());
}

/// Lists the paths of the manifests, oldest first.
pub fn list_manifest_paths(disk: &SimulatedFileSystem) -> Vec<PathBuf> {
    let mut paths = disk.list_files();
    paths.retain(|path| path.extension() == Some("manifest".as_ref()));
    paths
}

pub fn read_bytes(file_system: &dyn FileSystem, path: &Path) -> Vec<u8> {
    file_system.read_at(path, 0, usize::MAX).unwrap()
}

/// Replaces a file without syncing it.
pub fn write_bytes(file_system: &dyn FileSystem, path: &Path, bytes: &[u8]) {
    file_system.remove_file(path).unwrap();
    file_system
        .open_for_writing(path)
        .unwrap()
        .write_at(0, bytes)
        .unwrap();
}

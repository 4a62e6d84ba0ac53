//! Directories, payloads and polling shared by the tests.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use raftvec_log::{GroupIdentity, GroupLog, LogConfig, LogStore};
use tempfile::TempDir;

/// A log directory and a runtime directory. Sizes are small, so that files are sealed and purged
/// and most reads miss the tail.
pub struct TestMachine {
    pub config: LogConfig,
    _root: TempDir,
}

impl TestMachine {
    pub fn new() -> Self {
        let root = TempDir::new_in("/dev/shm")
            .or_else(|_| TempDir::new())
            .unwrap();
        let config = LogConfig {
            tail_bytes_per_group: 1024,
            file_bytes: 8192,
            purge_interval: Duration::from_millis(1),
            ..LogConfig::new(root.path().join("log"), root.path().join("runtime"))
        };
        Self {
            config,
            _root: root,
        }
    }

    pub fn open_group(&self) -> GroupLog {
        LogStore::open(&self.config)
            .unwrap()
            .open_group(create_identity(1))
            .unwrap()
    }

    pub fn get_engine_directory(&self) -> PathBuf {
        self.config.directory.join("engine")
    }

    /// Returns the files of raft-engine's append queue, oldest first.
    pub fn list_log_files(&self) -> Vec<PathBuf> {
        let mut paths = list_files(&self.get_engine_directory());
        paths.retain(|path| {
            path.extension()
                .is_some_and(|extension| extension == "raftlog")
        });
        paths
    }

    pub fn reboot(&self) {
        fs::remove_dir_all(&self.config.runtime_directory).unwrap();
    }
}

pub fn create_identity(group_id: u64) -> GroupIdentity {
    GroupIdentity {
        cluster_id: u128::MAX,
        node_id: u64::MAX,
        group_id,
    }
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    paths
}

pub fn replace_directory(source: &Path, destination: &Path) {
    _ = fs::remove_dir_all(destination);
    fs::create_dir_all(destination).unwrap();
    for path in list_files(source) {
        fs::copy(&path, destination.join(path.file_name().unwrap())).unwrap();
    }
}

pub fn flip_bit(path: &Path, offset: usize) {
    let mut contents = fs::read(path).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

pub fn create_payload(index: u64) -> Bytes {
    format!("<entry {index:04}>").repeat(80).into()
}

/// Appends each entry in a batch of its own.
pub async fn append_entries(log: &GroupLog, indexes: Range<u64>) {
    for index in indexes {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        log.append(index, vec![create_payload(index)], move || {
            _ = sender.send(())
        })
        .unwrap();
        receiver.await.unwrap();
    }
}

pub async fn read_all_entries(log: &GroupLog) -> Vec<(u64, Bytes)> {
    log.read_entries(0..u64::MAX, u64::MAX).await.unwrap()
}

pub async fn assert_entries(log: &GroupLog, indexes: Range<u64>) {
    let expected: Vec<_> = indexes
        .map(|index| (index, create_payload(index)))
        .collect();
    assert_eq!(read_all_entries(log).await, expected);
}

pub async fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

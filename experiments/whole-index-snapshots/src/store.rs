//! Index files in a directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use memmap2::MmapOptions;
use raftvec_index::{FileId, FileStore, SavedIndex};
use xxhash_rust::xxh3::xxh3_128;

pub struct DirectoryStore {
    pub directory: PathBuf,
    /// If false, no earlier file is reused, so every save writes the whole index.
    pub is_incremental: bool,
    pub written_bytes: AtomicU64,
}

impl DirectoryStore {
    fn get_path(&self, file: FileId) -> PathBuf {
        self.directory.join(format!("{:032x}", file.hash))
    }

    pub fn read_root(&self) -> io::Result<Vec<u8>> {
        fs::read(self.directory.join("root"))
    }

    /// Removes the files that `saved` does not list, and writes its root.
    pub fn publish_root(&self, saved: &SavedIndex) -> io::Result<()> {
        let files = saved.graph_files.iter().chain(&saved.code_files);
        let paths = Vec::from_iter(files.map(|&file| self.get_path(file)));
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if !paths.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        self.written_bytes
            .fetch_add(saved.root.len() as u64, Ordering::Relaxed);
        fs::write(self.directory.join("root"), &saved.root)
    }
}

impl FileStore for DirectoryStore {
    type Error = io::Error;

    fn pin_file(&self, file: FileId) -> bool {
        self.is_incremental && self.get_path(file).exists()
    }

    fn read_file(&self, file: FileId) -> io::Result<Bytes> {
        // SAFETY: only this program writes to the directory, and it never changes a file.
        let bytes = unsafe {
            MmapOptions::new()
                .populate()
                .map(&File::open(self.get_path(file))?)
        }?;
        (xxh3_128(&bytes) == file.hash)
            .then(|| Bytes::from_owner(bytes))
            .ok_or(io::ErrorKind::InvalidData.into())
    }

    fn write_file(&self, bytes: &[u8]) -> io::Result<FileId> {
        let file = FileId {
            hash: xxh3_128(bytes),
            length: bytes.len() as u64,
        };
        let mut output = File::create(self.get_path(file))?;
        output.write_all(bytes)?;
        output.sync_data()?;
        self.written_bytes.fetch_add(file.length, Ordering::Relaxed);
        Ok(file)
    }
}

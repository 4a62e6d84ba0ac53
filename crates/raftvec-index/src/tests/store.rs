//! A file store in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::chunk_pool::CacheLine;
use crate::*;

#[derive(Default)]
pub struct MemoryStore {
    pub files: Mutex<BTreeMap<FileId, Vec<u8>>>,
    /// If set, the number of further writes that succeed.
    pub write_limit: Mutex<Option<usize>>,
    pub is_memory_low: AtomicBool,
    written_bytes: AtomicU64,
    /// Each loaded file has a clone.
    load_token: Arc<()>,
}

/// Aligned, like a mapped file.
struct LoadedFile(Vec<CacheLine>, #[expect(dead_code)] Arc<()>);

impl AsRef<[u8]> for LoadedFile {
    fn as_ref(&self) -> &[u8] {
        bytemuck::must_cast_slice(&self.0)
    }
}

pub fn get_total_bytes(saved: &SavedIndex) -> u64 {
    saved.list_files().iter().map(|file| file.length).sum()
}

impl MemoryStore {
    /// Returns the bytes that were written since the last call.
    pub fn take_written_bytes(&self) -> u64 {
        self.written_bytes.swap(0, Ordering::Relaxed)
    }

    pub fn count_loaded_files(&self) -> usize {
        Arc::strong_count(&self.load_token) - 1
    }

    /// Removes every file that `saved` does not list.
    pub fn retain_files(&self, saved: &SavedIndex) {
        let listed = saved.list_files();
        self.files.lock().retain(|file, _| listed.contains(file));
    }
}

impl FileStore for MemoryStore {
    type Error = &'static str;

    fn pin_file(&self, file: FileId) -> bool {
        self.files.lock().contains_key(&file)
    }

    fn read_file(&self, file: FileId) -> Result<Bytes, Self::Error> {
        self.files
            .lock()
            .get(&file)
            .map(|bytes| {
                let lines = bytemuck::pod_collect_to_vec(bytes);
                Bytes::from_owner(LoadedFile(lines, self.load_token.clone())).slice(..bytes.len())
            })
            .ok_or("the file is missing")
    }

    fn may_keep_files(&self, _byte_count: u64) -> bool {
        !self.is_memory_low.load(Ordering::Relaxed)
    }

    fn write_file(&self, bytes: &[u8]) -> Result<FileId, Self::Error> {
        if let Some(limit) = &mut *self.write_limit.lock() {
            *limit = limit.checked_sub(1).ok_or("the store is full")?;
        }
        let file = FileId {
            hash: xxhash_rust::xxh3::xxh3_128(bytes),
            length: bytes.len() as u64,
        };
        self.written_bytes.fetch_add(file.length, Ordering::Relaxed);
        self.files.lock().insert(file, bytes.to_vec());
        Ok(file)
    }
}

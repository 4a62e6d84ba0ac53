//! A file store in memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use raftvec_sparse::{FileId, FileStore};
use xxhash_rust::xxh3::xxh3_128;

#[derive(Default)]
pub struct MemoryStore {
    pub files: RefCell<BTreeMap<FileId, Vec<u8>>>,
    pub written_bytes: Cell<usize>,
    pub is_full: Cell<bool>,
}

impl FileStore for MemoryStore {
    type Error = &'static str;

    fn pin_file(&self, file: FileId) -> bool {
        self.files.borrow().contains_key(&file)
    }

    fn read_file(&self, file: FileId) -> Result<impl AsRef<[u8]>, Self::Error> {
        self.files
            .borrow()
            .get(&file)
            .cloned()
            .ok_or("no such file")
    }

    fn write_file(&self, bytes: &[u8]) -> Result<FileId, Self::Error> {
        if self.is_full.get() {
            return Err("the disk is full");
        }
        let id = FileId {
            hash: xxh3_128(bytes),
            length: bytes.len() as u64,
        };
        self.files.borrow_mut().insert(id, bytes.to_vec());
        self.written_bytes.update(|total| total + bytes.len());
        Ok(id)
    }
}

//! Creation of data files from local content.

use std::io;
use std::sync::atomic::Ordering;

use super::file_name::format_temporary_name;
use super::syncing_file::SyncingFile;
use super::{FileHandle, Repository};
use crate::data_file::{TRAILER, hash_block};
use crate::file_system::remove_or_warn;
use crate::{BLOCK_BYTES, FileRef, Result};

impl Repository {
    /// Stores the concatenation of `parts` as a data file.
    ///
    /// If the file exists, it is verified and nothing is written. A damaged copy is replaced.
    pub fn write_file(&self, parts: &[&[u8]]) -> Result<FileHandle> {
        let file = FileRef::compute(parts);
        if let Ok(handle) = self.verify_file(&file) {
            return Ok(handle);
        }
        let mut writer = FileWriter::new(self, Identity::Known(file))?;
        for part in parts {
            writer.append(part)?;
        }
        writer.finish()
    }

    /// Starts a data file whose content is produced incrementally.
    pub fn create_file(&self) -> Result<FileWriter> {
        FileWriter::new(self, Identity::Streaming(Box::default()))
    }
}

/// Buffered writer of one data file. Dropping it without [`FileWriter::finish`] removes the file.
pub struct FileWriter {
    repository: Repository,
    output: SyncingFile,
    identity: Identity,
    /// The bytes that follow the blocks in `block_hashes`.
    buffer: Vec<u8>,
    block_hashes: Vec<u64>,
    is_committed: bool,
}

enum Identity {
    Known(FileRef),
    Streaming(Box<blake3::Hasher>),
}

impl FileWriter {
    fn new(repository: &Repository, identity: Identity) -> Result<Self> {
        let shared = &repository.shared;
        let number = shared.temporary_file_count.fetch_add(1, Ordering::Relaxed);
        let path = shared.directory.join(format_temporary_name(number));
        Ok(Self {
            repository: repository.clone(),
            output: SyncingFile::open(repository.file_system(), path)?,
            identity,
            buffer: Vec::new(),
            block_hashes: Vec::new(),
            is_committed: false,
        })
    }

    /// Writes one block at a time. A larger write would allocate huge pages in the page cache, whose
    /// first touch can occupy a core for milliseconds (journal 043).
    fn append(&mut self, mut data: &[u8]) -> Result<()> {
        while let Some((prefix, suffix)) = data.split_at_checked(BLOCK_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(prefix);
            self.write_buffer()?;
            data = suffix;
        }
        self.buffer.extend_from_slice(data);
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<()> {
        let offset = self.block_hashes.len() * BLOCK_BYTES;
        self.output.write_at(offset as u64, &self.buffer)?;
        if let Identity::Streaming(hasher) = &mut self.identity {
            hasher.update(&self.buffer);
        }
        self.block_hashes.push(hash_block(&self.buffer));
        self.buffer.clear();
        Ok(())
    }

    /// Syncs the file and adds it to the repository. Fails if any earlier write failed.
    pub fn finish(mut self) -> Result<FileHandle> {
        if !self.buffer.is_empty() {
            self.write_buffer()?;
        }
        let file = match &self.identity {
            Identity::Known(file) => *file,
            Identity::Streaming(hasher) => FileRef::from_hasher(hasher),
        };
        if let Ok(handle) = self.repository.verify_file(&file) {
            return Ok(handle);
        }
        let footer: Vec<u8> = (0..)
            .zip(&self.block_hashes)
            .flat_map(|(index, &block_hash)| file.compute_checksum(index, block_hash))
            .chain(TRAILER.iter().copied())
            .collect();
        self.output.write_at(file.length, &footer)?;
        self.output.sync()?;

        let handle = self.repository.pin_file(file);
        let _directory = self.repository.lock_directory();
        self.repository.commit_file(self.output.path(), &handle)?;
        self.is_committed = true;
        Ok(handle)
    }
}

impl io::Write for FileWriter {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.append(data)?;
        Ok(data.len())
    }

    /// Does nothing: the content is not readable before [`FileWriter::finish`].
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        if !self.is_committed {
            remove_or_warn(self.repository.file_system(), self.output.path());
        }
    }
}

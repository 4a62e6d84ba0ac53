//! A data file as the byte stream of `ReadFile` and `WriteFile`: each block's checksum, then its
//! data. Chunks may end anywhere, because one whole block can fill a slow link's queue.

use bytes::{Buf, Bytes, BytesMut};
use raftvec_api::Result;
use raftvec_snapshot::{BLOCK_BYTES, Block, FileRef, PartialFile, Repository};
use std::sync::Arc;

use crate::messages::{access_repository, run_blocking};

/// The most data in one chunk.
pub(crate) const MAX_CHUNK_BYTES: usize = BLOCK_BYTES;
const CHECKSUM_BYTES: usize = size_of::<u64>();

/// Returns the length of the stream of `file`.
pub(crate) fn get_stream_bytes(file: FileRef) -> u64 {
    file.length + file.length.div_ceil(BLOCK_BYTES as u64) * CHECKSUM_BYTES as u64
}

/// Reads the stream of a file from a repository.
pub struct FileSource {
    repository: Repository,
    file: FileRef,
    next_block_index: u64,
    buffer: BytesMut,
}

impl FileSource {
    /// Starts at the first block.
    pub fn new(repository: Repository, file: FileRef) -> Self {
        Self {
            repository,
            file,
            next_block_index: 0,
            buffer: BytesMut::new(),
        }
    }

    /// Returns the next `byte_count` verified bytes, up to 1 MiB, or fewer at the end of the file.
    pub async fn read_chunk(&mut self, byte_count: usize) -> Result<Bytes> {
        let byte_count = byte_count.min(MAX_CHUNK_BYTES);
        while self.buffer.len() < byte_count {
            let (file, index) = (self.file, self.next_block_index);
            let read = access_repository(&self.repository, move |repository| {
                repository.read_block(&file, index)
            });
            let Some(block) = read.await? else { break };
            self.buffer.extend_from_slice(&block.checksum);
            self.buffer.extend_from_slice(&block.data);
            self.next_block_index += 1;
        }
        Ok(self
            .buffer
            .split_to(byte_count.min(self.buffer.len()))
            .freeze())
    }
}

/// Writes the stream of a file to a repository.
pub struct FileSink {
    partial_file: Arc<PartialFile>,
    file: FileRef,
    next_block_index: u64,
    buffer: BytesMut,
}

impl FileSink {
    /// Starts at the first block.
    pub async fn open(repository: &Repository, file: FileRef) -> Result<Self> {
        let open = access_repository(repository, move |repository| {
            repository.open_partial_file(&file)
        });
        Ok(Self {
            partial_file: Arc::new(open.await?),
            file,
            next_block_index: 0,
            buffer: BytesMut::new(),
        })
    }

    /// Verifies and stores each block that `chunk` completes. A block past the end fails to verify.
    pub async fn write_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        self.buffer.extend_from_slice(chunk);
        while let Some(block) = self.take_block() {
            let (partial_file, index) = (self.partial_file.clone(), self.next_block_index);
            run_blocking(move || partial_file.write_block(index, &block)).await?;
            self.next_block_index += 1;
        }
        Ok(())
    }

    /// Makes the file durable. Fails if a block is missing.
    pub async fn finish(self) -> Result<()> {
        run_blocking(move || self.partial_file.finish().map(drop)).await
    }

    fn take_block(&mut self) -> Option<Block> {
        let length = self.file.get_block_length(self.next_block_index);
        (self.buffer.len() >= CHECKSUM_BYTES + length).then(|| Block {
            checksum: self.buffer.get_u64().to_be_bytes(),
            data: self.buffer.split_to(length).freeze(),
        })
    }
}

#[cfg(test)]
mod tests {
    use raftvec_snapshot::OsFileSystem;

    use super::*;

    #[tokio::test]
    async fn any_chunk_size_copies_a_file_and_a_changed_stream_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let open_repository = |name: &str| {
            Repository::open(Arc::new(OsFileSystem), &directory.path().join(name), 0, 0).unwrap()
        };
        for (length, chunk_bytes) in [
            (0, 1),
            (20, 3),
            (BLOCK_BYTES, 70_001),
            (2 * BLOCK_BYTES + 1, usize::MAX),
        ] {
            let origin = open_repository(&format!("origin-{length}"));
            let content = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            let handle = origin.write_file(&[&content]).unwrap();
            let file = handle.file_ref();
            let (mut source, mut stream) = (FileSource::new(origin, file), Vec::new());
            while (stream.len() as u64) < get_stream_bytes(file) {
                stream.extend(source.read_chunk(chunk_bytes).await.unwrap());
            }
            assert!(source.read_chunk(1).await.unwrap().is_empty());

            let copy_stream = async |name, stream: &[u8]| {
                let repository = open_repository(&format!("{name}-{length}"));
                let mut sink = FileSink::open(&repository, file).await?;
                for chunk in stream.chunks(chunk_bytes) {
                    sink.write_chunk(chunk).await?;
                }
                sink.finish()
                    .await
                    .map(|()| repository.load_file(&file).unwrap().bytes)
            };
            assert!(copy_stream("intact", &stream).await.unwrap() == content);
            assert!(
                copy_stream("extended", &[&stream[..], &[0; 9]].concat())
                    .await
                    .is_err()
            );
            if let Some(last_byte) = stream.pop() {
                assert!(copy_stream("truncated", &stream).await.is_err());
                stream.push(!last_byte);
                assert!(copy_stream("damaged", &stream).await.is_err());
            }
        }
    }
}

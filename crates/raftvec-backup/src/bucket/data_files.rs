//! Copies data files between a repository and a bucket, and verifies each block.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::OptionFuture;
use object_store::{MultipartUpload, ObjectStoreExt, PutPayload};
use raftvec_api::{Error, ErrorCode, Result};
use raftvec_snapshot::{BLOCK_BYTES, Block, CHECKSUM_BYTES, FileRef, Repository, TRAILER};
use raftvec_transfer::SourceLink;

use super::{Bucket, convert_error};
use crate::messages::{access_repository, run_blocking};
use crate::record::ShardFile;

/// The blocks of one request. S3 requires parts of at least 5 MiB, and allows 10,000.
const PART_BLOCK_COUNT: u64 = 8;
/// The memory of one upload or download: a part, and the buffers of its connection.
pub const TRANSFER_MEMORY_BYTES: usize = (PART_BLOCK_COUNT as usize + 4) * BLOCK_BYTES;

impl Bucket {
    /// Returns whether the file's object exists and has the right length.
    pub async fn has_file(&self, file: ShardFile) -> Result<bool> {
        let object = self.find_object(&file.to_string()).await?;
        Ok(object.is_some_and(|object| object.size == file.file.get_stored_length()))
    }

    /// Stores `file` of `repository`. The object appears only when it is complete.
    pub async fn upload_file(&self, file: ShardFile, repository: &Repository) -> Result<()> {
        let path = self.get_path(&file.to_string());
        let mut parts = PartReader {
            repository,
            file: file.file,
            footer: Vec::new(),
        };
        if file.file.get_block_count() <= PART_BLOCK_COUNT {
            let payload = parts.read_part(0..file.file.get_block_count()).await?;
            let result = self.client.put(&path, payload).await;
            return result.map(drop).map_err(convert_error);
        }
        let (client, upload_path) = (self.client.clone(), path.clone());
        let upload = client.put_multipart(&upload_path).await;
        let mut guard = AbortGuard(Some(upload.map_err(convert_error)?));
        let upload = guard.0.as_mut().expect("the guard is new");
        for blocks in list_parts(file.file) {
            let payload = parts.read_part(blocks).await?;
            upload.put_part(payload).await.map_err(convert_error)?;
        }
        upload.complete().await.map_err(convert_error)?;
        guard.0 = None;
        Ok(())
    }

    /// Adds `file` to `repository`, from the first block that it lacks. The error of a
    /// missing or damaged object has the code `NOT_FOUND`.
    pub async fn download_file(
        &self,
        file: ShardFile,
        repository: &Repository,
        link: Option<&SourceLink>,
    ) -> Result<()> {
        let checksums = self.read_checksums(file).await?;
        let open = access_repository(repository, move |repository| {
            repository.open_partial_file(&file.file)
        });
        let output = Arc::new(open.await?);
        let mut start = output
            .list_missing_blocks()
            .first()
            .copied()
            .unwrap_or(u64::MAX);
        while start < file.file.get_block_count() {
            let get_length = |end| {
                (file.file.get_block_offset(end) - file.file.get_block_offset(start)) as usize
            };
            let mut end = (start + PART_BLOCK_COUNT).min(file.file.get_block_count());
            let reservation =
                link.map(|link| link.reserve_bytes(get_length(start + 1)..=get_length(end)));
            let reservation = OptionFuture::from(reservation).await;
            while reservation
                .as_ref()
                .is_some_and(|known| get_length(end) > known.byte_count())
            {
                end -= 1;
            }
            let blocks = self.read_blocks(file, &checksums, start..end).await?;
            drop(reservation);
            let output = output.clone();
            run_blocking(move || {
                ((start..).zip(blocks))
                    .try_for_each(|(index, block)| output.write_block(index, &block))
            })
            .await?;
            link.inspect(|link| link.record_bytes(get_length(end) as u64));
            start = end;
        }
        run_blocking(move || output.finish().map(drop)).await
    }

    /// Verifies the length, the trailer and the parts `part_indexes` of the file's object.
    pub async fn verify_file(&self, file: ShardFile, part_indexes: &[u64]) -> Result<()> {
        let checksums = self.read_checksums(file).await?;
        if !checksums.ends_with(TRAILER) {
            return Err(self.create_damage_error(file, "has an invalid trailer"));
        }
        for (part_index, block_indexes) in (0..).zip(list_parts(file.file)) {
            if part_indexes.contains(&part_index) {
                self.read_blocks(file, &checksums, block_indexes).await?;
            }
        }
        Ok(())
    }

    /// Returns the content of a small file.
    pub(crate) async fn read_file(&self, file: ShardFile) -> Result<Bytes> {
        let checksums = self.read_checksums(file).await?;
        let mut content = Vec::new();
        for indexes in list_parts(file.file) {
            for block in self.read_blocks(file, &checksums, indexes).await? {
                content.extend_from_slice(&block.data);
            }
        }
        Ok(content.into())
    }

    async fn read_checksums(&self, file: ShardFile) -> Result<Bytes> {
        let stored_length = file.file.get_stored_length();
        if !self.has_file(file).await? {
            let defect = format!("is missing, or does not have {stored_length} bytes");
            return Err(self.create_damage_error(file, &defect));
        }
        (self.read_range(&file.to_string(), file.file.length..stored_length)).await
    }

    /// Returns verified blocks.
    async fn read_blocks(
        &self,
        file: ShardFile,
        checksums: &[u8],
        indexes: Range<u64>,
    ) -> Result<Vec<Block>> {
        let [start, end] =
            [indexes.start, indexes.end].map(|index| file.file.get_block_offset(index));
        let mut bytes = self.read_range(&file.to_string(), start..end).await?;
        let (checksums, _) = checksums.as_chunks::<CHECKSUM_BYTES>();
        let split_block = |index: u64| {
            let block = Block {
                checksum: checksums.get(index as usize).copied().unwrap_or_default(),
                data: bytes.split_to(file.file.get_block_length(index).min(bytes.len())),
            };
            raftvec_priority::yield_if_due();
            if !block.is_valid(&file.file, index) {
                let defect = format!("has a checksum mismatch at block_index={index}");
                return Err(self.create_damage_error(file, &defect));
            }
            Ok(block)
        };
        indexes.map(split_block).collect()
    }

    fn create_damage_error(&self, file: ShardFile, defect: &str) -> Error {
        Error::new(ErrorCode::NotFound, format!("{}/{file} {defect}", self.url))
    }
}

/// An empty file has one part, which is its trailer.
pub(crate) fn count_parts(file: FileRef) -> u64 {
    file.get_block_count().div_ceil(PART_BLOCK_COUNT).max(1)
}

/// Lists the block indexes of each part.
fn list_parts(file: FileRef) -> impl Iterator<Item = Range<u64>> {
    let block_count = file.get_block_count();
    let starts = (0..block_count).step_by(PART_BLOCK_COUNT as usize);
    starts.map(move |start| start..(start + PART_BLOCK_COUNT).min(block_count))
}

/// Reads the parts of a file in order. The last one ends with the checksums and the trailer.
struct PartReader<'a> {
    repository: &'a Repository,
    file: FileRef,
    footer: Vec<u8>,
}

impl PartReader<'_> {
    async fn read_part(&mut self, indexes: Range<u64>) -> Result<PutPayload> {
        let (file, is_last) = (self.file, indexes.end == self.file.get_block_count());
        let read = access_repository(self.repository, move |repository| {
            let blocks = indexes.filter_map(|index| {
                raftvec_priority::yield_if_due();
                repository.read_block(&file, index).transpose()
            });
            blocks.collect::<raftvec_snapshot::Result<Vec<_>>>()
        });
        // This accounts for the signing and sending of earlier parts.
        raftvec_priority::yield_if_due();
        let mut chunks = Vec::new();
        for block in read.await? {
            self.footer.extend(block.checksum);
            chunks.push(block.data);
        }
        if is_last {
            chunks.push([&self.footer, TRAILER].concat().into());
        }
        Ok(PutPayload::from_iter(chunks))
    }
}

/// Aborts an upload that has failed or was cancelled, because S3 keeps its parts.
struct AbortGuard(Option<Box<dyn MultipartUpload>>);

impl Drop for AbortGuard {
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) =
            (self.0.take(), tokio::runtime::Handle::try_current())
        {
            runtime.spawn(async move { upload.abort().await });
        }
    }
}

//! Converts between a repository and the messages of the `Backup` service. Both ends use it.

use raftvec_api::{Error, ErrorCode, FileBlock, FileId, FileRange, Result, ShardSnapshot};
use raftvec_snapshot::{Block, FileRef, Manifest, Repository};
use raftvec_transport::{decode_message, encode_message};

/// A segment fits in one range, and the concurrent ranges fit in a node's budget for requests.
pub(crate) const BLOCKS_PER_RANGE: usize = 20;

/// Returns the message for `manifest`, which the collection `source_uuid` saved, without a route.
pub fn encode_snapshot(source_uuid: &str, manifest: &Manifest) -> ShardSnapshot {
    ShardSnapshot {
        route: None,
        source_collection_uuid: source_uuid.to_owned(),
        manifest: encode_message(manifest),
    }
}

/// Returns the manifest in `snapshot`.
pub fn decode_manifest(snapshot: &ShardSnapshot) -> Result<Manifest> {
    decode_message(&snapshot.manifest)
        .map_err(|error| Error::invalid_argument(format!("manifest: {error}")))
}

/// Returns the message for `file`.
pub fn encode_file_id(file: FileRef) -> FileId {
    FileId {
        hash: file.hash.to_be_bytes().to_vec().into(),
        length: file.length,
    }
}

fn decode_file_id(range: &FileRange) -> Result<FileRef> {
    let FileId { hash, length } = range.file.clone().unwrap_or_default();
    let hash = hash[..].try_into().map_err(|_| {
        Error::invalid_argument(format!("file.hash has {} bytes; expected 16", hash.len()))
    })?;
    Ok(FileRef {
        hash: u128::from_be_bytes(hash),
        length,
    })
}

/// Returns `range` with its verified blocks.
pub async fn read_range(repository: &Repository, range: FileRange) -> Result<FileRange> {
    let file = decode_file_id(&range)?;
    access_repository(repository, move |repository| {
        let mut blocks = Vec::new();
        for block_index in (range.first_block_index..u64::MAX).take(BLOCKS_PER_RANGE) {
            let block = repository.read_block(&file, block_index)?;
            blocks.extend(block.map(|block| FileBlock {
                checksum: u64::from_le_bytes(block.checksum),
                data: block.data,
            }));
        }
        Ok(FileRange { blocks, ..range })
    })
    .await
}

/// Verifies and stores the blocks of `range`, and completes the file if it lacks no other block.
pub async fn write_range(repository: &Repository, range: FileRange) -> Result<()> {
    let file = decode_file_id(&range)?;
    access_repository(repository, move |repository| {
        let partial_file = repository.open_partial_file(&file)?;
        for (block_index, block) in (range.first_block_index..u64::MAX).zip(range.blocks) {
            let block = Block {
                checksum: block.checksum.to_le_bytes(),
                data: block.data,
            };
            partial_file.write_block(block_index, &block)?;
        }
        if partial_file.list_missing_blocks().is_empty() {
            partial_file.finish()?;
        }
        Ok(())
    })
    .await
}

/// Runs `operation` on a blocking thread, and classifies its error.
pub async fn access_repository<T: Send + 'static>(
    repository: &Repository,
    operation: impl FnOnce(&Repository) -> raftvec_snapshot::Result<T> + Send + 'static,
) -> Result<T> {
    let repository = repository.clone();
    let result = tokio::task::spawn_blocking(move || operation(&repository))
        .await
        .map_err(|error| Error::outcome_unknown(error.to_string()))?;
    result.map_err(|error| {
        let code = if error.is_disk_full() {
            ErrorCode::DiskFull
        } else {
            ErrorCode::FailedPrecondition
        };
        Error::new(code, error.to_string())
    })
}

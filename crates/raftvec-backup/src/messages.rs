//! Converts between a repository and the messages of the `Backup` service. Both ends use it.

use raftvec_api::{Error, ErrorCode, FileId, Result, ShardSnapshot};
use raftvec_snapshot::{FileRef, MAX_CONTENT_BYTES, Manifest, Repository};
use raftvec_transport::{decode_message, encode_message};

/// Returns the message for `manifest`, which the collection `source_uuid` saved, without a route.
pub fn encode_snapshot(source_uuid: &str, manifest: &Manifest) -> ShardSnapshot {
    ShardSnapshot {
        source_collection_uuid: source_uuid.to_owned(),
        manifest: encode_message(manifest),
        ..ShardSnapshot::default()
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

/// Returns the file that `id` names.
pub fn decode_file_id(id: Option<FileId>) -> Result<FileRef> {
    let FileId { hash, length } = id.unwrap_or_default();
    let hash = hash[..].try_into().map_err(|_| {
        Error::invalid_argument(format!("file.hash has {} bytes; expected 16", hash.len()))
    })?;
    if length > MAX_CONTENT_BYTES {
        return Err(Error::invalid_argument(format!(
            "file.length is {length}; the limit is {MAX_CONTENT_BYTES}"
        )));
    }
    Ok(FileRef {
        hash: u128::from_be_bytes(hash),
        length,
    })
}

/// Runs `operation` on a blocking thread, and classifies its error.
pub async fn access_repository<T: Send + 'static>(
    repository: &Repository,
    operation: impl FnOnce(&Repository) -> raftvec_snapshot::Result<T> + Send + 'static,
) -> Result<T> {
    let repository = repository.clone();
    run_blocking(move || operation(&repository)).await
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> raftvec_snapshot::Result<T> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(operation)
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

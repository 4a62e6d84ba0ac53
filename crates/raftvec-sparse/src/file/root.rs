//! The root: a signature, a postcard message, and the checksum of both.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{LoadError, ensure_stored};

/// A magic and the format version (little-endian u32), which also covers the files.
const SIGNATURE: &[u8] = b"RVSP\x01\x00\x00\x00";

/// Identifies a file of a [`super::FileStore`] by its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    /// Hash of the content.
    pub hash: u128,
    /// Length of the content in bytes.
    pub length: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StoredFile {
    pub id: FileId,
    pub checksum: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SectionLocation {
    pub file_index: usize,
    /// The position of the section's first byte in the file.
    pub start: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredSegment {
    pub tenant_id: u32,
    pub location: SectionLocation,
    pub dead_words: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Root {
    pub files: Vec<StoredFile>,
    /// A tenant's segments are in the order of their rows.
    pub segments: Vec<StoredSegment>,
}

impl Root {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, SIGNATURE.to_vec())
            .expect("postcard encodes integers and sequences of known length");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, LoadError> {
        let content = (bytes.split_last_chunk())
            .filter(|&(content, checksum)| xxh3_64(content).to_le_bytes() == *checksum)
            .ok_or_else(|| LoadError("the root has a wrong checksum".into()))?
            .0;
        let message = (content.strip_prefix(SIGNATURE))
            .ok_or_else(|| LoadError("the root has an unknown signature or version".into()))?;
        let (root, rest) = postcard::take_from_bytes(message)?;
        ensure_stored!(
            rest.is_empty(),
            "the root has {} trailing bytes",
            rest.len()
        );
        Ok(root)
    }
}

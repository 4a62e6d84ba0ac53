//! Small versioned, checksummed files that are replaced atomically.
//!
//! Layout: magic, version (u32), postcard payload, XXH3-64 of all preceding bytes. Integers are
//! little-endian.

use std::io;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::confirmation::{RECORD_DELAYS, confirm_damage};
use crate::error::WithPath;
use crate::file_system::remove_or_warn;
use crate::{Error, FileSystem, Result};

/// The first bytes of a record.
pub const RECORD_MAGIC: &[u8; 8] = b"RVRECORD";

/// Extension of a file that has not been renamed to its final name yet.
pub(crate) const TEMPORARY_EXTENSION: &str = "tmp";

/// Atomically and durably replaces the file at `path` with `value`.
///
/// After an error or a crash, `path` holds the old or the new value. The parent directory must
/// exist, and calls for one `path` must not overlap.
pub fn write_record<T: Serialize>(
    file_system: &dyn FileSystem,
    path: &Path,
    version: u32,
    value: &T,
) -> Result<()> {
    let temporary_path = path.with_added_extension(TEMPORARY_EXTENSION);
    encode_record(version, value)
        .and_then(|bytes| replace_file(file_system, &temporary_path, path, &bytes))
        .inspect_err(|_| remove_or_warn(file_system, &temporary_path))
        .with_path(path)
}

/// Reads a file written by [`write_record`], or returns `None` if it does not exist.
pub fn read_record<T: DeserializeOwned>(
    file_system: &dyn FileSystem,
    path: &Path,
    version: u32,
) -> Result<Option<T>> {
    confirm_damage(RECORD_DELAYS, || {
        match file_system.read_at(path, 0, usize::MAX) {
            Ok(bytes) => decode_record(path, version, &bytes).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).with_path(path),
        }
    })
}

/// Returns whether the file at `path` starts like a record, without reading the rest.
pub fn has_record_magic(file_system: &dyn FileSystem, path: &Path) -> Result<bool> {
    Ok(file_system
        .read_at(path, 0, RECORD_MAGIC.len())
        .with_path(path)?
        == RECORD_MAGIC)
}

fn replace_file(
    file_system: &dyn FileSystem,
    temporary_path: &Path,
    path: &Path,
    bytes: &[u8],
) -> io::Result<()> {
    // A crash may have left a longer file with this name.
    file_system.remove_file(temporary_path)?;
    let mut file = file_system.open_for_writing(temporary_path)?;
    file.write_at(0, bytes)?;
    file.sync()?;
    file_system.rename(temporary_path, path)?;
    file_system.sync_directory(path.parent().unwrap_or(path))
}

/// Returns the bytes that [`write_record`] stores.
pub fn encode_record<T: Serialize>(version: u32, value: &T) -> io::Result<Vec<u8>> {
    let payload = postcard::to_stdvec(value).map_err(io::Error::other)?;
    let mut bytes = [RECORD_MAGIC.as_slice(), &version.to_le_bytes(), &payload].concat();
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    Ok(bytes)
}

/// Verifies and decodes the bytes of a record. `path` names it in errors.
pub fn decode_record<T: DeserializeOwned>(
    path: &Path,
    supported_version: u32,
    bytes: &[u8],
) -> Result<T> {
    // The checksum is verified first, so that a damaged version field counts as damage.
    let (body, _) = bytes
        .split_last_chunk()
        .filter(|(body, checksum)| xxh3_64(body) == u64::from_le_bytes(**checksum))
        .ok_or_else(|| Error::damaged(path, "checksum mismatch"))?;
    let (version, payload) = body
        .strip_prefix(RECORD_MAGIC)
        .and_then(<[u8]>::split_first_chunk)
        .ok_or_else(|| Error::damaged(path, "invalid record header"))?;
    let version = u32::from_le_bytes(*version);
    if version != supported_version {
        return Err(Error::UnsupportedVersion {
            path: path.to_owned(),
            version,
            supported_version,
        });
    }
    postcard::from_bytes(payload).map_err(|error| Error::damaged(path, error))
}

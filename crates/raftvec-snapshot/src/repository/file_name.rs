//! The names of the files in a repository's directory.

use std::fmt;

use crate::FileRef;
use crate::data_file::MAX_CONTENT_BYTES;
use crate::record::TEMPORARY_EXTENSION;

/// Orders published manifests from oldest to newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ManifestId {
    pub last_applied_index: u64,
    /// Distinguishes manifests at one index, so that publishing never overwrites a manifest.
    pub revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FileName {
    /// A complete data file whose content is durable.
    Data(FileRef),
    /// A data file with missing or damaged blocks.
    Partial(FileRef),
    Manifest(ManifestId),
    /// The manifest of an unfinished download.
    Download,
}

impl FileName {
    /// Returns `None` for any name that [`fmt::Display`] does not produce.
    pub fn parse(name: &str) -> Option<Self> {
        let parsed = match name.split_once('.')? {
            ("download", "pending") => Self::Download,
            (stem, "data") => Self::Data(parse_file_ref(stem)?),
            (stem, "partial") => Self::Partial(parse_file_ref(stem)?),
            (stem, "manifest") => Self::Manifest(parse_manifest_id(stem)?),
            _ => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Data(file) => write!(formatter, "{file}.data"),
            Self::Partial(file) => write!(formatter, "{file}.partial"),
            Self::Manifest(ManifestId {
                last_applied_index,
                revision,
            }) => {
                write!(formatter, "{last_applied_index:020}-{revision}.manifest")
            }
            Self::Download => formatter.write_str("download.pending"),
        }
    }
}

pub(super) fn format_temporary_name(number: u64) -> String {
    format!("{number}.{TEMPORARY_EXTENSION}")
}

pub(super) fn is_temporary_name(name: &str) -> bool {
    matches!(name.rsplit_once('.'), Some((_, TEMPORARY_EXTENSION)))
}

fn parse_file_ref(stem: &str) -> Option<FileRef> {
    let (hash, length) = stem.split_once('-')?;
    Some(FileRef {
        hash: u128::from_str_radix(hash, 16).ok()?,
        length: length
            .parse()
            .ok()
            .filter(|&length| length <= MAX_CONTENT_BYTES)?,
    })
}

fn parse_manifest_id(stem: &str) -> Option<ManifestId> {
    let (last_applied_index, revision) = stem.split_once('-')?;
    Some(ManifestId {
        last_applied_index: last_applied_index.parse().ok()?,
        revision: revision.parse().ok()?,
    })
}

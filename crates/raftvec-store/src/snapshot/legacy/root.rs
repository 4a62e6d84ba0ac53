//! The shard's part of a manifest.

use serde::{Deserialize, Serialize};

use super::{File, convert_all, messages, take_value};
use crate::rows::{ParseResult, ensure};

const FORMAT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
struct Root {
    state_file: File,
    state_delta_files: Vec<File>,
    /// Each with the id of its generation.
    indexes: Vec<(u64, File)>,
    payload_index_file: Option<File>,
}

/// Follows the [`Root`], unless it has the default value.
#[derive(Default, Serialize, Deserialize)]
struct RootExtension {
    requested_index: u64,
    deletion_time_s: Option<u64>,
    started_index: u64,
    started_time_s: u64,
    started_deletion_count: u64,
    /// The generation's id and the row number.
    cursor: Option<(Option<u64>, u64)>,
    swept_index: u64,
    purged_index: u64,
    /// Each with a length and a hash.
    metadata_checksums: Vec<(File, u32, u64)>,
}

pub(in crate::snapshot) fn decode_root(mut bytes: &[u8]) -> ParseResult<messages::Root> {
    let version: u32 = take_value(&mut bytes)?;
    ensure!(
        version == FORMAT_VERSION,
        "the snapshot root has the unknown format_version={version}"
    );
    let root: Root = take_value(&mut bytes)?;
    let extension = match bytes {
        [] => RootExtension::default(),
        _ => take_value(&mut bytes)?,
    };
    let state_files = std::iter::once(root.state_file).chain(root.state_delta_files);
    let indexes = (root.indexes.into_iter()).map(|(generation_id, file)| messages::Index {
        generation_id,
        file: Some(file.into()),
        ..Default::default()
    });
    let checksums = extension.metadata_checksums.into_iter();
    let checksums = checksums.map(|(file, length, hash)| messages::MetadataChecksum {
        file: Some(file.into()),
        length,
        hash,
        ..Default::default()
    });
    let cursor = (extension.cursor).map(|(generation_id, row_number)| messages::PurgeCursor {
        generation_id,
        row_number,
        ..Default::default()
    });
    Ok(messages::Root {
        state_files: state_files.map(Into::into).collect(),
        indexes: indexes.collect(),
        payload_index_file: root.payload_index_file.map(Into::into),
        purge: Some(messages::Purge {
            requested_index: extension.requested_index,
            deletion_time_s: extension.deletion_time_s,
            started_index: extension.started_index,
            started_time_s: extension.started_time_s,
            started_deletion_count: extension.started_deletion_count,
            cursor,
            swept_index: extension.swept_index,
            ..Default::default()
        }),
        purged_index: extension.purged_index,
        metadata_checksums: checksums.collect(),
        ..Default::default()
    })
}

pub(in crate::snapshot) fn encode_root(message: messages::Root) -> Option<Vec<u8>> {
    let (&state_file, delta_files) = message.state_files.split_first()?;
    let root = Root {
        state_file: state_file.into(),
        state_delta_files: convert_all(delta_files.to_vec()),
        indexes: (message.indexes.into_iter())
            .map(|index| Some((index.generation_id, index.file?.into())))
            .collect::<Option<_>>()?,
        payload_index_file: message.payload_index_file.map(Into::into),
    };
    let purge = message.purge?;
    let extension = RootExtension {
        requested_index: purge.requested_index,
        deletion_time_s: purge.deletion_time_s,
        started_index: purge.started_index,
        started_time_s: purge.started_time_s,
        started_deletion_count: purge.started_deletion_count,
        cursor: (purge.cursor).map(|cursor| (cursor.generation_id, cursor.row_number)),
        swept_index: purge.swept_index,
        purged_index: message.purged_index,
        metadata_checksums: (message.metadata_checksums.into_iter())
            .map(|checksum| Some((checksum.file?.into(), checksum.length, checksum.hash)))
            .collect::<Option<_>>()?,
    };
    postcard::to_stdvec(&(FORMAT_VERSION, root, extension)).ok()
}

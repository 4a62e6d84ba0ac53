//! The value under which raft-engine stores a group's record: a version byte, then the record and
//! the epochs in postcard encoding. Releases before 0.3.0 ignore the epochs, and write none.

use raft_engine::LogBatch;
use raft_engine::env::FileSystem;

use super::Engine;
use super::epochs::Epochs;
use super::recovery::OpenError;
use crate::LogError;
use crate::record::GroupRecord;

const RECORD_KEY: &[u8] = b"record";
const RECORD_FORMAT_VERSION: u8 = 1;

pub(super) fn read_record<F: FileSystem>(
    engine: &Engine<F>,
    group_id: u64,
) -> Result<Option<(GroupRecord, Epochs)>, OpenError> {
    match engine.get(group_id, RECORD_KEY).as_deref() {
        None | Some([]) => Ok(None),
        Some([RECORD_FORMAT_VERSION, body @ ..]) => decode_record(body)
            .map(Some)
            .map_err(|error| OpenError::Damaged(format!("record of group_id={group_id}: {error}"))),
        Some(&[format_version, ..]) => Err(LogError::UnsupportedVersion {
            group_id,
            format_version,
        }
        .into()),
    }
}

fn decode_record(body: &[u8]) -> postcard::Result<(GroupRecord, Epochs)> {
    match postcard::take_from_bytes(body)? {
        (record, []) => Ok((record, Epochs::default())),
        (record, epochs) => Ok((record, postcard::from_bytes(epochs)?)),
    }
}

/// Returns the records of an open engine, all of which were decoded or written before.
pub(super) fn list_records<F: FileSystem>(engine: &Engine<F>) -> impl Iterator<Item = GroupRecord> {
    let group_ids = engine.raft_groups().into_iter();
    group_ids.filter_map(|group_id| Some(read_record(engine, group_id).ok()??.0))
}

pub(super) fn read_epochs<F: FileSystem>(engine: &Engine<F>, group_id: u64) -> Epochs {
    let record = read_record(engine, group_id).ok().flatten();
    record.map(|(_, epochs)| epochs).unwrap_or_default()
}

pub(super) fn put_record(
    batch: &mut LogBatch,
    record: &GroupRecord,
    epochs: &Epochs,
) -> raft_engine::Result<()> {
    let value = postcard::to_extend(&(record, epochs), vec![RECORD_FORMAT_VERSION])
        .map_err(std::io::Error::other)?;
    batch.put(record.identity.group_id, RECORD_KEY.to_vec(), value)
}

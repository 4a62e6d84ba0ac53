//! The stored form of log entries and Raft's state: a version byte, then postcard.
//!
//! An entry's command follows its header without framing, so decoding does not copy it.

use bytes::Bytes;
use openraft::EntryPayload;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Command, Entry, LogId, Membership, get_command};

pub(super) const FORMAT_VERSION: u8 = 1;

#[derive(Debug, thiserror::Error)]
pub(crate) enum DecodeError {
    #[error("Raft record has format version {0}; expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("Raft record is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

/// A record is decoded after its checksum has been verified, so an error means that another
/// version of the program wrote it. Repairing it as damage would destroy valid data.
impl From<DecodeError> for crate::error::Failure {
    fn from(error: DecodeError) -> Self {
        Self::Fatal(error.to_string())
    }
}

#[derive(Serialize, Deserialize)]
enum EntryKind {
    Blank,
    Command,
    Membership(Membership),
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    let encoded = postcard::to_extend(value, vec![FORMAT_VERSION]);
    encoded
        .expect("Raft's types are serializable with postcard")
        .into()
}

pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(decode_prefix(bytes)?.0)
}

fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (FORMAT_VERSION, body) => Ok(postcard::take_from_bytes(body)?),
        (version, _) => Err(DecodeError::UnsupportedVersion(version)),
    }
}

pub(super) fn encode_entry(entry: &Entry) -> Bytes {
    let kind = match &entry.payload {
        EntryPayload::Blank => EntryKind::Blank,
        EntryPayload::Normal(_) => EntryKind::Command,
        EntryPayload::Membership(membership) => EntryKind::Membership(membership.clone()),
    };
    let header = encode_value(&(entry.log_id, kind));
    match get_command(entry) {
        Some(command) => [&header[..], command].concat().into(),
        None => header,
    }
}

pub(crate) fn decode_entry(bytes: &Bytes) -> Result<Entry, DecodeError> {
    let ((log_id, kind), command) = decode_prefix::<(LogId, EntryKind)>(bytes)?;
    let payload = match kind {
        EntryKind::Blank => EntryPayload::Blank,
        EntryKind::Command => EntryPayload::Normal(Command(bytes.slice_ref(command))),
        EntryKind::Membership(membership) => EntryPayload::Membership(membership),
    };
    Ok(Entry { log_id, payload })
}

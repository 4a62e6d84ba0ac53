//! The protobuf envelope in which raft-engine stores an entry: the payload, then its index.

use bytes::Bytes;
use protobuf::well_known_types::BytesValue;

const INDEX_BYTES: usize = size_of::<u64>();

pub(super) struct Envelope;

impl raft_engine::MessageExt for Envelope {
    type Entry = BytesValue;

    fn index(entry: &BytesValue) -> u64 {
        entry
            .value
            .last_chunk()
            .map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes))
    }
}

pub(super) fn wrap_entry(index: u64, payload: &[u8]) -> BytesValue {
    BytesValue {
        value: [payload, &index.to_le_bytes()].concat(),
        ..BytesValue::default()
    }
}

pub(super) fn unwrap_entry(mut entry: BytesValue) -> Bytes {
    entry
        .value
        .truncate(entry.value.len().saturating_sub(INDEX_BYTES));
    entry.value.into()
}

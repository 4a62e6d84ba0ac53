//! The protobuf envelope in which raft-engine stores an entry: the payload, then its index.
//! Its epoch is in a field that releases before 0.3.0 ignore.

use bytes::Bytes;
use protobuf::well_known_types::BytesValue;

const INDEX_BYTES: usize = size_of::<u64>();
const EPOCH_FIELD_NUMBER: u32 = 2;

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

pub(super) fn wrap_entry(index: u64, epoch: Option<u32>, payload: &[u8]) -> BytesValue {
    let mut entry = BytesValue {
        value: [payload, &index.to_le_bytes()].concat(),
        ..BytesValue::default()
    };
    if let Some(epoch) = epoch {
        entry.unknown_fields.add_fixed32(EPOCH_FIELD_NUMBER, epoch);
    }
    entry
}

pub(super) fn get_entry_epoch(entry: &BytesValue) -> Option<u32> {
    let values = entry.unknown_fields.get(EPOCH_FIELD_NUMBER)?;
    values.fixed32.first().copied()
}

pub(super) fn unwrap_entry(mut entry: BytesValue) -> Bytes {
    entry
        .value
        .truncate(entry.value.len().saturating_sub(INDEX_BYTES));
    entry.value.into()
}

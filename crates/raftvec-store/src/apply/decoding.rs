//! The work on a log entry that needs no state, so that another thread can do it ahead of `apply`.

use std::collections::VecDeque;

use bytes::Bytes;
use prost::Message;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Error, GenerationSpec, Item, Metric, Result, SHARD_COMMAND_FORMAT_VERSION, ShardCommand,
    Vector, WriteRequest, require_field, shard_command,
};

use crate::generation::StoredVector;
use crate::prefetch::prefetch_value;

/// A log entry whose command, if it has one, is decoded.
pub(crate) struct DecodedEntry {
    pub log_index: u64,
    pub(super) command: Option<Result<shard_command::Kind>>,
    pub(super) vectors: PreparedVectors,
}

/// `generations` is a prediction, which affects only how much work is left for `apply`.
pub(crate) fn decode_entries(
    entries: &[(u64, Option<Bytes>)],
    generations: &[GenerationSpec],
) -> Vec<DecodedEntry> {
    let decode_entry = |(log_index, command): &(u64, Option<Bytes>)| {
        let command = command.as_ref().map(decode_command);
        let vectors = match &command {
            Some(Ok(shard_command::Kind::Write(WriteRequest {
                operation: Some(Operation::Upsert(upsert)),
                ..
            }))) => PreparedVectors::new(&upsert.items, generations),
            _ => PreparedVectors::default(),
        };
        DecodedEntry {
            log_index: *log_index,
            command,
            vectors,
        }
    };
    entries.iter().map(decode_entry).collect()
}

fn decode_command(bytes: &Bytes) -> Result<shard_command::Kind> {
    let command = ShardCommand::decode(bytes.clone())
        .map_err(|error| Error::invalid_argument(format!("command is malformed: {error}")))?;
    if command.format_version != SHARD_COMMAND_FORMAT_VERSION {
        return Err(Error::invalid_argument(format!(
            "command has format_version={}; expected {SHARD_COMMAND_FORMAT_VERSION}",
            command.format_version
        )));
    }
    require_field("command kind", command.kind)
}

/// The address and the length of a vector's bytes, and its metric. While the entry that owns the
/// bytes exists, they determine the [`StoredVector`].
type VectorKey = (usize, usize, Metric);

fn create_key(vector: &Vector, metric: Metric) -> VectorKey {
    (vector.values.as_ptr().addr(), vector.values.len(), metric)
}

/// The stored form of one entry's vectors, in the order in which they are expected to be attached.
#[derive(Default)]
pub(crate) struct PreparedVectors(VecDeque<(VectorKey, StoredVector)>);

impl PreparedVectors {
    fn new(items: &[Item], generations: &[GenerationSpec]) -> Self {
        let mut prepared = VecDeque::with_capacity(items.len() * generations.len());
        for item in items {
            prepared.extend(generations.iter().filter_map(|spec| {
                let vector = item
                    .vectors
                    .iter()
                    .find(|vector| vector.generation == spec.name)?;
                Some((
                    create_key(vector, spec.metric()),
                    StoredVector::new(vector, spec.metric()),
                ))
            }));
        }
        Self(prepared)
    }

    /// Has the result of [`StoredVector::new`], whether or not `vector` was prepared.
    pub fn take_vector(&mut self, vector: &Vector, metric: Metric) -> StoredVector {
        let prepared = self
            .0
            .pop_front_if(|(key, _)| *key == create_key(vector, metric));
        if let Some((_, next)) = self.0.front() {
            prefetch_value(&*next.values);
        }
        prepared.map_or_else(|| StoredVector::new(vector, metric), |(_, stored)| stored)
    }
}

//! The work on a log entry that needs no state, so that another thread can do it ahead of `apply`.

use std::collections::VecDeque;

use bytes::Bytes;
use prost::Message;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    ApplyError, CLUSTER_VERSION_1, Datatype, Error, GenerationSpec, Item, MAX_CLUSTER_VERSION,
    Metric, Result, ShardCommand, Vector, WriteRequest, require_field, shard_command,
};

use crate::prefetch::prefetch_value;
use crate::stored_vector::StoredVector;

/// A log entry whose command, if it has one, is decoded.
pub(crate) struct DecodedEntry {
    pub log_index: u64,
    /// That of the command, or 0 without a valid one.
    pub(super) format_version: u32,
    pub(super) keeps_vector_rows: bool,
    pub(super) command: Option<Result<shard_command::Kind>>,
    pub(super) vectors: PreparedVectors,
}

impl DecodedEntry {
    pub fn get_write(&self) -> Option<&WriteRequest> {
        match &self.command {
            Some(Ok(shard_command::Kind::Write(request))) => Some(request),
            Some(Ok(shard_command::Kind::PlannedWrite(write))) => write.request.as_ref(),
            _ => None,
        }
    }
}

/// `generations` is a prediction, which affects only how much work is left for `apply`.
pub(crate) fn decode_entries(
    entries: &[(u64, Option<Bytes>)],
    generations: &[GenerationSpec],
) -> Vec<Result<DecodedEntry, ApplyError>> {
    let decode_entry = |(log_index, command): &(u64, Option<Bytes>)| {
        let (format_version, keeps_vector_rows, command) = match command {
            Some(bytes) => match decode_command(bytes) {
                Ok((version, keeps_vector_rows, kind)) => {
                    (version, keeps_vector_rows, Some(Ok(kind)))
                }
                // Release 0.1.0 refuses such an entry and advances, so every replica must.
                Err(error) if peek_format_version(bytes) <= CLUSTER_VERSION_1 => {
                    (0, false, Some(Err(error)))
                }
                Err(error) => {
                    return Err(ApplyError::from_unsupported_format(
                        *log_index,
                        error.message,
                    ));
                }
            },
            None => (0, false, None),
        };
        let vectors = match &command {
            Some(Ok(shard_command::Kind::Write(WriteRequest {
                operation: Some(Operation::Upsert(upsert)),
                ..
            }))) => PreparedVectors::new(&upsert.items, generations),
            _ => PreparedVectors::default(),
        };
        Ok(DecodedEntry {
            log_index: *log_index,
            format_version,
            keeps_vector_rows,
            command,
            vectors,
        })
    };
    entries.iter().map(decode_entry).collect()
}

/// Returns the `format_version`, `keeps_vector_rows` and `kind` of a command.
fn decode_command(bytes: &Bytes) -> Result<(u32, bool, shard_command::Kind)> {
    let command = ShardCommand::decode(bytes.clone())
        .map_err(|error| Error::invalid_argument(format!("command is malformed: {error}")))?;
    if !(CLUSTER_VERSION_1..=MAX_CLUSTER_VERSION).contains(&command.format_version) {
        return Err(Error::invalid_argument(format!(
            "command has format_version={}; this build supports at most {MAX_CLUSTER_VERSION}",
            command.format_version
        )));
    }
    Ok((
        command.format_version,
        command.keeps_vector_rows && command.format_version >= raftvec_api::CLUSTER_VERSION_4,
        require_field("command kind", command.kind)?,
    ))
}

/// Returns the `format_version` of a command whose other fields may be undecodable, or 0.
fn peek_format_version(bytes: &Bytes) -> u32 {
    #[derive(Message)]
    struct CommandHeader {
        #[prost(uint32, tag = "1")]
        format_version: u32,
    }
    let mut header = CommandHeader::default();
    // The version is encoded first, so it is set even if a later field is malformed.
    _ = header.merge(bytes.clone());
    header.format_version
}

/// The address and the length of a vector's bytes, and its metric and datatype. While the entry that owns the
/// bytes exists, they determine the [`StoredVector`].
type VectorKey = (usize, usize, Metric, Datatype);

fn create_key(vector: &Vector, spec: &GenerationSpec) -> VectorKey {
    (
        vector.values.as_ptr().addr(),
        vector.values.len(),
        spec.metric(),
        spec.datatype(),
    )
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
                Some((create_key(vector, spec), StoredVector::new(vector, spec)))
            }));
        }
        Self(prepared)
    }

    /// Has the result of [`StoredVector::new`], whether or not `vector` was prepared.
    pub fn take_vector(&mut self, vector: &Vector, spec: &GenerationSpec) -> StoredVector {
        let prepared = self
            .0
            .pop_front_if(|(key, _)| *key == create_key(vector, spec));
        if let Some((_, next)) = self.0.front() {
            prefetch_value(&*next.values);
        }
        prepared.map_or_else(|| StoredVector::new(vector, spec), |(_, stored)| stored)
    }
}

//! What admission reads from a request before it is decoded.
//!
//! `qdrant-client` has no descriptors of its messages. So the estimate assumes that any
//! length-delimited field may be a message, and that any byte may end a number of a packed list.

use bytes::{Buf, Bytes};
use prost::Message;
use qdrant_client::qdrant::{
    Condition, Expression, PointStruct, PrefetchQuery, QueryPoints, ShardKeySelector,
};
use raftvec_api::take_delimited_field;
use serde_json::Value;

use crate::value::convert_shard_key;

/// The recursion limit of prost.
const MAX_MESSAGE_DEPTH: usize = 100;

/// The memory as decoded, with the spare capacity of a list, as JSON, and as parsed and routed.
#[derive(Clone, Copy)]
struct Cost {
    field_bytes: usize,
    /// For each byte that can end a varint.
    number_bytes: usize,
}

const GENERAL_COST: Cost = Cost {
    field_bytes: 4 << 10,
    number_bytes: 96,
};
const _: () = {
    let half_bytes = GENERAL_COST.field_bytes / 2;
    assert!(size_of::<QueryPoints>() <= half_bytes && size_of::<PrefetchQuery>() <= half_bytes);
    assert!(size_of::<Condition>() <= half_bytes && size_of::<Expression>() <= half_bytes);
};
/// In ids, vectors and payloads. A sparse vector is the only list there that grows.
const POINT_COST: Cost = Cost {
    field_bytes: 640,
    number_bytes: 16,
};

const _: () = assert!(2 * size_of::<PointStruct>() <= POINT_COST.field_bytes);

/// Lists the paths of field numbers that lead to ids, vectors and payloads.
fn list_point_paths(method_path: &str) -> &'static [&'static [u32]] {
    match method_path.trim_start_matches("/qdrant.Points/") {
        "Upsert" | "UpdateVectors" => &[&[3]],
        "Delete" | "ClearPayload" => &[&[3, 1]],
        "SetPayload" | "OverwritePayload" | "DeletePayload" => &[&[3], &[5, 1]],
        "UpdateBatch" => &[&[3, 1, 1], &[3, 7, 1]],
        "Get" | "Search" => &[&[2]],
        "SearchBatch" => &[&[2, 2]],
        "Query" | "QueryGroups" => &[&[3, 1], &[2, 2, 1]],
        "QueryBatch" => &[&[2, 3, 1], &[2, 2, 2, 1]],
        _ => &[],
    }
}

/// Returns what `message` needs besides the memory that is proportional to its size.
pub fn estimate_decoded_bytes(method_path: &str, message: &[u8]) -> usize {
    estimate_by_path(message, list_point_paths(method_path), &mut Vec::new())
}

fn estimate_by_path(mut message: &[u8], point_paths: &[&[u32]], path: &mut Vec<u32>) -> usize {
    let cost = if point_paths.contains(&path.as_slice()) {
        POINT_COST
    } else if point_paths.iter().any(|other| other.starts_with(path)) {
        let mut byte_count = GENERAL_COST.field_bytes;
        while let Some((number, value)) = take_delimited_field(&mut message) {
            path.push(number);
            byte_count += estimate_by_path(value, point_paths, path);
            path.pop();
        }
        return byte_count;
    } else {
        GENERAL_COST
    };
    let number_count = message.iter().filter(|byte| byte.is_ascii()).count();
    (1 + count_fields(message, path.len())) * cost.field_bytes + number_count * cost.number_bytes
}

fn count_fields(mut message: &[u8], depth: usize) -> usize {
    let mut field_count = 0;
    while depth <= MAX_MESSAGE_DEPTH
        && let Some((_, value)) = take_delimited_field(&mut message)
    {
        field_count += 1 + count_fields(value, depth + 1);
    }
    field_count
}

/// The collection and the tenant of a write of points. They only select a queue.
#[derive(Debug, Default, PartialEq)]
#[expect(missing_docs)]
pub struct CallTarget {
    pub collection: String,
    pub tenant: String,
}

/// The fields that `UpsertPoints`, `UpdatePointVectors` and `DeletePoints` share.
#[derive(Message)]
struct TargetFields {
    #[prost(bytes, tag = 1)]
    collection_name: Vec<u8>,
    #[prost(bytes, tag = 5)]
    shard_key_selector: Vec<u8>,
}

impl CallTarget {
    /// Reads the message that starts after `header_bytes` of `chunks`, without joining them.
    pub fn from_chunks(chunks: &[Bytes], header_bytes: usize) -> Self {
        const MAX_FIELD_BYTES: usize = 1 << 10;
        let mut reader = ChunkReader {
            chunk: &[],
            later_chunks: chunks,
            remaining_bytes: chunks.iter().map(Bytes::len).sum(),
        };
        reader.advance(header_bytes.min(reader.remaining_bytes));
        // The fields before a malformed one are kept.
        let mut fields = TargetFields::default();
        _ = fields.merge(reader);
        fields.collection_name.truncate(MAX_FIELD_BYTES);
        fields.shard_key_selector.truncate(MAX_FIELD_BYTES);
        let selector = ShardKeySelector::decode(&*fields.shard_key_selector).unwrap_or_default();
        Self {
            collection: String::from_utf8(fields.collection_name).unwrap_or_default(),
            tenant: match selector
                .shard_keys
                .into_iter()
                .next()
                .map(convert_shard_key)
            {
                Some(Ok(Value::String(name))) => name,
                Some(Ok(number)) => number.to_string(),
                _ => String::new(),
            },
        }
    }
}

struct ChunkReader<'a> {
    chunk: &'a [u8],
    later_chunks: &'a [Bytes],
    remaining_bytes: usize,
}

impl Buf for ChunkReader<'_> {
    fn remaining(&self) -> usize {
        self.remaining_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.chunk
    }

    fn advance(&mut self, mut byte_count: usize) {
        self.remaining_bytes -= byte_count;
        while byte_count >= self.chunk.len()
            && let Some(next_chunk) = self.later_chunks.split_off_first()
        {
            byte_count -= self.chunk.len();
            self.chunk = next_chunk;
        }
        self.chunk = &self.chunk[byte_count..];
    }
}

#[cfg(test)]
mod tests {
    use qdrant_client::qdrant::UpsertPointsBuilder;

    use super::*;

    #[test]
    fn target_is_found_in_chunks_of_any_size() {
        let point = PointStruct::new(1, vec![0.5; 20], [("a", 1.into())]);
        let request =
            UpsertPointsBuilder::new("docs", [point]).shard_key_selector("acme".to_owned());
        let body = [vec![0; 5], request.build().encode_to_vec()].concat();
        let expected = CallTarget {
            collection: "docs".into(),
            tenant: "acme".into(),
        };
        for length in 1..body.len() {
            let chunks = Vec::from_iter(body.chunks(length).map(Bytes::copy_from_slice));
            assert_eq!(CallTarget::from_chunks(&chunks, 5), expected);
            assert_eq!(CallTarget::from_chunks(&chunks[..1], 5).tenant, "");
        }
    }
}

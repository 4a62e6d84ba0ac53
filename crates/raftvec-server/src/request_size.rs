//! Estimates the memory for the elements of a request's lists, before the request is decoded. An
//! element of two bytes can take a hundred in memory, so the size of the body does not bound that.

use std::sync::LazyLock;

use memchr::memmem;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{DescriptorPool, Kind, MessageDescriptor};
use raftvec_api::{FILE_DESCRIPTOR_SET, Filter};

use crate::tenant_hint::GRPC_FRAME_HEADER_BYTES;

/// An element as decoded, with the spare capacity of its list, as validated and as routed.
const MEMORY_PER_ELEMENT_BYTES: usize = 192;
/// The same for one byte of a packed list of numbers.
const MEMORY_PER_PACKED_BYTE: usize = 24;
/// A value or an id of a filter on one replica: as decoded from the log entry, and as compiled.
const MEMORY_PER_FILTER_VALUE_BYTES: usize = 192;
/// The recursion limit of prost.
const MAX_MESSAGE_DEPTH: usize = 100;
/// The JSON keys of a filter's lists. The parser limits the length of the other lists.
const FILTER_LIST_KEYS: [&str; 3] = ["\"any\"", "\"except\"", "\"has_id\""];

struct RequestDescriptors {
    read: MessageDescriptor,
    write: MessageDescriptor,
    call: MessageDescriptor,
}

static DESCRIPTORS: LazyLock<RequestDescriptors> = LazyLock::new(|| {
    let pool = DescriptorPool::decode(FILE_DESCRIPTOR_SET).expect("the build has encoded it");
    let [read, write, call] = ["Read", "Write", "Data"].map(|prefix| {
        let descriptor = pool.get_message_by_name(&format!("raftvec.v1.{prefix}Request"));
        descriptor.expect("the API has this message")
    });
    RequestDescriptors { read, write, call }
});

/// `body` is that of a unary call of the `Data` service.
pub fn estimate_grpc_element_bytes(path: &str, body: &[u8]) -> usize {
    let descriptor = if path.ends_with("/Read") {
        &DESCRIPTORS.read
    } else {
        &DESCRIPTORS.write
    };
    estimate_message_bytes(
        descriptor,
        body.get(GRPC_FRAME_HEADER_BYTES..).unwrap_or_default(),
        0,
    )
}

/// `request` is an encoded `DataRequest`.
pub fn estimate_call_element_bytes(request: &[u8]) -> usize {
    estimate_message_bytes(&DESCRIPTORS.call, request, 0)
}

/// Counts the fields before the first malformed one, as a decoder allocates for those.
fn estimate_message_bytes(
    descriptor: &MessageDescriptor,
    mut message: &[u8],
    depth: usize,
) -> usize {
    let mut byte_count = 0;
    while depth <= MAX_MESSAGE_DEPTH
        && let Some((number, value)) = take_delimited_field(&mut message)
    {
        let Some(field) = descriptor.get_field(number) else {
            continue;
        };
        byte_count += usize::from(field.is_list()) * MEMORY_PER_ELEMENT_BYTES;
        byte_count += match field.kind() {
            Kind::Message(descriptor) => estimate_message_bytes(&descriptor, value, depth + 1),
            _ => usize::from(field.is_packed()) * value.len() * MEMORY_PER_PACKED_BYTE,
        };
    }
    byte_count
}

/// Returns the number and the value of the next length-delimited field.
fn take_delimited_field<'a>(message: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    while !message.is_empty() {
        let (number, wire_type) = decode_key(message).ok()?;
        if wire_type == WireType::LengthDelimited {
            let length = usize::try_from(decode_varint(message).ok()?).ok()?;
            return Some((number, message.split_off(..length)?));
        }
        skip_field(wire_type, number, message, DecodeContext::default()).ok()?;
    }
    None
}

/// Covers the values and ids of the filters in a JSON `body`.
pub fn estimate_json_element_bytes(body: &[u8]) -> usize {
    let mut element_count = 0;
    for key in FILTER_LIST_KEYS {
        let mut rest = body;
        while let Some(offset) = memmem::find(rest, key.as_bytes()) {
            rest = rest[offset + key.len()..].trim_ascii_start();
            let value = rest
                .strip_prefix(b":")
                .unwrap_or_default()
                .trim_ascii_start();
            if let Some(list) = value.strip_prefix(b"[") {
                rest = list;
                element_count += skip_json_elements(&mut rest);
            }
        }
    }
    element_count * MEMORY_PER_ELEMENT_BYTES
}

/// Advances `text` past the end of a list of scalars, and returns the number of its elements.
fn skip_json_elements(text: &mut &[u8]) -> usize {
    let (mut element_count, mut is_in_string) = (1, false);
    while let Some(byte) = text.split_off_first() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => _ = text.split_off_first(),
            (b',', false) => element_count += 1,
            (b']', false) => break,
            _ => {}
        }
    }
    element_count
}

/// Returns what each replica that evaluates `filter` allocates for its values and ids.
pub fn estimate_filter_bytes(filter: &Filter) -> usize {
    filter.count_values() * MEMORY_PER_FILTER_VALUE_BYTES
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use raftvec_api::write_request::Operation;
    use raftvec_api::{Item, Upsert, WriteRequest};

    use super::*;

    fn count_write_elements(operation: Operation, suffix: &[u8]) -> usize {
        let request = WriteRequest {
            operation: Some(operation),
            ..WriteRequest::default()
        };
        let body = [
            &[0; GRPC_FRAME_HEADER_BYTES],
            &*request.encode_to_vec(),
            suffix,
        ]
        .concat();
        estimate_grpc_element_bytes("/raftvec.v1.Data/Write", &body) / MEMORY_PER_ELEMENT_BYTES
    }

    #[test]
    fn protobuf_elements_count_at_any_depth_and_before_a_malformed_field() {
        let filter = Filter::and([Filter::match_any("a", 0..100), Filter::has_id(0..10_u64)]);
        let items = vec![
            Item {
                payload: filter.encode_to_vec().into(),
                ..Item::default()
            };
            3
        ];
        assert_eq!(
            count_write_elements(Operation::DeleteByFilter(filter), &[0xff]),
            112
        );
        assert_eq!(
            count_write_elements(Operation::Upsert(Upsert { items }), &[]),
            3
        );
    }

    #[test]
    fn only_the_filter_lists_of_json_count() {
        let body = br#"{"query":[1,2,3],"key":"any","any" : ["a,]\"","b"],"has_id":[1,2,3"#;
        assert_eq!(
            estimate_json_element_bytes(body),
            5 * MEMORY_PER_ELEMENT_BYTES
        );
    }
}

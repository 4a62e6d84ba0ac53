//! Estimates the memory for the elements of a protobuf request, before the request is decoded. An
//! element of two bytes can take a hundred in memory, so the size of the body does not bound that.

use std::collections::HashMap;
use std::sync::LazyLock;

use memchr::memchr_iter;
use prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor, MethodDescriptor};
use raftvec_api::payload_edit::Change;
use raftvec_api::write_request::Operation;
use raftvec_api::{Error, FILE_DESCRIPTOR_SET, Filter, PayloadEdit, Result, take_delimited_field};
use raftvec_store::Shard;

use crate::grpc_framing::MessageFraming;

/// A body is held as received, as parsed, as a log entry and in messages to peers.
pub const MEMORY_PER_BODY_BYTE: usize = 4;
/// An element as decoded, with the spare capacity of its list, as validated and as routed.
pub const MEMORY_PER_ELEMENT_BYTES: usize = 288;
/// The same for one byte of a packed list of numbers.
const MEMORY_PER_PACKED_BYTE: usize = 24;
/// A value or an id of a filter on one replica: as decoded from the log entry, and as compiled.
const MEMORY_PER_FILTER_VALUE_BYTES: usize = 192;
/// A key of a payload takes at least `"":0,`.
pub const MIN_JSON_KEY_BYTES: usize = 5;
/// The recursion limit of prost.
const MAX_MESSAGE_DEPTH: usize = 100;

/// What a length-delimited field allocates.
#[derive(Clone, Copy)]
enum FieldKind {
    /// A single string, or an unknown field. The size of the body covers it.
    Scalar,
    /// An element of a list of strings.
    Element,
    /// Its numbers take as many bytes in memory as in the body, unless the list has grown.
    FixedWidthList,
    PackedList,
    /// With its index in [`RequestDescriptors::messages`].
    Message(usize),
}

struct RequestDescriptors {
    /// The methods of all services by path, each with the index of its request in `messages`.
    methods: HashMap<String, (MethodDescriptor, usize)>,
    /// The fields of each message, by number. Looking one up by reflection costs as much as
    /// decoding it.
    messages: Vec<Box<[FieldKind]>>,
    call_index: usize,
}

static DESCRIPTORS: LazyLock<RequestDescriptors> = LazyLock::new(|| {
    let pool = DescriptorPool::decode(FILE_DESCRIPTOR_SET).expect("the build has encoded it");
    let find_index = |name: &str| {
        let index = (pool.all_messages()).position(|message| message.full_name() == name);
        index.expect("the API has this message")
    };
    let classify_field = |field: FieldDescriptor| match field.kind() {
        Kind::Message(message) => FieldKind::Message(find_index(message.full_name())),
        Kind::Fixed32 | Kind::Float => FieldKind::FixedWidthList,
        _ if field.is_packed() => FieldKind::PackedList,
        _ if field.is_list() => FieldKind::Element,
        _ => FieldKind::Scalar,
    };
    let list_fields = |message: MessageDescriptor| {
        let last_number = message.fields().map(|field| field.number()).max();
        let fields = (0..=last_number.unwrap_or(0)).map(|number| message.get_field(number));
        Box::from_iter(fields.map(|field| field.map_or(FieldKind::Scalar, classify_field)))
    };
    let mut methods = HashMap::new();
    for service in pool.services() {
        methods.extend(service.methods().map(|method| {
            let path = format!("/{}/{}", service.full_name(), method.name());
            let index = find_index(method.input().full_name());
            (path, (method, index))
        }));
    }
    RequestDescriptors {
        methods,
        messages: pool.all_messages().map(list_fields).collect(),
        call_index: find_index("raftvec.v1.DataRequest"),
    }
});

/// Returns whether the gRPC method at `path` takes a stream of requests.
pub fn has_request_stream(path: &str) -> bool {
    (DESCRIPTORS.methods.get(path)).is_some_and(|(method, _)| method.is_client_streaming())
}

/// `body` is that of a call with one request. tonic decodes any further messages too, and allocates
/// the length in a message's header even if the body ends before it.
pub fn estimate_grpc_element_bytes(path: &str, mut body: &[u8]) -> Result<usize> {
    let Some(&(_, index)) = DESCRIPTORS.methods.get(path) else {
        return Ok(0);
    };
    let (mut framing, mut byte_count) = (MessageFraming::default(), 0);
    while let Some(length) = framing.find_next_length(&mut body) {
        let message = body.get(..length).ok_or_else(|| {
            Error::invalid_argument(format!(
                "the request has {} of its message's {length} bytes",
                body.len()
            ))
        })?;
        byte_count += estimate_message_bytes(index, message, 0);
    }
    Ok(byte_count)
}

/// `request` is an encoded `DataRequest`.
pub fn estimate_call_element_bytes(request: &[u8]) -> usize {
    estimate_message_bytes(DESCRIPTORS.call_index, request, 0)
}

/// Each nested message counts as an element. So do those before a malformed field, as a decoder
/// allocates for them.
fn estimate_message_bytes(index: usize, mut message: &[u8], depth: usize) -> usize {
    let (fields, mut byte_count) = (&DESCRIPTORS.messages[index], 0);
    while depth <= MAX_MESSAGE_DEPTH
        && let Some((number, value)) = take_delimited_field(&mut message)
    {
        byte_count += match fields.get(number as usize) {
            Some(&FieldKind::Message(index)) => {
                MEMORY_PER_ELEMENT_BYTES + estimate_message_bytes(index, value, depth + 1)
            }
            Some(FieldKind::FixedWidthList) => value.len(),
            Some(FieldKind::PackedList) => value.len() * MEMORY_PER_PACKED_BYTE,
            Some(FieldKind::Element) => MEMORY_PER_ELEMENT_BYTES,
            Some(FieldKind::Scalar) | None => 0,
        };
    }
    byte_count
}

/// Returns what each replica that evaluates `filter` allocates for its conditions, values and ids.
pub fn estimate_filter_bytes(filter: &Filter) -> usize {
    (filter.count_values() + filter.count_conditions()) * MEMORY_PER_FILTER_VALUE_BYTES
}

/// Returns what each leader allocates for the filter of `operation`, and to parse and log its edit.
pub fn estimate_planning_bytes(operation: &Operation) -> usize {
    let filter_bytes = Shard::find_write_filter(operation).map_or(0, estimate_filter_bytes);
    let Operation::EditPayload(PayloadEdit {
        change: Some(change),
        ..
    }) = operation
    else {
        return filter_bytes;
    };
    let max_key_count = match change {
        Change::Set(set) => memchr_iter(b':', &set.payload)
            .count()
            .min(set.payload.len() / MIN_JSON_KEY_BYTES),
        Change::DeleteKeys(list) => list.keys.len(),
        Change::Overwrite(_) => 0,
    };
    filter_bytes
        + max_key_count * MEMORY_PER_ELEMENT_BYTES
        + change.encoded_len() * MEMORY_PER_BODY_BYTE
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use raftvec_api::{Item, Upsert, WriteRequest};

    use super::*;

    const WRITE_PATH: &str = "/raftvec.v1.Data/Write";

    fn add_header(message: &[u8]) -> Vec<u8> {
        [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
    }

    fn count_write_elements(operation: Operation, suffix: &[u8]) -> usize {
        let request = WriteRequest {
            operation: Some(operation),
            ..WriteRequest::default()
        };
        let body = add_header(&[&request.encode_to_vec(), suffix].concat());
        estimate_grpc_element_bytes(WRITE_PATH, &body).unwrap() / MEMORY_PER_ELEMENT_BYTES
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
            116
        );
        assert_eq!(
            count_write_elements(Operation::Upsert(Upsert { items }), &[]),
            4
        );
    }

    #[test]
    fn later_messages_count_and_a_truncated_one_is_refused() {
        let request = WriteRequest {
            operation: Some(Operation::Upsert(Upsert::default())),
            ..WriteRequest::default()
        };
        let body = [add_header(&[]), add_header(&request.encode_to_vec())].concat();
        assert_eq!(
            estimate_grpc_element_bytes(WRITE_PATH, &body),
            Ok(MEMORY_PER_ELEMENT_BYTES)
        );
        assert!(estimate_grpc_element_bytes(WRITE_PATH, &body[..body.len() - 1]).is_err());
    }

    /// Admission charges only the size of these messages.
    #[test]
    fn streamed_backup_requests_contain_no_list() {
        fn has_list(message: &MessageDescriptor) -> bool {
            message.fields().any(|field| {
                field.is_list() || field.is_map() || field.kind().as_message().is_some_and(has_list)
            })
        }
        let mut paths = Vec::from_iter(DESCRIPTORS.methods.keys());
        paths.retain(|path| {
            has_request_stream(path) && has_list(&DESCRIPTORS.methods[*path].0.input())
        });
        assert_eq!(paths, ["/raftvec.v1.DataStream/Exchange"]);
    }
}

//! Finds the tenant of a request before it is parsed, so that parsing counts toward its share.
//!
//! The result only selects a queue and names a refusal. A request in an unusual encoding uses that of the empty tenant.

use axum::http::request::Parts;
use bytes::Bytes;
use memchr::memmem;
use prost::Message;
use prost::encoding::decode_varint;
use raftvec_api::{Error, REPLICA_REFUSALS};
use raftvec_auth::{Action, Caller};
use raftvec_qdrant::CallTarget;

use crate::grpc_framing::GRPC_FRAME_HEADER_BYTES;
use crate::scheduler::{Scheduler, TenantKey};

/// The tags of length-delimited protobuf fields 1 and 2.
const FIRST_FIELD_TAG: u8 = 0x0a;
const SECOND_FIELD_TAG: u8 = 0x12;
const TENANT_HEADER: &str = "x-raftvec-tenant";
const SHARD_KEY_FIELD: &[u8] = b"\"shard_key\"";

#[derive(Debug, Default, PartialEq)]
pub struct TenantHint<'a> {
    collection: &'a str,
    tenant: &'a str,
}

impl<'a> TenantHint<'a> {
    /// Reads an encoded `DataRequest`. Also returns whether it is a write.
    pub fn from_stream_call(request: &'a [u8]) -> (Self, bool) {
        let (write, _) = split_field(request, SECOND_FIELD_TAG);
        let (read, _) = split_field(request, FIRST_FIELD_TAG);
        let is_write = !write.is_empty();
        (
            Self::from_message(if is_write { write } else { read }),
            is_write,
        )
    }

    /// Reads the chunks of the body of a unary gRPC call.
    pub fn from_grpc_body(chunks: &'a [Bytes]) -> Self {
        let message = chunks
            .first()
            .and_then(|chunk| chunk.get(GRPC_FRAME_HEADER_BYTES..));
        Self::from_message(message.unwrap_or_default())
    }

    /// Reads the path, and the tenant header or else the `shard_key` at either end of the body.
    pub fn from_http_request(head: &'a Parts, chunks: &'a [Bytes]) -> Self {
        let mut segments = head
            .uri
            .path()
            .split('/')
            .skip_while(|&segment| segment != "collections");
        let header = head
            .headers
            .get(TENANT_HEADER)
            .map(|value| value.as_bytes());
        let mut outer_chunks = chunks.last().into_iter().chain(chunks.first());
        let tenant = header.or_else(|| outer_chunks.find_map(|chunk| find_shard_key(chunk)));
        Self {
            collection: segments.nth(1).unwrap_or_default(),
            tenant: decode_text(tenant.unwrap_or_default()),
        }
    }

    /// Reads the tenant header, or else takes the tenant of `target`.
    pub fn from_qdrant_call(head: &'a Parts, target: &'a CallTarget) -> Self {
        let header = head.headers.get(TENANT_HEADER);
        Self {
            collection: &target.collection,
            tenant: header.map_or(&target.tenant, |value| decode_text(value.as_bytes())),
        }
    }

    /// A caller cannot use the share of a tenant that its API key does not cover.
    pub fn hash_for_caller(&self, caller: &Caller, scheduler: &Scheduler) -> TenantKey {
        if caller.check_action(Action::Read(self.tenant)).is_ok() {
            return scheduler.hash_tenant(self.collection, self.tenant);
        }
        let own_tenant = caller.get_only_tenant().ok().flatten().unwrap_or_default();
        scheduler.hash_tenant(self.collection, &own_tenant)
    }

    /// Counts a call that is refused before it is parsed. It names only a tenant that the key covers.
    pub fn record_refusal(&self, error: &Error, caller: &Caller) {
        let is_covered = caller.check_action(Action::Read(self.tenant)).is_ok();
        let tenant = if is_covered { self.tenant } else { "" };
        REPLICA_REFUSALS.record_error(error, self.collection, tenant);
    }

    /// Reads the start of a `ReadRequest` or `WriteRequest`, whose first field is its `Target`.
    fn from_message(message: &'a [u8]) -> Self {
        let (target, _) = split_field(message, FIRST_FIELD_TAG);
        let (collection, rest) = split_field(target, FIRST_FIELD_TAG);
        let (tenant, _) = split_field(rest, SECOND_FIELD_TAG);
        Self {
            collection: decode_text(collection),
            tenant: decode_text(tenant),
        }
    }
}

/// The one field of a `ReadRequest` that admission needs. Decoding skips the others.
#[derive(Message)]
struct RankedRequest {
    #[prost(uint32, tag = 17)]
    admission_rank: u32,
}

/// Returns the `admission_rank` in an encoded `DataRequest`, or 0.
pub fn read_admission_rank(request: &[u8]) -> u32 {
    let (read, _) = split_field(request, FIRST_FIELD_TAG);
    RankedRequest::decode(read).map_or(0, |request| request.admission_rank)
}

fn decode_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap_or_default()
}

/// Returns the value of the field at the start of `message`, which is empty unless the field is
/// complete and has `tag`, and the bytes after that value.
fn split_field(message: &[u8], tag: u8) -> (&[u8], &[u8]) {
    let split_value = |mut rest| {
        let length = decode_varint(&mut rest).ok()?;
        <[u8]>::split_at_checked(rest, length.try_into().ok()?)
    };
    let field = message.strip_prefix(&[tag]).and_then(split_value);
    field.unwrap_or((&[], message))
}

/// Returns the text of a string without escapes, or of a number.
fn find_shard_key(text: &[u8]) -> Option<&[u8]> {
    let rest = &text[memmem::rfind(text, SHARD_KEY_FIELD)? + SHARD_KEY_FIELD.len()..];
    let value = rest
        .trim_ascii_start()
        .strip_prefix(b":")?
        .trim_ascii_start();
    match value.strip_prefix(b"\"") {
        Some(string) => string.split(|&byte| byte == b'"').next(),
        None => value.split(|byte| !byte.is_ascii_digit()).next(),
    }
}

#[cfg(test)]
mod tests {
    use axum::http::Request;
    use prost::Message;
    use raftvec_api::{DataRequest, ReadRequest, Target, WriteRequest, data_request};

    use super::*;

    fn create_hint(tenant: &str) -> TenantHint<'_> {
        TenantHint {
            collection: "docs",
            tenant,
        }
    }

    #[test]
    fn protobuf_requests_name_their_tenant_and_truncated_ones_the_empty_tenant() {
        let target = Some(Target {
            collection: "docs".into(),
            tenant: "acme".into(),
            route: None,
        });
        let read = ReadRequest {
            target: target.clone(),
            ..ReadRequest::default()
        };
        let body = [vec![0; GRPC_FRAME_HEADER_BYTES], read.encode_to_vec()].concat();
        assert_eq!(
            TenantHint::from_grpc_body(&[body.into()]),
            create_hint("acme")
        );
        let write = WriteRequest {
            target,
            ..WriteRequest::default()
        };
        for (kind, is_write) in [
            (data_request::Kind::Read(read.into()), false),
            (data_request::Kind::Write(write.into()), true),
        ] {
            let call = DataRequest { kind: Some(kind) }.encode_to_vec();
            assert_eq!(
                TenantHint::from_stream_call(&call),
                (create_hint("acme"), is_write)
            );
            for length in 0..call.len() {
                assert_eq!(TenantHint::from_stream_call(&call[..length]).0.tenant, "");
            }
        }
    }

    #[test]
    fn http_requests_name_their_tenant_in_the_header_or_the_body() {
        for (header, chunks, expected_tenant) in [
            (None, [r#"{"shard_key" : "acme","#, "}"], "acme"),
            (None, ["{", r#""shard_key":42}"#], "42"),
            (None, ["{", r#""shard_key""#], ""),
            (Some("other"), ["{", "}"], "other"),
        ] {
            let mut request = Request::put("/collections/docs/points");
            if let Some(header) = header {
                request = request.header("x-raftvec-tenant", header);
            }
            let (head, ()) = request.body(()).unwrap().into_parts();
            let chunks = chunks.map(Bytes::from);
            assert_eq!(
                TenantHint::from_http_request(&head, &chunks),
                create_hint(expected_tenant)
            );
        }
    }
}

//! Removes the compression of a request's body, and the frame header of a call of Qdrant's gRPC API.

use std::io::Read;

use axum::http::header::CONTENT_ENCODING;
use axum::http::request::Parts;
use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{Error, Result};
use raftvec_qdrant::is_qdrant_path;
use raftvec_resources::Reservation;

use crate::grpc_framing::GRPC_FRAME_HEADER_BYTES;
use crate::memory::request_class::RequestClass;
use crate::memory::request_size::MEMORY_PER_BODY_BYTE;

/// The output of one step, whose memory is reserved before it runs.
const MIN_STEP_BYTES: usize = 16 << 10;

/// Returns whether the body that starts with `first_chunk` is compressed.
pub fn is_compressed(head: &Parts, first_chunk: &[u8]) -> Result<bool> {
    let name = match is_qdrant_path(head.uri.path()) {
        true if first_chunk.first().is_none_or(|&flag| flag == 0) => return Ok(false),
        true => "grpc-encoding",
        false => CONTENT_ENCODING.as_str(),
    };
    let encodings = Vec::from_iter(head.headers.get_all(name));
    match encodings[..] {
        [] if name == CONTENT_ENCODING => Ok(false),
        [value] if value.as_bytes().eq_ignore_ascii_case(b"gzip") => Ok(true),
        [value] if name == CONTENT_ENCODING && value == "identity" => Ok(false),
        _ => Err(Error::invalid_argument(format!(
            "header {name} is {encodings:?}; only gzip is supported"
        ))),
    }
}

/// Returns the JSON or the message in `body`. If that is compressed, `reservation` grows with the
/// output as admission's does with an uncompressed body.
pub fn decode_body(
    head: &Parts,
    mut body: Bytes,
    reservation: &mut Reservation<'static>,
) -> Result<Bytes> {
    let is_compressed = is_compressed(head, &body)?;
    if is_qdrant_path(head.uri.path()) {
        body = match body.split_first_chunk::<GRPC_FRAME_HEADER_BYTES>() {
            Some((&[_, ref length @ ..], message))
                if u32::from_be_bytes(*length) as usize == message.len() =>
            {
                body.slice_ref(message)
            }
            _ => {
                return Err(Error::invalid_argument(
                    "the request is not one complete message",
                ));
            }
        };
    }
    // Some clients declare an encoding in every request, also in one without a body.
    if !is_compressed || body.is_empty() {
        return Ok(body);
    }
    let (mut decoder, mut output) = (MultiGzDecoder::new(&body[..]), Vec::new());
    loop {
        let step_bytes = MIN_STEP_BYTES.max(output.len() / 4);
        RequestClass::from_head(head).extend_reservation(
            reservation,
            (output.len() + step_bytes) * MEMORY_PER_BODY_BYTE,
        )?;
        output.reserve_exact(step_bytes);
        let byte_count = (decoder
            .by_ref()
            .take(step_bytes as u64)
            .read_to_end(&mut output))
        .map_err(|error| {
            Error::invalid_argument(format!("request body is not valid gzip: {error}"))
        })?;
        if output.len() > MAX_MESSAGE_BYTES {
            return Err(Error::invalid_argument(format!(
                "request body has more than {MAX_MESSAGE_BYTES} bytes after decompression"
            )));
        }
        if byte_count < step_bytes {
            return Ok(output.into());
        }
    }
}

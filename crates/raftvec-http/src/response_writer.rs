//! Collects a response body in chunks, each charged to the memory budget until it is sent.

use std::convert::Infallible;
use std::io::{self, Write};

use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream;
use http_body::Frame;
use http_body_util::StreamBody;
use prost::encoding::{WireType, encode_key, encode_varint};
use raftvec_resources::{Reservation, attach_guard, get_memory_budget};

/// Ten hits without payloads fit.
const INITIAL_CAPACITY_BYTES: usize = 1 << 10;
/// The result of every write fits.
const FIRST_CHUNK_BYTES: usize = 256 << 10;
const CHUNK_BYTES: usize = 1 << 20;

/// Writes beyond [`FIRST_CHUNK_BYTES`] fail with [`io::ErrorKind::OutOfMemory`] past the budget.
#[derive(Default)]
pub struct ResponseWriter {
    full_chunks: Vec<Bytes>,
    chunk: Vec<u8>,
    /// That of `chunk`. The first chunk grows on demand, and gets one only when it is complete.
    reservation: Option<Reservation<'static>>,
}

impl ResponseWriter {
    pub fn new() -> Self {
        Self {
            chunk: Vec::with_capacity(INITIAL_CAPACITY_BYTES),
            ..Self::default()
        }
    }

    /// Charges even a small body, which only a request without effects may do.
    pub fn reserve_chunk(&mut self) -> io::Result<()> {
        if self.reservation.is_none() {
            self.reservation = Some(reserve_bytes(self.chunk.capacity())?);
        }
        Ok(())
    }

    /// Writes the length-delimited protobuf field `number`.
    pub fn write_field(&mut self, number: u32, value: &[u8]) -> io::Result<()> {
        self.write_all(&encode_field_header(number, value.len()))?;
        self.write_all(value)
    }

    /// Like [`Self::write_field`], for the message that `write` writes.
    pub fn write_message(
        &mut self,
        number: u32,
        write: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        self.write_with_header(|length| encode_field_header(number, length), write)
    }

    /// Writes the message that `write` writes, after the header of an uncompressed gRPC message.
    pub fn write_grpc_frame(
        &mut self,
        write: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        self.write_with_header(
            |length| [&[0][..], &(length as u32).to_be_bytes()].concat(),
            write,
        )
    }

    fn write_with_header(
        &mut self,
        encode_header: impl FnOnce(usize) -> Vec<u8>,
        write: impl FnOnce(&mut Self) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut contents = Self::default();
        write(&mut contents)?;
        let chunks = contents.into_chunks();
        self.write_all(&encode_header(chunks.iter().map(Bytes::len).sum()))?;
        (chunks.into_iter()).try_for_each(|chunk| self.write_all(&chunk))
    }

    /// Returns the response of a successful gRPC call.
    pub fn into_grpc_response(self) -> Response {
        let status = (
            HeaderName::from_static("grpc-status"),
            HeaderValue::from_static("0"),
        );
        let frames = (self.into_chunks().into_iter().map(Frame::data))
            .chain([Frame::trailers(HeaderMap::from_iter([status]))]);
        let body = StreamBody::new(stream::iter(frames.map(Ok::<_, Infallible>)));
        (
            [(header::CONTENT_TYPE, "application/grpc")],
            Body::new(body),
        )
            .into_response()
    }

    fn into_chunks(mut self) -> Vec<Bytes> {
        let last_chunk = self.take_chunk();
        self.full_chunks.push(last_chunk);
        self.full_chunks
    }

    #[cold]
    fn write_across_chunks(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (first_part, rest) = bytes.split_at(self.get_remaining_bytes());
        self.chunk.extend_from_slice(first_part);
        self.reserve_chunk()?;
        for part in rest.chunks(CHUNK_BYTES) {
            let full_chunk = self.take_chunk();
            self.full_chunks.push(full_chunk);
            self.reservation = Some(reserve_bytes(CHUNK_BYTES)?);
            self.chunk.reserve_exact(CHUNK_BYTES);
            self.chunk.extend_from_slice(part);
        }
        Ok(())
    }

    #[inline]
    fn get_remaining_bytes(&self) -> usize {
        match self.full_chunks.is_empty() {
            true => FIRST_CHUNK_BYTES - self.chunk.len(),
            false => CHUNK_BYTES - self.chunk.len(),
        }
    }

    fn take_chunk(&mut self) -> Bytes {
        attach_guard(
            std::mem::take(&mut self.chunk).into(),
            self.reservation.take(),
        )
    }
}

fn encode_field_header(number: u32, length: usize) -> Vec<u8> {
    let mut header = Vec::new();
    encode_key(number, WireType::LengthDelimited, &mut header);
    encode_varint(length as u64, &mut header);
    header
}

pub fn reserve_bytes(byte_count: usize) -> io::Result<Reservation<'static>> {
    let reservation = get_memory_budget().reserve_response(byte_count as u64);
    reservation.map_err(|refusal| io::Error::new(io::ErrorKind::OutOfMemory, refusal.to_string()))
}

impl Write for ResponseWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > self.get_remaining_bytes() {
            return self.write_across_chunks(bytes);
        }
        self.chunk.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl IntoResponse for ResponseWriter {
    fn into_response(mut self) -> Response {
        if self.full_chunks.is_empty() {
            return Body::from(self.take_chunk()).into_response();
        }
        let chunks = self.into_chunks();
        let byte_count: usize = chunks.iter().map(Bytes::len).sum();
        let body = Body::from_stream(stream::iter(chunks.into_iter().map(Ok::<_, Infallible>)));
        ([(header::CONTENT_LENGTH, byte_count)], body).into_response()
    }
}

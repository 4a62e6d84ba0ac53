//! The encoding of frames: call id (u64), kind (u8), body length (u32), body. Integers are
//! little-endian.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::task::Poll;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter, ReadHalf,
};
use tokio::sync::mpsc;
use tokio::task::yield_now;

use super::handshake::PeerStream;
use crate::{MAX_MESSAGE_BYTES, Service, TransportError};

const HEADER_BYTES: usize = size_of::<u64>() + size_of::<u8>() + size_of::<u32>();
/// Smaller frames share system calls. A larger body bypasses the buffers, and so is not copied.
const BUFFER_BYTES: usize = 16 << 10;
/// Senders wait while this many frames are queued for one socket.
pub(super) const MAX_QUEUED_FRAME_COUNT: usize = 64;

/// The receiving half of a connection.
pub(super) type FrameReader = BufReader<ReadHalf<PeerStream>>;

#[derive(Clone, Copy, Debug)]
pub(super) enum FrameKind {
    /// The body is the handler's response.
    Response,
    /// The body is the handler's error message.
    Rejection,
    /// The caller has stopped waiting. There is no body.
    Cancellation,
    /// The body is a request for this service.
    Request(Service),
}

impl FrameKind {
    const FIRST_REQUEST_NUMBER: u8 = 3;

    fn encode(self) -> u8 {
        match self {
            Self::Response => 0,
            Self::Rejection => 1,
            Self::Cancellation => 2,
            Self::Request(service) => Self::FIRST_REQUEST_NUMBER + service as u8,
        }
    }

    fn decode(number: u8) -> io::Result<Self> {
        match number {
            0 => Ok(Self::Response),
            1 => Ok(Self::Rejection),
            2 => Ok(Self::Cancellation),
            _ => Service::ALL
                .get(usize::from(number - Self::FIRST_REQUEST_NUMBER))
                .map(|&service| Self::Request(service))
                .ok_or_else(|| io::Error::other(format!("frame kind={number} is not defined"))),
        }
    }

    /// Returns the error for a frame that only the other end of a connection may receive.
    pub fn to_direction_error(self) -> io::Error {
        io::Error::other(format!("frame kind={self:?} is invalid in this direction"))
    }
}

pub(super) struct Frame {
    /// Unique among the calls of one connection.
    pub call_id: u64,
    pub kind: FrameKind,
    /// It has passed [`check_body_length`].
    pub body: Bytes,
}

impl Frame {
    /// The end of the stream is an error. This is not cancel-safe.
    pub async fn read_from(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        reader.read_exact(&mut header).await?;
        let mut fields = header.as_slice();
        let call_id = fields.get_u64_le();
        let kind = FrameKind::decode(fields.get_u8())?;
        let length = fields.get_u32_le() as usize;
        check_body_length(length).map_err(io::Error::other)?;
        let mut body = BytesMut::with_capacity(length).limit(length);
        while body.has_remaining_mut() {
            if reader.read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(Self {
            call_id,
            kind,
            body: body.into_inner().freeze(),
        })
    }

    async fn write_to(self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut header = [0; HEADER_BYTES];
        let mut fields = header.as_mut_slice();
        fields.put_u64_le(self.call_id);
        fields.put_u8(self.kind.encode());
        fields.put_u32_le(self.body.len() as u32);
        let mut bytes = Buf::chain(header.as_slice(), self.body);
        writer.write_all_buf(&mut bytes).await
    }
}

/// Senders check this too, so that an oversized message fails its call and not the connection.
pub(super) fn check_body_length(length: usize) -> Result<(), TransportError> {
    if length > MAX_MESSAGE_BYTES {
        return Err(TransportError::Rejected(format!(
            "peer message length={length} exceeds the maximum of {MAX_MESSAGE_BYTES} bytes"
        )));
    }
    Ok(())
}

/// Frames that the reading half of a connection passes to the writing half. That needs no wake-up,
/// because [`exchange_frames`] polls the writing half next.
pub(super) type LocalFrames = Mutex<VecDeque<Frame>>;

/// Writes the frames of `local_frames` and `outgoing` while `read_frames` runs, until either ends.
pub(super) async fn exchange_frames<F: Future<Output = io::Result<()>>>(
    stream: PeerStream,
    outgoing: &mut mpsc::Receiver<Frame>,
    local_frames: &LocalFrames,
    read_frames: impl FnOnce(FrameReader) -> F,
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let write_frames = async {
        let mut writer = BufWriter::with_capacity(BUFFER_BYTES, writer);
        while let Some(frame) = poll_fn(|context| match local_frames.lock().pop_front() {
            Some(frame) => Poll::Ready(Some(frame)),
            None => outgoing.poll_recv(context),
        })
        .await
        {
            let is_request = matches!(frame.kind, FrameKind::Request(Service::Raft));
            frame.write_to(&mut writer).await?;
            // tokio runs a woken task next. The callers that are already runnable go first, so that the
            // requests of many groups share a write.
            if is_request && outgoing.is_empty() {
                yield_now().await;
            }
            if outgoing.is_empty() && local_frames.lock().is_empty() {
                writer.flush().await?;
            }
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = read_frames(BufReader::with_capacity(BUFFER_BYTES, reader)) => result,
        result = write_frames => result,
    }
}

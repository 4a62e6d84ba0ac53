//! Charges the messages of a gRPC request stream, whose end admission cannot wait for.

use std::time::Duration;

use axum::body::Body;
use futures::StreamExt;
use raftvec_api::{Error, Result};
use raftvec_resources::Reservation;
use tokio::time::{sleep, timeout};
use tonic::{Status, Streaming};

use crate::grpc_framing::MessageFraming;
use crate::memory::request_class::RequestClass;
use crate::memory::request_size::MEMORY_PER_BODY_BYTE;
use crate::memory::{reserve_request, reserve_response};

/// The state of an open call, and tonic's initial buffers.
const STREAM_OVERHEAD_BYTES: usize = 32 << 10;
/// The HTTP/2 window of the requests, and the blocks and encoded chunks of a file in progress.
const FILE_STREAM_BYTES: usize = 12 << 20;
/// [`FILE_STREAM_BYTES`] covers a chunk of one block, so a copy that has started is not refused.
const PREPAID_MESSAGE_BYTES: usize = raftvec_snapshot::BLOCK_BYTES + (1 << 10);
/// Covers a caller whose other files fill a slow link, or the node's memory.
const STREAM_TIMEOUT: Duration = Duration::from_mins(5);
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns a body that fails with `OVERLOADED` at the header of a message that does not fit. The
/// reservation never shrinks, because tonic's buffer does not.
pub fn charge_request_stream(body: Body) -> Result<Body> {
    let mut reservation = reserve_request(STREAM_OVERHEAD_BYTES)?;
    let (mut framing, mut is_first) = (MessageFraming::default(), true);
    let chunks = body.into_data_stream().map(move |chunk| {
        let chunk = chunk.map_err(|error| Status::from_error(error.into_inner()))?;
        let mut rest = &chunk[..];
        while let Some(length) = framing.find_next_length(&mut rest) {
            if std::mem::take(&mut is_first) || length > PREPAID_MESSAGE_BYTES {
                let byte_count = STREAM_OVERHEAD_BYTES + length * MEMORY_PER_BODY_BYTE;
                RequestClass::Read.extend_reservation(&mut reservation, byte_count)?;
            }
        }
        Ok::<_, Status>(chunk)
    });
    Ok(Body::from_stream(chunks))
}

/// Receives the next message, so that a caller that sends none loses its reservations.
pub async fn receive_message<T>(requests: &mut Streaming<T>) -> tonic::Result<Option<T>> {
    let result = timeout(STREAM_TIMEOUT, requests.message()).await;
    result.map_err(|_| Error::unavailable(format!("no request arrived for {STREAM_TIMEOUT:?}")))?
}

/// Reserves the buffers for the copy of one file. It waits for memory, because `raftvec backup` and
/// `raftvec restore` do not repeat a copy. A caller that sends chunks before the response's headers
/// is refused instead, because those chunks would accumulate.
pub async fn reserve_file_stream<T>(
    requests: &mut Streaming<T>,
) -> tonic::Result<Reservation<'static>> {
    tokio::select! {
        biased;
        reservation = wait_for_memory(FILE_STREAM_BYTES) => Ok(reservation),
        _ = receive_message(requests) => Err(Error::overloaded(format!(
            "the node lacks the {FILE_STREAM_BYTES} bytes of memory for the copy of a file"
        )).into()),
    }
}

/// Reserves the buffers of a transfer as soon as they fit.
pub async fn wait_for_memory(byte_count: usize) -> Reservation<'static> {
    loop {
        match reserve_response(byte_count) {
            Ok(reservation) => return reservation,
            Err(_) => sleep(RESERVATION_POLL_INTERVAL).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::stream;
    use prost::Message;
    use raftvec_api::{ErrorCode, FileChunk};
    use tonic::codec::{DecodeBuf, Decoder};

    use super::*;

    struct ChunkDecoder;

    impl Decoder for ChunkDecoder {
        type Item = FileChunk;
        type Error = Status;

        fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> tonic::Result<Option<FileChunk>> {
            Ok(FileChunk::decode(buffer).ok())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn incomplete_message_times_out() {
        let header = Ok::<_, Status>(Bytes::from_static(&[0, 0, 0, 0, 1]));
        let body = Body::from_stream(stream::iter([header]).chain(stream::pending()));
        let mut requests = Streaming::new_request(ChunkDecoder, body, None, None);
        let status = receive_message(&mut requests).await.unwrap_err();
        assert_eq!(Error::from(status).code(), ErrorCode::Unavailable);
    }
}

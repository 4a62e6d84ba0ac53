//! A `ReadFile` or `WriteFile` call, whose chunks a congestion window admits.

use anyhow::Result;
use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use raftvec_api::{Error, FileChunk};
use raftvec_transfer::UploadPacer;
use tonic::{Response, Streaming};

use crate::file_stream::MAX_CHUNK_BYTES;

/// The window bounds the channels, because each request holds a reservation until its response.
pub(crate) struct PacedCall {
    requests: UnboundedSender<FileChunk>,
    responses: Streaming<FileChunk>,
}

impl PacedCall {
    pub async fn open(
        header: FileChunk,
        call: impl AsyncFnOnce(
            UnboundedReceiver<FileChunk>,
        ) -> tonic::Result<Response<Streaming<FileChunk>>>,
    ) -> Result<Self> {
        let (requests, receiver) = unbounded();
        requests.unbounded_send(header)?;
        let responses = call(receiver).await.map_err(Error::from)?.into_inner();
        Ok(Self {
            requests,
            responses,
        })
    }

    /// Covers `remaining_bytes` with requests whose sizes `pacer` chooses, and returns when the
    /// node ends the call.
    pub async fn exchange_chunks(
        self,
        pacer: &UploadPacer,
        mut remaining_bytes: u64,
        mut build_request: impl AsyncFnMut(usize) -> Result<FileChunk>,
        mut handle_response: impl AsyncFnMut(FileChunk) -> Result<()>,
    ) -> Result<()> {
        let Self {
            requests,
            mut responses,
        } = self;
        let (reservation_sender, mut reservations) = unbounded();
        let send_requests = async move {
            while remaining_bytes > 0 {
                let max_bytes = remaining_bytes.min(MAX_CHUNK_BYTES as u64) as usize;
                let reservation = pacer.reserve_bytes(1..=max_bytes).await;
                let byte_count = reservation.byte_count();
                remaining_bytes -= byte_count as u64;
                // These fail only after the call has ended, and the responses then give the reason.
                _ = reservation_sender.unbounded_send(reservation);
                _ = requests.unbounded_send(build_request(byte_count).await?);
            }
            anyhow::Ok(())
        };
        let receive_responses = async {
            while let Some(response) = responses.message().await.map_err(Error::from)? {
                drop(reservations.next().await);
                handle_response(response).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            Err(error) = send_requests => Err(error),
            result = receive_responses => result,
        }
    }
}

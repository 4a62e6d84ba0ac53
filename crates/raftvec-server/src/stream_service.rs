//! The gRPC `DataStream` service. It does its own admission, since a stream's body has no end.

use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use prost::Message;
use raftvec_api::data_stream_server::{DataStream, DataStreamServer};
use raftvec_api::{
    CallBatch, DataRequest, DataResponse, Error, Result, data_request, data_response,
};
use raftvec_auth::Caller;
use raftvec_multiplex::{CallPool, MAX_CALL_BATCH_BYTES, ReplyStream, serve_calls};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, Streaming};

use crate::data_service::DataService;
use crate::get_core_count;
use crate::read_pool::Arrival;
use crate::system_overhead::OverheadMeter;

/// Streams that one port holds at a time.
const MAX_STREAM_COUNT: usize = 8_192;
/// Memory for the calls in progress on all streams of one port.
const CALL_BUDGET_BYTES: usize = 256 << 20;
/// Approximate memory of a call in progress, besides its request.
const CALL_OVERHEAD_BYTES: usize = 4 << 10;

pub struct StreamService {
    data_service: DataService,
    stop: CancellationToken,
    call_pool: Arc<CallPool>,
    stream_permits: Arc<Semaphore>,
    byte_permits: Arc<Semaphore>,
}

/// Creates the service for one port. Its streams end after `stop` is cancelled.
pub fn create_stream_service(
    data_service: DataService,
    stop: CancellationToken,
) -> DataStreamServer<StreamService> {
    let mut overhead_meter = OverheadMeter::default();
    DataStreamServer::new(StreamService {
        data_service,
        stop,
        call_pool: CallPool::new(get_core_count(), move || overhead_meter.measure_share()),
        stream_permits: Arc::new(Semaphore::new(MAX_STREAM_COUNT)),
        byte_permits: Arc::new(Semaphore::new(CALL_BUDGET_BYTES)),
    })
    .max_decoding_message_size(MAX_CALL_BATCH_BYTES)
}

#[async_trait]
impl DataStream for StreamService {
    type ExchangeStream = ReplyStream;

    async fn exchange(
        &self,
        request: Request<Streaming<CallBatch>>,
    ) -> Result<Response<ReplyStream>, Status> {
        let stream_permit = self.stream_permits.clone().try_acquire_owned();
        let handler = Arc::new(CallHandler {
            caller: Caller::from_extensions(request.extensions())?,
            data_service: self.data_service.clone(),
            byte_permits: self.byte_permits.clone(),
            _stream_permit: stream_permit.map_err(|_| {
                Error::overloaded(format!("the node has {MAX_STREAM_COUNT} open streams"))
            })?,
        });
        let handle_call =
            move |request, arrival_time| handler.clone().answer_call(request, arrival_time);
        Ok(Response::new(serve_calls(
            request.into_inner(),
            self.stop.child_token(),
            self.call_pool.clone(),
            handle_call,
        )))
    }
}

/// Answers the calls of one stream.
struct CallHandler {
    caller: Caller,
    data_service: DataService,
    byte_permits: Arc<Semaphore>,
    _stream_permit: OwnedSemaphorePermit,
}

impl CallHandler {
    async fn answer_call(self: Arc<Self>, request: Bytes, arrival_time: Instant) -> Bytes {
        let kind = self
            .run_call(request, arrival_time)
            .await
            .unwrap_or_else(data_response::Kind::Error);
        DataResponse { kind: Some(kind) }.encode_to_vec().into()
    }

    async fn run_call(&self, request: Bytes, arrival_time: Instant) -> Result<data_response::Kind> {
        let byte_count = (request.len() + CALL_OVERHEAD_BYTES) as u32;
        let _permit = self
            .byte_permits
            .try_acquire_many(byte_count)
            .map_err(|_| {
                Error::overloaded(format!(
                    "the node has {CALL_BUDGET_BYTES} bytes of calls in progress"
                ))
            })?;
        let Self {
            caller,
            data_service,
            ..
        } = self;
        Ok(match decode_request(request)? {
            data_request::Kind::Read(request) => {
                let arrival = Arrival::from_call_pool(arrival_time);
                data_response::Kind::Read(data_service.handle_read(caller, request, arrival).await?)
            }
            data_request::Kind::Write(request) => {
                // Boxed, so that the future of each read is small.
                let write = Box::pin(data_service.handle_write(caller, *request));
                data_response::Kind::Write(write.await?)
            }
        })
    }
}

fn decode_request(bytes: Bytes) -> Result<data_request::Kind> {
    DataRequest::decode(bytes)
        .map_err(|error| Error::invalid_argument(format!("request is malformed: {error}")))?
        .kind
        .ok_or_else(|| Error::invalid_argument("request has neither read nor write"))
}

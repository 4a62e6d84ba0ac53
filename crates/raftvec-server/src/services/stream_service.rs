//! The gRPC `DataStream` service. It does its own admission, since a stream's body has no end.

use std::future::ready;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use axum::Router;
use axum::middleware::{Next, from_fn};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use raftvec_api::data_stream_server::{DataStream, DataStreamServer};
use raftvec_api::{
    CallBatch, DataRequest, Error, Result, catch_future_panic, data_request, data_response,
};
use raftvec_auth::Caller;
use raftvec_multiplex::{
    BatchAdvisor, MAX_CALL_BATCH_BYTES, ReceivedCall, ReplyStream, serve_calls,
};
use raftvec_resources::{Reservation, attach_guard, get_memory_budget};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use crate::ingress::connection_backlog::{BacklogCharge, ConnectionBacklog};
use crate::ingress::grpc_server::WindowRefusal;
use crate::ingress::tenant_hint::{TenantHint, read_admission_rank};
use crate::memory::request_class::RequestClass;
use crate::memory::request_size::estimate_call_element_bytes;
use crate::memory::{create_overload_error, reserve_response};
use crate::scheduler::{Flow, Job, Scheduler, Work};
use crate::services::data_service::DataService;

/// Streams that one port holds at a time.
const MAX_STREAM_COUNT: usize = 8_192;
/// tonic's buffers for a message in each direction, which never shrink.
const STREAM_BUFFER_BYTES: u64 = 2 * MAX_CALL_BATCH_BYTES as u64;
/// Approximate memory of a call in progress, besides its request.
const CALL_OVERHEAD_BYTES: usize = 4 << 10;
/// A refusal or the response to a write, with its entry in the outbox.
const REPLY_OVERHEAD_BYTES: usize = 512;

pub struct StreamService {
    data_service: DataService,
    stop: CancellationToken,
    scheduler: Arc<Scheduler>,
    batch_advisor: Arc<BatchAdvisor>,
    stream_permits: Arc<Semaphore>,
}

/// Creates the routes for one port. Their streams end after `stop` is cancelled.
pub fn build_stream_routes(
    data_service: DataService,
    scheduler: Arc<Scheduler>,
    stop: CancellationToken,
) -> Router {
    let server = DataStreamServer::new(StreamService {
        data_service,
        stop,
        scheduler,
        batch_advisor: BatchAdvisor::for_current_runtime(),
        stream_permits: Arc::new(Semaphore::new(MAX_STREAM_COUNT)),
    });
    let routes = Routes::new(server.max_decoding_message_size(MAX_CALL_BATCH_BYTES));
    routes
        .into_axum_router()
        .layer(from_fn(charge_unsent_batches))
}

/// The HTTP/2 library buffers several encoded batches for a client that does not read.
async fn charge_unsent_batches(
    request: axum::extract::Request,
    next: Next,
) -> axum::response::Response {
    let backlog = ConnectionBacklog::from_extensions(request.extensions());
    (next.run(request).await).map(|body| backlog.charge_body(body, ()))
}

#[async_trait]
impl DataStream for StreamService {
    type ExchangeStream = ReplyStream;

    async fn exchange(
        &self,
        request: Request<Streaming<CallBatch>>,
    ) -> Result<Response<ReplyStream>, Status> {
        let stream_permit = self.stream_permits.clone().try_acquire_owned();
        let backlog = ConnectionBacklog::from_extensions(request.extensions());
        let WindowRefusal(refusal) = request.extensions().get().cloned().unwrap_or_default();
        let handler = Arc::new(CallHandler {
            backlog: backlog.clone(),
            caller: Caller::from_extensions(request.extensions())?,
            data_service: self.data_service.clone(),
            scheduler: self.scheduler.clone(),
            _stream_permit: stream_permit.map_err(|_| {
                Error::overloaded(format!("the node has {MAX_STREAM_COUNT} open streams"))
            })?,
            _buffer_reservation: get_memory_budget()
                .reserve_stream(STREAM_BUFFER_BYTES)
                .map_err(create_overload_error)?,
        });
        // The end of `batches` tells the client that its later calls have not started.
        let batches = (request.into_inner().take_until(refusal.cancelled_owned()))
            .try_take_while(move |batch| ready(Ok(has_memory_for_replies(&backlog, batch))));
        Ok(Response::new(serve_calls(
            batches,
            self.stop.child_token(),
            self.batch_advisor.clone(),
            move |calls| handler.schedule_calls(calls),
        )))
    }
}

fn has_memory_for_replies(backlog: &ConnectionBacklog, batch: &CallBatch) -> bool {
    let byte_count = batch.calls.len() * REPLY_OVERHEAD_BYTES;
    byte_count == 0 || backlog.reserve_bytes(byte_count).is_ok()
}

/// Answers the calls of one stream.
struct CallHandler {
    backlog: ConnectionBacklog,
    caller: Caller,
    data_service: DataService,
    scheduler: Arc<Scheduler>,
    _stream_permit: OwnedSemaphorePermit,
    _buffer_reservation: Reservation<'static>,
}

impl CallHandler {
    /// Each call waits undecoded, so that all its work counts toward its tenant's share.
    fn schedule_calls(self: &Arc<Self>, calls: Vec<ReceivedCall>) {
        let arrival_time = Instant::now();
        let jobs = calls.into_iter().filter_map(|call| {
            let (hint, is_write) = TenantHint::from_stream_call(&call.request);
            let (class, work) = match is_write {
                true => (RequestClass::Write, Work::SmallWrite),
                false => (RequestClass::Read, Work::CheapRead),
            };
            let flow = Flow::new(hint.hash_for_caller(&self.caller, &self.scheduler), work);
            match class.reserve_memory(call.request.len() + CALL_OVERHEAD_BYTES) {
                Ok(reservation) => {
                    Some(
                        self.clone()
                            .create_job(call, class, flow, reservation, arrival_time),
                    )
                }
                Err(error) => {
                    self.record_refusal(&call.request, &error);
                    let charge = self.backlog.charge_bytes(REPLY_OVERHEAD_BYTES);
                    call.answer(|_| ready(self.encode_response(Err(error), charge)));
                    None
                }
            }
        });
        self.scheduler.submit_inline_jobs(Vec::from_iter(jobs));
    }

    fn create_job(
        self: Arc<Self>,
        call: ReceivedCall,
        class: RequestClass,
        flow: Flow,
        reservation: impl Send + 'static,
        arrival_time: Instant,
    ) -> Job {
        let admission_rank = read_admission_rank(&call.request);
        let charge = self.backlog.charge_bytes(REPLY_OVERHEAD_BYTES);
        Job::new(flow, move |admission| {
            call.answer(|request| async move {
                let _reservation = reservation;
                let result = match admission {
                    Ok(()) => catch_future_panic(self.run_call(request, class, arrival_time)).await,
                    Err(error) => {
                        self.record_refusal(&request, &error);
                        Err(error)
                    }
                };
                self.encode_response(result, charge)
            })
        })
        .with_admission_rank(admission_rank)
    }

    fn record_refusal(&self, request: &[u8], error: &Error) {
        let (hint, _) = TenantHint::from_stream_call(request);
        hint.record_refusal(error, &self.caller);
    }

    async fn run_call(
        &self,
        request: Bytes,
        class: RequestClass,
        arrival_time: Instant,
    ) -> Result<data_response::Kind> {
        let Self {
            caller,
            data_service,
            ..
        } = self;
        let _reservation = class.reserve_memory(estimate_call_element_bytes(&request))?;
        Ok(match decode_request(request)? {
            data_request::Kind::Read(request) => data_response::Kind::Read(
                data_service
                    .handle_read(caller, request, arrival_time)
                    .await?,
            ),
            data_request::Kind::Write(request) => {
                // Boxed, so that the future of each read is small.
                let write = Box::pin(data_service.handle_write(caller, *request));
                data_response::Kind::Write(write.await?)
            }
        })
    }

    /// A response is charged until its last fragment has left the outbox. Only that to a read can be refused.
    fn encode_response(&self, result: Result<data_response::Kind>, charge: BacklogCharge) -> Bytes {
        let is_read = matches!(result, Ok(data_response::Kind::Read(_)));
        // This is the encoding of a `DataResponse`, whose only field is `kind`.
        let kind = result.unwrap_or_else(data_response::Kind::Error);
        let byte_count = kind.encoded_len();
        let encode = || {
            let mut bytes = Vec::with_capacity(byte_count);
            kind.encode(&mut bytes);
            Bytes::from(bytes)
        };
        if !is_read {
            return attach_guard(encode(), (charge, self.backlog.charge_bytes(byte_count)));
        }
        match reserve_response(byte_count) {
            Ok(reservation) => attach_guard(encode(), (charge, reservation)),
            Err(error) => self.encode_response(Err(error), charge),
        }
    }
}

fn decode_request(bytes: Bytes) -> Result<data_request::Kind> {
    DataRequest::decode(bytes)
        .map_err(|error| Error::invalid_argument(format!("request is malformed: {error}")))?
        .kind
        .ok_or_else(|| Error::invalid_argument("request has neither read nor write"))
}

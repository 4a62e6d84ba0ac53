//! Decides, before a request is parsed, whether the node accepts it.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::CONNECTION;
use axum::http::{Method, Version};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{Error, Result};
use raftvec_http::HttpError;
use raftvec_resources::{MAX_SMALL_REQUEST_BYTES, Reservation, ReservedTotal, attach_guard};

use crate::ingress::connection_backlog::{BacklogCharge, ConnectionBacklog};
use crate::ingress::stream_admission::charge_request_stream;
use crate::memory::create_overload_error;
use crate::memory::request_class::RequestClass;
use crate::memory::request_size::{MEMORY_PER_BODY_BYTE, has_request_stream};

/// Requests of each [`RequestClass`] that one port holds at a time.
const MAX_REQUEST_COUNT: u64 = 8_192;
/// More large requests in progress on one port would only wait longer.
const MAX_LARGE_BODY_TOTAL_BYTES: u64 = 1 << 30;
/// The entry of a chunk in the lists of a body's chunks, which exceeds a very short chunk.
pub const MIN_CHUNK_MEMORY_BYTES: usize = 256;
/// The HTTP/2 stream of an unsent response, and tonic's initial buffer.
pub const RESPONSE_OVERHEAD_BYTES: usize = 12 << 10;
/// Limits the time for which a stalled upload holds its part of the budget.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// Selects the format of a refusal.
#[derive(Clone, Copy)]
pub enum Protocol {
    Grpc,
    Http,
}

impl Protocol {
    pub fn format_error(self, error: Error) -> Response {
        match self {
            Self::Grpc => {
                // A proxy pings the nodes without a key.
                if error.code() != raftvec_api::ErrorCode::Unauthenticated {
                    raftvec_api::REPLICA_REFUSALS.record_error(&error, "", "");
                }
                tonic::Status::from(error).into_http()
            }
            // hyper closes a connection whose request body is unread, without telling the client.
            Self::Http => ([(CONNECTION, "close")], HttpError(error)).into_response(),
        }
    }
}

/// An extension of a response, which is kept until the body has been sent.
#[derive(Clone)]
pub struct BodyReservation(pub Arc<Reservation<'static>>);

/// Keeps `guard` until the body of `response` has been sent.
fn attach_body_guard(response: Response, guard: Arc<impl Send + Sync + 'static>) -> Response {
    use http_body_util::BodyExt;
    response.map(|body| {
        Body::new(
            body.map_frame(move |frame| frame.map_data(|data| attach_guard(data, guard.clone()))),
        )
    })
}

/// Applies [`Admission::admit_request`] to each request for `router`.
pub fn add_admission_layer(router: Router, protocol: Protocol) -> Router {
    router.layer(from_fn_with_state(
        Arc::new(Admission::new(protocol)),
        async |State(admission): State<Arc<Admission>>, request, next: Next| {
            (admission.admit_request(request, |request| next.run(request))).await
        },
    ))
}

/// The limits of one port.
pub struct Admission {
    protocol: Protocol,
    /// By [`RequestClass`]. Each request counts as one byte.
    request_counts: [ReservedTotal; 2],
    large_bodies: ReservedTotal,
}

/// What a request holds from its headers until its handler has returned.
struct RequestPermit<'a> {
    class: RequestClass,
    _slot: Reservation<'a>,
    memory: Reservation<'static>,
    large_body: Option<Reservation<'a>>,
}

impl Admission {
    pub fn new(protocol: Protocol) -> Self {
        Self {
            protocol,
            request_counts: Default::default(),
            large_bodies: ReservedTotal::default(),
        }
    }

    /// Bounds the number of the requests in progress in `handle`, and charges them to the memory budget.
    pub async fn admit_request<F: Future<Output = Response>>(
        &self,
        request: Request,
        handle: impl FnOnce(Request) -> F,
    ) -> Response {
        (self.run_request(request, handle).await)
            .unwrap_or_else(|error| self.protocol.format_error(error))
    }

    async fn run_request<F: Future<Output = Response>>(
        &self,
        request: Request,
        handle: impl FnOnce(Request) -> F,
    ) -> Result<Response> {
        let (head, body) = request.into_parts();
        let mut permit = self.acquire_permit(RequestClass::from_head(&head))?;
        let (backlog, method) = (
            ConnectionBacklog::from_extensions(&head.extensions),
            head.method.clone(),
        );
        let (body, _running_call) = match self.protocol {
            Protocol::Grpc if has_request_stream(head.uri.path()) => {
                (charge_request_stream(body)?, None)
            }
            _ => {
                let body = tokio::time::timeout(BODY_TIMEOUT, self.receive_body(body, &mut permit));
                let body = body.await.map_err(|_| {
                    Error::unavailable(format!("request body took more than {BODY_TIMEOUT:?}"))
                })??;
                (body, Some(backlog.start_call()))
            }
        };
        // An HTTP/1 connection has one response at a time. A client can send the headers of thousands
        // of calls before any body, so a call is charged once it can run, and so can end.
        let charge = (head.version == Version::HTTP_2)
            .then(|| backlog.reserve_bytes(RESPONSE_OVERHEAD_BYTES))
            .transpose()?;
        let mut response = handle(Request::from_parts(head, body)).await;
        Ok(match (response.extensions_mut().remove(), charge) {
            (Some(BodyReservation(reservation)), _) => attach_body_guard(response, reservation),
            (None, Some(charge)) => self.charge_response(response, &method, backlog, charge),
            (None, None) => response,
        })
    }

    /// Adds to `backlog` what no reservation of the handler covers, until it has been sent.
    fn charge_response(
        &self,
        response: Response,
        method: &Method,
        backlog: ConnectionBacklog,
        charge: BacklogCharge,
    ) -> Response {
        match self.protocol {
            // The HTTP handlers reserve the bodies of reads, and those of writes are short.
            Protocol::Http if response.status().is_success() => match *method {
                Method::GET => response,
                _ => attach_body_guard(response, Arc::new(charge)),
            },
            _ => response.map(|body| backlog.charge_body(body, Arc::new(charge))),
        }
    }

    fn acquire_permit(&self, class: RequestClass) -> Result<RequestPermit<'_>> {
        let slot = self.request_counts[class as usize].reserve_bytes(1, MAX_REQUEST_COUNT);
        Ok(RequestPermit {
            class,
            _slot: slot.map_err(|_| {
                Error::overloaded(format!(
                    "the node has {MAX_REQUEST_COUNT} requests of class {class:?} in progress"
                ))
            })?,
            memory: class.reserve_memory(0)?,
            large_body: None,
        })
    }

    fn extend_permit<'a>(
        &'a self,
        permit: &mut RequestPermit<'a>,
        byte_count: usize,
    ) -> Result<()> {
        permit.large_body = None;
        if byte_count as u64 > MAX_SMALL_REQUEST_BYTES {
            let result =
                (self.large_bodies).reserve_bytes(byte_count as u64, MAX_LARGE_BODY_TOTAL_BYTES);
            permit.large_body = Some(result.map_err(create_overload_error)?);
        }
        (permit.class).extend_reservation(&mut permit.memory, byte_count)
    }

    /// Buffers `body`, charging each chunk to `permit` as it arrives.
    async fn receive_body<'a>(
        &'a self,
        body: Body,
        permit: &mut RequestPermit<'a>,
    ) -> Result<Body> {
        let mut stream = body.into_data_stream().map_err(|error| {
            Error::invalid_argument(format!("request body is incomplete: {error}"))
        });
        let (mut chunks, mut byte_count, mut required_bytes) = (Ok::<_, Error>(Vec::new()), 0, 0);
        // Once the budget is exhausted the rest is read and discarded. An HTTP/1 client that is
        // still sending would otherwise see a connection reset instead of the refusal.
        while let Some(chunk) = stream.try_next().await? {
            byte_count += chunk.len();
            if byte_count > MAX_MESSAGE_BYTES {
                return Err(Error::invalid_argument(format!(
                    "request body has more than {MAX_MESSAGE_BYTES} bytes"
                )));
            }
            required_bytes += (chunk.len() * MEMORY_PER_BODY_BYTE).max(MIN_CHUNK_MEMORY_BYTES);
            chunks = chunks.and_then(|mut chunks| {
                (self.extend_permit(permit, required_bytes)).inspect_err(|_| {
                    permit.large_body = None;
                    permit.memory.shrink_to(0);
                })?;
                chunks.push(Ok::<_, Error>(chunk));
                Ok(chunks)
            });
        }
        Ok(Body::from_stream(futures::stream::iter(chunks?)))
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use axum::routing::post;
    use bytes::Bytes;
    use futures::FutureExt;
    use tower::ServiceExt;

    use super::*;

    #[tokio::test]
    async fn exhausted_budget_refuses_only_large_requests_until_it_is_released() {
        let routes = Router::new()
            .route("/pending", post(std::future::pending::<()>))
            .route("/ready", post(async || ()));
        let router = add_admission_layer(routes, Protocol::Http);
        let bytes = Bytes::from(vec![0; MAX_MESSAGE_BYTES + 1]);
        let send_request = |path: &str, byte_count: usize| {
            let request = Request::post(path).body(Body::from(bytes.slice(..byte_count)));
            router
                .clone()
                .oneshot(request.unwrap())
                .map(|response| response.unwrap().status())
                .boxed()
        };
        let mut pending_requests: Vec<_> = (0..4)
            .map(|_| send_request("/pending", MAX_MESSAGE_BYTES))
            .collect();
        for request in &mut pending_requests {
            assert_eq!(request.now_or_never(), None);
        }
        assert_eq!(
            send_request("/ready", 1 << 20).await,
            StatusCode::TOO_MANY_REQUESTS
        );
        assert_eq!(send_request("/ready", 32 << 10).await, StatusCode::OK);
        drop(pending_requests);
        assert_eq!(send_request("/ready", 1 << 20).await, StatusCode::OK);
        assert_eq!(
            send_request("/ready", MAX_MESSAGE_BYTES + 1).await,
            StatusCode::BAD_REQUEST
        );
    }

    #[tokio::test]
    async fn waiting_writes_do_not_take_the_slots_of_reads() {
        let admission = Admission::new(Protocol::Http);
        let create_request = |method| {
            let request = Request::builder().method(method).body(Body::empty());
            request.unwrap()
        };
        let mut writes = Vec::from_iter((0..MAX_REQUEST_COUNT).map(|_| {
            Box::pin(admission.admit_request(create_request("PUT"), |_| std::future::pending()))
        }));
        for write in &mut writes {
            assert!(write.now_or_never().is_none());
        }
        let get_status = async |method| {
            let handle = async |_| StatusCode::OK.into_response();
            admission
                .admit_request(create_request(method), handle)
                .await
                .status()
        };
        assert_eq!(get_status("PUT").await, StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(get_status("GET").await, StatusCode::OK);
        writes.pop();
        assert_eq!(get_status("PUT").await, StatusCode::OK);
    }

    /// The delay of an early retry's refusal follows admission.
    #[tokio::test]
    async fn delayed_refusal_counts_in_the_backlog_and_holds_no_slot() {
        let (admission, backlog) = (Admission::new(Protocol::Http), ConnectionBacklog::default());
        let request = Request::post("/")
            .version(Version::HTTP_2)
            .extension(backlog.clone());
        let refuse = async |_| StatusCode::TOO_MANY_REQUESTS.into_response();
        let response = admission
            .admit_request(request.body(Body::empty()).unwrap(), refuse)
            .await;
        assert_eq!(backlog.get_byte_count(), RESPONSE_OVERHEAD_BYTES as u64);
        let read_count = &admission.request_counts[RequestClass::Read as usize];
        assert!(read_count.reserve_bytes(1, 1).is_ok());
        drop(response);
        assert_eq!(backlog.get_byte_count(), 0);
    }
}

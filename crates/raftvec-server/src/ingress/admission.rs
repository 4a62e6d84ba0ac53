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
use raftvec_resources::{Reservation, attach_guard, get_memory_budget};
use tokio::sync::Semaphore;

use crate::ingress::connection_backlog::{BacklogCharge, ConnectionBacklog};
use crate::ingress::stream_admission::charge_request_stream;
use crate::memory::request_size::{MEMORY_PER_BODY_BYTE, has_request_stream};
use crate::memory::{create_overload_error, reserve_request};

/// Requests that one port holds at a time.
const MAX_REQUEST_COUNT: usize = 8_192;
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
    request_permits: Semaphore,
}

impl Admission {
    pub fn new(protocol: Protocol) -> Self {
        Self {
            protocol,
            request_permits: Semaphore::new(MAX_REQUEST_COUNT),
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
        let _request_permit = self.request_permits.try_acquire().map_err(|_| {
            Error::overloaded(format!(
                "the node has {MAX_REQUEST_COUNT} requests in progress"
            ))
        })?;
        let (head, body) = request.into_parts();
        let (backlog, method) = (
            ConnectionBacklog::from_extensions(&head.extensions),
            head.method.clone(),
        );
        // An HTTP/1 connection has one response at a time.
        let charge = (head.version == Version::HTTP_2)
            .then(|| backlog.reserve_bytes(RESPONSE_OVERHEAD_BYTES))
            .transpose()?;
        let (body, _reservation) = match self.protocol {
            Protocol::Grpc if has_request_stream(head.uri.path()) => {
                (charge_request_stream(body)?, None)
            }
            _ => tokio::time::timeout(BODY_TIMEOUT, self.receive_body(body))
                .await
                .map_err(|_| {
                    Error::unavailable(format!("request body took more than {BODY_TIMEOUT:?}"))
                })?
                .map(|(body, reservation)| (body, Some(reservation)))?,
        };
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

    /// Buffers `body`, charging each chunk to the budget as it arrives.
    async fn receive_body(&self, body: Body) -> Result<(Body, Reservation<'static>)> {
        let mut stream = body.into_data_stream().map_err(|error| {
            Error::invalid_argument(format!("request body is incomplete: {error}"))
        });
        let mut buffer = reserve_request(0).map(|reservation| (Vec::new(), reservation));
        let (mut byte_count, mut required_bytes) = (0, 0);
        // Once the budget is exhausted the rest is read and discarded. An HTTP/1 client that is
        // still sending would otherwise see a connection reset instead of the refusal.
        while let Some(chunk) = stream.try_next().await? {
            byte_count += chunk.len();
            if byte_count > MAX_MESSAGE_BYTES {
                return Err(Error::invalid_argument(format!(
                    "request body has more than {MAX_MESSAGE_BYTES} bytes"
                )));
            }
            required_bytes +=
                (chunk.len() * MEMORY_PER_BODY_BYTE).max(MIN_CHUNK_MEMORY_BYTES) as u64;
            buffer = buffer.and_then(|(mut chunks, mut reservation)| {
                get_memory_budget()
                    .extend_request(&mut reservation, required_bytes)
                    .map_err(create_overload_error)?;
                chunks.push(chunk);
                Ok((chunks, reservation))
            });
        }
        let (chunks, reservation) = buffer?;
        Ok((
            Body::from_stream(futures::stream::iter(
                chunks.into_iter().map(Ok::<_, Error>),
            )),
            reservation,
        ))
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
}

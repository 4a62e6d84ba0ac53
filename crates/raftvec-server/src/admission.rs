//! Decides, before a request is parsed, whether the node accepts it.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{Error, Result};
use raftvec_http::HttpError;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Requests that one port holds at a time.
const MAX_REQUEST_COUNT: usize = 8_192;
/// Body bytes that a request may have without using the budget below, so that bulk writes cannot
/// cause queries to be refused.
const EXEMPT_BODY_BYTES: usize = 32 << 10;
/// Further body bytes that one port holds at a time.
const BODY_BUDGET_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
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
            Self::Grpc => tonic::Status::from(error).into_http(),
            Self::Http => HttpError(error).into_response(),
        }
    }
}

/// Bounds the number and total size of the requests in progress on `router`.
pub fn add_admission_layer(router: Router, protocol: Protocol) -> Router {
    let admission = Admission {
        protocol,
        request_permits: Semaphore::new(MAX_REQUEST_COUNT),
        byte_permits: Semaphore::new(BODY_BUDGET_BYTES),
    };
    router.layer(from_fn_with_state(Arc::new(admission), admit_request))
}

struct Admission {
    protocol: Protocol,
    request_permits: Semaphore,
    byte_permits: Semaphore,
}

async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
    next: Next,
) -> Response {
    admission
        .run_request(request, next)
        .await
        .unwrap_or_else(|error| admission.protocol.format_error(error))
}

impl Admission {
    async fn run_request(&self, request: Request, next: Next) -> Result<Response> {
        let _request_permit = self.request_permits.try_acquire().map_err(|_| {
            Error::overloaded(format!(
                "the node has {MAX_REQUEST_COUNT} requests in progress"
            ))
        })?;
        let (head, body) = request.into_parts();
        let (body, _byte_permit) = tokio::time::timeout(BODY_TIMEOUT, self.receive_body(body))
            .await
            .map_err(|_| {
                Error::unavailable(format!("request body took more than {BODY_TIMEOUT:?}"))
            })??;
        Ok(next.run(Request::from_parts(head, body)).await)
    }

    /// Buffers `body`, charging each chunk to the budget as it arrives.
    async fn receive_body(&self, body: Body) -> Result<(Body, SemaphorePermit<'_>)> {
        let mut stream = body.into_data_stream().map_err(|error| {
            Error::invalid_argument(format!("request body is incomplete: {error}"))
        });
        let mut buffer = self.acquire_bytes(0).map(|permit| (Vec::new(), permit));
        let mut byte_count = 0;
        // Once the budget is exhausted the rest is read and discarded. An HTTP/1 client that is
        // still sending would otherwise see a connection reset instead of the refusal.
        while let Some(chunk) = stream.try_next().await? {
            byte_count += chunk.len();
            if byte_count > MAX_MESSAGE_BYTES {
                return Err(Error::invalid_argument(format!(
                    "request body has more than {MAX_MESSAGE_BYTES} bytes"
                )));
            }
            buffer = buffer.and_then(|(mut chunks, mut permit)| {
                let charged_count = byte_count.saturating_sub(EXEMPT_BODY_BYTES);
                permit.merge(self.acquire_bytes(charged_count - permit.num_permits())?);
                chunks.push(Ok::<_, Error>(chunk));
                Ok((chunks, permit))
            });
        }
        let (chunks, permit) = buffer?;
        Ok((Body::from_stream(futures::stream::iter(chunks)), permit))
    }

    fn acquire_bytes(&self, byte_count: usize) -> Result<SemaphorePermit<'_>> {
        self.byte_permits
            .try_acquire_many(byte_count as u32)
            .map_err(|_| {
                Error::overloaded(format!(
                    "the node has {BODY_BUDGET_BYTES} bytes of requests in progress"
                ))
            })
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
        assert_eq!(
            send_request("/ready", EXEMPT_BODY_BYTES).await,
            StatusCode::OK
        );
        drop(pending_requests);
        assert_eq!(send_request("/ready", 1 << 20).await, StatusCode::OK);
        assert_eq!(
            send_request("/ready", MAX_MESSAGE_BYTES + 1).await,
            StatusCode::BAD_REQUEST
        );
    }
}

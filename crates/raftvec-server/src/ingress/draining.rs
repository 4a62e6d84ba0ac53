//! Moves keep-alive clients to other nodes during the shutdown delay.

use futures::TryFutureExt;
use hyper::body::Body;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::{Service, service_fn};
use hyper::{Request, Response, Version};
use tokio_util::sync::CancellationToken;

/// Adds `Connection: close` to each HTTP/1 response once `shutdown_request` is cancelled. It is no
/// axum layer, since each of those costs a proxy 3% of its CPU time.
///
/// A load balancer moves only new connections, and the closure of an idle one races with its
/// client's next request. HTTP/2 has no such race, because `GOAWAY` names the last accepted stream.
pub fn add_draining<B, R, S>(
    service: S,
    shutdown_request: CancellationToken,
) -> impl Service<Request<B>, Response = Response<R>, Error = S::Error, Future: Send + 'static> + Send
where
    S: Service<Request<B>, Response = Response<R>, Future: Send + 'static> + Send,
    S::Error: std::error::Error + Send + Sync + 'static,
    R: Body + 'static,
    B: Body + 'static,
{
    // Each use of a token takes its lock, which the connections must not share.
    let shutdown_request = shutdown_request.child_token();
    service_fn(move |request: Request<B>| {
        let (version, shutdown_request) = (request.version(), shutdown_request.clone());
        service.call(request).map_ok(move |mut response| {
            if version < Version::HTTP_2 && shutdown_request.is_cancelled() {
                let headers = response.headers_mut();
                headers.insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    })
}

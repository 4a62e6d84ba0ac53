//! Moves keep-alive clients to other nodes during the shutdown delay.

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Version};
use axum::middleware::map_response;
use axum::response::Response;
use tokio_util::sync::CancellationToken;

/// Adds `Connection: close` to each HTTP/1 response once `shutdown_request` is cancelled.
///
/// A load balancer moves only new connections, and the closure of an idle one races with its
/// client's next request. HTTP/2 has no such race, because `GOAWAY` names the last accepted stream.
pub fn add_draining_layer(router: Router, shutdown_request: CancellationToken) -> Router {
    router.layer(map_response(
        move |version: Version, mut response: Response| {
            if shutdown_request.is_cancelled() && version < Version::HTTP_2 {
                let headers = response.headers_mut();
                headers.insert(CONNECTION, HeaderValue::from_static("close"));
            }
            std::future::ready(response)
        },
    ))
}

//! The proxy's steps for a request of the API, in one axum layer like [`HttpIngress`]'s.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use raftvec_client::Client;

use super::api_keys::ApiKeyCache;
use super::connector::REQUEST_KEY;
use super::monitoring::ProxyMetrics;
use super::refusal_reports::queue_refusal;
use crate::ingress::admission::Protocol;
use crate::ingress::http_ingress::HttpIngress;

pub struct RequestLayer {
    pub client: Client,
    pub keys: Arc<ApiKeyCache>,
    pub ingress: HttpIngress,
    pub metrics: ProxyMetrics,
}

impl RequestLayer {
    pub fn wrap_router(self: &Arc<Self>, router: Router) -> Router {
        router.layer(from_fn_with_state(self.clone(), Self::run_request))
    }

    async fn run_request(State(layer): State<Arc<Self>>, request: Request, next: Next) -> Response {
        let start_time = Instant::now();
        let handle = |request| layer.run_with_key(request, next);
        let mut response = layer.ingress.refusals.run_request(request, handle).await;
        queue_refusal(&layer.client, &mut response);
        layer.metrics.record_response(&response, start_time);
        response
    }

    /// An error response gets the connector of the request's key as an extension.
    async fn run_with_key(&self, mut request: Request, next: Next) -> Response {
        let key = match self.keys.authenticate(&mut request).await {
            Ok(key) => key,
            Err(error) => return Protocol::Http.format_error(error),
        };
        // The scope is inside the ingress, which polls a large request on other threads.
        let scoped_key = key.clone();
        let handle = |request| REQUEST_KEY.scope(scoped_key, next.run(request));
        let mut response = self.ingress.run_request(request, handle).await;
        if !response.status().is_success() {
            response.extensions_mut().insert(key);
        }
        response
    }
}

//! Counts the errors that HTTP clients receive, with the collection and tenant of each request. Also
//! adds the session token to every response, which saves a layer.

use std::sync::{Arc, Mutex, OnceLock};

use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use raftvec_api::{HTTP_REFUSALS, RefusalDetail};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::retry_pacer::RetryPacer;
use crate::session_header::ResponseToken;

/// An extension of a request, in which its route records what the request addresses.
#[derive(Default)]
pub(crate) struct RequestTarget {
    collection: OnceLock<String>,
    /// Empty if the request has several tenants.
    tenant: Mutex<Option<String>>,
    /// Equal for a request and its retries.
    request_hash: OnceLock<u64>,
    response_token: OnceLock<ResponseToken>,
}

impl RequestTarget {
    pub fn set_collection(&self, collection: &str) {
        self.collection.get_or_init(|| collection.to_owned());
    }

    pub fn set_response_token(&self, token: ResponseToken) {
        self.response_token.get_or_init(|| token);
    }

    pub fn get_response_token(&self) -> Option<&ResponseToken> {
        self.response_token.get()
    }

    pub fn set_request(&self, path: &str, body: &[Bytes]) {
        let add_part = |hash, part: &Bytes| xxh3_64_with_seed(part, hash);
        (self.request_hash).get_or_init(|| body.iter().fold(xxh3_64(path.as_bytes()), add_part));
    }

    /// The caller's API key must cover `tenant`, so that no caller can put another's name on the dashboard.
    pub fn add_tenant(&self, tenant: &str) {
        let mut recorded = self.tenant.lock().expect("no holder panics");
        let recorded = recorded.get_or_insert_with(|| tenant.to_owned());
        if recorded != tenant {
            recorded.clear();
        }
    }
}

/// Counts the refusals of one port, and delays the 429 of an early retry.
#[derive(Default)]
pub struct RefusalRecorder {
    pacer: RetryPacer,
}

impl RefusalRecorder {
    /// Runs `handle`, which must include every step that can refuse a request. A response that has
    /// been counted has a [`RefusalDetail`] as an extension.
    pub async fn run_request<F: Future<Output = Response>>(
        &self,
        mut request: Request,
        handle: impl FnOnce(Request) -> F,
    ) -> Response {
        let target = Arc::<RequestTarget>::default();
        request.extensions_mut().insert(target.clone());
        let is_get_request = request.method() == Method::GET;
        let mut response = handle(request).await;
        if let Some(token) = target.response_token.get() {
            token.add_header(&mut response);
        }
        // Clients use GET to test for a collection, and the dashboard to find out whether it needs a key.
        let is_probe = is_get_request
            && [StatusCode::NOT_FOUND, StatusCode::UNAUTHORIZED].contains(&response.status());
        if let Some(detail) = response.extensions_mut().remove::<RefusalDetail>()
            && !is_probe
        {
            let tenant = target.tenant.lock().expect("no holder panics");
            let detail = detail.with_target(
                target.collection.get().map_or("", String::as_str),
                tenant.as_deref().unwrap_or_default(),
            );
            HTTP_REFUSALS.record_detail(&detail);
            response.extensions_mut().insert(detail);
        }
        if response.status() == StatusCode::TOO_MANY_REQUESTS
            && let Some(&request_hash) = target.request_hash.get()
        {
            self.pacer.delay_refusal(request_hash).await;
        }
        response
    }
}

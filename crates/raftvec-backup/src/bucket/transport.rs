//! The HTTP layer below `object_store`, which sees each attempt of a request (journal 3403).

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::TryStreamExt;
use http::{StatusCode, header};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use parking_lot::Mutex;

use super::listing::remove_invalid_keys;
use crate::clock::ClockSample;

/// The longest wait for a response's headers, or for more of its body.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A request's body extends the wait by this rate, because the socket's buffers hide its progress.
const MIN_UPLOAD_BYTES_PER_S: u64 = 64 << 10;
/// It selects `object_store`'s limit for a whole request instead of those two.
const TIMEOUT_VARIABLE: &str = "AWS_TIMEOUT";
const MAX_PREALLOCATED_BYTES: usize = 16 << 20;

thread_local! {
    /// By their options. Each has its connections and a copy of the root certificates. They are not
    /// shared between threads, because a connection runs at the priority of the one that opened it.
    static HTTP_CLIENTS: RefCell<HashMap<String, HttpClient>> = RefCell::default();
}

/// What the attempts of one S3 client have shown.
#[derive(Clone, Debug, Default)]
pub(super) struct Transport {
    unresolved_change_count: Arc<AtomicU64>,
    clock_sample: Arc<Mutex<Option<ClockSample>>>,
}

impl Transport {
    /// Counts the attempts to change the bucket that it may still execute.
    pub fn get_unresolved_change_count(&self) -> u64 {
        self.unresolved_change_count.load(Ordering::Relaxed)
    }

    /// Returns the `Date` of the last prompt response.
    pub fn get_clock_sample(&self) -> Option<ClockSample> {
        *self.clock_sample.lock()
    }
}

impl HttpConnector for Transport {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let has_total_timeout =
            std::env::var_os(TIMEOUT_VARIABLE).is_some_and(|value| !value.is_empty());
        let options = match has_total_timeout {
            true => options.clone(),
            false => options.clone().with_timeout_disabled(),
        };
        let key = format!("{options:?}");
        let client = match HTTP_CLIENTS.with_borrow(|clients| clients.get(&key).cloned()) {
            Some(client) => client,
            None => ReqwestConnector::default().connect(&options)?,
        };
        HTTP_CLIENTS.with_borrow_mut(|clients| clients.insert(key, client.clone()));
        Ok(HttpClient::new(Service {
            client,
            transport: self.clone(),
            idle_timeout: match has_total_timeout {
                true => Duration::MAX,
                false => IDLE_TIMEOUT,
            },
        }))
    }
}

#[derive(Debug)]
struct Service {
    client: HttpClient,
    transport: Transport,
    idle_timeout: Duration,
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let change_count = u64::from(!request.method().is_safe());
        let unresolved_count = &self.transport.unresolved_change_count;
        // It stays counted if this future is dropped.
        unresolved_count.fetch_add(change_count, Ordering::Relaxed);
        let result = self.send_request(request).await;
        let is_resolved = match &result {
            // A gateway also reports a request that it has passed on without getting a response.
            Ok(response) => {
                let refusals = [StatusCode::NOT_IMPLEMENTED, StatusCode::SERVICE_UNAVAILABLE];
                !response.status().is_server_error() || refusals.contains(&response.status())
            }
            Err(error) => error.kind() == HttpErrorKind::Connect,
        };
        if is_resolved {
            unresolved_count.fetch_sub(change_count, Ordering::Relaxed);
        }
        result
    }
}

impl Service {
    /// Reads the whole response, so that `object_store` repeats the request if its body stalls.
    async fn send_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = (request.uri().query()).is_some_and(|query| query.contains("list-type="));
        let has_range = request.headers().contains_key(header::RANGE);
        let has_body = request.method() != http::Method::HEAD;
        let upload_s = request.body().content_length() as u64 / MIN_UPLOAD_BYTES_PER_S;
        let timeout = (self.idle_timeout).saturating_add(Duration::from_secs(upload_s));
        let start = Instant::now();
        let response = limit_wait(timeout, self.client.execute(request)).await?;
        let get_header = |name| response.headers().get(name)?.to_str().ok();
        let date = get_header(header::DATE).and_then(|text| httpdate::parse_http_date(text).ok());
        let sample = date.and_then(|date| ClockSample::from_response(date.try_into().ok()?, start));
        if sample.is_some() {
            *self.transport.clock_sample.lock() = sample;
        }
        // `object_store` refuses a whole object in place of a range, without reading it.
        if !has_body || has_range && response.status() == StatusCode::OK {
            return Ok(response);
        }
        let length = get_header(header::CONTENT_LENGTH).and_then(|text| text.parse().ok());
        let mut content = Vec::with_capacity(MAX_PREALLOCATED_BYTES.min(length.unwrap_or(0)));
        let (parts, body) = response.into_parts();
        let mut chunks = body.bytes_stream();
        while let Some(chunk) = limit_wait(self.idle_timeout, chunks.try_next()).await? {
            content.extend_from_slice(&chunk);
        }
        if is_listing && let Ok(document) = str::from_utf8(&content) {
            content = remove_invalid_keys(document).into_bytes();
        }
        Ok(HttpResponse::from_parts(parts, content.into()))
    }
}

async fn limit_wait<T>(
    timeout: Duration,
    future: impl Future<Output = Result<T, HttpError>>,
) -> Result<T, HttpError> {
    (tokio::time::timeout(timeout, future).await).unwrap_or_else(|_| {
        let message = format!(
            "timed out after {timeout:?} without a response; {TIMEOUT_VARIABLE} sets another limit"
        );
        let error = io::Error::new(io::ErrorKind::TimedOut, message);
        Err(HttpError::new(HttpErrorKind::Timeout, error))
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    /// Responds with a status after a delay.
    #[derive(Debug)]
    struct DelayedService(u16, Duration);

    #[async_trait]
    impl HttpService for DelayedService {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            tokio::time::sleep(self.1).await;
            let response = http::Response::builder().status(self.0);
            Ok(response.body(Bytes::new().into()).unwrap())
        }
    }

    /// Returns whether the PUT got a response, and whether it may still be executed.
    async fn send_put(byte_count: usize, status: u16, delay_s: u64) -> (bool, bool) {
        let service = Service {
            client: HttpClient::new(DelayedService(status, Duration::from_secs(delay_s))),
            transport: Transport::default(),
            idle_timeout: IDLE_TIMEOUT,
        };
        let request = http::Request::put("/").body(vec![0; byte_count].into());
        let result = service.call(request.unwrap()).await;
        let unresolved_count = service.transport.get_unresolved_change_count();
        (result.is_ok(), unresolved_count > 0)
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_grows_with_the_body_and_leaves_the_change_unresolved() {
        assert_eq!(send_put(100, 200, 31).await, (false, true));
        assert_eq!(send_put(8 << 20, 200, 120).await, (true, false));
        assert_eq!(send_put(100, 504, 0).await, (true, true));
        assert_eq!(send_put(100, 503, 0).await, (true, false));
    }
}

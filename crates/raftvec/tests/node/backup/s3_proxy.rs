//! A proxy between the product and the S3 server, in which a test injects faults.

use std::sync::{Arc, Mutex};

use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::BoxFuture;
use raftvec_harness::{LocalS3, build_http_client};
use tokio_util::task::AbortOnDropHandle;

use super::bucket::{BucketFixture, start_cluster_with_environment};
use super::*;

const ENDPOINT_VARIABLE: &str = "AWS_ENDPOINT_URL_S3";

type Handler = Arc<dyn Fn(ProxiedRequest) -> BoxFuture<'static, Response> + Send + Sync>;

pub(super) struct ProxiedRequest {
    parts: Parts,
    body: axum::body::Bytes,
    client: reqwest::Client,
    endpoint: String,
}

impl ProxiedRequest {
    /// Compares the method, and the end of the path and query.
    pub fn matches(&self, method: Method, suffix: &str) -> bool {
        self.parts.method == method && self.parts.uri.to_string().ends_with(suffix)
    }

    pub async fn forward(self) -> Response {
        let url = format!("{}{}", self.endpoint, self.parts.uri);
        let request = self.client.request(self.parts.method, url);
        match request
            .headers(self.parts.headers)
            .body(self.body)
            .send()
            .await
        {
            Ok(response) => axum::http::Response::from(response).into_response(),
            Err(_) => StatusCode::BAD_GATEWAY.into_response(),
        }
    }
}

pub(super) struct S3Proxy {
    /// The variables that make a process use this proxy.
    pub environment: Vec<(String, String)>,
    handler: Arc<Mutex<Handler>>,
    _server: AbortOnDropHandle<std::io::Result<()>>,
}

impl S3Proxy {
    pub async fn start(server: &LocalS3) -> Result<Self> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let mut environment = server.list_environment()?;
        let (_, url) = (environment
            .iter_mut()
            .find(|(name, _)| name == ENDPOINT_VARIABLE))
        .unwrap();
        let endpoint = std::mem::replace(url, format!("http://{}", listener.local_addr()?));
        let forward: Handler = Arc::new(|request| request.forward().boxed());
        let handler = Arc::new(Mutex::new(forward));
        let (current_handler, client) = (handler.clone(), build_http_client()?);
        let router = axum::Router::new().fallback(async move |request: Request| {
            let (parts, body) = request.into_parts();
            let Ok(body) = axum::body::to_bytes(body, usize::MAX).await else {
                return StatusCode::BAD_REQUEST.into_response();
            };
            let handler = current_handler.lock().unwrap().clone();
            handler(ProxiedRequest {
                parts,
                body,
                client,
                endpoint,
            })
            .await
        });
        let server = tokio::spawn(axum::serve(listener, router).into_future());
        Ok(Self {
            environment,
            handler,
            _server: AbortOnDropHandle::new(server),
        })
    }

    /// Starts a cluster with one collection, whose nodes use the proxy.
    pub async fn start_with_fixture() -> Result<(Self, BucketFixture)> {
        let server = LocalS3::start().await?;
        let proxy = Self::start(&server).await?;
        let cluster = start_cluster_with_environment(proxy.environment.clone()).await?;
        (cluster
            .connect()?
            .create_collection(create_collection_spec(1, "v1")))
        .await?;
        Ok((proxy, BucketFixture { cluster, server }))
    }

    pub fn set_handler<F: Future<Output = Response> + Send + 'static>(
        &self,
        handler: impl Fn(ProxiedRequest) -> F + Send + Sync + 'static,
    ) {
        *self.handler.lock().unwrap() = Arc::new(move |request| handler(request).boxed());
    }

    /// Answers the matching requests with `status`, and forwards the others.
    pub fn refuse_requests(&self, method: Method, suffix: &'static str, status: StatusCode) {
        self.set_handler(
            move |request| match request.matches(method.clone(), suffix) {
                true => std::future::ready(status.into_response()).boxed(),
                false => request.forward().boxed(),
            },
        );
    }
}

//! The proxy's metrics and readiness.

use std::time::Instant;

use axum::Router;
use axum::response::Response;
use futures::FutureExt;
use futures::future::BoxFuture;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use raftvec_client::Client;

use crate::metrics::create_duration_histogram;
use crate::metrics::monitoring_routes::{ReadinessQuery, build_metrics_route};
use crate::metrics::refusal_metrics::register_refusal_metrics;

/// The proxy is ready while any node responds.
pub fn build_readiness_check(
    client: Client,
) -> impl Fn(ReadinessQuery) -> BoxFuture<'static, bool> + Clone {
    move |_| {
        let client = client.clone();
        async move { client.ping_any_node().await.is_ok() }.boxed()
    }
}

#[derive(Clone)]
pub struct ProxyMetrics {
    durations: Histogram,
    responses: Family<[(&'static str, u16); 1], Counter>,
}

impl ProxyMetrics {
    pub fn new() -> Self {
        Self {
            durations: create_duration_histogram(),
            responses: Family::default(),
        }
    }

    pub fn record_response(&self, response: &Response, start_time: Instant) {
        self.durations.observe(start_time.elapsed().as_secs_f64());
        let labels = [("status", response.status().as_u16())];
        self.responses.get_or_create(&labels).inc();
    }

    pub fn build_route(self) -> Router {
        build_metrics_route(move || {
            let mut registry = Registry::with_prefix("raftvec_proxy");
            registry.register(
                "request_duration_seconds",
                "Duration of requests, with their retries",
                self.durations.clone(),
            );
            registry.register(
                "responses",
                "Responses by HTTP status",
                self.responses.clone(),
            );
            register_refusal_metrics(&mut registry, &[&raftvec_api::HTTP_REFUSALS]);
            let mut output = String::new();
            text::encode(&mut output, &registry).expect("writing to a String cannot fail");
            output
        })
    }
}

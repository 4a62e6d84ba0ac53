//! The HTTP routes for health probes and metrics.

use axum::Router;
use axum::extract::Query;
use axum::http::{Extensions, StatusCode, header};
use axum::routing::get;
use raftvec_auth::{Action, Caller};
use raftvec_http::HttpError;
use raftvec_resources::attach_guard;
use serde::Deserialize;
use tokio_util::sync::CancellationToken;

use crate::memory::reserve_response;

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct ReadinessQuery {
    /// Whether every replica must have caught up since its start, as before the next step of a rolling restart.
    pub full: bool,
}

/// These routes need no API key, so they reveal nothing but their status code.
pub fn build_probe_routes<F: Future<Output = bool> + Send>(
    is_ready: impl Fn(ReadinessQuery) -> F + Clone + Send + Sync + 'static,
    shutdown_request: CancellationToken,
) -> Router {
    let report_readiness = async move |Query(query)| {
        if !shutdown_request.is_cancelled() && is_ready(query).await {
            (StatusCode::OK, "ready\n")
        } else {
            (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
        }
    };
    let report_liveness = async || "live\n";
    Router::new()
        .route("/livez", get(report_liveness))
        // Probes that were written for Qdrant use this path.
        .route("/healthz", get(report_liveness))
        .route("/readyz", get(report_readiness))
}

pub fn build_metrics_route(
    encode_metrics: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Router {
    let report_metrics = async move |extensions: Extensions| {
        Caller::from_extensions(&extensions)?.authorize(Action::Monitor)?;
        let mut text = encode_metrics();
        text.shrink_to_fit();
        let reservation = reserve_response(text.len())?;
        Ok::<_, HttpError>((
            [(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)],
            attach_guard(text.into(), reservation),
        ))
    };
    Router::new().route("/metrics", get(report_metrics))
}

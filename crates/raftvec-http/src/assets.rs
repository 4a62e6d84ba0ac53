//! The files that are embedded in the binary.

use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};

/// The release of Qdrant's REST API that the routes follow. Qdrant's clients compare it with theirs.
const QDRANT_API_VERSION: &str = "1.21.0";

/// The path, content type and text of each file.
const ASSETS: [(&str, &str, &str); 9] = [
    (
        "/openapi.yaml",
        "application/yaml",
        include_str!("../assets/openapi.yaml"),
    ),
    (
        "/dashboard",
        "text/html; charset=utf-8",
        include_str!("../assets/dashboard/index.html"),
    ),
    (
        "/dashboard/style.css",
        "text/css",
        include_str!("../assets/dashboard/style.css"),
    ),
    (
        "/dashboard/model.js",
        "text/javascript",
        include_str!("../assets/dashboard/model.js"),
    ),
    (
        "/dashboard/view.js",
        "text/javascript",
        include_str!("../assets/dashboard/view.js"),
    ),
    (
        "/dashboard/elements.js",
        "text/javascript",
        include_str!("../assets/dashboard/elements.js"),
    ),
    (
        "/dashboard/summary.js",
        "text/javascript",
        include_str!("../assets/dashboard/summary.js"),
    ),
    (
        "/dashboard/charts.js",
        "text/javascript",
        include_str!("../assets/dashboard/charts.js"),
    ),
    (
        "/dashboard/page.js",
        "text/javascript",
        include_str!("../assets/dashboard/page.js"),
    ),
];

/// The dashboard holds an API key and shows users' names for things. The browser therefore refuses
/// other origins, inline scripts, and any API that parses a string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

pub(crate) fn describe_version() -> Value {
    json!({"title": "raftvec", "version": QDRANT_API_VERSION, "raftvec_version": env!("CARGO_PKG_VERSION")})
}

/// Builds the routes of the version, the dashboard and the OpenAPI document. They hold no data
/// of the cluster, so they need no API key.
pub fn build_asset_routes() -> Router {
    // The page's relative URLs resolve only without the trailing slash.
    let redirect = get(Redirect::permanent("../dashboard"));
    let router = Router::new()
        .route("/", get(Json(describe_version())))
        .route("/dashboard/", redirect);
    ASSETS
        .into_iter()
        .fold(router, |router, (path, content_type, text)| {
            let headers = [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
                (header::CACHE_CONTROL, "no-cache"),
            ];
            router.route(path, get((headers, text)))
        })
}

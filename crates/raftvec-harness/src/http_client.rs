//! The client for plaintext HTTP requests to nodes.

/// Returns a client with its own connection pool. It skips the system's root certificates, which
/// take milliseconds to load.
pub fn build_http_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder()
        .tls_certs_only([])
        .no_proxy()
        .build()
}

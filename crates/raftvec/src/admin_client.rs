//! Calls a node's `/raftvec/` HTTP routes for the admin commands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use raftvec_api::API_KEY_HEADER;
use raftvec_server::{CA_CERTIFICATE_FILE, read_api_key, read_credential_file};
use reqwest::{Certificate, Method, Url};
use serde_json::Value;

/// Exceeds the node's own timeouts, so that its explanation arrives first.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The node that an admin command talks to.
#[derive(clap::Args)]
pub struct AdminClient {
    /// HTTP address of any node
    #[arg(long, env = "RAFTVEC_URL", default_value = "http://127.0.0.1:6333")]
    url: Url,
    /// Directory with the cluster's ca.pem, for an https URL
    #[arg(long, env = "RAFTVEC_TLS_DIR", value_name = "DIR")]
    tls_dir: Option<PathBuf>,
    /// File with the API key
    #[arg(long, env = "RAFTVEC_API_KEY_FILE", value_name = "FILE")]
    api_key_file: Option<PathBuf>,
}

impl AdminClient {
    /// Sends a request to the path `/raftvec/` followed by `segments`, and returns its `result`.
    pub async fn send_request(
        &self,
        method: Method,
        segments: &[&str],
        body: Option<Value>,
    ) -> anyhow::Result<Value> {
        let mut url = self.url.clone();
        url.path_segments_mut()
            .map_err(|()| anyhow!("--url {} must start with http:// or https://", self.url))?
            .pop_if_empty()
            .push("raftvec")
            .extend(segments);
        let mut request = self.build_http_client()?.request(method, url);
        if let Some(path) = &self.api_key_file {
            request = request.header(API_KEY_HEADER, read_api_key(path)?);
        }
        if let Some(body) = body {
            request = request.json(&body);
        }
        let response = request
            .send()
            .await
            .with_context(|| format!("cannot reach --url {}", self.url))?;
        let status = response.status();
        let mut body: Value = response
            .json()
            .await
            .with_context(|| format!("--url {} answered {status} without JSON", self.url))?;
        match body.get_mut("result") {
            Some(result) if status.is_success() => Ok(result.take()),
            _ => bail!(
                "{} ({status})",
                body["status"]["error"]
                    .as_str()
                    .unwrap_or("the request failed")
            ),
        }
    }

    fn build_http_client(&self) -> anyhow::Result<reqwest::Client> {
        let mut builder = reqwest::Client::builder().timeout(REQUEST_TIMEOUT);
        if let Some(directory) = &self.tls_dir {
            let certificate = read_credential_file(&directory.join(CA_CERTIFICATE_FILE))?;
            builder = builder.tls_certs_only([Certificate::from_pem(certificate.as_bytes())?]);
        }
        Ok(builder.build()?)
    }
}

//! Connects the commands to a cluster, given the HTTP address of one node.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use raftvec_api::{API_KEY_HEADER, Collection, Node};
use raftvec_backup::ClusterConnection;
use raftvec_client::{Client, GrpcConfig};
use raftvec_server::{CA_CERTIFICATE_FILE, read_api_key, read_credential_file};
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde_json::Value;
use tonic::transport::{self, ClientTlsConfig};

/// Exceeds the node's own timeouts, so that its explanation arrives first.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

const HELP_HEADING: &str = "Connection";

/// The node that an admin command talks to.
#[derive(clap::Args)]
pub struct AdminClient {
    /// HTTP address of any node
    #[arg(long, help_heading = HELP_HEADING, env = "RAFTVEC_URL", value_parser = parse_url,
        default_value = "http://127.0.0.1:6333")]
    url: Url,
    /// Directory with the cluster's ca.pem, if the nodes have TLS
    #[arg(long, help_heading = HELP_HEADING, env = "RAFTVEC_TLS_DIR", value_name = "DIR")]
    tls_dir: Option<PathBuf>,
    /// File with the API key
    #[arg(long, help_heading = HELP_HEADING, env = "RAFTVEC_API_KEY_FILE", value_name = "FILE")]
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
        let client = self.build_http_client()?;
        let url = self.build_url(&[&["raftvec"], segments].concat());
        let mut request = client.request(method, url);
        if let Some(path) = &self.api_key_file {
            request = request.header(API_KEY_HEADER, read_api_key(path)?);
            // A port with TLS gives no HTTP response, so it never gets the key in plaintext.
            if self.url.scheme() == "http" {
                self.fetch_response(client.get(self.build_url(&["livez"])))
                    .await?;
            }
        }
        if let Some(body) = body {
            request = request.json(&body);
        }
        let response = self.fetch_response(request).await?;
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

    /// Asks the node for the gRPC addresses of the cluster, and connects to those.
    pub async fn connect_grpc(&self) -> anyhow::Result<ClusterConnection> {
        let mut result = self.send_request(Method::GET, &["topology"], None).await?;
        let nodes: Vec<Node> = serde_json::from_value(result["nodes"].take())?;
        let certificate = self
            .read_ca_certificate()?
            .map(transport::Certificate::from_pem);
        // A proxy without TLS may stand before nodes that have it.
        ensure!(
            certificate.is_some() || result["uses_tls"] != true,
            "the nodes behind --url {} have TLS, and this command connects to them; pass --tls-dir",
            self.url
        );
        let config = GrpcConfig {
            tls: certificate.map(|certificate| ClientTlsConfig::new().ca_certificate(certificate)),
            api_key: self.api_key_file.as_deref().map(read_api_key).transpose()?,
            ..GrpcConfig::default()
        };
        let addresses = nodes.into_iter().map(|node| node.grpc_address);
        ClusterConnection::new(addresses.collect(), config)
    }

    fn build_url(&self, segments: &[&str]) -> Url {
        let mut url = self.url.clone();
        url.path_segments_mut()
            .expect("an HTTP URL has a path")
            .pop_if_empty()
            .extend(segments);
        url
    }

    async fn fetch_response(&self, request: RequestBuilder) -> anyhow::Result<Response> {
        let result = request.send().await.map_err(reqwest::Error::without_url);
        result.with_context(|| {
            format!(
                "cannot reach --url {}, which must be the HTTP port of a running node, and \
                 must start with https:// exactly if the node has --tls-dir",
                self.url
            )
        })
    }

    fn has_loopback_url(&self) -> bool {
        let host = self.url.host_str().unwrap_or_default();
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        host == "localhost" || address.is_ok_and(|address| address.is_loopback())
    }

    fn build_http_client(&self) -> anyhow::Result<reqwest::Client> {
        let pem = self.read_ca_certificate()?;
        let certificate = pem.map(|pem| Certificate::from_pem(pem.as_bytes()));
        // Without a list, even an empty one, reqwest requires the system's certificates.
        let builder = reqwest::Client::builder().tls_certs_only(certificate.transpose()?);
        Ok(builder.timeout(REQUEST_TIMEOUT).build()?)
    }

    fn read_ca_certificate(&self) -> anyhow::Result<Option<String>> {
        let is_https = self.url.scheme() == "https";
        let Some(directory) = &self.tls_dir else {
            ensure!(!is_https, "--url {} needs --tls-dir", self.url);
            return Ok(None);
        };
        // The API key would otherwise be sent unencrypted.
        ensure!(
            is_https || self.has_loopback_url(),
            "--tls-dir is set, so --url {} must start with https://, or be that of a local proxy",
            self.url
        );
        read_credential_file(&directory.join(CA_CERTIFICATE_FILE)).map(Some)
    }
}

fn parse_url(text: &str) -> anyhow::Result<Url> {
    ensure!(
        text.starts_with("http://") || text.starts_with("https://"),
        "expected http://HOST:PORT or https://HOST:PORT"
    );
    Ok(text.parse()?)
}

/// Returns the collection that has `name`, or that alias.
pub async fn find_collection(client: &Client, name: &str) -> anyhow::Result<Collection> {
    let topology = client.refresh_topology().await?;
    (topology.resolve_collection(name).cloned())
        .with_context(|| format!("collection {name:?} does not exist"))
}

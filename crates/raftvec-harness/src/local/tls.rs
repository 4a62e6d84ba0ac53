//! TLS and an API key for a local cluster.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use raftvec_client::GrpcConfig;
use tonic::transport::{Certificate, ClientTlsConfig};

use super::{LocalCluster, LocalNode};
use crate::build_http_client;

/// What a client of a cluster with TLS needs.
#[derive(Clone)]
pub(super) struct ClientCredentials {
    ca_certificate: Vec<u8>,
    api_key: String,
}

impl LocalCluster {
    /// Gives each current node a certificate and the API key, which apply at its next start.
    pub fn enable_tls(&mut self) -> Result<()> {
        let directory = self.supervisor.disk_directory.join("certs");
        let get_host = |node: &LocalNode| node.grpc_address.ip().to_string();
        let output = Command::new(&self.options.binary)
            .args(["certs", "--output-dir"])
            .arg(&directory)
            .args(self.nodes.iter().map(get_host))
            .output()?;
        ensure!(output.status.success(), "`certs` failed: {output:?}");
        let api_key_path = directory.join("api-key");
        let credentials = ClientCredentials {
            ca_certificate: fs::read(directory.join("ca.pem"))?,
            api_key: fs::read_to_string(&api_key_path)?.trim().to_owned(),
        };
        for node in &mut self.nodes {
            node.credentials = Some(credentials.clone());
            node.arguments.extend([
                format!("--tls-dir={}", directory.join(get_host(node)).display()),
                format!("--api-key-file={}", api_key_path.display()),
            ]);
        }
        Ok(())
    }
}

impl LocalNode {
    /// Returns the configuration of a client that this node accepts.
    pub fn build_grpc_config(&self) -> GrpcConfig {
        let mut config = GrpcConfig::default();
        if let Some(credentials) = &self.credentials {
            let certificate = Certificate::from_pem(&credentials.ca_certificate);
            config.tls = Some(ClientTlsConfig::new().ca_certificate(certificate));
            config.api_key = Some(credentials.api_key.clone());
        }
        config
    }

    /// Builds a GET request without an API key.
    pub(super) fn build_get_request(&self, path: &str) -> Result<reqwest::RequestBuilder> {
        let address = self.http_address;
        let Some(credentials) = &self.credentials else {
            return Ok(build_http_client()?.get(format!("http://{address}{path}")));
        };
        let client = reqwest::Client::builder()
            .tls_certs_only([reqwest::Certificate::from_pem(&credentials.ca_certificate)?])
            .no_proxy()
            .build()?;
        Ok(client.get(format!("https://{address}{path}")))
    }
}

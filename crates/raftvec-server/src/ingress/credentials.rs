//! The node's TLS identity and API keys.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum_server::tls_rustls::RustlsConfig;
use raftvec_auth::KeyStore;
use raftvec_transport::{PeerTls, TlsError};
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

use crate::NodeConfig;
use crate::ingress::key_file::watch_key_file;

/// File in `--tls-dir` with the certificate of the cluster's certificate authority.
pub const CA_CERTIFICATE_FILE: &str = "ca.pem";
/// File in `--tls-dir` with the node's certificate.
pub const NODE_CERTIFICATE_FILE: &str = "node.pem";
/// File in `--tls-dir` with the node's private key.
pub const NODE_KEY_FILE: &str = "node.key";

pub(crate) struct Credentials {
    pub tls: Option<TlsIdentity>,
    pub api_keys: Option<Arc<KeyStore>>,
}

impl Credentials {
    pub fn load(config: &NodeConfig) -> anyhow::Result<Self> {
        Ok(Self {
            tls: config
                .tls_dir
                .as_deref()
                .map(TlsIdentity::load)
                .transpose()?,
            api_keys: config
                .api_key_file
                .as_deref()
                .map(watch_key_file)
                .transpose()?,
        })
    }

    /// Refuses an address that other machines can reach, unless all traffic is authenticated.
    pub fn check_listen_address(&self, flag: &str, address: SocketAddr) -> anyhow::Result<()> {
        ensure!(
            address.ip().is_loopback() || (self.tls.is_some() && self.api_keys.is_some()),
            "{flag} {address} is not a loopback address, so --tls-dir and --api-key-file are \
             required; `raftvec certs` creates both"
        );
        Ok(())
    }
}

/// PEM text of the files in `--tls-dir`.
pub(crate) struct TlsIdentity {
    ca_certificate: String,
    certificate: String,
    private_key: String,
}

impl TlsIdentity {
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        select_tls_provider();
        Ok(Self {
            ca_certificate: read_credential_file(&directory.join(CA_CERTIFICATE_FILE))?,
            certificate: read_credential_file(&directory.join(NODE_CERTIFICATE_FILE))?,
            private_key: read_credential_file(&directory.join(NODE_KEY_FILE))?,
        })
    }

    pub fn build_peer_tls(&self) -> Result<PeerTls, TlsError> {
        PeerTls::from_pem(&self.ca_certificate, &self.certificate, &self.private_key)
    }

    pub fn build_peer_client_config(&self) -> ClientTlsConfig {
        ClientTlsConfig::new()
            .ca_certificate(Certificate::from_pem(&self.ca_certificate))
            .identity(Identity::from_pem(&self.certificate, &self.private_key))
    }

    pub async fn build_http_server_config(&self) -> std::io::Result<RustlsConfig> {
        RustlsConfig::from_pem(
            self.certificate.clone().into(),
            self.private_key.clone().into(),
        )
        .await
    }
}

/// Makes aws-lc the TLS provider of the process, unless it has one. `qdrant-client` also compiles in
/// ring, which tonic would prefer, and with two providers rustls has no default.
pub fn select_tls_provider() {
    _ = tokio_rustls::rustls::crypto::aws_lc_rs::default_provider().install_default();
}

/// Reads a certificate or key, without the byte order mark that some editors add.
pub fn read_credential_file(path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Reads a client's API key from `path`, ignoring the white space around it.
pub fn read_api_key(path: &Path) -> anyhow::Result<String> {
    let text = read_credential_file(path)?;
    let api_key = text.trim();
    ensure!(
        !api_key.is_empty() && api_key.bytes().all(|byte| byte.is_ascii_graphic()),
        "--api-key-file {path:?} must hold one key of printable ASCII characters without spaces"
    );
    Ok(api_key.to_owned())
}

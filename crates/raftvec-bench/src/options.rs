//! Options that several scenarios share. Commits are compared with the same command line, so
//! names and defaults must not change.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use raftvec_client::GrpcConfig;
use raftvec_server::{CA_CERTIFICATE_FILE, read_api_key, read_credential_file};
use serde::Serialize;
use tonic::transport::{Certificate, ClientTlsConfig};

/// The options of every scenario.
#[derive(Clone, clap::Args, Serialize)]
pub struct CommonOptions {
    /// Rows in the shard
    #[arg(long, default_value_t = 3_000_000)]
    pub rows: u64,
    /// Tenants, with Zipf-distributed sizes
    #[arg(long, default_value_t = 1)]
    pub tenants: u32,
    /// Values in each vector
    #[arg(long, default_value_t = 128)]
    pub dimension: usize,
    /// Seed of the data, the queries and the writes
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Length of each downtime and measurement; warm-ups scale with it
    #[arg(long, value_name = "SECONDS", default_value_t = 10.0, value_parser = parse_phase_seconds)]
    phase_s: f64,
    /// Print the report as one JSON object
    #[arg(long)]
    #[serde(skip)]
    pub json: bool,
}

impl CommonOptions {
    pub fn get_phase_duration(&self) -> Duration {
        Duration::from_secs_f64(self.phase_s)
    }
}

fn parse_phase_seconds(text: &str) -> Result<f64> {
    let seconds = text.parse()?;
    ensure!(
        (0.1..=86_400.0).contains(&seconds),
        "it must be between 0.1 and 86400"
    );
    Ok(seconds)
}

/// The cluster of a scenario that does not stop nodes.
#[derive(Clone, Default, clap::Args)]
pub struct ClusterSelection {
    /// Start one node instead of three
    #[arg(long, conflicts_with = "addresses")]
    single_node: bool,
    #[command(flatten)]
    pub remote: RemoteCluster,
}

/// A cluster that is already running.
#[derive(Clone, Default, clap::Args)]
pub struct RemoteCluster {
    /// gRPC addresses of a running cluster, in which a collection is created and then deleted
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub addresses: Vec<String>,
    /// Directory with that cluster's ca.pem
    #[arg(long, value_name = "DIR", requires = "addresses")]
    tls_dir: Option<PathBuf>,
    /// File with that cluster's API key
    #[arg(long, value_name = "FILE", requires = "addresses")]
    api_key_file: Option<PathBuf>,
}

impl ClusterSelection {
    pub fn get_local_node_count(&self) -> usize {
        match (self.remote.addresses.is_empty(), self.single_node) {
            (false, _) => 0,
            (true, true) => 1,
            (true, false) => 3,
        }
    }
}

impl RemoteCluster {
    pub fn build_grpc_config(&self) -> Result<GrpcConfig> {
        let mut config = GrpcConfig::default();
        if let Some(directory) = &self.tls_dir {
            let certificate =
                Certificate::from_pem(read_credential_file(&directory.join(CA_CERTIFICATE_FILE))?);
            config.tls = Some(ClientTlsConfig::new().ca_certificate(certificate));
        }
        config.api_key = self.api_key_file.as_deref().map(read_api_key).transpose()?;
        Ok(config)
    }
}

//! Options that several scenarios share. Commits are compared with the same command line, so
//! names and defaults must not change.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use raftvec_client::GrpcConfig;
use raftvec_harness::{Dataset, Distribution, LoadRates, VectorFile};
use raftvec_server::{CA_CERTIFICATE_FILE, read_api_key, read_credential_file};
use serde::Serialize;
use tonic::transport::{Certificate, ClientTlsConfig};

use crate::system::System;

/// The API that raftvec's queries and writes use.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Interface {
    Grpc,
    /// gRPC without multiplexed streams
    Unary,
    Http,
}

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
    /// Embedding generations; every row has a vector of each
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=2))]
    pub generations: u64,
    /// Give items string ids and payloads with two indexed fields, on which a third of the queries filter
    #[arg(long)]
    pub payloads: bool,
    /// Use isotropic Gaussian vectors
    #[arg(long)]
    pub isotropic: bool,
    /// Use the rows of this float32 .npy matrix as vectors
    #[arg(long, value_name = "FILE", conflicts_with = "isotropic")]
    pub vectors_file: Option<PathBuf>,
    /// The API for queries and writes to a local raftvec cluster
    #[arg(long, value_enum, default_value_t = Interface::Grpc)]
    pub interface: Interface,
    /// Cores that each node of a one-shard cluster is pinned to, if two remain for the load generator
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    pub cores_per_node: u16,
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

    pub fn create_dataset(&self) -> Result<Dataset> {
        let mut dataset = Dataset::new(
            self.seed,
            self.rows,
            self.tenants,
            self.dimension,
            self.generations,
        )?;
        dataset.has_payloads = self.payloads;
        if let Some(path) = &self.vectors_file {
            dataset.distribution =
                Distribution::File(VectorFile::load(path, &dataset.corpus, self.dimension)?);
        } else if self.isotropic {
            dataset.distribution = Distribution::Isotropic;
        }
        Ok(dataset)
    }

    /// Returns the arguments that select the same dataset and phase length.
    pub fn list_arguments(&self) -> Vec<String> {
        let mut arguments = vec![
            format!("--rows={}", self.rows),
            format!("--tenants={}", self.tenants),
            format!("--dimension={}", self.dimension),
            format!("--seed={}", self.seed),
            format!("--cores-per-node={}", self.cores_per_node),
            format!("--phase-s={}", self.phase_s),
            format!("--generations={}", self.generations),
            format!("--interface={:?}", self.interface).to_lowercase(),
        ];
        arguments.extend(self.payloads.then(|| "--payloads".to_owned()));
        arguments.extend(self.isotropic.then(|| "--isotropic".to_owned()));
        let vectors_file = self.vectors_file.as_ref();
        arguments.extend(vectors_file.map(|path| format!("--vectors-file={}", path.display())));
        arguments
    }
}

pub fn parse_phase_seconds(text: &str) -> Result<f64> {
    let seconds = text.parse()?;
    ensure!(
        (0.1..=86_400.0).contains(&seconds),
        "it must be between 0.1 and 86400"
    );
    Ok(seconds)
}

/// The options of a scenario with open-loop load on three local nodes.
#[derive(clap::Args)]
pub struct LoadOptions {
    #[command(flatten)]
    pub common: CommonOptions,
    /// Queries per second
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
    query_rate: u32,
    /// Upserts and deletes per second
    #[arg(long, default_value_t = 4_000)]
    write_rate: u32,
    #[command(flatten)]
    qdrant: QdrantOptions,
}

impl LoadOptions {
    pub fn get_rates(&self) -> LoadRates {
        LoadRates {
            queries_per_s: self.query_rate,
            operations_per_s: self.write_rate,
        }
    }

    pub fn select_cluster(&self) -> ClusterSelection {
        ClusterSelection {
            qdrant: self.qdrant.clone(),
            ..ClusterSelection::default()
        }
    }
}

/// Selects and tunes Qdrant.
#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct QdrantOptions {
    /// Run a Qdrant cluster from this binary; needs a build with the `qdrant` feature
    #[arg(long, value_name = "PATH")]
    pub qdrant_binary: Option<PathBuf>,
    /// Qdrant's hnsw_ef [default: 84 with one tenant, otherwise 40]
    #[arg(long, value_name = "EF", requires = "qdrant_binary")]
    pub qdrant_ef: Option<u64>,
    /// Keep Qdrant's loaded shard in this directory, and start later runs from it
    #[arg(long, value_name = "DIR", requires = "qdrant_binary")]
    pub qdrant_cache_dir: Option<PathBuf>,
}

impl QdrantOptions {
    /// Returns `None` without `--qdrant-binary`.
    #[cfg(feature = "qdrant")]
    pub fn create_system(&self, common: &CommonOptions) -> Result<Option<Box<dyn System>>> {
        Ok(match &self.qdrant_binary {
            Some(binary) => Some(Box::new(crate::qdrant::Qdrant::new(binary, self, common)?)),
            None => None,
        })
    }

    #[cfg(not(feature = "qdrant"))]
    pub fn create_system(&self, _: &CommonOptions) -> Result<Option<Box<dyn System>>> {
        ensure!(
            self.qdrant_binary.is_none(),
            "--qdrant-binary needs `cargo build --release -p raftvec-bench --features qdrant`"
        );
        Ok(None)
    }
}

/// The cluster on which a scenario runs.
#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct ClusterSelection {
    /// Start one node instead of three
    #[arg(long, conflicts_with = "addresses")]
    single_node: bool,
    #[command(flatten)]
    pub remote: RemoteCluster,
    #[command(flatten)]
    pub qdrant: QdrantOptions,
}

/// A cluster that is already running.
#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct RemoteCluster {
    /// gRPC addresses of a running cluster, in which a collection is created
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

//! Runs the scenarios on a local Qdrant cluster. `docs/reference/benchmarks.md` lists its settings.

mod admin;
mod cache;
mod database;
mod payload;

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use raftvec_harness::{Database, Dataset, LocalCluster, LocalNode};

use self::admin::Admin;
use self::cache::ShardCache;
use self::database::QdrantDatabase;
use crate::options::{CommonOptions, Interface, QdrantOptions};
use crate::system::{RowCache, System};

const COLLECTION_NAME: &str = "synthetic";
const TENANT_FIELD: &str = "tenant";
const SNAPSHOT_DIRECTORY: &str = "snapshots";

pub struct Qdrant {
    binary: PathBuf,
    search_ef: Option<u64>,
    cache: Option<ShardCache>,
}

impl Qdrant {
    pub fn new(binary: &Path, options: &QdrantOptions, common: &CommonOptions) -> Result<Self> {
        ensure!(
            common.generations == 1 && common.interface != Interface::Http,
            "--qdrant-binary supports neither --generations 2 nor --interface http"
        );
        let cache_directory = options.qdrant_cache_dir.as_deref();
        let binary = binary
            .canonicalize()
            .with_context(|| format!("cannot find --qdrant-binary={binary:?}"))?;
        let cache = cache_directory.map(|directory| ShardCache::new(directory, &binary, common));
        Ok(Self {
            search_ef: options.qdrant_ef,
            cache: cache.transpose()?,
            binary,
        })
    }
}

#[async_trait(?Send)]
impl System for Qdrant {
    fn get_binary(&self) -> PathBuf {
        self.binary.clone()
    }

    async fn start_cluster(
        &self,
        cluster: &mut LocalCluster,
        dataset: &Dataset,
    ) -> Result<Box<dyn Database>> {
        // Qdrant admits one peer at a time.
        for node in &mut cluster.nodes {
            node.add_arguments = add_arguments;
            node.start()?;
            node.wait_until_ready().await?;
        }
        let admin = Admin::new(&cluster.nodes)?;
        admin.create_collection(dataset).await?;
        let database = QdrantDatabase::new(admin, &cluster.nodes, dataset, self.search_ef)?;
        Ok(Box::new(database))
    }

    fn get_row_cache(&self) -> Option<&dyn RowCache> {
        Some(self.cache.as_ref()?)
    }
}

/// Disables telemetry and binds every listener to the node's loopback address. Other `QDRANT__`
/// variables are inherited.
fn add_arguments(node: &LocalNode, command: &mut Command) {
    command
        .arg("--disable-telemetry")
        .arg(format!("--uri=http://{}", node.peer_address));
    let first_address = node.join_addresses[0];
    if node.peer_address != first_address {
        command.arg(format!("--bootstrap=http://{first_address}"));
    }
    let format_path = |name| node.data_directory.join(name).display().to_string();
    let settings = [
        ("SERVICE__HOST", node.http_address.ip().to_string()),
        ("SERVICE__HTTP_PORT", node.http_address.port().to_string()),
        ("SERVICE__GRPC_PORT", node.grpc_address.port().to_string()),
        ("CLUSTER__ENABLED", true.to_string()),
        ("CLUSTER__P2P__PORT", node.peer_address.port().to_string()),
        ("STORAGE__STORAGE_PATH", format_path("storage")),
        ("STORAGE__SNAPSHOTS_PATH", format_path(SNAPSHOT_DIRECTORY)),
        ("LOGGER__ON_DISK__ENABLED", true.to_string()),
        (
            "LOGGER__ON_DISK__LOG_FILE",
            node.log_path.display().to_string(),
        ),
        ("LOGGER__ON_DISK__BUFFER_SIZE_BYTES", 0.to_string()),
        // The access log would have a line for each poll.
        (
            "LOGGER__ON_DISK__LOG_LEVEL",
            "info,actix_web=warn".to_owned(),
        ),
    ];
    command
        .envs(settings.map(|(name, value)| (format!("QDRANT__{name}"), value)))
        // Peers download snapshots over HTTP.
        .env("NO_PROXY", "127.0.0.0/8")
        // Qdrant reads configuration files from, and writes a marker to, its working directory.
        .current_dir(node.data_directory.parent().unwrap_or(Path::new(".")));
}

//! The databases that a scenario can run on.

use std::path::PathBuf;

use anyhow::Result;
use async_trait::async_trait;
use raftvec_client::GrpcConfig;
use raftvec_harness::{Database, Dataset, HttpDatabase, LocalCluster, LocalNode, RaftvecDatabase};

use crate::options::Interface;

/// A server binary, and how to form a cluster of it.
#[async_trait(?Send)]
pub trait System {
    fn get_binary(&self) -> PathBuf;

    /// Starts the nodes and creates an empty collection for `dataset`.
    async fn start_cluster(
        &self,
        cluster: &mut LocalCluster,
        dataset: &Dataset,
    ) -> Result<Box<dyn Database>>;

    fn get_row_cache(&self) -> Option<&dyn RowCache> {
        None
    }
}

/// A copy of a freshly loaded collection, which replaces the bulk load of later runs.
#[async_trait(?Send)]
pub trait RowCache {
    /// Fills every replica of an empty collection. Returns false if there is no copy yet.
    async fn restore_rows(&self, nodes: &[LocalNode]) -> Result<bool>;

    async fn save_rows(&self, nodes: &[LocalNode]) -> Result<()>;
}

/// A `raftvec` binary with default settings.
pub struct Raftvec {
    pub binary: PathBuf,
    pub interface: Interface,
}

#[async_trait(?Send)]
impl System for Raftvec {
    fn get_binary(&self) -> PathBuf {
        self.binary.clone()
    }

    async fn start_cluster(
        &self,
        cluster: &mut LocalCluster,
        dataset: &Dataset,
    ) -> Result<Box<dyn Database>> {
        cluster.start_nodes()?;
        cluster.initialize().await?;
        let addresses = cluster.list_grpc_addresses();
        let config = GrpcConfig {
            use_unary_calls: self.interface != Interface::Grpc,
            ..GrpcConfig::default()
        };
        let database = RaftvecDatabase::create(&addresses, &config, dataset).await?;
        Ok(match self.interface {
            Interface::Grpc | Interface::Unary => Box::new(database),
            Interface::Http => Box::new(HttpDatabase::new(database)?),
        })
    }
}

//! Keeps a snapshot of a freshly loaded shard, so that later runs skip Qdrant's index build.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use async_trait::async_trait;
use futures::future::try_join_all;
use raftvec_harness::LocalNode;

use super::{Admin, COLLECTION_NAME, SNAPSHOT_DIRECTORY};
use crate::options::CommonOptions;
use crate::system::RowCache;

const RESTORED_FILE_NAME: &str = "cached.snapshot";

/// The snapshot file of one dataset, which may not exist yet.
pub struct ShardCache(PathBuf);

impl ShardCache {
    pub fn new(directory: &Path, options: &CommonOptions) -> Self {
        let CommonOptions {
            rows,
            tenants,
            dimension,
            seed,
            payloads,
            isotropic,
            vectors_file,
            ..
        } = options;
        let source = match vectors_file.as_deref().and_then(Path::file_stem) {
            Some(name) => name.to_string_lossy(),
            None if *isotropic => "isotropic".into(),
            None => "topics".into(),
        };
        Self(directory.join(format!(
            "{source}-payloads-{payloads}-rows-{rows}-tenants-{tenants}-dimension-{dimension}-seed-{seed}.snapshot"
        )))
    }
}

#[async_trait(?Send)]
impl RowCache for ShardCache {
    async fn restore_rows(&self, nodes: &[LocalNode]) -> Result<bool> {
        if !self.0.exists() {
            return Ok(false);
        }
        let admin = &Admin::new(nodes)?;
        try_join_all(nodes.iter().enumerate().map(|(index, node)| async move {
            link_or_copy_file(&self.0, &get_snapshot_path(node, RESTORED_FILE_NAME))?;
            admin.restore_snapshot(index, RESTORED_FILE_NAME).await?;
            admin.delete_snapshot(index, RESTORED_FILE_NAME).await
        }))
        .await?;
        Ok(true)
    }

    async fn save_rows(&self, nodes: &[LocalNode]) -> Result<()> {
        let admin = Admin::new(nodes)?;
        let name = admin.create_snapshot(0).await?;
        link_or_copy_file(&get_snapshot_path(&nodes[0], &name), &self.0)?;
        admin.delete_snapshot(0, &name).await
    }
}

fn get_snapshot_path(node: &LocalNode, name: &str) -> PathBuf {
    node.data_directory.join(format!(
        "{SNAPSHOT_DIRECTORY}/{COLLECTION_NAME}/shards/0/{name}"
    ))
}

/// An interrupted copy leaves no file at `destination`.
fn link_or_copy_file(source: &Path, destination: &Path) -> Result<()> {
    destination.parent().map(fs::create_dir_all).transpose()?;
    let partial_path = destination.with_extension("partial");
    fs::hard_link(source, destination)
        .or_else(|_| {
            fs::copy(source, &partial_path).and_then(|_| fs::rename(&partial_path, destination))
        })
        .with_context(|| format!("cannot copy {source:?} to {destination:?}"))
}

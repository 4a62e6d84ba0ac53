//! Keeps a snapshot of a freshly loaded shard, so that later runs skip Qdrant's index build.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use async_trait::async_trait;
use futures::future::try_join_all;
use raftvec_harness::LocalNode;
use xxhash_rust::xxh3::Xxh3;

use super::admin::build_index_settings;
use super::{Admin, COLLECTION_NAME, SNAPSHOT_DIRECTORY};
use crate::options::CommonOptions;
use crate::system::RowCache;

const RESTORED_FILE_NAME: &str = "cached.snapshot";

/// The snapshot file of one dataset, which may not exist yet.
pub struct ShardCache(PathBuf);

impl ShardCache {
    /// The file's name covers everything that affects its contents.
    pub fn new(directory: &Path, binary: &Path, options: &CommonOptions) -> Result<Self> {
        let CommonOptions {
            rows,
            tenants,
            dimension,
            seed,
            payloads,
            isotropic,
            ..
        } = options;
        let is_setting =
            |(name, _): &(OsString, _)| name.as_encoded_bytes().starts_with(b"QDRANT__");
        let variables = BTreeMap::from_iter(env::vars_os().filter(is_setting));
        let settings = build_index_settings(*tenants > 1);
        let mut hasher = Xxh3::new();
        hasher
            .update(format!("{seed} {payloads} {isotropic} {variables:?} {settings:?}").as_bytes());
        for path in [binary].into_iter().chain(options.vectors_file.as_deref()) {
            hasher.update(&fs::read(path).with_context(|| format!("cannot read {path:?}"))?);
        }
        Ok(Self(directory.join(format!(
            "rows-{rows}-tenants-{tenants}-dimension-{dimension}-{:016x}.snapshot",
            hasher.digest()
        ))))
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

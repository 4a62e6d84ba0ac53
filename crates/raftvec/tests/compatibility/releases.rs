//! The previous release, whose binary `scripts/build-previous-release` builds.

use std::path::PathBuf;

use anyhow::{Context, Result};

pub const PREVIOUS_RELEASE: &str = "0.4.0";
pub const PREVIOUS_CLUSTER_VERSION: u32 = raftvec_api::CLUSTER_VERSION_4;

pub fn find_release_binary(name: &str) -> Result<PathBuf> {
    let directory = std::env::var_os("RAFTVEC_RELEASE_DIRECTORY");
    let directory = directory.context("RAFTVEC_RELEASE_DIRECTORY is not set")?;
    Ok(PathBuf::from(directory).join(format!("raftvec-{name}")))
}

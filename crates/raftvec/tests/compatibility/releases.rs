//! The released versions, whose binaries `scripts/build-previous-release` builds.

use std::path::PathBuf;

use anyhow::{Context, Result};
use raftvec_api::{CLUSTER_VERSION_1, CLUSTER_VERSION_2};

#[derive(Clone, Copy)]
pub struct Release {
    pub name: &'static str,
    pub cluster_version: u32,
}

pub const RELEASE_0_1: Release = Release {
    name: "0.1.0",
    cluster_version: CLUSTER_VERSION_1,
};
pub const RELEASE_0_2: Release = Release {
    name: "0.2.0",
    cluster_version: CLUSTER_VERSION_2,
};

pub fn find_release_binary(name: &str) -> Result<PathBuf> {
    let directory = std::env::var_os("RAFTVEC_RELEASE_DIRECTORY");
    let directory = directory.context("RAFTVEC_RELEASE_DIRECTORY is not set")?;
    Ok(PathBuf::from(directory).join(format!("raftvec-{name}")))
}

//! Refuses the parts of a request that a node of an earlier release would ignore.

use crate::{CLUSTER_VERSION_4, Result, check_cluster_version, read_request};

impl read_request::Operation {
    /// Refuses the read if a node of `cluster_version` would answer another one.
    pub fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        match self {
            Self::Query(query) if query.search_after.is_some() => {
                check_cluster_version("search_after", CLUSTER_VERSION_4, cluster_version)
            }
            _ => Ok(()),
        }
    }
}

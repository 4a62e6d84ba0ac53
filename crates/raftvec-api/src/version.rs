//! The cluster version, which decides the formats that nodes exchange and replicate.
//!
//! The catalog raises it once every node supports a greater one. It never falls. A shard command's
//! `format_version` is the cluster version under which it was proposed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::{Error, Result, ShardRoute, Topology};

/// The formats of release 0.1.0.
pub const CLUSTER_VERSION_1: u32 = 1;
/// The formats of release 0.2.0.
pub const CLUSTER_VERSION_2: u32 = 2;
/// The formats of release 0.3.0.
pub const CLUSTER_VERSION_3: u32 = 3;
/// The formats of release 0.4.0.
pub const CLUSTER_VERSION_4: u32 = 4;
/// The formats of release 0.5.0.
pub const CLUSTER_VERSION_5: u32 = 5;
/// The least version at which this build serves clients. Data of earlier versions opens, and serves
/// once the version has risen.
pub const MIN_CLUSTER_VERSION: u32 = CLUSTER_VERSION_4;
/// The greatest version that this build supports, and the version of a new cluster.
pub const MAX_CLUSTER_VERSION: u32 = CLUSTER_VERSION_5;

/// The greatest cluster version that a node knows to be committed. Clones share the value.
#[derive(Clone, Debug)]
pub struct ClusterVersion(Arc<AtomicU32>);

impl ClusterVersion {
    /// Starts at `version`.
    pub fn new(version: u32) -> Self {
        Self(Arc::new(AtomicU32::new(version)))
    }

    /// Returns the version. Another node may already know a greater one.
    pub fn get(&self) -> u32 {
        self.0.load(Ordering::Acquire)
    }

    /// Raises the value to `version`, unless it is greater already.
    pub fn raise_to(&self, version: u32) {
        self.0.fetch_max(version, Ordering::AcqRel);
    }
}

/// How to upgrade a cluster whose version is below [`MIN_CLUSTER_VERSION`].
pub const FULL_STOP_UPGRADE_STEP: &str = "stop all nodes of releases before 0.4.0 and start them \
    upgraded, or do a rolling upgrade to 0.4.0 first";

/// Fails with `UNAVAILABLE` if `cluster_version` is less than [`MIN_CLUSTER_VERSION`].
pub fn check_min_cluster_version(cluster_version: u32) -> Result<()> {
    if cluster_version >= MIN_CLUSTER_VERSION {
        return Ok(());
    }
    Err(Error::unavailable(format!(
        "the cluster has version {cluster_version}, and this release needs {MIN_CLUSTER_VERSION} or \
         greater; the version rises once every node runs upgraded or has been removed: \
         {FULL_STOP_UPGRADE_STEP}"
    )))
}

/// Refuses a request that `evidence` shows to come from a `program` of release 0.1.0 or 0.2.0.
pub fn create_old_program_error(program: &str, evidence: &str) -> Error {
    Error::failed_precondition(format!(
        "{evidence}: {program} of a release before 0.3.0 is not supported; use that of release {}",
        env!("CARGO_PKG_VERSION")
    ))
}

/// Refuses `feature` if `cluster_version` is less than `required_version`.
pub fn check_cluster_version(
    feature: &str,
    required_version: u32,
    cluster_version: u32,
) -> Result<()> {
    if cluster_version >= required_version {
        return Ok(());
    }
    Err(Error::failed_precondition(format!(
        "{feature} requires cluster version {required_version}, but the cluster has version \
         {cluster_version}; upgrade every node that `raftvec cluster status` lists as older"
    )))
}

impl ShardRoute {
    /// Creates the route of a sender of this release that knows no layout.
    pub fn new(collection_uuid: impl Into<String>, shard_index: u32) -> Self {
        Self {
            collection_uuid: collection_uuid.into(),
            shard_index,
            layout_epoch: Some(0),
            max_cluster_version: MAX_CLUSTER_VERSION,
            ..Self::default()
        }
    }
}

impl Topology {
    /// Returns the collection that has `name`, or that alias.
    pub fn resolve_collection(&self, name: &str) -> Option<&crate::Collection> {
        let name = self.aliases.get(name).map_or(name, String::as_str);
        (self.collections.iter())
            .find(|known| known.spec.as_ref().is_some_and(|spec| spec.name == name))
    }

    /// Returns the cluster version. A node of release 0.1.0 does not set the field.
    pub fn get_cluster_version(&self) -> u32 {
        self.cluster_version.max(CLUSTER_VERSION_1)
    }
}

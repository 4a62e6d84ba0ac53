//! Keeps the proxies, commands and Rust clients of earlier releases away from cluster version 5.
//!
//! Such a router gives some requests another effect than this release does, and the requests of
//! 0.3.0 and 0.4.0 cannot be told apart. While one is active, the version stays at 4, so an upgrade
//! of the nodes does not interrupt it.

use std::time::Duration;

use raftvec_api::{CLUSTER_VERSION_5, Error, Result, ShardRoute};
use tokio::time::Instant;

use crate::context::NodeContext;

/// A router counts as active for this long after a request.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);

/// The port at which a routed request arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestPort {
    /// The sender is a proxy, a command or a Rust client.
    Client,
    /// The sender is a node, whose own heartbeats report its release.
    Peer,
}

impl NodeContext {
    /// Refuses the sender of `route` if it does not support the cluster version.
    pub fn admit_router(&self, route: &ShardRoute, port: RequestPort) -> Result<()> {
        if route.max_cluster_version >= CLUSTER_VERSION_5 {
            return Ok(());
        }
        let cluster_version = self.cluster_version.get();
        if cluster_version >= CLUSTER_VERSION_5 {
            return Err(Error::failed_precondition(format!(
                "the cluster has version {cluster_version}, which a proxy, command or Rust client \
                 of a release before 0.5.0 does not support; use that of release {}",
                env!("CARGO_PKG_VERSION")
            )));
        }
        if port == RequestPort::Client {
            *self.older_router_request_time.lock() = Some(Instant::now());
        }
        Ok(())
    }

    /// A process that has just started does not know of the requests to its predecessor.
    pub fn may_have_older_router(&self) -> bool {
        self.has_older_router()
            || self.cluster_version.get() < CLUSTER_VERSION_5
                && self.started_at.elapsed() < ACTIVITY_TIMEOUT
    }

    fn has_older_router(&self) -> bool {
        let request_time = *self.older_router_request_time.lock();
        request_time.is_some_and(|time| time.elapsed() < ACTIVITY_TIMEOUT)
    }

    pub fn get_older_router_warning(&self) -> Option<String> {
        self.has_older_router().then(|| {
            format!(
                "a proxy, command or Rust client of a release before 0.5.0 has sent a request to \
                 node {:?} in the last {ACTIVITY_TIMEOUT:?}; until it is upgraded or stopped, the \
                 cluster version does not rise above 4",
                self.config.name
            )
        })
    }
}

//! A local cluster whose processes, links, disks and clocks can fail. It needs no privileges.

mod cluster;
mod conditions;
mod disk;
mod node;
mod preload;
mod proxy;

pub use cluster::{FaultCluster, FaultClusterConfig};
pub use preload::{Breakpoint, Preload};
pub use proxy::Proxy;

//! How a node becomes and stays a member of a cluster.

mod bootstrap;
mod heartbeat;
mod join;
mod join_addresses;
mod name_check;
mod older_node;
mod older_router;
mod probe;
mod removal_check;

use bootstrap::WaitingNode;
pub(crate) use heartbeat::{HEARTBEAT_INTERVAL, REPORT_INTERVAL};
pub(crate) use name_check::ReplicaAddressResolver;
pub use older_router::RequestPort;

//! How a node becomes and stays a member of a cluster.

mod bootstrap;
mod contacts;
mod heartbeat;
mod join;
mod join_addresses;
mod name_check;
mod node_file;
mod older_node;
mod probe;
mod removal_check;

use bootstrap::WaitingNode;
pub(crate) use contacts::Contacts;
pub(crate) use heartbeat::{HEARTBEAT_INTERVAL, REPORT_INTERVAL};
pub(crate) use name_check::{NameCheck, ReplicaAddressResolver};
pub(crate) use node_file::{NodeFile, StoredNode};
pub(crate) use probe::PeerIdentity;
pub(crate) use removal_check::REMOVAL_CHECK_MESSAGE;

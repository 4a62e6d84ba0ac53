//! Learns the identity and the topology of the cluster.

pub(crate) mod any_node;
pub(crate) mod cluster_identity;
pub(crate) mod topology;

//! Sends one call to one node.

pub(crate) mod connector;
pub(crate) mod grpc;
pub(crate) mod response_memory;

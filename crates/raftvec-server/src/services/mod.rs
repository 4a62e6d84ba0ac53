//! The gRPC services, and the path from a request to a replica.

pub(crate) mod admin_service;
pub(crate) mod connector;
pub(crate) mod data_service;
pub(crate) mod shard_service;
pub(crate) mod stream_service;

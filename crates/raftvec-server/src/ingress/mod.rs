//! Accepts connections, and authenticates and admits their requests.

pub(crate) mod admission;
pub(crate) mod authentication;
mod body_encoding;
pub(crate) mod connection_backlog;
pub(crate) mod connection_eviction;
pub(crate) mod connection_monitor;
pub(crate) mod connections;
pub(crate) mod credentials;
pub(crate) mod draining;
pub(crate) mod grpc_server;
pub(crate) mod http_ingress;
pub(crate) mod key_file;
pub(crate) mod listeners;
pub(crate) mod scheduling_layer;
pub(crate) mod stream_admission;
pub(crate) mod tenant_hint;

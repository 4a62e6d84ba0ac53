//! Backup and restore on a node.

pub(crate) mod bucket_source;
pub(crate) mod bucket_transfers;
pub(crate) mod capture;
pub(crate) mod continuous;
pub(crate) mod restore_memory;
mod runtime_thread;
pub(crate) mod service;

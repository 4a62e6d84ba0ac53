//! Backup and restore on a node.

pub(crate) mod capture;
pub(crate) mod restore_reservation;
pub(crate) mod service;

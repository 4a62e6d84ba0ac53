//! The durable log of every Raft group on a node, independent of the Raft library.
//!
//! A change to a [`GroupLog`] is visible at once. One writer collects the pending changes of all
//! groups into an atomic batch, syncs it, updates each group's marker and only then reports the
//! changes as durable. The marker lives outside the data directory, so comparing it with the disk
//! at startup shows whether the disk still holds everything that was acknowledged.
//!
//! Two backends share that logic: raft-engine ([`LogStore::open`]) and an in-memory disk for
//! deterministic tests ([`SimulatedLogDisk`]).

mod backend;
mod commit;
mod engine;
mod error;
mod group_log;
mod group_state;
mod marker;
mod record;
mod simulated;
mod store;

pub use engine::{LogConfig, is_erasure_error, is_log_thread};
pub use error::{LogError, Result};
pub use group_log::GroupLog;
pub use raftvec_rejoin::DiskState;
pub use record::GroupIdentity;
pub use simulated::{LogDiskImage, SimulatedLogDisk};
pub use store::LogStore;

//! Decision logic for a replica that cannot prove that its disk is current.
//!
//! Raft assumes that a replica remembers every vote and acknowledgement. An empty, restored or
//! silently truncated disk breaks that assumption. Such a replica polls its group for an upper
//! bound on what it may have forgotten: a term, in which it no longer votes, and a log id, the
//! *floor*. Until its durable log reaches the floor it does not campaign, and it votes only for
//! candidates at or above the floor. `docs/internals/rejoin.md` gives the rule and its limits.
//!
//! The crate has no I/O and no clock, so the replication layer and the model checker run the same
//! code. The type parameter `L` is a log id, ordered by term and then by index.

mod encoding;
mod incarnation;
mod membership;
mod poll;
mod rejoin;
mod report;

pub use incarnation::{IncarnationCheck, IncarnationHeader, Incarnations};
pub use membership::{Demotion, Membership};
pub use rejoin::{Rejoin, RejoinConfig, Step, WaitReason};
pub use report::{DiskState, NodeId, ReplicaReport};

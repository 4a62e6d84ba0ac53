//! Deterministic simulation of one Raft group on the real replication, log, rejoin, snapshot and
//! transfer code.
//!
//! Each simulated process is a single-threaded tokio runtime with a paused clock. One thread
//! advances all of them in short ticks, and between ticks it delivers messages, starts client
//! requests and injects faults. Killing a process drops its runtime; pausing one skips its ticks.
//! All randomness derives from [`Plan::seed`], so a run reproduces exactly.
//!
//! Safety is checked as entries are applied and requests finish. After the last fault, every
//! replica must serve again and hold every entry that was ever applied. Then a voter is lost
//! for good, and the others must recover from one more failure. They get an operator's command only
//! for a wait that `docs/internals/rejoin.md` documents. Each run ends with one incident of the runbook.

mod arbiter;
mod cluster;
mod faults;
mod history;
mod incidents;
mod later_incidents;
mod network;
mod node;
mod operator;
mod outage;
mod panics;
mod placement;
mod plan;
mod process;
mod runner;
mod state_machine;
mod workload;

pub use history::{Report, Violation, ViolationKind};
pub use outage::FIRST_VARIANT_SEED;
pub use plan::{
    CrashKind, Damage, FIRST_LATER_INCIDENT_SEED, Fault, Plan, ScheduledFault, Storage, Target,
};
pub use runner::{run_plan, run_seeds};

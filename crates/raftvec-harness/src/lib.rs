//! What the demo, the process tests and the benchmarks share.
//!
//! A [`LocalCluster`] runs real processes. A [`Workload`] sends a [`Dataset`] to a [`Database`]
//! and records every request. Afterwards, [`check_run`] compares the answers with that record and
//! with brute force.

mod check;
mod database;
mod dataset;
mod full_speed;
mod local;
mod open_loop;
mod raftvec_database;
mod record;
mod recovery;
mod wait;
mod workload;
mod write_stream;

pub use check::{Recall, Verdict, check_run};
pub use database::{Database, QueryRequest, ReplicaState, Row, WriteError};
pub use dataset::{Dataset, Generation};
pub use local::{
    ClusterOptions, DiskCopy, LocalCluster, LocalNode, MemoryUsage, find_raftvec_binary,
    list_allowed_cores, pin_current_thread,
};
pub use open_loop::{LoadRates, OpenLoop};
pub use raftvec_database::RaftvecDatabase;
pub use record::LatencySummary;
pub use recovery::{MAX_QUERY_P99_MS, Recovery, RecoveryPlan, measure_recovery};
pub use wait::wait_until;
pub use workload::{QueryPlan, Workload};
pub use write_stream::{WRITE_BATCH_SIZE, WriteBatch};

/// The number of neighbors that every query asks for.
pub const NEIGHBOR_COUNT: usize = 10;

//! What the demo, the process tests and the benchmarks share.
//!
//! A [`LocalCluster`] runs real processes. A [`Workload`] sends a [`Dataset`] to a [`Database`]
//! and records every request. Afterwards, [`check_run`] compares the answers with that record and
//! with brute force.

mod check;
mod conditions;
mod database;
mod dataset;
mod full_speed;
mod http_client;
mod http_database;
mod local;
mod migration;
mod open_loop;
mod payload;
mod query_mix;
mod raftvec_database;
mod record;
mod recovery;
mod sharded_database;
mod summaries;
mod vector_file;
mod wait;
mod workload;
mod write_stream;

pub use check::{Period, Recall, Verdict, check_read_only_run, check_run, check_run_by_period};
pub use conditions::{
    MAX_QUERY_P99_MS, check_query_failures, check_query_latency, check_write_resumption,
    check_writes,
};
pub use database::{Answer, Database, QueryRequest, ReplicaState, Row, WriteError};
pub use dataset::{Dataset, Distribution, Generation};
pub use http_client::build_http_client;
pub use http_database::HttpDatabase;
pub use local::{
    ClusterOptions, DiskCopy, LocalCluster, LocalNode, LocalS3, MemoryUsage, find_raftvec_binary,
    list_allowed_cores, pin_current_thread,
};
pub use migration::{Migration, MigrationProgress};
pub use open_loop::{LoadRates, LoadShape, OpenLoop};
pub use payload::{
    BUCKET_COUNT, BUCKET_FIELD, LANGUAGE_FIELD, Payload, RowFilter, TEXT_FIELD, hash_payload,
};
pub use query_mix::{QueryMix, QueryParameters};
pub use raftvec_database::{AttemptCounts, RaftvecDatabase, is_recovered};
pub use record::{LatencySummary, RequestSample};
pub use recovery::{Recovery, RecoveryPlan, measure_recovery};
pub use sharded_database::ShardedDatabase;
pub use vector_file::VectorFile;
pub use wait::wait_until;
pub use workload::{QueryPlan, Workload};
pub use write_stream::{WRITE_BATCH_SIZE, WriteBatch};

/// The number of neighbors that a query asks for by default.
pub const NEIGHBOR_COUNT: usize = 10;

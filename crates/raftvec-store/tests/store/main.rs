//! Tests of the shard state machine through its public interface.

mod absence_markers;
mod adoption;
mod bulk_writes;
mod compaction;
mod concurrency;
mod crashes;
mod datatypes;
mod deadlines;
mod deduplication;
mod digests;
mod filters;
mod format_versions;
mod fuzz;
mod generations;
mod items;
mod model;
mod moves;
mod payload_index_files;
mod purge;
mod repeated_ids;
mod search;
mod snapshots;
mod state_deltas;
mod support;
mod tenants;
mod vector_files;

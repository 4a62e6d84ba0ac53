//! The state machine of one shard: items, tenants, generations, deduplication and snapshots.
//!
//! The state is a function of the log alone. It does not depend on the CPU, on how entries are
//! batched, or on when snapshots are taken and restored. Only the vector indexes differ between
//! replicas, and they never decide which items are visible. `docs/internals/storage.md` describes the
//! structure and the file formats.

mod apply;
mod backup_restore;
mod comparison;
mod config;
mod deduplication;
mod describe;
mod edit_log;
mod erasures;
mod exact_ranking;
mod export;
mod filter;
mod generation;
mod id_map;
mod index_appends;
mod index_removal;
mod item;
mod overrides;
mod placement;
mod prefetch;
mod purge;
mod quarantine;
mod query_parts;
mod read;
mod rows;
mod shard;
mod snapshot;
mod sparse;
mod stored_vector;
mod tenant;
mod value_reads;
mod vector_reads;
mod vector_row_map;
mod view;
mod worker;
mod write_plan;

pub use backup_restore::{
    Adoption, ShardMetadata, adopt_snapshot, has_tenant_been_emptied, is_erasure_later,
    is_tenant_marked, list_stored_tenants, plan_deletion_marks, plan_repairs,
};
pub use config::ShardConfig;
pub use raftvec_index::set_default_graph_threshold;
pub use shard::{RecordedWrites, Shard, ShardStatistics};
pub use snapshot::{
    CapturedSnapshot, estimate_loaded_file_bytes, read_evictable_payload_bytes, read_purged_index,
};
pub use write_plan::PreparedWrite;

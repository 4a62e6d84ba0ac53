//! Messages, errors and input validation shared by raftvec's clients and servers.
//!
//! The generated protobuf messages are the domain types of every crate. The other modules add
//! behavior to them.

mod alternatives;
mod apply_error;
mod array_conditions;
mod backup_policy;
mod candidates;
mod coverage;
mod datetime;
mod embedded_fields;
mod error;
mod exact_number;
mod facet;
mod filter_builder;
mod filter_size;
mod formula;
mod fusion;
#[allow(missing_docs, clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("raftvec.v1");
}
mod generation_spec;
mod item;
mod json_digest;
mod json_scanner;
mod json_syntax;
pub mod limits;
mod load;
mod order;
mod panics;
mod payload;
mod payload_editor;
mod predicate;
mod projection;
mod query_tree;
mod refusal_counts;
mod selected_paths;
pub mod shard_sizing;
pub mod sharding;
mod slice_exclusion;
mod sparse;
mod stored_message;
mod stored_payload;
mod tenant_erasures;
mod tenant_move;
mod text_test;
mod token;
mod unique_keys;
mod validation;
mod version;
mod wire_format;
mod write_id;

pub use alternatives::Alternatives;
pub use apply_error::{ApplyError, ApplyErrorKind};
pub use candidates::{Candidates, SourcedHit};
pub use coverage::{check_complete, check_generation_redundant};
pub use error::Result;
pub use exact_number::ExactNumber;
pub use facet::ValueCounter;
pub use formula::{extract_formula_value, parse_datetime_seconds};
pub use generated::*;
pub use item::JsonSparseVector;
pub use json_scanner::find_field_range;
pub use load::{list_busiest_tenants, rank_loads};
pub use order::CompiledOrder;
pub use panics::{catch_future_panic, catch_panic, is_panic_caught};
pub use payload::{Conversion, PayloadPath, PayloadValue};
pub use payload_editor::PayloadEditor;
pub use predicate::{Condition, FilterSubject, Predicate, ValueTest};
pub use refusal_counts::{HTTP_REFUSALS, REPLICA_REFUSALS, RefusalCounts};
pub use stored_message::decode_stored_message;
pub use stored_payload::StoredPayload;
pub use token::advance_positions;
pub use unique_keys::{check_payload_keys, check_unique_keys};
pub use validation::{check_model_name, require_field};
pub use version::{
    CLUSTER_VERSION_1, CLUSTER_VERSION_2, CLUSTER_VERSION_3, CLUSTER_VERSION_4, CLUSTER_VERSION_5,
    ClusterVersion, FULL_STOP_UPGRADE_STEP, MAX_CLUSTER_VERSION, MIN_CLUSTER_VERSION,
    check_cluster_version, check_min_cluster_version, create_old_program_error,
};
pub use wire_format::take_delimited_field;
pub use write_id::{ALLOCATED_ID_PREFIX, scope_to_tenant};

/// Before cluster version 5, a router may use an alias for this long after it has asked the catalog. A
/// change always waits that long, which also exceeds the default staleness of a replica.
pub const ALIAS_LEASE: std::time::Duration = std::time::Duration::from_secs(3);

/// gRPC metadata key and HTTP header that carry the API key.
pub const API_KEY_HEADER: &str = "api-key";

/// The encoded `FileDescriptorSet` of all messages and services.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

//! Messages, errors and input validation shared by raftvec's clients and servers.
//!
//! The generated protobuf messages are the domain types of every crate. The other modules add
//! behavior to them.

mod coverage;
mod error;
mod exact_number;
mod filter_builder;
#[allow(missing_docs, clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("raftvec.v1");
}
mod item;
mod json_scanner;
pub mod limits;
mod payload;
mod payload_editor;
mod predicate;
pub mod sharding;
mod token;
mod validation;

pub use coverage::{check_complete, check_generation_redundant};
pub use error::Result;
pub use exact_number::ExactNumber;
pub use generated::*;
pub use payload::{PayloadPath, PayloadValue};
pub use payload_editor::PayloadEditor;
pub use predicate::{Condition, FilterSubject, Predicate, ValueTest};
pub use validation::require_field;

/// Value of [`ShardCommand::format_version`] that this release writes.
pub const SHARD_COMMAND_FORMAT_VERSION: u32 = 1;

/// gRPC metadata key and HTTP header that carry the API key.
pub const API_KEY_HEADER: &str = "api-key";

//! Translates the messages of Qdrant's gRPC API to and from the JSON of its REST API, so that both
//! APIs run the same routes. Dense vectors and returned points bypass JSON. It does no I/O.
//!
//! Each message is destructured without `..`, so a field that a new release of `qdrant-client` adds
//! fails the build instead of being ignored. See journal/2040-qdrant-grpc.md.

#![expect(deprecated, reason = "older clients send the deprecated fields")]

mod call;
mod collection;
mod collection_info;
mod filter;
mod formula;
mod query;
mod request_size;
mod response;
mod route;
mod value;
mod vector;
mod write;

pub use call::{Call, is_qdrant_path, translate_call};
pub use request_size::{CallTarget, estimate_decoded_bytes};
pub use response::{Point, encode_facet_hit, encode_group_id, encode_point_id, encode_result};
pub use route::Route;

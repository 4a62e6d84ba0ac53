//! The HTTP API on real processes.

mod aliases;
mod ambiguous_writes;
mod api;
mod bad_input;
mod collections;
mod error_tokens;
mod extensions;
mod headers;
mod idempotency;
mod large_items;
mod load_generator;
mod models;
mod paging;
mod pinned_reads;
mod points;
mod qdrant_grpc;
mod routing;
mod selection;
mod split_tenants;
mod tenants;
mod vector_updates;
mod write_batches;

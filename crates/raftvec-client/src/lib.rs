//! The raftvec client: it routes requests straight to replicas, retries them safely and tracks
//! session tokens. Servers forward requests with the same code.
//!
//! ```no_run
//! use raftvec_api::{Item, Query, Vector};
//! use raftvec_client::{Client, GrpcConfig};
//!
//! # async fn run() -> raftvec_api::Result<()> {
//! let client = Client::new(["127.0.0.1:6334"], GrpcConfig::default())?;
//! let session = client.open_session("passages").with_tenant("acme");
//! let vector = Vector::new("v1", &[0.6, 0.8]);
//! let item = Item { id: Some(7.into()), vectors: vec![vector.clone()], ..Item::default() };
//! session.upsert(vec![item]).await?;
//! let result = session.query(Query { vector: Some(vector), k: 10, ..Query::default() }).await?;
//! # Ok(())
//! # }
//! ```

// Each module depends only on those of earlier lines:
// - retained_memory: the reservation of what a read keeps between its steps.
// - offload: long computations on other threads.
// - documents: the BM25 vectors of a request's texts.
// - transport: one call to one node.
// - replicas: the observed load, latency and health of each node and replica.
// - routing: the cached topology and layouts, and the route of one request.
// - attempts: one request to one shard, with hedges and retries.
// - read: a read across shards.
// - write: a write or a schema change across shards.
// - session_tokens: the positions that a session has observed.
// - client: the stateless entry points.
// - admin, request_scope, session, shard_caller: the interfaces on top of the client.
mod admin;
mod attempts;
mod client;
mod documents;
mod offload;
mod read;
mod replicas;
mod request_scope;
mod retained_memory;
mod routing;
mod session;
mod session_tokens;
mod shard_caller;
mod transport;
mod write;

pub use admin::REQUEST_ID_METADATA_KEY;
pub use client::{Client, RequestOptions};
pub use offload::{format_by_size, run_by_size};
pub use read::fan_out_memory::{reserve_query_copies, reserve_read_copies};
pub use read::pinned_views::{PinnedViews, ViewScope};
pub use request_scope::RequestScope;
pub use retained_memory::RetainedMemory;
pub use session::Session;
pub use shard_caller::ShardCaller;
pub use transport::connector::NodeConnector;
pub use transport::grpc::{
    ApiKeyInterceptor, GrpcChannel, GrpcConfig, GrpcConnector, build_channel,
};

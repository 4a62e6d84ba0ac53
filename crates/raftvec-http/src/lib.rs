//! raftvec's HTTP API: a subset of Qdrant's REST API, and routes under `/raftvec/` for operations
//! that Qdrant lacks. It translates JSON to the gRPC messages and leaves routing to
//! [`raftvec_client`].

mod context;
mod error;
mod json;
mod routes;

pub use error::HttpError;
pub use routes::build_router;

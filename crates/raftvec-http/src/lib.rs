//! raftvec's HTTP API: a subset of Qdrant's REST API, and routes under `/raftvec/` for operations
//! that Qdrant lacks. It translates JSON to the gRPC messages and to the plans of
//! [`raftvec_query`], and leaves routing to [`raftvec_client`]. The same routes serve Qdrant's
//! gRPC API, whose messages [`raftvec_qdrant`] translates.

mod assets;
mod context;
mod error;
mod json;
mod keyed_request;
mod model_header;
mod query_body;
mod query_examples;
mod refusal_layer;
mod response_format;
mod response_writer;
mod retry_pacer;
mod routes;
mod session_header;
mod tenant_session;

pub use assets::build_asset_routes;
pub use error::HttpError;
pub use refusal_layer::RefusalRecorder;
pub use routes::{add_grpc_status_layer, build_grpc_router, build_router};

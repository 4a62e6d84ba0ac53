//! raftvec's HTTP API: a subset of Qdrant's REST API, and routes under `/raftvec/` for operations
//! that Qdrant lacks. It translates JSON to the gRPC messages and leaves routing to
//! [`raftvec_client`].

mod assets;
mod batch_rounds;
mod context;
mod error;
mod full_page;
mod groups;
mod hit_source;
mod json;
mod keyed_request;
mod mmr;
mod model_header;
mod offload;
mod paging;
mod refusal_layer;
mod response_writer;
mod routes;
mod search;
mod session_header;
mod tenant_session;

pub use assets::build_asset_routes;
pub use error::HttpError;
pub use refusal_layer::add_refusal_layer;
pub use routes::build_router;

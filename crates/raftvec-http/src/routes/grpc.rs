//! Qdrant's gRPC API. Each call runs the route of the REST API that it translates to.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::http::header::Entry;
use axum::middleware::map_response;
use axum::response::Response;
use raftvec_api::Error;
use raftvec_qdrant::{Route, translate_call};
use tonic::Status;

use super::{
    aliases, collections, generations, payload_indexes, payloads, query, reads, tenants,
    write_batch, writes,
};
use crate::assets::describe_version;
use crate::context::{
    ApiRequest, Context, PathParameters, QueryParameters, RouterState, read_body,
};
use crate::error::HttpResult;
use crate::session_header::SESSION_HEADER;

/// The body of `request` is the message, uncompressed and without its frame header.
pub(super) async fn serve_call(
    State(state): State<Arc<RouterState>>,
    request: Request,
) -> HttpResult {
    let start_time = Instant::now();
    let (parts, body) = request.into_parts();
    let path = parts.uri.path();
    let Some(call) = translate_call(path, &read_body(body).await?)? else {
        return Ok(
            Status::unimplemented(format!("method {path:.200} is not supported")).into_http(),
        );
    };
    let timeout = (call.timeout.map(NonZeroU64::try_from).transpose())
        .map_err(|_| Error::invalid_argument("timeout is 0; it must be at least 1"))?;
    let request = ApiRequest {
        path: PathParameters {
            collection: call.collection,
            name: call.name,
        },
        parameters: QueryParameters {
            timeout,
            max_staleness_ms: None,
        },
        body: call.json,
        call: Some((call.route, call.dense_vectors)),
        start_time,
    };
    run_route(call.route, Context::new(&state, parts, request).await?).await
}

/// Each future is boxed, so that a call does not move the state of the largest route.
async fn run_route(route: Route, context: Context) -> HttpResult {
    use Route::*;
    let response: futures::future::BoxFuture<_> = match route {
        GetVersion => return Ok(context.build_response(describe_version())),
        ListCollections => Box::pin(collections::list_collections(context)),
        CreateCollection => Box::pin(collections::create_collection(context)),
        GetCollection => Box::pin(collections::get_collection(context)),
        CheckExistence => Box::pin(collections::check_existence(context)),
        DeleteCollection => Box::pin(collections::delete_collection(context)),
        UpdateAliases => Box::pin(aliases::update_aliases(context)),
        ListAliases => Box::pin(aliases::list_aliases(context)),
        ListCollectionAliases => Box::pin(aliases::list_collection_aliases(context)),
        CreateShardKey => Box::pin(tenants::create_shard_key(context)),
        ListShardKeys => Box::pin(tenants::list_shard_keys(context)),
        DeleteShardKey => Box::pin(tenants::delete_shard_key(context)),
        CreateIndex => Box::pin(payload_indexes::create_index(context)),
        DropIndex => Box::pin(payload_indexes::drop_index(context)),
        AddVector => Box::pin(generations::add_named_vector(context)),
        DropVector => Box::pin(generations::drop_generation(context)),
        Upsert => Box::pin(writes::upsert_points(context)),
        UpdateVectors => Box::pin(writes::update_vectors(context)),
        Delete => Box::pin(writes::delete_points(context)),
        SetPayload => Box::pin(payloads::set_payload(context)),
        OverwritePayload => Box::pin(payloads::overwrite_payload(context)),
        DeletePayloadKeys => Box::pin(payloads::delete_payload_keys(context)),
        ClearPayload => Box::pin(payloads::clear_payload(context)),
        WriteBatch => Box::pin(write_batch::write_batch(context)),
        Facet => Box::pin(reads::count_values(context)),
        Retrieve => Box::pin(reads::retrieve_points(context)),
        Scroll => Box::pin(reads::scroll_points(context)),
        Count => Box::pin(reads::count_points(context)),
        Query => Box::pin(query::query_points(context)),
        QueryBatch => Box::pin(query::query_batch(context)),
        QueryGroups => Box::pin(query::query_groups(context)),
    };
    response.await
}

/// Turns each [`crate::HttpError`] of `router`, and of its layers, into a gRPC status.
pub fn add_grpc_status_layer(router: Router) -> Router {
    router.layer(map_response(async |mut response: Response| {
        let Some(error) = response.extensions_mut().remove::<Error>() else {
            // gRPC's metadata is printable ASCII.
            let is_printable = |value: &HeaderValue| value.to_str().is_ok();
            if let Entry::Occupied(entry) = response.headers_mut().entry(query::GENERATION_HEADER)
                && !entry.iter().all(is_printable)
            {
                entry.remove();
            }
            return response;
        };
        let mut status: Response = Status::from(error).into_http();
        for name in [SESSION_HEADER, "retry-after"] {
            if let Entry::Occupied(entry) = response.headers_mut().entry(name) {
                let (name, value) = entry.remove_entry();
                status.headers_mut().insert(name, value);
            }
        }
        status
    }))
}

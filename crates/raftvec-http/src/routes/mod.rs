//! The route table. assets/openapi.yaml describes each route.

mod aliases;
mod cluster;
mod collections;
mod generations;
mod grpc;
mod payload_indexes;
mod payloads;
mod query;
mod reads;
mod resharding;
mod tenants;
mod write_batch;
mod writes;

use std::sync::Arc;

use axum::Router;
use axum::extract::OriginalUri;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use raftvec_api::Error;
use raftvec_client::Client;

pub use self::grpc::add_grpc_status_layer;
use crate::HttpError;
use crate::context::{Context, RouterState};

/// Builds the HTTP API over `client`. `get_node_id` returns this node's id once it has joined a
/// cluster, for `x-raftvec-routing: local`. A [`crate::RefusalRecorder`] must run each request.
pub fn build_router(
    client: Client,
    get_node_id: impl Fn() -> Option<u64> + Send + Sync + 'static,
) -> Router {
    Router::new()
        .route("/collections", get(collections::list_collections))
        // Nesting rewrites the URI of each request, in two further layers.
        .route(
            "/collections/{collection}/points/query",
            post(query::query_points),
        )
        .route(
            "/collections/{collection}/points/search",
            post(query::search_points),
        )
        .route("/aliases", get(aliases::list_aliases))
        .nest("/collections/{collection}", build_qdrant_routes())
        .nest(
            "/raftvec/collections/{collection}",
            build_extension_routes(),
        )
        .nest("/raftvec/cluster", build_cluster_routes())
        .route("/raftvec/topology", get(cluster::get_topology))
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_method)
        .with_state(create_state(client, get_node_id))
}

/// Like [`build_router`], for Qdrant's gRPC API. The caller's layers remove the frame header from
/// each request, and [`add_grpc_status_layer`] wraps them.
pub fn build_grpc_router(
    client: Client,
    get_node_id: impl Fn() -> Option<u64> + Send + Sync + 'static,
) -> Router {
    let services = ["Points", "Collections", "Qdrant", "Snapshots"];
    let router = services.into_iter().fold(Router::new(), |router, service| {
        router.route(
            &format!("/qdrant.{service}/{{method}}"),
            post(grpc::serve_call),
        )
    });
    router.with_state(create_state(client, get_node_id))
}

fn create_state(
    client: Client,
    get_node_id: impl Fn() -> Option<u64> + Send + Sync + 'static,
) -> Arc<RouterState> {
    Arc::new(RouterState {
        // `copy_payload` checks the keys, on a blocking thread if the body is large.
        client: client.without_payload_key_check(),
        get_node_id: Box::new(get_node_id),
    })
}

/// Serves `GET /points/{name}` for the ids that another route's static path would shadow.
fn build_shadowed_point_routes() -> Router<Arc<RouterState>> {
    let ids = [
        "batch", "count", "delete", "payload", "query", "scroll", "search", "vectors",
    ];
    ids.into_iter().fold(Router::new(), |router, id| {
        let get_point = move |mut context: Context| {
            id.clone_into(&mut context.path.name);
            reads::get_point(context)
        };
        router.route(&format!("/points/{id}"), get(get_point))
    })
}

fn build_qdrant_routes() -> Router<Arc<RouterState>> {
    build_shadowed_point_routes()
        .route(
            "/",
            get(collections::get_collection)
                .put(collections::create_collection)
                // A static path `/collections/aliases` would shadow the collection of that name.
                .post(post_collection)
                .delete(collections::delete_collection),
        )
        .route("/aliases", get(aliases::list_collection_aliases))
        .route("/exists", get(collections::check_existence))
        .route("/index", put(payload_indexes::create_index))
        .route("/index/{name}", delete(payload_indexes::drop_index))
        .route(
            "/shards",
            get(tenants::list_shard_keys).put(tenants::create_shard_key),
        )
        .route("/shards/delete", post(tenants::delete_shard_key))
        .route(
            "/vectors/{name}",
            put(generations::add_named_vector).delete(generations::drop_generation),
        )
        .route(
            "/points",
            put(writes::upsert_points).post(reads::retrieve_points),
        )
        .route("/points/{name}", get(reads::get_point))
        .route("/points/vectors", put(writes::update_vectors))
        .route(
            "/points/payload",
            post(payloads::set_payload).put(payloads::overwrite_payload),
        )
        .route(
            "/points/payload/delete",
            post(payloads::delete_payload_keys),
        )
        .route("/points/payload/clear", post(payloads::clear_payload))
        .route("/points/delete", post(writes::delete_points))
        .route("/points/batch", post(write_batch::write_batch))
        .route("/facet", post(reads::count_values))
        .route("/points/scroll", post(reads::scroll_points))
        .route("/points/count", post(reads::count_points))
        .route("/points/query/batch", post(query::query_batch))
        .route("/points/query/groups", post(query::query_groups))
        .route("/points/search/batch", post(query::search_batch))
}

fn build_extension_routes() -> Router<Arc<RouterState>> {
    Router::new()
        .route("/tenants", get(tenants::list_tenants))
        .route("/layouts", get(resharding::get_layouts))
        .route("/move-tenant", post(resharding::move_tenant))
        .route("/add-shards", post(resharding::add_shards))
        .route("/tenant-policy", put(tenants::set_tenant_policy))
        .route(
            "/tenants/{name}",
            put(tenants::declare_tenant).delete(tenants::delete_tenant),
        )
        .route("/generations", get(generations::get_coverage))
        .route(
            "/generations/{name}",
            put(generations::add_generation).delete(generations::drop_generation),
        )
        .route(
            "/generations/{name}/activate",
            post(generations::activate_generation),
        )
        .route(
            "/generations/{name}/deactivate",
            post(generations::deactivate_generation),
        )
        .route(
            "/generations/{name}/missing",
            post(generations::list_missing_points),
        )
        .route("/rename-generation", post(generations::rename_generation))
        .route("/backfill", post(writes::backfill_vectors))
}

fn build_cluster_routes() -> Router<Arc<RouterState>> {
    Router::new()
        .route("/", get(cluster::get_status))
        .route("/init", post(cluster::init_cluster))
        .route("/recover", post(cluster::recover_cluster))
        .route("/force-rejoin", post(cluster::force_rejoin))
        .route("/placement", post(cluster::configure_placement))
        .route("/nodes/{name}", delete(cluster::remove_node))
        .route("/nodes/{name}/drain", post(cluster::drain_node))
}

async fn post_collection(OriginalUri(uri): OriginalUri, context: Context) -> Response {
    match context.path.collection.as_str() {
        "aliases" => aliases::update_aliases(context).await.into_response(),
        _ => refuse_method(Method::POST, uri).await,
    }
}

async fn refuse_method(method: Method, uri: Uri) -> Response {
    (
        StatusCode::METHOD_NOT_ALLOWED,
        refuse_route(method, uri).await,
    )
        .into_response()
}

async fn refuse_route(method: Method, uri: Uri) -> HttpError {
    HttpError(Error::not_found(format!(
        "route {method} {} is not supported",
        uri.path()
    )))
}

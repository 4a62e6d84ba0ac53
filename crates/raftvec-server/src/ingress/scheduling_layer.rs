//! Moves large requests off the runtime's threads, and turns a request's panic into an error.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::Response;
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use raftvec_api::{Error, Result, catch_future_panic};
use raftvec_auth::Caller;
use raftvec_qdrant::{CallTarget, estimate_decoded_bytes, is_qdrant_path};

use crate::grpc_framing::GRPC_FRAME_HEADER_BYTES;
use crate::ingress::admission::Protocol;
use crate::ingress::body_encoding::{decode_body, is_compressed};
use crate::ingress::tenant_hint::TenantHint;
use crate::memory::json_size::estimate_json_element_bytes;
use crate::memory::request_class::RequestClass;
use crate::memory::request_size::{estimate_grpc_element_bytes, has_request_stream};
use crate::scheduler::Scheduler;

/// Parsing this much takes a few hundred microseconds. The largest call on a stream has this size.
const MAX_INLINE_BODY_BYTES: usize = 32 << 10;

/// Applies [`schedule_request`] to each request for the gRPC services of `router`.
pub fn add_scheduling_layer(router: Router, scheduler: Arc<Scheduler>) -> Router {
    router.layer(from_fn_with_state(
        scheduler,
        async |State(scheduler): State<Arc<Scheduler>>, request, next: Next| {
            let handle = |request| next.run(request);
            schedule_request(&scheduler, Protocol::Grpc, request, handle).await
        },
    ))
}

/// Like [`add_scheduling_layer`], for gRPC services whose calls belong to no tenant and never wait
/// in a queue. It only charges their elements.
pub fn add_element_layer(router: Router) -> Router {
    router.layer(from_fn(async |request: Request, next: Next| {
        if has_request_stream(request.uri().path()) {
            return next.run(request).await;
        }
        let (head, body) = request.into_parts();
        let handle = |request| next.run(request);
        let response =
            async { run_handler(Protocol::Grpc, head, collect_chunks(body).await?, handle).await };
        (response.await).unwrap_or_else(|error| Protocol::Grpc.format_error(error))
    }))
}

async fn collect_chunks(body: Body) -> Result<Vec<Bytes>> {
    (body.into_data_stream().try_collect().await)
        .map_err(|error| Error::invalid_argument(format!("request body is incomplete: {error}")))
}

/// Runs `handle`, on blocking threads if `request` is large. Admission must have bounded its body.
pub async fn schedule_request<F: Future<Output = Response> + Send + 'static>(
    scheduler: &Scheduler,
    protocol: Protocol,
    request: Request,
    handle: impl FnOnce(Request) -> F + Send + 'static,
) -> Response {
    catch_future_panic(run_request(scheduler, protocol, request, handle))
        .await
        .unwrap_or_else(|error| protocol.format_error(error))
}

async fn run_request<F: Future<Output = Response> + Send + 'static>(
    scheduler: &Scheduler,
    protocol: Protocol,
    request: Request,
    handle: impl FnOnce(Request) -> F + Send + 'static,
) -> Result<Response> {
    let (head, body) = request.into_parts();
    let chunks = collect_chunks(body).await?;
    let mut large_request_tenant = None;
    let first_chunk = chunks.iter().find(|chunk| !chunk.is_empty());
    if chunks.iter().map(Bytes::len).sum::<usize>() > MAX_INLINE_BODY_BYTES
        || is_compressed(&head, first_chunk.unwrap_or(&Bytes::new()))?
    {
        let target;
        let hint = match protocol {
            Protocol::Http if is_qdrant_path(head.uri.path()) => {
                target = CallTarget::from_chunks(&chunks, GRPC_FRAME_HEADER_BYTES);
                TenantHint::from_qdrant_call(&head, &target)
            }
            Protocol::Grpc => TenantHint::from_grpc_body(&chunks),
            Protocol::Http => TenantHint::from_http_request(&head, &chunks),
        };
        let caller = Caller::from_extensions(&head.extensions)?;
        large_request_tenant = Some(hint.hash_for_caller(&caller, scheduler));
    }
    let response = run_handler(protocol, head, chunks, handle);
    match large_request_tenant {
        Some(tenant) => {
            scheduler
                .run_large_request(tenant, response.boxed())
                .await?
        }
        None => response.await,
    }
}

/// Admission has charged the size of the body. Counting its elements takes a pass over it, so that
/// is done here, in the tenant's turn.
async fn run_handler<F: Future<Output = Response>>(
    protocol: Protocol,
    head: Parts,
    chunks: Vec<Bytes>,
    handle: impl FnOnce(Request) -> F,
) -> Result<Response> {
    let body = match <[Bytes; 1]>::try_from(chunks) {
        Ok([chunk]) => chunk,
        Err(chunks) => chunks.concat().into(),
    };
    let (class, path) = (RequestClass::from_head(&head), head.uri.path());
    let mut decompression = class.reserve_memory(0)?;
    let body = match protocol {
        Protocol::Grpc => body,
        Protocol::Http => decode_body(&head, body, &mut decompression)?,
    };
    let _reservation = class.reserve_memory(match protocol {
        Protocol::Grpc => estimate_grpc_element_bytes(path, &body)?,
        Protocol::Http if is_qdrant_path(path) => estimate_decoded_bytes(path, &body),
        Protocol::Http => estimate_json_element_bytes(&body),
    })?;
    Ok(handle(Request::from_parts(head, Body::from(body))).await)
}

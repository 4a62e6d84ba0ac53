//! What all routes share: URL parameters, headers, the session token and the response envelope.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method};
use axum::response::Response;
use bytes::Bytes;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::write_request::Operation;
use raftvec_api::{Error, Result, Target, WriteRequest, WriteResponse};
use raftvec_auth::{Action, Caller};
use raftvec_client::{Client, Session, format_by_size, run_by_size};
use raftvec_mutation::Mutation;
use raftvec_qdrant::Route;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::error::{HttpError, HttpResult};
use crate::json::ShardKey;
use crate::json::body::JsonBody;
use crate::keyed_request::KeyedRequest;
use crate::model_header::{MODEL_HEADER, ModelNames};
use crate::refusal_layer::RequestTarget;
use crate::response_format::{PointsResult, ResponseFormat};
use crate::session_header::merge_request_tokens;

const TENANT_HEADER: &str = "x-raftvec-tenant";
const ROUTING_HEADER: &str = "x-raftvec-routing";
const REMOVAL_HEADER: &str = "x-raftvec-remove-omitted-vectors";
const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

const PARAMETER_NAMES: [&str; 5] = [
    "timeout",
    "max_staleness_ms",
    "wait",
    "ordering",
    "consistency",
];

/// Just under the 5 s after which Qdrant's Python client stops waiting. For a write, it starts again
/// while a leader with a majority works on it.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(4_500);
/// The default timeout grows by a second for this much of the body.
const BODY_BYTES_PER_EXTRA_SECOND: usize = 1 << 20;

pub(crate) struct RouterState {
    pub client: Client,
    pub get_node_id: Box<dyn Fn() -> Option<u64> + Send + Sync>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct PathParameters {
    pub collection: String,
    /// The generation, tenant, node or point that the path names.
    pub name: String,
}

/// Qdrant's `wait`, `ordering` and `consistency` are ignored: the strongest setting always applies.
#[derive(Deserialize)]
pub(crate) struct QueryParameters {
    /// In seconds.
    pub timeout: Option<NonZeroU64>,
    pub max_staleness_ms: Option<u64>,
}

/// One HTTP request. Routes reach the cluster only through its methods, which check the API key.
pub(crate) struct Context {
    pub path: PathParameters,
    pub body: JsonBody,
    pub models: ModelNames,
    /// Whether a vector update may remove the vectors that it omits.
    pub removes_omitted_vectors: bool,
    state: Arc<RouterState>,
    caller: Caller,
    session: Session,
    target: Arc<RequestTarget>,
    header_tenant: Option<String>,
    keyed_request: Option<Box<KeyedRequest>>,
    /// Such a request has no effect, so its response may be refused.
    is_get_request: bool,
    format: ResponseFormat,
}

impl FromRequest<Arc<RouterState>> for Context {
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &Arc<RouterState>) -> Result<Self, HttpError> {
        let start_time = Instant::now();
        let (mut parts, body) = request.into_parts();
        let Path(path) = Path::<PathParameters>::from_request_parts(&mut parts, state)
            .await
            .map_err(|rejection| Error::invalid_argument(rejection.body_text()))?;
        let Query(parameters) = Query::<QueryParameters>::try_from_uri(&parts.uri)
            .map_err(|rejection| Error::invalid_argument(rejection.body_text()))?;
        check_parameter_names(&parts)?;
        let request = ApiRequest {
            path,
            parameters,
            body: read_body(body).await?,
            call: None,
            start_time,
        };
        Ok(Self::new(state, parts, request).await?)
    }
}

/// What a request has besides its headers, in HTTP or in gRPC.
pub(crate) struct ApiRequest {
    pub path: PathParameters,
    pub parameters: QueryParameters,
    pub body: Bytes,
    /// The route and the dense vectors of a gRPC call, whose translation `body` is.
    pub call: Option<(Route, Vec<Bytes>)>,
    pub start_time: Instant,
}

pub(crate) async fn read_body(body: Body) -> Result<Bytes> {
    (axum::body::to_bytes(body, MAX_MESSAGE_BYTES).await).map_err(|error| {
        Error::invalid_argument(format!(
            "cannot read a body of at most {MAX_MESSAGE_BYTES} bytes: {error}"
        ))
    })
}

impl Context {
    pub async fn new(
        state: &Arc<RouterState>,
        mut parts: Parts,
        request: ApiRequest,
    ) -> Result<Self> {
        let ApiRequest {
            path,
            parameters,
            body: text,
            call,
            start_time,
        } = request;
        let caller = Caller::from_extensions(&parts.extensions)?;
        let target: Arc<RequestTarget> =
            (parts.extensions.remove()).expect("a RefusalRecorder wraps every route");
        target.set_collection(&path.collection);
        caller.count_request().inspect_err(|_| {
            let header_tenant = get_header(&parts.headers, TENANT_HEADER).ok().flatten();
            match header_tenant.filter(|tenant| caller.check_action(Action::Read(tenant)).is_ok()) {
                Some(tenant) => target.add_tenant(tenant),
                None => {
                    target.add_tenant(&caller.get_only_tenant().ok().flatten().unwrap_or_default())
                }
            }
        })?;
        let (mut body, mut identity, mut grpc_route) =
            (JsonBody::new(text.clone()), vec![text], None);
        if let Some((route, dense_vectors)) = call {
            // The path of a method has neither name, and the JSON has no vector.
            let lengths = Vec::from_iter(dense_vectors.iter().map(Bytes::len));
            identity.push(format!("{:?}", (&path.collection, &path.name, lengths)).into());
            identity.extend(dense_vectors.iter().cloned());
            (grpc_route, body.dense_vectors) = (Some(route), Some(dense_vectors));
        }
        target.set_request(parts.uri.path(), &identity);
        let timeout = compute_timeout(&parameters, body.get_byte_count());
        let session = match parameters.timeout {
            Some(_) => state.client.open_session(&path.collection),
            None => (state.client.with_extended_write_timeouts()).open_session(&path.collection),
        }
        .with_pinned_collection()
        .with_shared_admission_rank();
        let response_token = merge_request_tokens(&parts.headers, session)?;
        let session = apply_headers(state, &response_token.session, &parts.headers)?;
        target.set_response_token(response_token);
        Ok(Self {
            format: ResponseFormat {
                grpc_route,
                start_time,
            },
            is_get_request: parts.method == Method::GET,
            session: match parameters.max_staleness_ms {
                Some(staleness_ms) => {
                    session.with_max_staleness(Duration::from_millis(staleness_ms))
                }
                None => session,
            }
            .with_timeout(timeout),
            models: ModelNames::parse(get_header(&parts.headers, MODEL_HEADER)?)?,
            removes_omitted_vectors: get_boolean_header(&parts.headers, REMOVAL_HEADER)?,
            header_tenant: get_header(&parts.headers, TENANT_HEADER)?.map(str::to_owned),
            keyed_request: get_header(&parts.headers, IDEMPOTENCY_KEY_HEADER)?.map(|key| {
                Box::new(KeyedRequest {
                    key: key.to_owned(),
                    method: parts.method,
                    uri: parts.uri,
                    body: identity,
                })
            }),
            state: state.clone(),
            caller,
            target,
            path,
            body,
        })
    }

    /// Returns the client, for a call of the `Admin` service that takes `action`.
    pub fn get_client(&self, action: Action) -> Result<&Client> {
        self.caller.check_action(action)?;
        Ok(&self.state.client)
    }

    /// Returns the client for the request's one change of a collection or the cluster. A route that
    /// takes a body must have parsed it.
    pub fn get_admin_client(&self) -> Result<Client> {
        let client = self.get_client(Action::Administer)?;
        self.body.check_no_ignored_field()?;
        let request_id = (self.keyed_request.as_ref())
            .map(|request| request.derive_request_id(&self.path.collection));
        Ok(client.with_request_id(request_id))
    }

    pub fn has_idempotency_key(&self) -> bool {
        self.keyed_request.is_some()
    }

    /// Returns `None` on a proxy, and on a node that has not joined a cluster.
    pub fn get_node_id(&self) -> Option<u64> {
        (self.state.get_node_id)()
    }

    pub fn parse_body<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        // Serde would assign the elements to the fields of `T`, in order.
        if self.body.text.trim_ascii_start().starts_with(b"[") {
            return Err(Error::invalid_argument(
                "the body is a list; expected an object",
            ));
        }
        self.body.parse()
    }

    /// Runs `convert` on a request whose body may be large.
    pub async fn convert_body<T: Send + 'static>(
        self,
        convert: fn(&Self) -> Result<T>,
    ) -> Result<(Self, T)> {
        run_by_size(self.body.text.len(), move || {
            convert(&self).map(|value| (self, value))
        })
        .await
    }

    /// Returns the tenant that `shard_key`, the header or else the API key names.
    fn resolve_tenant(&self, shard_key: Option<ShardKey>) -> Result<String> {
        match (shard_key, &self.header_tenant) {
            (Some(ShardKey(tenant)), Some(header_tenant)) if tenant != *header_tenant => {
                Err(Error::invalid_argument(format!(
                    "shard_key is {tenant:?}, but {TENANT_HEADER} is {header_tenant:?}"
                )))
            }
            (Some(ShardKey(tenant)), _) => Ok(tenant),
            (None, Some(header_tenant)) => Ok(header_tenant.clone()),
            (None, None) => Ok(self.caller.get_only_tenant()?.unwrap_or_default()),
        }
    }

    /// Refuses a request that names a tenant, because it would `action` for all tenants.
    pub fn check_no_tenant(&self, action: &str) -> Result<()> {
        self.header_tenant.as_ref().map_or(Ok(()), |tenant| {
            Err(Error::invalid_argument(format!(
                "{TENANT_HEADER} is {tenant:?}, but this request would {action} for all tenants"
            )))
        })
    }

    /// Returns the session for the request's reads. Writes go through [`Self::write`].
    pub fn get_session(&self, shard_key: Option<ShardKey>) -> Result<Session> {
        let tenant = self.resolve_tenant(shard_key)?;
        self.caller.check_action(Action::Read(&tenant))?;
        self.target.add_tenant(&tenant);
        Ok(self.session.with_tenant(tenant))
    }

    /// Returns a session for linearizable reads of any collection. The response's token covers them.
    pub fn open_lookup_session(
        &self,
        collection: &str,
        shard_key: Option<ShardKey>,
    ) -> Result<Session> {
        let tenant = shard_key.map_or_else(|| self.resolve_tenant(None), |key| Ok(key.0))?;
        self.caller.check_action(Action::Read(&tenant))?;
        let token = (self.target.get_response_token()).expect("`new` has set the token");
        let session = token.open_lookup_session(collection).with_tenant(tenant);
        session.validate_target()?;
        Ok(session.with_linearizable_reads())
    }

    /// Gives the response a token with which the caller's next read is linearizable.
    pub fn invalidate_token(&self) {
        self.session.invalidate_token();
    }

    /// Invalidates the token if its collection is not in `topology`, which the response reveals.
    pub fn observe_topology(&self, topology: &raftvec_api::Topology) {
        if let Some(token) = self.session.get_token()
            && (topology.collections.iter())
                .all(|collection| collection.uuid != token.collection_uuid)
        {
            self.invalidate_token();
        }
    }

    /// Counts the request as `query_count` requests against the API key's rate limit.
    pub fn count_queries(&self, query_count: usize) -> Result<()> {
        self.caller.count_queries(query_count, 1)
    }

    pub fn get_caller(&self) -> &Caller {
        &self.caller
    }

    /// Sends the request's one write.
    pub async fn write(
        &self,
        shard_key: Option<ShardKey>,
        operation: Operation,
    ) -> Result<WriteResponse> {
        self.write_for_tenant(self.resolve_tenant(shard_key)?, operation, 0)
            .await
    }

    /// Like [`Self::write`], but ignores the tenant that the header or the API key names.
    pub async fn write_for_all_tenants(&self, operation: Operation) -> Result<WriteResponse> {
        self.write_for_tenant(String::new(), operation, 0).await
    }

    /// Returns the tenant and `operation`, unless the API key or the validation would refuse them.
    pub fn check_write(
        &self,
        shard_key: Option<ShardKey>,
        operation: Operation,
    ) -> Result<(String, Operation)> {
        let tenant = self.resolve_tenant(shard_key)?;
        self.caller
            .check_action(Action::Write(&tenant, &operation))?;
        let request = WriteRequest {
            target: Some(Target {
                collection: self.path.collection.clone(),
                tenant: tenant.clone(),
                route: None,
            }),
            operation: Some(operation),
            ..WriteRequest::default()
        };
        request.validate()?;
        Ok((tenant, request.operation.expect("it is set above")))
    }

    /// Each write of one request needs its own `write_index`.
    pub async fn write_for_tenant(
        &self,
        tenant: String,
        operation: Operation,
        write_index: usize,
    ) -> Result<WriteResponse> {
        self.caller
            .check_action(Action::Write(&tenant, &operation))?;
        self.body.check_no_ignored_field()?;
        self.target.add_tenant(&tenant);
        let mut write_id = (self.keyed_request.as_ref()).map(|request| {
            request.derive_write_id(self.header_tenant.as_deref(), &tenant, write_index)
        });
        self.caller.scope_write_id(&tenant, 0, &mut write_id)?;
        let session = self.session.with_tenant(tenant);
        session.write(operation, write_id).await
    }

    /// Wraps `result` in Qdrant's envelope.
    pub fn build_response(&self, result: impl Serialize) -> Response {
        self.format.format_result(result, self.is_get_request)
    }

    /// Like [`Self::build_response`], for a read result with `byte_count` of payloads and vectors.
    pub async fn build_large_response(
        &self,
        byte_count: usize,
        result: impl PointsResult,
    ) -> HttpResult {
        let format = self.format;
        let response = format_by_size(byte_count, move || Ok(format.format_points(result)));
        Ok(response.await?)
    }
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>> {
    let mut values = headers.get_all(name).iter();
    let Some(value) = values.next() else {
        return Ok(None);
    };
    match (str::from_utf8(value.as_bytes()), values.next()) {
        (Ok(text), None) if !text.is_empty() => Ok(Some(text)),
        _ => Err(Error::invalid_argument(format!(
            "header {name} is {value:?}; it must be sent once, as non-empty UTF-8"
        ))),
    }
}

fn get_boolean_header(headers: &HeaderMap, name: &str) -> Result<bool> {
    get_header(headers, name)?.map_or(Ok(false), |value| {
        value.parse().map_err(|_| {
            Error::invalid_argument(format!(
                "header {name} is {value:?}; expected true or false"
            ))
        })
    })
}

/// Refuses a URL parameter that the caller may expect to narrow the request.
fn check_parameter_names(parts: &Parts) -> Result<()> {
    let Query(parameters) = Query::<Vec<(String, IgnoredAny)>>::try_from_uri(&parts.uri)
        .map_err(|rejection| Error::invalid_argument(rejection.body_text()))?;
    let is_refused = |name: &str| match parts.method {
        Method::GET => name == "shard_key",
        _ => !PARAMETER_NAMES.contains(&name),
    };
    match parameters.iter().find(|(name, _)| is_refused(name)) {
        Some((name, _)) => Err(Error::invalid_argument(format!(
            "URL parameter {name:.100?} is not supported; expected one of {PARAMETER_NAMES:?}"
        ))),
        None => Ok(()),
    }
}

fn compute_timeout(parameters: &QueryParameters, body_bytes: usize) -> Duration {
    match parameters.timeout {
        Some(seconds) => Duration::from_secs(seconds.get()),
        None => {
            DEFAULT_TIMEOUT + Duration::from_secs((body_bytes / BODY_BYTES_PER_EXTRA_SECOND) as u64)
        }
    }
}

fn apply_headers(state: &RouterState, session: &Session, headers: &HeaderMap) -> Result<Session> {
    // A response also has old positions of other shards, which must not weaken the next read.
    let session = match session.get_token() {
        Some(token) if !token.positions.is_empty() => {
            session.with_session_reads_of(&token.collection_uuid)
        }
        _ if raftvec_mutation::is_enabled(Mutation::ReuseResponseToken) => session.clone(),
        _ => session.with_linearizable_reads(),
    };
    match get_header(headers, ROUTING_HEADER)? {
        None => Ok(session),
        Some("local") => (state.get_node_id)()
            .map(|node_id| session.with_read_node(node_id).with_write_node(node_id))
            .ok_or_else(|| {
                Error::unavailable(format!(
                    "header {ROUTING_HEADER} needs a node that has joined a cluster"
                ))
            }),
        Some(other) => Err(Error::invalid_argument(format!(
            "header {ROUTING_HEADER} is {other:?}; expected \"local\""
        ))),
    }
}

#[cfg(test)]
mod tests {
    use raftvec_api::SessionToken;

    use super::*;

    #[test]
    fn response_token_weakens_later_reads_only_if_the_caller_sent_a_position() {
        let state = RouterState {
            client: Client::new(Vec::<String>::new(), Default::default()).unwrap(),
            get_node_id: Box::new(|| None),
        };
        let mut response_token = SessionToken::new("uuid", 1, 900);
        // The dependency of a moved tenant: an old position on a shard that has not answered.
        response_token.positions.insert(0, 5);
        for (header_value, expected_tokens) in [
            (None, vec![]),
            (Some(SessionToken::new("other", 1, 3)), vec![]),
            (Some(SessionToken::default()), vec![]),
            (
                Some(SessionToken::new("uuid", 1, 3)),
                vec![response_token.clone()],
            ),
        ] {
            let mut headers = HeaderMap::new();
            if let Some(token) = header_value {
                headers.insert("x-raftvec-session", token.to_string().parse().unwrap());
            }
            let token = merge_request_tokens(&headers, state.client.open_session("c")).unwrap();
            let session = apply_headers(&state, &token.session, &headers).unwrap();
            session.merge_token(&response_token);
            assert_eq!(
                session.with_tenant("acme").list_read_tokens(),
                expected_tokens
            );
        }
    }
}

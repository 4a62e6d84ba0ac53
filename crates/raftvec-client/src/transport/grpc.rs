//! The gRPC implementation of [`NodeConnector`].

use std::error::Error as _;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use parking_lot::{Mutex, RwLock};
use prost::Message;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::backup_client::BackupClient;
use raftvec_api::data_client::DataClient;
use raftvec_api::data_stream_client::DataStreamClient;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{
    API_KEY_HEADER, DataResponse, Error, ErrorCode, GetTopologyRequest, Node, ReadRequest,
    ReadResponse, Result, Topology, WriteRequest, WriteResponse, data_request, data_response,
};
use raftvec_multiplex::{CallError, MAX_CALL_BYTES, Multiplexer};
use tokio::time::Instant;
use tonic::codegen::http;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, ConnectError, Request, Response, Status};
use tower::util::MapResponse;

use crate::NodeConnector;
use crate::transport::connector::convert_to_refusal;
use crate::transport::response_memory::charge_response_body;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// The windows and the frame size apply to responses. A node sets smaller ones for requests, since
/// it has many connections.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
const MAX_FRAME_BYTES: u32 = 1 << 20;
/// Leaves room for the tag and the length that a `DataRequest` adds.
const MAX_STREAMED_REQUEST_BYTES: usize = MAX_CALL_BYTES - 8;

/// A channel that adds the API key to each request.
pub type GrpcChannel = InterceptedService<Channel, ApiKeyInterceptor>;

/// How to connect to nodes.
#[derive(Clone, Default)]
pub struct GrpcConfig {
    /// Connections are plaintext without it.
    pub tls: Option<ClientTlsConfig>,
    /// Sent in the `api-key` metadata.
    pub api_key: Option<String>,
    /// Connects to `Node.peer_address` instead of `Node.grpc_address`, as a forwarding node does.
    pub use_peer_address: bool,
    /// Source address of outgoing connections.
    pub local_ip: Option<IpAddr>,
    /// Sends every read and write as a unary call instead of on a multiplexed stream. It is off
    /// because a unary call costs several times the CPU (journal 058). Turn it on for a node or a
    /// proxy that lacks the `DataStream` service.
    pub use_unary_calls: bool,
}

/// Builds a channel to `address` (host:port) that connects on first use, reconnects after a
/// failure, and drops a connection whose peer has gone silent.
pub fn build_channel(
    address: &str,
    tls: Option<&ClientTlsConfig>,
    local_ip: Option<IpAddr>,
) -> Result<Channel> {
    let convert_error = |error| Error::invalid_argument(format!("address {address:?}: {error:?}"));
    let scheme = if tls.is_some() { "https" } else { "http" };
    let mut endpoint = Endpoint::from_shared(format!("{scheme}://{address}"))
        .map_err(convert_error)?
        .local_address(local_ip)
        .tcp_nodelay(true)
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
    if let Some(tls) = tls {
        endpoint = endpoint
            .tls_config(tls.clone().timeout(KEEPALIVE_TIMEOUT))
            .map_err(convert_error)?;
    }
    Ok(endpoint.connect_lazy())
}

/// Adds the `api-key` metadata.
#[derive(Clone)]
pub struct ApiKeyInterceptor(Option<AsciiMetadataValue>);

impl Interceptor for ApiKeyInterceptor {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        if let Some(api_key) = &self.0 {
            request
                .metadata_mut()
                .insert(API_KEY_HEADER, api_key.clone());
        }
        Ok(request)
    }
}

fn parse_api_key(api_key: &str) -> Result<AsciiMetadataValue> {
    let mut value = AsciiMetadataValue::try_from(api_key)
        .map_err(|_| Error::invalid_argument("api_key contains a control character"))?;
    value.set_sensitive(true);
    Ok(value)
}

/// One HTTP/2 connection, and the multiplexed stream on it.
struct Connection {
    channel: GrpcChannel,
    multiplexer: Multiplexer,
}

impl Connection {
    fn new(channel: GrpcChannel) -> Self {
        let client = DataStreamClient::new(channel.clone());
        let multiplexer = Multiplexer::new(move |calls| {
            let mut client = client.clone();
            async move { Ok(client.exchange(calls).await?.into_inner().boxed()) }
        });
        Self {
            channel,
            multiplexer,
        }
    }

    async fn call_unary(
        &self,
        node: &Node,
        kind: data_request::Kind,
    ) -> Result<Option<data_response::Kind>> {
        let channel = self.channel.clone();
        Ok(Some(match kind {
            data_request::Kind::Write(request) => {
                let mut client =
                    DataClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
                data_response::Kind::Write(convert_response(node, client.write(*request).await)?)
            }
            data_request::Kind::Read(request) => {
                let charge_response: fn(http::Response<_>) -> _ =
                    |response| response.map(charge_response_body);
                let mut client = DataClient::new(MapResponse::new(channel, charge_response))
                    .max_decoding_message_size(MAX_MESSAGE_BYTES);
                data_response::Kind::Read(convert_response(node, client.read(*request).await)?)
            }
        }))
    }

    /// Makes a unary call instead if the node refuses a further stream.
    async fn call_on_stream(
        &self,
        node: &Node,
        kind: data_request::Kind,
        send_time: Option<Instant>,
    ) -> Result<Option<data_response::Kind>> {
        // This is the encoding of a `DataRequest`, whose only field is `kind`.
        let mut request = Vec::with_capacity(kind.encoded_len());
        kind.encode(&mut request);
        let response = match self.multiplexer.call_at(request.into(), send_time).await {
            Err(CallError::NotStarted(status)) if status.code() == Code::ResourceExhausted => {
                return Box::pin(self.call_unary(node, kind)).await;
            }
            Err(CallError::ResponseDiscarded(refusal))
                if matches!(kind, data_request::Kind::Read(_)) =>
            {
                return Err(Error::overloaded(refusal.to_string()));
            }
            result => result.map_err(|error| convert_call_error(node, error))?,
        };
        match DataResponse::decode(response).map(|response| response.kind) {
            Ok(Some(data_response::Kind::Error(error))) => Err(error),
            result => Ok(result.ok().flatten()),
        }
    }
}

/// Keeps one HTTP/2 connection to each node that it has been asked to reach.
pub struct GrpcConnector {
    config: GrpcConfig,
    interceptor: ApiKeyInterceptor,
    /// By address. The results of [`Self::with_api_key`] share it.
    channels: Arc<Mutex<HashMap<String, Channel>>>,
    connections: RwLock<HashMap<String, Arc<Connection>>>,
}

impl GrpcConnector {
    /// Creates a connector without connecting.
    pub fn new(config: GrpcConfig) -> Result<Self> {
        let api_key = config.api_key.as_deref().map(parse_api_key).transpose()?;
        Ok(Self {
            config,
            interceptor: ApiKeyInterceptor(api_key),
            channels: Arc::default(),
            connections: RwLock::default(),
        })
    }

    /// Returns a connector that sends another key, on streams of its own in the same connections.
    pub fn with_api_key(&self, api_key: &str) -> Result<Self> {
        let config = GrpcConfig {
            api_key: Some(api_key.to_owned()),
            ..self.config.clone()
        };
        Ok(Self {
            channels: self.channels.clone(),
            ..Self::new(config)?
        })
    }

    /// Returns a client for the node's Backup service.
    pub fn get_backup_client(&self, node: &Node) -> Result<BackupClient<GrpcChannel>> {
        Ok(
            BackupClient::new(self.get_connection(node)?.channel.clone())
                .max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
    }

    fn get_connection(&self, node: &Node) -> Result<Arc<Connection>> {
        let address = if self.config.use_peer_address {
            &node.peer_address
        } else {
            &node.grpc_address
        };
        if let Some(connection) = self.connections.read().get(address) {
            return Ok(connection.clone());
        }
        let GrpcConfig { tls, local_ip, .. } = &self.config;
        let channel = match self.channels.lock().entry(address.clone()) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry
                .insert(build_channel(address, tls.as_ref(), *local_ip)?)
                .clone(),
        };
        let connection =
            Connection::new(InterceptedService::new(channel, self.interceptor.clone()));
        let mut connections = self.connections.write();
        Ok(connections
            .entry(address.clone())
            .or_insert(Arc::new(connection))
            .clone())
    }

    /// A large request has a call of its own, so that it does not delay the others.
    fn needs_unary_call(&self, request: &impl Message) -> bool {
        self.config.use_unary_calls || request.encoded_len() > MAX_STREAMED_REQUEST_BYTES
    }
}

#[async_trait]
impl NodeConnector for GrpcConnector {
    async fn write(&self, node: &Node, request: WriteRequest) -> Result<WriteResponse> {
        let connection = self.get_connection(node)?;
        let is_unary = self.needs_unary_call(&request);
        let kind = data_request::Kind::Write(request.into());
        let response = match is_unary {
            true => Box::pin(connection.call_unary(node, kind)).await?,
            false => connection.call_on_stream(node, kind, None).await?,
        };
        match response {
            Some(data_response::Kind::Write(response)) => Ok(response),
            _ => Err(build_malformed_response_error(node)),
        }
    }

    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse> {
        let connection = self.get_connection(node)?;
        let is_unary = self.needs_unary_call(&request);
        let kind = data_request::Kind::Read(request.into());
        let response = match is_unary {
            true => Box::pin(connection.call_unary(node, kind)).await?,
            false => connection.call_on_stream(node, kind, send_time).await?,
        };
        match response {
            Some(data_response::Kind::Read(response)) => Ok(response),
            _ => Err(build_malformed_response_error(node)),
        }
    }

    fn get_batch_delay(&self, node: &Node) -> Duration {
        self.get_connection(node)
            .map_or(Duration::ZERO, |connection| {
                connection.multiplexer.get_batch_delay()
            })
    }

    async fn get_topology(&self, node: &Node, request: GetTopologyRequest) -> Result<Topology> {
        convert_response(
            node,
            self.get_admin_client(node)?.get_topology(request).await,
        )
    }

    fn uses_tls(&self) -> bool {
        self.config.tls.is_some()
    }

    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>> {
        Ok(AdminClient::new(self.get_connection(node)?.channel.clone())
            .max_decoding_message_size(MAX_MESSAGE_BYTES))
    }
}

pub(crate) fn convert_response<T>(node: &Node, response: Result<Response<T>, Status>) -> Result<T> {
    response
        .map(Response::into_inner)
        .map_err(|status| convert_status(node, status))
}

fn convert_status(node: &Node, status: Status) -> Error {
    Error::from_status_details(&status).unwrap_or_else(|| {
        convert_transport_status(status).add_context(format_args!("node {:?}", node.name))
    })
}

/// The status describes the stream. Only the variant tells whether this call may have had an effect.
fn convert_call_error(node: &Node, error: CallError) -> Error {
    match error {
        CallError::NotStarted(status) => convert_to_refusal(convert_status(node, status)),
        CallError::ResponseDiscarded(refusal) => Error::outcome_unknown(refusal.to_string()),
        CallError::Interrupted(status) => {
            Error::outcome_unknown(convert_status(node, status).message)
        }
    }
}

fn build_malformed_response_error(node: &Node) -> Error {
    Error::outcome_unknown(format!("node {:?} sent a malformed response", node.name))
}

/// Converts a status that the gRPC layer produced. It is a refusal only if it proves that no
/// handler received the request.
fn convert_transport_status(status: Status) -> Error {
    let list_causes = || std::iter::successors(status.source(), |&error| error.source());
    let root_cause = list_causes().last().map(|cause| format!(": {cause}"));
    let root_cause = root_cause.unwrap_or_default();
    if list_causes().any(|error| error.is::<ConnectError>()) {
        return Error::unavailable(format!("cannot connect{root_cause}"));
    }
    match status.code() {
        Code::Unauthenticated => Error::new(ErrorCode::Unauthenticated, status.message()),
        // A message exceeds the size limit, which the response to a write never does.
        Code::OutOfRange => Error::invalid_argument(status.message()),
        _ => {
            let mut error = Error::from(status);
            error.message += &root_cause;
            error
        }
    }
}

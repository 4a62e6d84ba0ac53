//! A peer transport with one unary gRPC call for each request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tonic::transport::Channel;
use tonic::{Request, Response, Status};

use self::generated::peer_client::PeerClient;
use self::generated::peer_server::{Peer, PeerServer};
use self::generated::{PeerRequest, PeerResponse};
use raftvec_transport::{Handler, MAX_MESSAGE_BYTES, Service, Transport, TransportError};

#[allow(missing_docs)]
mod generated {
    tonic::include_proto!("raftvec.peer.v1");
}

type ChannelFactory = dyn Fn(&str) -> Result<Channel, TransportError> + Send + Sync;

/// One task on each side drives a connection, and networks limit the rate of a single TCP stream.
const BULK_CONNECTION_COUNT: usize = 8;

/// Keeps one connection to each peer that it has called, and more for concurrent bulk calls.
pub struct GrpcTransport {
    create_channel: Box<ChannelFactory>,
    channels: Mutex<HashMap<String, PeerChannels>>,
}

struct PeerChannels {
    control: Channel,
    /// Each call in progress holds a reference, so the reference count is the channel's load.
    bulk: Vec<Arc<Channel>>,
}

impl GrpcTransport {
    /// `create_channel` returns a lazily connecting channel to an address.
    pub fn new(
        create_channel: impl Fn(&str) -> Result<Channel, TransportError> + Send + Sync + 'static,
    ) -> Self {
        Self {
            create_channel: Box::new(create_channel),
            channels: Mutex::default(),
        }
    }

    fn lock_channels(
        &self,
        address: &str,
    ) -> Result<MappedMutexGuard<'_, PeerChannels>, TransportError> {
        let mut channels = self.channels.lock();
        if !channels.contains_key(address) {
            let (control, bulk) = ((self.create_channel)(address)?, Vec::new());
            channels.insert(address.to_owned(), PeerChannels { control, bulk });
        }
        Ok(MutexGuard::map(channels, |channels| {
            channels.get_mut(address).expect("the entry exists")
        }))
    }

    /// Returns the least loaded bulk channel, or a new one if all are in use.
    fn select_bulk_channel(&self, address: &str) -> Result<Arc<Channel>, TransportError> {
        let bulk = &mut self.lock_channels(address)?.bulk;
        if let Some(channel) = bulk.iter().min_by_key(|channel| Arc::strong_count(channel))
            && (Arc::strong_count(channel) == 1 || bulk.len() == BULK_CONNECTION_COUNT)
        {
            return Ok(channel.clone());
        }
        let channel = Arc::new((self.create_channel)(address)?);
        bulk.push(channel.clone());
        Ok(channel)
    }
}

#[async_trait]
impl Transport for GrpcTransport {
    async fn call(
        &self,
        address: &str,
        service: Service,
        message: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let channel = self.lock_channels(address)?.control.clone();
        call_peer(channel, address, service, message, timeout).await
    }

    async fn call_bulk(
        &self,
        address: &str,
        service: Service,
        message: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, TransportError> {
        let channel = self.select_bulk_channel(address)?;
        call_peer(Channel::clone(&channel), address, service, message, timeout).await
    }
}

async fn call_peer(
    channel: Channel,
    address: &str,
    service: Service,
    message: Bytes,
    timeout: Duration,
) -> Result<Bytes, TransportError> {
    let mut client = PeerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let request = PeerRequest {
        service: service as u32,
        message,
    };
    let response = tokio::time::timeout(timeout, client.call(request))
        .await
        .map_err(|_| TransportError::Timeout)?
        .map_err(|status| TransportError::Unreachable(format!("{address}: {}", status.message())))?
        .into_inner();
    match response.rejection {
        Some(reason) => Err(TransportError::Rejected(reason)),
        None => Ok(response.message),
    }
}

/// Passes each request to the handler of its service.
pub struct PeerService {
    handlers: [Arc<dyn Handler>; Service::ALL.len()],
}

/// Creates the gRPC service that answers [`GrpcTransport`].
pub fn create_peer_service(
    get_handler: impl FnMut(Service) -> Arc<dyn Handler>,
) -> PeerServer<PeerService> {
    let handlers = Service::ALL.map(get_handler);
    PeerServer::new(PeerService { handlers }).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

#[async_trait]
impl Peer for PeerService {
    async fn call(&self, request: Request<PeerRequest>) -> Result<Response<PeerResponse>, Status> {
        let PeerRequest { service, message } = request.into_inner();
        let result = match self.handlers.get(service as usize) {
            Some(handler) => handler.handle(message).await,
            None => Err(TransportError::Rejected(format!(
                "service {service} is not defined"
            ))),
        };
        Ok(Response::new(match result {
            Ok(message) => PeerResponse {
                message,
                rejection: None,
            },
            Err(error) => PeerResponse {
                message: Bytes::new(),
                rejection: Some(error.to_string()),
            },
        }))
    }
}

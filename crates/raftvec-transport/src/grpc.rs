//! The transport between real nodes: one unary gRPC call for each request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tonic::transport::Channel;
use tonic::{Request, Response, Status};

use self::generated::peer_client::PeerClient;
use self::generated::peer_server::{Peer, PeerServer};
use self::generated::{PeerRequest, PeerResponse};
use crate::{Handler, MAX_MESSAGE_BYTES, Service, Transport, TransportError};

#[allow(missing_docs)]
mod generated {
    tonic::include_proto!("raftvec.peer.v1");
}

type ChannelFactory = dyn Fn(&str) -> Result<Channel, TransportError> + Send + Sync;

/// Keeps two connections to each peer that it has called: one for snapshot files and one for
/// everything else.
pub struct GrpcTransport {
    create_channel: Box<ChannelFactory>,
    channels: Mutex<HashMap<String, PeerChannels>>,
}

struct PeerChannels {
    control: Channel,
    bulk: Channel,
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

    fn get_channel(&self, address: &str, service: Service) -> Result<Channel, TransportError> {
        let mut channels = self.channels.lock();
        if !channels.contains_key(address) {
            let control = (self.create_channel)(address)?;
            let bulk = (self.create_channel)(address)?;
            channels.insert(address.to_owned(), PeerChannels { control, bulk });
        }
        Ok(match service {
            Service::Raft | Service::Cluster => channels[address].control.clone(),
            Service::Transfer => channels[address].bulk.clone(),
        })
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
        let mut client = PeerClient::new(self.get_channel(address, service)?)
            .max_decoding_message_size(MAX_MESSAGE_BYTES);
        let request = PeerRequest {
            service: service as u32,
            message,
        };
        let response = tokio::time::timeout(timeout, client.call(request))
            .await
            .map_err(|_| TransportError::Timeout)?
            .map_err(|status| {
                TransportError::Unreachable(format!("{address}: {}", status.message()))
            })?
            .into_inner();
        match response.rejection {
            Some(reason) => Err(TransportError::Rejected(reason)),
            None => Ok(response.message),
        }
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

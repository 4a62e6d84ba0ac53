//! Answers requests from other nodes.

use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use raftvec_api::{CLUSTER_VERSION_1, Error, MIN_CLUSTER_VERSION, Result};
use raftvec_transport::{Handler, Service, TransportError, decode_message};

use crate::encoding::{Protobuf, encode_result};
use crate::protocol::{Envelope, Request};
use crate::{ClusterNode, ShardMachine};

/// Exists before the node has joined, so that the peer server can start at once.
pub(crate) struct PeerHandler<S> {
    pub node: ClusterNode<S>,
    pub service: Service,
}

#[async_trait]
impl<S: ShardMachine> Handler for PeerHandler<S> {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let get_host = || match self.node.get_member() {
            Ok(member) => Ok(&member.host),
            Err(error) => Err(TransportError::Rejected(error.message)),
        };
        match self.service {
            Service::Raft => get_host()?.get_raft_handler().handle(request).await,
            Service::Transfer => get_host()?.get_transfer_handler().handle(request).await,
            Service::Cluster => self.answer_request(&request).await,
        }
    }
}

impl<S: ShardMachine> PeerHandler<S> {
    async fn answer_request(&self, request: &[u8]) -> Result<Bytes, TransportError> {
        let response = self.dispatch_request(decode_message(request)?).await;
        let response = response.unwrap_or_else(|error| encode_result::<()>(Err(error)));
        let (context, byte_count) = (self.node.get_context(), request.len() + response.len());
        context.answered_request_count.fetch_add(1, Relaxed);
        context.traffic_bytes.fetch_add(byte_count as u64, Relaxed);
        Ok(response)
    }

    async fn dispatch_request(&self, envelope: Envelope<Request>) -> Result<Bytes> {
        self.check_cluster_id(&envelope)?;
        let context = self.node.get_context();
        let sender_version = envelope.max_cluster_version.max(CLUSTER_VERSION_1);
        if sender_version < context.cluster_version.get().max(MIN_CLUSTER_VERSION) {
            return context.answer_older_node(sender_version, &envelope.request);
        }
        let request = match envelope.request {
            Request::KeyedOverride(id, request) if context.find_override(id).await.is_none() => {
                *request
            }
            request => request,
        };
        Ok(match request {
            Request::KeyedOverride(..) => encode_result(Ok(0_u32)),
            Request::FindOverride(id) => encode_result(Ok(context.find_override(id).await)),
            Request::RecordOverride(id, replica_count) => {
                encode_result(context.record_override(id, replica_count).await)
            }
            Request::ReadDeletedWrites(group_id) => {
                encode_result(self.node.get_member()?.read_deleted_writes(group_id).await)
            }
            Request::Probe(sender) => encode_result(Ok(context.handle_probe(sender))),
            Request::Discover => encode_result(Ok(context.describe_waiting_node())),
            Request::Initialize => encode_result(context.initialize_cluster().await),
            Request::GetStatus => {
                let mut status = self.node.get_node_status();
                let time = std::time::SystemTime::UNIX_EPOCH.elapsed();
                status.time_ms = time.unwrap_or_default().as_millis() as u64;
                encode_result(Ok(Protobuf(status)))
            }
            Request::Instruct {
                node_id,
                group_id,
                instruction,
            } => {
                let member = self.node.get_member()?;
                encode_result(
                    member
                        .execute_instruction(node_id, group_id, instruction)
                        .await,
                )
            }
            Request::ForceRejoin { group_ids, state } => {
                let member = self.node.get_member()?;
                encode_result(member.force_rejoin(&group_ids, &state))
            }
            Request::HasPendingOverride(uuid) => {
                encode_result(Ok(self.node.has_pending_override(uuid)))
            }
            Request::PrepareOverride { holders, state } => {
                self.node.get_member()?.prepare_override(holders, &state);
                encode_result(Ok(()))
            }
            Request::ForgetFormerMachines => {
                self.node.get_member()?.forget_former_machines();
                encode_result(Ok(()))
            }
            Request::ConfirmDisksNotRestored => {
                encode_result(Ok(self.node.get_member()?.confirm_disks_not_restored()))
            }
            Request::Leader(request) => {
                let leader = self
                    .node
                    .get_member()?
                    .get_catalog_leader()
                    .ok_or_else(|| {
                        Error::unavailable(format!(
                            "node {:?} is not the catalog leader",
                            context.config.name
                        ))
                    })?;
                leader.handle_request(request).await
            }
        })
    }

    /// Only a probe may cross clusters, since it is how a node finds out that its disk is foreign.
    fn check_cluster_id(&self, envelope: &Envelope<Request>) -> Result<()> {
        let context = self.node.get_context();
        match (envelope.cluster_id, context.get_state()) {
            (Some(sender_id), Ok(state))
                if sender_id != state.cluster_id
                    && !matches!(envelope.request, Request::Probe(_)) =>
            {
                Err(Error::unavailable(format!(
                    "node {:?} belongs to cluster {}, not {sender_id}",
                    context.config.name, state.cluster_id
                )))
            }
            _ => Ok(()),
        }
    }
}

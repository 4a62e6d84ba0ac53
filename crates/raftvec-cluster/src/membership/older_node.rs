//! Refuses a node that does not support the cluster version, in a way that makes it exit.
//!
//! Such a node can decode neither the catalog nor Raft's messages. It retries every failure
//! silently, except for a refusal of its registration or heartbeat by the catalog leader. Each
//! member therefore answers it as the leader of a catalog that lists only that member.

use std::sync::Arc;

use bytes::Bytes;
use raftvec_api::{Error, Result};

use super::WaitingNode;
use crate::catalog::{CatalogExtension, CatalogState};
use crate::context::NodeContext;
use crate::encoding::encode_result;
use crate::protocol::{LeaderRequest, Request};

impl NodeContext {
    pub fn answer_older_node(&self, sender_version: u32, request: &Request) -> Result<Bytes> {
        match request {
            Request::Probe(_) => Ok(encode_result(Ok(
                self.create_probe_response(Some(self.create_referral()?), self.get_freshness())
            ))),
            Request::Discover => Ok(encode_result(Ok(None::<WaitingNode>))),
            Request::Leader(LeaderRequest::CheckLeadership) => Ok(encode_result(Ok(()))),
            _ => Err(Error::failed_precondition(format!(
                "the cluster has version {}, but this node's release supports at most version \
                 {sender_version}; start it with the release that the other nodes run",
                self.cluster_version.get()
            ))),
        }
    }

    /// No node installs the result: its `version` is below that of every copy.
    fn create_referral(&self) -> Result<Arc<CatalogState>> {
        let node_id = *self
            .node_id
            .get()
            .ok_or_else(|| self.create_not_joined_error())?;
        let nodes = [(node_id, self.config.to_node_record())];
        Ok(Arc::new(CatalogState {
            cluster_id: self.get_state()?.cluster_id,
            extension: CatalogExtension::default(),
            version: 0,
            ..CatalogState::new(nodes.into(), vec![node_id])
        }))
    }
}

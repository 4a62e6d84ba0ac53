//! Applies a forced rejoin or a recovery once for each request id.
//!
//! These commands run without the catalog, so every reachable node records them on its own disk.

use futures::future::join_all;
use raftvec_api::Result;
use raftvec_replication::NodeId;

use crate::catalog::{CatalogState, RequestId};
use crate::context::NodeContext;
use crate::protocol::{PEER_TIMEOUT, Request};
use crate::{ClusterNode, ShardMachine};

const FILE_NAME: &str = "overrides";
const MAX_RECORD_COUNT: usize = 10_000;

/// Each request with its `replica_count`, oldest first.
type OverrideRecords = Vec<(RequestId, u32)>;

impl<S: ShardMachine> ClusterNode<S> {
    /// Sends an override to `node_ids`, and returns the number of replicas that were waiting. A
    /// retry sends nothing, and returns the number of the first attempt.
    pub(crate) async fn send_override(
        &self,
        state: &CatalogState,
        node_ids: Vec<NodeId>,
        request: Request,
    ) -> u32 {
        let Some(request_id) = self.get_request_id(state) else {
            return self.call_nodes::<u32>(&node_ids, request).await.sum();
        };
        let all_node_ids = Vec::from_iter(state.nodes.keys().copied());
        let lookup =
            self.call_nodes::<Option<u32>>(&all_node_ids, Request::FindOverride(request_id));
        if let Some(replica_count) = lookup.await.flatten().max() {
            return replica_count;
        }
        let request = Request::KeyedOverride(request_id, Box::new(request));
        let replica_count = self.call_nodes::<u32>(&node_ids, request).await.sum();
        let record = Request::RecordOverride(request_id, replica_count);
        if self.call_nodes::<()>(&all_node_ids, record).await.count() == 0 {
            tracing::warn!("no node has confirmed the record of an override's request_id");
        }
        replica_count
    }

    /// Returns the responses of the calls that succeed.
    pub(crate) async fn call_nodes<T: serde::de::DeserializeOwned>(
        &self,
        node_ids: &[NodeId],
        request: Request,
    ) -> std::vec::IntoIter<T> {
        let context = self.get_context();
        let call_node = |&node_id| context.call_node::<T>(node_id, &request, PEER_TIMEOUT);
        let responses = join_all(node_ids.iter().map(call_node)).await;
        Vec::from_iter(responses.into_iter().flatten()).into_iter()
    }
}

impl NodeContext {
    pub async fn find_override(&self, request_id: RequestId) -> Option<u32> {
        let mut records = self.read_overrides().await.into_iter();
        records.find_map(|(id, replica_count)| (id == request_id).then_some(replica_count))
    }

    pub async fn record_override(&self, request_id: RequestId, replica_count: u32) -> Result<()> {
        let _guard = self.override_file_lock.lock().await;
        let mut records = self.read_overrides().await;
        records.push((request_id, replica_count));
        records.drain(..records.len().saturating_sub(MAX_RECORD_COUNT));
        let name = FILE_NAME.to_owned();
        self.node_file.write_sibling(name, records).await
    }

    /// A damaged file must not prevent a recovery. The other nodes have the same records.
    async fn read_overrides(&self) -> OverrideRecords {
        let result = self.node_file.read_sibling(FILE_NAME.to_owned()).await;
        let result = result.inspect_err(|error| tracing::warn!(%error, "cannot read overrides"));
        result.ok().flatten().unwrap_or_default()
    }
}

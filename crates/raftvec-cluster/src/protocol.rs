//! The requests between nodes, and how they reach a peer or the catalog leader.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use raftvec_api::{CollectionSpec, Error, ErrorCode, Result};
use raftvec_replication::{GroupId, NodeId};
use raftvec_transport::{Service, encode_message};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use uuid::Uuid;

use crate::catalog::{CatalogState, CatalogUpdate, Command, NodeRecord};
use crate::context::NodeContext;
use crate::encoding::{Protobuf, decode_result};
use crate::membership::PeerIdentity;
use crate::planner::{Instruction, NodeReport};

/// Timeout of a request that the peer answers from memory.
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeout of a request that may wait for a commit or for other nodes.
pub(crate) const COMMIT_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope<R> {
    /// `None` from a node that has not joined a cluster.
    pub cluster_id: Option<Uuid>,
    pub request: R,
}

/// Every response is a `Result` of the type that the variant names.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Returns `ProbeResponse`.
    Probe(PeerIdentity),
    /// Returns `Option<WaitingNode>`, which is `None` from a member of a cluster.
    Discover,
    /// Returns whether this request created the cluster.
    Initialize,
    /// Returns `Protobuf<NodeStatus>`.
    GetStatus,
    /// Returns `()`.
    Instruct {
        node_id: NodeId,
        group_id: GroupId,
        instruction: Instruction,
    },
    /// Returns the number of overridden replicas. If it is not 0, the node installs `state`.
    ForceRejoin {
        group_ids: Vec<GroupId>,
        state: Arc<CatalogState>,
    },
    Leader(LeaderRequest),
}

/// A request for the catalog leader. Unless stated otherwise, it returns the resulting
/// `Arc<CatalogState>`, which includes every change committed before the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    /// Returns `()`.
    CheckLeadership,
    /// Returns `Option<CatalogUpdate>`, which is `None` if the sender's copy is current.
    Heartbeat(Heartbeat),
    GetState,
    /// Returns once every reachable node acts on the current state.
    WaitForNodes,
    /// Returns `CatalogUpdate`.
    Register(Registration),
    CreateCollection(Protobuf<CollectionSpec>),
    DeleteCollection(Uuid),
    Execute(Command),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub node_id: NodeId,
    pub process_id: Uuid,
    pub catalog_version: u64,
    pub report: NodeReport,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Registration {
    /// `None` if the node's disk holds no identity.
    pub node_id: Option<NodeId>,
    pub process_id: Uuid,
    pub catalog_version: u64,
    pub node: NodeRecord,
}

impl NodeContext {
    pub async fn call_address<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let cluster_id = self.get_state().ok().map(|state| state.cluster_id);
        let message = encode_message(&Envelope {
            cluster_id,
            request,
        });
        match self
            .transport
            .call(address, Service::Cluster, message, timeout)
            .await
        {
            Ok(response) => decode_result(&response),
            Err(error) => Err(Error::outcome_unknown(format!("{address}: {error}"))),
        }
    }

    pub async fn call_node<T: DeserializeOwned>(
        &self,
        node_id: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        self.call_listed_node(&*self.get_state()?, node_id, request, timeout)
            .await
    }

    async fn call_listed_node<T: DeserializeOwned>(
        &self,
        state: &CatalogState,
        node_id: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let address = self
            .find_address(state, node_id)
            .ok_or_else(|| Error::unavailable(format!("node {node_id} has no known address")))?;
        self.call_address(&address, request, timeout).await
    }

    /// Sends `request` once to the leader among the catalog replicas that `state` lists.
    pub async fn call_leader<T: DeserializeOwned>(
        &self,
        state: &CatalogState,
        request: LeaderRequest,
        timeout: Duration,
    ) -> Result<T> {
        let known_leader = *self.catalog_leader.lock();
        let leader = match known_leader {
            Some(leader) => leader,
            None => self.discover_leader(state).await?,
        };
        let response = self
            .call_listed_node(state, leader, &Request::Leader(request), timeout)
            .await;
        *self.catalog_leader.lock() =
            Some(leader).filter(|_| !response.as_ref().is_err_and(is_retryable));
        response
    }

    /// Applies the leader's `update` to `base`, or fetches the whole state if it does not apply.
    pub async fn apply_update(
        &self,
        base: &CatalogState,
        update: CatalogUpdate,
    ) -> Result<Arc<CatalogState>> {
        match update.apply_to(base) {
            Some(state) => Ok(state),
            None => {
                self.call_leader(base, LeaderRequest::GetState, PEER_TIMEOUT)
                    .await
            }
        }
    }

    /// Asks all catalog replicas at once, so that an unresponsive one causes no delay.
    pub async fn discover_leader(&self, state: &CatalogState) -> Result<NodeId> {
        let request = &Request::Leader(LeaderRequest::CheckLeadership);
        let check_node = |node_id| async move {
            self.call_listed_node(state, node_id, request, PEER_TIMEOUT)
                .await
                .map(|()| node_id)
        };
        let mut checks: FuturesUnordered<_> =
            state.catalog_group.list_members().map(check_node).collect();
        while let Some(check) = checks.next().await {
            if check.is_ok() {
                return check;
            }
        }
        Err(Error::unavailable(
            "the catalog has no reachable leader; `raftvec cluster status` shows what its replicas wait for",
        ))
    }
}

pub(crate) fn is_retryable(error: &Error) -> bool {
    matches!(
        error.code(),
        ErrorCode::Unavailable | ErrorCode::OutcomeUnknown
    )
}

/// Repeats an idempotent operation until it has a final result or `timeout` has passed. A timeout
/// after any attempt with an unknown outcome is reported as an unknown outcome.
pub(crate) async fn retry_until<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    let mut code = ErrorCode::Unavailable;
    loop {
        match attempt().await {
            Err(error) if is_retryable(&error) => {
                if !error.is_refusal() {
                    code = ErrorCode::OutcomeUnknown;
                }
                if Instant::now() >= deadline {
                    return Err(Error::new(code, error.message));
                }
            }
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns when `condition` holds or `timeout` has passed.
pub(crate) async fn wait_until(timeout: Duration, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + timeout;
    while !condition() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
}

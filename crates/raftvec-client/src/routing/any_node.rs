//! Calls that any node can answer.

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use raftvec_api::{Error, ErrorCode, Node, Result};
use tokio::time::sleep;

use crate::routing::topology::{TopologyCache, call_with_timeout};
use crate::transport::connector::convert_to_refusal;

/// The next node is pinged if no earlier one has answered after this long.
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// All nodes from this index on are pinged at once.
const MAX_STAGGERED_NODE_COUNT: usize = 8;
const PING_TIMEOUT: Duration = Duration::from_secs(2);

fn create_empty_list_error() -> Error {
    Error::invalid_argument("the list of node addresses is empty")
}

impl TopologyCache {
    /// Calls the seeds and then a few other nodes, until a result is not `UNAVAILABLE`. It begins
    /// with one that answers a ping, because a call to a paused node would wait for its timeout.
    pub async fn call_any_node<T, F>(&self, call: impl Fn(Node) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut nodes = self.list_candidate_nodes();
        if nodes.len() > 1
            && let Ok(index) = self.find_responsive_node(&nodes).await
        {
            nodes.rotate_left(index);
        }
        let mut first_error = None;
        for node in nodes {
            match call(node).await {
                Err(error) if error.code() == ErrorCode::Unavailable => {
                    first_error.get_or_insert(error)
                }
                result => return result,
            };
        }
        Err(first_error.unwrap_or_else(create_empty_list_error))
    }

    /// Returns the index of the first of `nodes` to respond, with or without an error.
    pub async fn find_responsive_node(&self, nodes: &[Node]) -> Result<usize> {
        if nodes.is_empty() {
            return Err(create_empty_list_error());
        }
        let ping_node = async |index: usize| {
            if index > 0 {
                sleep(PING_INTERVAL * index.min(MAX_STAGGERED_NODE_COUNT) as u32).await;
            }
            let ping = self.connector.ping(&nodes[index]);
            let result = call_with_timeout(&nodes[index], PING_TIMEOUT, ping).await;
            match result.map_err(convert_to_refusal) {
                Err(error) if error.code() == ErrorCode::Unavailable => Err(error),
                _ => Ok(index),
            }
        };
        let pings = Vec::from_iter((0..nodes.len()).map(|index| ping_node(index).boxed()));
        Ok(select_ok(pings).await?.0)
    }
}

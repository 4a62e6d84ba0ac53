//! Counts the calls that clients make for queries, whichever policy retries and hedges them.

use std::cell::RefCell;
use std::ops::Sub;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::read_request::Operation;
use raftvec_api::{
    GetTopologyRequest, Node, ReadRequest, ReadResponse, Result, Topology, WriteRequest,
    WriteResponse,
};
use raftvec_client::{Client, GrpcChannel, GrpcConfig, GrpcConnector, NodeConnector};
use tokio::time::Instant;

tokio::task_local! {
    /// The shards that the current query has called.
    static CALLED_SHARDS: RefCell<Vec<u32>>;
}

/// What the clients of a collection have sent for queries.
#[derive(Clone, Copy, Debug)]
pub struct AttemptCounts {
    /// Queries that called a node. One that the client refuses by itself is not counted.
    pub query_count: u64,
    /// The distinct shards that each of them called.
    pub shard_request_count: u64,
    /// All calls, hedges and retries included.
    pub attempt_count: u64,
}

impl Sub for AttemptCounts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            query_count: self.query_count - earlier.query_count,
            shard_request_count: self.shard_request_count - earlier.shard_request_count,
            attempt_count: self.attempt_count - earlier.attempt_count,
        }
    }
}

#[derive(Default)]
pub struct AttemptCounter {
    query_count: AtomicU64,
    shard_request_count: AtomicU64,
    attempt_count: AtomicU64,
}

impl AttemptCounter {
    /// Creates a client whose calls are counted.
    pub fn create_client(
        self: &Arc<Self>,
        grpc_addresses: impl IntoIterator<Item = impl Into<String>>,
        config: &GrpcConfig,
    ) -> Result<Client> {
        let connector = CountingConnector {
            inner: GrpcConnector::new(config.clone())?,
            counter: self.clone(),
        };
        Ok(Client::with_connector(grpc_addresses, Arc::new(connector)))
    }

    /// Attributes the calls that `query` makes to one query.
    pub fn track_query<F: Future>(query: F) -> impl Future<Output = F::Output> {
        CALLED_SHARDS.scope(RefCell::default(), query)
    }

    /// Returns whether the query that [`Self::track_query`] runs has called a node.
    pub fn has_called_node() -> bool {
        CALLED_SHARDS.with(|shards| !shards.borrow().is_empty())
    }

    pub fn get_counts(&self) -> AttemptCounts {
        AttemptCounts {
            query_count: self.query_count.load(Relaxed),
            shard_request_count: self.shard_request_count.load(Relaxed),
            attempt_count: self.attempt_count.load(Relaxed),
        }
    }

    fn count_attempt(&self, shard_index: u32) {
        self.attempt_count.fetch_add(1, Relaxed);
        // A call from another task counts as a further attempt.
        _ = CALLED_SHARDS.try_with(|shards| {
            let mut shards = shards.borrow_mut();
            if shards.is_empty() {
                self.query_count.fetch_add(1, Relaxed);
            }
            if !shards.contains(&shard_index) {
                shards.push(shard_index);
                self.shard_request_count.fetch_add(1, Relaxed);
            }
        });
    }
}

struct CountingConnector {
    inner: GrpcConnector,
    counter: Arc<AttemptCounter>,
}

#[async_trait]
impl NodeConnector for CountingConnector {
    async fn write(&self, node: &Node, request: WriteRequest) -> Result<WriteResponse> {
        self.inner.write(node, request).await
    }

    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse> {
        if let Some(Operation::Query(_)) = request.operation
            && let Some(route) = request
                .target
                .iter()
                .flat_map(|target| &target.route)
                .next()
        {
            self.counter.count_attempt(route.shard_index);
        }
        self.inner.read(node, request, send_time).await
    }

    fn get_batch_delay(&self, node: &Node) -> Duration {
        self.inner.get_batch_delay(node)
    }

    async fn get_topology(&self, node: &Node, request: GetTopologyRequest) -> Result<Topology> {
        self.inner.get_topology(node, request).await
    }

    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>> {
        self.inner.get_admin_client(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn repeated_call_of_a_shard_is_an_attempt_but_no_shard_request() {
        let counter = &AttemptCounter::default();
        for shard_indexes in [&[3, 5, 3, 3][..], &[3], &[]] {
            AttemptCounter::track_query(async {
                for &shard_index in shard_indexes {
                    counter.count_attempt(shard_index);
                }
            })
            .await;
        }
        let counts = counter.get_counts();
        assert_eq!(counts.query_count, 2);
        assert_eq!((counts.shard_request_count, counts.attempt_count), (3, 5));
    }
}

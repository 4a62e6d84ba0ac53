//! Connects routers and a coordinator to the shards in this process.

use raftvec_api::admin_client::AdminClient;
use raftvec_client::{GrpcChannel, NodeConnector};
use tokio::time::Instant;

use super::*;

/// The simulated time before each call of the coordinator. A router's calls take none.
pub const CALL_INTERVAL: Duration = Duration::from_millis(100);

pub struct TestNetwork {
    pub shards: TestShards,
    /// This shard refuses the routers' writes.
    pub unwritable_shard_index: Mutex<Option<u32>>,
    pub last_refused_write: Mutex<Option<WriteRequest>>,
    call_lock: tokio::sync::Mutex<()>,
}

impl TestNetwork {
    pub fn new() -> Self {
        Self {
            shards: TestShards::new(),
            unwritable_shard_index: Mutex::default(),
            last_refused_write: Mutex::default(),
            call_lock: tokio::sync::Mutex::default(),
        }
    }

    /// Also separates the concurrent calls of one step.
    async fn delay_call(&self) -> &TestShards {
        let _guard = self.call_lock.lock().await;
        tokio::time::sleep(CALL_INTERVAL).await;
        &self.shards
    }
}

fn get_shard_index(target: Option<&Target>) -> u32 {
    target.unwrap().route.as_ref().unwrap().shard_index
}

#[async_trait]
impl MoveShards for TestNetwork {
    async fn send_step(
        &self,
        shard_index: u32,
        step: MoveStep,
        timeout: Duration,
    ) -> Result<(u32, PartitionState)> {
        let shards = self.delay_call().await;
        shards.send_step(shard_index, step, timeout).await
    }

    async fn export_rows(
        &self,
        shard_index: u32,
        row_keys: &[u64],
        timeout: Duration,
    ) -> Result<ExportedRows> {
        let shards = self.delay_call().await;
        shards.export_rows(shard_index, row_keys, timeout).await
    }

    async fn describe_shard(&self, shard_index: u32, timeout: Duration) -> Result<Description> {
        let shards = self.delay_call().await;
        shards.describe_shard(shard_index, timeout).await
    }
}

#[async_trait]
impl NodeConnector for TestNetwork {
    async fn write(&self, _: &Node, request: WriteRequest) -> Result<WriteResponse> {
        let shard_index = get_shard_index(request.target.as_ref());
        if *self.unwritable_shard_index.lock() == Some(shard_index) {
            *self.last_refused_write.lock() = Some(request);
            return Err(Error::unavailable("the shard has no majority"));
        }
        let command = ShardCommand {
            format_version: MAX_CLUSTER_VERSION,
            kind: Some(shard_command::Kind::Write(request)),
            keeps_vector_rows: true,
        };
        self.shards.0.lock().apply_command(shard_index, &command)
    }

    async fn read(
        &self,
        _: &Node,
        request: ReadRequest,
        _: Option<Instant>,
    ) -> Result<ReadResponse> {
        let shard_index = get_shard_index(request.target.as_ref());
        self.shards.0.lock().shards[shard_index as usize].read(&request)
    }

    fn get_batch_delay(&self, _: &Node) -> Duration {
        Duration::ZERO
    }

    async fn get_topology(&self, _: &Node, _: GetTopologyRequest) -> Result<Topology> {
        let placement = ShardPlacement {
            node_ids: vec![1],
            ..ShardPlacement::default()
        };
        let mut topology = Topology {
            cluster_id: "cluster".into(),
            version: 1,
            cluster_version: MAX_CLUSTER_VERSION,
            ..Topology::default()
        };
        topology.nodes.push(Node {
            id: 1,
            grpc_address: "node".into(),
            ..Node::default()
        });
        topology.collections.push(Collection {
            uuid: "uuid".into(),
            spec: Some(create_collection_spec()),
            shards: vec![placement; SHARD_COUNT as usize],
        });
        Ok(topology)
    }

    fn get_admin_client(&self, _: &Node) -> Result<AdminClient<GrpcChannel>> {
        Err(Error::unavailable("the test has no Admin service"))
    }

    async fn ping(&self, _: &Node) -> Result<()> {
        Ok(())
    }
}

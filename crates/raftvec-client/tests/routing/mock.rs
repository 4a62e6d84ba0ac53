//! A three-node cluster whose replies a test scripts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::*;
use raftvec_client::{Client, GrpcChannel, NodeConnector, Session};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep_until};

pub const UUID: &str = "first";
pub const FOREIGN_CLUSTER_ID: &str = "foreign";
pub const LOG_INDEX: u64 = 40;

type Script<Request, Response> = Box<dyn Fn(&Call<Request>) -> Result<Response> + Send + Sync>;

#[derive(Clone)]
pub struct Call<Request> {
    /// Counts the earlier calls of the same kind.
    pub index: usize,
    pub node_id: u64,
    pub arrival_time: Instant,
    pub route: ShardRoute,
    pub request: Request,
}

pub struct MockCluster {
    pub topology: Mutex<Topology>,
    /// The nodes at these gRPC addresses belong to [`FOREIGN_CLUSTER_ID`].
    pub foreign_addresses: Mutex<Vec<&'static str>>,
    /// The gRPC address of each attempted call of the Admin service.
    pub admin_addresses: Mutex<Vec<String>>,
    pub topology_call_count: Mutex<usize>,
    /// These nodes receive requests and never answer.
    pub silent_node_ids: Mutex<Vec<u64>>,
    /// The ascending intervals in which each node answers nothing.
    pub stalls: [Vec<Range<Instant>>; 3],
    /// The mean of an exponentially distributed addition to `response_delay`, and its generator.
    pub jitter: Option<(Duration, Mutex<StdRng>)>,
    /// The time that a read without a token waits, as during an election.
    pub read_index_delay: Duration,
    /// Reads without a token also wait until this time.
    pub election_end_time: Mutex<Instant>,
    /// The latency of every response.
    pub response_delay: Duration,
    /// Nodes whose responses take twice as long.
    pub slow_node_ids: Mutex<Vec<u64>>,
    pub batch_delay: Duration,
    /// With it, each node evaluates its reads in turn, takes this long for each, and reports their wait.
    pub service_times: Option<[Duration; 3]>,
    /// When each node will have evaluated its queued reads.
    queue_end_times: Mutex<[Instant; 3]>,
    /// The time that a node evaluates each read. It refuses the hedge of such a read.
    pub evaluation_duration: Duration,
    /// The time that node 1 works on each write.
    pub write_duration: Duration,
    /// Until this time, node 1 confirms that it leads every shard.
    pub majority_end_time: Instant,
    pub writes: Mutex<Vec<Call<WriteRequest>>>,
    pub reads: Mutex<Vec<Call<ReadRequest>>>,
    /// Returns the position of the only view that the replica has.
    pub get_view_position: fn(&Call<ReadRequest>) -> Option<u64>,
    /// A node whose reads wait for this long, although it answers pings.
    pub busy_node: Mutex<Option<(u64, Duration)>>,
    pub has_catalog: bool,
    pub is_forwarding: bool,
    write_script: Script<WriteRequest, ()>,
    read_script: Script<ReadRequest, read_response::Result>,
}

impl MockCluster {
    pub fn new(shard_count: u32) -> Self {
        let collection = Collection {
            uuid: UUID.into(),
            spec: Some(CollectionSpec {
                name: "items".into(),
                shard_count,
                ..Default::default()
            }),
            shards: vec![
                ShardPlacement {
                    node_ids: vec![1, 2, 3],
                    read_replica_node_ids: Vec::new(),
                };
                shard_count as usize
            ],
        };
        let topology = Topology {
            aliases: Default::default(),
            alias_histories: Default::default(),
            cluster_id: "cluster".into(),
            version: 1,
            cluster_version: raftvec_api::MAX_CLUSTER_VERSION,
            nodes: (1..=4)
                .map(|id| Node {
                    id,
                    grpc_address: format!("n{id}"),
                    ..Default::default()
                })
                .collect(),
            collections: vec![collection],
            deleting_collections: Vec::new(),
        };
        Self {
            topology: topology.into(),
            foreign_addresses: Mutex::default(),
            admin_addresses: Mutex::default(),
            topology_call_count: Mutex::default(),
            silent_node_ids: Mutex::default(),
            stalls: Default::default(),
            jitter: None,
            read_index_delay: Duration::ZERO,
            election_end_time: Instant::now().into(),
            slow_node_ids: Mutex::default(),
            batch_delay: Duration::ZERO,
            service_times: None,
            queue_end_times: [Instant::now(); 3].into(),
            evaluation_duration: Duration::ZERO,
            response_delay: Duration::from_millis(1),
            write_duration: Duration::ZERO,
            majority_end_time: Instant::now(),
            writes: Mutex::default(),
            reads: Mutex::default(),
            get_view_position: |_| None,
            busy_node: Mutex::default(),
            has_catalog: true,
            is_forwarding: false,
            write_script: Box::new(|_| Ok(())),
            read_script: Box::new(|_| Ok(read_response::Result::Count(1))),
        }
    }

    pub fn with_tenants(self) -> Self {
        self.topology.lock().collections[0]
            .spec
            .as_mut()
            .unwrap()
            .multi_tenant = true;
        self
    }

    pub fn script_writes(
        mut self,
        script: impl Fn(&Call<WriteRequest>) -> Result<()> + Send + Sync + 'static,
    ) -> Self {
        self.write_script = Box::new(script);
        self
    }

    pub fn script_reads(
        mut self,
        script: impl Fn(&Call<ReadRequest>) -> Result<read_response::Result> + Send + Sync + 'static,
    ) -> Self {
        self.read_script = Box::new(script);
        self
    }

    pub fn open_session(self) -> (Arc<Self>, Session) {
        let cluster = Arc::new(self);
        let session = Client::with_connector(["seed"], cluster.clone()).open_session("items");
        (cluster, session)
    }

    pub fn count_reads(&self, node_id: u64) -> usize {
        let reads = self.reads.lock();
        reads.iter().filter(|call| call.node_id == node_id).count()
    }

    pub fn list_write_ids(&self) -> Vec<WriteId> {
        self.writes
            .lock()
            .iter()
            .map(|call| call.request.write_id.clone().unwrap())
            .collect()
    }

    async fn receive_call<R: Clone>(
        &self,
        calls: &Mutex<Vec<Call<R>>>,
        node: &Node,
        target: Option<Target>,
        request: R,
    ) -> (Call<R>, Option<SessionToken>) {
        let route = target.unwrap().route.unwrap();
        let token = SessionToken::new(&route.collection_uuid, route.shard_index, LOG_INDEX);
        let call = Call {
            index: calls.lock().len(),
            node_id: node.id,
            arrival_time: Instant::now(),
            route,
            request,
        };
        calls.lock().push(call.clone());
        self.delay_response(node).await;
        (call, Some(token))
    }

    /// Returns the time for which the read has waited for earlier ones.
    async fn wait_in_queue(&self, node: &Node) -> Duration {
        let Some(service_times) = self.service_times else {
            return Duration::ZERO;
        };
        let (index, arrival_time) = (node.id as usize - 1, Instant::now());
        let start_time = self.queue_end_times.lock()[index].max(arrival_time);
        self.queue_end_times.lock()[index] = start_time + service_times[index];
        sleep_until(start_time + service_times[index]).await;
        start_time - arrival_time
    }

    async fn delay_response(&self, node: &Node) {
        if self.silent_node_ids.lock().contains(&node.id) {
            std::future::pending::<()>().await;
        }
        let is_slow = self.slow_node_ids.lock().contains(&node.id);
        tokio::time::sleep(self.response_delay * (1 + u32::from(is_slow))).await;
        if let Some((mean, generator)) = &self.jitter {
            let factor = -generator.lock().random_range(1e-6..1.0_f64).ln();
            tokio::time::sleep(mean.mul_f64(factor)).await;
        }
        let stalls =
            (self.stalls.get((node.id as usize).wrapping_sub(1))).map_or(&[][..], Vec::as_slice);
        let now = Instant::now();
        if let Some(stall) = stalls.iter().find(|stall| stall.contains(&now)) {
            sleep_until(stall.end).await;
        }
    }
}

#[async_trait]
impl NodeConnector for MockCluster {
    async fn write(&self, node: &Node, request: WriteRequest) -> Result<WriteResponse> {
        let (call, token) = self
            .receive_call(&self.writes, node, request.target.clone(), request)
            .await;
        if node.id == 1 && !self.write_duration.is_zero() {
            tokio::time::sleep(self.write_duration).await;
        }
        (self.write_script)(&call)?;
        let layout = match call.request.operation {
            Some(write_request::Operation::DeclareTenant(DeclareTenant {
                shard_indexes, ..
            })) => Some(TenantLayout {
                version: LOG_INDEX,
                shard_indexes,
                ..Default::default()
            }),
            _ => None,
        };
        Ok(WriteResponse {
            token,
            affected_count: 1,
            layout,
            ..Default::default()
        })
    }

    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse> {
        if let Some(send_time) = send_time {
            sleep_until(send_time).await;
        }
        let (call, token) = self
            .receive_call(&self.reads, node, request.target.clone(), request)
            .await;
        if call.request.tokens.is_empty() {
            let election_end_time = *self.election_end_time.lock();
            sleep_until(election_end_time.max(Instant::now() + self.read_index_delay)).await;
        }
        let view_position = (self.get_view_position)(&call);
        let pinned_position = call.request.view_pin.and_then(|pin| pin.position);
        if call.request.is_hedge && pinned_position.is_some() && pinned_position != view_position {
            return Err(Error::deadline_exceeded("the replica lacks the view"));
        }
        if pinned_position.is_some() && view_position.is_some() && pinned_position != view_position
        {
            return Ok(ReadResponse::default());
        }
        let busy_node = *self.busy_node.lock();
        if let Some((_, delay)) = busy_node.filter(|&(node_id, _)| node_id == node.id) {
            tokio::time::sleep(delay).await;
        }
        if !self.evaluation_duration.is_zero() {
            if call.request.is_hedge {
                return Err(Error::deadline_exceeded("the hedge is expensive"));
            }
            tokio::time::sleep(self.evaluation_duration).await;
        }
        Ok(ReadResponse {
            admission_limit: 0,
            view_position,
            queue_delay_us: self.wait_in_queue(node).await.as_micros() as u32,
            token,
            result: Some((self.read_script)(&call)?),
        })
    }

    fn get_batch_delay(&self, _: &Node) -> Duration {
        self.batch_delay
    }

    async fn get_topology(&self, node: &Node, request: GetTopologyRequest) -> Result<Topology> {
        *self.topology_call_count.lock() += 1;
        self.delay_response(node).await;
        if request.linearizable && !self.has_catalog {
            return Err(Error::unavailable("the catalog has no leader"));
        }
        let mut topology = self.topology.lock().clone();
        if self.foreign_addresses.lock().contains(&&*node.grpc_address) {
            topology.cluster_id = FOREIGN_CLUSTER_ID.into();
        }
        Ok(topology)
    }

    fn get_admin_client(&self, node: &Node) -> Result<AdminClient<GrpcChannel>> {
        self.admin_addresses.lock().push(node.grpc_address.clone());
        Err(Error::unavailable("the mock has no Admin service"))
    }

    async fn ping(&self, node: &Node) -> Result<()> {
        self.delay_response(node).await;
        Ok(())
    }

    async fn confirm_leadership(&self, node: &Node, _: ShardRoute) -> Result<bool> {
        self.delay_response(node).await;
        Ok(node.id == 1 && Instant::now() < self.majority_end_time)
    }

    fn is_local(&self, node: &Node) -> bool {
        self.is_forwarding && node.id <= 1
    }
}

pub fn build_write_id() -> WriteId {
    WriteId {
        client_id: vec![7; 16].into(),
        sequence: 1,
        ..Default::default()
    }
}

pub fn build_ids(numbers: impl IntoIterator<Item = u64>) -> Vec<ItemId> {
    numbers.into_iter().map(ItemId::from).collect()
}

pub fn build_item(id: u64, dimension: usize) -> Item {
    Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("v1", &vec![1.0; dimension])],
        ..Default::default()
    }
}

/// Describes a shard whose one generation, `v1`, has two dimensions.
pub fn build_description(item_count: u64, active: bool, missing_count: u64) -> Description {
    let spec = GenerationSpec {
        name: "v1".into(),
        dimension: 2,
        ..Default::default()
    };
    let status = GenerationStatus {
        spec: Some(spec),
        active,
        missing_count,
        ..Default::default()
    };
    Description {
        item_count,
        generations: vec![status],
        ..Default::default()
    }
}

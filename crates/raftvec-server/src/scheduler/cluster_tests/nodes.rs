//! Simulated nodes, each with the queue of the inline lane, behind the client's connector.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use raftvec_api::admin_client::AdminClient;
use raftvec_api::{
    Error, GetTopologyRequest, Node, QueryResult, ReadRequest, ReadResponse, Result, Topology,
    WriteRequest, WriteResponse, read_response,
};
use raftvec_client::{GrpcChannel, NodeConnector};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use super::deployment::estimate_read_cost;
use crate::scheduler::fair_queue::{Dequeued, FairQueue};
use crate::scheduler::inline_lane::{MAX_CHARGE, MAX_FIFO_WAIT};
use crate::scheduler::{Flow, Job, Work};

pub const TICK: Duration = Duration::from_millis(1);
pub const CORE_COUNT: usize = 2;
/// The share of an ordinary node that writes and background work take.
pub const WRITE_SHARE: f64 = 0.1;
/// For a message of calls and its reply.
const MESSAGE_COST: Duration = Duration::from_micros(60);
/// The advice of a node that is over 80% busy.
const BATCH_DELAY: Duration = Duration::from_millis(8);
/// The round trip, and the mean wait of a reply for others.
const REPLY_DELAY: Duration = Duration::from_millis(3);

/// Of the turn in which a read without a token requests the read index.
const DECODING_COST: Duration = Duration::from_micros(10);
const READ_INDEX_DELAY: Duration = Duration::from_millis(4);

struct Call {
    cost: Duration,
    sender: oneshot::Sender<Result<ReadResponse>>,
}

pub struct SimulatedNode {
    /// The factor on the cost of all its work.
    pub slowdown: f64,
    pub pause_end_time: Instant,
    queue: FairQueue,
    /// The mean wait of about the last 10 ms, and the time of its last sample.
    delay: (Duration, Instant),
    /// What remains of the CPU time of the ticks so far.
    spare_time_s: f64,
    /// The clients whose message has arrived in this tick.
    client_indexes: HashSet<usize>,
    /// A job's handler sends its call.
    call_channel: (Sender<Call>, Receiver<Call>),
}

impl SimulatedNode {
    pub fn new() -> Self {
        Self {
            slowdown: 1.0,
            pause_end_time: Instant::now(),
            queue: FairQueue::new(MAX_FIFO_WAIT, CORE_COUNT),
            delay: (Duration::ZERO, Instant::now()),
            spare_time_s: 0.0,
            client_indexes: HashSet::new(),
            call_channel: channel(),
        }
    }

    pub fn run_tick(&mut self) {
        if Instant::now() < self.pause_end_time {
            return;
        }
        let (now, query_share) = (Instant::now().into_std(), 1.0 - WRITE_SHARE * self.slowdown);
        self.spare_time_s =
            self.spare_time_s.min(0.0) + TICK.as_secs_f64() * CORE_COUNT as f64 * query_share;
        let message_count = self.client_indexes.drain().count();
        self.spend_time(MESSAGE_COST * message_count as u32);
        while self.spare_time_s > 0.0 {
            match self.queue.pop_job(now, |_| true) {
                Some(Dequeued::Ready(job)) => self.run_job(job),
                Some(Dequeued::Expired(job)) => self.refuse_job(job),
                None => return,
            }
        }
    }

    /// Returns how long work of `cost` takes on this node.
    fn spend_time(&mut self, cost: Duration) -> Duration {
        let duration = cost.mul_f64(self.slowdown);
        self.spare_time_s -= duration.as_secs_f64();
        duration
    }

    /// Unlike [`Job::run`], this reports no backlog to the other tests of the process.
    fn extract_call(&self, job: Job) -> Call {
        job.refuse();
        self.call_channel.1.recv().unwrap()
    }

    fn run_job(&mut self, job: Job) {
        let now = Instant::now().into_std();
        let (flow, wait, admission_limit) = (job.flow, now - job.arrival_time, job.admission_limit);
        let reported_wait = if job.is_excess { self.delay.0 } else { wait };
        let Call { cost, sender } = self.extract_call(job);
        let duration = self.spend_time(cost * u32::from(!sender.is_closed()));
        self.queue.charge_flow(flow, duration.min(MAX_CHARGE), wait);
        let interval = (Instant::now() - self.delay.1).max(duration / CORE_COUNT as u32);
        let weight = interval.div_duration_f64(interval + 10 * TICK);
        let mean_wait = self.delay.0.mul_f64(1.0 - weight) + reported_wait.mul_f64(weight);
        self.delay = (mean_wait, Instant::now());
        _ = sender.send(Ok(ReadResponse {
            admission_limit,
            queue_delay_us: mean_wait.as_micros() as u32,
            token: None,
            view_position: None,
            result: Some(read_response::Result::Query(QueryResult::default())),
        }));
    }

    fn refuse_job(&self, job: Job) {
        let error = Error {
            admission_limit: job.admission_limit,
            ..Error::overloaded("the queue is full")
        };
        _ = self.extract_call(job).sender.send(Err(error));
    }

    fn submit_job(
        &mut self,
        request: &ReadRequest,
        cost: Duration,
        is_resumed: bool,
    ) -> oneshot::Receiver<Result<ReadResponse>> {
        let (sender, receiver) = oneshot::channel();
        let call = Call { cost, sender };
        let (tenant, sender) = (get_tenant_rank(request), self.call_channel.0.clone());
        let mut job = Job::new(Flow::new(tenant.into(), Work::CheapRead), move |_| {
            _ = sender.send(call);
        })
        .with_admission_rank(request.admission_rank);
        (job.arrival_time, job.is_resumed) = (Instant::now().into_std(), is_resumed);
        if let Err(job) = self.queue.push_job(job) {
            self.refuse_job(job);
        }
        receiver
    }
}

fn get_tenant_rank(request: &ReadRequest) -> u32 {
    let target = request.target.as_ref().unwrap();
    (target.tenant.parse().or(target.collection.parse())).unwrap()
}

pub struct SimulatedCluster {
    pub topology: Topology,
    /// By node id, from 1.
    pub nodes: Vec<Mutex<SimulatedNode>>,
    pub attempt_count: AtomicUsize,
}

pub struct Connector {
    pub cluster: Arc<SimulatedCluster>,
    pub client_index: usize,
}

impl Connector {
    /// A paused node does not read its sockets.
    async fn wait_until_running(&self, node: &Node) -> &Mutex<SimulatedNode> {
        let state = &self.cluster.nodes[node.id as usize - 1];
        let pause_end_time = state.lock().pause_end_time;
        if pause_end_time > Instant::now() {
            sleep_until(pause_end_time).await;
        }
        state
    }
}

#[async_trait]
impl NodeConnector for Connector {
    async fn write(&self, _: &Node, _: WriteRequest) -> Result<WriteResponse> {
        Err(Error::unavailable("the simulation has no writes"))
    }

    async fn read(
        &self,
        node: &Node,
        request: ReadRequest,
        send_time: Option<Instant>,
    ) -> Result<ReadResponse> {
        self.cluster.attempt_count.fetch_add(1, Relaxed);
        if let Some(send_time) = send_time {
            sleep_until(send_time).await;
        }
        // All shard requests of a query have its rank, and so the same variation of their cost.
        let variation = 0.5 + f64::from(request.admission_rank % 64) / 63.0;
        let cost = estimate_read_cost(get_tenant_rank(&request)).mul_f64(variation);
        let state = self.wait_until_running(node).await;
        state.lock().client_indexes.insert(self.client_index);
        let run_job = async |cost, is_resumed| {
            let receiver = state.lock().submit_job(&request, cost, is_resumed);
            receiver.await.unwrap()
        };
        let is_linearizable = request.tokens.is_empty();
        if is_linearizable {
            run_job(DECODING_COST, false).await?;
            sleep(READ_INDEX_DELAY).await;
        }
        let result = run_job(cost, is_linearizable).await;
        sleep(REPLY_DELAY).await;
        result
    }

    fn get_batch_delay(&self, _: &Node) -> Duration {
        BATCH_DELAY
    }

    async fn get_topology(&self, _: &Node, _: GetTopologyRequest) -> Result<Topology> {
        Ok(self.cluster.topology.clone())
    }

    fn get_admin_client(&self, _: &Node) -> Result<AdminClient<GrpcChannel>> {
        Err(Error::unavailable("the simulation has no Admin service"))
    }

    async fn ping(&self, node: &Node) -> Result<()> {
        if node.id > 0 {
            self.wait_until_running(node).await;
        }
        sleep(TICK).await;
        Ok(())
    }
}

//! Chooses the threads for a read by its measured cost, and evaluates it there.

use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hashbrown::DefaultHashBuilder;
use prost::Message;
use raftvec_api::read_request::Operation;
use raftvec_api::sharding::get_tenant;
use raftvec_api::{Error, Query, ReadRequest, ReadResponse, Result};
use raftvec_mutation::Mutation;
use raftvec_priority::{get_query_delay, get_thread_cpu_time};
use raftvec_replication::ReadPermit;
use raftvec_resources::Deadline;

use crate::ShardReplica;
use crate::memory::request_size::estimate_filter_bytes;
use crate::memory::{reserve_request, reserve_response};
use crate::read::cost_table::{CostTable, QueryClass};
use crate::scheduler::{Flow, Scheduler, TenantKey, Work, get_admission_limit};

/// A query of a class with at most this mean cost runs on the runtime's threads.
const MAX_CHEAP_COST: Duration = Duration::from_millis(1);
/// Up to this mean cost, queries take turns on one blocking thread for each core.
const MAX_MEDIUM_COST: Duration = Duration::from_millis(20);
/// A hedge duplicates a read that another replica may be evaluating, so it gets only this long.
const MAX_HEDGE_COST: Duration = Duration::from_millis(10);
/// Even the estimate of a larger filter's cost is too slow for the runtime's threads.
const MAX_CHEAP_FILTER_BYTES: usize = 4 << 10;
/// A read that waited longer than this for the log counts as delayed.
const MAX_LOG_WAIT: Duration = Duration::from_millis(30);
/// Queries scan the unlinked vectors, so each doubling from this count on makes a new class.
const SIGNIFICANT_UNLINKED_COUNT: u64 = 1 << 15;

/// A read that its replica is current enough to answer.
pub struct ReadyRead {
    pub shard: Arc<ShardReplica>,
    pub request: Box<ReadRequest>,
    pub _permit: ReadPermit,
    pub arrival_time: Instant,
    /// When the read began to wait for the log.
    pub log_wait_start_time: Instant,
    /// Whether it had its turn in the inline lane then.
    pub has_had_turn: bool,
}

pub struct ReadExecutor {
    scheduler: Arc<Scheduler>,
    costs: Arc<CostTable>,
    hasher: DefaultHashBuilder,
}

impl ReadExecutor {
    pub fn new(scheduler: Arc<Scheduler>) -> Self {
        Self {
            scheduler,
            costs: Arc::new(CostTable::new()),
            hasher: DefaultHashBuilder::default(),
        }
    }

    pub async fn run_read(&self, read: ReadyRead) -> Result<ReadResponse> {
        let tenant = read.request.target.as_ref().map_or(0, |target| {
            self.scheduler
                .hash_tenant(&target.collection, &target.tenant)
        });
        let (work, class) = self.classify_read(&read, tenant);
        let cost = class.and_then(|class| self.costs.estimate_cost(class));
        if read.request.is_hedge && cost > Some(MAX_HEDGE_COST) {
            return Err(Error::deadline_exceeded(format!(
                "the read is a hedge, and reads like it take more than {MAX_HEDGE_COST:?}"
            )));
        }
        let work = match cost {
            Some(cost) if work == Work::SlowRead && cost <= MAX_CHEAP_COST => Work::CheapRead,
            Some(cost) if work == Work::SlowRead && cost <= MAX_MEDIUM_COST => Work::MediumRead,
            _ => work,
        };
        // Delayed reads share one flow, in which a scan would block those of other tenants.
        let is_delayed =
            read.request.is_delayed || read.log_wait_start_time.elapsed() > MAX_LOG_WAIT;
        let flow = if is_delayed && work != Work::Scan {
            Flow::for_delayed_reads(work)
        } else {
            Flow::new(tenant, work)
        };
        let timeout = read.request.timeout_ms.map(Duration::from_millis);
        let end_time = timeout.and_then(|timeout| read.arrival_time.checked_add(timeout));
        let mut deadline = end_time.map_or_else(Deadline::default, Deadline::at);
        let _cancel_guard = deadline.cancel_on_drop();
        // A preemption must not make the hedge of a query that is known to be cheap fail.
        let is_limited_hedge = read.request.is_hedge && (cost.is_none() || work == Work::Scan);
        let (costs, admission_rank) = (self.costs.clone(), read.request.admission_rank);
        let has_had_turn = read.has_had_turn;
        let evaluate = move || {
            if deadline.is_expired() {
                return Err(Error::deadline_exceeded(format!(
                    "the read did not get a thread within its timeout of {:?}",
                    timeout.unwrap_or_default()
                )));
            }
            if is_limited_hedge {
                deadline = Deadline::at(Instant::now() + MAX_HEDGE_COST);
            }
            let filter_bytes = match &read.request.operation {
                Some(Operation::Query(query)) => {
                    query.iter_filters().map(estimate_filter_bytes).sum()
                }
                Some(operation) => operation.find_filter().map_or(0, estimate_filter_bytes),
                None => 0,
            };
            let _filter_reservation = (filter_bytes > 0)
                .then(|| reserve_request(filter_bytes))
                .transpose()?;
            let (result, cpu_time) = evaluate_read(&read, &deadline);
            // A refused query says nothing about the cost of its class, and a stopped one only
            // gives a lower bound.
            if let Some(class) = class
                && (result.is_ok() || cpu_time > cost.unwrap_or(MAX_CHEAP_COST))
            {
                costs.record_cost(class, cpu_time);
            }
            // Threads can produce responses faster than the runtime takes them.
            let mut response = result?;
            response.admission_limit = get_admission_limit();
            response.queue_delay_us = get_query_delay().as_micros() as u32;
            Ok((reserve_response(response.encoded_len())?, response))
        };
        let (_reservation, response) = self
            .scheduler
            .run_ranked_job(flow, admission_rank, has_had_turn, evaluate)
            .await?;
        Ok(response)
    }

    /// Returns the kind of work without regard to its measured cost, and the class of a query.
    fn classify_read(&self, read: &ReadyRead, tenant: TenantKey) -> (Work, Option<QueryClass>) {
        let shard = &read.shard.machine.shard;
        let query = match &read.request.operation {
            Some(Operation::Query(query)) => query,
            Some(Operation::Get(_)) => return (Work::WaitingRead, None),
            _ if shard.may_scan(&read.request) => return (Work::Scan, None),
            _ => return (Work::SlowRead, None),
        };
        let filter_bytes: usize = query.iter_filters().map(Message::encoded_len).sum();
        let may_scan = filter_bytes > MAX_CHEAP_FILTER_BYTES || shard.may_scan(&read.request);
        let may_wait = shard.may_wait_for_disk(&read.request);
        let class = self.hasher.hash_one((
            (
                tenant,
                read.shard.shard_index,
                may_scan,
                may_wait,
                query.exact,
                query.only_statistics,
            ),
            PartShapes(query),
            filter_bytes.checked_ilog(4),
            &query.projection,
            (shard.get_unlinked_count() / SIGNIFICANT_UNLINKED_COUNT).checked_ilog2(),
        ));
        let work = match (may_scan, may_wait) {
            (true, _) => Work::Scan,
            (false, true) => Work::WaitingRead,
            (false, false) => Work::SlowRead,
        };
        (work, Some(class))
    }
}

/// Hashes what each part of a query searches, and for how many hits.
struct PartShapes<'a>(&'a Query);

impl Hash for PartShapes<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        for part in self.0.iter_parts() {
            let generation = part.vector.as_ref().map(|vector| &vector.generation);
            let terms = (part.sparse_vector.as_ref())
                .map(|vector| (&vector.field, vector.indices.len().checked_ilog2()));
            let variable_count = part.get_formula().map(|formula| formula.variables.len());
            (generation, terms, part.k.checked_ilog2(), variable_count).hash(state);
        }
    }
}

/// Returns the result and its CPU time.
fn evaluate_read(read: &ReadyRead, deadline: &Deadline) -> (Result<ReadResponse>, Duration) {
    let (machine, request) = (&read.shard.machine, &read.request);
    if raftvec_mutation::is_enabled(Mutation::PanicInExactQuery) {
        let is_exact = matches!(&request.operation, Some(Operation::Query(query)) if query.exact);
        assert!(!is_exact, "the mutation PanicInExactQuery is enabled");
    }
    let initial_cpu_time = get_thread_cpu_time();
    let result = machine.shard.read_until(request, deadline);
    let cpu_time = get_thread_cpu_time() - initial_cpu_time;
    let tenant = get_tenant(&request.target);
    let is_known_tenant = || machine.shard.has_tenant(tenant);
    if !request.is_describe() {
        machine
            .read_usage
            .record_read(tenant, cpu_time, read.arrival_time, is_known_tenant);
    }
    (result, cpu_time)
}

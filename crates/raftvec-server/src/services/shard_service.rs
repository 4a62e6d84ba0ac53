//! Answers routed requests from this node's own replicas.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use raftvec_api::sharding::get_tenant;
use raftvec_api::{
    Error, ReadRequest, ReadResponse, Result, SessionToken, Target, WriteRequest, WriteResponse,
    generation_change, read_request, read_response, write_request,
};
use raftvec_mutation::Mutation;
use raftvec_replication::{DEFAULT_MAX_STALENESS, ProposeError, ReadConsistency, Refusal};

use crate::metrics::{RequestKind, RequestMetrics};
use crate::proposals::{convert_propose_error, get_format_version};
use crate::read::read_executor::{ReadExecutor, ReadyRead};
use crate::resharding::{
    admit_move_request, find_pending_override, wait_for_move, wait_for_override_recovery,
};
use crate::scheduler::{Scheduler, has_inline_turn};
use crate::shard_machine::command_scope::get_read_scope;
use crate::write::admission::admit_write;
use crate::write::deleted_writes::check_deleted_writes;
use crate::write::move_throttle::{record_move_heartbeat, throttle_listed_rows};
use crate::write::record_quota::check_record_quota;
use crate::write::write_driver::propose_write;
use crate::{ClusterNode, ShardReplica};

/// Time that a read waits for its replica to catch up before it is refused.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ShardService {
    cluster: ClusterNode,
    metrics: Arc<RequestMetrics>,
    read_executor: ReadExecutor,
    scheduler: Arc<Scheduler>,
}

impl ShardService {
    pub fn new(
        cluster: ClusterNode,
        metrics: Arc<RequestMetrics>,
        scheduler: Arc<Scheduler>,
    ) -> Self {
        Self {
            cluster,
            metrics,
            read_executor: ReadExecutor::new(scheduler.clone()),
            scheduler,
        }
    }

    /// Commits a validated write, if this node leads its shard.
    pub async fn write(&self, request: WriteRequest) -> Result<WriteResponse> {
        let arrival_time = Instant::now();
        let result = async {
            let shard = self.find_replica(&request.target)?;
            let leader = shard.replica.get_leader();
            if leader != self.cluster.get_node_id() {
                return Err(convert_propose_error(ProposeError::NotLeader { leader }));
            }
            if record_move_heartbeat(&shard.machine, &request) {
                return Ok(WriteResponse::default());
            }
            let tenant = get_tenant(&request.target).to_owned();
            let commit = self.commit_write(shard.clone(), request);
            let result = (shard.machine.write_latency)
                .time_request(get_collection_name(&shard), &tenant, commit)
                .await;
            add_override_epoch(&shard, result, |response| response.token.as_mut())
        }
        .await;
        self.metrics
            .record_request(RequestKind::Write, arrival_time, &result);
        result
    }

    /// Evaluates a validated read, once the replica is as current as the read requires.
    ///
    /// `request` is boxed because each nested future would hold its own copy.
    pub async fn read(
        &self,
        request: Box<ReadRequest>,
        arrival_time: Instant,
    ) -> Result<ReadResponse> {
        let result = async {
            let shard = self.find_replica(&request.target)?;
            let is_monitoring = request.is_describe();
            let tenant = get_tenant(&request.target).to_owned();
            let read = pin!(self.evaluate_read(shard.clone(), request, arrival_time));
            let result = if is_monitoring {
                read.await
            } else {
                (shard.machine.read_latency)
                    .time_request(get_collection_name(&shard), &tenant, read)
                    .await
            };
            add_override_epoch(&shard, result, |response| response.token.as_mut())
        }
        .await;
        self.metrics
            .record_request(RequestKind::Read, arrival_time, &result);
        result
    }

    async fn commit_write(
        &self,
        shard: Arc<ShardReplica>,
        request: WriteRequest,
    ) -> Result<WriteResponse> {
        // The checks follow the wait, so that their results are current.
        throttle_listed_rows(&shard.machine, &request).await?;
        admit_write(&shard, &request).await?;
        if !(request.operation.as_ref()).is_some_and(write_request::Operation::is_recovery_step) {
            wait_for_override_recovery(&shard).await?;
        }
        if let Some(operation) = &request.operation {
            operation.check_cluster_version(get_format_version(&shard))?;
            admit_move_request(&self.cluster, &shard, operation)?;
        }
        check_deleted_writes(&self.cluster, &shard, &request).await?;
        check_record_quota(&shard, &request).await?;
        shard.replica.resume_group(CATCH_UP_TIMEOUT).await;
        if shard.replica.is_disk_full() && !frees_space(&request) {
            return Err(convert_propose_error(ProposeError::Refused(
                Refusal::DiskFull,
            )));
        }
        wait_for_move(|| shard.machine.shard.is_write_delayed(&request)).await;
        propose_write(&shard, &self.scheduler, request).await
    }

    async fn evaluate_read(
        &self,
        shard: Arc<ShardReplica>,
        request: Box<ReadRequest>,
        arrival_time: Instant,
    ) -> Result<ReadResponse> {
        let machine = shard.machine.clone();
        let (log_wait_start_time, has_had_turn) = (Instant::now(), has_inline_turn());
        let permit = shard
            .replica
            .wait_for_scoped_read(
                select_consistency(&shard, &request),
                get_read_scope(&request),
                CATCH_UP_TIMEOUT,
            )
            .await
            .map_err(|error| Error::unavailable(error.to_string()))?;
        // Only the recovery may see the shortened state. A move would take its lost rows for deleted ones.
        if !matches!(
            request.operation,
            Some(read_request::Operation::ListPlacements(_))
        ) {
            wait_for_override_recovery(&shard).await?;
        }
        wait_for_move(|| machine.shard.is_read_delayed(&request)).await;
        let read_token = (permit.read_index > 0).then(|| {
            SessionToken::new(&shard.collection.uuid, shard.shard_index, permit.read_index)
        });
        // The recovery may end after this, but then the placements are from after its steps.
        let override_epoch = find_pending_override(&shard);
        let read = ReadyRead {
            shard,
            request,
            _permit: permit,
            arrival_time,
            log_wait_start_time,
            has_had_turn,
        };
        let mut result = self.read_executor.run_read(read).await;
        if let Ok(ReadResponse {
            result: Some(read_response::Result::Placements(placements)),
            ..
        }) = &mut result
        {
            placements.is_overridden = override_epoch.is_some();
            placements.override_epoch = override_epoch.unwrap_or(0);
        }
        // The replica may not have applied other tenants' entries up to the read index yet.
        if let Some(read_token) = &read_token {
            result = result.map_err(|error| error.add_token(read_token));
            if let Ok(ReadResponse {
                token: Some(token), ..
            }) = &mut result
            {
                token.merge(read_token);
            }
        }
        result.map_err(|error| error.add_token(&machine.shard.create_token()))
    }

    fn find_replica(&self, target: &Option<Target>) -> Result<Arc<ShardReplica>> {
        let route = target.as_ref().and_then(|target| target.route.as_ref());
        let route = route.ok_or_else(|| Error::invalid_argument("target.route is missing"))?;
        let shard = (self.cluster).get_replica(&route.collection_uuid, route.shard_index)?;
        (shard.collection.spec.iter()).try_for_each(|spec| spec.check_sparse_support(route))?;
        Ok(shard)
    }
}

fn get_collection_name(shard: &ShardReplica) -> &str {
    (shard.collection.spec.as_ref()).map_or("", |spec| &spec.name)
}

/// Names the shard's history in the token of a response or an error. The store's own tokens omit
/// it, because they are part of its recorded results.
fn add_override_epoch<T>(
    shard: &ShardReplica,
    mut result: Result<T>,
    get_token: impl FnOnce(&mut T) -> Option<&mut SessionToken>,
) -> Result<T> {
    let token = match &mut result {
        Ok(response) => get_token(response),
        Err(error) => error.token.as_deref_mut(),
    };
    if let Some(token) = token {
        token.set_override_epoch(shard.shard_index, shard.machine.shard.get_override_epoch());
        token.set_dependency_epoch(shard.shard_index, shard.machine.shard.get_layout_epoch());
    }
    result
}

fn select_consistency(shard: &ShardReplica, request: &ReadRequest) -> ReadConsistency {
    let tenant = get_tenant(&request.target);
    // A token need not cover a tenant's declaration, since its items may all be on other shards.
    // Only a linearizable read can therefore conclude that an unknown tenant is empty.
    let knows_tenant = tenant.is_empty() || shard.machine.shard.has_tenant(tenant);
    // A replica that has missed an override may have reached the position in another history.
    let knows_override = request.get_token_override_epoch(shard.shard_index)
        <= shard.machine.shard.get_override_epoch()
        && request.get_token_layout_epoch(shard.shard_index)
            <= shard.machine.shard.get_layout_epoch();
    match request.get_token_position(&shard.collection.uuid, shard.shard_index) {
        Some(index) if knows_tenant && knows_override => ReadConsistency::Session {
            index: if raftvec_mutation::is_enabled(Mutation::IgnoreSessionToken) {
                0
            } else {
                index
            },
            max_staleness: request
                .max_staleness_ms
                .map_or(DEFAULT_MAX_STALENESS, Duration::from_millis),
        },
        _ if raftvec_mutation::is_enabled(Mutation::SkipReadIndexOnReadReplica)
            && shard.replica.get_status().is_read_replica =>
        {
            ReadConsistency::Session {
                index: 0,
                max_staleness: DEFAULT_MAX_STALENESS,
            }
        }
        _ => ReadConsistency::Linearizable,
    }
}

fn frees_space(request: &WriteRequest) -> bool {
    use generation_change::Kind;
    use write_request::Operation;
    match &request.operation {
        Some(Operation::Delete(_) | Operation::DeleteByFilter(_) | Operation::DeleteTenant(_)) => {
            true
        }
        // These store no item, and may accompany a delete or a switch to another collection.
        Some(
            Operation::FenceSequences(_) | Operation::FenceAliases(_) | Operation::FetchResult(_),
        ) => true,
        // A move must be able to start, end and abort. Only its imports add rows.
        Some(Operation::MoveTenant(_)) => true,
        Some(Operation::MoveStep(step)) => {
            !matches!(step.kind, Some(raftvec_api::move_step::Kind::Import(_)))
        }
        Some(Operation::ChangeGeneration(change)) => {
            matches!(
                change.kind,
                Some(Kind::Deactivate(_) | Kind::Drop(_) | Kind::ForceDrop(_))
            )
        }
        _ => false,
    }
}

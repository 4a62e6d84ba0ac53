//! Turns an admitted write into log entries that each take bounded time and memory.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use raftvec_api::shard_command::Kind;
use raftvec_api::sharding::get_tenant;
use raftvec_api::{Error, ErrorCode, PlannedWrite, Result, WritePlan, WriteRequest, WriteResponse};
use raftvec_cluster::ReplicaScan;
use raftvec_resources::Deadline;
use raftvec_store::PreparedWrite;
use tokio::time::{sleep, timeout};

use crate::memory::edit_pressure::wait_for_step_memory;
use crate::memory::growth_reservation::{GrowthReservation, reserve_on_voters};
use crate::memory::request_size::estimate_planning_bytes;
use crate::memory::{estimate_growth_bytes, reserve_request};
use crate::proposals::{get_format_version, propose_command, propose_noop};
use crate::scheduler::{Flow, Scheduler, Work};
use crate::shard_machine::tenant_locks::TenantGuard;
use crate::write::move_throttle::throttle_selected_rows;
use crate::{ClusterNode, ShardReplica};

/// Time that a write waits for a large write of its tenant before it is refused.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
/// Under the tenant's lock, only writes that were proposed before it can defer another attempt.
const MAX_ATTEMPT_COUNT: usize = 8;
const STEP_RETRY_DELAY: Duration = Duration::from_millis(10);
const RESUME_INTERVAL: Duration = Duration::from_millis(200);

pub async fn propose_write(
    shard: &Arc<ShardReplica>,
    scheduler: &Scheduler,
    mut request: WriteRequest,
) -> Result<WriteResponse> {
    // A fence applies under any layout, so it is never stale.
    if (request.operation.as_ref()).is_some_and(|operation| operation.is_fence()) {
        return propose_command(shard, Kind::Write(request)).await;
    }
    shard.machine.shard.clear_stale_write(&mut request);
    if (request.operation.as_ref())
        .is_some_and(|operation| shard.machine.shard.needs_plan(operation))
    {
        return Box::pin(propose_planned_write(shard, scheduler, request.into())).await;
    }
    let tenant = get_tenant(&request.target);
    let _guard = match &shard.collection.spec {
        Some(spec) if spec.multi_tenant && tenant.is_empty() => {
            let lock = timeout(LOCK_TIMEOUT, shard.machine.tenant_locks.lock_all_tenants());
            Some(lock.await.map_err(|_| create_lock_error())?)
        }
        _ => None,
    };
    wait_for_tenant(shard, tenant).await?;
    let _reservation = reserve_memory(shard, &request, 0).await?;
    propose_command(shard, Kind::Write(request)).await
}

/// The first attempt is concurrent with the tenant's other writes, however long its filter takes.
/// A bulk write or a deferred one then locks them out, and tests only the rows that they added.
async fn propose_planned_write(
    shard: &Arc<ShardReplica>,
    scheduler: &Scheduler,
    request: Arc<WriteRequest>,
) -> Result<WriteResponse> {
    let tenant = get_tenant(&request.target);
    wait_for_tenant(shard, tenant).await?;
    let planning_bytes = (request.operation.as_ref()).map_or(0, estimate_planning_bytes);
    let _planning_reservation = reserve_request(planning_bytes)?;
    // A filter has the meaning of the version that the log has reached.
    let is_outdated = || shard.machine.shard.get_format_version() < get_format_version(shard);
    if is_outdated() {
        propose_noop(shard).await;
        if is_outdated() {
            return Err(Error::unavailable(
                "the shard is adopting the cluster version",
            ));
        }
    }
    let mut prepared = prepare_write(shard, scheduler, &request, None).await?;
    throttle_selected_rows(&shard.machine, &request, &prepared).await?;
    if !prepared.plan.is_bulk {
        wait_for_tenant(shard, tenant).await?;
        let _reservation = reserve_memory(shard, &request, prepared.copied_bytes).await?;
        match propose_command(shard, create_command(&request, &prepared.plan)).await {
            Err(error) if error.is_deferred => {}
            result => return result,
        }
    }
    let lock = timeout(LOCK_TIMEOUT, shard.machine.tenant_locks.lock_tenant(tenant));
    let guard = lock.await.map_err(|_| create_lock_error())?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        finish_bulk_write(shard, tenant)
            .await
            .map_err(|_| create_lock_error())?;
        prepared = prepare_write(shard, scheduler, &request, Some(prepared.plan)).await?;
        let reservation = reserve_memory(shard, &request, prepared.copied_bytes).await?;
        match propose_command(shard, create_command(&request, &prepared.plan)).await {
            Err(error) if error.is_deferred => {}
            Ok(response) if prepared.plan.is_bulk => {
                let result =
                    spawn_steps(shard.clone(), tenant.to_owned(), guard, reservation).await;
                let error = || {
                    Error::outcome_unknown(
                        "the write has started, and the shard's next leader will finish it",
                    )
                };
                result.ok().and_then(Result::ok).ok_or_else(error)?;
                // The first entry's token has the dependencies of a moved tenant.
                let mut token = response.token.clone();
                token
                    .get_or_insert_default()
                    .merge(&shard.machine.shard.create_token());
                return Ok(WriteResponse { token, ..response });
            }
            result => return result,
        }
    }
    Err(Error::overloaded(
        "the tenant's items kept changing while the write was prepared",
    ))
}

fn create_command(request: &WriteRequest, plan: &WritePlan) -> Kind {
    Kind::PlannedWrite(Box::new(PlannedWrite {
        request: Some(request.clone()),
        plan: Some(plan.clone()),
    }))
}

/// Stops when the returned future is dropped.
async fn prepare_write(
    shard: &ShardReplica,
    scheduler: &Scheduler,
    request: &Arc<WriteRequest>,
    previous: Option<WritePlan>,
) -> Result<PreparedWrite> {
    let tenant = request.target.as_ref().map_or(0, |target| {
        scheduler.hash_tenant(&target.collection, &target.tenant)
    });
    let (machine, request, deadline) =
        (shard.machine.clone(), request.clone(), Deadline::default());
    let _cancel_guard = deadline.cancel_on_drop();
    let prepare = move || {
        machine
            .shard
            .prepare_write(&request, previous.as_ref(), &deadline)
    };
    scheduler
        .run_job(Flow::new(tenant, Work::Scan), prepare)
        .await
}

async fn reserve_memory(
    shard: &Arc<ShardReplica>,
    request: &WriteRequest,
    copied_bytes: u64,
) -> Result<Option<GrowthReservation>> {
    let Some(byte_count) = estimate_growth_bytes(shard, request, copied_bytes) else {
        return Ok(None);
    };
    reserve_on_voters(shard, get_tenant(&request.target), byte_count)
        .await
        .map(Some)
}

async fn wait_for_tenant(shard: &ShardReplica, tenant: &str) -> Result<()> {
    let (holder, store) = (
        shard.machine.tenant_locks.wait_for_holder(tenant),
        &shard.machine.shard,
    );
    if holder.is_none() && !store.has_bulk_write(tenant) {
        return Ok(());
    }
    let wait = async {
        OptionFuture::from(holder).await;
        // No lock covers a bulk write that has yet to be resumed.
        while store.has_bulk_write(tenant) {
            sleep(STEP_RETRY_DELAY).await;
        }
    };
    timeout(LOCK_TIMEOUT, wait)
        .await
        .map_err(|_| create_lock_error())
}

fn create_lock_error() -> Error {
    Error::overloaded("a large delete or payload edit is in progress")
}

/// The steps continue if the caller stops waiting.
fn spawn_steps(
    shard: Arc<ShardReplica>,
    tenant: String,
    guard: TenantGuard,
    reservation: Option<GrowthReservation>,
) -> tokio::task::JoinHandle<Result<()>> {
    tokio::spawn(async move {
        let _held = (guard, reservation);
        finish_bulk_write(&shard, &tenant).await
    })
}

/// Proposes one step at a time, so that other tenants' entries wait for one at most.
async fn finish_bulk_write(shard: &ShardReplica, tenant: &str) -> Result<()> {
    while shard.machine.shard.has_bulk_write(tenant) {
        wait_for_step_memory(shard, tenant).await;
        match propose_command(shard, Kind::ContinueBulkWrite(tenant.to_owned())).await {
            Err(error) if error.code() == ErrorCode::Overloaded => sleep(STEP_RETRY_DELAY).await,
            result => drop(result?),
        }
    }
    Ok(())
}

/// Finishes the bulk writes that an earlier leader started. Runs until it is dropped.
pub async fn resume_bulk_writes(cluster: &ClusterNode) {
    let mut scan = ReplicaScan::new(cluster);
    loop {
        sleep(RESUME_INTERVAL).await;
        for shard in scan.list_led_shards() {
            for tenant in shard.machine.shard.list_bulk_writes() {
                if let Some(guard) = shard.machine.tenant_locks.try_lock_tenant(&tenant) {
                    spawn_steps(shard.clone(), tenant, guard, None);
                }
            }
        }
    }
}

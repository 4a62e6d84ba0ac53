//! Runs the moves of the tenants whose home shards this node leads, and plans new ones.

mod automation;
mod override_recovery;
mod quarantine;
mod row_copier;
mod shards;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use raftvec_api::write_request::Operation;
use raftvec_api::{
    CLUSTER_VERSION_4, Error, ErrorCode, MoveStep, MoveTenant, Result, TenantMove, TenantMoveState,
    move_step, require_field,
};
use raftvec_client::Client;
use raftvec_cluster::ReplicaScan;
use raftvec_resharding::{Action, COORDINATOR_LOSS_REASON, Coordinator};
use raftvec_resources::get_memory_budget;
use tokio::time::Instant;

use self::override_recovery::run_override_recovery;
pub use self::override_recovery::{find_pending_override, wait_for_override_recovery};
pub use self::quarantine::{Quarantine, QuarantinedTenant};
use self::row_copier::RowCopier;
use self::shards::{MoveShards, RoutedShards};
use crate::proposals::{get_format_version, list_led_shards};
use crate::shard_machine::ShardMachine;
use crate::shard_machine::move_heartbeats::HEARTBEAT_TIMEOUT;
use crate::{ClusterNode, ShardReplica};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Moves that a node starts while this many are running wait. Ending an attempt never waits.
const MAX_RUNNING_MOVE_COUNT: usize = 4;
/// A shard that does not answer keeps the others frozen for about this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// A shorter attempt sends no heartbeat, and so does not throttle the tenant's writes.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Doubles with each failed attempt of a move.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);

/// A move leaves this share of a target's memory to its clients' writes.
const RESERVED_MEMORY_DIVISOR: u64 = 10;
/// The share is of the leader's memory, and a follower may have much less.
const MAX_RESERVED_MEMORY_BYTES: u64 = 512 << 20;

/// A request that a move still delays after this time is refused, and its router retries it.
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(1);
const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Waiting here is faster than a router's retries, and keeps refused writes out of the log.
pub async fn wait_for_move(is_delayed: impl Fn() -> bool) {
    if is_delayed() {
        let wait = async {
            while is_delayed() {
                tokio::time::sleep(REQUEST_POLL_INTERVAL).await;
            }
        };
        _ = Box::pin(tokio::time::timeout(MAX_REQUEST_DELAY, wait)).await;
    }
}

/// Checks what a move's request needs besides the shard's state.
pub fn admit_move_request(
    cluster: &ClusterNode,
    shard: &ShardReplica,
    operation: &Operation,
) -> Result<()> {
    match operation {
        Operation::MoveTenant(request) => check_move_targets(cluster, shard, request),
        Operation::MoveStep(MoveStep {
            kind: Some(move_step::Kind::Import(import)),
            ..
        }) if !import.is_final && !import.items.is_empty() => check_import_memory(shard),
        _ => Ok(()),
    }
}

/// An attempt could not end on a shard that does not exist. The router has checked a current
/// topology, so a failure means that this node's copy is old.
fn check_move_targets(
    cluster: &ClusterNode,
    home: &ShardReplica,
    request: &MoveTenant,
) -> Result<()> {
    let topology = cluster.get_topology()?;
    let collection = (topology.collections.iter()).find(|known| known.uuid == home.collection.uuid);
    let verdict = request.check_shard_count(collection.map_or(0, |known| known.shards.len()));
    verdict.map_err(|error| Error::unavailable(error.message))
}

/// Aborts a move before its rows would make the target's nodes refuse their clients' writes.
fn check_import_memory(target: &ShardReplica) -> Result<()> {
    let memory = get_memory_budget().get_status();
    let available_bytes =
        (memory.get_available_bytes()).min(target.replica.get_follower_memory_bytes());
    let reserved_bytes =
        (memory.growth_limit_bytes / RESERVED_MEMORY_DIVISOR).min(MAX_RESERVED_MEMORY_BYTES);
    if available_bytes >= reserved_bytes {
        return Ok(());
    }
    let message = format!(
        "a node of shard {} has {available_bytes} bytes of memory available, and a move must leave {reserved_bytes}",
        target.shard_index
    );
    Err(Error::new(ErrorCode::MemoryFull, message))
}

/// Runs until it is dropped.
pub async fn run_resharding(cluster: ClusterNode, router: Client) {
    tokio::join!(
        automation::run_automation(cluster.clone(), router.clone()),
        run_override_recovery(cluster.clone(), router.clone()),
        run_moves(cluster, router)
    );
}

fn may_move(home: &ShardReplica, tenant: &str) -> bool {
    find_pending_override(home).is_none() && !home.machine.shard.is_fenced(tenant)
}

async fn run_moves(cluster: ClusterNode, router: Client) {
    let mut running_keys = HashSet::new();
    let mut runs = FuturesUnordered::new();
    let mut scan = ReplicaScan::new(&cluster);
    loop {
        for home in scan.list_led_shards() {
            let mut moves = home.machine.shard.list_running_moves();
            moves.retain(|known| may_move(&home, &known.tenant));
            for tenant_move in moves {
                let key = (home.replica.get_group_id(), tenant_move.tenant.clone());
                let may_start = running_keys.len() < MAX_RUNNING_MOVE_COUNT
                    || tenant_move.state() != TenantMoveState::Pending;
                if may_start && running_keys.insert(key.clone()) {
                    let run = run_move(
                        cluster.clone(),
                        router.clone(),
                        home.clone(),
                        tenant_move.tenant,
                    );
                    let task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(run));
                    runs.push(async move { (task.await, key).1 });
                }
            }
        }
        tokio::select! {
                    Some(key) = runs.next() => {
         running_keys.remove(&key);
        }
                    () = tokio::time::sleep(POLL_INTERVAL) => {}
                }
    }
}

/// Returns once the move has ended, or this node neither leads the home shard nor runs an attempt. An
/// attempt continues on the node that began it, and a later leader aborts it only if its heartbeats
/// stop. Safety does not depend on them: the shards refuse the steps of an aborted attempt.
async fn run_move(cluster: ClusterNode, router: Client, home: Arc<ShardReplica>, tenant: String) {
    let is_leader = || {
        list_led_shards(&cluster)
            .iter()
            .any(|shard| Arc::ptr_eq(shard, &home))
    };
    // The layout version and the error of this node's last failed attempt.
    let mut failure: Option<(u64, String)> = None;
    let mut wait_start_time = None;
    while is_leader()
        && may_move(&home, &tenant)
        && let Some(tenant_move) = home
            .machine
            .shard
            .find_move(&tenant)
            .filter(TenantMove::is_running)
    {
        let own_failure =
            (failure.as_ref()).filter(|(version, _)| *version == tenant_move.layout_version);
        if tenant_move.state() == TenantMoveState::Copying && own_failure.is_none() {
            let wait_duration = wait_start_time.get_or_insert_with(Instant::now).elapsed();
            if may_have_coordinator(&home.machine, &tenant_move, wait_duration) {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
        } else {
            wait_start_time = None;
        }
        let reason = match own_failure {
            Some((_, message)) => message,
            None if get_format_version(&home) >= CLUSTER_VERSION_4 => COORDINATOR_LOSS_REASON,
            None => "the home shard's leader changed",
        };
        let is_new_attempt = tenant_move.state() == TenantMoveState::Pending;
        if is_new_attempt && tenant_move.failed_attempt_count > 0 {
            tokio::time::sleep(MIN_RETRY_DELAY * 2_u32.pow(tenant_move.failed_attempt_count)).await;
        }
        let mut coordinator = Coordinator::new(home.shard_index, tenant_move.clone(), reason);
        if let Err(error) = run_attempt(&router, &home, &mut coordinator).await {
            tracing::warn!(group_id = home.replica.get_group_id(), ?tenant, %error, "a step of a move failed");
            let attempt = coordinator.get_move().clone();
            if is_new_attempt && attempt.state() == TenantMoveState::Copying {
                // It may have frozen shards, so it is aborted at once, whichever node leads.
                failure = Some((attempt.layout_version, error.message.clone()));
                let mut abort = Coordinator::new(home.shard_index, attempt, &error.message);
                _ = run_attempt(&router, &home, &mut abort).await;
            } else if home.machine.shard.find_move(&tenant) == Some(tenant_move) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        tokio::task::yield_now().await;
    }
}

/// Returns whether another node may be running an attempt that the home shard's leader has known for
/// `wait_duration`. A frozen tenant's writes are waiting, so that requires a recent heartbeat.
fn may_have_coordinator(
    home: &ShardMachine,
    attempt: &TenantMove,
    wait_duration: Duration,
) -> bool {
    let (tenant, layout_version) = (&attempt.tenant, attempt.layout_version);
    let age = home
        .move_heartbeats
        .find_heartbeat_age(tenant, layout_version);
    match home.shard.has_ended_copy(tenant, layout_version) {
        true => age.is_some_and(|age| age < 2 * HEARTBEAT_INTERVAL),
        false => age.unwrap_or(Duration::MAX).min(wait_duration) < HEARTBEAT_TIMEOUT,
    }
}

async fn run_attempt(
    router: &Client,
    home: &ShardReplica,
    coordinator: &mut Coordinator,
) -> Result<()> {
    let (collection, tenant) = (&home.collection, &coordinator.get_move().tenant);
    let name = &require_field("spec", collection.spec.as_ref())?.name;
    let shards = RoutedShards::new(router, name, &collection.uuid, tenant).await?;
    run_actions(&shards, coordinator).await?;
    if let Some(ended) = home.machine.shard.find_move(&coordinator.get_move().tenant) {
        tracing::info!(
            collection = ?name,
            tenant = ?ended.tenant,
            sources = ?ended.source_shard_indexes,
            targets = ?ended.target_shard_indexes,
            reason = ?ended.reason,
            state = ?ended.state(),
            "an attempt of a move ended"
        );
    }
    Ok(())
}

async fn run_actions(shards: &dyn MoveShards, coordinator: &mut Coordinator) -> Result<()> {
    let mut copier = RowCopier::default();
    let is_new_attempt = coordinator.get_move().state() == TenantMoveState::Pending;
    if is_new_attempt {
        // The first step assigns the layout version.
        run_action(shards, coordinator, &mut copier).await?;
    }
    let (sources, layout_version) = (
        coordinator.list_sources(),
        coordinator.get_move().layout_version,
    );
    let mut shard_indexes = BTreeSet::from([coordinator.get_home_shard()]);
    shard_indexes.extend(sources.iter().copied().chain(coordinator.list_targets()));
    let heartbeats = (shard_indexes.into_iter())
        .map(|index| send_heartbeats(shards, index, layout_version, sources.contains(&index)));
    let actions = async {
        while coordinator.get_action() != Action::Done {
            run_action(shards, coordinator, &mut copier).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = actions => result,
        _ = join_all(heartbeats), if is_new_attempt => unreachable!("send_heartbeats never returns"),
    }
}

async fn run_action(
    shards: &dyn MoveShards,
    coordinator: &mut Coordinator,
    copier: &mut RowCopier,
) -> Result<()> {
    let states = match coordinator.get_action() {
        Action::Send(mut shard_indexes, step) => {
            let (home, mut states) = (coordinator.get_home_shard(), Vec::new());
            // The home shard's next leader must be able to tell whether the tenant's writes wait.
            if matches!(step.kind, Some(move_step::Kind::Freeze(_)))
                && coordinator.get_move().source_shard_indexes != [home]
            {
                states.push(shards.send_step(home, step.clone(), STEP_TIMEOUT).await?);
                shard_indexes.retain(|&index| index != home);
            }
            let calls = shard_indexes
                .iter()
                .map(|&index| shards.send_step(index, step.clone(), STEP_TIMEOUT));
            // Each shard gets its step even if another fails, so that a release reaches it.
            for result in join_all(calls).await {
                states.push(result?);
            }
            states
        }
        Action::CopyRows { is_final } => copier.copy_rows(shards, coordinator, is_final).await?,
        Action::Done => return Ok(()),
    };
    coordinator.advance(states)
}

/// Runs until it is dropped.
async fn send_heartbeats(
    shards: &dyn MoveShards,
    shard_index: u32,
    layout_version: u64,
    is_source: bool,
) {
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        if let Err(error) = shards
            .send_heartbeat(shard_index, layout_version, is_source)
            .await
        {
            tracing::debug!(shard_index, %error, "cannot send the heartbeat of a move");
        }
    }
}

//! Runs the planner on the catalog leader and carries out its plans.

mod record_expiry;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use raftvec_api::{Error, Result};
use raftvec_replication::{AddressResolver, GroupId, NodeId};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::ShardMachine;
use crate::catalog::Command;
use crate::leader::{CatalogLeader, RECENT_READ};
use crate::member::Member;
use crate::membership::{HEARTBEAT_INTERVAL, REPORT_INTERVAL};
use crate::planner::{Observations, PlannedMove, Planner, Task};
use crate::protocol::{COMMIT_TIMEOUT, Request};
use record_expiry::RecordExpiry;

const PLAN_INTERVAL: Duration = Duration::from_millis(250);
/// Limits the rate of plans while changes arrive continuously.
const MIN_PLAN_INTERVAL: Duration = Duration::from_millis(20);
/// How often a node without a catalog replica checks whether it has received one.
const REPLICA_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Plans and executes whenever this node leads the catalog.
pub(crate) async fn run_executor<S: ShardMachine>(member: &Member<S>) -> Infallible {
    let mut executor = Executor::default();
    loop {
        match member.get_catalog_leader() {
            Some(leader) => executor.execute_plan(&leader).await,
            None => executor = Executor::default(),
        }
        let has_catalog_replica = member.view.load().catalog_replica.is_some();
        if !has_catalog_replica {
            member.transfer_unlisted_catalog_leadership().await;
            sleep(REPLICA_CHECK_INTERVAL).await;
            continue;
        }
        sleep(MIN_PLAN_INTERVAL).await;
        let _ = timeout(
            PLAN_INTERVAL,
            member.leader_state.executor_wakeup.notified(),
        )
        .await;
    }
}

/// At most one job runs for each key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum JobKey {
    Commands,
    RecordExpiry,
    /// An instruction to a node that has become silent must not delay one to its successor.
    Task(GroupId, NodeId),
    /// Announces a catalog version to a node.
    Announcement(NodeId, u64),
    /// Looks for a node that sends no heartbeat.
    Search(NodeId),
}

/// Dropping it cancels its jobs.
#[derive(Default)]
struct Executor {
    jobs: JoinSet<JobKey>,
    running_keys: BTreeSet<JobKey>,
    record_expiry: RecordExpiry,
}

impl Executor {
    async fn execute_plan(&mut self, leader: &CatalogLeader) {
        // Finished jobs are collected before the read, so that the state includes their effects.
        while let Some(result) = self.jobs.try_join_next() {
            match result {
                Ok(key) => {
                    self.running_keys.remove(&key);
                }
                Err(_) => *self = Self::default(),
            }
        }
        let Ok(state) = leader.read_state(RECENT_READ).await else {
            return;
        };
        let observations = leader.observe_nodes();
        let replace_delay = leader.context.config.replace_delay;
        let plan = Planner {
            state: &state,
            observations: &observations,
            replace_delay,
        }
        .create_plan();
        let (count, stored_count) = (plan.unplaceable_count, &leader.state.unplaceable_count);
        if count > stored_count.swap(count, Ordering::Relaxed) {
            tracing::warn!(
                replica_count = count,
                "no node has the memory and disk space to replace replicas"
            );
        }
        if !plan.commands.is_empty() {
            self.start_job(
                JobKey::Commands,
                commit_commands(leader.clone(), plan.commands, plan.moves),
            );
        }
        if let Some(command) = self.record_expiry.plan_expiry(&state) {
            let job = commit_commands(leader.clone(), vec![command], Default::default());
            self.start_job(JobKey::RecordExpiry, job);
        }
        for task in plan.tasks {
            self.start_job(
                JobKey::Task(task.group_id, task.node_id),
                execute_task(leader.clone(), task),
            );
        }
        self.start_probes(leader, &observations, state.version);
    }

    /// A probe makes a node fetch a change at once. It also reaches a node that cannot find the
    /// leader, because its disk is empty or its copy lists other catalog replicas.
    fn start_probes(&mut self, leader: &CatalogLeader, observations: &Observations, version: u64) {
        for (&node_id, node) in &observations.nodes {
            let key = if node.heartbeat_age > HEARTBEAT_INTERVAL + REPORT_INTERVAL {
                JobKey::Search(node_id)
            } else if node
                .report
                .as_ref()
                .is_none_or(|report| report.reconciled_version != version)
            {
                JobKey::Announcement(node_id, version)
            } else {
                continue;
            };
            self.start_job(key, probe_node(leader.clone(), node_id));
        }
    }

    fn start_job(&mut self, key: JobKey, job: impl Future<Output = Result<()>> + Send + 'static) {
        if self.running_keys.insert(key) {
            self.jobs.spawn(async move {
                if let Err(error) = job.await {
                    tracing::debug!(?key, %error, "job failed and will be planned again");
                }
                key
            });
        }
    }
}

async fn commit_commands(
    leader: CatalogLeader,
    commands: Vec<Command>,
    moves: Vec<PlannedMove>,
) -> Result<()> {
    for command in &commands {
        if let Command::RaiseClusterVersion { version, .. } = command {
            check_nodes_support_version(&leader, *version).await?;
        }
        let state = leader.commit_command(command).await?;
        // The command has no effect if the group has changed since the plan.
        if let Command::UpdateGroup { updated, .. } = command
            && state.list_groups().any(|group| group == updated)
        {
            for &planned in moves
                .iter()
                .filter(|planned| planned.group_id == updated.id)
            {
                leader.state.move_log.lock().record_move(&state, planned);
            }
        }
    }
    Ok(())
}

/// The plan uses heartbeats that are seconds old. A node may have stopped since, for a rollback.
async fn check_nodes_support_version(leader: &CatalogLeader, version: u32) -> Result<()> {
    let state = leader.context.get_state()?;
    let checks = state.nodes.iter().map(|(&node_id, node)| async move {
        match leader.context.request_status(node_id, node).await {
            Some(status) if status.max_cluster_version >= version => Ok(()),
            _ => Err(Error::unavailable(format!(
                "node {:?} has not confirmed that it supports cluster version {version}",
                node.name
            ))),
        }
    });
    try_join_all(checks).await.map(drop)
}

async fn execute_task(leader: CatalogLeader, task: Task) -> Result<()> {
    let Task {
        group_id,
        node_id,
        instruction,
        on_success,
    } = task;
    let request = Request::Instruct {
        node_id,
        group_id,
        instruction,
    };
    let result = leader
        .context
        .call_node(node_id, &request, COMMIT_TIMEOUT)
        .await;
    if let (Ok(()), Some(command)) = (&result, on_success) {
        leader.commit_command(&command).await?;
    }
    // The group's next task is planned from heartbeats that reflect this one.
    sleep(REPORT_INTERVAL).await;
    result
}

async fn probe_node(leader: CatalogLeader, node_id: NodeId) -> Result<()> {
    if let Some(address) = leader.context.resolve_address(node_id) {
        leader.context.send_probe(&address).await;
    }
    sleep(REPORT_INTERVAL).await;
    Ok(())
}

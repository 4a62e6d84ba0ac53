//! The task that starts a replica, and starts it again after damage or divergence.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use raftvec_snapshot::Repository;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;

use crate::ReplicaPhase;
use crate::error::Failure;
use crate::group::{Group, wait_for_value};
use crate::instance::Instance;
use crate::recovery::{LocalState, RecoveryDriver, RecoveryMachine, wait_for_rejoin_start};

const RESTART_DELAY: Duration = Duration::from_millis(200);
/// A replica that waits for a leader or for a transfer stops counting as starting after this time.
const START_PERMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// An idle group quiesces this soon after its replica serves, if many are active.
const SETTLING_DELAY: Duration = Duration::from_secs(1);

pub(crate) fn spawn_supervisor(group: Arc<Group>) {
    let span = tracing::info_span!(parent: None, "replica", node_id = group.host.node_id, group_id = group.group_id);
    let supervisor = Supervisor {
        group: group.clone(),
        corrupt_index: None,
        recovery: RecoveryMachine::default(),
    };
    group.supervisor.spawn(supervisor.run().instrument(span));
}

struct Supervisor {
    group: Arc<Group>,
    /// The log entry that the previous instance could not read.
    corrupt_index: Option<u64>,
    recovery: RecoveryMachine,
}

impl Drop for Supervisor {
    /// Breaks the reference cycle between group and instance if the runtime drops the task.
    fn drop(&mut self) {
        self.group.instance.store(None);
    }
}

impl Supervisor {
    async fn run(mut self) {
        let group = self.group.clone();
        while !group.stop_token.is_cancelled() {
            let instance_token = group.stop_token.child_token();
            let result = instance_token
                .run_until_cancelled(self.run_instance(&instance_token))
                .await;
            instance_token.cancel();
            self.stop_instance().await;
            match result {
                Some(Err(Failure::Recoverable(reason) | Failure::SnapshotIo(reason))) => {
                    tracing::warn!(reason, "restarting the replica");
                }
                Some(Err(Failure::Fatal(reason))) => {
                    tracing::error!(reason, "the replica cannot continue");
                    _ = group.services.fatal_error.set(reason);
                    break;
                }
                None => {}
            }
            if !self.recovery.has_stopped_raft() {
                let delay = sleep(RESTART_DELAY);
                group.stop_token.run_until_cancelled(delay).await;
            }
        }
        group.log.store(None);
        group.services.donor.remove_repository(group.group_id);
        group.enter_recovery_phase(ReplicaPhase::Stopped);
    }

    async fn run_instance(
        &mut self,
        instance_token: &CancellationToken,
    ) -> Result<Infallible, Failure> {
        let repository = self.open_repository().await?;
        self.wait_for_start_permit().await;
        let group = &self.group;
        let local_state = LocalState::open(group, repository, instance_token).await?;
        let mut driver =
            RecoveryDriver::new(&mut self.recovery, local_state.clone(), self.corrupt_index);
        driver.prepare_raft_start().await?;
        let rejoin = wait_for_rejoin_start(&local_state).await?;
        let LocalState { log, applier, .. } = local_state;

        let instance = Arc::new(Instance::start(group.clone(), log, applier, rejoin).await?);
        group.instance.store(Some(instance.clone()));
        let recover_and_serve = async {
            driver.finish_load(instance.clone()).await?;
            tokio::select! {
                biased;
                result = instance.serve() => result,
                failure = driver.follow_offers() => Err(failure),
            }
        };
        tokio::select! {
            biased;
            _ = wait_for_value(&group.needs_rebuild, |&needs_rebuild| needs_rebuild) => {
                Err(Failure::Recoverable("a rebuild from peers was requested".to_owned()))
            }
            _ = wait_for_value(&group.reported_commit, Option::is_some) => {
                Err(Failure::Recoverable("a damaged peer reported a later commit position".to_owned()))
            }
            _ = wait_for_value(&group.is_replaced, |&is_replaced| is_replaced) => {
                Err(Failure::Recoverable("a peer knows a later incarnation".to_owned()))
            }
            failure = instance.run_until_failure() => Err(failure),
            result = recover_and_serve => result,
        }
    }

    /// The catalog never waits, and the creation of a collection has its own limit.
    async fn wait_for_start_permit(&self) {
        let group = self.group.clone();
        if group.get_arbiter().is_none() || group.is_being_created.load(Ordering::Relaxed) {
            return;
        }
        let permit = group.services.start_permits.clone().acquire_owned().await;
        tokio::spawn(async move {
            let start = async {
                while !group.gate.is_serving() {
                    // An operator's command ends only the waits of replicas that have started.
                    let is_catching_up = matches!(
                        group.get_phase(),
                        ReplicaPhase::FetchingSnapshot | ReplicaPhase::CatchingUp
                    );
                    if !is_catching_up && group.diagnostics.lock().overridable_wait.is_some() {
                        return;
                    }
                    sleep(group.host.config.heartbeat_interval).await;
                }
                sleep(SETTLING_DELAY).await;
            };
            _ = timeout(
                START_PERMIT_TIMEOUT,
                group.stop_token.run_until_cancelled(start),
            )
            .await;
            drop(permit);
        });
    }

    async fn open_repository(&mut self) -> Result<Repository, Failure> {
        if let Some(repository) = self.group.repository.get() {
            return Ok(repository.clone());
        }
        let (host, group_id) = (self.group.host.clone(), self.group.group_id);
        let open = move || host.open_repository(group_id);
        let repository = self.group.run_blocking(open).await?;
        for damage in repository.take_manifest_damage() {
            self.group.record_damage(damage);
        }
        self.group.services.donor.add_repository(repository.clone());
        Ok(self.group.repository.get_or_init(|| repository).clone())
    }

    /// Requires the instance's token to be cancelled, which makes its remaining tasks harmless.
    async fn stop_instance(&mut self) {
        let group = &self.group;
        let is_stopping = group.stop_token.is_cancelled();
        group.enter_recovery_phase(if is_stopping {
            ReplicaPhase::Stopped
        } else {
            ReplicaPhase::LoadingSnapshot
        });
        group.set_overridable_wait(None);
        let instance = group.instance.swap(None);
        group.leader_vote.send_replace(None);
        if let Some(instance) = instance {
            if !group.is_being_removed.load(Ordering::Relaxed) {
                group.services.node_watch.advance_generation();
            }
            group.gate.set_contact_source(None);
            _ = instance.raft.shutdown().await;
            group.record_quiescence(false);
        }
        group.wait_for_blocking_work().await;
        // The peers have the same override, and would give up a replica that answered no poll.
        let is_caused_by_override = group.is_rejoin_forced.load(Ordering::Relaxed)
            || group.reported_commit.borrow().is_some();
        let log = match is_caused_by_override && !is_stopping {
            true => group.log.load_full(),
            false => group.log.swap(None),
        };
        if let Some(log) = log {
            self.corrupt_index = log.get_corrupt_index();
            // The instance may have confirmed the disk concurrently with the first revocation.
            if *group.is_replaced.borrow() {
                _ = log.revoke_confirmation();
            }
            // Raft treats everything that it finds at its start as durable. If the store is closed,
            // the next instance reports that.
            group.stop_token.run_until_cancelled(log.sync()).await;
        }
    }
}

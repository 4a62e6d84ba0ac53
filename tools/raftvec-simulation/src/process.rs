//! One simulated server process: a runtime, a replica host, and a task that follows the placement.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_log::SimulatedLogDisk;
use raftvec_replication::{
    ClusterVersion, HostOptions, NodeId, Replica, ReplicaHost, ReplicationConfig,
};
use raftvec_snapshot::SimulatedFileSystem;
use raftvec_transport::{Service, TransportError};
use tokio::runtime::Runtime;

use crate::arbiter::SimulatedArbiter;
use crate::cluster::Environment;
use crate::network::{Request, SimulatedTransport};
use crate::placement::{Placement, SharedPlacement};
use crate::state_machine::RecordingStateMachine;

pub(crate) const GROUP_ID: u64 = 1;
pub(crate) const ADMIN_TIMEOUT: Duration = Duration::from_secs(1);
const RECONCILE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct OpenReplica {
    pub replica: Replica,
    pub state_machine: Arc<RecordingStateMachine>,
    /// The number of entries that clients had observed when the replica was opened.
    pub observed_length_at_open: usize,
    pub open_time_ms: u64,
}

pub(crate) struct Process {
    pub runtime: Runtime,
    reconciler: Arc<Reconciler>,
    /// The simulated time that the runtime's clock has reached.
    time_ms: u64,
}

impl Process {
    pub fn start(
        node_id: NodeId,
        log_disk: &SimulatedLogDisk,
        file_system: Arc<SimulatedFileSystem>,
        local_placement: SharedPlacement,
        environment: &Environment,
        seed: u64,
    ) -> Self {
        let runtime = build_runtime(seed);
        let _context = runtime.enter();
        let host = ReplicaHost::new(HostOptions {
            cluster_version: ClusterVersion::new(environment.cluster_version),
            cluster_id: uuid::Uuid::from_u128(1),
            node_id,
            log_store: log_disk.open_store(),
            file_system,
            snapshot_directory: "/snapshots".into(),
            transport: Arc::new(SimulatedTransport {
                network: environment.network.clone(),
                node_id,
            }),
            address_resolver: Arc::new(|node_id: NodeId| Some(node_id.to_string())),
            demotion_arbiter: Some(Arc::new(SimulatedArbiter {
                node_id,
                environment: environment.clone(),
                local_placement: local_placement.clone(),
            })),
            executor: environment.executor,
            config: ReplicationConfig {
                random_seed: seed,
                simulated_start_time: Some(Duration::from_millis(environment.get_time_ms())),
                ..environment.config.clone()
            },
        });
        let reconciler = Arc::new(Reconciler {
            node_id,
            host,
            open_replica: Mutex::default(),
            environment: environment.clone(),
        });
        runtime.spawn(reconciler.clone().follow_placement(local_placement));
        Self {
            runtime,
            reconciler,
            time_ms: environment.get_time_ms(),
        }
    }

    /// Runs the process from `start_ms` to `end_ms`. After a pause its clock first jumps.
    pub fn run_interval(&mut self, start_ms: u64, end_ms: u64) {
        let paused_ms = start_ms - std::mem::replace(&mut self.time_ms, end_ms);
        self.runtime.block_on(async {
            if paused_ms > 0 {
                tokio::time::advance(Duration::from_millis(paused_ms)).await;
            }
            tokio::time::sleep(Duration::from_millis(end_ms - start_ms)).await;
        });
    }

    pub fn handle_request(&self, request: Request, response_id: u64) {
        let handler = match request.service {
            Service::Transfer => self.reconciler.host.get_transfer_handler(),
            _ => self.reconciler.host.get_raft_handler(),
        };
        let network = self.reconciler.environment.network.clone();
        self.runtime.spawn(async move {
            let response = handler.handle(request.body).await;
            let response = response.map_err(|error| TransportError::Rejected(error.to_string()));
            network.lock().send_response(response_id, response);
        });
    }

    pub fn get_replica(&self) -> Option<OpenReplica> {
        self.reconciler.open_replica.lock().clone()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _context = self.runtime.enter();
        self.reconciler.release_replica();
    }
}

#[cfg(tokio_unstable)]
fn build_runtime(seed: u64) -> Runtime {
    use tokio::runtime::{Builder, RngSeed};

    Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .build()
        .expect("a runtime without an I/O driver needs no system resources")
}

#[cfg(not(tokio_unstable))]
fn build_runtime(_seed: u64) -> Runtime {
    panic!("the simulation needs `--cfg tokio_unstable`; RUSTFLAGS overrides .cargo/config.toml")
}

struct Reconciler {
    node_id: NodeId,
    host: ReplicaHost,
    open_replica: Mutex<Option<OpenReplica>>,
    environment: Environment,
}

impl Reconciler {
    async fn follow_placement(self: Arc<Self>, local_placement: SharedPlacement) {
        let mut is_removed = false;
        loop {
            let placement = local_placement.lock().clone();
            if placement.has_replica(self.node_id) {
                is_removed = false;
                let replica = self.open_replica(&placement);
                replica
                    .set_being_created(!placement.unstarted_voters.is_disjoint(&placement.voters));
                if replica.is_serving() {
                    let mut placement = self.environment.placement.lock();
                    placement.unstarted_voters.remove(&self.node_id);
                }
                replica.update_placement(placement.voters, placement.is_being_created);
                self.advance_placement(&replica).await;
            } else if !is_removed {
                self.release_replica();
                is_removed = self.host.remove_replica(GROUP_ID).await.is_ok();
            }
            tokio::time::sleep(RECONCILE_INTERVAL).await;
        }
    }

    fn open_replica(&self, placement: &Placement) -> Replica {
        let mut open_replica = self.open_replica.lock();
        let open_replica = open_replica.get_or_insert_with(|| {
            let (history, open_time_ms) =
                (&self.environment.history, self.environment.get_time_ms());
            let state_machine = Arc::new(RecordingStateMachine::new(self.node_id, history.clone()));
            let replica = self.host.open_replica(
                GROUP_ID,
                placement.voters.clone(),
                placement.is_being_created,
                state_machine.clone(),
            );
            OpenReplica {
                replica,
                state_machine,
                open_time_ms,
                observed_length_at_open: history.lock().get_observed_length(u64::MAX),
            }
        });
        open_replica.replica.clone()
    }

    /// On the leader, completes the group's creation or its membership change.
    async fn advance_placement(&self, replica: &Replica) {
        let placement = self.environment.placement.lock().clone();
        // A delayed change can remove a read replica, and an override can restore former voters. The
        // real planner corrects both too.
        let has_placed_members = || {
            let status = replica.get_status();
            status.read_replicas == placement.read_replicas && status.voters == placement.voters
        };
        if (placement.is_stable() && has_placed_members())
            || replica.get_leader() != Some(self.node_id)
            || !replica.is_serving()
        {
            return;
        }
        if placement.is_being_created {
            self.environment.placement.lock().is_being_created = false;
            return;
        }
        if placement.voters == placement.target_voters {
            let status = replica.get_status();
            let mut history = self.environment.history.lock();
            history.check_voters(&status, &placement.voters);
        }
        let result = replica
            .change_members(
                placement.target_voters.clone(),
                placement.target_read_replicas.clone(),
                ADMIN_TIMEOUT,
            )
            .await;
        tracing::info!(?placement, ?result, "membership change ended");
        let mut current_placement = self.environment.placement.lock();
        if result.is_ok() && *current_placement == placement {
            current_placement.voters = placement.target_voters;
            current_placement.read_replicas = placement.target_read_replicas;
            let term = replica.get_status().term;
            let mut history = self.environment.history.lock();
            history.record_membership_change(term);
        }
    }

    fn release_replica(&self) {
        let Some(open_replica) = self.open_replica.lock().take() else {
            return;
        };
        let status = open_replica.replica.get_status();
        let mut history = self.environment.history.lock();
        history.count_events("snapshots_saved", status.snapshots_saved);
        history.count_events("snapshots_installed", status.snapshots_installed);
        let is_read_replica = status.read_replicas.contains(&self.node_id);
        history.count_events("read_replicas", u64::from(is_read_replica));
        history.count_events("repairs", status.repair_count);
        history.count_events(
            "replicas_with_trimmed_log",
            u64::from(status.first_log_index > 1),
        );
    }
}

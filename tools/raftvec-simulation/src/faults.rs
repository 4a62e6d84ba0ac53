//! Starts and ends the faults of a plan, within the fault model.

use std::collections::VecDeque;

use raftvec_replication::NodeId;
use rand::RngExt;

use crate::cluster::{Cluster, is_healthy};
use crate::node::Node;
use crate::process::ADMIN_TIMEOUT;
use crate::{Damage, Fault, Plan, ScheduledFault, Target};

/// The one disk that may be damaged.
struct DamagedDisk {
    node_index: usize,
    /// Corruption may stay undetected, so no other disk may be damaged for the rest of the run.
    is_latent: bool,
}

/// A fault that has started, and may have to be undone.
struct ActiveFault {
    end_time_ms: u64,
    node_index: usize,
    fault: Fault,
}

pub(crate) struct FaultInjector<'a> {
    plan: &'a Plan,
    pending_faults: VecDeque<ScheduledFault>,
    active_faults: Vec<ActiveFault>,
    damaged_disk: Option<DamagedDisk>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        Self {
            plan,
            pending_faults: plan.faults.iter().copied().collect(),
            active_faults: Vec::new(),
            damaged_disk: None,
        }
    }

    pub fn update_faults(&mut self, cluster: &mut Cluster) {
        let time_ms = cluster.environment.get_time_ms();
        for active in self
            .active_faults
            .extract_if(.., |active| active.end_time_ms <= time_ms)
        {
            end_fault(cluster, &active);
        }
        while let Some(scheduled) = self
            .pending_faults
            .pop_front_if(|fault| fault.time_ms <= time_ms)
        {
            let end_time_ms = (time_ms + scheduled.duration_ms).min(self.plan.fault_phase_ms);
            for node_index in 0..cluster.nodes.len() {
                if is_target(&cluster.nodes[node_index], scheduled.target)
                    && self.admit_fault(cluster, node_index, scheduled.fault)
                {
                    tracing::info!(node_id = node_index + 1, ?scheduled, "fault");
                    cluster
                        .environment
                        .history
                        .lock()
                        .count_events("faults_and_operator_actions", 1);
                    let active = ActiveFault {
                        end_time_ms,
                        node_index,
                        fault: scheduled.fault,
                    };
                    start_fault(cluster, &active);
                    self.active_faults.push(active);
                }
            }
        }
    }

    /// Returns the node whose disk may have damage that its replica has not found yet.
    pub fn get_corrupt_node(&self) -> Option<NodeId> {
        let disk = self.damaged_disk.as_ref().filter(|disk| disk.is_latent)?;
        Some(disk.node_index as NodeId + 1)
    }

    /// Allows damage to one disk at a time, in a group that has a majority without it.
    fn admit_fault(&mut self, cluster: &Cluster, node_index: usize, fault: Fault) -> bool {
        let Fault::DamageDisk(damage) = fault else {
            return true;
        };
        self.damaged_disk
            .take_if(|disk| !disk.is_latent && is_healthy(&cluster.nodes[disk.node_index]));
        let disk = self.damaged_disk.get_or_insert(DamagedDisk {
            node_index,
            is_latent: false,
        });
        if self.plan.voter_count < 3 || disk.node_index != node_index {
            return false;
        }
        disk.is_latent |= matches!(damage, Damage::Corrupt(_));
        cluster
            .environment
            .history
            .lock()
            .count_events("disks_damaged", 1);
        true
    }
}

fn is_target(node: &Node, target: Target) -> bool {
    match target {
        Target::Node(node_id) => node.id == node_id,
        Target::Leader => node.get_status().is_some_and(|status| status.is_leader),
        Target::All => true,
    }
}

fn start_fault(cluster: &mut Cluster, active: &ActiveFault) {
    let node_count = cluster.nodes.len();
    let node_ids = || 1..=node_count as NodeId;
    let links =
        node_ids().flat_map(|source| node_ids().map(move |destination| (source, destination)));
    let network = &cluster.environment.network;
    let node = &mut cluster.nodes[active.node_index];
    match active.fault {
        Fault::Crash(kind) => {
            node.crash_process(kind);
            node.suspend_until(active.end_time_ms);
        }
        Fault::CrashAfterOperations(kind, storage, operation_count) => {
            node.schedule_crash(kind, storage, operation_count)
        }
        Fault::Pause => node.suspend_until(active.end_time_ms),
        Fault::Isolate => {
            let links =
                links.filter(|&(source, destination)| source == node.id || destination == node.id);
            network.lock().blocked_links.extend(links);
        }
        Fault::BlockRandomLinks => network
            .lock()
            .blocked_links
            .extend(links.filter(|_| cluster.rng.random_ratio(1, 3))),
        Fault::DegradeNetwork(percent) => {
            network.lock().fault_probability = f64::from(percent) / 100.0
        }
        Fault::FreezePlacement => node.freeze_placement_until(active.end_time_ms),
        Fault::BackUpDisk => node.back_up_disk(),
        Fault::DamageDisk(damage) => node.damage_disk(damage),
        Fault::FillDisk(free_bytes) => node.set_free_space(free_bytes),
        Fault::SlowDownDisk => node.set_disk_slow(true),
        Fault::FailSnapshotFsync => node.fail_snapshot_fsync(),
        // Other faults may make these two actions fail.
        Fault::SaveSnapshot => node.save_snapshot(),
        Fault::TransferLeadership => node.spawn_task(|open_replica| async move {
            _ = open_replica
                .replica
                .transfer_leadership(None, ADMIN_TIMEOUT)
                .await;
        }),
        Fault::ChangeMembership => cluster
            .environment
            .placement
            .lock()
            .start_change(node_count, &mut cluster.rng),
        Fault::ChangeReadReplicas => cluster
            .environment
            .placement
            .lock()
            .start_read_replica_change(node_count, &mut cluster.rng),
        Fault::StopCatalog => cluster.environment.placement.lock().is_catalog_down = true,
    }
}

fn end_fault(cluster: &Cluster, active: &ActiveFault) {
    let network = &cluster.environment.network;
    let node = &cluster.nodes[active.node_index];
    match active.fault {
        Fault::Isolate | Fault::BlockRandomLinks => network.lock().blocked_links.clear(),
        Fault::DegradeNetwork(_) => network.lock().fault_probability = 0.0,
        Fault::FillDisk(_) => node.set_free_space(u64::MAX),
        Fault::SlowDownDisk => node.set_disk_slow(false),
        Fault::StopCatalog => cluster.environment.placement.lock().is_catalog_down = false,
        _ => {}
    }
}

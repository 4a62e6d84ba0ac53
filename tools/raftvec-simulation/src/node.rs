//! One simulated machine: its disks, its process and the faults that affect them.

use std::sync::Arc;

use raftvec_log::{LogDiskImage, SimulatedLogDisk};
use raftvec_replication::{NodeId, Replica, ReplicaStatus};
use raftvec_snapshot::{CrashMode, SimulatedFileSystem};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::cluster::Environment;
use crate::network::Request;
use crate::placement::{Placement, SharedPlacement};
use crate::plan::choose_value;
use crate::process::{GROUP_ID, OpenReplica, Process};
use crate::{CrashKind, Damage, Storage};

const PLACEMENT_UPDATE_INTERVAL_MS: u64 = 50;
const NORMAL_FSYNC_MS: u64 = 6;
const SLOW_FSYNC_MS: u64 = 400;
pub(crate) const WHOLE_DISK: &[Storage] = &[Storage::Log, Storage::Snapshots];

#[derive(Clone)]
struct DiskImage {
    log: LogDiskImage,
    file_system: Arc<SimulatedFileSystem>,
    consistent_length: usize,
}

/// A stopped machine's disks, with its markers.
pub(crate) struct Machine(SimulatedLogDisk, Arc<SimulatedFileSystem>);

impl DiskImage {
    fn create_empty(seed: u64) -> Self {
        Self {
            log: LogDiskImage::default(),
            file_system: SimulatedFileSystem::new(seed),
            consistent_length: 0,
        }
    }
}

pub(crate) struct Node {
    pub id: NodeId,
    environment: Environment,
    log_disk: SimulatedLogDisk,
    file_system: Arc<SimulatedFileSystem>,
    backup: DiskImage,
    /// The log's entries below this index are those of the history.
    consistent_length: usize,
    /// The node's copy of the catalog's placement.
    local_placement: SharedPlacement,
    placement_update_time_ms: u64,
    process: Option<Process>,
    /// The process is paused or down before this time.
    resume_time_ms: u64,
    /// A machine without power drops requests instead of refusing them.
    has_power: bool,
    /// The crash to perform once a storage halts.
    halt_crash_kind: CrashKind,
    rng: StdRng,
}

impl Node {
    pub fn new(id: NodeId, environment: &Environment, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let node = Self {
            id,
            local_placement: Arc::new(environment.placement.lock().clone().into()),
            placement_update_time_ms: 0,
            environment: environment.clone(),
            log_disk: SimulatedLogDisk::new(rng.random()),
            file_system: SimulatedFileSystem::new(rng.random()),
            backup: DiskImage::create_empty(rng.random()),
            consistent_length: 0,
            process: None,
            resume_time_ms: 0,
            has_power: true,
            halt_crash_kind: CrashKind::Kill,
            rng,
        };
        node.set_disk_slow(false);
        node
    }

    pub fn run_interval(&mut self, start_ms: u64, end_ms: u64) {
        if start_ms < self.resume_time_ms {
            return;
        }
        let _span = tracing::error_span!("node", id = self.id, time_ms = start_ms).entered();
        self.has_power = true;
        if start_ms >= self.placement_update_time_ms {
            let mut placement = self.environment.placement.lock().clone();
            let mut local_placement = self.local_placement.lock();
            placement.is_verified = local_placement.is_verified || !placement.is_catalog_down;
            *local_placement = placement;
            self.placement_update_time_ms = start_ms + PLACEMENT_UPDATE_INTERVAL_MS;
        }
        let process = self.process.get_or_insert_with(|| {
            Process::start(
                self.id,
                &self.log_disk,
                self.file_system.clone(),
                self.local_placement.clone(),
                &self.environment,
                self.rng.random(),
            )
        });
        process.run_interval(start_ms, end_ms);
        if self.access_replica(Replica::is_serving) == Some(true) {
            self.consistent_length = self.environment.history.lock().get_length();
        }
        if self.log_disk.is_halted() || self.file_system.is_halted() {
            let kind = self.halt_crash_kind;
            tracing::info!(?kind, "crash at a storage operation");
            self.environment
                .history
                .lock()
                .count_events("crashes_at_storage_operation", 1);
            self.crash_process(kind);
        }
    }

    pub fn receive_request(&self, request: Request) {
        if !self.has_power {
            return;
        }
        let mut network = self.environment.network.lock();
        let response_id = network.accept_request(request.clone());
        match &self.process {
            Some(process) => process.handle_request(request, response_id),
            None => network.reset_connections(self.id),
        }
    }

    /// Starts a task in the process, if it has an open replica.
    pub fn spawn_task<F: Future<Output = ()> + Send + 'static>(
        &self,
        create_task: impl FnOnce(OpenReplica) -> F,
    ) {
        if let Some(process) = &self.process
            && let Some(open_replica) = process.get_replica()
        {
            process.runtime.spawn(create_task(open_replica));
        }
    }

    pub fn save_snapshot(&self) {
        self.spawn_task(|open_replica| async move {
            _ = open_replica.replica.save_snapshot().await;
        });
    }

    pub fn access_replica<T>(&self, access: impl FnOnce(&Replica) -> T) -> Option<T> {
        let process = self.process.as_ref()?;
        let _context = process.runtime.enter();
        Some(access(&process.get_replica()?.replica))
    }

    pub fn get_status(&self) -> Option<ReplicaStatus> {
        self.access_replica(Replica::get_status)
    }

    /// Returns a lower bound on the entries of the history that the running replica holds.
    pub fn get_held_length(&self) -> usize {
        let log_length = self.get_status().map(|status| status.last_log_index + 1);
        self.consistent_length.min(log_length.unwrap_or(0) as usize)
    }

    /// Records that an override may have lost the entries from `retained_length` on.
    pub fn accept_loss(&mut self, retained_length: usize) {
        self.consistent_length = self.consistent_length.min(retained_length);
    }

    pub fn check_state(&self) {
        if let Some(open_replica) = self.process.as_ref().and_then(Process::get_replica) {
            open_replica.state_machine.check_state();
        }
    }

    pub fn get_applied_length(&self) -> usize {
        let open_replica = self.process.as_ref().and_then(Process::get_replica);
        open_replica.map_or(0, |open_replica| open_replica.state_machine.get_length())
    }

    pub fn freeze_placement_until(&mut self, time_ms: u64) {
        self.placement_update_time_ms = time_ms;
    }

    /// Replaces the copy of the placement, as restoring the data directory does.
    pub fn restore_placement(&mut self, placement: Placement) {
        *self.local_placement.lock() = placement;
    }

    pub fn suspend_until(&mut self, time_ms: u64) {
        self.resume_time_ms = time_ms;
    }

    /// Stops the node until the next call of [`Self::suspend_until`].
    pub fn lose(&mut self, kind: CrashKind) {
        self.crash_process(kind);
        self.suspend_until(u64::MAX);
    }

    pub fn is_lost(&self) -> bool {
        self.resume_time_ms == u64::MAX
    }

    /// The process starts again in the first tick in which the node is not suspended.
    pub fn crash_process(&mut self, kind: CrashKind) {
        match kind {
            CrashKind::Kill => self.log_disk.kill_process(),
            _ => self.log_disk.lose_power(),
        }
        self.file_system = self.file_system.crash(match kind {
            CrashKind::Kill | CrashKind::LogFsyncFailure => CrashMode::KillProcess,
            CrashKind::PowerLoss => CrashMode::DropUnsynced,
            CrashKind::TornPowerLoss => CrashMode::TearUnsynced,
        });
        self.has_power = matches!(kind, CrashKind::Kill | CrashKind::LogFsyncFailure);
        self.process = None;
        self.local_placement.lock().is_verified = false;
        self.environment.network.lock().reset_connections(self.id);
    }

    pub fn schedule_crash(&mut self, kind: CrashKind, storage: Storage, operation_count: u64) {
        self.halt_crash_kind = kind;
        match storage {
            Storage::Log => self.log_disk.halt_after(operation_count),
            Storage::Snapshots => self.file_system.halt_after(operation_count),
        }
    }

    pub fn cancel_scheduled_crash(&self) {
        self.log_disk.halt_after(u64::MAX);
        self.file_system.halt_after(u64::MAX);
    }

    pub fn back_up_disk(&mut self) {
        self.backup = DiskImage {
            log: self.log_disk.copy_image(),
            file_system: self.file_system.copy_disk(),
            consistent_length: self.consistent_length,
        };
        self.backup.file_system.set_capacity(u64::MAX);
    }

    pub fn damage_disk(&mut self, damage: Damage) {
        match damage {
            Damage::Wipe(parts) => {
                let image = DiskImage::create_empty(self.rng.random());
                self.restore_disk(&image, parts);
            }
            Damage::RollBack(parts) => self.restore_disk(&self.backup.clone(), parts),
            Damage::Corrupt(Storage::Log) => {
                let last_index = self.get_status().map_or(0, |status| status.last_log_index);
                self.log_disk.corrupt_entry(
                    GROUP_ID,
                    last_index.saturating_sub(self.rng.random_range(0..50)),
                );
            }
            Damage::Corrupt(Storage::Snapshots) => {
                if let Some(path) = self.file_system.list_files().choose(&mut self.rng) {
                    // An empty file has no byte to corrupt.
                    _ = self.file_system.corrupt_byte(path, self.rng.random());
                }
            }
        }
    }

    /// Restores the whole backup. Only [`CrashKind::Kill`] keeps the markers that reveal it.
    pub fn roll_back_disk(&mut self, crash_kind: CrashKind) {
        self.crash_process(crash_kind);
        self.restore_image(&self.backup.clone(), WHOLE_DISK);
    }

    /// Stops the machine, and gives the node's id to another with an empty disk or a copy.
    pub fn replace_machine(&mut self, is_empty: bool) -> Machine {
        self.crash_process(CrashKind::Kill);
        let log_disk = self.log_disk.copy_with_markers(self.rng.random());
        let machine = Machine(log_disk, self.file_system.copy_disk());
        self.crash_process(CrashKind::PowerLoss);
        if is_empty {
            self.damage_disk(Damage::Wipe(WHOLE_DISK));
        }
        machine
    }

    pub fn return_machine(&mut self, machine: Machine) {
        self.crash_process(CrashKind::Kill);
        Machine(self.log_disk, self.file_system) = machine;
    }

    fn restore_disk(&mut self, image: &DiskImage, parts: &[Storage]) {
        let crash_kind = choose_value(&mut self.rng, &[CrashKind::Kill, CrashKind::PowerLoss]);
        self.crash_process(crash_kind);
        self.restore_image(image, parts);
    }

    fn restore_image(&mut self, image: &DiskImage, parts: &[Storage]) {
        self.consistent_length = image.consistent_length;
        for part in parts {
            match part {
                Storage::Log => self.log_disk.restore_image(image.log.clone()),
                Storage::Snapshots => self.file_system = image.file_system.copy_disk(),
            }
        }
    }

    pub fn set_free_space(&self, free_bytes: u64) {
        self.log_disk.set_full(free_bytes == 0);
        self.file_system
            .set_capacity(self.file_system.get_used_bytes().saturating_add(free_bytes));
    }

    pub fn set_disk_slow(&self, is_slow: bool) {
        self.log_disk.set_max_fsync_ms(if is_slow {
            SLOW_FSYNC_MS
        } else {
            NORMAL_FSYNC_MS
        });
    }

    pub fn fail_snapshot_fsync(&mut self) {
        self.file_system
            .fail_sync_after(self.rng.random_range(0..6));
    }
}

//! A seeded in-memory backend without threads.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::backend::{Backend, FLUSH_INTERVAL, FULL_DISK_RETRY_INTERVAL, GroupWrite, ReadRequest};
use crate::commit::SharedLog;
use crate::marker::Marker;
use crate::record::{GroupIdentity, GroupRecord};
use crate::{LogError, LogStore};

/// Small, so that tests read from the backend as well as from the tail.
const MAX_TAIL_BYTES: u64 = 512;
const MAX_FSYNC_MS: u64 = 3;

/// The log directory and the markers of one simulated machine.
#[derive(Clone)]
pub struct SimulatedLogDisk {
    machine: Arc<Mutex<MachineState>>,
}

/// The durable contents of a simulated log directory. The default is an empty directory.
#[derive(Clone, Default)]
pub struct LogDiskImage {
    groups: BTreeMap<u64, StoredGroup>,
}

#[derive(Clone, Default)]
struct StoredGroup {
    record: Option<GroupRecord>,
    entries: BTreeMap<u64, Bytes>,
}

struct MachineState {
    id: u64,
    image: LogDiskImage,
    unsynced_batch: Vec<GroupWrite>,
    markers: BTreeMap<GroupIdentity, Marker>,
    process: Weak<SharedLog>,
    is_full: bool,
    max_fsync_ms: u64,
    /// How many more writes, syncs and marker updates succeed.
    remaining_operation_count: Option<u64>,
    is_halted: bool,
    rng: StdRng,
}

impl MachineState {
    /// Counts an operation and returns whether it may run.
    fn admit_operation(&mut self) -> bool {
        match &mut self.remaining_operation_count {
            Some(0) => self.is_halted = true,
            Some(count) => *count -= 1,
            None => {}
        }
        !self.is_halted
    }

    fn sync_batch(&mut self) {
        for write in self.unsynced_batch.drain(..) {
            let group = self.image.groups.entry(write.group_id).or_default();
            if write.should_clear {
                group.entries.clear();
            }
            if let Some(before_index) = write.purge_before_index {
                group.entries = group.entries.split_off(&before_index);
            }
            group
                .entries
                .extend((write.first_index..).zip(write.entries));
            group.record = write.record;
        }
    }
}

impl SimulatedLogDisk {
    /// Creates an empty disk, on a machine that `seed` identifies.
    pub fn new(seed: u64) -> Self {
        let machine = MachineState {
            id: seed,
            image: LogDiskImage::default(),
            unsynced_batch: Vec::new(),
            markers: BTreeMap::new(),
            process: Weak::new(),
            is_full: false,
            max_fsync_ms: MAX_FSYNC_MS,
            remaining_operation_count: None,
            is_halted: false,
            rng: StdRng::seed_from_u64(seed),
        };
        Self {
            machine: Arc::new(Mutex::new(machine)),
        }
    }

    /// Kills the previous store and opens a new one, whose writer is a task on the current tokio
    /// runtime.
    pub fn open_store(&self) -> LogStore {
        self.kill_process();
        let wakeup = Arc::new(Notify::new());
        let backend = SimulatedBackend {
            machine: self.machine.clone(),
            wakeup: wakeup.clone(),
        };
        let mut machine = self.machine.lock();
        let records = machine
            .image
            .groups
            .values()
            .filter_map(|group| group.record.clone())
            .collect();
        let shared = Arc::new(SharedLog::new(Box::new(backend), records, MAX_TAIL_BYTES));
        machine.process = Arc::downgrade(&shared);
        tokio::spawn(self.clone().run_writer(shared.clone(), wakeup));
        LogStore::new(shared, None)
    }

    async fn run_writer(self, shared: Arc<SharedLog>, wakeup: Arc<Notify>) {
        let is_killed = || self.machine.lock().process.as_ptr() != Arc::as_ptr(&shared);
        let admit_operation = || !is_killed() && self.machine.lock().admit_operation();
        while !shared.is_drained() {
            _ = timeout(FLUSH_INTERVAL, wakeup.notified()).await;
            let Some(batch) = shared.take_batch() else {
                continue;
            };
            while !is_killed() && self.machine.lock().is_full {
                shared.is_disk_full.store(true, Ordering::Relaxed);
                sleep(FULL_DISK_RETRY_INTERVAL).await;
            }
            shared.is_disk_full.store(false, Ordering::Relaxed);
            if !admit_operation() {
                return;
            }
            sleep(self.start_write(&batch.writes)).await;
            if !admit_operation() {
                return;
            }
            self.machine.lock().sync_batch();
            if !admit_operation() {
                return;
            }
            shared.complete_batch(batch);
        }
    }

    /// Puts a batch in the page cache and returns the duration of its fsync.
    fn start_write(&self, writes: &[GroupWrite]) -> Duration {
        let machine = &mut *self.machine.lock();
        machine.unsynced_batch = writes.to_vec();
        Duration::from_millis(machine.rng.random_range(0..=machine.max_fsync_ms))
    }

    /// Stops the store as `kill -9` does: markers and the batch being synced survive.
    pub fn kill_process(&self) {
        let mut machine = self.machine.lock();
        machine.sync_batch();
        if std::mem::take(&mut machine.is_halted) {
            machine.remaining_operation_count = None;
        }
        let process = std::mem::take(&mut machine.process);
        drop(machine);
        if let Some(shared) = process.upgrade() {
            shared.abort_writes();
        }
    }

    /// Stops the store and loses the markers. The batch being synced either reaches the disk or
    /// is torn, in which case recovery discards it whole.
    pub fn lose_power(&self) {
        let mut machine = self.machine.lock();
        machine.markers.clear();
        if machine.rng.random_ratio(3, 4) {
            machine.unsynced_batch.clear();
        }
        drop(machine);
        self.kill_process();
    }

    /// Stops the writer after `operation_count` more operations, in this or a later store. Each
    /// batch takes three: write, fsync and marker update.
    pub fn halt_after(&self, operation_count: u64) {
        self.machine.lock().remaining_operation_count = Some(operation_count);
    }

    /// Returns whether the limit of [`Self::halt_after`] has stopped the writer.
    pub fn is_halted(&self) -> bool {
        self.machine.lock().is_halted
    }

    /// Returns a copy of the durable contents.
    pub fn copy_image(&self) -> LogDiskImage {
        self.machine.lock().image.clone()
    }

    /// Returns an independent disk with the same durable contents and markers, as a snapshot of a
    /// virtual machine has.
    pub fn copy_with_markers(&self, seed: u64) -> Self {
        let copy = Self::new(seed);
        copy.restore_image(self.copy_image());
        let (machine, mut machine_copy) = (self.machine.lock(), copy.machine.lock());
        (machine_copy.id, machine_copy.markers) = (machine.id, machine.markers.clone());
        drop(machine_copy);
        copy
    }

    /// Kills the store and replaces the durable contents. The markers are unchanged.
    pub fn restore_image(&self, image: LogDiskImage) {
        self.kill_process();
        self.machine.lock().image = image;
    }

    /// Sets whether writes fail for lack of space.
    pub fn set_full(&self, is_full: bool) {
        self.machine.lock().is_full = is_full;
    }

    /// Sets the upper bound of the random duration of an fsync.
    pub fn set_max_fsync_ms(&self, max_fsync_ms: u64) {
        self.machine.lock().max_fsync_ms = max_fsync_ms;
    }

    /// Makes a durable entry unreadable, and returns whether it existed.
    pub fn corrupt_entry(&self, group_id: u64, index: u64) -> bool {
        let mut machine = self.machine.lock();
        let group = machine.image.groups.get_mut(&group_id);
        group.is_some_and(|group| group.entries.remove(&index).is_some())
    }
}

struct SimulatedBackend {
    machine: Arc<Mutex<MachineState>>,
    wakeup: Arc<Notify>,
}

impl Backend for SimulatedBackend {
    fn wake_writer(&self) {
        self.wakeup.notify_one();
    }

    fn submit_read(&self, request: ReadRequest) {
        let ReadRequest {
            group_id,
            index_range,
            response,
        } = request;
        let machine = self.machine.lock();
        let group = machine.image.groups.get(&group_id);
        let entries = index_range.map(|index| {
            let entry = group.and_then(|group| group.entries.get(&index).cloned());
            entry.ok_or_else(|| LogError::Corrupt {
                group_id,
                index,
                reason: "simulated checksum mismatch".to_owned(),
            })
        });
        _ = response.send(entries.collect());
    }

    fn read_marker(&self, identity: GroupIdentity) -> Option<Marker> {
        self.machine.lock().markers.get(&identity).copied()
    }

    fn write_marker(&self, marker: Marker) {
        self.machine.lock().markers.insert(marker.identity, marker);
    }

    fn remove_marker(&self, identity: GroupIdentity) {
        self.machine.lock().markers.remove(&identity);
    }

    fn generate_token(&self) -> u64 {
        self.machine.lock().rng.random()
    }

    fn get_machine_id(&self) -> u64 {
        self.machine.lock().id
    }
}

//! What happens in a run, and its generation from a seed.

use raftvec_replication::{MAX_CLUSTER_VERSION, NodeId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::outage::add_outages;

/// The plans from this seed on have later incidents.
pub const FIRST_LATER_INCIDENT_SEED: u64 = 2_000_000;
const FAULT_PHASE_MS: u64 = 15_000;
const FAULT_KIND_COUNT: usize = 17;

/// How a process stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// `kill -9`: the page cache and the markers survive.
    Kill,
    /// Unsynced writes and the markers are lost.
    PowerLoss,
    /// Like `PowerLoss`, but parts of the unsynced writes reach the disk.
    TornPowerLoss,
    /// The log's fsync fails, so the process deletes its markers and exits.
    LogFsyncFailure,
}

/// One of a node's two kinds of durable state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    /// The log store.
    Log,
    /// The snapshot repository.
    Snapshots,
}

/// A loss of synced data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// The node restarts with these parts of its disk empty.
    Wipe(&'static [Storage]),
    /// The node restarts with these parts of its disk restored from its last backup.
    RollBack(&'static [Storage]),
    /// One entry or file is corrupted under the running process.
    Corrupt(Storage),
}

/// The nodes to which a fault applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// One node. Ids start at 1.
    Node(NodeId),
    /// Every node that considers itself the leader.
    Leader,
    /// Every node.
    All,
}

/// A fault or an operator's action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Stops the process for the duration.
    Crash(CrashKind),
    /// Crashes the process once the storage has run this many more operations.
    CrashAfterOperations(CrashKind, Storage, u64),
    /// Suspends the process for the duration.
    Pause,
    /// Blocks all links to and from the node for the duration.
    Isolate,
    /// Blocks a random set of one-way links of the whole network for the duration.
    BlockRandomLinks,
    /// Loses, duplicates and delays this percentage of all messages for the duration.
    DegradeNetwork(u8),
    /// Withholds placement updates for the duration.
    FreezePlacement,
    /// Copies the disk for a later [`Damage::RollBack`].
    BackUpDisk,
    /// Skipped while another disk is damaged, and in groups of fewer than three voters.
    DamageDisk(Damage),
    /// Leaves this many bytes free for the duration.
    FillDisk(u64),
    /// Makes the log's fsync slow for the duration.
    SlowDownDisk,
    /// Fails one of the snapshot repository's next syncs.
    FailSnapshotFsync,
    /// Saves a snapshot, after which the replica may trim its log.
    SaveSnapshot,
    /// Hands leadership to another voter.
    TransferLeadership,
    /// Starts to add, remove or replace a voter.
    ChangeMembership,
    /// Starts to add or remove a read replica.
    ChangeReadReplicas,
    /// Makes the catalog refuse to read and revoke demotions for the duration.
    StopCatalog,
}

/// A fault with its time and target.
#[derive(Clone, Copy, Debug)]
pub struct ScheduledFault {
    /// When the fault starts.
    pub time_ms: u64,
    /// How long it lasts, if it is of a kind that lasts.
    pub duration_ms: u64,
    /// Where it applies.
    pub target: Target,
    /// What happens.
    pub fault: Fault,
}

/// The complete input of a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Determines every random choice during the run.
    pub seed: u64,
    /// The initial and minimum number of voters.
    pub voter_count: usize,
    /// The number of machines, spare ones included.
    pub node_count: usize,
    /// When all faults end and the liveness check starts.
    pub fault_phase_ms: u64,
    /// The probability that a node receives a further client request in one tick.
    pub request_probability: f64,
    /// The delay before and after each state machine call and snapshot operation.
    pub blocking_delay_ms: u64,
    /// Version 1 has neither demotions nor read replicas.
    pub cluster_version: u32,
    /// Whether nodes are lost for good once the group has recovered from `faults`.
    pub has_node_loss: bool,
    /// Whether the run ends with a restored disk, a replaced machine or an operator's command.
    pub has_incident: bool,
    /// Whether ordinary faults then follow further replacements and overrides.
    pub has_later_incidents: bool,
    /// The faults, ordered by time.
    pub faults: Vec<ScheduledFault>,
}

impl Plan {
    /// Generates a random plan. Each plan uses its own subset of fault kinds and its own fault
    /// rate, which reaches states that a uniform mix of all faults would rarely reach.
    pub fn generate(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let voter_count = choose_value(rng, &[1, 2, 3, 3, 3, 3, 3, 5]);
        let node_count = voter_count + rng.random_range(1..=2);
        let fault_kinds: Vec<_> = (0..rng.random_range(3..24))
            .map(|_| rng.random_range(0..FAULT_KIND_COUNT))
            .collect();
        let max_interval_ms = choose_value(rng, &[200, 600, 1500]);
        let mut faults = Vec::new();
        let mut time_ms = rng.random_range(0..max_interval_ms);
        while time_ms < FAULT_PHASE_MS {
            let fault = generate_fault(choose_value(rng, &fault_kinds), rng);
            let target = match rng.random_range(0..10) {
                0 => Target::All,
                1..4 => Target::Leader,
                _ => Target::Node(rng.random_range(1..=node_count as NodeId)),
            };
            let max_duration_ms = match fault {
                Fault::FreezePlacement => FAULT_PHASE_MS,
                _ => choose_value(rng, &[20, 500, 3000]),
            };
            faults.push(ScheduledFault {
                time_ms,
                duration_ms: rng.random_range(0..max_duration_ms),
                target,
                fault,
            });
            // Bursts hit the recovery from the previous fault.
            let interval_limit_ms = choose_value(rng, &[40, max_interval_ms, max_interval_ms]);
            time_ms += rng.random_range(0..interval_limit_ms);
        }
        let mut plan = Self {
            seed,
            voter_count,
            node_count,
            fault_phase_ms: FAULT_PHASE_MS,
            request_probability: choose_value(rng, &[0.01, 0.1, 0.3]),
            blocking_delay_ms: choose_value(rng, &[0, 2, 20]),
            cluster_version: MAX_CLUSTER_VERSION,
            has_node_loss: true,
            has_incident: true,
            has_later_incidents: seed >= FIRST_LATER_INCIDENT_SEED,
            faults,
        };
        add_outages(&mut plan, rng);
        plan
    }
}

fn generate_fault(kind_index: usize, rng: &mut StdRng) -> Fault {
    use CrashKind::{Kill, LogFsyncFailure, PowerLoss, TornPowerLoss};
    use Storage::{Log, Snapshots};

    let crash_kind = choose_value(
        rng,
        &[Kill, Kill, PowerLoss, TornPowerLoss, LogFsyncFailure],
    );
    let storage = choose_value(rng, &[Log, Snapshots]);
    let disk_parts = choose_value::<&[_]>(
        rng,
        &[&[Log, Snapshots], &[Log, Snapshots], &[Log], &[Snapshots]],
    );
    let faults: [Fault; FAULT_KIND_COUNT] = [
        Fault::Crash(crash_kind),
        Fault::CrashAfterOperations(crash_kind, storage, rng.random_range(0..40)),
        Fault::Pause,
        Fault::Isolate,
        Fault::BlockRandomLinks,
        Fault::DegradeNetwork(rng.random_range(1..20)),
        Fault::FreezePlacement,
        Fault::BackUpDisk,
        Fault::DamageDisk(Damage::Wipe(disk_parts)),
        Fault::DamageDisk(Damage::RollBack(disk_parts)),
        Fault::DamageDisk(Damage::Corrupt(storage)),
        Fault::FillDisk(choose_value(rng, &[0, 0, 32 << 20])),
        Fault::SlowDownDisk,
        Fault::FailSnapshotFsync,
        Fault::SaveSnapshot,
        Fault::TransferLeadership,
        Fault::ChangeMembership,
    ];
    faults[kind_index]
}

pub(crate) fn choose_value<T: Copy>(rng: &mut StdRng, values: &[T]) -> T {
    values[rng.random_range(0..values.len())]
}

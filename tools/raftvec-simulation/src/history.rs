//! The record of one run, and the checks of each event against it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_replication::{NodeId, ReplicaStatus};

/// The content of a log entry: a unique number for a client's write.
pub(crate) type WriteId = u64;
/// The content of Raft's own entries.
pub(crate) const NO_WRITE: WriteId = 0;

pub(crate) type SharedHistory = Arc<Mutex<History>>;

/// The promise that a run broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// A replica skipped an entry or applied one twice.
    ApplyOrder,
    /// Two different entries were applied at one index, or one write at two indexes.
    Divergence,
    /// A refused write was applied, or an acknowledged one was not.
    WriteOutcome,
    /// A read missed an entry that it had to see.
    StaleRead,
    /// The voters changed although neither the placement nor an override changed them.
    Membership,
    /// The group did not recover after the faults stopped.
    Liveness,
    /// A task panicked.
    Panic,
}

/// The first broken promise of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise.
    pub kind: ViolationKind,
    /// The simulated time.
    pub time_ms: u64,
    /// The nodes, indexes and values involved.
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:?} at time_ms={}: {}",
            self.kind, self.time_ms, self.description
        )
    }
}

/// The result of one run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// Absent if the run kept every promise.
    pub violation: Option<Violation>,
    /// How often each kind of event occurred.
    pub event_counts: BTreeMap<&'static str, u64>,
    /// A hash of every message and event with its time.
    pub trace_digest: u64,
}

#[derive(Default)]
pub(crate) struct History {
    pub time_ms: u64,
    /// The first content that any replica applied at each index.
    applied_entries: Vec<WriteId>,
    write_indexes: BTreeMap<WriteId, usize>,
    refused_writes: BTreeSet<WriteId>,
    /// By time, the number of entries that some client had observed.
    observed_lengths: BTreeMap<u64, usize>,
    /// By time of acknowledgement, the length of `applied_entries`.
    acknowledgements: BTreeMap<u64, usize>,
    /// By time of each override, the number of entries that it must keep.
    retained_lengths: BTreeMap<u64, usize>,
    /// The term of the leader that completed the last membership change.
    membership_term: u64,
    violation: Option<Violation>,
    event_counts: BTreeMap<&'static str, u64>,
    trace: DefaultHasher,
}

impl History {
    pub fn record_violation(&mut self, kind: ViolationKind, description: String) {
        self.violation.get_or_insert(Violation {
            kind,
            time_ms: self.time_ms,
            description,
        });
    }

    pub fn has_violation(&self) -> bool {
        self.violation.is_some()
    }

    pub fn count_events(&mut self, name: &'static str, count: u64) {
        *self.event_counts.entry(name).or_default() += count;
        self.extend_trace((name, count));
    }

    pub fn extend_trace(&mut self, event: impl Hash) {
        (self.time_ms, event).hash(&mut self.trace);
    }

    /// Returns the number of entries applied anywhere at the first acknowledgement after `time_ms`.
    pub fn get_length_acknowledged_after(&self, time_ms: u64) -> Option<usize> {
        self.acknowledgements
            .range(time_ms + 1..)
            .next()
            .map(|(_, &length)| length)
    }

    pub fn get_length(&self) -> usize {
        self.applied_entries.len()
    }

    /// Records an override, which may lose the entries from `retained_length` on.
    pub fn accept_loss(&mut self, retained_length: usize) {
        let retained_length = retained_length.min(self.get_length());
        let has_loss = retained_length < self.get_length();
        self.count_events("overrides_that_may_lose_entries", has_loss.into());
        self.applied_entries.truncate(retained_length);
        self.write_indexes
            .retain(|_, index| *index < retained_length);
        for length in self.observed_lengths.values_mut() {
            *length = retained_length.min(*length);
        }
        self.retained_lengths.insert(self.time_ms, retained_length);
    }

    pub fn record_membership_change(&mut self, term: u64) {
        self.membership_term = term;
        self.count_events("membership_changes", 1);
    }

    /// Checks the voters of `leader` while no change is in progress. A deposed leader may have former
    /// voters, and an override may restore them.
    pub fn check_voters(&mut self, leader: &ReplicaStatus, expected_voters: &BTreeSet<NodeId>) {
        if leader.voters != *expected_voters
            && leader.term >= self.membership_term
            && self.retained_lengths.is_empty()
        {
            let description = format!("expected voters {expected_voters:?}: {leader:?}");
            self.record_violation(ViolationKind::Membership, description);
        }
    }

    /// Returns how many of the first `length` entries the overrides since `time_ms` had to keep.
    pub fn get_retained_length(&self, length: usize, time_ms: u64) -> usize {
        let retained_lengths = self.retained_lengths.range(time_ms..);
        retained_lengths.fold(length, |length, (_, &retained)| length.min(retained))
    }

    /// Checks an entry that a replica applied or restored, directly after entry `index - 1`. A replica
    /// that an override gave up may replay lost entries, so those are left to [`Self::check_state`].
    pub fn check_entry(&mut self, node_id: NodeId, index: usize, write_id: WriteId) {
        if index < self.get_retained_length(usize::MAX, 0) {
            self.compare_entry(node_id, index, write_id);
        }
    }

    /// Checks the entries of a replica that answers a client, as far as [`Self::check_entry`] has not.
    pub fn check_state(&mut self, node_id: NodeId, entries: &[WriteId]) {
        let mut start_index = self.get_retained_length(entries.len(), 0);
        let common_range = start_index..entries.len().min(self.get_length());
        if self.applied_entries.get(common_range.clone()) == entries.get(common_range.clone()) {
            start_index = start_index.max(common_range.end);
        }
        for (index, &write_id) in entries.iter().enumerate().skip(start_index) {
            self.compare_entry(node_id, index, write_id);
        }
    }

    fn compare_entry(&mut self, node_id: NodeId, index: usize, write_id: WriteId) {
        if let Some(&expected) = self.applied_entries.get(index) {
            if expected != write_id {
                let description = format!(
                    "node_id={node_id} has write_id={write_id} at index={index}, expected {expected}"
                );
                self.record_violation(ViolationKind::Divergence, description);
            }
            return;
        }
        self.applied_entries.push(write_id);
        if write_id != NO_WRITE
            && let Some(first_index) = self.write_indexes.insert(write_id, index)
        {
            let description =
                format!("write_id={write_id} is at indexes {first_index} and {index}");
            self.record_violation(ViolationKind::Divergence, description);
        }
        self.check_refusal(write_id);
    }

    pub fn record_acknowledgement(&mut self, write_id: WriteId, index: usize) {
        self.count_events("writes_acknowledged", 1);
        if self.applied_entries.get(index) != Some(&write_id) {
            let description =
                format!("write_id={write_id} was acknowledged with another entry's index={index}");
            self.record_violation(ViolationKind::WriteOutcome, description);
        }
        self.acknowledgements
            .insert(self.time_ms, self.applied_entries.len());
        self.record_observation(index + 1);
    }

    pub fn record_refusal(&mut self, write_id: WriteId) {
        self.count_events("writes_refused", 1);
        self.refused_writes.insert(write_id);
        self.check_refusal(write_id);
    }

    fn check_refusal(&mut self, write_id: WriteId) {
        if self.refused_writes.contains(&write_id)
            && let Some(index) = self.write_indexes.get(&write_id)
        {
            let description = format!("refused write_id={write_id} was applied at index={index}");
            self.record_violation(ViolationKind::WriteOutcome, description);
        }
    }

    /// Records that a client has seen the first `length` entries.
    pub fn record_observation(&mut self, length: usize) {
        if length > self.get_observed_length(self.time_ms) {
            self.observed_lengths.insert(self.time_ms, length);
        }
    }

    pub fn get_observed_length(&self, time_ms: u64) -> usize {
        self.observed_lengths
            .range(..=time_ms)
            .next_back()
            .map_or(0, |(_, &length)| length)
    }

    pub fn create_report(&self) -> Report {
        Report {
            violation: self.violation.clone(),
            event_counts: self.event_counts.clone(),
            trace_digest: self.trace.finish(),
        }
    }
}

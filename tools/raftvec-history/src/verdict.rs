//! The result of checking a history.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// One bug usually breaks a rule in many reads, and the earliest ones are nearest to the cause.
const MAX_EXAMPLES_PER_RULE: u64 = 5;

/// A promise that a history can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// An acknowledged write is visible at every position from its own until it is replaced.
    Durability,
    /// A refused write never applies.
    RefusalIsFinal,
    /// No write applies twice, or after a later write of its client.
    AtMostOnce,
    /// A deleted item never returns.
    DeletionIsFinal,
    /// A batch applies to all its items on a shard, or to none.
    BatchAtomicity,
    /// The positions of writes and of reads without a token agree with real time.
    Linearizability,
    /// A read is evaluated at or after its token: it sees the session's writes and earlier reads.
    SessionOrder,
    /// A read with a token misses nothing that is older than its staleness bound.
    BoundedStaleness,
    /// A restarted replica misses nothing that was committed before its start.
    CatchUp,
    /// A read reflects one position on each shard, and returns each item once.
    SinglePosition,
    /// A result names the query's generation, which covers the tenant and produced every score.
    SingleGeneration,
    /// A generation is activated only at full coverage, and upserts carry all active generations.
    GenerationCoverage,
    /// A backfill attaches a vector exactly if the item is live with the version or the fields that were embedded.
    BackfillVersion,
    /// No read returns another tenant's item.
    TenantIsolation,
    /// A result includes every shard, and is short only if fewer items match.
    CompleteResult,
    /// Payloads, vectors, counts, filters and the order of items are right.
    Content,
    /// Mean recall is at least 0.95 for each tenant, node and process, and 1 for an exact query.
    Recall,
    /// A backup has the positions of all shards at one instant after its start.
    BackupInstant,
    /// A restored collection has the items of its backup's positions, and its shards agree.
    RestoredState,
    /// Without a majority, writes are refused and linearizable reads fail.
    MajorityRequired,
    /// After the last write, every replica returns the same items.
    Convergence,
    /// Once faults stop, every replica serves and every request succeeds.
    Liveness,
    /// No process panics or exits by itself.
    NoCrash,
}

/// One case of a broken rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// The start of the request that shows it, which locates the event in the history.
    pub time: Timestamp,
    /// The expected and the actual values.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:?} at {} us: {}",
            self.rule, self.time, self.message
        )
    }
}

/// How much a history exercised.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Statistics {
    /// Number of events of each kind, such as `writes_refused`.
    pub counts: BTreeMap<&'static str, u64>,
    /// The lowest mean recall of a tenant on a node, among those with enough queries.
    pub lowest_recall: Option<f64>,
}

impl Statistics {
    pub(crate) fn add_count(&mut self, name: &'static str, count: impl Into<u64>) {
        *self.counts.entry(name).or_default() += count.into();
    }
}

/// The result of [`crate::check_history`].
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// Number of violations of each broken rule.
    pub violation_counts: BTreeMap<Rule, u64>,
    /// The earliest violations of each rule.
    pub violations: Vec<Violation>,
    /// How much the history exercised.
    pub statistics: Statistics,
}

impl Verdict {
    pub(crate) fn new(mut violations: Vec<Violation>, statistics: Statistics) -> Self {
        let mut violation_counts = BTreeMap::new();
        violations.sort_by_key(|violation| violation.time);
        violations.retain(|violation| {
            let count = violation_counts.entry(violation.rule).or_default();
            *count += 1;
            *count <= MAX_EXAMPLES_PER_RULE
        });
        Self {
            violation_counts,
            violations,
            statistics,
        }
    }

    /// Returns whether the history breaks no rule.
    pub fn is_valid(&self) -> bool {
        self.violations.is_empty()
    }
}

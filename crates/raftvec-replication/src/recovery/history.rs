//! Detection of a second history, and the terms that mark the operator override.
//!
//! The override continues without replicas whose terms it does not know. It therefore moves to a
//! later *override epoch*, the upper half of the term. A returning replica can then neither win an
//! election nor hold other entries under the new history's log ids.
//!
//! `cluster recover` continues without such replicas too. It skips terms within the epoch, so that
//! the fork after a false statement is detected.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use raftvec_mutation::{Mutation, is_enabled};

use crate::group::Group;
use crate::handler::Rejection;
use crate::instance::Instance;
use crate::raft::{LogId, RaftLog};

const TERMS_PER_OVERRIDE_EPOCH: u64 = 1 << 32;
/// Releases before 0.3.0 count override epochs from 1. Later ones start here, at any clock.
pub const MIN_CLOCK_EPOCH: u64 = 1 << 16;
/// Leaves epochs for later overrides, however far a clock is ahead.
const MAX_CLOCK_EPOCH: u64 = 4_000_000_000;
/// More elections than an unreachable replica can have seen since the others' disks were current.
const MIN_TERM_SKIP: u64 = 1 << 16;

fn get_override_epoch(term: u64) -> u64 {
    term / TERMS_PER_OVERRIDE_EPOCH
}

/// Returns whether an override separates `term` from `later_term`, and so may have given up entries
/// that were committed in `term`.
pub(crate) fn precedes_override(term: u64, later_term: u64) -> bool {
    get_override_epoch(term) < get_override_epoch(later_term)
}

/// Returns the first term of an override epoch after that of `term`. The epoch is at least the Unix
/// time in seconds, so it also follows an earlier override that only unreachable replicas know.
pub(super) fn get_override_term(term: u64, unix_time: Duration) -> u64 {
    let clock_epoch = match unix_time.as_secs() {
        time_s @ ..MIN_CLOCK_EPOCH => MIN_CLOCK_EPOCH + time_s,
        time_s => time_s.min(MAX_CLOCK_EPOCH),
    };
    clock_epoch.max(get_override_epoch(term) + 1) * TERMS_PER_OVERRIDE_EPOCH
}

/// Returns the term that follows `term` after an operator's statement about the disks. The clock
/// varies the skip, so that two statements about the same old disks lead to different terms.
pub(super) fn get_statement_term(term: u64, unix_time: Duration) -> u64 {
    let has_unused_terms = term % TERMS_PER_OVERRIDE_EPOCH < TERMS_PER_OVERRIDE_EPOCH / 4;
    if !has_unused_terms || is_enabled(Mutation::ReuseTermAfterRecover) {
        return term;
    }
    term + MIN_TERM_SKIP + unix_time.as_micros() as u64 % MIN_TERM_SKIP
}

/// Returns whether an operator's command has skipped terms between `term` and `later_term`.
pub(super) fn precedes_term_skip(term: u64, later_term: u64) -> bool {
    later_term.saturating_sub(term) >= MIN_TERM_SKIP
}

/// Returns whether one log can hold both ids. Its terms do not decrease.
fn are_compatible(left: LogId, right: LogId) -> bool {
    left.cmp(&right) == left.index.cmp(&right.index)
}

/// Returns the term of a configuration that the override appends to an entry of `last_term`. No leader
/// reaches the upper half of an epoch, so the log id identifies the preceding entries. A term of the
/// new epoch would let a replica that appends late outrank a leader that has been elected meanwhile.
pub(super) fn get_reconfiguration_term(last_term: u64) -> u64 {
    last_term | (TERMS_PER_OVERRIDE_EPOCH / 2)
}

impl RaftLog {
    /// Returns whether a peer's snapshot at `snapshot_id` has the history of this log.
    ///
    /// The order of two log ids is no proof: all entries that an override has given up precede the
    /// later ones in that order.
    pub async fn shares_history(self: Arc<Self>, snapshot_id: LogId) -> bool {
        let summary = self.get_summary();
        let committed = summary.get_committed();
        let follows_committed = Some(snapshot_id) > committed
            && committed.is_none_or(|committed| are_compatible(committed, snapshot_id))
            && !precedes_override(snapshot_id.leader_id.term, summary.get_term());
        follows_committed
            || [summary.purged, committed].contains(&Some(snapshot_id))
            || self.contains_entry(snapshot_id).await.unwrap_or(false)
    }
}

impl Group {
    pub fn get_override_epoch(&self) -> u64 {
        let vote = self.log.load().as_ref().and_then(|log| log.get_vote());
        vote.map_or(0, |vote| get_override_epoch(vote.leader_id.term))
    }
}

impl Instance {
    /// Stops the replica if the log of the leader of `leader_term` contradicts what is committed
    /// here. Raft would skip the differing entries.
    ///
    /// The replica rebuilds unattended only if an override explains the contradiction. Otherwise
    /// the fault model was exceeded, and it may hold the only copy of acknowledged writes.
    pub fn check_history(
        &self,
        leader_term: u64,
        leader_log_ids: impl IntoIterator<Item = LogId>,
    ) -> Result<(), Rejection> {
        let Some(committed) = self.log.get_committed() else {
            return Ok(());
        };
        let conflict = leader_log_ids
            .into_iter()
            .find(|&log_id| !are_compatible(log_id, committed));
        // A deposed leader's log may differ. The term is read after `committed`, so it is at least
        // that of the leader that committed it.
        let Some(log_id) = conflict.filter(|_| leader_term >= self.log.get_summary().get_term())
        else {
            return Ok(());
        };
        if !precedes_override(committed.leader_id.term, leader_term) {
            self.group.may_hold_only_copy.store(true, Ordering::Relaxed);
        }
        let reason =
            format!("the leader's log id {log_id} contradicts the committed log id {committed}");
        self.group.request_rebuild(&reason);
        Err(reason.into())
    }
}

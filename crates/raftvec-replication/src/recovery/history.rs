//! Detection of a second history, and the terms that mark the operator override.
//!
//! The override continues without replicas whose terms it does not know. It therefore moves to a
//! later *override epoch*, the upper half of the term. A returning replica can then neither win an
//! election nor hold other entries under the new history's log ids.

use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::group::Group;
use crate::handler::Rejection;
use crate::instance::Instance;
use crate::raft::LogId;

const TERMS_PER_OVERRIDE_EPOCH: u64 = 1 << 32;
/// Leaves epochs for later overrides, however far a clock is ahead.
const MAX_CLOCK_EPOCH: u64 = 4_000_000_000;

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
    let clock_epoch = unix_time.as_secs().min(MAX_CLOCK_EPOCH);
    clock_epoch.max(get_override_epoch(term) + 1) * TERMS_PER_OVERRIDE_EPOCH
}

/// Returns the term of a configuration that the override appends to an entry of `last_term`. No leader
/// reaches the upper half of an epoch, so the log id identifies the preceding entries. A term of the
/// new epoch would let a replica that appends late outrank a leader that has been elected meanwhile.
pub(super) fn get_reconfiguration_term(last_term: u64) -> u64 {
    last_term | (TERMS_PER_OVERRIDE_EPOCH / 2)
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
            .take_while(|log_id| log_id.index <= committed.index)
            .find(|&log_id| {
                log_id > committed || (log_id.index == committed.index && log_id != committed)
            });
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

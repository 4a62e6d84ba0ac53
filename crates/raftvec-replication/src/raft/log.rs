//! One group's log in Raft's terms.
//!
//! The store makes changes durable in call order, and a crash keeps a prefix of them. Each method
//! orders its changes so that [`RaftLog::open`] can complete or undo any prefix.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use raftvec_log::{GroupLog, LogError};
use raftvec_rejoin::ReplicaReport;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::command_scopes::CommandScopes;
use super::log_codec::{decode_entry, decode_value, encode_entry, encode_value};
use super::log_summary::LogSummary;
use super::{
    Entry, LogId, LogPosition, MAX_BATCH_BYTES, Members, Membership, SnapshotMeta,
    StoredMembership, Vote, get_command,
};
use crate::error::Failure;
use crate::{NodeId, StateMachine};

const VOTE_KEY: &str = "vote";
const PURGED_KEY: &str = "purged";
const COMMITTED_KEY: &str = "committed";
const MEMBERSHIPS_KEY: &str = "memberships";

/// An election needs about this many consecutive fsyncs after a vote, up to the first heartbeat.
const ELECTION_SYNC_COUNT: u32 = 3;
const MAX_ELECTION_DURATION: std::time::Duration = std::time::Duration::from_secs(10);

type Result<T> = std::result::Result<T, Failure>;

pub(crate) struct RaftLog {
    store: GroupLog,
    summary: Mutex<LogSummary>,
    /// When the election of the last saved vote should have finished, at this disk's speed.
    election_deadline: Mutex<Instant>,
    corrupt_index: OnceLock<u64>,
    /// The index after the last entry that was ever committed. The loss of entries does not lower it.
    max_committed_end: AtomicU64,
    appends: Notify,
    pub commits: Notify,
    /// Provides the scopes of commands once Raft runs.
    pub state_machine: OnceLock<Arc<dyn StateMachine>>,
    scopes: Mutex<CommandScopes>,
    instance_token: CancellationToken,
}

impl RaftLog {
    /// Opens the log. Unreadable entries at its end are removed and passed to `report_damage`.
    pub async fn open(
        store: GroupLog,
        instance_token: CancellationToken,
        report_damage: impl Fn(String),
    ) -> Result<Self> {
        store.suspend_replaced_disk()?;
        let summary = LogSummary {
            vote: read_value(&store, VOTE_KEY)?,
            purged: read_value(&store, PURGED_KEY)?,
            committed: read_value(&store, COMMITTED_KEY)?,
            memberships: read_value(&store, MEMBERSHIPS_KEY)?,
            ..LogSummary::default()
        };
        if store.get_index_range().start < summary.purged.next_index() {
            store.purge(summary.purged.next_index())?;
        }
        let log = Self {
            store,
            max_committed_end: summary.committed.next_index().into(),
            summary: Mutex::new(summary),
            election_deadline: Mutex::new(Instant::now()),
            corrupt_index: OnceLock::new(),
            appends: Notify::new(),
            commits: Notify::new(),
            state_machine: OnceLock::new(),
            scopes: Mutex::default(),
            instance_token,
        };
        log.find_last_entry(report_damage).await?;
        Ok(log)
    }

    /// Makes the summary agree with the last readable entry.
    async fn find_last_entry(&self, report_damage: impl Fn(String)) -> Result<()> {
        let last_entry = loop {
            let Some(last_index) = self.store.get_index_range().next_back() else {
                break None;
            };
            match self.store.read_entries(last_index..last_index + 1, 0).await {
                Err(error @ LogError::Corrupt { .. }) => {
                    report_damage(error.to_string());
                    self.store.revoke_confirmation()?;
                    self.store.truncate(last_index)?;
                }
                result => {
                    break result?
                        .first()
                        .map(|(_, bytes)| decode_entry(bytes))
                        .transpose()?;
                }
            }
        };
        self.set_last_entry(last_entry.map(|entry| entry.log_id))
    }

    fn set_last_entry(&self, log_id: Option<LogId>) -> Result<()> {
        let mut summary = self.summary.lock();
        summary.last = log_id.or(summary.purged);
        let end_index = summary.last.next_index();
        if !summary.memberships.split_off(&end_index).is_empty() {
            self.put_value(MEMBERSHIPS_KEY, &summary.memberships)?;
        }
        if summary.committed.next_index() > end_index {
            summary.committed = summary.last;
            self.put_value(COMMITTED_KEY, &summary.committed)?;
        }
        Ok(())
    }

    pub fn get_summary(&self) -> LogSummary {
        self.summary.lock().clone()
    }

    /// Applies `inspect` to the effective membership without copying it.
    pub fn inspect_membership<T>(&self, inspect: impl FnOnce(&StoredMembership) -> T) -> Option<T> {
        let summary = self.summary.lock();
        summary.memberships.values().next_back().map(inspect)
    }

    pub fn get_effective_members(&self) -> Members {
        self.inspect_membership(|stored| stored.membership().0.clone())
            .unwrap_or_default()
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.summary.lock().vote
    }

    pub fn get_committed(&self) -> Option<LogId> {
        self.summary.lock().get_committed()
    }

    /// Returns the last log id if it is committed and of the term of `vote`, this replica holds `vote`,
    /// and `node_ids` are a quorum.
    ///
    /// The stored commit position may lag behind Raft's. It is exact here, because a leader appends
    /// each entry to its own log before that entry can be committed.
    pub fn get_committed_end(&self, vote: Vote, node_ids: &[NodeId]) -> Option<LogId> {
        let summary = self.summary.lock();
        let (last, membership) = (summary.last?, summary.memberships.values().next_back()?);
        let is_current = summary.vote == Some(vote) && last.leader_id.term == vote.leader_id.term;
        let has_quorum = membership.membership().has_quorum(node_ids);
        (is_current && has_quorum && summary.committed == Some(last)).then_some(last)
    }

    pub fn assert_committed(&self, log_id: LogId) {
        let end_index = self.max_committed_end.load(Ordering::SeqCst);
        assert!(
            log_id.index < end_index,
            "entry {log_id} is not committed; committed entries end at index {end_index}"
        );
    }

    pub fn get_first_index(&self) -> u64 {
        self.summary.lock().purged.next_index()
    }

    pub fn create_report(&self, admitting_voters: BTreeSet<NodeId>) -> ReplicaReport<LogPosition> {
        self.summary
            .lock()
            .create_report(self.store.get_disk_state(), admitting_voters)
    }

    /// Returns the size of the entries at and after `from_index`.
    pub fn get_byte_count(&self, from_index: u64) -> u64 {
        self.store.get_byte_count(from_index)
    }

    pub fn is_sync_backlogged(&self) -> bool {
        self.store.is_backlogged()
    }

    /// Returns whether the election of the last saved vote may still be waiting for slow disks.
    pub fn is_election_in_progress(&self) -> bool {
        Instant::now() < *self.election_deadline.lock()
    }

    /// Returns the index of an entry that could not be read.
    pub fn get_corrupt_index(&self) -> Option<u64> {
        self.corrupt_index.get().copied()
    }

    /// Reads the first existing entries of `range`: one entry, or at most [`MAX_BATCH_BYTES`].
    pub async fn read_batch(&self, range: Range<u64>) -> Result<Vec<Entry>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let records = self.store.read_entries(range, MAX_BATCH_BYTES).await;
        if let Err(LogError::Corrupt { index, .. }) = records {
            _ = self.corrupt_index.set(index);
        }
        // The store knows only the mean size of the entries that it found at startup.
        let mut entries = Vec::new();
        let mut byte_count = 0;
        for (_, bytes) in records? {
            byte_count += bytes.len() as u64;
            if byte_count > MAX_BATCH_BYTES && !entries.is_empty() {
                break;
            }
            entries.push(decode_entry(&bytes)?);
        }
        Ok(entries)
    }

    /// Returns whether the log holds an untrimmed entry with `log_id`.
    pub async fn contains_entry(&self, log_id: LogId) -> Result<bool> {
        let entries = self.read_batch(log_id.index..log_id.index + 1).await?;
        Ok(entries.first().is_some_and(|entry| entry.log_id == log_id))
    }

    pub fn append_entries(
        &self,
        entries: &[Entry],
        on_durable: impl FnOnce() + Send + 'static,
    ) -> Result<()> {
        let log_ids = entries.iter().map(|entry| entry.log_id);
        assert!(
            are_consecutive(log_ids),
            "the log ids of appended entries have a gap"
        );
        let records = entries.iter().map(encode_entry).collect();
        for entry in entries {
            let command = self.state_machine.get().zip(get_command(entry));
            let scope = command.and_then(|(machine, command)| machine.get_command_scope(command));
            self.scopes.lock().append_entry(entry.log_id, scope);
        }
        let mut summary = self.summary.lock();
        let first_index = entries
            .first()
            .map_or(summary.last.next_index(), |entry| entry.log_id.index);
        for Entry { log_id, payload } in entries {
            summary.last = Some(*log_id);
            if let EntryPayload::Membership(membership) = payload {
                let stored = StoredMembership::new(Some(*log_id), membership.clone());
                summary.memberships.insert(log_id.index, stored);
                self.put_value(MEMBERSHIPS_KEY, &summary.memberships)?;
            }
        }
        self.appends.notify_waiters();
        Ok(self.store.append(first_index, records, on_durable)?)
    }

    /// See [`CommandScopes::find_required_index`].
    pub fn find_required_index(&self, scope: u64, applied_index: u64, read_index: u64) -> u64 {
        let committed = self.summary.lock().committed;
        committed.map_or(read_index, |committed| {
            (self.scopes.lock()).find_required_index(scope, applied_index, read_index, committed)
        })
    }

    /// Waits until `log_id` or a later entry has been appended, durably or not.
    pub async fn wait_for_entry(&self, log_id: Option<LogId>) {
        loop {
            let append = self.appends.notified();
            if self.summary.lock().last >= log_id {
                return;
            }
            append.await;
        }
    }

    /// Writes the first entry of a new group, which is identical on all `voters`.
    pub async fn initialize(&self, voters: BTreeSet<NodeId>) -> Result<()> {
        let entry = Entry {
            log_id: LogId::new(CommittedLeaderId::new(0), 0),
            payload: EntryPayload::Membership(Membership::from_voters(voters)),
        };
        self.append_entries(&[entry], || {})?;
        self.sync().await
    }

    pub fn truncate_entries(&self, last_kept: Option<LogId>) -> Result<()> {
        self.store.truncate(last_kept.next_index())?;
        self.set_last_entry(last_kept)
    }

    /// Removes the entries up to `last_purged`, which may be past the end of the log.
    pub async fn purge_entries(&self, last_purged: LogId) -> Result<()> {
        let is_adopted_snapshot = {
            let mut summary = self.summary.lock();
            summary.purged = Some(last_purged);
            if summary.last.next_index() <= last_purged.index + 1 {
                summary.last = summary.purged;
            }
            self.put_value(PURGED_KEY, &summary.purged)?;
            self.store.purge(last_purged.index + 1)?;
            if let Some((&index, _)) = summary.memberships.range(..=last_purged.index).next_back() {
                summary.memberships = summary.memberships.split_off(&index);
            }
            summary.adopted_snapshot == summary.purged
        };
        // An installation is acknowledged after this purge. If the snapshot is lost later, only the
        // purged log id shows that acknowledged entries are missing.
        if is_adopted_snapshot {
            self.sync_unless_stopped().await?;
        }
        Ok(())
    }

    pub async fn write_vote(&self, vote: Vote) -> Result<()> {
        let started_at = Instant::now();
        if let Some(previous) = self.summary.lock().vote.replace(vote) {
            let (old, new) = (previous.leader_id, vote.leader_id);
            // A committed vote names an elected leader, whichever candidate this replica voted for.
            assert!(
                old.term < new.term || (old.term == new.term && (old == new || vote.committed)),
                "vote {vote} must not follow {previous}"
            );
        }
        self.put_value(VOTE_KEY, &Some(vote))?;
        self.sync_unless_stopped().await?;
        let election_duration =
            (started_at.elapsed() * ELECTION_SYNC_COUNT).min(MAX_ELECTION_DURATION);
        *self.election_deadline.lock() = if vote.committed {
            started_at
        } else {
            Instant::now() + election_duration
        };
        Ok(())
    }

    /// Stores `term` as already voted in, unless the stored term is as high. An uncommitted vote
    /// for this node refuses the candidates of that term but accepts its leader.
    pub async fn adopt_term(&self, term: u64, node_id: NodeId) -> Result<()> {
        // Every rejoin passes here before Raft starts.
        self.store.revoke_replaced_disk()?;
        if term <= self.summary.lock().get_term() {
            return Ok(());
        }
        self.write_vote(Vote::new(term, node_id)).await
    }

    pub fn write_committed(&self, committed: Option<LogId>) -> Result<()> {
        self.summary.lock().committed = committed;
        (self.max_committed_end).fetch_max(committed.next_index(), Ordering::SeqCst);
        self.commits.notify_waiters();
        self.put_value(COMMITTED_KEY, &committed)
    }

    /// Records the position and the membership of a durable snapshot that the state machine holds.
    pub fn adopt_snapshot(&self, meta: &SnapshotMeta) -> Result<()> {
        let mut summary = self.summary.lock();
        summary.adopted_snapshot = meta.last_log_id;
        let Some(membership_index) = meta.last_membership.log_id().index() else {
            return Ok(());
        };
        let replaced_indexes = membership_index..meta.last_log_id.next_index();
        summary
            .memberships
            .retain(|index, _| !replaced_indexes.contains(index));
        summary
            .memberships
            .insert(membership_index, meta.last_membership.clone());
        self.put_value(MEMBERSHIPS_KEY, &summary.memberships)
    }

    /// Removes the entries from `first_index`, which may have been acknowledged.
    pub async fn discard_tail(
        &self,
        first_index: u64,
        report_damage: impl Fn(String),
    ) -> Result<()> {
        self.revoke_confirmation()?;
        self.store.truncate(first_index)?;
        self.find_last_entry(report_damage).await?;
        self.sync().await
    }

    /// Removes all entries and values. The caller adopts a term again through the rejoin rule.
    pub async fn discard_all(&self) -> Result<()> {
        self.store.reset()?;
        *self.summary.lock() = LogSummary::default();
        self.sync().await
    }

    /// Records that acknowledged data is lost, so that the replica abstains until it has caught up.
    pub fn revoke_confirmation(&self) -> Result<()> {
        Ok(self.store.revoke_confirmation()?)
    }

    /// Makes every accepted entry durable, and then declares the disk current.
    pub async fn confirm_disk(&self) -> Result<()> {
        Ok(self.store.confirm().await?)
    }

    pub async fn sync(&self) -> Result<()> {
        Ok(self.store.sync().await?)
    }

    /// A sync waits for as long as the disk is full, and must not prevent Raft's shutdown.
    async fn sync_unless_stopped(&self) -> Result<()> {
        let result = self.instance_token.run_until_cancelled(self.sync()).await;
        result.ok_or_else(Failure::from_stopped_instance)?
    }

    fn put_value(&self, key: &str, value: &impl Serialize) -> Result<()> {
        Ok(self.store.put_value(key, encode_value(value))?)
    }
}

/// Returns whether each log id has the next index, and no earlier term.
pub(crate) fn are_consecutive(log_ids: impl Iterator<Item = LogId>) -> bool {
    log_ids
        .is_sorted_by(|left, right| left < right && right.index.checked_sub(left.index) == Some(1))
}

pub(crate) fn read_value<T: DeserializeOwned + Default>(store: &GroupLog, key: &str) -> Result<T> {
    Ok(store
        .get_value(key)
        .map(|bytes| decode_value(&bytes))
        .transpose()?
        .unwrap_or_default())
}

//! What recovery stores beside the log: the floor, the incarnations, the machine and the starts of
//! recent terms.

use std::time::Duration;

use parking_lot::Mutex;
use raftvec_log::GroupLog;
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_rejoin::{DiskState, IncarnationCheck, IncarnationHeader, Incarnations};

use super::history::precedes_term_skip;
use crate::NodeId;
use crate::error::Failure;
use crate::group::Group;
use crate::raft::{LogId, LogPosition, encode_value, read_value};

const FLOOR_KEY: &str = "floor";
const LOST_LOG_KEY: &str = "empty";
const INCARNATIONS_KEY: &str = "incarnations";
const PENDING_REVOCATION_KEY: &str = "revoke";
const MACHINE_KEY: &str = "machine";
const TERM_STARTS_KEY: &str = "terms";
/// Every log batch repeats the stored values.
const MAX_TERM_START_COUNT: usize = 8;

pub(crate) struct RejoinRecord {
    store: GroupLog,
    incarnations: Mutex<Incarnations>,
    /// A value of `incarnations` that the disk holds whenever its marker confirms it.
    synced_incarnations: Mutex<Incarnations>,
}

impl RejoinRecord {
    pub fn load(store: GroupLog) -> Result<Self, Failure> {
        let incarnations: Incarnations = read_value(&store, INCARNATIONS_KEY)?;
        Ok(Self {
            synced_incarnations: Mutex::new(incarnations.clone()),
            incarnations: Mutex::new(incarnations),
            store,
        })
    }

    /// Returns the floor of an earlier rejoin that has not finished.
    pub fn read_floor(&self) -> Result<Option<LogPosition>, Failure> {
        read_value(&self.store, FLOOR_KEY)
    }

    pub fn write_floor(&self, floor: Option<LogPosition>) -> Result<(), Failure> {
        Ok(self.store.put_value(FLOOR_KEY, encode_value(&floor))?)
    }

    /// Returns [`raftvec_rejoin::Rejoin::has_lost_log`] of a rejoin that has not finished.
    pub fn has_lost_log(&self) -> bool {
        read_value(&self.store, LOST_LOG_KEY).unwrap_or(true)
    }

    pub fn write_lost_log(&self, has_lost_log: bool) -> Result<(), Failure> {
        if has_lost_log != self.has_lost_log() {
            self.store
                .put_value(LOST_LOG_KEY, encode_value(&has_lost_log))?;
        }
        Ok(())
    }

    /// Returns whether an override has yet to raise the group's demotion epoch.
    pub fn has_pending_revocation(&self) -> bool {
        read_value(&self.store, PENDING_REVOCATION_KEY).unwrap_or(true)
    }

    pub fn write_pending_revocation(&self, is_pending: bool) -> Result<(), Failure> {
        let value = encode_value(&is_pending);
        Ok(self.store.put_value(PENDING_REVOCATION_KEY, value)?)
    }

    /// Returns whether the disk was last confirmed on another machine, which may have a copy of it
    /// and a valid marker.
    pub fn has_former_machine(&self) -> bool {
        let machine_id = read_value::<Option<u64>>(&self.store, MACHINE_KEY);
        !machine_id.is_ok_and(|id| id.is_none_or(|id| id == self.store.get_machine_id()))
    }

    /// Records that no other machine can vote with a copy of this disk.
    pub fn write_machine(&self) -> Result<(), Failure> {
        let value = encode_value(&Some(self.store.get_machine_id()));
        if self.store.get_value(MACHINE_KEY).as_ref() != Some(&value) {
            self.store.put_value(MACHINE_KEY, value)?;
        }
        Ok(())
    }

    /// Returns the first applied log id of each recent term, in ascending order, trimmed or not.
    pub fn read_term_starts(&self) -> Result<Vec<LogId>, Failure> {
        read_value(&self.store, TERM_STARTS_KEY)
    }

    pub fn add_term_start(&self, log_id: LogId) -> Result<(), Failure> {
        let mut log_ids = self.read_term_starts()?;
        if log_ids.last() >= Some(&log_id) {
            return Ok(());
        }
        log_ids.push(log_id);
        if log_ids.len() > MAX_TERM_START_COUNT {
            // A start after an operator's command shows a fork, however many elections follow it.
            let terms = || log_ids.iter().map(|log_id| log_id.leader_id.term);
            let ordinary_index = (std::iter::once(0).chain(terms()).zip(terms()))
                .take(MAX_TERM_START_COUNT / 2)
                .position(|(previous_term, term)| !precedes_term_skip(previous_term, term));
            log_ids.remove(ordinary_index.unwrap_or(0));
        }
        Ok(self
            .store
            .put_value(TERM_STARTS_KEY, encode_value(&log_ids))?)
    }

    pub fn get_incarnation(&self) -> u64 {
        self.incarnations.lock().get_own()
    }

    pub fn start_incarnation(&self, unix_time: Duration) -> Result<(), Failure> {
        let mut incarnations = self.incarnations.lock();
        incarnations.start_incarnation(unix_time.as_nanos() as u64);
        self.write_incarnations(&incarnations)
    }

    fn write_incarnations(&self, incarnations: &Incarnations) -> Result<(), Failure> {
        let value = encode_value(incarnations);
        Ok(self.store.put_value(INCARNATIONS_KEY, value)?)
    }
}

impl Group {
    /// Requires that the log has been opened.
    pub fn get_rejoin_record(&self) -> &RejoinRecord {
        self.rejoin_record.get().expect("the log has been opened")
    }

    /// Ensures that this replica cannot restart as confirmed without the known incarnation of `peer`,
    /// whichever message has brought it. A full or stalled disk must not keep the peer from
    /// rejoining, so after a timeout the marker is suspended until the sync ends.
    pub async fn sync_incarnation(&self, peer: NodeId) -> Result<(), Failure> {
        let record = self.rejoin_record.get();
        let record = record.ok_or_else(Failure::from_stopped_instance)?;
        let incarnations = {
            let known = record.incarnations.lock();
            if known.get_peer(peer) <= record.synced_incarnations.lock().get_peer(peer) {
                return Ok(());
            }
            known.clone()
        };
        match tokio::time::timeout(self.host.config.election_timeout, record.store.sync()).await {
            Ok(result) => result?,
            Err(_) if is_enabled(Mutation::KeepMarkerWithoutIncarnation) => {}
            Err(_) => record.store.suspend_marker()?,
        }
        *record.synced_incarnations.lock() = incarnations;
        Ok(())
    }

    pub fn create_header(&self, peer: NodeId) -> Option<IncarnationHeader> {
        let incarnations = self.rejoin_record.get()?.incarnations.lock();
        Some(incarnations.create_header(peer))
    }

    /// Records the header of a message from `peer`. If it shows that this replica was replaced, the
    /// replica stops trusting its disk, and its instance restarts.
    pub fn merge_header(
        &self,
        peer: NodeId,
        header: Option<IncarnationHeader>,
    ) -> Result<IncarnationCheck, Failure> {
        match header {
            Some(header) => self.update_incarnations(|known| known.merge_header(peer, header)),
            None => Ok(IncarnationCheck::default()),
        }
    }

    /// Like [`Self::merge_header`], for the incarnations that a leader or the catalog relays.
    pub fn merge_relayed(&self, relayed: &[(NodeId, u64)]) -> Result<IncarnationCheck, Failure> {
        if relayed.is_empty() {
            return Ok(IncarnationCheck::default());
        }
        self.update_incarnations(|known| known.merge_relayed(self.host.node_id, relayed))
    }

    /// Lists the incarnations that accompany this replica's entries and poll replies to `peer`.
    pub fn list_relayed(&self, peer: NodeId) -> Vec<(NodeId, u64)> {
        let (Some(log), Some(record)) = (&*self.log.load(), self.rejoin_record.get()) else {
            return Vec::new();
        };
        // The log's lock is taken after this one elsewhere too.
        let incarnations = record.incarnations.lock();
        log.inspect_membership(|stored| incarnations.list_relayed(&stored.membership().0, peer))
            .unwrap_or_default()
    }

    fn update_incarnations(
        &self,
        merge: impl FnOnce(&mut Incarnations) -> IncarnationCheck,
    ) -> Result<IncarnationCheck, Failure> {
        let log = self.log.load();
        let log = log.as_ref().ok_or_else(Failure::from_stopped_instance)?;
        let record = self.get_rejoin_record();
        let mut incarnations = record.incarnations.lock();
        let check = merge(&mut incarnations);
        if check.is_receiver_replaced {
            // Any other replica has yet to finish its poll.
            let report = self.create_report(log);
            if self.instance.load().is_some()
                || (report.disk_state == DiskState::Confirmed && report.last_log_id.is_some())
            {
                log.revoke_confirmation()?;
                self.is_replaced.send_replace(true);
                self.gate.close();
                self.record_damage("the node has since run with another disk or host".to_owned());
            }
        }
        if check.has_new_peer || check.is_receiver_replaced {
            record.write_incarnations(&incarnations)?;
        }
        Ok(check)
    }
}

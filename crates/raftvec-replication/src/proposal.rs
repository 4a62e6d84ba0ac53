//! Admission and outcomes of proposals.
//!
//! A proposal is reported as refused only if it was never appended to the log. An entry that this
//! replica appended and later truncated may still be committed from another replica's log.

use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{ClientWriteError, ForwardReason, RaftError};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout_at};

use crate::instance::Instance;
use crate::raft::Command;
use crate::{ProposeError, Refusal};

/// Size limit of a command. An append request with such a command fits in one peer message.
pub const MAX_COMMAND_BYTES: usize = raftvec_transport::MAX_MESSAGE_BYTES / 4 * 3;

/// The least queue capacity that a proposal uses, which bounds the number of small proposals.
const MIN_PROPOSAL_BYTES: u64 = 8 << 10;

impl Instance {
    pub async fn propose(&self, command: Bytes, timeout: Duration) -> Result<Bytes, ProposeError> {
        let deadline = Instant::now() + timeout;
        self.renew_lease_if_quiescent(timeout / 2).await;
        let _capacity = self.admit_proposal(command.len())?;
        let result = self.write_command(command.clone(), deadline).await;
        if result != Err(Refusal::NoMajority.into()) {
            return result;
        }
        // A new or briefly stalled leader has no lease until its next heartbeat is acknowledged.
        let grace_period = self.group.host.config.heartbeat_interval.min(timeout / 2);
        match tokio::time::timeout(grace_period, self.confirm_read_index()).await {
            Ok(Ok(_)) => self.write_command(command, deadline).await,
            _ => result,
        }
    }

    /// Waits for a read index of at least `index`. Heartbeats alone would also succeed while the disks of
    /// a majority are stalled. Returns false if this replica does not lead.
    pub async fn confirm_commit(&self, index: u64) -> bool {
        while self.raft.is_leader() {
            if (self.confirm_read_index().await).is_ok_and(|id| id.index >= index) {
                return true;
            }
            tokio::time::sleep(self.group.host.config.heartbeat_interval).await;
        }
        false
    }

    fn admit_proposal(&self, size: usize) -> Result<SemaphorePermit<'_>, ProposeError> {
        if size > MAX_COMMAND_BYTES {
            return Err(Refusal::TooLarge {
                size,
                limit: MAX_COMMAND_BYTES,
            }
            .into());
        }
        if !self.raft.is_leader() {
            return Err(ProposeError::NotLeader {
                leader: self.get_other_leader(),
            });
        }
        if self.group.services.disk_space.is_exhausted() {
            return Err(Refusal::DiskFull.into());
        }
        // The log holds the proposals whose callers have timed out and released their permits.
        if self.log.is_sync_backlogged() || self.is_apply_backlogged() {
            return Err(Refusal::Overloaded.into());
        }
        let capacity = self.group.host.config.max_unapplied_bytes;
        let permit_count = (size as u64).max(MIN_PROPOSAL_BYTES).min(capacity) as u32;
        let permit = self.proposal_capacity.try_acquire_many(permit_count);
        permit.map_err(|_| Refusal::Overloaded.into())
    }

    async fn write_command(
        &self,
        command: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, ProposeError> {
        match timeout_at(deadline, self.raft.client_write(Command(command))).await {
            Ok(Ok(response)) => Ok(response.data),
            // Raft returns this error only before it appends; later it is `LogEntryDiscarded`.
            Ok(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(forward)))) => {
                Err(match forward.reason {
                    ForwardReason::LeaseExpired => Refusal::NoMajority.into(),
                    _ => ProposeError::NotLeader {
                        leader: forward.leader_id,
                    },
                })
            }
            Ok(Err(error)) => Err(ProposeError::Unknown(error.to_string())),
            Err(_) => Err(ProposeError::Unknown(
                "the entry was not applied before the timeout".to_owned(),
            )),
        }
    }

    pub fn is_apply_backlogged(&self) -> bool {
        self.get_unapplied_bytes() > self.group.host.config.max_unapplied_bytes
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.log
            .get_byte_count(self.group.gate.get_applied_index() + 1)
    }

    /// Returns whether this replica leads and the voters with free space are no majority.
    pub fn are_follower_disks_full(&self) -> bool {
        let full_disks = self.followers.list_full_disks();
        if full_disks.is_empty() || !self.raft.is_leader() {
            return false;
        }
        let voters = self.list_voters();
        voters.difference(&full_disks).count() <= voters.len() / 2
    }
}

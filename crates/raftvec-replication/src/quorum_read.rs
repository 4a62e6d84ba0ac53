//! A read index without the leader, so that linearizable reads need not wait for an election.
//!
//! Let this replica's log end with a committed entry. Any later entry is first committed by a quorum
//! of the configuration at that entry or of the next one, and both intersect every quorum of the
//! former. If the logs of such a quorum also end with that entry, and none of them may have lost
//! entries, then no later entry was committed before they were polled.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use raftvec_rejoin::{DiskState, ReplicaReport};
use tokio::time::{sleep, timeout};

use crate::instance::Instance;
use crate::raft::{LogPosition, get_log_position};

/// The bounds of the time for which a round waits for the leader alone.
const MIN_LEADER_DELAY: Duration = Duration::from_millis(5);
const MAX_LEADER_DELAY: Duration = Duration::from_millis(20);
const LEADER_DELAY_FACTOR: u32 = 2;
const SMOOTHING_DIVISOR: u32 = 16;
/// Bounds the messages that a slow leader causes.
const ROUND_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_RETRY_DELAY: Duration = Duration::from_millis(25);
const POLL_TIMEOUT: Duration = Duration::from_millis(100);

/// How long a round waits for the leader alone. See journal/2081-stalled-leaders.md.
pub(crate) struct LeaderDelay {
    mean_round_duration: Duration,
}

impl LeaderDelay {
    pub fn new() -> Self {
        Self {
            mean_round_duration: MAX_LEADER_DELAY / LEADER_DELAY_FACTOR,
        }
    }

    pub fn get_delay(&self) -> Duration {
        (self.mean_round_duration * LEADER_DELAY_FACTOR).clamp(MIN_LEADER_DELAY, MAX_LEADER_DELAY)
    }

    /// The delay bounds the sample, so that one stall hardly raises the mean.
    pub fn record_round(&mut self, duration: Duration) {
        let weighted_sum =
            self.mean_round_duration * (SMOOTHING_DIVISOR - 1) + duration.min(self.get_delay());
        self.mean_round_duration = weighted_sum / SMOOTHING_DIVISOR;
    }
}

impl Instance {
    /// Completes rounds for the waiting reads. The caller cancels it when a leader has answered.
    pub async fn run_quorum_rounds(&self, leader_delay: Duration) -> Infallible {
        let rounds = &self.read_rounds;
        sleep(leader_delay).await;
        let mut retry_delay = MIN_LEADER_DELAY;
        loop {
            let number = rounds.start_round();
            match timeout(POLL_TIMEOUT, self.confirm_log_end()).await {
                Ok(Some(read_index)) => {
                    rounds.complete_round(number, read_index);
                    sleep(ROUND_INTERVAL).await;
                    rounds.wait_for_arrival().await;
                }
                _ => {
                    sleep(retry_delay).await;
                    retry_delay = MAX_POLL_RETRY_DELAY.min(retry_delay * 2);
                }
            }
        }
    }

    /// Returns the commit index if the logs of a quorum of followers end there.
    async fn confirm_log_end(&self) -> Option<u64> {
        let (group, summary) = (&self.group, self.log.get_summary());
        let (node_id, leader) = (group.host.node_id, group.get_leader());
        let committed = summary.get_committed()?;
        let has_same_log_end = |report: &ReplicaReport<LogPosition>| {
            report.disk_state == DiskState::Confirmed
                && report.last_log_id == Some(get_log_position(committed))
        };
        // Only a leader's answer opens the gate, since it also reveals a second history.
        if !group.gate.is_open()
            || leader == Some(node_id)
            || !has_same_log_end(&group.create_report(&self.log))
        {
            return None;
        }
        let membership = summary.get_membership_before(committed.index + 1)?;
        let peers = membership
            .voter_ids()
            .filter(|&voter| voter != node_id && Some(voter) != leader);
        let mut responses = group.poll_peers(peers.collect());
        let mut confirming_voters = vec![node_id];
        while let Some((peer, response)) = responses.next().await {
            confirming_voters.extend(has_same_log_end(&response.report).then_some(peer));
            if membership.membership().has_quorum(&confirming_voters) {
                return Some(committed.index);
            }
        }
        None
    }
}

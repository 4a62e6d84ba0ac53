//! The deadline of a call to a shard, which moves while a leader works on a write.

use std::pin::pin;
use std::time::Duration;

use raftvec_api::{Error, Node, Result};
use tokio::time::{Instant, sleep, timeout};

use crate::replicas::replica::RequestClass;
use crate::replicas::timestamp::Timestamp;
use crate::routing::{Route, ShardState};

/// The time before the first confirmation of a leader, and between two.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(500);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the time for which a write holds its memory if its leader never finishes it.
const MAX_EXTENSION: Duration = Duration::from_mins(10);

/// Lets the timeout of a write start again. All its shards and steps share one.
pub(crate) struct DeadlineExtension {
    timeout: Duration,
    /// Taken from the slow calls that have succeeded, so that the later steps have time.
    restart_time: Timestamp,
}

impl DeadlineExtension {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            restart_time: Timestamp::new(),
        }
    }
}

impl Route<'_> {
    /// Returns the deadline, with the extension that the finished calls have left.
    pub fn get_extended_deadline(&self) -> Instant {
        self.compute_deadline(None)
    }

    fn compute_deadline(&self, confirmation_time: Option<Instant>) -> Instant {
        let extended = self.deadline_extension.and_then(|extension| {
            Some(extension.restart_time.get().max(confirmation_time)? + extension.timeout)
        });
        extended.map_or(self.deadline, |time| {
            time.clamp(self.deadline, self.deadline + MAX_EXTENSION)
        })
    }
}

impl ShardState {
    /// Returns whether the last write that this client has seen succeed did so on `node_id`, less
    /// than `max_age` ago. A write that waits on that node then needs no test of its leadership.
    pub fn has_recently_committed(&self, node_id: u64, max_age: Duration) -> bool {
        let policy = &self.hedge_policies[RequestClass::Write as usize];
        policy.last_success_time.is_within(max_age) && *self.leader_node_id.lock() == Some(node_id)
    }
}

pub(crate) struct CallDeadline<'a> {
    route: &'a Route<'a>,
    shard_index: u32,
    /// When the last successful confirmation of a leader began. Only a write that may be extended has it.
    confirmation_time: Option<Timestamp>,
}

impl<'a> CallDeadline<'a> {
    pub fn new(route: &'a Route<'a>, shard_index: u32, is_write: bool) -> Self {
        let is_extensible = is_write && route.deadline_extension.is_some();
        Self {
            route,
            shard_index,
            confirmation_time: is_extensible.then(Timestamp::new),
        }
    }

    pub fn get(&self) -> Instant {
        (self.route).compute_deadline(self.confirmation_time.as_ref().and_then(Timestamp::get))
    }

    /// Runs an attempt on `node`, and restarts the timeout whenever that node can commit entries.
    pub async fn run_attempt<T>(
        &self,
        node: &Node,
        attempt: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (Some(confirmation_time), Some(extension)) =
            (&self.confirmation_time, self.route.deadline_extension)
        else {
            return attempt.await;
        };
        let (mut attempt, mut is_confirmed) = (pin!(attempt), false);
        let result = loop {
            tokio::select! {
                biased;
                result = &mut attempt => break result,
                start_time = Box::pin(self.wait_for_confirmation(node)) => {
                    confirmation_time.set(Some(start_time));
                    is_confirmed = true;
                }
            }
        };
        if is_confirmed && result.is_ok() {
            extension.restart_time.set(Some(Instant::now()));
        } else if is_confirmed && result.as_ref().is_err_and(Error::is_refusal) {
            // The leader was waiting, perhaps for another shard. Its retries must not wait forever.
            confirmation_time.set(None);
        }
        result
    }

    /// Returns the start time of the first successful confirmation.
    async fn wait_for_confirmation(&self, node: &Node) -> Instant {
        loop {
            sleep(CONFIRMATION_INTERVAL).await;
            let (start_time, target) = (Instant::now(), self.route.build_target(self.shard_index));
            let shard = self.route.get_shard(self.shard_index);
            if shard.is_ok_and(|shard| shard.has_recently_committed(node.id, CONFIRMATION_INTERVAL))
            {
                return start_time - CONFIRMATION_INTERVAL;
            }
            let connector = &self.route.topology.connector;
            let confirmation = connector.confirm_leadership(node, target.route.unwrap_or_default());
            if let Ok(Ok(true)) = timeout(CONFIRMATION_TIMEOUT, confirmation).await {
                return start_time;
            }
        }
    }
}

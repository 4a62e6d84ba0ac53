//! Concurrent clients that send writes and reads to random replicas.

use std::time::Duration;

use bytes::Buf;
use raftvec_replication::{ProposeError, ReadConsistency};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::ViolationKind;
use crate::history::{NO_WRITE, SharedHistory, WriteId};
use crate::node::Node;
use crate::plan::choose_value;
use crate::state_machine::encode_number;

pub(crate) struct Workload {
    history: SharedHistory,
    last_write_id: WriteId,
    /// The probability that a node receives a request in one tick.
    request_probability: f64,
    rng: StdRng,
}

impl Workload {
    pub fn new(seed: u64, request_probability: f64, history: SharedHistory) -> Self {
        let rng = StdRng::seed_from_u64(seed);
        Self {
            history,
            last_write_id: NO_WRITE,
            request_probability,
            rng,
        }
    }

    pub fn send_requests(&mut self, node: &Node) {
        while self.rng.random_bool(self.request_probability) {
            let timeout = Duration::from_millis(choose_value(&mut self.rng, &[10, 300, 5000]));
            if self.rng.random() {
                self.send_write(node, timeout)
            } else {
                self.send_read(node, timeout)
            }
        }
    }

    fn send_write(&mut self, node: &Node, timeout: Duration) {
        self.last_write_id += 1;
        let (write_id, history) = (self.last_write_id, self.history.clone());
        node.spawn_task(|open_replica| async move {
            let result = open_replica
                .replica
                .propose(encode_number(write_id), timeout)
                .await;
            if result.is_ok() {
                open_replica.state_machine.check_state();
            }
            let mut history = history.lock();
            match result {
                Ok(mut index) => history.record_acknowledgement(write_id, index.get_u64() as usize),
                Err(ProposeError::Unknown(_)) => history.count_events("writes_unknown", 1),
                Err(ProposeError::NotLeader { .. } | ProposeError::Refused(_)) => {
                    history.record_refusal(write_id)
                }
            }
        });
    }

    fn send_read(&mut self, node: &Node, timeout: Duration) {
        let (consistency, required_length) = self.generate_read();
        let (node_id, history) = (node.id, self.history.clone());
        let start_ms = history.lock().time_ms;
        node.spawn_task(|open_replica| async move {
            if open_replica.replica.wait_for_read(consistency, timeout).await.is_err() {
                return history.lock().count_events("reads_refused", 1);
            }
            let length = open_replica.state_machine.check_state();
            let mut history = history.lock();
            let length_at_open = history.get_retained_length(open_replica.observed_length_at_open, open_replica.open_time_ms);
            let required_length = history.get_retained_length(required_length, start_ms).max(length_at_open);
            if length < required_length {
                let description = format!("{consistency:?} on node_id={node_id} saw {length} entries, expected at least {required_length}");
                history.record_violation(ViolationKind::StaleRead, description);
            }
            history.record_observation(length);
            history.count_events("reads_answered", 1);
        });
    }

    /// Returns a read and the number of entries that it must see.
    fn generate_read(&mut self) -> (ReadConsistency, usize) {
        let history = self.history.lock();
        let get_length_at_age = |age_ms| {
            history
                .time_ms
                .checked_sub(age_ms)
                .map_or(0, |time_ms| history.get_observed_length(time_ms))
        };
        if self.rng.random() {
            return (ReadConsistency::Linearizable, get_length_at_age(0));
        }
        let token_length = get_length_at_age(choose_value(&mut self.rng, &[0, 1000, 60_000]));
        let max_staleness_ms = choose_value(&mut self.rng, &[100, 2000, 60_000]);
        let consistency = ReadConsistency::Session {
            index: token_length.saturating_sub(1) as u64,
            max_staleness: Duration::from_millis(max_staleness_ms),
        };
        // An observation is recorded under the start of the tick in which it happens.
        (
            consistency,
            token_length.max(get_length_at_age(
                max_staleness_ms + crate::cluster::TICK_MS,
            )),
        )
    }
}

//! Tracks which of the callers' write sequences need no fence.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_api::WriteId;

/// Exceeding either limit only causes fences that were not needed.
const MAX_CLIENT_COUNT: usize = 4_096;
const MAX_ACKNOWLEDGED_COUNT: usize = 1_024;

/// The sequences that this router knows cannot apply later, by client id and tenant. A caller that
/// abandons no write and keeps its router needs no fence after the first.
#[derive(Default)]
pub(crate) struct FinishedSequences(Mutex<HashMap<Bytes, ClientSequences>>);

#[derive(Default)]
struct ClientSequences {
    /// Each lower sequence is acknowledged or fenced.
    lowest_unfinished: u64,
    /// The acknowledged sequences above `lowest_unfinished`.
    acknowledged: BTreeSet<u64>,
}

impl FinishedSequences {
    pub fn get_lowest_unfinished(&self, client_id: &Bytes) -> u64 {
        let clients = self.0.lock();
        clients
            .get(client_id)
            .map_or(0, |client| client.lowest_unfinished)
    }

    pub fn record_acknowledgement(&self, client_id: Bytes, write_id: &WriteId) {
        let mut clients = self.0.lock();
        if clients.len() >= MAX_CLIENT_COUNT {
            clients.clear();
        }
        let ClientSequences {
            lowest_unfinished,
            acknowledged,
        } = clients.entry(client_id).or_default();
        *lowest_unfinished = write_id.lowest_outstanding_sequence.max(*lowest_unfinished);
        acknowledged.insert(write_id.sequence);
        *acknowledged = acknowledged.split_off(lowest_unfinished);
        while acknowledged.remove(lowest_unfinished) {
            *lowest_unfinished = lowest_unfinished.saturating_add(1);
        }
        if acknowledged.len() > MAX_ACKNOWLEDGED_COUNT {
            acknowledged.pop_last();
        }
    }
}

//! A client's record of the unanswered calls on one stream.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use raftvec_api::{Call, CallBatch, Reply};
use raftvec_resources::{MemoryRefusal, Reservation, attach_guard, get_memory_budget};
use tokio::sync::oneshot;
use tokio::time::Instant;
use tonic::Status;

use crate::{CallError, ELEMENT_FRAMING_BYTES, FULL_BATCH_BYTES};

/// With a full batch and one more call, this many ids fit in [`crate::MAX_CALL_BATCH_BYTES`].
const MAX_BATCH_CANCELLATION_COUNT: usize = 2_048;

pub type ResponseSender = oneshot::Sender<Result<Bytes, CallError>>;

struct PendingCall {
    sender: ResponseSender,
    received_fragments: Vec<u8>,
    /// For the capacity of `received_fragments`, if the response has several fragments.
    reservation: Option<Reservation<'static>>,
}

impl PendingCall {
    /// A server interleaves its responses, so all of them can be incomplete at the same time.
    fn append_fragment(&mut self, reply: &Reply) -> Result<(), MemoryRefusal> {
        let fragments = &mut self.received_fragments;
        let length = fragments.len() + reply.fragment.len();
        if length > fragments.capacity() && (reply.has_more || !fragments.is_empty()) {
            let capacity = if reply.has_more {
                length + length / 2
            } else {
                length
            };
            self.reservation = Some(get_memory_budget().reserve_response(capacity as u64)?);
            fragments.reserve_exact(capacity - fragments.len());
        }
        // A copy, so that a payload that the caller keeps does not retain the whole batch.
        fragments.extend_from_slice(&reply.fragment);
        Ok(())
    }
}

#[derive(Default)]
pub struct PendingCalls {
    /// Once it is set, the stream takes no new call and sends nothing.
    pub is_closed: bool,
    pub last_call_id: u64,
    /// The earliest send time of the unsent calls. Without it, they are sent at once.
    pub send_time: Option<Instant>,
    /// The delay that the oldest unsent call accepted.
    max_reply_delay: Duration,
    /// No call with a greater id has left this record.
    last_sent_call_id: u64,
    calls: HashMap<u64, PendingCall>,
    /// In ascending order of id.
    unsent_calls: VecDeque<Call>,
    unsent_cancellations: Vec<u64>,
}

impl PendingCalls {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn has_unsent_data(&self) -> bool {
        !self.unsent_calls.is_empty() || !self.unsent_cancellations.is_empty()
    }

    /// Queues a call and returns its id.
    pub fn add_call(
        &mut self,
        request: Bytes,
        send_time: Option<Instant>,
        sender: ResponseSender,
    ) -> u64 {
        if self.unsent_calls.is_empty() {
            self.send_time = send_time;
            self.max_reply_delay = send_time.map_or(Duration::ZERO, |time| time - Instant::now());
        } else {
            self.send_time = self.send_time.min(send_time);
        }
        self.last_call_id += 1;
        let id = self.last_call_id;
        let call = PendingCall {
            sender,
            received_fragments: Vec::new(),
            reservation: None,
        };
        self.calls.insert(id, call);
        self.unsent_calls.push_back(Call { id, request });
        id
    }

    pub fn cancel_call(&mut self, id: u64) {
        if self.calls.remove(&id).is_none() {
            return;
        }
        match self.unsent_calls.binary_search_by_key(&id, |call| call.id) {
            Ok(index) => drop(self.unsent_calls.remove(index)),
            Err(_) => self.unsent_cancellations.push(id),
        }
    }

    /// Returns the next message. From now on, the server may have received its calls.
    pub fn take_batch(&mut self) -> CallBatch {
        let (mut calls, mut byte_count) = (Vec::new(), 0);
        while byte_count < FULL_BATCH_BYTES
            && let Some(call) = self.unsent_calls.pop_front()
        {
            byte_count += call.request.len() + ELEMENT_FRAMING_BYTES;
            self.last_sent_call_id = call.id;
            calls.push(call);
        }
        let cancellation_count = MAX_BATCH_CANCELLATION_COUNT.min(self.unsent_cancellations.len());
        self.send_time = None;
        CallBatch {
            calls,
            max_reply_delay_us: self.max_reply_delay.as_micros() as u32,
            cancelled_call_ids: Vec::from_iter(
                self.unsent_cancellations.drain(..cancellation_count),
            ),
        }
    }

    /// Returns the response that `reply` completes, and where to send it.
    pub fn receive_reply(&mut self, reply: Reply) -> Option<(ResponseSender, Bytes)> {
        let Entry::Occupied(mut entry) = self.calls.entry(reply.call_id) else {
            return None;
        };
        if let Err(refusal) = entry.get_mut().append_fragment(&reply) {
            _ = entry
                .remove()
                .sender
                .send(Err(CallError::ResponseDiscarded(refusal)));
            return None;
        }
        let call = (!reply.has_more).then(|| entry.remove())?;
        let response = match call.reservation {
            Some(reservation) => attach_guard(call.received_fragments.into(), reservation),
            None => call.received_fragments.into(),
        };
        Some((call.sender, response))
    }

    /// Closes the stream, and fails the calls after `last_started_id` as not started.
    pub fn refuse_calls_after(&mut self, last_started_id: u64, status: &Status) {
        self.is_closed = true;
        self.unsent_calls.clear();
        for (_, call) in self.calls.extract_if(|&id, _| id > last_started_id) {
            _ = call.sender.send(Err(CallError::NotStarted(status.clone())));
        }
    }

    /// Closes the stream, and fails every call.
    pub fn fail_calls(&mut self, status: &Status) {
        self.refuse_calls_after(self.last_sent_call_id, status);
        for (_, call) in self.calls.drain() {
            _ = call
                .sender
                .send(Err(CallError::Interrupted(status.clone())));
        }
    }
}

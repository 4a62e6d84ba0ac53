//! The responses that a server has yet to send on one stream.

use std::collections::VecDeque;

use bytes::Bytes;
use raftvec_api::Reply;
use raftvec_api::limits::MAX_MESSAGE_BYTES;

use crate::{ELEMENT_FRAMING_BYTES, FULL_BATCH_BYTES, FULL_BATCH_CALL_COUNT};

const MAX_RESPONSE_COUNT: usize = 4_096;
/// One response of the greatest size must not stop the stream.
const MAX_BYTE_COUNT: usize = 2 * MAX_MESSAGE_BYTES;

#[derive(Default)]
pub struct Outbox {
    /// Call ids, each with the unsent rest of its response.
    responses: VecDeque<(u64, Bytes)>,
    byte_count: usize,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.responses.is_empty()
    }

    /// Returns whether the responses need not wait for further ones.
    pub fn has_full_batch(&self) -> bool {
        self.responses.len() >= FULL_BATCH_CALL_COUNT || self.byte_count >= FULL_BATCH_BYTES
    }

    /// Returns whether the client reads so slowly that its further calls must wait.
    pub fn is_full(&self) -> bool {
        self.responses.len() >= MAX_RESPONSE_COUNT || self.byte_count >= MAX_BYTE_COUNT
    }

    pub fn add_response(&mut self, call_id: u64, response: Bytes) {
        self.byte_count += response.len();
        self.responses.push_back((call_id, response));
    }

    /// Takes one fragment of each response in turn, until the batch is full.
    pub fn take_replies(&mut self) -> Vec<Reply> {
        let (mut replies, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < FULL_BATCH_BYTES
            && let Some((call_id, mut rest)) = self.responses.pop_front()
        {
            let fragment = rest.split_to(rest.len().min(FULL_BATCH_BYTES));
            self.byte_count -= fragment.len();
            batch_bytes += fragment.len() + ELEMENT_FRAMING_BYTES;
            let has_more = !rest.is_empty();
            if has_more {
                self.responses.push_back((call_id, rest));
            }
            replies.push(Reply {
                call_id,
                fragment,
                has_more,
            });
        }
        replies
    }
}

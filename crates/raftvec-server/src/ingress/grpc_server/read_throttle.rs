//! Leaves calls in the socket, instead of refusing them, while the earlier calls of their connection
//! hold the memory for backlogs. See journal/1810-memory-pools.md.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Sleep, sleep};

use crate::ingress::admission::RESPONSE_OVERHEAD_BYTES;

/// A call takes at least 12 bytes on the wire.
const BACKLOG_BYTES_PER_READ_BYTE: u64 = RESPONSE_OVERHEAD_BYTES as u64 / 12;
const MIN_READ_BYTES: u64 = 1 << 10;
/// The guaranteed backlog covers this many calls, so a few slow ones never pause their connection.
const MAX_UNPAUSED_CALL_COUNT: usize = 10;
/// A pause also delays pings, cancellations and window updates. After this long, calls are refused.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Returns how much one poll may read, so that the calls in it fit into `spare_backlog_bytes`.
pub fn compute_read_limit(spare_backlog_bytes: u64) -> u64 {
    MIN_READ_BYTES.max(spare_backlog_bytes / BACKLOG_BYTES_PER_READ_BYTE)
}

/// The timer of a connection's pause.
#[derive(Default)]
pub struct ReadPause(Option<Pin<Box<Sleep>>>);

impl ReadPause {
    /// Returns whether the connection must not read. The timeout wakes `context`, and the response
    /// to each running call wakes the connection.
    pub fn poll_is_paused(
        &mut self,
        context: &mut Context<'_>,
        running_call_count: usize,
        spare_backlog_bytes: u64,
    ) -> bool {
        if running_call_count <= MAX_UNPAUSED_CALL_COUNT
            || spare_backlog_bytes >= MIN_READ_BYTES * BACKLOG_BYTES_PER_READ_BYTE
        {
            self.0 = None;
            return false;
        }
        let timer = self.0.get_or_insert_with(|| Box::pin(sleep(MAX_PAUSE)));
        !timer.is_elapsed() && timer.as_mut().poll(context).is_pending()
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pause_needs_many_running_calls_and_no_spare_memory_and_times_out() {
        let mut pause = ReadPause::default();
        let mut is_paused = |call_count, spare_bytes| {
            pause.poll_is_paused(
                &mut Context::from_waker(Waker::noop()),
                call_count,
                spare_bytes,
            )
        };
        assert!(!is_paused(MAX_UNPAUSED_CALL_COUNT, 0));
        assert!(is_paused(100, 0));
        sleep(2 * MAX_PAUSE).await;
        assert!(!is_paused(100, 0));
        assert!(!is_paused(100, 1 << 20));
        assert!(is_paused(100, 0));
    }
}

//! Delays a shard's proposals while a backup captures all shards at one instant.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::RwLock;

/// A backup that stops responding delays writes for at most this long.
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(1);

/// It is not replicated, because a backup verifies that no entry was committed during its pause.
#[derive(Clone, Default)]
pub struct WritePause(Arc<RwLock<()>>);

impl WritePause {
    /// Delays proposals until `end` completes, or for [`MAX_PAUSE_DURATION`].
    pub async fn pause_until(self, end: impl Future<Output = ()>) {
        _ = tokio::time::timeout(MAX_PAUSE_DURATION, async {
            let _guard = self.0.write().await;
            end.await;
        })
        .await;
    }

    pub async fn wait_until_resumed(&self) {
        drop(self.0.read().await);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pause_ends_on_request_or_at_its_limit() {
        let pause = WritePause::default();
        for requested_duration in [MAX_PAUSE_DURATION / 10, MAX_PAUSE_DURATION * 10] {
            let start = Instant::now();
            tokio::spawn(pause.clone().pause_until(sleep(requested_duration)));
            tokio::task::yield_now().await;
            pause.wait_until_resumed().await;
            assert_eq!(start.elapsed(), requested_duration.min(MAX_PAUSE_DURATION));
        }
    }
}

//! Polling for a condition.

use std::time::{Duration, Instant};

use anyhow::Result;

/// Bounds the error of the times that benchmarks measure by polling.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Repeats `attempt` until it succeeds. After `timeout`, returns its last error.
pub async fn wait_until<T, F>(timeout: Duration, mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let start = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > timeout => {
                return Err(error.context(format!("timed out after {timeout:?}")));
            }
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

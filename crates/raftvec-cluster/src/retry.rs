//! Retries and polling with a timeout.

use std::time::Duration;

use raftvec_api::{Error, ErrorCode, Result};
use tokio::time::{Instant, sleep};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) fn is_retryable(error: &Error) -> bool {
    matches!(
        error.code(),
        ErrorCode::Unavailable | ErrorCode::OutcomeUnknown
    )
}

/// Repeats an idempotent operation until it has a final result or `timeout` has passed. A timeout
/// after any attempt with an unknown outcome is reported as an unknown outcome.
pub(crate) async fn retry_until<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    let mut code = ErrorCode::Unavailable;
    loop {
        match attempt().await {
            Err(error) if is_retryable(&error) => {
                if !error.is_refusal() {
                    code = ErrorCode::OutcomeUnknown;
                }
                if Instant::now() >= deadline {
                    return Err(Error::new(code, error.message));
                }
            }
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns when `condition` holds or `timeout` has passed.
pub(crate) async fn wait_until(timeout: Duration, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + timeout;
    while !condition() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
}

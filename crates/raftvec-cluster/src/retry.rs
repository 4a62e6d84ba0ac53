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

/// Repeats an idempotent operation until it has a final result or `timeout` has passed. An attempt
/// with an unknown outcome may still apply, so any later error is reported as an unknown outcome.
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
            Err(error) if code == ErrorCode::OutcomeUnknown => {
                return Err(Error::outcome_unknown(format!(
                    "an earlier attempt may have applied, and the last one failed: {error}"
                )));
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test]
    async fn refusal_is_reported_only_if_no_earlier_attempt_may_apply() {
        use ErrorCode::{FailedPrecondition, OutcomeUnknown, Unavailable};
        for (codes, expected_code) in [
            (
                [Unavailable, Unavailable, FailedPrecondition],
                FailedPrecondition,
            ),
            (
                [OutcomeUnknown, Unavailable, FailedPrecondition],
                OutcomeUnknown,
            ),
        ] {
            let errors = RefCell::new(codes.into_iter().map(|code| Error::new(code, "cause")));
            let attempt = || async { Err::<(), _>(errors.borrow_mut().next().unwrap()) };
            let error = retry_until(Duration::from_secs(3_600), attempt)
                .await
                .unwrap_err();
            assert_eq!(error.code(), expected_code);
            assert!(error.message.contains("cause"), "{error}");
        }
    }
}

//! Execution of blocking work from asynchronous code.

use tokio::task::JoinError;

/// Where blocking work runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockingExecutor {
    /// On tokio's blocking threads, for production.
    ThreadPool,
    /// On the calling task, for deterministic simulation.
    Inline,
}

impl BlockingExecutor {
    /// Runs `work` and propagates its panic. Work that has been submitted runs to its end even if
    /// the future is dropped.
    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self {
            Self::ThreadPool => join_task(tokio::task::spawn_blocking(work)).await,
            Self::Inline => work(),
        }
    }
}

/// Returns the output of a task that is never aborted while it is awaited.
pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    let error = match task.await {
        Ok(output) => return output,
        Err(error) => error,
    };
    if let Ok(panic) = error.try_into_panic() {
        std::panic::resume_unwind(panic);
    }
    // The runtime is shutting down, and drops the calling task too.
    std::future::pending().await
}

//! Execution of blocking work from asynchronous code.

use std::time::Duration;

use tokio::task::JoinError;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// Where blocking work runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockingExecutor {
    /// On tokio's blocking threads, for production.
    ThreadPool,
    /// On the calling task, for deterministic simulation.
    Inline,
    /// On a task of the calling runtime, with this delay before and after the work. It is
    /// deterministic, but lets other tasks run meanwhile as the thread pool does.
    Delayed(Duration),
}

impl BlockingExecutor {
    /// Runs `work` and propagates its panic. Work that has been submitted runs to its end even if
    /// the future is dropped.
    pub async fn run<T: Send + 'static>(self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self {
            Self::ThreadPool => join_task(tokio::task::spawn_blocking(work)).await,
            Self::Inline => work(),
            Self::Delayed(delay) => {
                let task = tokio::spawn(async move {
                    tokio::time::sleep(delay).await;
                    let output = work();
                    tokio::time::sleep(delay).await;
                    output
                });
                join_task(task).await
            }
        }
    }
}

/// An executor whose clones and submitted work each hold a clone of `token`.
#[derive(Clone)]
pub(crate) struct TrackedExecutor {
    pub executor: BlockingExecutor,
    pub token: Option<TaskTrackerToken>,
}

impl TrackedExecutor {
    /// See [`BlockingExecutor::run`].
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let token = self.token.clone();
        let tracked_work = move || {
            let _token = token;
            work()
        };
        self.executor.run(tracked_work).await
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

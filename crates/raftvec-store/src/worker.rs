//! A stage of the pipeline that applies a large batch of entries.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{Builder, Scope};

/// Tasks that wait for a worker before their submitter blocks.
const QUEUE_LENGTH: usize = 16;
/// Inputs that [`Worker::map_ahead`] processes before they are requested.
const LOOKAHEAD_COUNT: usize = 4;

/// Runs tasks in the order of submission, on its own thread or on that of the caller.
pub(crate) struct Worker<'scope> {
    queue: Option<SyncSender<Box<dyn FnOnce() + Send + 'scope>>>,
}

/// The result of a task. The task runs even if this is dropped.
pub(crate) struct TaskResult<T>(Receiver<T>);

impl<T> TaskResult<T> {
    pub fn wait_for_value(self) -> T {
        self.0.recv().expect("a worker's task panicked")
    }
}

impl<'scope> Worker<'scope> {
    /// Uses the caller's thread unless `is_concurrent` is set and a thread can be started.
    pub fn new(scope: &'scope Scope<'scope, '_>, name: &str, is_concurrent: bool) -> Self {
        let start_thread = || {
            let (sender, tasks) = sync_channel::<Box<dyn FnOnce() + Send>>(QUEUE_LENGTH);
            let run_tasks = || tasks.into_iter().for_each(|task| task());
            let thread = Builder::new()
                .name(name.into())
                .spawn_scoped(scope, run_tasks);
            thread.is_ok().then_some(sender)
        };
        Self {
            queue: is_concurrent.then(start_thread).flatten(),
        }
    }

    pub fn submit_task<T: Send + 'scope>(
        &self,
        task: impl FnOnce() -> T + Send + 'scope,
    ) -> TaskResult<T> {
        let (sender, receiver) = sync_channel(1);
        let run_task = move || drop(sender.send(task()));
        match &self.queue {
            Some(queue) => queue
                .send(Box::new(run_task))
                .expect("a worker's task panicked"),
            None => run_task(),
        }
        TaskResult(receiver)
    }

    /// Like [`Iterator::map`], but `convert` runs on the worker, ahead of the consumer.
    pub fn map_ahead<I: Send + 'scope, T: Send + 'scope>(
        &self,
        mut inputs: impl Iterator<Item = I>,
        convert: impl Fn(I) -> T + Copy + Send + 'scope,
    ) -> impl Iterator<Item = T> {
        let mut results = VecDeque::new();
        std::iter::from_fn(move || {
            // Submitting several inputs at a time wakes the worker less often.
            if results.len() <= LOOKAHEAD_COUNT / 2 {
                let batch = inputs.by_ref().take(LOOKAHEAD_COUNT - results.len());
                results.extend(batch.map(|input| self.submit_task(move || convert(input))));
            }
            results.pop_front().map(TaskResult::wait_for_value)
        })
    }
}

//! Shares the node's cores among tenants, by the time that their requests take.
//!
//! Handing a query to another thread and back costs about as much as the query, so short jobs run
//! on the runtime's own threads, which run all other tasks between time slices. Every other job
//! runs on a blocking thread, where the operating system can preempt it.

mod admission_controller;
#[cfg(test)]
mod cluster_tests;
mod fair_queue;
mod inline_lane;
mod job;
#[cfg(test)]
mod overload_tests;
mod tenant_weights;
mod thread_lane;
pub(crate) mod wait_queue;

use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::future::{Either, ready};
use hashbrown::DefaultHashBuilder;
use raftvec_api::{Error, Result, catch_panic};
use raftvec_resources::get_memory_budget;
use tokio::sync::{Notify, oneshot};

use self::inline_lane::InlineLane;
use self::job::Lane;
pub use self::job::{Flow, Job, TenantKey, Work, get_admission_limit, has_inline_turn};
use self::thread_lane::ThreadLane;

/// Bounds the threads that flows without a running job start while all cores have one.
const MAX_COMPUTE_THREADS_PER_CORE: usize = 4;
const WAITING_THREADS_PER_CORE: usize = 8;
/// Of each lane. The memory limit already excludes their stacks.
const GUARANTEED_THREADS_PER_CORE: usize = 2;

pub struct Scheduler {
    inline_lane: Arc<InlineLane>,
    compute_lane: Arc<ThreadLane>,
    waiting_lane: Arc<ThreadLane>,
    hasher: DefaultHashBuilder,
}

impl Scheduler {
    pub fn new(core_count: usize) -> Arc<Self> {
        let waiting_thread_count = WAITING_THREADS_PER_CORE * core_count;
        let create_lane = |shared_count, max_count| {
            let can_add_thread = move |thread_count| {
                thread_count < GUARANTEED_THREADS_PER_CORE * core_count
                    || get_memory_budget().has_memory_for_thread()
            };
            ThreadLane::new(shared_count, max_count, can_add_thread)
        };
        Arc::new(Self {
            inline_lane: InlineLane::new(core_count),
            compute_lane: create_lane(core_count, MAX_COMPUTE_THREADS_PER_CORE * core_count),
            waiting_lane: create_lane(waiting_thread_count, 2 * waiting_thread_count),
            hasher: DefaultHashBuilder::default(),
        })
    }

    pub fn hash_tenant(&self, collection: &str, tenant: &str) -> TenantKey {
        self.hasher.hash_one((collection, tenant))
    }

    /// Queues jobs for the runtime's threads. On an idle node, the first ones run before it returns.
    pub fn submit_inline_jobs(&self, jobs: impl IntoIterator<Item = Job>) {
        self.inline_lane.submit_jobs(jobs);
    }

    /// Runs `compute` in the turn of `flow`, unless the returned future is dropped first. Fails with
    /// `OVERLOADED` if the flow's queue is too long, and with `INTERNAL` if `compute` panics.
    pub fn run_job<T, F>(
        &self,
        flow: Flow,
        compute: F,
    ) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> Result<T> + Send + 'static,
    {
        self.run_ranked_job(flow, 0, false, compute)
    }

    /// Like [`Self::run_job`], for a read that has an `admission_rank`. It `is_resumed` if it began
    /// with [`has_inline_turn`], and then does not wait behind the requests that arrived later.
    pub fn run_ranked_job<T, F>(
        &self,
        flow: Flow,
        admission_rank: u32,
        is_resumed: bool,
        compute: F,
    ) -> impl Future<Output = Result<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> Result<T> + Send + 'static,
    {
        let lane = flow.work.get_lane();
        // The call that contains this job has already waited for its turn.
        if lane == Lane::Inline && has_inline_turn() && !flow.is_delayed() {
            return Either::Left(ready(catch_panic(compute)));
        }
        let (sender, receiver) = oneshot::channel();
        let mut job = Job::new(flow, move |admission| {
            if !sender.is_closed() {
                _ = sender.send(admission.and_then(|()| catch_panic(compute)));
            }
        })
        .with_admission_rank(admission_rank);
        job.is_resumed = is_resumed;
        match lane {
            Lane::Inline => self.inline_lane.submit_jobs([job]),
            Lane::Compute => self.compute_lane.submit_job(job),
            Lane::Waiting => self.waiting_lane.submit_job(job),
        }
        Either::Right(async {
            let result = receiver.await;
            result.unwrap_or_else(|_| Err(Error::unavailable("the node is stopping")))
        })
    }

    /// Runs each poll of `request` as a job of `tenant` on a blocking thread. Parsing, validating
    /// and encoding a large request then count toward the tenant's share, and delay no socket.
    ///
    /// Only the first poll can be refused, so `OVERLOADED` proves that the request had no effect.
    pub async fn run_large_request<T: Send + 'static>(
        &self,
        tenant: TenantKey,
        mut request: Pin<Box<dyn Future<Output = T> + Send>>,
    ) -> Result<T> {
        let wakeup = Arc::new(Wakeup(Notify::new()));
        let mut work = Work::LargeRequest;
        loop {
            let waker = Waker::from(wakeup.clone());
            let poll_request = move || match request.as_mut().poll(&mut Context::from_waker(&waker))
            {
                Poll::Ready(output) => Ok(Either::Left(output)),
                Poll::Pending => Ok(Either::Right(request)),
            };
            match self.run_job(Flow::new(tenant, work), poll_request).await? {
                Either::Left(output) => return Ok(output),
                Either::Right(pending_request) => request = pending_request,
            }
            work = Work::Continuation;
            wakeup.0.notified().await;
        }
    }
}

struct Wakeup(Notify);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread::current;

    use futures::FutureExt;
    use futures::future::try_join_all;
    use raftvec_api::ErrorCode;

    use super::*;

    #[tokio::test]
    async fn panic_fails_only_its_own_job_in_every_lane() {
        let scheduler = Scheduler::new(1);
        for work in [Work::CheapRead, Work::Scan, Work::WaitingRead] {
            let flow = Flow::new(1, work);
            let result = scheduler.run_job::<(), _>(flow, || panic!("row 7")).await;
            let error = result.unwrap_err();
            assert_eq!(error.code(), ErrorCode::Internal);
            assert!(error.message.contains("row 7"), "{error}");
            assert_eq!(scheduler.run_job(flow, || Ok(1)).await, Ok(1));
        }
    }

    #[tokio::test]
    async fn tenant_gets_a_thread_while_another_occupies_every_core() {
        let scheduler = Scheduler::new(2);
        let (senders, scans): (Vec<_>, Vec<_>) = (0..20)
            .map(|_| {
                let (sender, receiver) = mpsc::channel::<()>();
                let scan = move || Ok(receiver.recv().is_err());
                (sender, scheduler.run_job(Flow::new(1, Work::Scan), scan))
            })
            .unzip();
        for flow in [Flow::new(2, Work::Scan), Flow::new(1, Work::SlowRead)] {
            assert_eq!(scheduler.run_job(flow, || Ok(1)).await, Ok(1));
        }
        drop(senders);
        assert_eq!(try_join_all(scans).await, Ok(vec![true; 20]));
    }

    #[tokio::test]
    async fn dropped_job_does_not_run() {
        let (scheduler, flow) = (Scheduler::new(1), Flow::new(1, Work::Scan));
        let (sender, receiver) = mpsc::channel::<()>();
        let (run_sender, run_receiver) = mpsc::channel();
        let first_job = scheduler.run_job(flow, move || Ok(receiver.recv().is_err()));
        drop(scheduler.run_job(flow, move || Ok(run_sender.send(()))));
        drop(sender);
        assert_eq!(first_job.await, Ok(true));
        assert!(run_receiver.recv().is_err());
    }

    #[tokio::test]
    async fn large_request_is_never_polled_on_the_runtime_thread() {
        let request = async {
            let first_thread = current().id();
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            [first_thread, current().id()]
        };
        let scheduler = Scheduler::new(1);
        let threads = scheduler.run_large_request(1, request.boxed()).await;
        assert!(!threads.unwrap().contains(&current().id()));
    }
}

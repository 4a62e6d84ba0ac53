//! Runs the searches of a batch concurrently, without overloading a node by themselves. See
//! journal/1384-query-batches.md.

use std::time::Duration;

use futures::future::join_all;
use raftvec_api::{ErrorCode, Result};
use tokio::time::Instant;

const MAX_ROUND_LENGTH: usize = 16;
/// A quarter of the time that a node lets a read wait for a thread.
const TARGET_ROUND_DURATION: Duration = Duration::from_millis(500);

/// Doubling a round that fills the threads makes half of its jobs wait for as long as one takes.
const MAX_DOUBLED_DURATION: Duration = Duration::from_millis(1_500);
/// A round that takes this multiple of the first job's time has waited for threads.
const QUEUEING_FACTOR: f64 = 1.5;

/// One element of a batch.
pub trait BatchJob {
    type Output;

    /// May be called again after an error.
    fn run_job(&mut self) -> impl Future<Output = Result<Self::Output>> + Send;
}

/// Passes the output of each job to `accept_output`, in order. The first job runs alone, and each
/// later round has as many as should take at most [`TARGET_ROUND_DURATION`] longer than it. Until a
/// round has waited for threads, the next has at least twice as many.
pub async fn run_in_rounds<J: BatchJob>(
    jobs: &mut [J],
    mut accept_output: impl FnMut(J::Output) -> Result<()>,
) -> Result<()> {
    let (mut jobs, mut round_length) = (jobs.iter_mut(), 1);
    let (mut first_duration, mut has_queued) = (None, false);
    while jobs.len() > 0 {
        let mut round = Vec::from_iter(jobs.by_ref().take(round_length));
        let start_time = Instant::now();
        let results = join_all(Vec::from_iter(round.iter_mut().map(|job| job.run_job()))).await;
        for (job, result) in std::iter::zip(&mut round, results) {
            accept_output(match result {
                // The jobs of this round may be slower than the earlier ones.
                Err(error) if error.code() == ErrorCode::Overloaded && round_length > 1 => {
                    Box::pin(job.run_job()).await?
                }
                result => result?,
            })?;
        }
        let duration = start_time.elapsed();
        let first_duration = *first_duration.get_or_insert(duration);
        has_queued |= duration
            > first_duration
                .mul_f64(QUEUEING_FACTOR)
                .min(MAX_DOUBLED_DURATION);
        let min_speedup = if has_queued { 0.0 } else { 2.0 };
        let speedup = (first_duration + TARGET_ROUND_DURATION)
            .div_duration_f64(duration)
            .max(min_speedup);
        round_length = ((round_length as f64 * speedup) as usize).clamp(1, MAX_ROUND_LENGTH);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use raftvec_api::Error;
    use tokio::sync::Semaphore;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// A read of a node that refuses it after 2 s without a thread.
    struct Read<'a> {
        duration_ms: u64,
        threads: &'a Semaphore,
        refusal_count: &'a AtomicUsize,
    }

    impl BatchJob for Read<'_> {
        type Output = u64;

        async fn run_job(&mut self) -> Result<u64> {
            let Ok(_permit) = timeout(Duration::from_secs(2), self.threads.acquire()).await else {
                self.refusal_count.fetch_add(1, Relaxed);
                return Err(Error::overloaded("no thread"));
            };
            sleep(Duration::from_millis(self.duration_ms)).await;
            Ok(self.duration_ms)
        }
    }

    /// Returns the number of refused reads.
    async fn run_reads(thread_count: usize, durations_ms: &[u64]) -> Result<usize> {
        let (threads, refusal_count) = (&Semaphore::new(thread_count), &AtomicUsize::new(0));
        let reads = durations_ms.iter().map(|&duration_ms| Read {
            duration_ms,
            threads,
            refusal_count,
        });
        let mut outputs = Vec::new();
        run_in_rounds(&mut Vec::from_iter(reads), |output| {
            outputs.push(output);
            Ok(())
        })
        .await?;
        assert_eq!(outputs, durations_ms);
        Ok(refusal_count.load(Relaxed))
    }

    #[tokio::test(start_paused = true)]
    async fn batch_fails_only_if_a_lone_read_is_refused() {
        for duration_ms in [1, 200, 700, 3_000] {
            assert_eq!(run_reads(1, &[duration_ms; 40]).await, Ok(0));
        }
        let slow_after_fast = Vec::from_iter([1].into_iter().chain(700..740));
        assert!(run_reads(1, &slow_after_fast).await.unwrap() < MAX_ROUND_LENGTH);
        assert!(run_reads(0, &[1; 40]).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reads_use_the_idle_threads() {
        for (thread_count, duration_ms, max_round_count) in
            [(16, 350, 5), (4, 350, 8), (16, 1_000, 5)]
        {
            let start_time = Instant::now();
            assert_eq!(run_reads(thread_count, &[duration_ms; 20]).await, Ok(0));
            assert!(start_time.elapsed() <= Duration::from_millis(duration_ms) * max_round_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fast_reads_run_concurrently() {
        let start_time = Instant::now();
        run_reads(16, &[10; 33]).await.unwrap();
        assert_eq!(start_time.elapsed(), Duration::from_millis(30));
    }
}

//! Open-loop load of arbitrary requests, with latencies by outcome.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use raftvec_api::{ErrorCode, Result};
use raftvec_client::Session;
use raftvec_harness::LoadRates;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

use crate::fixture::select_size;
use crate::record::{build_query, generate_query};

pub fn get_steady_rates() -> LoadRates {
    LoadRates {
        queries_per_s: select_size(50, 500),
        operations_per_s: select_size(200, 1_000),
    }
}

pub struct Load {
    stop: oneshot::Receiver<()>,
    task: JoinHandle<Outcomes>,
}

impl Load {
    /// Calls `send` with consecutive numbers, however slowly earlier requests are answered.
    pub fn start<F>(requests_per_s: f64, send: impl Fn(u64) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (running, stop) = oneshot::channel();
        let task = tokio::spawn(async move {
            let (start, mut requests, mut outcomes) =
                (Instant::now(), JoinSet::new(), Outcomes::default());
            for number in (0..).take_while(|_| !running.is_closed()) {
                let scheduled_at = start + Duration::from_secs_f64(number as f64 / requests_per_s);
                sleep_until(scheduled_at).await;
                let request = send(number);
                requests.spawn(async move { (request.await, scheduled_at.elapsed()) });
                while let Some(outcome) = requests.try_join_next() {
                    outcomes.add_outcome(outcome.unwrap());
                }
            }
            for outcome in requests.join_all().await {
                outcomes.add_outcome(outcome);
            }
            outcomes.duration = start.elapsed();
            outcomes
                .latencies
                .values_mut()
                .for_each(|latencies| latencies.sort_unstable());
            outcomes
        });
        Self { stop, task }
    }

    /// Queries `sessions` in turn at the steady rate.
    pub fn start_queries(sessions: Vec<Session>) -> Self {
        Self::start(get_steady_rates().queries_per_s.into(), move |number| {
            let session = sessions[number as usize % sessions.len()].clone();
            async move {
                session
                    .query(build_query(&generate_query(number)))
                    .await
                    .map(drop)
            }
        })
    }

    /// Ends the schedule and waits for the outstanding requests.
    pub async fn stop(self) -> Outcomes {
        drop(self.stop);
        self.task.await.unwrap()
    }
}

#[derive(Default)]
pub struct Outcomes {
    /// Ascending, from the scheduled send time. The key of successes is `None`.
    latencies: BTreeMap<Option<ErrorCode>, Vec<Duration>>,
    last_messages: BTreeMap<ErrorCode, String>,
    duration: Duration,
}

impl Outcomes {
    fn add_outcome(&mut self, (result, latency): (Result<()>, Duration)) {
        let code = result.as_ref().err().map(|error| error.code());
        self.latencies.entry(code).or_default().push(latency);
        self.last_messages
            .extend(result.err().map(|error| (error.code(), error.message)));
    }

    /// Asserts that a request succeeded, and that all errors have one of `allowed_codes`.
    pub fn assert_errors_within(&self, allowed_codes: &[ErrorCode]) {
        assert!(self.latencies.contains_key(&None), "{self}");
        assert!(
            self.last_messages
                .keys()
                .all(|code| allowed_codes.contains(code)),
            "{self}"
        );
    }
}

impl fmt::Display for Outcomes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (code, latencies) in &self.latencies {
            let [p50, p99] =
                [50, 99].map(|percent| latencies[(latencies.len() * percent).div_ceil(100) - 1]);
            let rate = latencies.len() as f64 / self.duration.as_secs_f64();
            let (name, message) = code.map_or(("OK", ""), |code| {
                (code.as_name(), &self.last_messages[&code])
            });
            write!(
                formatter,
                "\n  {name}: {rate:.1}/s p50={p50:.1?} p99={p99:.1?} {message}"
            )?;
        }
        Ok(())
    }
}

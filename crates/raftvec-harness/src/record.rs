//! What was sent and received, and when. Times count from the creation of the workload.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::{Answer, QueryPlan, WriteBatch, WriteError};

/// The least latency that a failed request counts as.
const FAILURE_LATENCY: Duration = Duration::from_secs(10);
const QUERY_CHUNK_SIZE: usize = 4_096;

pub struct WriteRecord {
    pub batch: WriteBatch,
    pub scheduled_at: Duration,
    /// From before the request was sent until after the session's token covered it.
    pub interval: Range<Duration>,
    pub result: Result<(), WriteError>,
}

pub struct QueryRecord {
    pub plan: QueryPlan,
    pub tenant: u32,
    /// The answer must reflect the writes acknowledged before the start, and was received before
    /// the end.
    pub interval: Range<Duration>,
    pub result: Result<Answer, String>,
}

/// The timing of one finished request.
pub struct RequestSample<'a> {
    /// The index of its tenant.
    pub tenant: u32,
    /// When it was due to be sent.
    pub scheduled_at: Duration,
    /// How much later the load generator sent it.
    pub send_lag: Duration,
    /// From `scheduled_at`. A failed request counts as 10 s or more.
    pub latency: Duration,
    /// Why it failed.
    pub error: Option<&'a str>,
}

impl<'a> RequestSample<'a> {
    fn new(
        tenant: u32,
        scheduled_at: Duration,
        interval: &Range<Duration>,
        error: Option<&'a String>,
    ) -> Self {
        Self {
            tenant,
            scheduled_at,
            send_lag: interval.start.saturating_sub(scheduled_at),
            latency: apply_failure_latency(interval.end - scheduled_at, error),
            error: error.map(String::as_str),
        }
    }
}

fn apply_failure_latency(latency: Duration, error: Option<&String>) -> Duration {
    error.map_or(latency, |_| latency.max(FAILURE_LATENCY))
}

impl WriteRecord {
    pub fn to_sample(&self) -> RequestSample<'_> {
        let error = self.result.as_ref().err().map(|error| &error.message);
        RequestSample::new(self.batch.tenant, self.scheduled_at, &self.interval, error)
    }
}

impl QueryRecord {
    /// Returns `None` for a probe.
    pub fn to_sample(&self) -> Option<RequestSample<'_>> {
        let (scheduled_at, error) = (self.plan.scheduled_at?, self.result.as_ref().err());
        Some(RequestSample::new(
            self.tenant,
            scheduled_at,
            &self.interval,
            error,
        ))
    }
}

#[derive(Default)]
pub struct Record {
    pub writes: Vec<WriteRecord>,
    /// Growing a single vector of millions of queries would pause the load generator.
    query_chunks: Vec<Vec<QueryRecord>>,
}

impl Record {
    pub fn push_query(&mut self, query: QueryRecord) {
        match self.query_chunks.last_mut() {
            Some(chunk) if chunk.len() < QUERY_CHUNK_SIZE => chunk.push(query),
            _ => {
                let mut chunk = Vec::with_capacity(QUERY_CHUNK_SIZE);
                chunk.push(query);
                self.query_chunks.push(chunk);
            }
        }
    }

    pub fn iter_queries(&self) -> impl Iterator<Item = &QueryRecord> {
        self.query_chunks.iter().flatten()
    }

    pub fn take_queries(&mut self) -> Vec<QueryRecord> {
        self.query_chunks.drain(..).flatten().collect()
    }

    pub fn summarize_queries(&self, windows: &[Range<Duration>]) -> LatencySummary {
        summarize_queries(self.iter_queries(), windows)
    }

    pub fn summarize_writes(&self, windows: &[Range<Duration>]) -> LatencySummary {
        let writes = self.writes.iter().filter(|write| {
            windows
                .iter()
                .any(|window| window.contains(&write.scheduled_at))
        });
        LatencySummary::new(writes.map(|write| {
            let error = write.result.as_ref().err().map(|error| &error.message);
            (write.interval.end - write.scheduled_at, error)
        }))
    }

    /// Counts the id and vector bytes of the acknowledged writes that were scheduled in `window`.
    pub fn count_ingested_bytes(&self, window: &Range<Duration>, row_bytes: usize) -> usize {
        self.writes
            .iter()
            .filter(|write| write.result.is_ok() && window.contains(&write.scheduled_at))
            .map(|WriteRecord { batch, .. }| {
                batch.ids.len() * (size_of::<u64>() + batch.revision.map_or(0, |_| row_bytes))
            })
            .sum()
    }

    /// Counts the upserted and deleted rows of the acknowledged writes.
    pub fn count_acknowledged_operations(&self) -> usize {
        let acknowledged = self.writes.iter().filter(|write| write.result.is_ok());
        acknowledged.map(|write| write.batch.ids.len()).sum()
    }
}

pub fn summarize_queries<'a>(
    queries: impl Iterator<Item = &'a QueryRecord>,
    windows: &[Range<Duration>],
) -> LatencySummary {
    LatencySummary::new(queries.filter_map(|query| {
        let scheduled_at = query
            .plan
            .scheduled_at
            .filter(|time| windows.iter().any(|window| window.contains(time)))?;
        Some((
            query.interval.end - scheduled_at,
            query.result.as_ref().err(),
        ))
    }))
}

/// Latencies from the scheduled send time. A failed request counts as 10 s or more.
#[derive(Clone, Debug, Serialize)]
pub struct LatencySummary {
    /// Requests, failed ones included.
    pub request_count: usize,
    /// Requests that got an error.
    pub failed_count: usize,
    /// The first of those errors.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_error: Option<String>,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile, by nearest rank.
    pub p99_ms: f64,
    /// The maximum.
    pub max_ms: f64,
}

impl LatencySummary {
    /// Summarizes the latency and the error, if any, of each request.
    pub fn new<'a>(requests: impl Iterator<Item = (Duration, Option<&'a String>)>) -> Self {
        let (mut latencies, mut errors) = (Vec::new(), Vec::new());
        for (latency, error) in requests {
            latencies.push(apply_failure_latency(latency, error));
            errors.extend(error);
        }
        latencies.sort_unstable();
        let get_percentile_ms = |percent: usize| {
            let rank = (latencies.len() * percent).div_ceil(100);
            rank.checked_sub(1)
                .map_or(0.0, |index| latencies[index].as_micros() as f64 / 1e3)
        };
        Self {
            request_count: latencies.len(),
            failed_count: errors.len(),
            first_error: errors.first().map(|error: &&String| error.to_string()),
            p50_ms: get_percentile_ms(50),
            p99_ms: get_percentile_ms(99),
            max_ms: get_percentile_ms(100),
        }
    }

    /// Returns the number of requests that did not fail.
    pub fn get_success_count(&self) -> usize {
        self.request_count - self.failed_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_requests_count_as_slow() {
        let error = "unavailable".to_owned();
        let summarize = |failed_count| {
            LatencySummary::new((1..=100).map(|number| {
                (
                    Duration::from_millis(number),
                    (number <= failed_count).then_some(&error),
                )
            }))
        };
        assert_eq!((summarize(0).p50_ms, summarize(0).p99_ms), (50.0, 99.0));
        assert_eq!(summarize(1).p99_ms, 100.0);
        assert_eq!(summarize(2).p99_ms, 10_000.0);
    }
}

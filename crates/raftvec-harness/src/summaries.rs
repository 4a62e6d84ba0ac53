//! Latency and volume figures from a workload's record.

use std::ops::Range;
use std::slice;
use std::time::Duration;

use crate::record::{QueryRecord, WriteRecord, summarize_queries};
use crate::write_stream::INITIAL_REVISION;
use crate::{LatencySummary, RequestSample, Workload};

impl Workload {
    /// Calls `visit` for each finished query but the probes.
    pub fn visit_queries(&self, visit: impl FnMut(RequestSample)) {
        let record = self.record.lock();
        record
            .iter_queries()
            .filter_map(QueryRecord::to_sample)
            .for_each(visit);
    }

    /// Calls `visit` for each finished write after the bulk load.
    pub fn visit_writes(&self, visit: impl FnMut(RequestSample)) {
        let record = self.record.lock();
        let writes = record
            .writes
            .iter()
            .filter(|write| write.batch.revision != Some(INITIAL_REVISION));
        writes.map(WriteRecord::to_sample).for_each(visit);
    }

    /// Summarizes the finished queries that were scheduled in `window`.
    pub fn summarize_queries(&self, window: &Range<Duration>) -> LatencySummary {
        self.record
            .lock()
            .summarize_queries(slice::from_ref(window))
    }

    /// Like [`Self::summarize_queries`], for the queries with a token.
    pub fn summarize_token_queries(&self, window: &Range<Duration>) -> LatencySummary {
        let record = self.record.lock();
        summarize_queries(
            record.iter_queries().filter(|query| query.plan.uses_token),
            slice::from_ref(window),
        )
    }

    /// Returns when the first write that was sent after `time` was acknowledged.
    pub fn find_first_acknowledgement(&self, time: Duration) -> Option<Duration> {
        let record = self.record.lock();
        let writes = record
            .writes
            .iter()
            .filter(|write| write.interval.start > time && write.result.is_ok());
        writes.map(|write| write.interval.end).min()
    }

    /// Summarizes the finished writes that were scheduled in `window`.
    pub fn summarize_writes(&self, window: &Range<Duration>) -> LatencySummary {
        self.record.lock().summarize_writes(slice::from_ref(window))
    }

    /// Summarizes the finished queries, and then the writes, that were scheduled in any of `windows`.
    pub fn summarize_windows(
        &self,
        windows: &[Range<Duration>],
    ) -> (LatencySummary, LatencySummary) {
        let record = self.record.lock();
        (
            record.summarize_queries(windows),
            record.summarize_writes(windows),
        )
    }

    /// Counts the id and vector bytes of the acknowledged writes that were scheduled in `window`.
    pub fn count_ingested_bytes(&self, window: &Range<Duration>) -> usize {
        self.record
            .lock()
            .count_ingested_bytes(window, self.dataset.get_row_bytes())
    }
}

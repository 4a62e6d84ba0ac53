//! Latency and volume figures from a workload's record.

use std::collections::BTreeMap;
use std::ops::Range;
use std::slice;
use std::time::Duration;

use crate::record::summarize_queries;
use crate::{LatencySummary, Workload};

impl Workload {
    /// Summarizes the finished queries that were scheduled in `window`, for each group that
    /// `list_groups` returns for a query's tenant and scheduled time.
    pub fn summarize_query_groups<Group: Ord, Groups: IntoIterator<Item = Group>>(
        &self,
        window: &Range<Duration>,
        list_groups: impl Fn(u32, Duration) -> Groups,
    ) -> BTreeMap<Group, LatencySummary> {
        let record = self.record.lock();
        let mut groups = BTreeMap::<Group, Vec<_>>::new();
        for query in record.iter_queries() {
            if let Some(time) = query.plan.scheduled_at.filter(|time| window.contains(time)) {
                for group in list_groups(query.tenant, time) {
                    groups.entry(group).or_default().push(query);
                }
            }
        }
        let summaries = groups.into_iter().map(|(group, queries)| {
            (
                group,
                summarize_queries(queries.into_iter(), slice::from_ref(window)),
            )
        });
        summaries.collect()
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

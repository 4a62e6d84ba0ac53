//! Derives from the record when each version of a row may be visible, and when it must be.
//!
//! Only real-time order is used: a write precedes another if it was acknowledged before the other
//! was sent. Concurrent writes may apply in either order, a write with an unknown outcome at any
//! later time or never, and a refused write never. No correct answer is therefore rejected.

use std::ops::Range;
use std::time::Duration;

use raftvec_synthetic::Passage;
use rayon::prelude::*;

use crate::record::WriteRecord;

const NEVER: Duration = Duration::MAX;

/// The state of a row after one write, or before the first.
#[derive(Clone, Copy, Debug)]
pub struct Version {
    pub id: u64,
    /// `None` if the row is absent.
    pub revision: Option<u32>,
    sent_at: Duration,
    acknowledged_at: Duration,
    /// The earliest send time of another write that may apply after this one.
    possibly_superseded_at: Duration,
    /// The earliest acknowledgement of a write that must apply after this one.
    superseded_at: Duration,
}

impl Version {
    fn new(id: u64, revision: Option<u32>, sent_at: Duration, acknowledged_at: Duration) -> Self {
        Self {
            id,
            revision,
            sent_at,
            acknowledged_at,
            possibly_superseded_at: NEVER,
            superseded_at: NEVER,
        }
    }

    /// Returns whether a correct read during `interval` may see this version.
    pub fn is_possible(&self, interval: &Range<Duration>) -> bool {
        self.sent_at <= interval.end && interval.start <= self.superseded_at
    }

    /// Returns whether every correct read during `interval` sees this version.
    pub fn is_certain(&self, interval: &Range<Duration>) -> bool {
        self.acknowledged_at < interval.start && interval.end < self.possibly_superseded_at
    }

    pub fn get_passage(&self, tenant: u32) -> Option<Passage> {
        self.revision.map(|revision| Passage {
            tenant,
            id: self.id,
            revision,
        })
    }
}

/// The versions of each tenant, sorted by id.
pub struct VersionIndex(Vec<Vec<Version>>);

impl VersionIndex {
    /// Omits the versions that were superseded before `first_read_time`.
    pub fn new(writes: &[WriteRecord], tenant_count: u32, first_read_time: Duration) -> Self {
        let mut tenants = vec![Vec::new(); tenant_count as usize];
        for write in writes {
            if !write.result.as_ref().is_err_and(|error| error.is_refusal) {
                tenants[write.batch.tenant as usize]
                    .extend(write.batch.ids.iter().map(|&id| (id, write)));
            }
        }
        let tenants = tenants.into_par_iter().map(|mut operations| {
            operations.par_sort_unstable_by_key(|&(id, write)| (id, write.interval.start));
            operations
                .par_chunk_by(|left, right| left.0 == right.0)
                .flat_map_iter(build_row_versions)
                .filter(|version| version.superseded_at >= first_read_time)
                .collect()
        });
        Self(tenants.collect())
    }

    pub fn get_tenant_versions(&self, tenant: u32) -> &[Version] {
        &self.0[tenant as usize]
    }

    pub fn get_row_versions(&self, tenant: u32, id: u64) -> impl Iterator<Item = &Version> {
        let versions = self.get_tenant_versions(tenant);
        let start = versions.partition_point(|version| version.id < id);
        versions[start..]
            .iter()
            .take_while(move |version| version.id == id)
    }
}

/// `operations` are the writes of one row, sorted by send time.
fn build_row_versions(operations: &[(u64, &WriteRecord)]) -> Vec<Version> {
    let mut versions = vec![Version::new(
        operations[0].0,
        None,
        Duration::ZERO,
        Duration::ZERO,
    )];
    versions.extend(operations.iter().map(|&(id, write)| {
        let acknowledged_at = write.result.as_ref().map_or(NEVER, |()| write.interval.end);
        Version::new(
            id,
            write.batch.revision,
            write.interval.start,
            acknowledged_at,
        )
    }));

    // Element `i` is the earliest acknowledgement among `versions[i..]`.
    let mut earliest_acknowledgements = vec![NEVER; versions.len() + 1];
    for (index, version) in versions.iter().enumerate().rev() {
        earliest_acknowledgements[index] = version
            .acknowledged_at
            .min(earliest_acknowledgements[index + 1]);
    }
    let mut latest_acknowledgement = None;
    for index in 0..versions.len() {
        let version = versions[index];
        let successor_index =
            versions.partition_point(|other| other.sent_at <= version.acknowledged_at);
        versions[index].superseded_at = earliest_acknowledgements[successor_index];
        let overlaps_earlier_write = latest_acknowledgement >= Some(version.sent_at);
        versions[index].possibly_superseded_at = if overlaps_earlier_write {
            Duration::ZERO
        } else {
            versions.get(index + 1).map_or(NEVER, |next| next.sent_at)
        };
        latest_acknowledgement = latest_acknowledgement.max(Some(version.acknowledged_at));
    }
    versions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{WriteBatch, WriteError};

    fn convert_seconds(seconds: Range<u64>) -> Range<Duration> {
        Duration::from_secs(seconds.start)..Duration::from_secs(seconds.end)
    }

    fn build_write(revision: Option<u32>, seconds: Range<u64>) -> WriteRecord {
        WriteRecord {
            batch: WriteBatch {
                tenant: 0,
                ids: vec![7],
                revision,
                superseded: None,
            },
            scheduled_at: Duration::ZERO,
            interval: convert_seconds(seconds),
            result: Ok(()),
        }
    }

    fn build_failed_write(revision: u32, seconds: Range<u64>, is_refusal: bool) -> WriteRecord {
        let message = String::new();
        WriteRecord {
            result: Err(WriteError {
                is_refusal,
                message,
            }),
            ..build_write(Some(revision), seconds)
        }
    }

    /// Also asserts that a version is certain exactly if it is the only possible one.
    #[track_caller]
    fn assert_possible(writes: &[WriteRecord], seconds: Range<u64>, expected: &[Option<u32>]) {
        let (index, interval) = (
            VersionIndex::new(writes, 1, Duration::ZERO),
            convert_seconds(seconds),
        );
        let list_revisions = |predicate: fn(&Version, &Range<Duration>) -> bool| {
            let versions = index
                .get_row_versions(0, 7)
                .filter(|version| predicate(version, &interval));
            versions.map(|version| version.revision).collect::<Vec<_>>()
        };
        assert_eq!(list_revisions(Version::is_possible), expected);
        let certain = if expected.len() == 1 { expected } else { &[] };
        assert_eq!(list_revisions(Version::is_certain), certain);
    }

    #[test]
    fn sequential_writes_are_ambiguous_only_while_in_flight() {
        let writes = [
            build_write(Some(1), 10..20),
            build_write(Some(2), 30..40),
            build_write(None, 50..60),
        ];
        assert_possible(&writes, 1..2, &[None]);
        assert_possible(&writes, 21..29, &[Some(1)]);
        assert_possible(&writes, 29..31, &[Some(1), Some(2)]);
        assert_possible(&writes, 39..51, &[Some(1), Some(2), None]);
        assert_possible(&writes, 61..62, &[None]);
    }

    #[test]
    fn concurrent_writes_apply_in_either_order() {
        let writes = [
            build_write(Some(1), 10..40),
            build_write(Some(2), 20..30),
            build_write(Some(3), 50..60),
        ];
        assert_possible(&writes, 41..42, &[Some(1), Some(2)]);
        assert_possible(&writes, 61..62, &[Some(3)]);
    }

    #[test]
    fn unknown_write_may_apply_late_and_refused_write_never() {
        let writes = [
            build_failed_write(1, 10..20, false),
            build_write(Some(2), 30..40),
            build_failed_write(3, 50..60, true),
        ];
        assert_possible(&writes, 70..71, &[Some(1), Some(2)]);
    }
}

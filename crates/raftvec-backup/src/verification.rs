//! Selects the parts of reused objects that a recovery point reads again (journal 2031).
//!
//! Each part is due once in each period, at a phase that its file's hash determines. A point verifies
//! the parts that have become due since the previous one, so a new leader needs only that record.

use std::collections::HashSet;

use jiff::Timestamp;
use raftvec_snapshot::{FileRef, Manifest};

use crate::bucket::count_parts;
use crate::record::ShardFile;

/// For each shard, on average. It is 2 MiB/s.
const MAX_BYTES_PER_MS: u64 = (2 << 20) / 1_000;
/// Added to each file's length, to limit the rate of requests.
const FILE_OVERHEAD_BYTES: u64 = 64 << 10;
/// 2^64 divided by the golden ratio. It spreads the phases of a file's parts.
const PHASE_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The previous point. Its files were all verified or uploaded within one period before its time.
pub(crate) struct VerifiedPoint {
    pub files: HashSet<ShardFile>,
    /// Not after the point's instant.
    pub time: Timestamp,
}

/// The parts that are due in one shard's snapshot.
pub(crate) struct VerificationSchedule<'a> {
    previous_point: Option<&'a VerifiedPoint>,
    time: Timestamp,
    period_ms: u64,
}

impl<'a> VerificationSchedule<'a> {
    /// `time` is the instant of `manifest`. Without `previous_point`, every part is due.
    pub fn new(
        previous_point: Option<&'a VerifiedPoint>,
        time: Timestamp,
        manifest: &Manifest,
    ) -> Self {
        let overhead_bytes = manifest.contents.files.len() as u64 * FILE_OVERHEAD_BYTES;
        Self {
            previous_point,
            time,
            period_ms: compute_period_ms(manifest.get_total_bytes() + overhead_bytes),
        }
    }

    /// Lists the indexes of the parts of `file` to verify.
    pub fn list_due_parts(&self, file: ShardFile) -> Vec<u64> {
        let previous_point = (self.previous_point).filter(|point| point.files.contains(&file));
        let is_due = |&part_index: &u64| {
            let get_cycle = |time| self.compute_cycle(file.file, part_index, time);
            previous_point.is_none_or(|point| get_cycle(point.time) != get_cycle(self.time))
        };
        (0..count_parts(file.file)).filter(is_due).collect()
    }

    fn compute_cycle(&self, file: FileRef, part_index: u64, time: Timestamp) -> i128 {
        let phase = (file.hash as u64).wrapping_add(part_index.wrapping_mul(PHASE_MULTIPLIER));
        (i128::from(phase.reverse_bits()) + i128::from(time.as_millisecond()))
            / i128::from(self.period_ms)
    }
}

/// Returns a power of two. A part that is due under one period is then due under each shorter one,
/// so a change of `shard_bytes` skips no part.
fn compute_period_ms(shard_bytes: u64) -> u64 {
    (shard_bytes / MAX_BYTES_PER_MS).next_power_of_two()
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const PART_BYTES: u64 = 8 << 20;
    const INTERVAL_MS: u64 = 20_000;

    fn create_file(number: u8) -> ShardFile {
        ShardFile {
            shard_index: 0,
            file: FileRef {
                length: 16 * PART_BYTES,
                ..FileRef::compute(&[&[number]])
            },
        }
    }

    #[test]
    fn every_part_is_due_in_each_period_at_a_bounded_rate_while_the_period_changes() {
        let shard_bytes = 100 * 16 * PART_BYTES;
        let max_period_ms = compute_period_ms(shard_bytes * 2);
        let mut point = VerifiedPoint {
            files: (0..100).map(create_file).collect(),
            time: Timestamp::UNIX_EPOCH,
        };
        let (mut due_times_ms, mut read_bytes) = (HashMap::new(), 0);
        let point_count = 3 * max_period_ms / INTERVAL_MS;
        for point_number in 1..=point_count {
            let time_ms = point_number * INTERVAL_MS;
            let schedule = VerificationSchedule {
                previous_point: Some(&point),
                time: Timestamp::from_millisecond(time_ms as i64).unwrap(),
                period_ms: compute_period_ms(shard_bytes << (point_number % 2)),
            };
            assert_eq!(schedule.list_due_parts(create_file(100)).len(), 16);
            let previous_bytes = read_bytes;
            for &file in &point.files {
                for part_index in schedule.list_due_parts(file) {
                    due_times_ms.insert((file, part_index), time_ms);
                    read_bytes += PART_BYTES;
                }
            }
            assert!(read_bytes - previous_bytes <= 20 * PART_BYTES);
            if let Some(min_time_ms) = time_ms.checked_sub(max_period_ms) {
                assert_eq!(due_times_ms.len(), 100 * 16);
                assert!(due_times_ms.values().all(|&time_ms| time_ms > min_time_ms));
            }
            point.time = schedule.time;
        }
        assert!(read_bytes <= point_count * INTERVAL_MS * MAX_BYTES_PER_MS);
    }
}

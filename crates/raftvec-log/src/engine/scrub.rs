//! Background verification of the live entries.
//!
//! A running replica can replace a corrupt entry with a snapshot of its state. After a restart it
//! needs a peer for that entry and all later ones.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use raft_engine::env::FileSystem;

use super::rewriter::Rewriter;
use super::stored_record::list_records;

/// The reads of replicas wait for a step.
const BYTES_PER_STEP: u64 = 1 << 20;

pub(super) struct Scrubber {
    /// The group ids and indexes that this pass has yet to verify.
    remaining_ranges: Vec<(u64, Range<u64>)>,
    interval: Duration,
    last_read_time: Instant,
}

impl Scrubber {
    pub fn new(interval: Duration) -> Self {
        Self {
            remaining_ranges: Vec::new(),
            interval,
            last_read_time: Instant::now(),
        }
    }

    /// Verifies the next entries, and adds a corrupt one to the rewriter's damaged indexes.
    pub fn run_step<F: FileSystem>(&mut self, rewriter: &Rewriter<F>) -> io::Result<()> {
        // This forgets the corrupt entries that have been removed.
        _ = rewriter.check_known_damage();
        if self.remaining_ranges.is_empty() && self.last_read_time.elapsed() >= self.interval {
            self.remaining_ranges = list_records(rewriter.engine)
                .map(|record| (record.identity.group_id, record.index_range))
                .collect();
        }
        let mut byte_count = 0;
        while byte_count < BYTES_PER_STEP
            && let Some((group_id, range)) = self.remaining_ranges.last_mut()
        {
            let first_index = rewriter.engine.first_index(*group_id);
            range.start = range.start.max(first_index.unwrap_or(range.end));
            let Some(index) = range.next() else {
                self.remaining_ranges.pop();
                continue;
            };
            self.last_read_time = Instant::now();
            let Some(entry_bytes) = rewriter.measure_entry(*group_id, index)? else {
                tracing::warn!(group_id, index, "found a corrupt log entry");
                let mut damaged_indexes = rewriter.damaged_indexes.lock();
                let last_index = damaged_indexes.entry(*group_id).or_default();
                *last_index = index.max(*last_index);
                break;
            };
            byte_count += entry_bytes;
        }
        Ok(())
    }
}

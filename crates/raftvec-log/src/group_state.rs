//! The in-memory state of one group: its record, its tail and the changes not yet written.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use bytes::Bytes;

use crate::backend::GroupWrite;
use crate::marker::Marker;
use crate::record::GroupRecord;
use crate::{LogError, Result};

/// Invariant: `index_range.start <= get_tail_start() <= durable_end <= submitted_end <=
/// index_range.end`. Every entry is therefore in the tail, in the backend, or in both.
pub(crate) struct GroupState {
    pub record: GroupRecord,
    /// Distinguishes this group from a removed one with the same id. It is absent until the
    /// record has been compared with the marker.
    pub incarnation: Option<u64>,
    /// The marker of the confirmed disk that this one has replaced, until the next revocation.
    pub replaced_marker: Option<Marker>,
    /// The markers of batches with a lower count are suspended.
    pub required_batch_count: u64,
    /// Increases whenever entries are removed, which invalidates backend reads in progress.
    pub removal_count: u64,
    /// The newest entries.
    tail: VecDeque<Bytes>,
    /// The cumulative size before each entry, and after the last one. Entries found at startup
    /// count with their mean size.
    byte_offsets: VecDeque<u64>,
    /// Entries before this index have been handed to the writer.
    submitted_end: u64,
    /// Entries before this index are synced.
    durable_end: u64,
    should_clear: bool,
    should_purge: bool,
}

impl GroupState {
    pub fn new(record: GroupRecord) -> Self {
        let Range { start, end } = record.index_range;
        let mean_entry_bytes = record.byte_count.checked_div(end - start).unwrap_or(0);
        Self {
            record,
            incarnation: None,
            replaced_marker: None,
            required_batch_count: 0,
            removal_count: 0,
            tail: VecDeque::new(),
            byte_offsets: (0..=end - start)
                .map(|count| count * mean_entry_bytes)
                .collect(),
            submitted_end: end,
            durable_end: end,
            should_clear: false,
            should_purge: false,
        }
    }

    pub fn append(&mut self, first_index: u64, entries: Vec<Bytes>) -> Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        if self.record.index_range.is_empty() {
            self.clear_entries(first_index);
        }
        let next_index = self.record.index_range.end;
        if first_index != next_index {
            return Err(LogError::NonContiguous {
                first_index,
                next_index,
            });
        }
        let mut byte_offset = self.get_byte_offset(next_index);
        for entry in entries {
            byte_offset += entry.len() as u64;
            self.byte_offsets.push_back(byte_offset);
            self.tail.push_back(entry);
            self.record.index_range.end += 1;
        }
        self.assert_invariants();
        Ok(())
    }

    pub fn truncate(&mut self, from_index: u64) {
        let Range { start, end } = self.record.index_range;
        if from_index <= start {
            self.clear_entries(start);
        } else if from_index < end {
            self.tail
                .truncate(from_index.saturating_sub(self.get_tail_start()) as usize);
            self.byte_offsets
                .truncate((from_index - start) as usize + 1);
            self.record.index_range.end = from_index;
            self.record_removal();
        }
    }

    pub fn purge(&mut self, before_index: u64) {
        let Range { start, end } = self.record.index_range;
        if before_index >= end {
            self.clear_entries(before_index);
        } else if before_index > start {
            self.tail
                .drain(..before_index.saturating_sub(self.get_tail_start()) as usize);
            self.byte_offsets.drain(..(before_index - start) as usize);
            self.record.index_range.start = before_index;
            self.should_purge = true;
            self.record_removal();
        }
    }

    pub fn clear_entries(&mut self, next_index: u64) {
        self.tail.clear();
        self.byte_offsets = VecDeque::from([0]);
        self.record.index_range = next_index..next_index;
        self.should_clear = true;
        self.record_removal();
    }

    fn record_removal(&mut self) {
        self.submitted_end = self.clamp_index(self.submitted_end);
        self.durable_end = self.clamp_index(self.durable_end);
        self.removal_count += 1;
        self.assert_invariants();
    }

    fn assert_invariants(&self) {
        let Range { start, end } = self.record.index_range;
        let indexes = [
            start,
            self.get_tail_start(),
            self.durable_end,
            self.submitted_end,
            end,
        ];
        assert!(
            indexes.is_sorted(),
            "start, tail_start, durable_end, submitted_end and end are {indexes:?}"
        );
        assert_eq!(self.byte_offsets.len() as u64, end - start + 1);
    }

    /// Returns all changes since the previous call.
    pub fn take_write(&mut self) -> GroupWrite {
        let Range { start, end } = self.record.index_range;
        let first_index = mem::replace(&mut self.submitted_end, end);
        self.record.batch_count += 1;
        self.record.byte_count = self.get_byte_count(start);
        GroupWrite {
            group_id: self.record.identity.group_id,
            should_clear: mem::take(&mut self.should_clear),
            purge_before_index: mem::take(&mut self.should_purge).then_some(start),
            first_index,
            entries: self.copy_from_tail(first_index..end),
            record: Some(self.record.clone()),
        }
    }

    /// Records that the last write is durable, and evicts durable entries over the limit.
    pub fn complete_write(&mut self, max_tail_bytes: u64) {
        self.durable_end = self.submitted_end;
        while self.get_tail_start() < self.durable_end
            && self.get_byte_count(self.get_tail_start()) > max_tail_bytes
        {
            self.tail.pop_front();
        }
        self.assert_invariants();
    }

    /// Splits a read into the range that the backend must read and the entries that follow it.
    pub fn plan_read(&self, range: &Range<u64>, max_bytes: u64) -> (Range<u64>, Vec<Bytes>) {
        let start = self.clamp_index(range.start);
        let byte_limit = self.get_byte_offset(start).saturating_add(max_bytes);
        let entry_count = self
            .byte_offsets
            .partition_point(|&offset| offset <= byte_limit)
            - 1;
        let limit_index = (self.record.index_range.start + entry_count as u64).max(start + 1);
        let end = self.clamp_index(range.end.clamp(start, limit_index));
        let tail_start = self.get_tail_start();
        if end <= tail_start {
            return (start..end, Vec::new());
        }
        let split_index = tail_start.max(start);
        (start..split_index, self.copy_from_tail(split_index..end))
    }

    pub fn get_byte_count(&self, from_index: u64) -> u64 {
        self.get_byte_offset(u64::MAX) - self.get_byte_offset(from_index)
    }

    pub fn get_unsynced_byte_count(&self) -> u64 {
        self.get_byte_count(self.durable_end)
    }

    fn copy_from_tail(&self, range: Range<u64>) -> Vec<Bytes> {
        let tail_start = self.get_tail_start();
        let offsets = (range.start - tail_start) as usize..(range.end - tail_start) as usize;
        self.tail.range(offsets).cloned().collect()
    }

    fn get_tail_start(&self) -> u64 {
        self.record.index_range.end - self.tail.len() as u64
    }

    fn get_byte_offset(&self, index: u64) -> u64 {
        self.byte_offsets[(self.clamp_index(index) - self.record.index_range.start) as usize]
    }

    fn clamp_index(&self, index: u64) -> u64 {
        index.clamp(self.record.index_range.start, self.record.index_range.end)
    }
}

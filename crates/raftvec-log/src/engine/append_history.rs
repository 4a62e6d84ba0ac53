//! An estimate of the live bytes in the append queue. raft-engine does not report which of its two
//! queues holds an entry.

use std::collections::BTreeMap;

use raft_engine::env::FileSystem;
use raft_engine::internals::LogQueue;

use super::Engine;
use super::stored_record::list_records;

/// By group id, the index after the last entry.
type EndIndexes = BTreeMap<u64, u64>;

#[derive(Default)]
pub(super) struct AppendHistory {
    /// By file number, the last sample that was taken while the file was active.
    samples: BTreeMap<u64, EndIndexes>,
    /// The newest sample of a deleted file. Live entries before it are in the rewrite queue.
    rewritten_end_indexes: EndIndexes,
}

impl AppendHistory {
    pub fn record_sample<F: FileSystem>(&mut self, engine: &Engine<F>) {
        let end_indexes = list_records(engine)
            .map(|record| (record.identity.group_id, record.index_range.end))
            .collect();
        let (oldest_file, active_file) = engine.file_span(LogQueue::Append);
        self.samples.insert(active_file, end_indexes);
        let deleted_samples = self.samples.extract_if(..oldest_file, |_, _| true);
        if let Some((_, end_indexes)) = deleted_samples.last() {
            self.rewritten_end_indexes = end_indexes;
        }
    }

    /// Entries count with their group's mean size. Returns `None` until the files that existed at
    /// startup are deleted.
    pub fn estimate_live_bytes<F: FileSystem>(&self, engine: &Engine<F>) -> Option<u64> {
        let end_indexes = &self.rewritten_end_indexes;
        let byte_counts = list_records(engine).filter_map(|record| {
            let range = record.index_range;
            let first_index = end_indexes.get(&record.identity.group_id).unwrap_or(&0);
            let mean_bytes = record.byte_count.checked_div(range.end - range.start)?;
            Some(mean_bytes * range.end.saturating_sub(range.start.max(*first_index)))
        });
        (!end_indexes.is_empty()).then(|| byte_counts.sum())
    }
}

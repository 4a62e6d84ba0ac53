//! The nodes from which searches start. Scanning them replaces the upper layers of HNSW.

use std::sync::OnceLock;

use crate::chunk_pool::CacheLine;
use crate::record::Record;
use crate::record_batch::{BATCH_LENGTH, RecordBatch};
use crate::slots::Slots;

#[derive(Default)]
pub(crate) struct EntryPoints {
    slots: Vec<u32>,
    /// A contiguous copy of their records, so that a scan does not touch a page for each.
    records: OnceLock<Vec<CacheLine>>,
}

impl EntryPoints {
    pub fn new(slots: Vec<u32>) -> Self {
        Self {
            slots,
            records: OnceLock::new(),
        }
    }

    pub fn get_slots(&self) -> &[u32] {
        &self.slots
    }

    /// Passes the slots and their records to `consume`, at most `BATCH_LENGTH` at a time.
    #[inline(always)]
    pub fn visit_batches(&self, source: &Slots, mut consume: impl FnMut(&RecordBatch)) {
        // Unlike `get_or_init` alone, this does not wait while a low-priority thread copies.
        let lines = self.records.get().unwrap_or_else(|| {
            let lines = self.copy_records(source);
            self.records.get_or_init(|| lines)
        });
        let word_count = source.get_code_length() / size_of::<u32>();
        let mut records = bytemuck::must_cast_slice(lines).chunks_exact(word_count);
        let mut batch = RecordBatch::default();
        for slots in self.slots.chunks(BATCH_LENGTH) {
            batch.slots[..slots.len()].copy_from_slice(slots);
            batch.count = slots.len();
            batch.set_records(source.get_code_length(), |_| {
                Record(records.next().unwrap_or_default())
            });
            consume(&batch);
        }
    }

    fn copy_records(&self, source: &Slots) -> Vec<CacheLine> {
        let records = Vec::from_iter(self.slots.iter().map(|&slot| source.get_record(slot).0));
        bytemuck::pod_collect_to_vec(&records.concat())
    }
}

//! The nodes from which searches start. Scanning them replaces the upper layers of HNSW.

use std::sync::OnceLock;

use crate::quantizer::Record;
use crate::slots::Slots;

#[derive(Default)]
pub(crate) struct EntryPoints {
    slots: Vec<u32>,
    /// A contiguous copy of their records, so that a scan does not touch a page for each.
    records: OnceLock<Vec<u32>>,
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

    pub fn iter_records(&self, source: &Slots) -> impl Iterator<Item = (u32, Record<'_>)> {
        let records = self.records.get_or_init(|| {
            Vec::from_iter(self.slots.iter().map(|&slot| source.get_record(slot).0)).concat()
        });
        let word_count = source.records.get_bytes_per_slot() / size_of::<u32>();
        self.slots
            .iter()
            .copied()
            .zip(records.chunks_exact(word_count).map(Record))
    }
}

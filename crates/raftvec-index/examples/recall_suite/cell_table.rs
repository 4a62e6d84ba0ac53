//! A cell index with the assignment of slots that its caller owns.

use anyhow::Result;
use raftvec_index::cells::{CellFiles, CellIndex, Frame, Placement};
use raftvec_index::{FileStore, IndexConfig};

use crate::rows::{Rows, Write};

/// The frame is fitted to this many of the first rows.
const FRAME_SAMPLE_SIZE: usize = 256;
/// The store appends an import in batches of this size.
const ROWS_PER_APPEND: usize = 64;

pub struct CellTable {
    pub index: CellIndex,
    /// By slot. A free slot keeps its last row.
    pub slot_rows: Vec<u64>,
    /// By row.
    row_slots: Vec<u32>,
    free_slots: Vec<u32>,
    history: CellFiles,
}

impl CellTable {
    pub fn new(config: IndexConfig, rows: &Rows, first_writes: &[Write]) -> Self {
        let writes = first_writes.iter().take(FRAME_SAMPLE_SIZE);
        let sample = Vec::from_iter(writes.map(|write| rows.get_vector(write.row)));
        Self {
            index: CellIndex::new(config, Frame::fit_sample(config.metric, &sample)),
            slot_rows: Vec::new(),
            row_slots: Vec::new(),
            free_slots: Vec::new(),
            history: CellFiles::default(),
        }
    }

    fn assign_slot(&mut self, row: u64) -> u32 {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slot_rows.push(row);
            self.slot_rows.len() as u32 - 1
        });
        self.slot_rows[slot as usize] = row;
        self.row_slots.push(slot);
        slot
    }

    /// Each replacement is a call of its own.
    pub fn apply_writes(&mut self, rows: &Rows, writes: &[Write]) {
        let runs = writes.chunk_by(|_, next| next.replaced_row.is_none());
        for batch in runs.flat_map(|run| run.chunks(ROWS_PER_APPEND)) {
            if let Some(row) = batch[0].replaced_row {
                let slot = self.row_slots[row as usize];
                self.index.remove_slots(&[slot]);
                self.free_slots.push(slot);
            }
            let assign = |write: &Write| (self.assign_slot(write.row), rows.get_vector(write.row));
            let batch = Vec::from_iter(batch.iter().map(assign));
            self.index.append_rows(&batch, Placement::Nearest);
        }
    }

    pub fn run_maintenance(&self, rows: &Rows) -> bool {
        (self.index).run_maintenance(rows, |slot| Some(self.slot_rows[slot as usize]))
    }

    /// Saves the index and replaces it with a loaded one. Returns the bytes of its files.
    pub fn restart(
        &mut self,
        config: IndexConfig,
        store: &impl FileStore<Error = std::convert::Infallible>,
    ) -> Result<u64> {
        let saved = (self.history).save(config, &[self.index.capture()], store, |_, _| false)?;
        let live_slots = [vec![u64::MAX; self.slot_rows.len().div_ceil(64)]];
        let mut loaded = CellFiles::load(config, &saved.root, store, &live_slots, false)?;
        (self.index, self.history) = (loaded.indexes.remove(0), loaded.history);
        Ok(saved.files.iter().map(|file| file.length).sum())
    }
}

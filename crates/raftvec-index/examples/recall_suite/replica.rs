//! Rows with one or both indexes and their files, all in memory.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::ValueEnum;
use parking_lot::Mutex;
use raftvec_index::{FileId, FileStore, GenerationIndex, IndexConfig, Metric, normalize_vector};
use raftvec_priority::get_thread_cpu_time;
use rand::prelude::*;

use crate::cell_table::CellTable;
use crate::data::Vector;
use crate::rows::{Rows, Write};

pub const TENANT: u32 = 0;
/// Maintenance gets one step on each thread after this many writes.
const WRITES_PER_STEP: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum IndexKind {
    /// `GenerationIndex`, which the product uses.
    Graph,
    /// `CellIndex`.
    Cells,
}

#[derive(Default)]
struct Files(Mutex<BTreeMap<FileId, Bytes>>);

impl FileStore for Files {
    type Error = Infallible;

    fn pin_file(&self, file: FileId) -> bool {
        self.0.lock().contains_key(&file)
    }

    fn read_file(&self, file: FileId) -> Result<Bytes, Infallible> {
        Ok(self.0.lock()[&file].clone())
    }

    fn write_file(&self, bytes: &[u8]) -> Result<FileId, Infallible> {
        let file = FileId {
            hash: xxhash_rust::xxh3::xxh3_128(bytes),
            length: bytes.len() as u64,
        };
        self.0.lock().insert(file, Bytes::copy_from_slice(bytes));
        Ok(file)
    }
}

pub struct Replica {
    pub config: IndexConfig,
    /// Empty unless `write_times` has its kind.
    pub index: GenerationIndex,
    /// Set from the first write on if `write_times` has its kind.
    pub cells: Option<CellTable>,
    pub rows: Rows,
    pub live_rows: Vec<u64>,
    /// The CPU time of the appends and the maintenance of each index.
    pub write_times: BTreeMap<IndexKind, Duration>,
    files: Files,
}

fn measure_cpu_time<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let start = get_thread_cpu_time();
    (operation(), get_thread_cpu_time() - start)
}

/// Runs steps on all threads while any does work and `should_continue` holds. Returns their CPU time.
fn run_steps(run_step: impl Fn() -> bool + Sync, should_continue: impl Fn() -> bool) -> Duration {
    let mut total = Duration::ZERO;
    loop {
        let results = rayon::broadcast(|_| measure_cpu_time(&run_step));
        total += results.iter().map(|(_, time)| time).sum();
        if !results.iter().any(|&(did_work, _)| did_work) || !should_continue() {
            return total;
        }
    }
}

impl Replica {
    pub fn new(config: IndexConfig, kinds: &[IndexKind]) -> Self {
        Self {
            config,
            index: GenerationIndex::new(config),
            cells: None,
            rows: Rows::new(config.dimension),
            live_rows: Vec::new(),
            write_times: kinds.iter().map(|&kind| (kind, Duration::ZERO)).collect(),
            files: Files::default(),
        }
    }

    pub fn prepare_vector(&self, mut vector: Vector) -> Vector {
        if self.config.metric == Metric::Cosine {
            normalize_vector(&mut vector);
        }
        vector
    }

    pub fn sample_stored_vector(&self, rng: &mut SmallRng) -> Vector {
        self.rows
            .get_vector(self.live_rows[rng.random_range(0..self.live_rows.len())])
            .to_vec()
    }

    /// Appends `vectors`, with as much maintenance as keeps the backlog short. If `replacement_rng`
    /// is set, each replaces a random row.
    pub fn write_vectors(
        &mut self,
        vectors: Vec<Vector>,
        mut replacement_rng: Option<&mut SmallRng>,
    ) {
        let mut vectors = vectors.into_iter();
        while vectors.len() > 0 {
            let writes = Vec::from_iter(vectors.by_ref().take(WRITES_PER_STEP).map(|vector| {
                let replaced_row = replacement_rng.as_mut().map(|rng| {
                    let index = rng.random_range(0..self.live_rows.len());
                    self.live_rows.swap_remove(index)
                });
                let write = self
                    .rows
                    .apply_write(&self.prepare_vector(vector), replaced_row);
                self.live_rows.push(write.row);
                write
            }));
            self.apply_writes(&writes);
            let max_backlog_count = self.live_rows.len() as u64 / 16;
            self.run_maintenance(|index| index.get_backlog_count() > max_backlog_count);
        }
    }

    fn apply_writes(&mut self, writes: &[Write]) {
        for (kind, total) in &mut self.write_times {
            let apply_to_index = || match kind {
                IndexKind::Graph => {
                    for &Write { row, replaced_row } in writes {
                        replaced_row.inspect(|&row| self.index.remove(TENANT, row));
                        self.index.append(TENANT, row, self.rows.get_vector(row));
                    }
                }
                IndexKind::Cells => (self.cells)
                    .get_or_insert_with(|| CellTable::new(self.config, &self.rows, writes))
                    .apply_writes(&self.rows, writes),
            };
            *total += measure_cpu_time(apply_to_index).1;
        }
    }

    /// Maintains the graph while `should_continue` holds, and finishes the maintenance of the cells.
    pub fn run_maintenance(&mut self, should_continue: impl Fn(&GenerationIndex) -> bool) {
        let (index, rows) = (&self.index, &self.rows);
        for (kind, total) in &mut self.write_times {
            *total += match (kind, &self.cells) {
                (IndexKind::Cells, Some(cells)) => {
                    run_steps(|| cells.run_maintenance(rows), || true)
                }
                _ => run_steps(|| index.run_maintenance(rows), || should_continue(index)),
            };
        }
    }

    pub fn get_memory_bytes(&self, kind: IndexKind) -> u64 {
        match (kind, &self.cells) {
            (IndexKind::Cells, Some(cells)) => {
                (cells.index.get_statistics().memory_bytes + size_of_val(&cells.slot_rows[..]))
                    as u64
            }
            _ => self.index.get_statistics().memory_bytes,
        }
    }

    /// Saves an index and replaces it with a loaded one. Returns the bytes of its files.
    pub fn restart(&mut self, kind: IndexKind) -> Result<u64> {
        if let (IndexKind::Cells, Some(cells)) = (kind, &mut self.cells) {
            return cells.restart(self.config, &self.files);
        }
        let saved = self.index.capture(0).save(&self.files)?;
        self.index = GenerationIndex::load(
            self.config,
            0,
            &saved.encode_root(),
            &self.files,
            &self.rows,
        )?;
        Ok(saved.list_files().iter().map(|file| file.length).sum())
    }
}

//! Rows with one or more indexes and their files, all in memory.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::ValueEnum;
use parking_lot::Mutex;
use raftvec_index::{
    FileId, FileStore, GenerationIndex, IndexConfig, Metric, Placement, normalize_vector,
};
use raftvec_priority::get_thread_cpu_time;
use rand::prelude::*;

use crate::data::Vector;
use crate::rows::{Rows, Write};

pub const TENANT: u32 = 0;
/// Maintenance gets one step on each thread after this many writes.
const WRITES_PER_STEP: usize = 512;
/// The store appends an import in batches of this size.
const ROWS_PER_APPEND: usize = 64;
const IMPORT_BACKLOG_SHARE: f64 = 1.0 / 16.0;
const MIN_FORCED_GRAPH_ROW_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum IndexKind {
    /// Cells, and a graph where the product would build one.
    Default,
    /// Cells alone, at any size.
    Cells,
    /// Cells and a graph, at any size.
    Both,
    /// The graph alone, as below cluster version 4.
    Graph,
}

impl IndexKind {
    fn configure_index(self, index: GenerationIndex) -> GenerationIndex {
        match self {
            Self::Default => {}
            Self::Cells => index.set_graph_threshold(usize::MAX),
            Self::Both => index.set_graph_threshold(MIN_FORCED_GRAPH_ROW_COUNT),
            Self::Graph => return index,
        }
        index.enable_cells();
        index
    }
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
    pub indexes: BTreeMap<IndexKind, GenerationIndex>,
    pub rows: Rows,
    pub live_rows: Vec<u64>,
    /// The CPU time of the appends and the maintenance of each index.
    pub write_times: BTreeMap<IndexKind, Duration>,
    /// Replacements wait while the backlog exceeds this share of the rows.
    backlog_share: f64,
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
    pub fn new(config: IndexConfig, kinds: &[IndexKind], backlog_share: f64) -> Self {
        Self {
            config,
            indexes: (kinds.iter())
                .map(|&kind| (kind, kind.configure_index(GenerationIndex::new(config))))
                .collect(),
            rows: Rows::new(config.dimension),
            live_rows: Vec::new(),
            write_times: kinds.iter().map(|&kind| (kind, Duration::ZERO)).collect(),
            backlog_share,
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
            // An import does not wait for a graph beside cells. Replacements do, so that the graph ages.
            let (share, graph_weight) = match replacement_rng {
                Some(_) => (self.backlog_share, 1),
                None => (IMPORT_BACKLOG_SHARE, 0),
            };
            let max_count = (share * self.live_rows.len() as f64) as u64;
            self.run_maintenance(|index| {
                index.get_backlog_count() + graph_weight * index.get_graph_backlog_count()
                    > max_count
            });
        }
    }

    /// Each replacement is a call of its own.
    fn apply_writes(&mut self, writes: &[Write]) {
        for (index, total) in self.indexes.values().zip(self.write_times.values_mut()) {
            let apply_to_index = || {
                let runs = writes.chunk_by(|_, next| next.replaced_row.is_none());
                for batch in runs.flat_map(|run| run.chunks(ROWS_PER_APPEND)) {
                    (batch[0].replaced_row).inspect(|&row| index.remove(TENANT, row));
                    let rows =
                        (batch.iter()).map(|write| (write.row, self.rows.get_vector(write.row)));
                    index.append_rows(TENANT, &Vec::from_iter(rows), Placement::Nearest);
                }
            };
            *total += measure_cpu_time(apply_to_index).1;
        }
    }

    /// Maintains each index while `should_continue` holds.
    pub fn run_maintenance(&mut self, should_continue: impl Fn(&GenerationIndex) -> bool) {
        for (index, total) in self.indexes.values().zip(self.write_times.values_mut()) {
            *total += run_steps(
                || index.run_maintenance(&self.rows),
                || should_continue(index),
            );
        }
    }

    /// Saves an index and replaces it with a loaded one. Returns the bytes of its files.
    pub fn restart(&mut self, kind: IndexKind) -> Result<u64> {
        let saved = self.indexes[&kind].capture(0).save(&self.files)?;
        let root = saved.encode_root();
        let index = GenerationIndex::load(self.config, 0, &root, &self.files, &self.rows)?;
        self.indexes.insert(kind, kind.configure_index(index));
        Ok(saved.list_files().iter().map(|file| file.length).sum())
    }
}

//! An index with its rows and files, all in memory.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_index::{
    FileId, FileStore, GenerationIndex, IndexConfig, Metric, RowSource, VectorReadError,
    normalize_vector,
};
use raftvec_priority::get_thread_cpu_time;
use rand::prelude::*;

use crate::data::Vector;

pub const TENANT: u32 = 0;
/// Maintenance gets one step on each thread after this many writes.
const WRITES_PER_STEP: usize = 512;

#[derive(Default)]
pub struct Rows {
    dimension: usize,
    components: Vec<f32>,
    liveness: Vec<bool>,
    pub read_count: AtomicU64,
}

impl Rows {
    pub fn get_vector(&self, row: u64) -> &[f32] {
        &self.components[row as usize * self.dimension..][..self.dimension]
    }
}

impl RowSource for Rows {
    fn is_live(&self, row: u64) -> bool {
        self.liveness.get(row as usize) == Some(&true)
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        self.read_count
            .fetch_add(rows.len() as u64, Ordering::Relaxed);
        for &row in rows.iter().filter(|&&row| self.is_live(row)) {
            visit(row, self.get_vector(row));
        }
        Ok(())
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
    pub index: GenerationIndex,
    pub rows: Rows,
    pub live_rows: Vec<u64>,
    /// The CPU time of appends and maintenance.
    pub write_time: Duration,
    files: Files,
}

impl Replica {
    pub fn new(config: IndexConfig) -> Self {
        Self {
            config,
            index: GenerationIndex::new(config),
            rows: Rows {
                dimension: config.dimension,
                ..Rows::default()
            },
            live_rows: Vec::new(),
            write_time: Duration::ZERO,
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
        for (index, vector) in vectors.into_iter().enumerate() {
            let (row, vector) = (self.rows.liveness.len() as u64, self.prepare_vector(vector));
            let start = get_thread_cpu_time();
            if let Some(rng) = &mut replacement_rng {
                let old_row = self
                    .live_rows
                    .swap_remove(rng.random_range(0..self.live_rows.len()));
                self.rows.liveness[old_row as usize] = false;
                self.index.remove(TENANT, old_row);
            }
            self.index.append(TENANT, row, &vector);
            self.write_time += get_thread_cpu_time() - start;
            self.rows.components.extend(vector);
            self.rows.liveness.push(true);
            self.live_rows.push(row);
            if index % WRITES_PER_STEP == 0 {
                let max_backlog_count = self.live_rows.len() as u64 / 16;
                self.run_maintenance(|index| index.get_backlog_count() > max_backlog_count);
            }
        }
    }

    /// Runs steps on all threads while there is work and `should_continue` holds.
    pub fn run_maintenance(&mut self, should_continue: impl Fn(&GenerationIndex) -> bool + Sync) {
        loop {
            let results = rayon::broadcast(|_| {
                let start = get_thread_cpu_time();
                (
                    self.index.run_maintenance(&self.rows),
                    get_thread_cpu_time() - start,
                )
            });
            self.write_time += results.iter().map(|(_, time)| time).sum();
            if !results.iter().any(|&(did_work, _)| did_work) || !should_continue(&self.index) {
                return;
            }
        }
    }

    /// Saves the index and replaces it with a loaded one. Returns the bytes of its files.
    pub fn restart(&mut self) -> Result<u64> {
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

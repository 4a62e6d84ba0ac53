//! Measures one thread's throughput against recall at k = 10, for cosine similarity.
//!
//! `cargo run --release -p raftvec-index --example recall_curve -- DIRECTORY [EFFORT_FACTOR...]`
//!
//! `DIRECTORY` holds unit-length float32 `vectors.npy` and `queries.npy`, and the uint32 tenant of
//! each in `tenants.npy` and `query_tenants.npy`. The first run adds the index and the exact
//! neighbors, which later runs reuse. The output is CSV. A factor of 1 is the server's setting.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use raftvec_index::*;
use rand::prelude::*;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const K: usize = 10;
/// Recall is measured on at most this many queries, which calibration has not seen.
const MAX_CHECKED_COUNT: usize = 5000;
/// The number of exact searches that share one pass over the vectors.
const EXACT_BATCH_LENGTH: usize = 64;

fn read_array<T: npyz::Deserialize>(directory: &Path, name: &str) -> Result<Vec<T>> {
    let path = directory.join(name);
    let file = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
    Ok(npyz::NpyFile::new(BufReader::new(file))?.into_vec()?)
}

struct Vectors {
    components: Vec<f32>,
    tenants: Vec<u32>,
    dimension: usize,
}

impl Vectors {
    fn read_files(directory: &Path, vectors_name: &str, tenants_name: &str) -> Result<Self> {
        let components = read_array(directory, vectors_name)?;
        let tenants = read_array(directory, tenants_name)?;
        let dimension = components.len().checked_div(tenants.len());
        Ok(Self {
            dimension: dimension.with_context(|| format!("{tenants_name} is empty"))?,
            components,
            tenants,
        })
    }

    fn iter_vectors(&self) -> impl Iterator<Item = (u32, &[f32])> {
        let vectors = self.components.chunks_exact(self.dimension);
        self.tenants.iter().copied().zip(vectors)
    }
}

impl RowSource for Vectors {
    fn is_live(&self, row: u64) -> bool {
        row < self.tenants.len() as u64
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        for &row in rows.iter().filter(|&&row| self.is_live(row)) {
            let start = row as usize * self.dimension;
            visit(row, &self.components[start..start + self.dimension]);
        }
        Ok(())
    }
}

struct DirectoryStore(PathBuf);

impl DirectoryStore {
    fn get_path(&self, file: FileId) -> PathBuf {
        self.0.join(format!("{:032x}", file.hash))
    }
}

impl FileStore for DirectoryStore {
    type Error = std::io::Error;

    fn pin_file(&self, file: FileId) -> bool {
        self.get_path(file).exists()
    }

    fn read_file(&self, file: FileId) -> std::io::Result<bytes::Bytes> {
        Ok(std::fs::read(self.get_path(file))?.into())
    }

    fn write_file(&self, bytes: &[u8]) -> std::io::Result<FileId> {
        let file = FileId {
            hash: xxhash_rust::xxh3::xxh3_128(bytes),
            length: bytes.len() as u64,
        };
        std::fs::write(self.get_path(file), bytes).map(|()| file)
    }
}

fn finish_maintenance(name: &str, index: &GenerationIndex, rows: &Vectors) {
    let start = Instant::now();
    rayon::broadcast(|_| while index.run_maintenance(rows) || index.get_unlinked_count() > 0 {});
    eprintln!("{name}: {:.2?}", start.elapsed());
}

fn open_index(directory: &Path, rows: &Vectors) -> Result<GenerationIndex> {
    let config = IndexConfig {
        dimension: rows.dimension,
        metric: Metric::Cosine,
    };
    let store = DirectoryStore(directory.join("index"));
    let root_path = store.0.join("root");
    if let Ok(root) = std::fs::read(&root_path) {
        let index = GenerationIndex::load(config, 0, &root, &store, rows)?;
        finish_maintenance("load", &index, rows);
        return Ok(index);
    }
    let index = GenerationIndex::new(config);
    for (row, (tenant, vector)) in (0..).zip(rows.iter_vectors()) {
        index.append(tenant, row, vector);
    }
    finish_maintenance("build", &index, rows);
    std::fs::create_dir_all(&store.0)?;
    std::fs::write(root_path, index.capture(0).save(&store)?.encode_root())?;
    Ok(index)
}

/// Returns the `K`-th highest exact score of each of `queries`.
fn compute_min_scores(rows: &Vectors, queries: &[(u32, &[f32])]) -> Vec<f32> {
    let mut highest = vec![[f32::MIN; K]; queries.len()];
    for (tenant, vector) in rows.iter_vectors() {
        let pairs = highest.iter_mut().zip(queries);
        for (scores, (_, query)) in pairs.filter(|(_, query)| query.0 == tenant) {
            let score = Metric::Cosine.compute_score(query, vector);
            if score > scores[0] {
                scores[0] = score;
                scores.sort_unstable_by(f32::total_cmp);
            }
        }
    }
    highest.iter().map(|scores| scores[0]).collect()
}

fn load_min_scores(
    directory: &Path,
    rows: &Vectors,
    queries: &[(u32, &[f32])],
) -> Result<Vec<f32>> {
    let path = directory.join("min_scores.f32");
    if !path.exists() {
        let batches = queries.par_chunks(EXACT_BATCH_LENGTH);
        let scores: Vec<f32> = batches
            .flat_map(|batch| compute_min_scores(rows, batch))
            .collect();
        std::fs::write(&path, bytemuck::cast_slice(&scores))?;
    }
    Ok(bytemuck::pod_collect_to_vec(&std::fs::read(path)?))
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().context("DIRECTORY is missing")?);
    let mut factors: Vec<f32> = arguments
        .map(|text| text.parse())
        .collect::<Result<_, _>>()?;
    if factors.is_empty() {
        factors.push(1.0);
    }
    let rows = Vectors::read_files(&directory, "vectors.npy", "tenants.npy")?;
    let queries = Vectors::read_files(&directory, "queries.npy", "query_tenants.npy")?;
    let checked = queries
        .iter_vectors()
        .step_by(queries.tenants.len().div_ceil(2 * MAX_CHECKED_COUNT) * 2);
    let checked = Vec::from_iter(checked);
    let min_scores = load_min_scores(&directory, &rows, &checked)?;
    let mut timed = Vec::from_iter(queries.iter_vectors().skip(1).step_by(2));
    timed.shuffle(&mut SmallRng::seed_from_u64(1));

    let index = open_index(&directory, &rows)?;
    let search_all = |queries: &[(u32, &[f32])]| -> Vec<_> {
        let search = |&(tenant, query)| {
            index
                .search(tenant, query, K, &rows, None)
                .expect("rows are in memory")
        };
        queries.iter().map(search).collect()
    };
    search_all(&timed);
    finish_maintenance("calibration on queries", &index, &rows);
    eprintln!("{:?}", index.get_statistics());

    println!("effort_factor,recall,queries_per_s");
    for factor in factors {
        index.set_effort_factor(factor);
        let count_found = |(neighbors, &min_score): (&Vec<Neighbor>, &f32)| {
            neighbors.partition_point(|neighbor| neighbor.score >= min_score)
        };
        let found_count: usize = search_all(&checked)
            .iter()
            .zip(&min_scores)
            .map(count_found)
            .sum();
        let recall = found_count as f64 / (K * checked.len()) as f64;
        let start = Instant::now();
        let rate = search_all(&timed).len() as f64 / start.elapsed().as_secs_f64();
        println!("{factor},{recall:.4},{rate:.0}");
    }
    Ok(())
}

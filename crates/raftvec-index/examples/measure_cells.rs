//! Measures the CPU time of searches of cells when each query goes to another tenant, as on a node with
//! thousands of tenants. The recall suite queries one tenant, whose cells stay in the caches.

#[expect(dead_code, reason = "the recall suite uses the rest")]
#[path = "recall_suite/data.rs"]
mod data;

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use memmap2::{Advice, MmapMut};
use parking_lot::RwLock;
use raftvec_index::*;
use raftvec_priority::get_thread_cpu_time;
use rand::prelude::*;
use rayon::prelude::*;

use crate::data::{Distribution, Vector};

/// As in the server. The placement of the cells decides how many pages a search touches.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ROWS_PER_APPEND: usize = 64;
const WARMUP_QUERY_COUNT: usize = 4000;
const ROWS_PER_REPORT: usize = 500_000;
const LOAD_COUNT: usize = 3;
const FLOATS_PER_LINE: usize = 16;

#[derive(Parser)]
struct Arguments {
    /// A kind of synthetic data of the recall suite.
    #[arg(long, default_value = "shard")]
    data: String,
    /// The rows of each tenant.
    #[arg(long, value_delimiter = ',', default_value = "500,5000,20000,90000")]
    row_counts: Vec<usize>,
    /// The rows of all tenants together.
    #[arg(long, default_value_t = 270_000)]
    total_row_count: usize,
    /// The queries go to this many copies of the index, whose sketches together exceed the caches.
    #[arg(long, default_value_t = 24)]
    copy_count: usize,
    /// The shares of the rows that a filter with a payload index selects. 1 stands for no filter.
    #[arg(long, value_delimiter = ',', default_value = "1,0.5,0.1,0.02")]
    selectivities: Vec<f64>,
    #[arg(long, default_value_t = 10)]
    k: usize,
    /// Replaces `k` for the queries with a filter.
    #[arg(long, default_value_t = 40)]
    filtered_k: usize,
    /// A tenant with this many rows gets a graph.
    #[arg(long, default_value_t = usize::MAX)]
    graph_threshold: usize,
    /// Also measures a load from memory and a purge.
    #[arg(long)]
    measures_load: bool,
    #[arg(long, default_value_t = 4000)]
    query_count: usize,
}

/// The vectors of all tenants. Like the row store, it prefetches those that a search reads.
#[derive(Clone, Copy)]
struct Rows<'a> {
    dimension: usize,
    components: &'a [f32],
}

impl<'a> Rows<'a> {
    fn get_vector(self, row: u64) -> &'a [f32] {
        &self.components[row as usize * self.dimension..][..self.dimension]
    }
}

impl RowSource for Rows<'_> {
    fn is_live(&self, _row: u64) -> bool {
        true
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        let lines =
            (rows.iter()).flat_map(|&row| self.get_vector(row).iter().step_by(FLOATS_PER_LINE));
        std::hint::black_box(lines.fold(0, |bits, value| bits ^ value.to_bits()));
        rows.iter()
            .for_each(|&row| visit(row, self.get_vector(row)));
        Ok(())
    }
}

/// Its files are aligned, like mapped ones.
#[derive(Default)]
struct MemoryStore(RwLock<BTreeMap<FileId, Bytes>>);

impl FileStore for MemoryStore {
    type Error = std::io::Error;

    fn pin_file(&self, file: FileId) -> bool {
        self.0.read().contains_key(&file)
    }

    fn read_file(&self, file: FileId) -> std::io::Result<Bytes> {
        Ok(self.0.read()[&file].clone())
    }

    fn write_file(&self, bytes: &[u8]) -> std::io::Result<FileId> {
        let file = FileId {
            hash: xxhash_rust::xxh3::xxh3_128(bytes),
            length: bytes.len() as u64,
        };
        let mut copy = MmapMut::map_anon(bytes.len())?;
        copy.copy_from_slice(bytes);
        self.0.write().insert(file, Bytes::from_owner(copy));
        Ok(file)
    }
}

fn sample_vector(data: &Distribution, seed: u64) -> Vector {
    let mut vector = data.sample_vector(&mut SmallRng::seed_from_u64(seed));
    if data.config.metric == Metric::Cosine {
        normalize_vector(&mut vector);
    }
    vector
}

/// A filter whose payload index selects the same random slots of every tenant.
struct Filter {
    bitmaps: Vec<BlockBitmap>,
    count: usize,
}

impl Filter {
    fn new(row_count: usize, selectivity: f64, rng: &mut SmallRng) -> Self {
        let mut bitmaps = vec![BlockBitmap::EMPTY; row_count.div_ceil(SLOTS_PER_BLOCK as usize)];
        let slots = Vec::from_iter((0..row_count as u32).filter(|_| rng.random_bool(selectivity)));
        for slot in &slots {
            let offset = (slot % SLOTS_PER_BLOCK) as u16;
            bitmaps[(slot / SLOTS_PER_BLOCK) as usize]
                .combine_offsets(&[offset], |word, bit| word | bit);
        }
        Self {
            bitmaps,
            count: slots.len(),
        }
    }
}

impl SearchFilter for Filter {
    fn matches_row(&self, _row: u64) -> bool {
        unreachable!("the payload index covers every slot")
    }

    fn bind_table(&self, _blocks: Vec<SlotBlock>) -> Option<Box<dyn SlotFilter + '_>> {
        Some(Box::new(self))
    }
}

impl SlotFilter for &Filter {
    fn test_slot(&self, slot: u32) -> Option<bool> {
        let words = &self.bitmaps[(slot / SLOTS_PER_BLOCK) as usize].0;
        Some(words[(slot % SLOTS_PER_BLOCK / u64::BITS) as usize] >> (slot % u64::BITS) & 1 == 1)
    }

    fn estimate_candidate_count(&self) -> f32 {
        self.count as f32
    }

    fn select_indexed_slots(&self, block_index: usize, bitmap: &mut BlockBitmap) {
        *bitmap = self.bitmaps[block_index];
    }

    fn list_unindexed_slots(&self) -> Vec<u32> {
        Vec::new()
    }
}

fn build_index(
    config: IndexConfig,
    rows: Rows,
    rows_per_tenant: usize,
    graph_threshold: usize,
) -> GenerationIndex {
    let index = GenerationIndex::new(config);
    index.enable_cells();
    index.set_graph_threshold(graph_threshold);
    let pairs = Vec::from_iter((0..).zip(rows.components.chunks(rows.dimension)));
    (pairs.par_chunks(rows_per_tenant).enumerate()).for_each(|(tenant, pairs)| {
        for (part, pairs) in pairs.chunks(ROWS_PER_REPORT).enumerate() {
            let start = get_thread_cpu_time();
            for batch in pairs.chunks(ROWS_PER_APPEND) {
                index.append_rows(tenant as u32, batch, Placement::Nearest);
                while index.run_maintenance(&rows) {}
            }
            if pairs.len() == rows.components.len() / rows.dimension
                || pairs.len() == ROWS_PER_REPORT
            {
                let time = (get_thread_cpu_time() - start) / pairs.len() as u32;
                println!(
                    "# first_row={} import_cpu_per_row={time:.1?}",
                    part * ROWS_PER_REPORT
                );
            }
        }
    });
    index
}

fn measure_tenants(arguments: &Arguments, row_count: usize) -> Result<()> {
    let data = Distribution::create_synthetic(&arguments.data, row_count, 1)?;
    let (config, tenant_count) = (data.config, arguments.total_row_count.div_ceil(row_count));
    let dimension = config.dimension;
    let mut memory = MmapMut::map_anon(tenant_count * row_count * dimension * size_of::<f32>())?;
    memory.advise(Advice::HugePage)?;
    let components: &mut [f32] = bytemuck::cast_slice_mut(&mut memory);
    (components.par_chunks_mut(dimension).enumerate())
        .for_each(|(row, vector)| vector.copy_from_slice(&sample_vector(&data, row as u64)));
    let rows = Rows {
        dimension,
        components,
    };
    let store = MemoryStore::default();
    let index = build_index(config, rows, row_count, arguments.graph_threshold);
    let root = index.capture(0).save(&store)?.encode_root();
    drop(index);
    let load_copy = |_| {
        let index = GenerationIndex::load(config, 0, &root, &store, &rows)?;
        index.enable_cells();
        index.set_graph_threshold(arguments.graph_threshold);
        while index.run_maintenance(&rows) {}
        Ok(index)
    };
    let copies: Vec<_> = (0..arguments.copy_count)
        .map(load_copy)
        .collect::<Result<_>>()?;
    let queries = Vec::from_iter(
        (0..arguments.query_count).map(|index| sample_vector(&data, !(index as u64))),
    );
    let rng = &mut SmallRng::seed_from_u64(1);
    // The tables that these queries make busy pack their sketches.
    for query in queries.iter().cycle().take(WARMUP_QUERY_COUNT) {
        let index = &copies[rng.random_range(0..copies.len())];
        index.search(
            rng.random_range(0..tenant_count as u32),
            query,
            arguments.k,
            &rows,
            None,
        )?;
        while index.run_maintenance(&rows) {}
    }
    for &selectivity in &arguments.selectivities {
        let filter = Filter::new(row_count, selectivity, rng);
        let filter = (selectivity < 1.0).then_some(&filter as RowFilter);
        let k = filter.map_or(arguments.k, |_| arguments.filtered_k);
        let start = get_thread_cpu_time();
        for query in &queries {
            let tenant = rng.random_range(0..tenant_count as u32);
            copies[rng.random_range(0..copies.len())].search(tenant, query, k, &rows, filter)?;
        }
        let seconds = (get_thread_cpu_time() - start).as_secs_f64();
        println!(
            "{row_count}\t{selectivity}\t{:.1}",
            seconds * 1e6 / queries.len() as f64
        );
    }
    if arguments.measures_load {
        measure_load_and_purge(config, &root, &store, &rows)?;
    }
    Ok(())
}

fn measure_load_and_purge(
    config: IndexConfig,
    root: &[u8],
    store: &MemoryStore,
    rows: &Rows,
) -> Result<()> {
    for _ in 0..LOAD_COUNT {
        let start = Instant::now();
        let loaded = GenerationIndex::load(config, 0, root, store, rows)?;
        let (load_duration, start) = (start.elapsed(), get_thread_cpu_time());
        while loaded.run_maintenance(rows) {}
        let (copy_time, start) = (get_thread_cpu_time() - start, get_thread_cpu_time());
        while loaded.run_purge(1, rows) | loaded.run_maintenance(rows) {}
        let purge_time = get_thread_cpu_time() - start;
        println!(
            "# load={load_duration:.1?} first_maintenance_cpu={copy_time:.1?} purge_cpu={purge_time:.1?}"
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    println!("rows\tfilter\tcpu_us");
    (arguments.row_counts.iter()).try_for_each(|&row_count| measure_tenants(&arguments, row_count))
}

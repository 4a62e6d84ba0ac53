//! Finds each code width's fastest setting that has recall 0.95 at k = 10, on one graph.

mod codes;
mod graph;
mod matrix;

use std::arch::x86_64::*;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytemuck::must_cast;
use codes::{Codes, Query};
use graph::{Search, build_graph, find_rows};
use matrix::Matrix;
use rayon::prelude::*;

const K: usize = 10;
const QUERY_COUNT: u32 = 2000;
const TARGET_RECALL: f64 = 0.95;
const MAX_WIDTH: usize = 2000;
/// The rerank depths that are tried, in percent of the beam width.
const DEPTH_PERCENTS: [usize; 3] = [25, 50, 100];
/// Pairs of interleaved queries and nodes per step. The code widths are compared with the first.
const SCHEDULES: [(usize, usize); 5] = [(1, 3), (1, 1), (4, 1), (4, 2), (8, 1)];
const RUN_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    Bits8,
    Bits4,
    Bits1,
    /// Traverses on 4 bits, and selects the rows to rerank on 8.
    Bits4Then8,
}

#[derive(Clone, Copy, Debug)]
struct Setting {
    design: Design,
    /// One of `SCHEDULES`.
    schedule: (usize, usize),
    width: usize,
    /// The number of rows that the stage after the traversal compares.
    depth: usize,
}

struct Experiment {
    vectors: Matrix,
    queries: Matrix,
    graph: Matrix,
    codes: (Codes<8>, Codes<4>, Codes<1>),
    expected_rows: Vec<Vec<u32>>,
}

#[inline]
#[target_feature(enable = "avx512f")]
fn compute_product(a: &[f32], b: &[f32]) -> f32 {
    let mut sums = [_mm512_setzero_ps(); 2];
    for (&a, &b) in a.as_chunks::<32>().0.iter().zip(b.as_chunks::<32>().0) {
        let (a, b): ([__m512; 2], [__m512; 2]) = (must_cast(a), must_cast(b));
        sums = [
            _mm512_fmadd_ps(a[0], b[0], sums[0]),
            _mm512_fmadd_ps(a[1], b[1], sums[1]),
        ];
    }
    _mm512_reduce_add_ps(_mm512_add_ps(sums[0], sums[1]))
}

#[inline(always)]
fn select_best(rows: &[u32], count: usize, compute_score: impl Fn(u32) -> f32) -> Vec<u32> {
    let mut scored = Vec::from_iter(rows.iter().map(|&row| (compute_score(row), row)));
    scored.select_nth_unstable_by(count - 1, |a, b| b.0.total_cmp(&a.0));
    scored[..count].iter().map(|&(_, row)| row).collect()
}

#[target_feature(enable = "avx512f")]
fn search_exact(vectors: &Matrix, queries: &Matrix) -> Vec<Vec<u32>> {
    let mut results = vec![Vec::new(); QUERY_COUNT as usize];
    for block in Vec::from_iter(0..vectors.get_row_count() as u32).chunks(256) {
        results
            .par_iter_mut()
            .enumerate()
            .for_each(|(index, rows)| {
                let query = queries.get_vector(index as u32);
                rows.extend(block);
                *rows = select_best(rows, K, |row| {
                    compute_product(query, vectors.get_vector(row))
                });
            });
    }
    results
}

impl Experiment {
    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn search_batch(
        &self,
        searches: &mut [Search],
        setting: Setting,
        indexes: Range<u32>,
    ) -> Vec<Vec<u32>> {
        let vectors = indexes.map(|index| self.queries.get_vector(index));
        let queries = &Vec::from_iter(vectors.clone().map(Query::new));
        let (graph, width, step) = (&self.graph, setting.width, setting.schedule.1);
        let beams = match setting.design {
            Design::Bits8 => find_rows(graph, &self.codes.0, searches, queries, width, step),
            Design::Bits1 => find_rows(graph, &self.codes.2, searches, queries, width, step),
            _ => find_rows(graph, &self.codes.1, searches, queries, width, step),
        };
        let results = beams.into_iter().zip(queries).zip(vectors);
        results
            .map(|((rows, query), vector)| self.rerank_rows(setting, rows, query, vector))
            .collect()
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn rerank_rows(
        &self,
        setting: Setting,
        mut rows: Vec<u32>,
        query: &Query,
        vector: &[f32],
    ) -> Vec<u32> {
        rows.truncate(setting.depth);
        if setting.design == Design::Bits4Then8 {
            self.codes.0.0.prefetch_rows(&rows);
            rows = select_best(&rows, K + 2, |row| {
                self.codes.0.compute_score(query, row) as f32
            });
        }
        self.vectors.prefetch_rows(&rows);
        select_best(&rows, K, |row| {
            compute_product(vector, self.vectors.get_vector(row))
        })
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn measure_recall(&self, setting: Setting) -> f64 {
        let batch_length = setting.schedule.0;
        let mut searches = Vec::from_iter((0..batch_length).map(|_| Search::default()));
        let results = (0..QUERY_COUNT).step_by(batch_length).flat_map(|start| {
            self.search_batch(&mut searches, setting, start..start + batch_length as u32)
        });
        let mut found_count = 0;
        for (actual, expected) in results.zip(&self.expected_rows) {
            found_count += actual.iter().filter(|row| expected.contains(row)).count();
        }
        found_count as f64 / (K * self.expected_rows.len()) as f64
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn find_setting(
        &self,
        design: Design,
        schedule: (usize, usize),
        depth_percent: usize,
    ) -> Option<Setting> {
        let widths = std::iter::successors(Some(K + 2), |width| Some(width + 1 + width / 50));
        let settings =
            Vec::from_iter(
                widths
                    .take_while(|&width| width < MAX_WIDTH)
                    .map(|width| Setting {
                        design,
                        schedule,
                        width,
                        depth: (width * depth_percent / 100).max(K + 2),
                    }),
            );
        let index =
            settings.partition_point(|&setting| self.measure_recall(setting) < TARGET_RECALL);
        settings.get(index).copied()
    }
}

#[target_feature(enable = "avx512bw,avx512vnni")]
fn compare_designs(directory: &Path) -> Result<()> {
    let vectors = Matrix::read_rotated(&directory.join("vectors.npy"))?;
    let queries = Matrix::read_rotated(&directory.join("queries.npy"))?;
    let codes = (
        Codes::new(&vectors),
        Codes::new(&vectors),
        Codes::new(&vectors),
    );
    let experiment = Experiment {
        expected_rows: search_exact(&vectors, &queries),
        graph: build_graph(&vectors, &codes.0),
        vectors,
        queries,
        codes,
    };
    let designs = [
        Design::Bits8,
        Design::Bits4,
        Design::Bits1,
        Design::Bits4Then8,
    ];
    let mut variants = designs
        .map(|design| DEPTH_PERCENTS.map(|percent| (design, SCHEDULES[0], percent)))
        .concat();
    variants.extend(
        SCHEDULES[1..]
            .iter()
            .map(|&schedule| (Design::Bits4Then8, schedule, 100)),
    );
    let settings: Vec<Setting> = variants
        .into_par_iter()
        .filter_map(|(design, schedule, percent)| {
            experiment.find_setting(design, schedule, percent)
        })
        .collect();
    let mut durations = vec![Vec::new(); settings.len()];
    for _ in 0..RUN_COUNT {
        for (&setting, durations) in settings.iter().zip(&mut durations) {
            let start = Instant::now();
            ensure!(experiment.measure_recall(setting) >= TARGET_RECALL);
            durations.push(start.elapsed() / QUERY_COUNT);
        }
    }
    for (setting, durations) in settings.iter().zip(durations) {
        println!("{setting:?}: {durations:.0?} per query");
    }
    Ok(())
}

fn main() -> Result<()> {
    let directory = PathBuf::from(std::env::args().nth(1).context("DIRECTORY is missing")?);
    ensure!(
        is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vnni"),
        "the CPU lacks AVX-512 VNNI"
    );
    // SAFETY: the CPU has both features.
    unsafe { compare_designs(&directory) }
}

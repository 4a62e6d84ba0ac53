//! A static Vamana graph, built on the 8-bit codes and searched with any.

use parking_lot::Mutex;
use rayon::prelude::*;

use crate::codes::{Codes, Query};
use crate::matrix::Matrix;

const MAX_DEGREE: usize = 32;
const PRUNED_DEGREE: usize = 26;
const BUILD_WIDTH: usize = 96;
/// The first rows are the entry points.
const ENTRY_POINT_COUNT: u32 = 256;
const BUILD_STEP_NODE_COUNT: usize = 3;

#[derive(Clone, Copy)]
struct Node {
    score: i32,
    row: u32,
    is_expanded: bool,
}

/// The buffers of one thread's searches.
#[derive(Default)]
pub struct Search {
    visited_bits: Vec<u64>,
    visited_rows: Vec<u32>,
    beam: Vec<Node>,
    expanded: Vec<Node>,
    /// The nodes to expand next.
    selected: Vec<u32>,
    /// The rows to compare next.
    pending: Vec<u32>,
}

impl Search {
    /// Compares the pending rows, and selects at most `node_count` nodes.
    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn compare_pending<const BITS: usize>(
        &mut self,
        codes: &Codes<BITS>,
        query: &Query,
        width: usize,
        node_count: usize,
    ) {
        for row in self.pending.drain(..) {
            let score = codes.compute_score(query, row);
            if self
                .beam
                .get(width - 1)
                .is_none_or(|last| score > last.score)
            {
                let index = self.beam.partition_point(|node| node.score > score);
                self.beam.insert(
                    index,
                    Node {
                        score,
                        row,
                        is_expanded: false,
                    },
                );
                self.beam.truncate(width);
            }
        }
        self.selected.clear();
        for node in self
            .beam
            .iter_mut()
            .filter(|node| !node.is_expanded)
            .take(node_count)
        {
            node.is_expanded = true;
            self.selected.push(node.row);
            self.expanded.push(*node);
        }
    }

    fn start_search(&mut self, row_count: usize) {
        self.visited_bits.resize(row_count.div_ceil(64), 0);
        for row in self.visited_rows.drain(..) {
            self.visited_bits[row as usize / 64] = 0;
        }
        self.beam.clear();
        self.expanded.clear();
        self.pending.extend(0..ENTRY_POINT_COUNT);
        self.retain_unvisited();
    }

    fn retain_unvisited(&mut self) {
        let (rows, mut count) = (&mut self.pending, 0);
        for index in 0..rows.len() {
            let row = rows[index];
            let word = &mut self.visited_bits[row as usize / 64];
            rows[count] = row;
            count += usize::from(*word >> (row % 64) & 1 == 0);
            *word |= 1 << (row % 64);
        }
        rows.truncate(count);
        self.visited_rows.extend_from_slice(rows);
    }
}

/// Returns, for each query, the `width` rows with the highest estimated scores, highest first. The
/// queries advance together, each by `node_count` nodes per step.
#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn find_rows<const BITS: usize>(
    graph: &Matrix,
    codes: &Codes<BITS>,
    searches: &mut [Search],
    queries: &[Query],
    width: usize,
    node_count: usize,
) -> Vec<Vec<u32>> {
    for search in &mut *searches {
        search.start_search(graph.get_row_count());
    }
    while searches
        .iter()
        .any(|search| !search.pending.is_empty() || !search.selected.is_empty())
    {
        for (search, query) in searches.iter_mut().zip(queries) {
            search.compare_pending(codes, query, width, node_count);
            graph.prefetch_rows(&search.selected);
        }
        for search in &mut *searches {
            for &row in &search.selected {
                search
                    .pending
                    .extend_from_slice(bytemuck::cast_slice(graph.get_bytes(row)));
            }
            search.retain_unvisited();
        }
        searches
            .iter()
            .for_each(|search| codes.0.prefetch_rows(&search.pending));
    }
    Vec::from_iter(
        searches
            .iter()
            .map(|search| search.beam.iter().map(|node| node.row).collect()),
    )
}

/// Returns the edge lists, each padded with its own row.
#[target_feature(enable = "avx512bw,avx512vnni")]
pub fn build_graph(vectors: &Matrix, codes: &Codes<8>) -> Matrix {
    let rows = 0..vectors.get_row_count() as u32;
    let queries: Vec<_> = rows
        .clone()
        .into_par_iter()
        .map(|row| Query::new(vectors.get_vector(row)))
        .collect();
    let lists = Vec::from_iter(rows.clone().map(|_| Mutex::new(Vec::new())));
    rows.clone()
        .par_bridge()
        .for_each_init(Search::default, |search, row| {
            search.start_search(lists.len());
            while !search.pending.is_empty() || !search.selected.is_empty() {
                search.compare_pending(
                    codes,
                    &queries[row as usize],
                    BUILD_WIDTH,
                    BUILD_STEP_NODE_COUNT,
                );
                for &row in &search.selected {
                    search.pending.extend(&*lists[row as usize].lock());
                }
                search.retain_unvisited();
                codes.0.prefetch_rows(&search.pending);
            }
            let candidates = Vec::from_iter(search.expanded.iter().map(|node| node.row));
            let targets = prune_edges(codes, &queries, row, &candidates);
            lists[row as usize].lock().clone_from(&targets);
            for target in targets {
                let mut list = lists[target as usize].lock();
                list.push(row);
                if list.len() > MAX_DEGREE {
                    *list = prune_edges(codes, &queries, target, &list);
                }
            }
        });
    let mut graph = Matrix::new(rows.len(), MAX_DEGREE * size_of::<u32>());
    for ((row, list), bytes) in rows.zip(lists).zip(graph.bytes.chunks_mut(graph.row_bytes)) {
        let mut list = list.into_inner();
        list.resize(MAX_DEGREE, row);
        bytes.copy_from_slice(bytemuck::cast_slice(&list));
    }
    graph
}

#[target_feature(enable = "avx512bw,avx512vnni")]
fn prune_edges(codes: &Codes<8>, queries: &[Query], owner: u32, targets: &[u32]) -> Vec<u32> {
    codes.0.prefetch_rows(targets);
    let max_score = codes.compute_score(&queries[owner as usize], owner);
    let compute_distance =
        |a: u32, b| (max_score - codes.compute_score(&queries[a as usize], b)) as f32;
    let mut candidates = Vec::from_iter(
        targets
            .iter()
            .map(|&row| (compute_distance(owner, row), row)),
    );
    candidates.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    let mut edges = Vec::with_capacity(MAX_DEGREE + 1);
    for factor in [1.0, 1.2] {
        for &(distance, row) in &candidates {
            let is_diverse = |&edge: &u32| factor * compute_distance(edge, row) >= distance;
            if row != owner
                && edges.len() < PRUNED_DEGREE
                && !edges.contains(&row)
                && edges.iter().all(is_diverse)
            {
                edges.push(row);
            }
        }
    }
    edges
}

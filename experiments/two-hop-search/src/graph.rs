//! A minimal proximity graph over unit vectors.

use std::collections::HashSet;

use raftvec_synthetic::compute_score;
use rayon::prelude::*;

const MAX_DEGREE: usize = 32;
const PRUNED_DEGREE: usize = 24;
const BUILD_WIDTH: usize = 64;
const ENTRY_POINT_COUNT: usize = 256;
/// The rows of a batch are linked in parallel, and not to each other.
const ROWS_PER_BATCH_ROW: usize = 64;

/// A distance and a row.
pub type Node = (f32, usize);

pub struct Graph {
    pub vectors: Vec<Vec<f32>>,
    pub lists: Vec<Vec<usize>>,
}

impl Graph {
    pub fn build(vectors: Vec<Vec<f32>>) -> Self {
        let mut graph = Self {
            vectors,
            lists: Vec::new(),
        };
        while graph.lists.len() < graph.vectors.len() {
            let start = graph.lists.len();
            let rows = start
                ..graph
                    .vectors
                    .len()
                    .min(start + start / ROWS_PER_BATCH_ROW + 1);
            let find_edges = |row: usize| {
                graph.prune_edges(&graph.visit_nodes(&graph.vectors[row], BUILD_WIDTH))
            };
            let lists: Vec<_> = rows.clone().into_par_iter().map(find_edges).collect();
            for (row, list) in rows.zip(lists) {
                list.iter().for_each(|&source| graph.add_edge(source, row));
                graph.lists.push(list);
            }
        }
        graph
    }

    /// Returns the visited nodes, nearest first, once the nearest `width` are expanded.
    pub fn visit_nodes(&self, query: &[f32], width: usize) -> Vec<Node> {
        let mut visited: HashSet<_> = (0..ENTRY_POINT_COUNT.min(self.lists.len())).collect();
        let (mut nodes, mut expanded) = (self.rank_rows(query, visited.clone()), HashSet::new());
        while let Some(&(_, row)) = nodes
            .iter()
            .take(width)
            .find(|node| expanded.insert(node.1))
        {
            let rows = self.lists[row]
                .iter()
                .copied()
                .filter(|&row| visited.insert(row));
            for node in self.rank_rows(query, rows) {
                nodes.insert(nodes.partition_point(|other| *other < node), node);
            }
        }
        nodes
    }

    /// Sorts `rows` by their distance from `query`.
    pub fn rank_rows(&self, query: &[f32], rows: impl IntoIterator<Item = usize>) -> Vec<Node> {
        let mut nodes = Vec::from_iter(
            rows.into_iter()
                .map(|row| (self.compute_distance(query, row), row)),
        );
        nodes.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        nodes
    }

    fn compute_distance(&self, query: &[f32], row: usize) -> f32 {
        1.0 - compute_score(query, &self.vectors[row])
    }

    fn add_edge(&mut self, source: usize, target: usize) {
        self.lists[source].push(target);
        if self.lists[source].len() > MAX_DEGREE {
            let nodes = self.rank_rows(&self.vectors[source], self.lists[source].clone());
            self.lists[source] = self.prune_edges(&nodes);
        }
    }

    fn prune_edges(&self, nodes: &[Node]) -> Vec<usize> {
        let mut edges = Vec::new();
        for factor in [1.0, 1.2] {
            for &(distance, row) in nodes.iter().take(2 * BUILD_WIDTH) {
                let is_diverse = |&edge: &usize| {
                    edge != row
                        && factor * self.compute_distance(&self.vectors[edge], row) >= distance
                };
                if edges.len() < PRUNED_DEGREE && edges.iter().all(is_diverse) {
                    edges.push(row);
                }
            }
        }
        edges
    }
}

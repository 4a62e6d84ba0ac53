//! Prints the recall and the cost of filtered searches with and without a second hop.

mod graph;

use std::collections::HashSet;

use graph::{Graph, Node};
use raftvec_synthetic::{Corpus, Model, Passage};
use rayon::prelude::*;

const ROW_COUNT: usize = 100_000;
const QUERY_COUNT: usize = 200;
const K: usize = 40;
const ROWS_PER_MATCH: usize = 10;
/// A distance reads one cache line.
const LINES_PER_LIST: usize = 2;

/// Returns the nearest matches found, and the number of cache lines read.
fn search_matches(
    graph: &Graph,
    query: &[f32],
    width: usize,
    extra_list_count: usize,
) -> (Vec<Node>, usize) {
    let visited = Vec::from_iter(
        graph
            .visit_nodes(query, width)
            .into_iter()
            .map(|node| node.1),
    );
    let is_match = |row: &usize| row.is_multiple_of(ROWS_PER_MATCH);
    let mut matches: HashSet<_> = visited.iter().copied().filter(is_match).collect();
    let mut line_count = visited.len() - matches.len();
    for &row in visited.iter().take(width + extra_list_count) {
        matches.extend(graph.lists[row].iter().copied().filter(is_match));
        line_count += LINES_PER_LIST;
    }
    line_count += matches.len();
    let mut results = graph.rank_rows(query, matches);
    results.truncate(K);
    (results, line_count)
}

fn main() {
    let (corpus, model) = (Corpus::new(1, ROW_COUNT as u64, 1), Model::new(2, 128));
    let embed_passage = |id| {
        model.embed(&corpus.generate_passage(Passage {
            tenant: 0,
            id,
            revision: 0,
        }))
    };
    let graph = Graph::build(
        (0..ROW_COUNT as u64)
            .into_par_iter()
            .map(embed_passage)
            .collect(),
    );
    let cases = Vec::from_iter((0..QUERY_COUNT as u64).map(|index| {
        let query = model.embed(&corpus.generate_query(index).1);
        let expected =
            graph.rank_rows(&query, (0..ROW_COUNT).step_by(ROWS_PER_MATCH))[..K].to_vec();
        (query, expected)
    }));
    println!("width extra_lists recall lines");
    for (width, extra_list_count) in [
        (100, 0),
        (200, 0),
        (400, 0),
        (50, 200),
        (100, 400),
        (200, 800),
    ] {
        let (found_counts, line_counts): (Vec<_>, Vec<_>) = cases
            .par_iter()
            .map(|(query, expected)| {
                let (results, line_count) = search_matches(&graph, query, width, extra_list_count);
                (
                    expected
                        .iter()
                        .filter(|node| results.contains(node))
                        .count(),
                    line_count,
                )
            })
            .unzip();
        let recall = found_counts.iter().sum::<usize>() as f64 / (K * QUERY_COUNT) as f64;
        let line_count = line_counts.iter().sum::<usize>() / QUERY_COUNT;
        println!("{width:>5} {extra_list_count:>11} {recall:>6.3} {line_count:>5}");
    }
}

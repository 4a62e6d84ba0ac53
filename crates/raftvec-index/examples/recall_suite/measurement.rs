//! Compares searches with brute force.

use std::fmt;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use ndarray::{Array1, Array2, ArrayView1, Axis};
use raftvec_index::{
    Metric, Neighbor, ResultCount, ResultSelection, RowFilter, RowSource, SearchFilter,
    search_exact,
};
use raftvec_priority::get_thread_cpu_time;
use rayon::ThreadPool;
use rayon::prelude::*;

use crate::data::Vector;
use crate::filter::Filter;
use crate::queries::{Request, Selection};
use crate::replica::{IndexKind, Replica, TENANT};

const MAX_K: usize = 100;
/// This many of the nearest rows by f32 matrix products get exact scores.
const CANDIDATE_COUNT: usize = 2 * MAX_K;
const QUERIES_PER_TASK: usize = 125;
const ROWS_PER_PRODUCT: usize = 1024;

/// Returns the nearest `MAX_K` rows that match `filter`, for each of `queries`.
pub fn find_exact_neighbors(
    replica: &Replica,
    filter: &Filter,
    queries: &[Vector],
) -> Vec<Vec<Neighbor>> {
    let metric = replica.config.metric;
    let rows = Vec::from_iter(
        replica
            .live_rows
            .iter()
            .copied()
            .filter(|&row| filter.matches_row(row)),
    );
    // Subtracting one row keeps the products precise if all share an offset.
    let origin = ArrayView1::from(replica.rows.get_vector(replica.live_rows[0]));
    let create_matrix = |values: Vec<f32>| {
        let shape = (values.len() / origin.len(), origin.len());
        Array2::from_shape_vec(shape, values).expect("all vectors have one dimension")
    };
    let search_batch = |queries: &[Vector]| {
        let mut query_matrix = create_matrix(queries.concat());
        if metric == Metric::Euclidean {
            query_matrix -= &origin;
        }
        let mut nearest = vec![(f32::INFINITY, Vec::new()); queries.len()];
        for rows in rows.chunks(ROWS_PER_PRODUCT) {
            let vectors = Vec::from_iter(rows.iter().map(|&row| replica.rows.get_vector(row)));
            let matrix = create_matrix(vectors.concat()) - origin;
            let offsets = match metric {
                Metric::Euclidean => matrix.map_axis(Axis(1), |row| row.dot(&row) / 2.0),
                _ => Array1::zeros(rows.len()),
            };
            let keys = -query_matrix.dot(&matrix.t()) + offsets;
            for (keys, (limit, candidates)) in keys.rows().into_iter().zip(&mut nearest) {
                let pairs = keys.iter().copied().zip(rows.iter().copied());
                candidates.extend(pairs.filter(|(key, _)| key < limit));
                if candidates.len() > 2 * CANDIDATE_COUNT {
                    *limit = candidates
                        .select_nth_unstable_by(CANDIDATE_COUNT, |a, b| a.0.total_cmp(&b.0))
                        .1
                        .0;
                    candidates.truncate(CANDIDATE_COUNT);
                }
            }
        }
        Vec::from_iter(queries.iter().zip(nearest).map(|(query, (_, candidates))| {
            let vectors = candidates
                .iter()
                .map(|&(_, row)| (row, replica.rows.get_vector(row)));
            search_exact(metric, query, MAX_K, vectors)
        }))
    };
    queries
        .par_chunks(QUERIES_PER_TASK)
        .flat_map_iter(search_batch)
        .collect()
}

pub struct Measurement {
    pub recall: f64,
    standard_error: f64,
    /// The CPU time of each query, in ascending order.
    pub microseconds: Vec<f64>,
    /// The mean CPU time of the audits that followed them.
    pub audit_microseconds: f64,
    /// The share of the queries that did not use a graph.
    scan_share: f64,
    /// The mean number of original vectors that a query read.
    rerank_count: f64,
}

fn compute_mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}

impl Measurement {
    pub const HEADER: &str = "recall\terror\tcpu_us\tp99_us\tscanned\treranks";

    /// Fails if a result is short, or has a row that is dead or does not match. An equal part of
    /// `unmeasured_queries` precedes each query, and counts only in the shares of scans and reranks.
    pub fn run_queries(
        pool: &ThreadPool,
        (replica, index_kind): (&Replica, IndexKind),
        request: Request,
        filter: &Filter,
        (queries, unmeasured_queries): (&[Vector], &[Vector]),
        expected: &[Vec<Neighbor>],
    ) -> Result<Self> {
        let (k, effective_k) = request.get_shard_counts();
        let selection = ResultSelection {
            shard_count: request.shard_count,
            merged_k: request.k,
            ..ResultSelection::default()
        };
        let count = ResultCount {
            k,
            effective_k,
            selection,
        };
        let weights = request.list_rank_weights();
        let index = &replica.indexes[&index_kind];
        let run_query = |(query_index, (query, expected)): (usize, (&Vector, &Vec<Neighbor>))| {
            let row_filter = (request.selection != Selection::All).then_some(filter as RowFilter);
            let part_length = unmeasured_queries.len() / queries.len();
            for query in &unmeasured_queries[query_index * part_length..][..part_length] {
                index.search(TENANT, query, count, &replica.rows, row_filter)?;
                index.run_deferred_audits(TENANT, &replica.rows);
            }
            let start = get_thread_cpu_time();
            let actual = index.search(TENANT, query, count, &replica.rows, row_filter)?;
            let microseconds = (get_thread_cpu_time() - start).as_secs_f64() * 1e6;
            index.run_deferred_audits(TENANT, &replica.rows);
            let total_microseconds = (get_thread_cpu_time() - start).as_secs_f64() * 1e6;
            let is_valid =
                |hit: &Neighbor| replica.rows.is_live(hit.row) && filter.matches_row(hit.row);
            ensure!(
                actual.len() == k.min(expected.len()) && actual.iter().all(is_valid),
                "{request:?} returned {actual:?}"
            );
            // Rows with equal scores are interchangeable.
            let mut scores = actual.iter().map(|hit| hit.score).peekable();
            let is_at_least_as_near = |score: f32, expected: f32| match replica.config.metric {
                Metric::Euclidean => score <= expected,
                _ => score >= expected,
            };
            let missed = expected.iter().zip(&weights).filter(|(hit, _)| {
                scores
                    .next_if(|&score| is_at_least_as_near(score, hit.score))
                    .is_none()
            });
            let missed_weight: f64 = missed.map(|(_, weight)| weight).sum();
            Ok((
                1.0 - missed_weight / weights.iter().sum::<f64>(),
                (microseconds, total_microseconds - microseconds),
            ))
        };
        // Brute force has evicted what all queries share.
        let warm_up = queries
            .par_iter()
            .zip(expected)
            .enumerate()
            .skip(queries.len() * 9 / 10);
        pool.install(|| warm_up.map(run_query).collect::<Result<Vec<_>>>())?;
        let scan_count = index.get_statistics().scan_count;
        replica.rows.read_count.store(0, Ordering::Relaxed);
        let pairs = queries.par_iter().zip(expected).enumerate();
        let results: Vec<_> = pool.install(|| pairs.map(run_query).collect::<Result<_>>())?;
        let (recalls, (mut microseconds, audit_times)): (Vec<f64>, (Vec<f64>, Vec<f64>)) =
            results.into_iter().unzip();
        microseconds.sort_unstable_by(f64::total_cmp);
        let (recall, query_count) = (compute_mean(recalls.iter().copied()), queries.len() as f64);
        let variance = compute_mean(recalls.iter().map(|value| (value - recall).powi(2)));
        let scan_count = (index.get_statistics().scan_count - scan_count) as f64;
        let search_count = query_count + unmeasured_queries.len() as f64;
        Ok(Self {
            recall,
            standard_error: (variance / query_count).sqrt(),
            microseconds,
            audit_microseconds: compute_mean(audit_times.into_iter()),
            scan_share: scan_count / search_count,
            rerank_count: replica.rows.read_count.load(Ordering::Relaxed) as f64 / search_count,
        })
    }

    pub fn get_mean_microseconds(&self) -> f64 {
        compute_mean(self.microseconds.iter().copied()) + self.audit_microseconds
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{:.4}\t{:.4}\t{:.0}\t{:.0}\t{:.2}\t{:.1}",
            self.recall,
            self.standard_error,
            self.get_mean_microseconds(),
            self.microseconds[self.microseconds.len() * 99 / 100],
            self.scan_share,
            self.rerank_count
        )
    }
}

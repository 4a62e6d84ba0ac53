//! An index beside a map of its rows, which is searched by brute force.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use raftvec_sparse::{
    IndexConfig, RowSelector, ScoredRow, SparseIndex, SparseVector, TermStatistics,
};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

pub const TENANT_COUNT: u32 = 4;

/// Accepts the multiples of its field, and prefers higher row numbers.
pub struct Multiples(pub u64);

impl RowSelector for Multiples {
    fn accepts_row(&self, row: u64) -> bool {
        row.is_multiple_of(self.0)
    }

    fn compare_tied_rows(&self, left: u64, right: u64) -> Ordering {
        right.cmp(&left)
    }
}

/// Generates skewed terms. `style` selects positive values, ties, signed values and zeros, or
/// magnitudes so different that the order of a sum changes its result.
pub fn generate_vector(rng: &mut StdRng, style: u64) -> SparseVector {
    let entries: BTreeMap<u32, f32> = (0..rng.random_range(0..12))
        .map(|_| {
            let term = (rng.random::<f64>().powi(4) * 300.0) as u32;
            let value = match style % 4 {
                0 => rng.random_range(0.1..2.0),
                1 => rng.random_range(1..3) as f32,
                2 => rng.random_range(-3..=3) as f32 / 3.0,
                _ => [1e12, -1e12, 1.0, 0.3, 1e-30][rng.random_range(0..5)],
            };
            (term.wrapping_mul(0x9e37_79b1), value)
        })
        .collect();
    let (indices, values) = entries.into_iter().unzip();
    SparseVector::new(indices, values).unwrap()
}

/// Performs every due rewrite.
pub fn finish_rewrites(index: &mut SparseIndex) {
    while let Some(rewrite) = index.plan_rewrite() {
        index.install_rewrite(&rewrite.execute(), Arc::new(()));
    }
}

#[derive(Clone)]
pub struct Model {
    pub index: SparseIndex,
    /// By tenant id and row, without empty vectors.
    pub rows: BTreeMap<(u32, u64), SparseVector>,
    pub style: u64,
    next_row: u64,
}

impl Model {
    pub fn new(config: IndexConfig, style: u64) -> Self {
        Self {
            index: SparseIndex::new(config),
            rows: BTreeMap::new(),
            style,
            next_row: 1 << 40,
        }
    }

    pub fn insert_vectors(&mut self, tenant_id: u32, vectors: &[SparseVector]) -> u64 {
        let first_row = self.next_row;
        let rows: Vec<_> = (first_row..).zip(vectors).collect();
        self.index.insert_rows(tenant_id, &rows).unwrap();
        self.next_row += vectors.len() as u64;
        for (row, vector) in rows.into_iter().filter(|(_, vector)| !vector.is_empty()) {
            self.rows.insert((tenant_id, row), vector.clone());
        }
        first_row
    }

    pub fn insert_random_rows(&mut self, rng: &mut StdRng, tenant_id: u32, row_count: usize) {
        let vectors: Vec<_> = (0..row_count)
            .map(|_| generate_vector(rng, self.style))
            .collect();
        self.insert_vectors(tenant_id, &vectors);
    }

    pub fn remove_rows(&mut self, tenant_id: u32, rows: &[u64]) {
        let expected_count = rows
            .iter()
            .filter_map(|&row| self.rows.remove(&(tenant_id, row)))
            .count();
        assert_eq!(self.index.remove_rows(tenant_id, rows), expected_count);
    }

    pub fn remove_random_rows(&mut self, rng: &mut StdRng, tenant_id: u32, row_count: usize) {
        let mut rows = self
            .list_rows(tenant_id)
            .map(|(row, _)| row)
            .sample(rng, row_count);
        // A repeated row, and one that may be dead or another tenant's.
        rows.extend(rows.first().copied());
        rows.push(self.next_row - rng.random_range(0..50));
        self.remove_rows(tenant_id, &rows);
    }

    pub fn apply_random_write(&mut self, rng: &mut StdRng) {
        let tenant_id = (rng.random::<f64>().powi(3) * f64::from(TENANT_COUNT)) as u32;
        let row_count = [1, 1, 3, 20, 150][rng.random_range(0..5)];
        match rng.random_range(0..100) {
            0 => {
                self.index.remove_tenant(tenant_id);
                self.rows.retain(|&(id, _), _| id != tenant_id);
            }
            1..60 => self.insert_random_rows(rng, tenant_id, row_count),
            _ => self.remove_random_rows(rng, tenant_id, row_count),
        }
    }

    /// Applies writes between the plan and the installation of a rewrite, if one is due.
    pub fn rewrite_during_writes(&mut self, rng: &mut StdRng, write_count: usize) {
        let rewrite = self.index.plan_rewrite();
        for _ in 0..write_count {
            self.apply_random_write(rng);
        }
        if let Some(rewrite) = rewrite {
            (self.index).install_rewrite(&rewrite.execute(), Arc::new(()));
        }
    }

    pub fn list_rows(&self, tenant_id: u32) -> impl Iterator<Item = (u64, &SparseVector)> {
        (self.rows.range((tenant_id, 0)..=(tenant_id, u64::MAX)))
            .map(|(&(_, row), vector)| (row, vector))
    }

    fn search_by_brute_force(
        &self,
        tenant_id: u32,
        query: &SparseVector,
        selector: &Multiples,
    ) -> Vec<ScoredRow> {
        let mut results = Vec::new();
        for (row, vector) in self
            .list_rows(tenant_id)
            .filter(|&(row, _)| selector.accepts_row(row))
        {
            let mut sum = None;
            for (term, value) in vector.iter() {
                if let Ok(position) = query.indices().binary_search(&term) {
                    *sum.get_or_insert(0.0) +=
                        f64::from(value) * f64::from(query.values()[position]);
                }
            }
            results.extend(sum.map(|sum| ScoredRow {
                row,
                score: sum as f32,
            }));
        }
        results.sort_by(|left, right| {
            (right.score, right.row)
                .partial_cmp(&(left.score, left.row))
                .unwrap()
        });
        results
    }

    /// Compares the totals, and for each tenant the statistics and results of a random query.
    pub fn assert_matches_brute_force(&self, rng: &mut StdRng) {
        let usage = self.index.get_usage();
        assert_eq!(usage.live_row_count, self.rows.len());
        assert_eq!(
            usage.live_posting_count,
            self.rows.values().map(SparseVector::len).sum::<usize>()
        );
        let mut compacted = self.index.clone();
        finish_rewrites(&mut compacted);
        let usage = compacted.get_usage();
        assert!(
            usage.dead_posting_count * 4 <= usage.live_posting_count
                && usage.due_posting_count == 0,
            "{usage:?}"
        );
        for tenant_id in 0..TENANT_COUNT {
            let query = generate_vector(rng, self.style);
            let count_rows = |term| {
                self.list_rows(tenant_id)
                    .filter(|(_, vector)| vector.indices().contains(term))
                    .count() as u64
            };
            let expected_statistics = TermStatistics {
                row_count: self.list_rows(tenant_id).count() as u64,
                document_frequencies: query.indices().iter().map(count_rows).collect(),
            };
            assert_eq!(
                self.index.count_terms(tenant_id, &query),
                expected_statistics
            );
            let query = if rng.random() {
                expected_statistics.apply_idf(&query).unwrap()
            } else {
                query
            };
            let selector = Multiples([1, 1, 2, 30][rng.random_range(0..4)]);
            let expected = self.search_by_brute_force(tenant_id, &query, &selector);
            for limit in [0, 1, 3, 10, usize::MAX] {
                let results = self
                    .index
                    .search(tenant_id, &query, limit, &selector)
                    .unwrap();
                assert_eq!(
                    results,
                    expected[..limit.min(expected.len())],
                    "limit={limit}, {query:?}"
                );
            }
            for result in expected.iter().step_by(20) {
                assert_eq!(
                    self.index.score_row(tenant_id, &query, result.row),
                    Some(result.score)
                );
            }
        }
    }
}

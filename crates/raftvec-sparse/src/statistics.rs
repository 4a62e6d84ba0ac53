//! The counts from which a query's inverse document frequencies are computed.

use crate::error::{InputError, ensure_input};
use crate::vector::SparseVector;

/// Counts over the live rows of one tenant, for the terms of one query. They are integers, so their
/// sum does not depend on how the rows are distributed over shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TermStatistics {
    /// The number of rows that have at least one term.
    pub row_count: u64,
    /// For each term of the query, in order, the number of rows that have it.
    pub document_frequencies: Vec<u64>,
}

impl TermStatistics {
    /// Adds the counts of another shard for the same query.
    pub fn add_shard(&mut self, other: &Self) -> Result<(), InputError> {
        other.validate_counts(self.document_frequencies.len())?;
        self.row_count = self.row_count.saturating_add(other.row_count);
        for (sum, &count) in (self.document_frequencies.iter_mut()).zip(&other.document_frequencies)
        {
            *sum = sum.saturating_add(count);
        }
        Ok(())
    }

    /// Multiplies each value of `query` by `ln(1 + (row_count - df + 0.5) / (df + 0.5))`, where `df`
    /// is the term's document frequency. The arithmetic is in `f32`, as in Qdrant's `idf` modifier.
    pub fn apply_idf(&self, query: &SparseVector) -> Result<SparseVector, InputError> {
        self.validate_counts(query.len())?;
        let row_count = self.row_count as f32;
        let values =
            (query.values().iter().zip(&self.document_frequencies)).map(|(value, &count)| {
                let frequency = count as f32;
                value * ((row_count - frequency + 0.5) / (frequency + 0.5) + 1.0).ln()
            });
        SparseVector::from_weighted_query(query.indices().to_vec(), values.collect())
    }

    fn validate_counts(&self, term_count: usize) -> Result<(), InputError> {
        ensure_input!(
            self.document_frequencies.len() == term_count,
            "document_frequencies",
            "has {} elements, but the query has {term_count} terms",
            self.document_frequencies.len()
        );
        for (position, &frequency) in self.document_frequencies.iter().enumerate() {
            ensure_input!(
                frequency <= self.row_count,
                format!("document_frequencies[{position}]"),
                "is {frequency}, which exceeds row_count={}",
                self.row_count
            );
        }
        Ok(())
    }
}

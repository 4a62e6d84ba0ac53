//! The sparse vectors of the moving tenants, and the expected results of their queries.

use std::collections::BTreeMap;

use raftvec_api::{Item, Query, QueryResult, SparseFieldSpec, SparseModifier, SparseVector};
use raftvec_synthetic::rank_sparse_vectors;
use rand::prelude::*;

const FIELD: &str = "keywords";
const TERM_COUNT: u32 = 24;
const MAX_K: u32 = 20;

pub fn build_field() -> SparseFieldSpec {
    SparseFieldSpec {
        name: FIELD.into(),
        modifier: SparseModifier::Idf.into(),
        ..SparseFieldSpec::default()
    }
}

/// Some results are empty. There are few distinct values, so that many scores are equal.
pub fn draw_vector(rng: &mut StdRng) -> SparseVector {
    let indices = Vec::from_iter((0..TERM_COUNT).filter(|term| rng.random_ratio(1, 2 + term)));
    let values = Vec::from_iter(indices.iter().map(|_| rng.random_range(1..4) as f32));
    SparseVector::new(FIELD, indices, values)
}

/// Returns the sparse vectors of an item after `vector` has been written to it.
pub fn list_stored_vectors(vector: &SparseVector) -> Vec<SparseVector> {
    Vec::from_iter((!vector.indices.is_empty()).then(|| vector.clone()))
}

pub fn draw_query(rng: &mut StdRng) -> Query {
    Query {
        sparse_vector: Some(draw_vector(rng).into()),
        k: rng.random_range(1..=MAX_K),
        ..Query::default()
    }
}

/// Compares ids and scores with those of a brute-force search of `items`.
pub fn check_result(
    query: &Query,
    result: &QueryResult,
    items: &BTreeMap<u64, Item>,
) -> Result<(), String> {
    let documents = Vec::from_iter(items.values().filter_map(|item| {
        let vector = item.find_sparse_vector(FIELD)?;
        Some((item.id.clone(), (&vector.indices[..], &vector.values[..])))
    }));
    let vector = query.sparse_vector.clone().unwrap_or_default();
    let mut expected = rank_sparse_vectors(&documents, (&vector.indices, &vector.values), true);
    expected.truncate(query.k as usize);
    let hits = result.hits.iter();
    let actual =
        Vec::from_iter(hits.map(|hit| (hit.item.clone().and_then(|item| item.id), hit.score)));
    if actual == expected {
        return Ok(());
    }
    Err(format!(
        "the sparse query {vector:?} found {actual:?}; expected {expected:?}"
    ))
}

//! Brute-force search over sparse vectors.

/// Ascending indices, and the value of each.
pub type SparseTerms<'a> = (&'a [u32], &'a [f32]);

/// Returns the key and the inner product of each of `documents` that has a term of `query`: the
/// greatest first, and equal ones by key. With `has_idf`, each value of `query` is first multiplied
/// by its term's inverse document frequency in `documents`, as in BM25.
pub fn rank_sparse_vectors<K: Clone + Ord>(
    documents: &[(K, SparseTerms<'_>)],
    query: SparseTerms<'_>,
    has_idf: bool,
) -> Vec<(K, f32)> {
    let mut weights = query.1.to_vec();
    for (weight, term) in weights.iter_mut().zip(query.0).filter(|_| has_idf) {
        let matches = documents
            .iter()
            .filter(|(_, (indices, _))| indices.contains(term));
        let (match_count, document_count) = (matches.count() as f32, documents.len() as f32);
        *weight *= ((document_count - match_count + 0.5) / (match_count + 0.5) + 1.0).ln();
    }
    let mut scores = Vec::from_iter(documents.iter().filter_map(|(key, (indices, values))| {
        let products = query.0.iter().zip(&weights).filter_map(|(term, &weight)| {
            Some(f64::from(weight) * f64::from(values[indices.binary_search(term).ok()?]))
        });
        let score = products.reduce(|sum, product| sum + product)? as f32;
        // The addition turns -0 into 0.
        Some((key.clone(), score + 0.0))
    }));
    scores.sort_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
    scores
}

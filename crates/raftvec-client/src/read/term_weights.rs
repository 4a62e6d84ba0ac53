//! Weights the sparse parts of a query by the statistics of all shards of its tenant.

use raftvec_api::{
    CollectionSpec, Error, Query, QueryResult, Result, SparseModifier, require_field,
};
use raftvec_sparse::{SparseVector, TermStatistics};

use crate::documents::convert_input_error;

/// Returns whether the scores of `part` depend on statistics that it does not include yet.
pub(super) fn needs_statistics(spec: &CollectionSpec, part: &Query) -> bool {
    let field_index =
        (part.sparse_vector.as_ref()).and_then(|vector| spec.get_sparse_field_index(&vector.field));
    !part.has_idf_weights
        && field_index
            .is_some_and(|index| spec.sparse_fields[index].modifier() == SparseModifier::Idf)
}

/// Returns whether `query` is a later page whose cursor has a score that depends on statistics.
pub(super) fn needs_cursor_statistics(spec: &CollectionSpec, query: &Query) -> bool {
    (query.search_after.as_ref()).is_some_and(|cursor| cursor.id.is_some())
        && needs_statistics(spec, query)
}

/// Returns `query` with the weights of its cursor's statistics, and those statistics.
pub(super) fn apply_cursor_statistics(
    spec: &CollectionSpec,
    query: &Query,
) -> Result<(Query, raftvec_api::TermStatistics)> {
    let statistics = (query.search_after.as_ref()).and_then(|cursor| cursor.statistics.clone());
    let statistics = statistics.ok_or_else(|| {
        Error::invalid_argument(
            "search_after.statistics is missing; on a field with the idf modifier, send those that the previous page returned",
        )
    })?;
    let sum = TermStatistics {
        row_count: statistics.item_count,
        document_frequencies: statistics.document_frequencies.clone(),
    };
    let mut query = apply_statistics(spec, query, &[sum])
        .map_err(|error| error.add_context("search_after.statistics"))?;
    if let Some(cursor) = &mut query.search_after {
        cursor.statistics = None;
    }
    Ok((query, statistics))
}

/// Sums the statistics in the results of one part.
pub(super) fn sum_statistics<'a>(
    results: impl IntoIterator<Item = &'a QueryResult>,
) -> Result<TermStatistics> {
    let mut sum = None::<TermStatistics>;
    for result in results {
        let statistics = require_field("statistics", result.statistics.as_ref())?;
        let statistics = TermStatistics {
            row_count: statistics.item_count,
            document_frequencies: statistics.document_frequencies.clone(),
        };
        match &mut sum {
            Some(sum) => sum.add_shard(&statistics).map_err(convert_input_error)?,
            None => sum = Some(statistics),
        }
    }
    require_field("statistics", sum)
}

/// Returns the counts of `selected_terms`, given the `statistics` of the ascending `terms`.
pub(super) fn select_terms(
    statistics: &TermStatistics,
    terms: &[u32],
    selected_terms: &[u32],
) -> TermStatistics {
    let positions = (selected_terms.iter()).filter_map(|term| terms.binary_search(term).ok());
    TermStatistics {
        row_count: statistics.row_count,
        document_frequencies: positions
            .filter_map(|position| statistics.document_frequencies.get(position).copied())
            .collect(),
    }
}

/// Returns the sum over `results` for each part of `query` that needs statistics.
pub(super) fn list_statistics(
    spec: &CollectionSpec,
    query: &Query,
    results: &[&QueryResult],
) -> Result<Vec<TermStatistics>> {
    let mut sums = Vec::from_iter(
        needs_statistics(spec, query)
            .then(|| sum_statistics(results.iter().copied()))
            .transpose()?,
    );
    for (index, part) in query.prefetch.iter().enumerate() {
        sums.extend(list_statistics(
            spec,
            part,
            &select_prefetch(results, index),
        )?);
    }
    Ok(sums)
}

/// Returns each shard's result of the prefetch at `index`.
pub(super) fn select_prefetch<'a>(
    results: &[&'a QueryResult],
    index: usize,
) -> Vec<&'a QueryResult> {
    Vec::from_iter(
        results
            .iter()
            .filter_map(|result| result.prefetch.get(index)),
    )
}

/// `sums` has an element for each part that needs statistics. One process computes all logarithms,
/// so equal items have equal scores on all shards.
pub(super) fn apply_statistics(
    spec: &CollectionSpec,
    query: &Query,
    sums: &[TermStatistics],
) -> Result<Query> {
    let (mut query, mut sums) = (query.clone(), sums.iter());
    query
        .visit_parts_mut(&mut |part| {
            if needs_statistics(spec, part)
                && let (Some(vector), Some(sum)) = (&mut part.sparse_vector, sums.next())
            {
                let terms = SparseVector::new(vector.indices.clone(), vector.values.clone())?;
                vector.values = sum.apply_idf(&terms)?.values().to_vec();
                part.has_idf_weights = true;
            }
            Ok(())
        })
        .map_err(convert_input_error)?;
    Ok(query)
}

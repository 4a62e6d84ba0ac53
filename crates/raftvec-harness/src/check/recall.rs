//! Recall against brute force, for samples of the answers.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_synthetic::{Candidates, Neighbor, Passage, find_neighbors_in_batch};
use serde::{Deserialize, Serialize};

use super::versions::Version;
use super::{Evidence, Period};
use crate::dataset::QuerySource;
use crate::record::QueryRecord;
use crate::{Dataset, Recovery};

/// Queries sampled from each group. The standard error of their mean recall is about 0.003.
const SAMPLE_SIZE: usize = 600;
const FIRST_ANSWER_COUNT: usize = 200;
/// Scores this close are tied, since they differ by the rounding of float32 sums.
const TIE_TOLERANCE: f32 = 1e-6;

/// The recall of one group of queries.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Recall {
    /// The mean over the sampled queries.
    pub mean: f64,
    /// The size of the sample.
    pub query_count: usize,
}

/// Measures recall for each tenant size, the filtered queries, each returning replica and each period.
pub fn measure_recall(
    evidence: &Evidence,
    recoveries: &[Recovery],
    periods: &[Period],
) -> BTreeMap<String, Recall> {
    let mut groups = group_queries(evidence, recoveries, periods);
    let mut batches = BTreeMap::<_, BTreeSet<usize>>::new();
    for indexes in groups.values_mut() {
        let sample_size = SAMPLE_SIZE.min(indexes.len());
        *indexes = (0..sample_size)
            .map(|number| indexes[number * indexes.len() / sample_size])
            .collect();
        for &index in indexes.iter() {
            let query = &evidence.queries[index];
            batches
                .entry((query.tenant, query.plan.generation_index))
                .or_default()
                .insert(index);
        }
    }
    let mut recalls = BTreeMap::new();
    for indexes in batches.into_values() {
        let queries: Vec<_> = indexes
            .iter()
            .map(|&index| &evidence.queries[index])
            .collect();
        recalls.extend(indexes.into_iter().zip(compute_recalls(evidence, &queries)));
    }
    let groups = groups.into_iter().map(|(name, indexes)| {
        let query_count = indexes.len();
        let mean = indexes.iter().map(|index| recalls[index]).sum::<f64>() / query_count as f64;
        (name, Recall { mean, query_count })
    });
    groups.collect()
}

/// Returns the indexes of the answered queries, without probes, in each group that has any.
fn group_queries(
    evidence: &Evidence,
    recoveries: &[Recovery],
    periods: &[Period],
) -> BTreeMap<String, Vec<usize>> {
    let mut groups = BTreeMap::<String, Vec<usize>>::new();
    for (index, query) in evidence.queries.iter().enumerate() {
        if query.result.is_err() || matches!(query.plan.source, QuerySource::Passage(_)) {
            continue;
        }
        let size_class = match evidence.dataset.corpus.get_row_count(query.tenant) {
            ..10_000 => "small_tenants",
            10_000..100_000 => "medium_tenants",
            _ => "large_tenants",
        };
        groups.entry(size_class.to_owned()).or_default().push(index);
        if query.plan.parameters.filter.is_some() {
            groups.entry("filtered".to_owned()).or_default().push(index);
        }
        for Period { name, window } in periods {
            if (query.plan.scheduled_at).is_some_and(|time| window.contains(&time)) {
                groups.entry(name.clone()).or_default().push(index);
            }
        }
        let recovery = recoveries.iter().find(|recovery| {
            query.plan.replica_index == Some(recovery.node_index)
                && recovery.window.contains(&query.interval.start)
        });
        if recoveries.is_empty() && query.plan.replica_index.is_some() {
            groups
                .entry("locally_routed".to_owned())
                .or_default()
                .push(index);
        }
        if let Some(Recovery { name, .. }) = recovery {
            let all_answers = groups.entry(format!("{name}_replica")).or_default();
            all_answers.push(index);
            if all_answers.len() <= FIRST_ANSWER_COUNT {
                groups
                    .entry(format!("{name}_first_answers"))
                    .or_default()
                    .push(index);
            }
        }
    }
    groups
}

/// `queries` are answered, and share a tenant and a generation.
fn compute_recalls(evidence: &Evidence, queries: &[&QueryRecord]) -> Vec<f64> {
    let (tenant, generation_index) = (queries[0].tenant, queries[0].plan.generation_index);
    let versions = evidence.versions.get_tenant_versions(tenant).iter();
    let candidates = CertainRows {
        dataset: evidence.dataset,
        generation_index,
        rows: versions
            .filter_map(|version| Some((version.get_passage(tenant)?, version)))
            .collect(),
        queries,
    };
    let embed_query = |query: &&QueryRecord| {
        evidence
            .dataset
            .embed_query(query.plan.source, generation_index)
            .1
    };
    let vectors: Vec<_> = queries.iter().map(embed_query).collect();
    let max_k = queries.iter().map(|query| query.plan.parameters.k).max();
    let exact_results = find_neighbors_in_batch(&vectors, max_k.unwrap_or(0), &candidates);
    let results = queries.iter().zip(exact_results).map(|(query, exact)| {
        let hits = query.result.as_ref().map_or(&[][..], |answer| &answer.hits);
        compute_recall(hits, &exact, query.plan.parameters.k)
    });
    results.collect()
}

/// `exact` covers the rows that the query had to see. A row that was being written counts only if
/// it was returned, so the true neighbors are the best of `exact` and `hits` together.
fn compute_recall(hits: &[Neighbor], exact: &[Neighbor], k: usize) -> f64 {
    let missed = exact
        .iter()
        .filter(|neighbor| hits.iter().all(|hit| hit.id != neighbor.id));
    let mut ranking: Vec<(f32, bool)> = missed
        .map(|neighbor| (neighbor.score - TIE_TOLERANCE, false))
        .collect();
    ranking.extend(hits.iter().map(|hit| (hit.score, true)));
    ranking.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
    ranking.truncate(k);
    let missed_count = ranking
        .iter()
        .filter(|(_, is_returned)| !is_returned)
        .count();
    1.0 - missed_count as f64 / ranking.len().max(1) as f64
}

/// Shows each query the versions that it had to see.
struct CertainRows<'a> {
    dataset: &'a Dataset,
    generation_index: usize,
    rows: Vec<(Passage, &'a Version)>,
    queries: &'a [&'a QueryRecord],
}

impl Candidates for CertainRows<'_> {
    fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    fn generate_vector(&self, row_index: usize) -> Vec<f32> {
        self.dataset
            .embed_passage(self.rows[row_index].0, self.generation_index)
    }

    fn get_visible_id(&self, row_index: usize, query_index: usize) -> Option<u64> {
        let (passage, version) = self.rows[row_index];
        let query = self.queries[query_index];
        (version.is_certain(&query.interval) && query.plan.parameters.matches_filter(passage))
            .then_some(passage.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lower ids are nearer.
    fn build_neighbors(ids: std::ops::Range<u64>) -> Vec<Neighbor> {
        ids.map(|id| Neighbor {
            id,
            score: 1.0 - id as f32 / 100.0,
        })
        .collect()
    }

    #[test]
    fn recall_counts_missed_rows_but_not_concurrent_ones() {
        let exact = build_neighbors(1..11);
        assert_eq!(compute_recall(&exact, &exact, 10), 1.0);
        assert_eq!(compute_recall(&build_neighbors(0..10), &exact, 10), 1.0);
        assert_eq!(compute_recall(&build_neighbors(3..13), &exact, 10), 0.8);
        assert_eq!(compute_recall(&build_neighbors(1..6), &exact, 10), 0.5);
        assert_eq!(compute_recall(&[], &[], 10), 1.0);
    }
}

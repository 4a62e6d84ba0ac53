//! Compares the hits of a query with a brute-force search of the model.

use std::collections::{BTreeMap, BTreeSet};

use super::model::Model;
use super::{CheckResult, Mismatch};
use crate::{
    Answer, Query, Read, Rule, TenantIndex, Timestamp, Violation, embed_query, get_metric,
};

const MIN_RECALL: f64 = 0.95;
/// A mean over fewer expected hits is too noisy to compare with [`MIN_RECALL`].
const MIN_EXPECTED_HIT_COUNT: usize = 300;
/// Allows for another order of float32 additions.
const SCORE_TOLERANCE: f32 = 1e-4;

#[derive(Clone, Copy, Default)]
pub(super) struct RecallSample {
    correct_count: usize,
    expected_count: usize,
}

/// Returns a recall sample unless the query is exact. The hits must be live and distinct.
pub(super) fn check_query(
    model: &Model,
    read: &Read,
    query: &Query,
    answer: &Answer,
) -> CheckResult<Option<RecallSample>> {
    check_generation(model, read, query, answer)?;
    let mut candidates = compute_distances(model, read.tenant, query, answer)?;
    let hit_distances = check_scores(query, answer, &candidates)?;
    let expected_count = candidates.len().min(query.k as usize);
    require!(
        hit_distances.len() == expected_count,
        Rule::CompleteResult,
        "{query:?} at {:?} has {} hits, expected {expected_count}",
        answer.positions,
        hit_distances.len()
    );
    let Some(last_index) = expected_count.checked_sub(1) else {
        return Ok(None);
    };
    let (_, &mut (_, max_distance), _) =
        candidates.select_nth_unstable_by(last_index, |left, right| left.1.total_cmp(&right.1));
    let correct_count = hit_distances
        .iter()
        .filter(|&&distance| distance <= max_distance + SCORE_TOLERANCE)
        .count();
    require!(
        !query.is_exact || correct_count == expected_count,
        Rule::Recall,
        "{query:?} found {correct_count} of the nearest {expected_count} items"
    );
    Ok((!query.is_exact).then_some(RecallSample {
        correct_count,
        expected_count,
    }))
}

fn check_generation(model: &Model, read: &Read, query: &Query, answer: &Answer) -> CheckResult {
    let generation = query.generation;
    require!(
        answer.generation == Some(generation),
        Rule::SingleGeneration,
        "the result names generation {:?}, expected {generation}",
        answer.generation
    );
    for shard in &read.shards {
        let position = answer.positions[shard];
        require!(
            model.has_generation(*shard, generation, position),
            Rule::SingleGeneration,
            "generation {generation} does not exist at position {position} of shard {shard}"
        );
    }
    Ok(())
}

/// Returns the id and the distance of each item that matches the filter, in id order.
fn compute_distances(
    model: &Model,
    tenant: TenantIndex,
    query: &Query,
    answer: &Answer,
) -> CheckResult<Vec<(u64, f32)>> {
    let (generation, positions) = (query.generation, &answer.positions);
    let (metric, query_vector) = (get_metric(generation), embed_query(generation, query.seed));
    let mut distances = Vec::new();
    for (key, state) in model.iter_live_items(tenant, positions) {
        let vector = state.find_vector(generation).ok_or_else(|| Mismatch {
            rule: Rule::SingleGeneration,
            message: format!(
                "generation {generation} answered at {positions:?} without a vector for {key:?}"
            ),
        })?;
        if state.matches_filter(query.filter) {
            distances.push((
                key.id,
                metric.convert_to_distance(metric.compute_score(&query_vector, vector)),
            ));
        }
    }
    Ok(distances)
}

/// Returns the distance of each hit.
fn check_scores(
    query: &Query,
    answer: &Answer,
    candidates: &[(u64, f32)],
) -> CheckResult<Vec<f32>> {
    let mut distances = Vec::new();
    for hit in &answer.items {
        let index = candidates
            .binary_search_by_key(&hit.id, |(id, _)| *id)
            .map_err(|_| Mismatch {
                rule: Rule::Content,
                message: format!("id {} does not match {:?}", hit.id, query.filter),
            })?;
        let distance =
            get_metric(query.generation).convert_to_distance(hit.score.unwrap_or(f32::NAN));
        let (_, expected_distance) = candidates[index];
        require!(
            (distance - expected_distance).abs() <= SCORE_TOLERANCE,
            Rule::SingleGeneration,
            "id {} has distance {distance} from {query:?}, expected {expected_distance}",
            hit.id
        );
        distances.push(distance);
    }
    require!(
        distances.is_sorted(),
        Rule::Content,
        "the distances {distances:?} are not in ascending order"
    );
    Ok(distances)
}

/// The queries over which recall is averaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct RecallScope {
    tenant: TenantIndex,
    node_id: Option<u64>,
    /// Limits the scope to the node's process that started at this time.
    process_start: Option<Timestamp>,
}

/// Sums of samples by scope, so that other indexes cannot mask one whose recall a recovery lowered.
#[derive(Default)]
pub(super) struct RecallTable(BTreeMap<RecallScope, RecallSample>);

impl RecallTable {
    pub fn add_sample(
        &mut self,
        read: &Read,
        process_start: Option<Timestamp>,
        sample: RecallSample,
    ) {
        for process_start in BTreeSet::from([None, process_start]) {
            let scope = RecallScope {
                tenant: read.tenant,
                node_id: read.node_id,
                process_start,
            };
            let sum = self.0.entry(scope).or_default();
            sum.correct_count += sample.correct_count;
            sum.expected_count += sample.expected_count;
        }
    }

    fn iter_means(&self) -> impl Iterator<Item = (RecallScope, f64)> {
        self.0
            .iter()
            .filter(|(_, sum)| sum.expected_count >= MIN_EXPECTED_HIT_COUNT)
            .map(|(scope, sum)| (*scope, sum.correct_count as f64 / sum.expected_count as f64))
    }

    pub fn get_lowest_mean(&self) -> Option<f64> {
        self.iter_means()
            .map(|(_, recall)| recall)
            .min_by(f64::total_cmp)
    }

    pub fn check_means(&self) -> impl Iterator<Item = Violation> {
        self.iter_means()
            .filter(|(_, recall)| *recall < MIN_RECALL)
            .map(|(scope, recall)| Violation {
                rule: Rule::Recall,
                time: scope.process_start.unwrap_or(0),
                message: format!("mean recall is {recall:.4} in {scope:?}"),
            })
    }
}

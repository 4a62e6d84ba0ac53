//! Merges the results of a query's parts from several sources, and ranks them. A source is a shard or
//! a tenant. See journal/1741-prefetch-and-fusion.md.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};

use crate::fusion::{compute_rank_scores, normalize_scores};
use crate::ranking::Kind as RankingKind;
use crate::{Error, Hit, ItemId, Metric, Query, QueryResult, Result};

/// A hit and the index of its source.
pub type SourcedHit = (usize, Hit);
/// An id is unique only within a tenant.
type HitKey<'a> = (Option<&'a ItemId>, usize);

fn get_key((source_index, hit): &SourcedHit) -> HitKey<'_> {
    let id = hit.item.as_ref().and_then(|item| item.id.as_ref());
    (id, *source_index)
}

/// The results of one query with [`Query::defers_ranking`], in the shape of that query.
#[derive(Default)]
pub struct Candidates {
    generation: String,
    metric: Metric,
    /// For a part without prefetches, its best `k`. For any other, the hits of its prefetches.
    hits: Vec<SourcedHit>,
    prefetch: Vec<Self>,
}

impl Candidates {
    /// Adds the result of a source, and drops the hits that can no longer be returned.
    pub fn add_result(
        &mut self,
        query: &Query,
        source_index: usize,
        result: QueryResult,
    ) -> Result<()> {
        if result.prefetch.len() != query.prefetch.len() {
            return Err(Error::unavailable(format!(
                "the response has results of {} prefetches; expected {}",
                result.prefetch.len(),
                query.prefetch.len()
            )));
        }
        (self.metric, self.generation) = (result.metric(), result.generation);
        (self.hits).extend(result.hits.into_iter().map(|hit| (source_index, hit)));
        if query.prefetch.is_empty() {
            select_best_hits(&mut self.hits, query, self.metric);
            return Ok(());
        }
        self.prefetch
            .resize_with(query.prefetch.len(), Self::default);
        for (index, result) in result.prefetch.into_iter().enumerate() {
            self.prefetch[index].add_result(&query.prefetch[index], source_index, result)?;
        }
        let listed_hits = self.prefetch.iter().flat_map(|part| &part.hits);
        let keys: HashSet<_> = listed_hits.map(get_key).collect();
        self.hits.retain(|hit| keys.contains(&get_key(hit)));
        Ok(())
    }

    /// Returns about the memory of the hits of all parts.
    pub fn estimate_memory_bytes(&self) -> usize {
        let hits = self.hits.iter().map(|(_, hit)| hit.estimate_memory_bytes());
        let parts = self.prefetch.iter().map(Self::estimate_memory_bytes);
        hits.chain(parts).sum()
    }

    /// Returns the merged result without ranking it. The sources must be the shards of one tenant.
    pub fn into_deferred_result(self) -> QueryResult {
        let prefetch = self.prefetch.into_iter().map(Self::into_deferred_result);
        QueryResult {
            generation: self.generation,
            metric: self.metric.into(),
            hits: self.hits.into_iter().map(|(_, hit)| hit).collect(),
            has_id_order: true,
            prefetch: prefetch.collect(),
            ..QueryResult::default()
        }
    }

    /// Returns the result of `query`. The sources must be the shards of one tenant.
    pub fn into_ranked_result(mut self, query: &Query) -> Result<QueryResult> {
        let generation = std::mem::take(&mut self.generation);
        let (hits, metric) = self.rank_hits(query)?;
        let ranked = Self {
            generation,
            metric,
            hits,
            prefetch: Vec::new(),
        };
        Ok(ranked.into_deferred_result())
    }

    /// Returns the best `query.k` hits by score, id and source, and the metric of their scores.
    pub fn rank_hits(mut self, query: &Query) -> Result<(Vec<SourcedHit>, Metric)> {
        if query.prefetch.is_empty() {
            return Ok((self.hits, self.metric));
        }
        // For each hit of any prefetch, its score or its share of a fusion in each one.
        let mut inputs = HashMap::<HitKey<'_>, Vec<Option<f64>>>::new();
        let ranking = query
            .ranking
            .as_ref()
            .and_then(|ranking| ranking.kind.as_ref());
        let lists = std::iter::zip(self.prefetch, &query.prefetch)
            .map(|(candidates, part)| candidates.rank_hits(part))
            .collect::<Result<Vec<_>>>()?;
        for (index, (hits, metric)) in lists.iter().enumerate() {
            let scores = Vec::from_iter(hits.iter().map(|(_, hit)| f64::from(hit.score)));
            let values = match ranking {
                Some(RankingKind::RankFusion(fusion)) => {
                    compute_rank_scores(fusion, index, hits.len())
                }
                Some(RankingKind::ScoreFusion(fusion)) => {
                    normalize_scores(fusion, index, &scores, *metric)
                }
                Some(RankingKind::Formula(_)) | None => scores,
            };
            for (hit, value) in std::iter::zip(hits, values) {
                let entry = inputs.entry(get_key(hit));
                entry.or_insert_with(|| vec![None; lists.len()])[index] = Some(value);
            }
        }
        self.hits.retain(|hit| inputs.contains_key(&get_key(hit)));
        if let Some(ranking) = ranking {
            for hit in &mut self.hits {
                let values = &inputs[&get_key(hit)];
                let score = match ranking {
                    RankingKind::Formula(formula) => formula.compute_score(&hit.1, values)?,
                    _ => values.iter().flatten().sum::<f64>() as f32,
                };
                // Adding zero turns -0.0 into 0.0, as encoding the score would.
                (hit.1.score, hit.1.variables) = (score + 0.0, Vec::new());
            }
        }
        select_best_hits(&mut self.hits, query, self.metric);
        Ok((self.hits, self.metric))
    }
}

fn select_best_hits(hits: &mut Vec<SourcedHit>, query: &Query, metric: Metric) {
    hits.retain(|(_, hit)| query.passes_threshold(hit.score, metric));
    hits.sort_by(|left, right| {
        (metric.compare_scores(left.1.score, right.1.score))
            .then_with(|| get_key(left).cmp(&get_key(right)))
    });
    hits.truncate(query.k as usize);
}

impl Query {
    /// Returns whether `score_threshold` admits `score`. As in Qdrant, an equal score passes only
    /// the threshold of a ranking.
    pub fn passes_threshold(&self, score: f32, metric: Metric) -> bool {
        (self.score_threshold).is_none_or(|threshold| {
            match metric.compare_scores(score, threshold) {
                Ordering::Less => true,
                Ordering::Equal => self.ranking.is_some(),
                Ordering::Greater => false,
            }
        })
    }
}

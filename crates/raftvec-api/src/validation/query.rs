//! The checks on a query and its prefetches.

use super::check_filter;
use super::field_checks::{check_range, require_field};
use crate::limits::{
    MAX_FUSION_WEIGHT, MAX_K, MAX_PREFETCH_COUNT, MAX_PREFETCH_DEPTH, MAX_PREFETCHED_HIT_COUNT,
    MAX_SPARSE_TERM_COUNT,
};
use crate::ranking::Kind as RankingKind;
use crate::{Comparison, ComparisonMode, Error, Projection, Query, Ranking, Result};

impl Query {
    pub(super) fn validate(&self) -> Result<()> {
        if !self.prefetch.is_empty() {
            self.validate_tree()?;
        }
        self.validate_part(0)
    }

    /// Checks the size of all sparse vectors together, which is unknown until their texts are embedded.
    pub fn check_term_count(&self) -> Result<()> {
        let vectors = self.iter_parts().flat_map(|part| &part.sparse_vector);
        check_range(
            "number of indices in the query's sparse vectors",
            vectors.map(|vector| vector.indices.len()).sum(),
            0..=MAX_SPARSE_TERM_COUNT,
        )
    }

    fn validate_tree(&self) -> Result<()> {
        let prefetches = || self.iter_parts().skip(1);
        check_range(
            "number of prefetches",
            prefetches().count(),
            1..=MAX_PREFETCH_COUNT,
        )?;
        check_range(
            "the sum of the prefetches' limits",
            prefetches().map(|part| part.k as usize).sum(),
            0..=MAX_PREFETCHED_HIT_COUNT,
        )?;
        self.check_term_count()?;
        if (self.iter_parts()).any(|part| part.search_after.is_some() || part.only_statistics) {
            return Err(Error::invalid_argument(
                "a query with prefetch takes neither search_after nor only_statistics",
            ));
        }
        let mut generations =
            (self.iter_parts()).filter_map(|part| Some(&part.vector.as_ref()?.generation));
        if let Some(first) = generations.next()
            && let Some(other) = generations.find(|&name| name != first)
        {
            return Err(Error::invalid_argument(format!(
                "the query uses generations {first:?} and {other:?}; all its dense vectors must be of one"
            )));
        }
        Ok(())
    }

    fn validate_part(&self, depth: usize) -> Result<()> {
        if self.sparse_vector.is_none() && (self.has_idf_weights || self.only_statistics) {
            return Err(Error::invalid_argument(
                "has_idf_weights and only_statistics need a sparse_vector",
            ));
        }
        match (&self.ranking, &self.sparse_vector) {
            (Some(_), _) if self.vector.is_some() || self.sparse_vector.is_some() => {
                return Err(Error::invalid_argument(
                    "the query has both ranking and a vector; set one of them",
                ));
            }
            (Some(ranking), _) => ranking.validate(self.prefetch.len())?,
            (None, Some(vector)) => self.validate_sparse_query(vector)?,
            (None, None) => require_field("query vector", self.vector.as_ref())?.validate()?,
        }
        check_range(
            "k",
            self.k as usize,
            usize::from(!self.only_statistics)..=MAX_K,
        )?;
        if let Some(comparison) = &self.comparison {
            self.validate_comparison(comparison, depth)?;
        }
        if self.score_threshold.is_some_and(f32::is_nan) {
            return Err(Error::invalid_argument("score_threshold is NaN"));
        }
        self.projection.iter().try_for_each(Projection::validate)?;
        (self.search_after.iter()).try_for_each(|cursor| cursor.validate())?;
        check_filter(self.filter.as_ref())?;
        self.prefetch
            .iter()
            .enumerate()
            .try_for_each(|(index, part)| {
                (part.validate_prefetch(depth + 1))
                    .map_err(|error| error.add_context(format_args!("prefetch[{index}]")))
            })
    }

    fn validate_comparison(&self, comparison: &Comparison, depth: usize) -> Result<()> {
        let Comparison {
            mode,
            positive,
            negative,
        } = comparison;
        super::field_checks::check_enum::<ComparisonMode>("comparison mode", *mode)?;
        if !self.exact || depth > 0 || !self.prefetch.is_empty() {
            return Err(Error::invalid_argument(
                "a comparison with examples must be exact, and can neither have a prefetch nor be one",
            ));
        }
        let has_pairs = matches!(
            comparison.mode(),
            ComparisonMode::Context | ComparisonMode::Discover
        );
        let limit = crate::limits::MAX_EXAMPLE_COUNT;
        check_range("number of positive examples", positive.len(), 0..=limit)?;
        let range = match has_pairs {
            true => positive.len()..=positive.len(),
            false => usize::from(positive.is_empty())..=limit,
        };
        check_range("number of negative examples", negative.len(), range)?;
        let vector = require_field("query vector", self.vector.as_ref())?;
        positive.iter().chain(negative).try_for_each(|example| {
            if example.generation != vector.generation {
                return Err(Error::invalid_argument(format!(
                    "an example has generation {:?}, but the query has {:?}",
                    example.generation, vector.generation
                )));
            }
            example.validate()
        })
    }

    fn validate_prefetch(&self, depth: usize) -> Result<()> {
        check_range("nesting depth", depth, 1..=MAX_PREFETCH_DEPTH)?;
        if self.projection.is_some() || self.defers_ranking || self.view.is_some() {
            return Err(Error::invalid_argument(
                "a prefetch takes neither projection nor defers_ranking nor view",
            ));
        }
        self.validate_part(depth)
    }
}

impl Ranking {
    fn validate(&self, prefetch_count: usize) -> Result<()> {
        if prefetch_count == 0 {
            return Err(Error::invalid_argument(
                "a fusion or formula needs a prefetch",
            ));
        }
        let (name, result) = match require_field("ranking", self.kind.as_ref())? {
            RankingKind::RankFusion(fusion) => (
                "rrf",
                (fusion.k.iter())
                    .try_for_each(|&k| check_range("k", k, 1..=u32::MAX))
                    .and_then(|()| check_weights(&fusion.weights, prefetch_count)),
            ),
            RankingKind::ScoreFusion(fusion) => {
                ("dbsf", check_weights(&fusion.weights, prefetch_count))
            }
            RankingKind::Formula(formula) => ("formula", formula.validate(prefetch_count)),
        };
        result.map_err(|error| error.add_context(name))
    }
}

fn check_weights(weights: &[f32], prefetch_count: usize) -> Result<()> {
    if !weights.is_empty() && weights.len() != prefetch_count {
        return Err(Error::invalid_argument(format!(
            "weights has {} elements, but prefetch has {prefetch_count}",
            weights.len()
        )));
    }
    weights.iter().enumerate().try_for_each(|(index, &weight)| {
        check_range(
            &format!("weights[{index}]"),
            weight,
            0.0..=MAX_FUSION_WEIGHT,
        )
    })
}

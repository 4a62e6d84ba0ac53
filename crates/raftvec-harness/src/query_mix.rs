//! Which queries carry a token, filter, and return payloads.

use raftvec_synthetic::Passage;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::payload::BUCKET_COUNT;
use crate::{NEIGHBOR_COUNT, RowFilter};

/// In a dataset with payloads, one query in this many filters and returns payloads.
const FILTERED_QUERY_PERIOD: u64 = 3;
const FILTERED_NEIGHBOR_COUNT: usize = 40;
/// Their bucket ranges match 2%, 10% or 50% of the rows. Half of them also require a language.
const FILTERED_BUCKET_COUNTS: [u16; 3] = [20, 100, 500];

/// What a query asks for, besides its tenant and vector.
#[derive(Clone, Copy, Debug)]
pub struct QueryParameters {
    /// The number of neighbors.
    pub k: usize,
    /// Restricts the candidates.
    pub filter: Option<RowFilter>,
    /// Whether each hit carries its payload.
    pub returns_payloads: bool,
}

impl QueryParameters {
    pub(crate) fn matches_filter(&self, passage: Passage) -> bool {
        self.filter
            .is_none_or(|filter| filter.matches_passage(passage))
    }
}

/// The distribution of a workload's queries.
#[derive(Clone, Copy, Debug)]
pub struct QueryMix {
    /// The share of queries that carry a token. The others are linearizable.
    pub token_percent: u8,
    /// If set, every query has this k and returns no payloads.
    pub k: Option<usize>,
    /// If set, every query has a filter that matches this fraction of the rows, rounded to a
    /// thousandth, and returns no payloads. The dataset must have payloads.
    pub selectivity: Option<f64>,
}

impl Default for QueryMix {
    fn default() -> Self {
        Self {
            token_percent: 80,
            k: None,
            selectivity: None,
        }
    }
}

impl QueryMix {
    /// Spreads the queries without a token evenly.
    pub(crate) fn uses_token(&self, query_index: u64) -> bool {
        let tokenless_percent = 100 - u64::from(self.token_percent);
        query_index * tokenless_percent % 100 >= tokenless_percent
    }

    pub(crate) fn select_parameters(
        &self,
        query_index: u64,
        has_payloads: bool,
    ) -> QueryParameters {
        let hash_index = |seed| xxh3_64_with_seed(&query_index.to_le_bytes(), seed);
        let is_uniform = self.k.is_some() || self.selectivity.is_some() || !has_payloads;
        if is_uniform || !hash_index(0).is_multiple_of(FILTERED_QUERY_PERIOD) {
            let create_filter = |selectivity: f64| {
                let bucket_count = (selectivity * f64::from(BUCKET_COUNT)).round() as u16;
                RowFilter::new(
                    hash_index(1 << 32),
                    bucket_count.clamp(1, BUCKET_COUNT),
                    false,
                )
            };
            return QueryParameters {
                k: self.k.unwrap_or(NEIGHBOR_COUNT),
                filter: self.selectivity.map(create_filter),
                returns_payloads: false,
            };
        }
        let choice = hash_index(2 << 32) as usize;
        let bucket_count = FILTERED_BUCKET_COUNTS[choice % FILTERED_BUCKET_COUNTS.len()];
        QueryParameters {
            k: FILTERED_NEIGHBOR_COUNT,
            filter: Some(RowFilter::new(
                hash_index(1 << 32),
                bucket_count,
                choice.is_multiple_of(2),
            )),
            returns_payloads: true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_share_follows_token_percent() {
        for token_percent in [0, 30, 80, 100] {
            let mix = QueryMix {
                token_percent,
                ..QueryMix::default()
            };
            let token_count = (0..100).filter(|&index| mix.uses_token(index)).count();
            assert_eq!(token_count, usize::from(token_percent));
        }
    }

    #[test]
    fn filter_matches_the_requested_fraction() {
        let mix = QueryMix {
            selectivity: Some(0.1),
            ..QueryMix::default()
        };
        let parameters = mix.select_parameters(7, true);
        let passages = (0..20_000).map(|id| Passage {
            tenant: 0,
            id,
            revision: 0,
        });
        let match_count = passages
            .filter(|&passage| parameters.matches_filter(passage))
            .count();
        assert!((1_850..2_150).contains(&match_count), "{match_count}");
    }

    #[test]
    fn a_third_of_the_default_mix_filters_if_there_are_payloads() {
        let count_filtered = |has_payloads| {
            (0..3_000)
                .filter_map(|index| {
                    QueryMix::default()
                        .select_parameters(index, has_payloads)
                        .filter
                })
                .count()
        };
        assert!((900..1_100).contains(&count_filtered(true)));
        assert_eq!(count_filtered(false), 0);
    }
}

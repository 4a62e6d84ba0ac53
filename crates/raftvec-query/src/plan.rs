//! What a query asks for.

use std::num::NonZeroU32;

use raftvec_api::limits::MAX_K;
use raftvec_api::{
    ComparisonMode, Error, Filter, ItemId, Order, Projection, QueryCursor, Ranking, Result,
    SparseVector, TermStatistics, Vector,
};

/// The number of hits or groups of a request without a limit.
pub const DEFAULT_LIMIT: u32 = 10;

/// One query. The default lists the first [`DEFAULT_LIMIT`] ids.
#[derive(Default)]
pub struct QueryPlan {
    /// Without one, the hits are in id order.
    pub scoring: Option<Scoring>,
    /// Instead of `scoring`: orders the hits by a payload key.
    pub order: Option<Order>,
    /// If there are any, their hits are the only candidates.
    pub prefetch: Vec<Prefetch>,
    /// Selects hits that are not near each other.
    pub mmr: Option<Mmr>,
    /// The condition on every hit, also of the prefetches.
    pub filter: Option<Filter>,
    /// Compares with every vector instead of using the index, also in the prefetches.
    pub is_exact: bool,
    /// Omits the hits whose score is not better than this.
    pub score_threshold: Option<f32>,
    /// The greatest number of hits.
    pub limit: Option<NonZeroU32>,
    /// The number of best hits to skip.
    pub offset: u32,
    /// Replaces `offset`.
    pub search_after: Option<SearchAfter>,
    /// The parts of each hit to return.
    pub projection: Projection,
}

/// A query whose hits another one scores again. The fields are as in [`QueryPlan`].
#[expect(missing_docs)]
pub struct Prefetch {
    pub scoring: Scoring,
    pub prefetch: Vec<Self>,
    pub filter: Option<Filter>,
    pub is_exact: bool,
    pub score_threshold: Option<f32>,
    pub limit: Option<NonZeroU32>,
}

/// What gives the hits their scores.
pub enum Scoring {
    /// A dense vector of the request.
    Vector(Vector),
    /// A sparse vector or a text of the request.
    SparseVector(Box<SparseVector>),
    /// A fusion or a formula, which needs a prefetch.
    Ranking(Box<Ranking>),
    /// Vectors, some of which may be those of items. Such an item is not a hit.
    Examples(Box<Examples>),
}

/// The vectors of a query by id, of a recommendation or of a discovery.
#[derive(Default)]
pub struct Examples {
    /// Without one, the query is the mean of the positive examples, plus its difference from the mean
    /// of the negative ones. The vector of a single item may then be sparse.
    pub mode: Option<ComparisonMode>,
    /// That of [`ComparisonMode::Discover`].
    pub target: Option<Example>,
    /// What the hits should be near.
    pub positive: Vec<Example>,
    /// What they should be far from.
    pub negative: Vec<Example>,
    /// The name of the generation or the sparse field.
    pub generation: String,
    /// As in [`Vector::model`].
    pub model: String,
    /// Where the items are, if not in the query's tenants and generation.
    pub lookup: Option<Lookup>,
}

/// The source of the items of [`Examples`].
pub struct Lookup {
    /// It names a collection and a tenant.
    pub session: raftvec_client::Session,
    /// The name of their generation or sparse field.
    pub generation: String,
}

/// A vector of [`Examples`].
pub enum Example {
    /// A dense vector of the request.
    Vector(Vector),
    /// The stored vector of an item, which must exist in exactly one of the query's tenants.
    Item(ItemId),
}

/// The parameters of maximal marginal relevance.
#[derive(Clone, Copy)]
pub struct Mmr {
    /// From 0, which keeps the nearest hits, to 1. The default is 0.5.
    pub diversity: Option<f32>,
    /// The number of nearest items to select from. The default is the limit.
    pub candidates_limit: Option<NonZeroU32>,
}

/// The last hit of the previous page.
pub struct SearchAfter {
    /// The default for the first page.
    pub position: QueryCursor,
    /// The hit's tenant, which a query of several tenants needs.
    pub tenant: Option<String>,
    /// The previous page's [`crate::SearchResult::statistics`].
    pub statistics: Vec<TermStatistics>,
}

impl QueryPlan {
    /// Returns the limit plus the offset.
    pub(crate) fn get_hit_count(&self) -> u32 {
        self.get_limit().saturating_add(self.offset)
    }

    fn get_limit(&self) -> u32 {
        self.limit.map_or(DEFAULT_LIMIT, NonZeroU32::get)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        if self.get_hit_count() as usize > MAX_K {
            return Err(Error::invalid_argument(format!(
                "limit {} plus offset {} exceeds {MAX_K}",
                self.get_limit(),
                self.offset
            )));
        }
        (self.mmr.iter().try_for_each(Mmr::validate))
            .map_err(|error| error.add_context("query"))?;
        if self.scoring.is_none() && self.score_threshold.is_some() {
            return Err(Error::invalid_argument("score_threshold needs a query"));
        }
        if self.order.is_some() && !self.prefetch.is_empty() {
            return Err(Error::invalid_argument("order_by takes no prefetch"));
        }
        if !self.prefetch.is_empty() && (self.scoring.is_none() || self.search_after.is_some()) {
            return Err(Error::invalid_argument(
                "prefetch needs a query, and takes no search_after",
            ));
        }
        check_prefetch_limits(&self.prefetch)?;
        if self.search_after.is_some()
            && (self.scoring.is_none() || self.offset > 0 || self.mmr.is_some())
        {
            return Err(Error::invalid_argument(
                "search_after needs a query, and takes neither offset nor mmr",
            ));
        }
        Ok(())
    }
}

fn check_prefetch_limits(prefetch: &[Prefetch]) -> Result<()> {
    prefetch.iter().enumerate().try_for_each(|(index, part)| {
        match part.limit.filter(|limit| limit.get() as usize > MAX_K) {
            Some(limit) => Err(Error::invalid_argument(format!(
                "limit {limit} exceeds {MAX_K}"
            ))),
            None => check_prefetch_limits(&part.prefetch),
        }
        .map_err(|error| error.add_context(format_args!("prefetch[{index}]")))
    })
}

impl Mmr {
    fn validate(&self) -> Result<()> {
        let message = match (self.diversity, self.candidates_limit) {
            (Some(diversity), _) if !(0.0..=1.0).contains(&diversity) => {
                format!("mmr.diversity is {diversity}; it must be from 0 to 1")
            }
            (_, Some(limit)) if limit.get() as usize > MAX_K => {
                format!("mmr.candidates_limit is {limit}; the limit is {MAX_K}")
            }
            _ => return Ok(()),
        };
        Err(Error::invalid_argument(message))
    }
}

//! Evaluates sparse queries, and reads the sparse vectors of items.

use std::cmp::Ordering;

use raftvec_api::{
    Error, Hit, Metric, Projection, Query, QueryResult, Result, SparseModifier, SparseVector,
    TermStatistics,
};
use raftvec_index::Neighbor;
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_resources::Deadline;
use raftvec_sparse::{InputError, RowSelector, SparseIndex};

use super::section::iter_section;
use crate::exact_ranking::ExactRanking;
use crate::filter::ItemFilter;
use crate::item::{Id, ItemTable};
use crate::read::{check_deadline, create_deadline_error};
use crate::rows::Location;
use crate::tenant::Tenant;
use crate::view::View;

/// Finding one term of one row takes about this long.
const TERM_LOOKUP_NS: usize = 50;
/// A filter's matches are scored one by one if it keeps at most one item in this many.
const ITEMS_PER_LISTED_MATCH: u64 = 32;
/// Visiting this many postings takes about a millisecond.
const MAX_CHEAP_POSTING_COUNT: u64 = 1 << 20;
/// Testing an item's payload takes about as long as visiting this many postings.
const POSTINGS_PER_FILTERED_ITEM: u64 = 512;

/// A query whose values include the field's modifier, and the postings that it searches.
struct WeightedQuery<'a> {
    index: &'a SparseIndex,
    tenant: &'a Tenant,
    vector: raftvec_sparse::SparseVector,
}

impl WeightedQuery<'_> {
    fn score_row(&self, row: u64) -> Option<Neighbor> {
        let score = self.index.score_row(self.tenant.id, &self.vector, row)?;
        Some(Neighbor { row, score })
    }
}

struct ItemSelector<'a, F> {
    items: &'a ItemTable,
    deadline: &'a Deadline,
    accepts_row: F,
}

impl<F: Fn(u64) -> bool> RowSelector for ItemSelector<'_, F> {
    fn accepts_row(&self, row: u64) -> bool {
        (self.accepts_row)(row)
    }

    fn compare_tied_rows(&self, left: u64, right: u64) -> Ordering {
        find_id(self.items, left).cmp(&find_id(self.items, right))
    }

    fn is_cancelled(&self) -> bool {
        self.deadline.is_expired()
    }
}

fn find_id(items: &ItemTable, row: u64) -> Option<Id<'_>> {
    Some(items.get_key(items.find_live_row(row)?).id)
}

fn convert_input_error(error: InputError) -> Error {
    Error::invalid_argument(format!("sparse_vector: {error}"))
}

impl View {
    /// `vector` is `query.sparse_vector`.
    pub fn query_sparse_field(
        &self,
        tenant: &Tenant,
        query: &Query,
        vector: &SparseVector,
        deadline: &Deadline,
    ) -> Result<(QueryResult, Vec<Location>)> {
        let field_index = self.config.spec.find_sparse_field(&vector.field)?;
        let index = &self.sparse_indexes.fields[field_index].index;
        check_deadline(deadline, vector.indices.len() * TERM_LOOKUP_NS)?;
        let mut result = QueryResult {
            generation: vector.field.clone(),
            metric: Metric::Dot.into(),
            has_id_order: true,
            ..QueryResult::default()
        };
        let create_vector = match query.has_idf_weights {
            true => raftvec_sparse::SparseVector::from_weighted_query,
            false => raftvec_sparse::SparseVector::new,
        };
        let mut vector = create_vector(vector.indices.clone(), vector.values.clone())
            .map_err(convert_input_error)?;
        if self.config.spec.sparse_fields[field_index].modifier() == SparseModifier::Idf {
            let mut statistics = index.count_terms(tenant.id, &vector);
            if !query.has_idf_weights && !query.only_statistics {
                vector = (statistics.apply_idf(&vector))
                    .map_err(|error| convert_input_error(error).add_context("with the IDF"))?;
            }
            if is_enabled(Mutation::OmitShardStatistics) && self.config.shard_index % 2 == 1 {
                statistics = SparseIndex::default().count_terms(tenant.id, &vector);
            }
            result.statistics = Some(Box::new(TermStatistics {
                item_count: statistics.row_count,
                document_frequencies: statistics.document_frequencies,
            }));
        }
        if query.only_statistics {
            return Ok((result, Vec::new()));
        }
        let weighted = WeightedQuery {
            index,
            tenant,
            vector,
        };
        let rows = self
            .rank_sparse_rows(&weighted, query, deadline)?
            .into_iter();
        let (locations, scores): (Vec<_>, Vec<_>) = rows
            .filter_map(|Neighbor { row, score }| Some((self.items.find_live_row(row)?, score)))
            .unzip();
        let page = self.get_items(&locations, query.projection.as_ref(), deadline)?;
        result.hits = Vec::from_iter(std::iter::zip(page.items, scores).map(|(item, score)| Hit {
            item: Some(item),
            score,
            ..Hit::default()
        }));
        Ok((result, locations))
    }

    fn rank_sparse_rows(
        &self,
        weighted: &WeightedQuery<'_>,
        query: &Query,
        deadline: &Deadline,
    ) -> Result<Vec<Neighbor>> {
        let (items, tenant, k) = (&self.items, weighted.tenant, query.k as usize);
        let mut ranking = ExactRanking::new(Metric::Dot, k, query.search_after.as_deref())?;
        let filter = (query.filter.as_ref())
            .map(|filter| self.create_item_filter(tenant, Some(filter), deadline))
            .transpose()?;
        let max_listed_count = tenant.item_count / ITEMS_PER_LISTED_MATCH;
        if let Some(filter) =
            (filter.as_ref()).filter(|filter| filter.has_few_matches(max_listed_count))
        {
            for item in filter.iter_matches() {
                check_deadline(deadline, weighted.vector.len() * TERM_LOOKUP_NS)?;
                if let Some(neighbor) = weighted.score_row(items.get_row_number(item)) {
                    ranking.offer_row(neighbor, || Some(items.get_key(item).id));
                }
            }
            return Ok(ranking.into_neighbors());
        }
        let test_item = filter.as_ref().map(ItemFilter::create_item_test);
        let is_after_cursor = |row| {
            let candidate = weighted.score_row(row).zip(find_id(items, row));
            candidate
                .is_some_and(|(neighbor, id)| ranking.is_after_cursor(neighbor.score + 0.0, id))
        };
        let selector = ItemSelector {
            items,
            deadline,
            accepts_row: |row| {
                (test_item.as_ref()).is_none_or(|test| items.find_live_row(row).is_some_and(test))
                    && (query.search_after.is_none() || is_after_cursor(row))
            },
        };
        let rows = (weighted.index).search(tenant.id, &weighted.vector, k, &selector);
        for scored in rows.map_err(|_| create_deadline_error())? {
            let (row, score) = (scored.row, scored.score);
            ranking.offer_row(Neighbor { row, score }, || find_id(items, row));
        }
        Ok(ranking.into_neighbors())
    }

    /// Returns whether `query` is sparse and may take more than about a millisecond.
    pub fn is_costly_sparse_query(&self, tenant_name: &str, query: &Query) -> bool {
        query.sparse_vector.as_ref().is_some_and(|vector| {
            let filter_cost = u64::from(query.filter.is_some()) * POSTINGS_PER_FILTERED_ITEM;
            let item_count = self.get_tenant(tenant_name).item_count;
            item_count * (vector.indices.len() as u64 + filter_cost) > MAX_CHEAP_POSTING_COUNT
        })
    }

    /// Returns the item's sparse vectors that `projection` selects.
    pub fn read_sparse_vectors(
        &self,
        item: Location,
        projection: &Projection,
    ) -> Vec<SparseVector> {
        let section = self.items.get_section(item);
        let vectors = iter_section(&section).filter_map(|stored| {
            let field = &self.config.spec.sparse_fields.get(stored.field_index)?.name;
            let (indices, values) = projection
                .has_generation(field)
                .then(|| stored.decode_terms())?;
            Some(SparseVector::new(field, indices, values))
        });
        vectors.collect()
    }
}

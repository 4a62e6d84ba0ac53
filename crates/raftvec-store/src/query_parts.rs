//! Evaluates all parts of a query on one view. See journal/1741-prefetch-and-fusion.md.

use std::collections::{BTreeSet, HashMap, HashSet};

use raftvec_api::formula_variable::Kind as VariableKind;
use raftvec_api::{
    Candidates, Filter, Formula, Hit, HitSelection, Item, ItemId, Metric, OmittedData, PayloadPath,
    Projection, Query, QueryResult, Result, extract_formula_value,
};
use raftvec_resources::Deadline;

use crate::read::check_deadline;
use crate::rows::Location;
use crate::view::View;

/// Sending this much of the candidates' data costs about as much as a second request for the results'.
const MAX_CANDIDATE_DATA_BYTES: usize = 512 << 10;

/// The location of every hit so far. A view has no id map, so finding an id again may scan a segment.
type Locations = HashMap<ItemId, Location>;

fn get_id(hit: &Hit) -> Option<&ItemId> {
    hit.item.as_ref()?.id.as_ref()
}

/// Returns the search of `part` alone, with the `filter` and `exact` of all parts in `path`.
fn extract_search(part: &Query, path: &[&Query]) -> Query {
    let filters = Vec::from_iter(path.iter().flat_map(|part| &part.filter));
    Query {
        vector: part.vector.clone(),
        sparse_vector: part.sparse_vector.clone(),
        has_idf_weights: part.has_idf_weights,
        k: part.k,
        effective_k: part.effective_k,
        selection: Some(combine_selections(part, path)),
        exact: path.iter().any(|part| part.exact),
        filter: match filters[..] {
            [] => None,
            [filter] => Some(filter.clone()),
            _ => Some(Filter::and(filters.iter().copied().cloned())),
        },
        ..Query::default()
    }
}

/// Returns which hits of `part` can reach the result of the first part of `path`.
fn combine_selections(part: &Query, path: &[&Query]) -> HitSelection {
    let mut combined = part.selection.unwrap_or_default();
    let mut min_kept_count = u32::MAX;
    for &step in path {
        let selection = step.selection.unwrap_or_default();
        if let Some(threshold) = step.score_threshold.or(selection.score_threshold) {
            // Which of two thresholds is stricter depends on the metric, so the second counts as another.
            combined.has_other_threshold |= step.vector != part.vector
                || *combined.score_threshold.get_or_insert(threshold) != threshold;
        }
        combined.tenant_count = combined.tenant_count.max(selection.tenant_count);
        let kept_count = match selection {
            HitSelection {
                min_kept_count: count @ 1..,
                ..
            } => count,
            HitSelection { merged_k, .. } => merged_k.max(step.k),
        };
        min_kept_count = min_kept_count.min(kept_count);
    }
    HitSelection {
        min_kept_count,
        ..combined
    }
}

/// Returns whether `predicate` holds for the search of a part of `query` that has no prefetch.
pub(crate) fn has_search(
    query: &Query,
    ancestors: &[&Query],
    predicate: &impl Fn(&Query) -> bool,
) -> bool {
    let path = [ancestors, &[query]].concat();
    match query.prefetch.is_empty() {
        true => predicate(&extract_search(query, &path)),
        false => (query.prefetch.iter()).any(|part| has_search(part, &path, predicate)),
    }
}

impl View {
    /// Evaluates a query with or without prefetches.
    pub fn evaluate_query(
        &self,
        tenant: &str,
        query: &Query,
        deadline: &Deadline,
    ) -> Result<QueryResult> {
        if query.prefetch.is_empty() {
            let (mut result, _) = self.query_items(tenant, query, deadline)?;
            let metric = result.metric();
            (result.hits).retain(|hit| query.passes_threshold(hit.score, metric));
            return Ok(result);
        }
        let mut locations = Locations::new();
        let mut result = self.evaluate_part(tenant, query, &[], &mut locations, deadline)?;
        if !query.defers_ranking {
            // A filter that was stopped has returned arbitrary matches, on which a formula may fail.
            check_deadline(deadline, 0)?;
            let mut candidates = Candidates::default();
            candidates.add_result(query, 0, result)?;
            result = candidates.into_ranked_result(query)?;
        }
        let dense_vector = query.find_dense_vector();
        if let Some(vector) = dense_vector {
            result.generation.clone_from(&vector.generation);
        }
        let alias_projection =
            self.limit_projection_to_alias(query.projection.as_ref(), dense_vector);
        let mut projection = alias_projection.as_ref().or(query.projection.as_ref());
        let locations = Vec::from_iter(
            result
                .hits
                .iter()
                .filter_map(get_id)
                .map(|id| locations[id]),
        );
        if (query.view.as_ref()).is_some_and(|request| request.omitted_data_retention_ms > 0) {
            let is_large = |projection: &mut &Projection| {
                self.estimate_projected_bytes(&locations, projection) > MAX_CANDIDATE_DATA_BYTES
            };
            result.omitted_data = projection.take_if(is_large).map(|projection| {
                Box::new(OmittedData {
                    projection: Some(projection.clone()),
                    ..OmittedData::default()
                })
            });
        }
        let page = self.get_items(&locations, projection, deadline)?;
        for (hit, item) in std::iter::zip(&mut result.hits, page.items) {
            hit.item = Some(item);
        }
        Ok(result)
    }

    /// Returns an upper bound on the stored bytes that `projection` reads for the items at `locations`.
    fn estimate_projected_bytes(&self, locations: &[Location], projection: &Projection) -> usize {
        let mut byte_count = 0;
        for &location in locations {
            byte_count += usize::from(projection.payload) * self.items.get_payload_length(location)
                + usize::from(projection.vectors)
                    * self.items.get_record(location).get_section_bytes();
        }
        let generations = self.generations.iter().filter(|generation| {
            projection.vectors
                && (projection.has_generation(generation.get_name())
                    || projection.has_generation("") && self.has_unnamed_alias(generation))
        });
        let value_count: usize = generations
            .map(|generation| generation.metadata.spec.dimension as usize)
            .sum();
        byte_count + locations.len() * value_count * size_of::<f32>()
    }

    /// Returns the result of `part` as with `defers_ranking`. `ancestors` are the parts above it.
    fn evaluate_part(
        &self,
        tenant: &str,
        part: &Query,
        ancestors: &[&Query],
        locations: &mut Locations,
        deadline: &Deadline,
    ) -> Result<QueryResult> {
        check_deadline(deadline, 0)?;
        let path = [ancestors, &[part]].concat();
        if part.prefetch.is_empty() {
            let (result, hit_locations) =
                self.query_items(tenant, &extract_search(part, &path), deadline)?;
            locations.extend(
                result
                    .hits
                    .iter()
                    .filter_map(get_id)
                    .cloned()
                    .zip(hit_locations),
            );
            return Ok(result);
        }
        let prefetch = part.prefetch.iter().enumerate().map(|(index, part)| {
            (self.evaluate_part(tenant, part, &path, locations, deadline))
                .map_err(|error| error.add_context(format_args!("prefetch[{index}]")))
        });
        let prefetch = prefetch.collect::<Result<Vec<_>>>()?;
        // These include every hit of this shard that remains after the merge with the other shards.
        let hits = prefetch.iter().flat_map(|result| &result.hits);
        let ids = Vec::from_iter(
            BTreeSet::from_iter(hits.filter_map(get_id))
                .into_iter()
                .cloned(),
        );
        let result = if part.ranking.is_some() {
            let mut hits = Vec::from_iter(ids.iter().map(|id| Hit {
                item: Some(Item {
                    id: Some(id.clone()),
                    ..Item::default()
                }),
                ..Hit::default()
            }));
            if let Some(formula) = part.get_formula() {
                self.read_variables(tenant, formula, &ids, locations, &mut hits, deadline)?;
            }
            QueryResult {
                metric: Metric::Dot.into(),
                hits,
                ..QueryResult::default()
            }
        } else {
            let search = Query {
                k: ids.len().max(1) as u32,
                effective_k: None,
                exact: true,
                filter: Some(Filter::has_id(ids)),
                ..extract_search(part, &[])
            };
            self.query_items(tenant, &search, deadline)?.0
        };
        Ok(QueryResult { prefetch, ..result })
    }

    /// Sets the `variables` of `hits`, which are those of `ids`.
    fn read_variables(
        &self,
        tenant_name: &str,
        formula: &Formula,
        ids: &[ItemId],
        locations: &Locations,
        hits: &mut [Hit],
        deadline: &Deadline,
    ) -> Result<()> {
        let tenant = self.get_tenant(tenant_name);
        for variable in &formula.variables {
            let values: Vec<f64> = match &variable.kind {
                Some(VariableKind::Condition(condition)) => {
                    let filter =
                        Filter::and([Filter::has_id(ids.iter().cloned()), condition.clone()]);
                    let filter = self.create_item_filter(&tenant, Some(&filter), deadline)?;
                    let matches: HashSet<_> = (filter.iter_matches())
                        .map(|item| self.items.get_key(item).id.to_message())
                        .collect();
                    ids.iter().map(|id| matches.contains(id).into()).collect()
                }
                Some(kind @ (VariableKind::NumberKey(key) | VariableKind::DatetimeKey(key))) => {
                    let path = PayloadPath::parse_as(key, true)?;
                    let is_datetime = matches!(kind, VariableKind::DatetimeKey(_));
                    let values = ids.iter().map(|id| {
                        let payload = &self.items.get_payload(locations[id]);
                        check_deadline(deadline, payload.len())?;
                        Ok(extract_formula_value(&path, is_datetime, payload))
                    });
                    values.collect::<Result<_>>()?
                }
                Some(VariableKind::PrefetchIndex(_)) | None => vec![0.0; ids.len()],
            };
            for (hit, value) in std::iter::zip(&mut *hits, values) {
                hit.variables.push(value);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use raftvec_api::Vector;

    use super::*;

    #[test]
    fn search_of_a_prefetch_has_the_limits_and_thresholds_of_the_parts_above_it() {
        let create_part = |value: f32, k, score_threshold| Query {
            vector: Some(Vector {
                values: value.to_le_bytes().to_vec().into(),
                ..Vector::default()
            }),
            k,
            score_threshold,
            ..Query::default()
        };
        let shard_part = Query {
            selection: Some(HitSelection {
                shard_count: 16,
                merged_k: 100,
                ..HitSelection::default()
            }),
            ..create_part(1.0, 16, None)
        };
        for (root, part, expected) in [
            (
                create_part(1.0, 5, None),
                create_part(1.0, 100, None),
                (5, None, false),
            ),
            (
                create_part(2.0, 5, None),
                create_part(1.0, 100, Some(0.5)),
                (5, Some(0.5), false),
            ),
            (
                create_part(1.0, 5, Some(0.5)),
                create_part(1.0, 100, None),
                (5, Some(0.5), false),
            ),
            (
                create_part(1.0, 5, Some(0.5)),
                create_part(1.0, 100, Some(0.5)),
                (5, Some(0.5), false),
            ),
            (
                create_part(1.0, 5, Some(0.5)),
                create_part(1.0, 100, Some(0.3)),
                (5, Some(0.5), true),
            ),
            (
                create_part(2.0, 5, Some(0.5)),
                create_part(1.0, 100, None),
                (5, None, true),
            ),
            (create_part(1.0, 50, None), shard_part, (50, None, false)),
        ] {
            let selection = extract_search(&part, &[&root, &part]).selection.unwrap();
            assert_eq!(
                (
                    selection.min_kept_count,
                    selection.score_threshold,
                    selection.has_other_threshold
                ),
                expected
            );
        }
    }
}

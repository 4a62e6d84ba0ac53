//! Combines the results of the shards that one request spans.

use std::collections::{BTreeMap, HashMap, HashSet};

use prost::Message;
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::{
    Description, Error, ErrorCode, GenerationStatus, ItemId, ItemPage, OrderedItems, Query,
    QueryResult, ReadResponse, Result, Scroll, SessionToken, TenantStatus, ValueCounts,
    WriteResponse,
};

const MAX_PAGE_BYTES: usize = MAX_MESSAGE_BYTES / 2;

macro_rules! define_extractors {
    ($($function:ident: $variant:ident => $output:ty),* $(,)?) => {
        $(pub(crate) fn $function(response: ReadResponse) -> Result<$output> {
            match response.result {
                Some(ReadResult::$variant(result)) => Ok(result),
                _ => Err(Error::unavailable(concat!("the response has no ", stringify!($variant), " result"))),
            }
        })*
    };
}

define_extractors! {
    extract_value_counts: ValueCounts => ValueCounts,
    extract_ordered_items: OrderedItems => OrderedItems,
    extract_query_result: Query => QueryResult,
    extract_page: Page => ItemPage,
    extract_count: Count => u64,
    extract_description: Description => Description,
}

/// A write is acknowledged if all shards applied it, refused if all refused it, and otherwise
/// unknown.
pub(crate) fn merge_write_results(
    results: Vec<(u32, Result<WriteResponse>)>,
) -> Result<WriteResponse> {
    let shard_count = results.len();
    let mut merged = WriteResponse::default();
    let (mut unfinished_shard_indexes, mut errors) = (Vec::new(), Vec::new());
    for (shard_index, result) in results {
        match result {
            Ok(response) => {
                merged
                    .token
                    .get_or_insert_default()
                    .merge(&response.token.unwrap_or_default());
                merged.affected_count += response.affected_count;
                merged.item_versions.extend(response.item_versions);
            }
            Err(error) => {
                unfinished_shard_indexes.push(shard_index);
                errors.push(error);
            }
        }
    }
    let applied_count = shard_count - errors.len();
    let Some(mut error) = merge_errors(errors) else {
        return Ok(merged);
    };
    if let Some(applied_token) = &merged.token {
        let message =
            format!("the write applied on {applied_count} of {shard_count} shards: {error}");
        error = Error {
            token: error.token,
            ..Error::outcome_unknown(message)
        }
        .add_token(applied_token);
    }
    Err(Error {
        unfinished_shard_indexes,
        ..error
    })
}

/// Picks the error that matters most to the caller: an unknown outcome, then one that a retry
/// cannot resolve. Its token covers all of `errors`.
pub(super) fn merge_errors(errors: Vec<Error>) -> Option<Error> {
    let missing_count = errors.iter().map(|error| error.missing_count).sum();
    let mut token = SessionToken::default();
    for shard_token in errors.iter().filter_map(|error| error.token.as_ref()) {
        token.merge(shard_token);
    }
    let is_truncated = errors.iter().any(Error::has_truncated_token);
    let mut error = errors.into_iter().min_by_key(|error| match error.code() {
        ErrorCode::OutcomeUnknown => 0,
        // This may be a `RecordRefusal`, whose cause is the error of another shard.
        ErrorCode::FailedPrecondition => 2,
        ErrorCode::Unavailable | ErrorCode::Overloaded => 3,
        _ => 1,
    })?;
    if error.code() == ErrorCode::GenerationIncomplete && error.missing_count != missing_count {
        error.message = format!(
            "{missing_count} vectors are missing in total; on one shard: {}",
            error.message
        );
        error.missing_count = missing_count;
    }
    if is_truncated {
        error.token = Some(Box::default());
    }
    Some(error.add_token(&token))
}

pub(crate) fn merge_read_results(
    operation: &Operation,
    results: Vec<Result<ReadResponse>>,
) -> Result<ReadResponse> {
    let errors = results
        .iter()
        .filter_map(|result| result.as_ref().err().cloned());
    if let Some(error) = merge_errors(errors.collect()) {
        return Err(error);
    }
    let mut token = SessionToken::default();
    let responses = results.into_iter().flatten().inspect(|response| {
        response
            .token
            .iter()
            .for_each(|shard_token| token.merge(shard_token));
    });
    let result = match operation {
        Operation::Query(query) => {
            let parts = responses.map(extract_query_result).collect::<Result<_>>()?;
            ReadResult::Query(merge_hits(parts, query))
        }
        Operation::Get(get) => {
            let pages = responses.map(extract_page).collect::<Result<_>>()?;
            ReadResult::Page(order_by_ids(pages, &get.ids))
        }
        Operation::Scroll(scroll) => {
            let pages = responses.map(extract_page).collect::<Result<_>>()?;
            ReadResult::Page(merge_scroll_pages(pages, scroll)?)
        }
        Operation::ExportRows(_) | Operation::ListPlacements(_) => {
            return Err(Error::invalid_argument("target.route is missing"));
        }
        Operation::Count(_) => ReadResult::Count(responses.map(extract_count).sum::<Result<_>>()?),
        Operation::Facet(_) | Operation::OrderedScroll(_) => {
            unreachable!("`StreamingMerge` merges these responses")
        }
        Operation::Describe(_) => {
            let parts = responses
                .map(extract_description)
                .collect::<Result<Vec<_>>>()?;
            ReadResult::Description(merge_descriptions(&parts))
        }
    };
    Ok(ReadResponse {
        admission_limit: 0,
        view_position: None,
        queue_delay_us: 0,
        token: Some(token),
        result: Some(result),
    })
}

fn merge_hits(mut parts: Vec<QueryResult>, query: &Query) -> QueryResult {
    let has_id_order = query.exact || query.search_after.is_some();
    let mut merged = parts.pop().unwrap_or_default();
    merged.has_id_order = has_id_order;
    merged
        .hits
        .extend(parts.into_iter().flat_map(|part| part.hits));
    let metric = merged.metric();
    // Shards order the equal scores of an exact query by id too. Its result is therefore a prefix of
    // the result for any greater `k` under any layout, which `offset` pages rely on.
    merged.hits.sort_by(|left, right| {
        let [left_id, right_id] = [left, right].map(|hit| {
            hit.item
                .as_ref()
                .filter(|_| has_id_order)
                .map(|item| &item.id)
        });
        metric
            .compare_scores(left.score, right.score)
            .then_with(|| left_id.cmp(&right_id))
    });
    merged.hits.truncate(query.k as usize);
    merged
}

pub(super) fn check_page_size(page_bytes: usize, limit: u32) -> Result<()> {
    if page_bytes <= MAX_MESSAGE_BYTES {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the response for limit={limit} exceeds {MAX_MESSAGE_BYTES} bytes; request fewer results, or omit payloads or vectors"
    )))
}

fn order_by_ids(pages: Vec<ItemPage>, ids: &[ItemId]) -> ItemPage {
    let items_by_id: HashMap<_, _> = pages
        .iter()
        .flat_map(|page| &page.items)
        .map(|item| (item.id.as_ref(), item))
        .collect();
    let items = ids
        .iter()
        .filter_map(|id| items_by_id.get(&Some(id)).copied().cloned())
        .collect();
    ItemPage {
        items,
        next_id: None,
    }
}

fn merge_scroll_pages(pages: Vec<ItemPage>, scroll: &Scroll) -> Result<ItemPage> {
    // From this id on, some shard has items that it did not return.
    let first_unread_id = pages.iter().filter_map(|page| page.next_id.clone()).min();
    let mut items: Vec<_> = pages.into_iter().flat_map(|page| page.items).collect();
    items.retain(|item| first_unread_id.is_none() || item.id < first_unread_id);
    items.sort_by(|left, right| left.id.cmp(&right.id));
    let mut page_bytes = 0;
    let item_count = items
        .iter()
        .take(scroll.limit as usize)
        .take_while(|item| {
            page_bytes += item.encoded_len();
            scroll.fills_page || page_bytes <= MAX_PAGE_BYTES
        })
        .count();
    check_page_size(page_bytes, scroll.limit)?;
    let next_id = items
        .drain(item_count..)
        .next()
        .map_or(first_unread_id, |item| item.id);
    Ok(ItemPage { items, next_id })
}

pub(crate) fn merge_descriptions(parts: &[Description]) -> Description {
    let parts = Vec::from_iter(parts.iter().filter(|part| !part.lacks_schema));
    let mut placements = Vec::from_iter(parts.iter().flat_map(|part| part.placements.clone()));
    placements.sort_by(|left, right| left.tenant.cmp(&right.tenant));
    let mut declared_item_counts = BTreeMap::<u32, u64>::new();
    for (&shard_index, &item_count) in parts.iter().flat_map(|part| &part.declared_item_counts) {
        let total = declared_item_counts.entry(shard_index).or_default();
        *total = total.saturating_add(item_count);
    }
    let mut parts_by_tenant = BTreeMap::<&str, Vec<_>>::new();
    let mut declarations = Vec::new();
    for (shard_index, part) in std::iter::zip(0.., &parts) {
        let remote_names = list_remote_tenants(part, shard_index);
        for tenant in &part.tenants {
            match remote_names.contains(tenant.name.as_str()) {
                true => declarations.push(tenant),
                false => parts_by_tenant
                    .entry(&tenant.name)
                    .or_default()
                    .push(tenant),
            }
        }
    }
    // The home shard lists a declared tenant even if it is not among the tenant's shards, and then
    // it does not receive the tenant's activations.
    for tenant in declarations {
        parts_by_tenant.entry(&tenant.name).or_insert(vec![tenant]);
    }
    for tenant in parts.iter().flat_map(|part| &part.tenants) {
        if tenant.is_deleted {
            parts_by_tenant.remove(tenant.name.as_str());
        }
    }
    let tenants = parts_by_tenant.into_iter().map(|(name, mut tenant_parts)| {
        // A home shard of release 0.1.0 lists no placements.
        if tenant_parts.iter().any(|part| part.item_count > 0) {
            tenant_parts.retain(|part| part.item_count > 0);
        }
        let coverage = tenant_parts
            .iter()
            .map(|part| (part.item_count, &part.generations[..]));
        let (item_count, generations) = merge_coverage(&Vec::from_iter(coverage));
        let erasures = tenant_parts.iter().map(|part| part.erasures.as_ref());
        TenantStatus {
            erasures: raftvec_api::TenantErasures::merge_shards(erasures).omit_if_empty(),
            name: name.to_owned(),
            item_count,
            generations,
            is_deleted: false,
        }
    });
    let coverage: Vec<_> = parts
        .iter()
        .map(|part| (part.item_count, &part.generations[..]))
        .collect();
    let (item_count, generations) = merge_coverage(&coverage);
    let mut payload_indexes = parts
        .first()
        .map_or_else(Vec::new, |part| part.payload_indexes.clone());
    payload_indexes.retain(|spec| parts.iter().all(|part| part.payload_indexes.contains(spec)));
    let names = generations
        .iter()
        .flat_map(|status| &status.spec)
        .map(|spec| spec.name.clone());
    let partial_generations = Vec::from_iter(names.filter(|name| {
        !parts.iter().all(|part| {
            part.generations
                .iter()
                .flat_map(|status| &status.spec)
                .any(|spec| spec.name == *name)
        })
    }));
    Description {
        item_count,
        partial_generations,
        generations,
        payload_indexes,
        tenants: tenants.collect(),
        declared_item_counts,
        has_explicit_tenants: parts.iter().all(|part| part.has_explicit_tenants),
        has_dropped_generations: parts.iter().any(|part| part.has_dropped_generations),
        placements,
        lacks_schema: false,
        tenant_incarnation: 0,
        default_activations: BTreeMap::new(),
        repeated_activation_epochs: BTreeMap::new(),
    }
}

/// Lists the tenants whose home is the shard of `part`, and whose layout does not include it. Only a
/// description of all tenants has placements, and its parts start with the initial shards in order.
fn list_remote_tenants(part: &Description, shard_index: u32) -> HashSet<&str> {
    let placements = part.placements.iter().filter(|placement| {
        (placement.layout.as_ref())
            .is_some_and(|layout| !layout.shard_indexes.contains(&shard_index))
    });
    placements.map(|placement| &*placement.tenant).collect()
}

/// Merges each shard's item count and generations. On a shard that an unfinished change left
/// without a generation, that generation is inactive and every item lacks it.
fn merge_coverage(parts: &[(u64, &[GenerationStatus])]) -> (u64, Vec<GenerationStatus>) {
    let mut generations = Vec::<GenerationStatus>::new();
    for GenerationStatus { spec, .. } in parts.iter().flat_map(|(_, statuses)| *statuses) {
        let is_equivalent = |status: &GenerationStatus| {
            Option::zip(status.spec.as_ref(), spec.as_ref())
                .is_some_and(|(left, right)| left.is_equivalent(right))
        };
        if generations.iter().any(is_equivalent) {
            continue;
        }
        let mut merged = GenerationStatus {
            spec: spec.clone(),
            active: true,
            ..GenerationStatus::default()
        };
        for (item_count, statuses) in parts {
            let status = statuses.iter().find(|status| is_equivalent(status));
            merged.has_unnamed_alias |= status.is_some_and(|status| status.has_unnamed_alias);
            merged.active &= status.is_some_and(|status| status.active);
            merged.missing_count += status.map_or(*item_count, |status| status.missing_count);
            merged.unlinked_count += status.map_or(0, |status| status.unlinked_count);
        }
        generations.push(merged);
    }
    (
        parts.iter().map(|(item_count, _)| item_count).sum(),
        generations,
    )
}

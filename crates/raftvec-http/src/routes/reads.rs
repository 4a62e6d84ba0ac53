//! Retrieve, scroll and count.

use std::collections::HashSet;

use raftvec_api::{Error, ItemId, Scroll};
use raftvec_query::{check_vector_names, read_full_page};
use serde::Deserialize;
use serde_json::json;

use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::{Bounded, BoundedList};
use crate::json::filter::JsonFilter;
use crate::json::record::{Selection, VectorSelector, WithPayload, WithVector, measure_records};
use crate::json::{Ignored, PointId, ShardKey, Unsupported};
use crate::tenant_session::{ShardKeys, TenantSession};

const DEFAULT_SCROLL_LIMIT: u32 = 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RetrieveBody {
    ids: BoundedList<PointId>,
    shard_key: Option<ShardKeys>,
    with_payload: WithPayload,
    #[serde(alias = "with_vectors")]
    with_vector: WithVector,
}

pub async fn retrieve_points(context: Context) -> HttpResult {
    let body: RetrieveBody = context.parse_body()?;
    let selection = Selection::new(body.with_payload, body.with_vector, true);
    let tenant = TenantSession::open_one(&context, body.shard_key)?;
    check_vector_names(&tenant.session, &selection.to_projection()).await?;
    let mut seen_ids = HashSet::new();
    let distinct_ids = body
        .ids
        .into_iter()
        .map(ItemId::from)
        .filter(|id| seen_ids.insert(id.clone()))
        .collect();
    let items = tenant
        .session
        .get(distinct_ids, selection.to_projection())
        .await?;
    let records = Vec::from_iter(
        items
            .into_iter()
            .map(|item| selection.format_item(item, &tenant.shard_key)),
    );
    context
        .build_large_response(measure_records(&records), records)
        .await
}

pub async fn get_point(context: Context) -> HttpResult {
    let text = context.path.name.as_str();
    let number = text
        .parse::<u64>()
        .ok()
        .filter(|number| number.to_string() == text);
    let id = number.map_or_else(|| text.into(), ItemId::from);
    let selection = Selection::new(None, Some(Bounded(VectorSelector::All(true))), true);
    let tenant = TenantSession::open_one(&context, None)?;
    let mut items = tenant
        .session
        .get(vec![id.clone()], selection.to_projection())
        .await?;
    match items.pop() {
        Some(item) => Ok(context.build_response(selection.format_item(item, &tenant.shard_key))),
        None => Err(Error::not_found(format!("id {id} does not exist")).into()),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct ScrollBody {
    shard_key: Option<ShardKeys>,
    offset: Option<PointId>,
    limit: Option<u32>,
    filter: Option<JsonFilter>,
    with_payload: WithPayload,
    #[serde(alias = "with_vectors")]
    with_vector: WithVector,
    order_by: Unsupported,
}

pub async fn scroll_points(context: Context) -> HttpResult {
    let body: ScrollBody = context.parse_body()?;
    let selection = Selection::new(body.with_payload, body.with_vector, true);
    let tenant = TenantSession::open_one(&context, body.shard_key)?;
    check_vector_names(&tenant.session, &selection.to_projection()).await?;
    let scroll = Scroll {
        start_id: body.offset.map(Into::into),
        limit: body.limit.unwrap_or(DEFAULT_SCROLL_LIMIT),
        filter: body.filter.map(Into::into),
        projection: Some(selection.to_projection()),
        fills_page: true,
    };
    let page = read_full_page(&tenant.session, scroll).await?;
    let page = selection.format_page(page, &tenant.shard_key);
    context
        .build_large_response(measure_records(&page.points), page)
        .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "counts are always exact")]
struct CountBody {
    shard_key: Option<ShardKey>,
    filter: Option<JsonFilter>,
    exact: Ignored,
}

pub async fn count_points(context: Context) -> HttpResult {
    let body: CountBody = context.parse_body()?;
    let count = context
        .get_session(body.shard_key)?
        .count(body.filter.map(Into::into))
        .await?;
    Ok(context.build_response(json!({"count": count})))
}

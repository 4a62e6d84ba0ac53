//! Retrieve, scroll, count and facet.

use std::collections::HashSet;

use raftvec_api::match_value::Kind;
use raftvec_api::{Error, Facet, ItemId, OrderedItem, OrderedScroll, Scroll};
use raftvec_qdrant::encode_facet_hit;
use raftvec_query::{check_vector_names, read_full_page};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::{Bounded, BoundedList};
use crate::json::filter::JsonFilter;
use crate::json::order::JsonOrder;
use crate::json::record::{
    RecordPage, Selection, VectorSelector, WithPayload, WithVector, measure_records,
};
use crate::json::{Ignored, PointId, ShardKey};
use crate::response_format::PointsResult;
use crate::response_writer::ResponseWriter;
use crate::tenant_session::{ShardKeys, TenantSession};

const DEFAULT_FACET_LIMIT: u32 = 10;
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
struct ScrollBody {
    shard_key: Option<ShardKeys>,
    offset: Option<PointId>,
    limit: Option<u32>,
    filter: Option<JsonFilter>,
    with_payload: WithPayload,
    #[serde(alias = "with_vectors")]
    with_vector: WithVector,
    order_by: Option<JsonOrder>,
}

pub async fn scroll_points(context: Context) -> HttpResult {
    let body: ScrollBody = context.parse_body()?;
    let selection = Selection::new(body.with_payload, body.with_vector, true);
    let tenant = TenantSession::open_one(&context, body.shard_key)?;
    check_vector_names(&tenant.session, &selection.to_projection()).await?;
    let (limit, filter) = (
        body.limit.unwrap_or(DEFAULT_SCROLL_LIMIT),
        body.filter.map(Into::into),
    );
    let projection = Some(selection.to_projection());
    let page = match (body.order_by, body.offset) {
        (Some(_), Some(_)) => {
            return Err(
                Error::invalid_argument("order_by takes no offset; use its start_from").into(),
            );
        }
        (Some(JsonOrder(order)), None) => {
            let scroll = OrderedScroll {
                order: Some(order),
                limit,
                filter,
                projection,
            };
            let entries = tenant.session.scroll_in_order(scroll).await?;
            let points = Vec::from_iter(entries.into_iter().map(|OrderedItem { item, value }| {
                (selection.format_item(item.unwrap_or_default(), &tenant.shard_key))
                    .with_order_value(value)
            }));
            RecordPage {
                points,
                next_page_offset: None,
            }
        }
        (None, offset) => {
            let scroll = Scroll {
                start_id: offset.map(Into::into),
                limit,
                filter,
                projection,
                fills_page: true,
            };
            selection.format_page(
                read_full_page(&tenant.session, scroll).await?,
                &tenant.shard_key,
            )
        }
    };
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "counts are always exact")]
struct FacetBody {
    shard_key: Option<ShardKey>,
    key: String,
    limit: Option<u32>,
    filter: Option<JsonFilter>,
    exact: Ignored,
}

#[derive(Serialize)]
struct FacetHit {
    value: Value,
    count: u64,
}

#[derive(Serialize)]
struct FacetResult {
    hits: Vec<FacetHit>,
}

impl PointsResult for FacetResult {
    fn write_fields(&self, output: &mut ResponseWriter) -> std::io::Result<()> {
        (self.hits.iter())
            .try_for_each(|hit| output.write_field(1, &encode_facet_hit(&hit.value, hit.count)))
    }
}

pub async fn count_values(context: Context) -> HttpResult {
    let body: FacetBody = context.parse_body()?;
    let facet = Facet {
        key: body.key,
        filter: body.filter.map(Into::into),
        limit: body.limit.unwrap_or(DEFAULT_FACET_LIMIT),
    };
    let counts = context
        .get_session(body.shard_key)?
        .count_values(facet)
        .await?;
    let byte_count = counts.iter().map(prost::Message::encoded_len).sum();
    let hits = Vec::from_iter(counts.into_iter().map(|entry| FacetHit {
        value: match entry.value.and_then(|value| value.kind) {
            Some(Kind::Text(text)) => text.into(),
            Some(Kind::Integer(integer)) => integer.into(),
            Some(Kind::Boolean(boolean)) => boolean.into(),
            None => Value::Null,
        },
        count: entry.count,
    }));
    context
        .build_large_response(byte_count, FacetResult { hits })
        .await
}

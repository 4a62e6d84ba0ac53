//! Upsert, delete, vector updates and backfill.

use raftvec_api::payload_edit::Selection;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Backfill, ConditionalUpsert, Error, Result, UpdateVectors, Upsert, UpsertMode, WriteResponse,
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::BoundedList;
use crate::json::filter::JsonFilter;
use crate::json::point::{BackfillPoint, Point, PointBatch, PointVectors};
use crate::json::{PointId, ShardKey};

pub type ParsedWrite = (Option<ShardKey>, Operation);

pub fn format_write_result(response: &WriteResponse) -> Value {
    json!({"status": "completed", "affected_count": response.affected_count})
}

/// Responds only once a majority has the write, whatever the `wait` parameter says.
pub async fn execute_write(
    context: &Context,
    shard_key: Option<ShardKey>,
    operation: Operation,
) -> HttpResult {
    let response = context.write(shard_key, operation).await?;
    Ok(context.build_response(format_write_result(&response)))
}

pub async fn write_body(
    context: Context,
    parse: fn(&Context) -> Result<ParsedWrite>,
) -> HttpResult {
    let (context, (shard_key, mut operation)) = context.convert_body(parse).await?;
    let _reservation = context.models.label_vectors(&mut operation)?;
    execute_write(&context, shard_key, operation).await
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum UpdateMode {
    Upsert,
    InsertOnly,
    UpdateOnly,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpsertBody<'a> {
    #[serde(borrow)]
    points: Option<BoundedList<Point<'a>>>,
    batch: Option<PointBatch<'a>>,
    shard_key: Option<ShardKey>,
    update_mode: Option<UpdateMode>,
    update_filter: Option<JsonFilter>,
}

pub fn convert_upsert(context: &Context, body: UpsertBody) -> Result<ParsedWrite> {
    let items = match (body.points, body.batch) {
        (Some(points), None) => points
            .into_iter()
            .map(|point| point.into_item(&context.body))
            .collect(),
        (None, Some(batch)) => batch.into_items(&context.body),
        _ => Err(Error::invalid_argument(
            "the body must have either points or batch",
        )),
    }?;
    let mode = match body.update_mode {
        None | Some(UpdateMode::Upsert) => UpsertMode::InsertOrUpdate,
        Some(UpdateMode::InsertOnly) => UpsertMode::InsertOnly,
        Some(UpdateMode::UpdateOnly) => UpsertMode::UpdateOnly,
    };
    let operation = match (mode, body.update_filter.map(Into::into)) {
        (UpsertMode::InsertOrUpdate, None) => Operation::Upsert(Upsert { items }),
        (mode, condition) => Operation::ConditionalUpsert(ConditionalUpsert {
            items,
            condition,
            mode: mode.into(),
            delete_filter: None,
            ticket: None,
        }),
    };
    Ok((body.shard_key, operation))
}

pub async fn upsert_points(context: Context) -> HttpResult {
    write_body(context, |context| {
        convert_upsert(context, context.parse_body()?)
    })
    .await
}

pub fn parse_selection(
    points: Option<BoundedList<PointId>>,
    filter: Option<JsonFilter>,
) -> Result<Selection> {
    match (points, filter) {
        (Some(ids), None) => Ok(Selection::Ids(ids.into_iter().collect())),
        (None, Some(filter)) => Ok(Selection::Filter(filter.into())),
        _ => Err(Error::invalid_argument(
            "the body must have either points or filter",
        )),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeleteBody {
    points: Option<BoundedList<PointId>>,
    filter: Option<JsonFilter>,
    shard_key: Option<ShardKey>,
}

pub fn convert_delete(body: DeleteBody) -> Result<ParsedWrite> {
    let operation = match parse_selection(body.points, body.filter)? {
        Selection::Ids(ids) => Operation::Delete(ids),
        Selection::Filter(filter) => Operation::DeleteByFilter(filter),
    };
    Ok((body.shard_key, operation))
}

pub async fn delete_points(context: Context) -> HttpResult {
    write_body(context, |context| convert_delete(context.parse_body()?)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VectorUpdateBody<'a> {
    #[serde(borrow)]
    points: BoundedList<PointVectors<'a>>,
    shard_key: Option<ShardKey>,
    update_filter: Option<JsonFilter>,
}

pub fn convert_vector_update(context: &Context, body: VectorUpdateBody) -> Result<ParsedWrite> {
    let items = body
        .points
        .into_iter()
        .map(|point| point.into_item_vectors(&context.body));
    let update = UpdateVectors {
        items: items.collect::<Result<_>>()?,
        condition: body.update_filter.map(Into::into),
        requires_existing_ids: true,
        is_dry_run: false,
        removes_omitted_vectors: context.removes_omitted_vectors,
    };
    Ok((body.shard_key, Operation::UpdateVectors(update)))
}

pub async fn update_vectors(context: Context) -> HttpResult {
    write_body(context, |context| {
        convert_vector_update(context, context.parse_body()?)
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BackfillBody<'a> {
    #[serde(borrow)]
    points: BoundedList<BackfillPoint<'a>>,
    shard_key: Option<ShardKey>,
    #[serde(default)]
    replace: bool,
}

fn parse_backfill(context: &Context) -> Result<ParsedWrite> {
    let body: BackfillBody = context.parse_body()?;
    let mut vectors = Vec::new();
    for point in body.points {
        vectors.extend(point.into_vectors(&context.body, body.replace)?);
    }
    Ok((body.shard_key, Operation::Backfill(Backfill { vectors })))
}

pub async fn backfill_vectors(context: Context) -> HttpResult {
    write_body(context, parse_backfill).await
}

//! Upsert, delete and backfill.

use raftvec_api::write_request::Operation;
use raftvec_api::{Backfill, Error, Result, Upsert};
use serde::Deserialize;
use serde_json::json;

use crate::context::Context;
use crate::error::HttpResult;
use crate::json::filter::JsonFilter;
use crate::json::point::{BackfillPoint, Point, PointBatch};
use crate::json::{PointId, ShardKey, Unsupported, parse_json};

type ParsedWrite = (Option<ShardKey>, Operation);

/// Responds only once a majority has the write, whatever the `wait` parameter says.
pub async fn execute_write(
    context: &Context,
    shard_key: Option<ShardKey>,
    operation: Operation,
) -> HttpResult {
    let affected_count = context.write(shard_key, operation).await?.affected_count;
    Ok(context.build_response(json!({"status": "completed", "affected_count": affected_count})))
}

async fn write_body(context: Context, parse: fn(&[u8]) -> Result<ParsedWrite>) -> HttpResult {
    let (shard_key, operation) = context.convert_body(parse).await?;
    execute_write(&context, shard_key, operation).await
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum UpdateMode {
    Upsert,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct UpsertBody<'a> {
    #[serde(borrow)]
    points: Option<Vec<Point<'a>>>,
    batch: Option<PointBatch<'a>>,
    shard_key: Option<ShardKey>,
    update_mode: Option<UpdateMode>,
    update_filter: Unsupported,
}

fn parse_upsert(body: &[u8]) -> Result<ParsedWrite> {
    let body: UpsertBody = parse_json(body)?;
    let items = match (body.points, body.batch) {
        (Some(points), None) => points.into_iter().map(Point::into_item).collect(),
        (None, Some(batch)) => batch.into_items(),
        _ => Err(Error::invalid_argument(
            "the body must have either points or batch",
        )),
    }?;
    Ok((body.shard_key, Operation::Upsert(Upsert { items })))
}

pub async fn upsert_points(context: Context) -> HttpResult {
    write_body(context, parse_upsert).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeleteBody {
    points: Option<Vec<PointId>>,
    filter: Option<JsonFilter>,
    shard_key: Option<ShardKey>,
}

fn parse_delete(body: &[u8]) -> Result<ParsedWrite> {
    let body: DeleteBody = parse_json(body)?;
    match (body.points, body.filter) {
        (Some(ids), None) => Ok((body.shard_key, Operation::Delete(ids.into_iter().collect()))),
        (None, Some(filter)) => Ok((body.shard_key, Operation::DeleteByFilter(filter.into()))),
        _ => Err(Error::invalid_argument(
            "the body must have either points or filter",
        )),
    }
}

pub async fn delete_points(context: Context) -> HttpResult {
    write_body(context, parse_delete).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct BackfillBody<'a> {
    #[serde(borrow)]
    points: Vec<BackfillPoint<'a>>,
    shard_key: Option<ShardKey>,
    update_filter: Unsupported,
}

fn parse_backfill(body: &[u8]) -> Result<ParsedWrite> {
    let body: BackfillBody = parse_json(body)?;
    let mut vectors = Vec::with_capacity(body.points.len());
    for point in body.points {
        vectors.extend(point.into_vectors()?);
    }
    Ok((body.shard_key, Operation::Backfill(Backfill { vectors })))
}

pub async fn backfill_vectors(context: Context) -> HttpResult {
    write_body(context, parse_backfill).await
}

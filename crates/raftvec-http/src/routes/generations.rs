//! The life cycle and coverage of generations.

use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{Describe, GenerationChange};
use serde::Deserialize;
use serde_json::json;

use super::writes::execute_write;
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::generation::{VectorParameters, format_coverage};
use crate::json::record::{Selection, measure_records};
use crate::json::{PointId, ShardKey};
use crate::tenant_session::{ShardKeys, TenantSession};

const DEFAULT_MISSING_LIMIT: u32 = 100;

async fn change_generation(
    context: &Context,
    shard_key: Option<ShardKey>,
    kind: Kind,
) -> HttpResult {
    let change = GenerationChange {
        kind: Some(kind),
        ..Default::default()
    };
    execute_write(context, shard_key, Operation::ChangeGeneration(change)).await
}

pub async fn add_generation(context: Context) -> HttpResult {
    let parameters: VectorParameters = context.parse_body()?;
    let spec = context
        .models
        .label_spec(parameters.into_spec(context.path.name.clone()))?;
    change_generation(&context, None, Kind::Add(spec)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NamedVectorBody {
    dense: VectorParameters,
}

pub async fn add_named_vector(context: Context) -> HttpResult {
    let NamedVectorBody { dense } = context.parse_body()?;
    let spec = context
        .models
        .label_spec(dense.into_spec(context.path.name.clone()))?;
    change_generation(&context, None, Kind::Add(spec)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RenameBody {
    name: String,
}

pub async fn rename_generation(context: Context) -> HttpResult {
    let RenameBody { name } = context.parse_body()?;
    change_generation(&context, None, Kind::Rename(name)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ScopeBody {
    shard_key: Option<ShardKey>,
}

async fn change_named_generation(context: Context, build_change: fn(String) -> Kind) -> HttpResult {
    let ScopeBody { shard_key } = context.parse_body()?;
    change_generation(&context, shard_key, build_change(context.path.name.clone())).await
}

pub async fn activate_generation(context: Context) -> HttpResult {
    change_named_generation(context, Kind::Activate).await
}

pub async fn deactivate_generation(context: Context) -> HttpResult {
    change_named_generation(context, Kind::Deactivate).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DropBody {
    #[serde(default)]
    accept_data_loss: bool,
}

pub async fn drop_generation(context: Context) -> HttpResult {
    let DropBody { accept_data_loss } = context.parse_body()?;
    let name = context.path.name.clone();
    let change = if accept_data_loss {
        Kind::ForceDrop(name)
    } else {
        Kind::Drop(name)
    };
    change_generation(&context, None, change).await
}

pub async fn get_coverage(context: Context) -> HttpResult {
    let description = context
        .get_session(None)?
        .describe(Describe::default())
        .await?;
    Ok(context.build_response(json!({
        "item_count": description.item_count,
        "generations": format_coverage(&description.generations),
    })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MissingBody {
    shard_key: Option<ShardKeys>,
    offset: Option<PointId>,
    limit: Option<u32>,
}

pub async fn list_missing_points(context: Context) -> HttpResult {
    let body: MissingBody = context.parse_body()?;
    let tenant = TenantSession::open_one(&context, body.shard_key)?;
    let limit = body.limit.unwrap_or(DEFAULT_MISSING_LIMIT);
    let page = tenant
        .session
        .list_missing(&context.path.name, body.offset.map(Into::into), limit)
        .await?;
    let page = Selection::new(None, None, true).format_page(page, &tenant.shard_key);
    context
        .build_large_response(measure_records(&page.points), page)
        .await
}

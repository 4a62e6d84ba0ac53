//! Moves of tenants, and additions of shards.

use raftvec_api::write_request::Operation;
use raftvec_api::{AddShardsRequest, Describe, MoveTenant, TenantMove};
use raftvec_auth::Action;
use serde::Deserialize;
use serde_json::{Value, json};

use super::collections::describe_with_spec;
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::ShardKey;

fn format_move(tenant_move: &TenantMove) -> Value {
    json!({
        "state": tenant_move.format_state(),
        "source_shard_indexes": tenant_move.source_shard_indexes,
        "target_shard_indexes": tenant_move.target_shard_indexes,
        "reason": tenant_move.reason,
        "failed_attempt_count": tenant_move.failed_attempt_count,
        "error": tenant_move.error,
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MoveBody {
    shard_key: Option<ShardKey>,
    shard_indexes: Vec<u32>,
}

pub async fn move_tenant(context: Context) -> HttpResult {
    let body: MoveBody = context.parse_body()?;
    let request = Operation::MoveTenant(MoveTenant::from_operator(body.shard_indexes));
    let response = context.write(body.shard_key, request).await?;
    Ok(context.build_response(format_move(&response.tenant_move.unwrap_or_default())))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ShardCountBody {
    shard_count: u32,
}

pub async fn add_shards(context: Context) -> HttpResult {
    let ShardCountBody { shard_count } = context.parse_body()?;
    let client = context.get_admin_client()?;
    let request = AddShardsRequest {
        collection: context.path.collection.clone(),
        shard_count,
    };
    // The result may reveal that the token's collection has been deleted.
    context.invalidate_token();
    let collection = client.add_shards(request).await?;
    Ok(context.build_response(json!({"shard_count": collection.shards.len()})))
}

pub async fn get_layouts(context: Context) -> HttpResult {
    // Only a tenant's home shard knows its layout, and that need not be one of the tenant's shards.
    context.get_client(Action::Monitor)?;
    let open_session = || Ok(context.get_session(None)?.with_tenant(""));
    let (spec, description) =
        describe_with_spec(&context, open_session, Describe { list_tenants: true }).await?;
    let layouts = description.list_tenant_layouts(&spec).into_iter();
    let tenants = Value::from_iter(layouts.map(|(placement, item_count)| {
        json!({
            "name": placement.tenant,
            "item_count": item_count,
            "shard_indexes": placement.layout.unwrap_or_default().shard_indexes,
            "move": placement.tenant_move.as_ref().map(format_move),
        })
    }));
    Ok(context.build_response(json!({"tenants": tenants})))
}

//! Tenants, which Qdrant calls shard keys.

use raftvec_api::write_request::Operation;
use raftvec_api::{
    CreateTenant, DeclareTenant, DeleteTenant, Describe, Description, Error, MergeDeletedTenant,
    Result, TenantPolicy, TenantStatus,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::collections::{find_spec, get_spec};
use super::writes::execute_write;
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::generation::format_coverage;
use crate::json::{ShardKey, Unsupported};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "some fields are only accepted or refused")]
struct ShardKeyBody {
    shard_key: ShardKey,
    shards_number: Option<u32>,
    replication_factor: Unsupported,
    placement: Unsupported,
}

async fn create_tenant(context: &Context, shard_key: ShardKey) -> Result<()> {
    let creation = Operation::CreateTenant(CreateTenant::default());
    context.write(Some(shard_key), creation).await.map(drop)
}

/// Declares and then creates a tenant. Returns the indexes of its shards.
async fn create_declared_tenant(
    context: &Context,
    shard_key: ShardKey,
    declaration: DeclareTenant,
) -> Result<Vec<u32>> {
    let declaration = Operation::DeclareTenant(declaration);
    let response = context
        .write(Some(ShardKey(shard_key.0.clone())), declaration)
        .await?;
    create_tenant(context, shard_key).await.map_err(|error| {
        Error::outcome_unknown(format!(
            "the tenant is declared, but its creation failed; repeat the request: {error}"
        ))
    })?;
    Ok(match response.tenant_move {
        Some(resize) => resize.target_shard_indexes,
        None => response.layout.unwrap_or_default().shard_indexes,
    })
}

pub async fn create_shard_key(context: Context) -> HttpResult {
    let body: ShardKeyBody = context.parse_body()?;
    let mut spec = get_spec(&context).await?;
    if !spec.multi_tenant {
        // No shard confirms a refusal, so it needs the catalog's own spec.
        let name = &context.path.collection;
        spec = (find_spec(&context).await?).ok_or_else(|| Error::collection_not_found(name))?;
    }
    if !spec.multi_tenant {
        let message = format!(
            "collection {:?} has no shard keys: its sharding_method is not \"custom\"",
            spec.name
        );
        return Err(Error::invalid_argument(message).into());
    }
    if let Some(shard_count @ 2..) = body.shards_number {
        let declaration = DeclareTenant::with_shard_count(shard_count);
        create_declared_tenant(&context, body.shard_key, declaration).await?;
    } else {
        if body.shards_number == Some(1) {
            let shard_key = ShardKey(body.shard_key.0.clone());
            let merge = Operation::MergeDeletedTenant(MergeDeletedTenant::default());
            context.write(Some(shard_key), merge).await?;
        }
        create_tenant(&context, body.shard_key).await?;
    }
    Ok(context.build_response(true))
}

pub async fn delete_shard_key(context: Context) -> HttpResult {
    let body: ShardKeyBody = context.parse_body()?;
    context
        .write(
            Some(body.shard_key),
            Operation::DeleteTenant(DeleteTenant {
                remainder: None,
                prevents_revival: true,
                max_incarnation: None,
            }),
        )
        .await?;
    Ok(context.build_response(true))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeclarationBody {
    expected_item_count: u64,
}

pub async fn declare_tenant(context: Context) -> HttpResult {
    let DeclarationBody {
        expected_item_count,
    } = context.parse_body()?;
    let shard_key = ShardKey(context.path.name.clone());
    let declaration = DeclareTenant {
        expected_item_count,
        ..DeclareTenant::default()
    };
    let shard_indexes = create_declared_tenant(&context, shard_key, declaration).await?;
    Ok(context.build_response(json!({"shard_indexes": shard_indexes})))
}

pub async fn delete_tenant(context: Context) -> HttpResult {
    let shard_key = ShardKey(context.path.name.clone());
    execute_write(
        &context,
        Some(shard_key),
        Operation::DeleteTenant(DeleteTenant::default()),
    )
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PolicyBody {
    explicit: bool,
}

pub async fn set_tenant_policy(context: Context) -> HttpResult {
    let PolicyBody { explicit } = context.parse_body()?;
    let policy = Operation::SetTenantPolicy(TenantPolicy {
        is_explicit: explicit,
    });
    context.check_no_tenant("set the policy")?;
    context.write_for_all_tenants(policy).await?;
    Ok(context.build_response(true))
}

async fn describe_tenants(context: &Context) -> Result<Description> {
    let session = context.get_session(None)?;
    session.describe(Describe { list_tenants: true }).await
}

pub async fn list_shard_keys(context: Context) -> HttpResult {
    let description = describe_tenants(&context).await?;
    let shard_keys: Value = description
        .tenants
        .iter()
        .filter(|tenant| tenant.item_count > 0 || description.has_explicit_tenants)
        .map(|tenant| json!({"key": tenant.name}))
        .collect();
    Ok(context.build_response(json!({"shard_keys": shard_keys})))
}

pub async fn list_tenants(context: Context) -> HttpResult {
    let format_tenant = |tenant: &TenantStatus| {
        json!({
            "name": tenant.name,
            "item_count": tenant.item_count,
            "generations": format_coverage(&tenant.generations),
        })
    };
    let description = describe_tenants(&context).await?;
    let tenants: Value = description.tenants.iter().map(format_tenant).collect();
    let is_explicit = description.has_explicit_tenants;
    Ok(context.build_response(json!({"tenants": tenants, "explicit": is_explicit})))
}

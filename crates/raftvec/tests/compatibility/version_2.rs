//! The state that archives have from cluster version 2: added shards, moves, an alias and purges.

use std::path::Path;

use anyhow::{Result, ensure};
use raftvec_api::generation_change::Kind;
use raftvec_api::*;
use raftvec_harness::{LocalCluster, wait_until};
use reqwest::header::HeaderMap;
use serde_json::json;

use crate::contents::query_ids;
use crate::writer::{SHARD_COUNT, build_generation, build_items, build_query, read_files};
use crate::{COLLECTION, TIMEOUT, open_session};

pub const MOVED_TENANT: &str = "moved";
pub const SPLIT_TENANT: &str = "split";
const ADDED_SHARD_INDEX: u32 = SHARD_COUNT;
const PURGED_TENANT: &str = "purged";
pub const PURGED_TEXT: &str = "text-of-the-purged-tenant";

pub async fn load_moved_tenants(cluster: &LocalCluster) -> Result<()> {
    let session = open_session(cluster)?;
    let generation = GenerationSpec {
        datatype: Datatype::Float16.into(),
        on_disk: true,
        ..build_generation("float16")
    };
    session.change_generation(Kind::Add(generation)).await?;
    session
        .create_payload_index("updated_at", PayloadFieldType::Datetime)
        .await?;
    let request = AddShardsRequest {
        collection: COLLECTION.into(),
        shard_count: SHARD_COUNT + 1,
    };
    cluster.connect()?.add_shards(request).await?;
    for tenant in [MOVED_TENANT, SPLIT_TENANT] {
        let mut items = build_items(0..120, 0, &["v1", "float16"]);
        items[0].payload = r#"{"updated_at":"2026-05-04T03:02:01Z"}"#.into();
        session.with_tenant(tenant).upsert(items).await?;
    }
    // The move carries the record of this write, without which a retry revives the item.
    send_keyed_write(cluster, HeaderMap::new()).await?;
    let moved = session.with_tenant(MOVED_TENANT);
    ensure!(moved.delete(vec![1000.into()]).await?.affected_count == 1);
    for tenant in [MOVED_TENANT, SPLIT_TENANT] {
        move_tenant(cluster, tenant, &[ADDED_SHARD_INDEX]).await?;
    }

    let mut items = build_items(0..5, 0, &["v1"]);
    items[0].payload = json!({"text": PURGED_TEXT}).to_string().into();
    session.with_tenant(PURGED_TENANT).upsert(items).await?;
    Ok(())
}

/// Returns once the tenant's earlier shards have purged it.
pub async fn move_tenant(
    cluster: &LocalCluster,
    tenant: &str,
    shard_indexes: &[u32],
) -> Result<()> {
    let session = open_session(cluster)?;
    session
        .with_tenant(tenant)
        .move_tenant(shard_indexes.into())
        .await?;
    wait_until(TIMEOUT, || async {
        let description = session.describe(Describe { list_tenants: true }).await?;
        for placement in &description.placements {
            let state = placement
                .tenant_move
                .as_ref()
                .map(|tenant_move| tenant_move.state());
            ensure!(
                state.is_none_or(|state| state == TenantMoveState::Finished),
                "{placement:?}"
            );
        }
        Ok(())
    })
    .await?;
    wait_until_purged(cluster).await
}

/// Retries the archived keyed write with the tenant header, which it lacked, and without it.
pub async fn retry_keyed_write(cluster: &LocalCluster) -> Result<()> {
    let mut headers = HeaderMap::new();
    headers.insert("x-raftvec-tenant", MOVED_TENANT.parse()?);
    send_keyed_write(cluster, headers).await?;
    send_keyed_write(cluster, HeaderMap::new()).await
}

/// The write id covers the bytes of the path and the body, so they must not change.
async fn send_keyed_write(cluster: &LocalCluster, headers: HeaderMap) -> Result<()> {
    let address = cluster.nodes[0].http_address;
    reqwest::Client::builder()
        .no_proxy()
        .build()?
        .put(format!(
            "http://{address}/collections/{COLLECTION}/points?timeout=60"
        ))
        .header("content-type", "application/json")
        .header("idempotency-key", "archived-key")
        .headers(headers)
        .body(r#"{"shard_key":"moved","points":[{"id":1000,"vector":{"v1":[1,2,3,4,5,6,7,8]}}]}"#)
        .send()
        .await?
        .error_for_status()?;
    Ok(())
}

pub async fn start_purge(cluster: &LocalCluster) -> Result<()> {
    open_session(cluster)?
        .with_tenant(PURGED_TENANT)
        .delete_tenant()
        .await?;
    Ok(())
}

pub async fn wait_until_purged(cluster: &LocalCluster) -> Result<()> {
    let client = cluster.connect()?;
    wait_until(TIMEOUT, || async {
        let purge = client.get_cluster_status().await?.purge;
        ensure!(
            purge.as_ref().is_some_and(|purge| purge.is_complete),
            "{purge:?}"
        );
        Ok(())
    })
    .await
}

pub fn contains_purged_tenant(data_directory: &Path) -> bool {
    read_files(data_directory).any(|bytes| String::from_utf8_lossy(&bytes).contains(PURGED_TEXT))
}

pub async fn check_unnamed_alias(cluster: &LocalCluster) -> Result<()> {
    let named_query = Query {
        exact: true,
        ..build_query(0)
    };
    let mut unnamed_query = named_query.clone();
    unnamed_query.vector.as_mut().unwrap().generation.clear();
    for tenant in [MOVED_TENANT, SPLIT_TENANT] {
        let session = open_session(cluster)?.with_tenant(tenant);
        assert_eq!(
            query_ids(&session, unnamed_query.clone()).await?,
            query_ids(&session, named_query.clone()).await?
        );
    }
    Ok(())
}

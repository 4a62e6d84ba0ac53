//! Cluster administration.

use raftvec_api::{
    ConfigurePlacementRequest, DrainNodeRequest, ForceRejoinRequest, RecoverClusterRequest,
    RemoveNodeRequest,
};
use raftvec_auth::Action;
use serde::Deserialize;
use serde_json::json;

use crate::context::Context;
use crate::error::HttpResult;

pub async fn init_cluster(context: Context) -> HttpResult {
    let response = context.get_admin_client()?.init_cluster().await?;
    let topology = response.topology.unwrap_or_default();
    Ok(context.build_response(json!({
        "cluster_id": topology.cluster_id,
        "node_count": topology.nodes.len(),
        "already_initialized": response.already_initialized,
    })))
}

pub async fn get_status(context: Context) -> HttpResult {
    let client = context.get_client(Action::Monitor)?;
    let mut status = client.get_cluster_status().await?;
    status.responder_node_id = context.get_node_id();
    Ok(context.build_response(status))
}

pub async fn get_topology(context: Context) -> HttpResult {
    let client = context.get_client(Action::ReadTopology)?;
    let nodes = &client.refresh_topology().await?.nodes;
    Ok(context.build_response(json!({"nodes": nodes, "uses_tls": client.uses_tls()})))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct DrainBody {
    cancel: bool,
}

pub async fn drain_node(context: Context) -> HttpResult {
    let DrainBody { cancel } = context.parse_body()?;
    let request = DrainNodeRequest {
        name: context.path.name.clone(),
        cancel,
    };
    let replica_count = context
        .get_admin_client()?
        .drain_node(request)
        .await?
        .remaining_replica_count;
    Ok(context.build_response(json!({"remaining_replica_count": replica_count})))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct PlacementBody {
    paused: Option<bool>,
    collection: String,
    replication_factor: Option<u32>,
    min_read_replicas: Option<u32>,
    target_shard_item_count: Option<u64>,
}

pub async fn configure_placement(context: Context) -> HttpResult {
    let body: PlacementBody = context.parse_body()?;
    let request = ConfigurePlacementRequest {
        paused: body.paused,
        collection: body.collection,
        replication_factor: body.replication_factor,
        min_read_replicas: body.min_read_replicas,
        target_shard_item_count: body.target_shard_item_count,
    };
    let client = context.get_admin_client()?;
    client.configure_placement(request).await?;
    Ok(context.build_response(true))
}

pub async fn remove_node(context: Context) -> HttpResult {
    let request = RemoveNodeRequest {
        name: context.path.name.clone(),
    };
    context.get_admin_client()?.remove_node(request).await?;
    Ok(context.build_response(true))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ForceRejoinBody {
    collection: String,
    shard_index: Option<u32>,
    accept_data_loss: bool,
}

pub async fn force_rejoin(context: Context) -> HttpResult {
    let ForceRejoinBody {
        collection,
        shard_index,
        accept_data_loss,
    } = context.parse_body()?;
    let request = ForceRejoinRequest {
        collection,
        shard_index,
        accept_data_loss,
    };
    let client = context.get_admin_client()?;
    context.check_no_tenant("give up writes")?;
    let response = client.force_rejoin(request).await?;
    Ok(context.build_response(json!({"replica_count": response.replica_count})))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct RecoverBody {
    no_disk_restored: bool,
    no_former_machine_returns: bool,
}

pub async fn recover_cluster(context: Context) -> HttpResult {
    let RecoverBody {
        no_disk_restored,
        no_former_machine_returns,
    } = context.parse_body()?;
    let response = context
        .get_admin_client()?
        .recover_cluster(RecoverClusterRequest {
            no_disk_restored,
            no_former_machine_returns,
        })
        .await?;
    Ok(context.build_response(response))
}

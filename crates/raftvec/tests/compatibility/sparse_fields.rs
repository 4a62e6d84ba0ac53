//! The proxies and commands of the previous release never discard a sparse vector.

use std::ops::Range;

use anyhow::Result;
use raftvec_api::*;
use raftvec_client::{GrpcConfig, GrpcConnector, NodeConnector};
use raftvec_harness::{ClusterOptions, LocalCluster, build_http_client};
use serde_json::json;

use crate::backups::run_directory_command;
use crate::releases::{PREVIOUS_RELEASE, find_release_binary};
use crate::upgrade::start_proxy;
use crate::writer::{build_items, build_spec};
use crate::{BINARY, COLLECTION, open_session};

pub fn build_sparse_spec() -> CollectionSpec {
    CollectionSpec {
        sparse_fields: vec![SparseFieldSpec {
            name: "text".into(),
            ..SparseFieldSpec::default()
        }],
        ..build_spec(COLLECTION)
    }
}

/// The only term of each item is its id.
pub fn build_sparse_items(ids: Range<u64>) -> Vec<Item> {
    let mut items = build_items(ids.clone(), 0, &["v1"]);
    for (id, item) in ids.zip(&mut items) {
        item.sparse_vectors = vec![SparseVector::new("text", vec![id as u32], vec![1.0])];
    }
    items
}

/// Only this guard stops a router of 0.3.0 while the cluster has version 4.
#[tokio::test]
async fn route_without_support_for_sparse_fields_is_refused() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let client = cluster.connect()?;
    let collection = client.create_collection(build_sparse_spec()).await?;
    let request = WriteRequest {
        target: Some(Target {
            collection: COLLECTION.into(),
            tenant: "acme".into(),
            route: Some(ShardRoute::new(collection.uuid, 0)),
        }),
        operation: Some(write_request::Operation::Upsert(Upsert {
            items: build_items(0..1, 0, &["v1"]),
        })),
        ..WriteRequest::default()
    };
    let node = &client.refresh_topology().await?.nodes[0].clone();
    let connector = GrpcConnector::new(GrpcConfig::default())?;
    let error = connector.write(node, request).await.unwrap_err();
    assert!(error.message.contains("has sparse fields"), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn proxies_and_commands_of_the_previous_release_are_refused_and_change_nothing() -> Result<()>
{
    let previous = find_release_binary(PREVIOUS_RELEASE)?;
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 3)).await?;
    let client = cluster.connect()?;
    client.create_collection(build_sparse_spec()).await?;
    let session = open_session(&cluster)?.with_tenant("acme");
    let items = build_sparse_items(1..2);
    session.upsert(items.clone()).await?;

    let (_proxy, url) = start_proxy(&previous, &cluster).await?;
    let (http_client, url) = (
        build_http_client()?,
        format!("{url}/collections/{COLLECTION}"),
    );
    let point = json!({"id": 1, "vector": {"v1": items[0].vectors[0].to_floats()}});
    let mut messages = Vec::new();
    for request in [
        http_client
            .put(format!("{url}/points"))
            .json(&json!({"shard_key": "acme", "points": [point]})),
        http_client
            .post(format!("{url}/points"))
            .json(&json!({"shard_key": "acme", "ids": [1], "with_vector": true})),
        http_client
            .post(format!("{url}/points/delete"))
            .json(&json!({"shard_key": "acme", "filter": {}})),
        http_client
            .post(format!("{url}/shards/delete"))
            .json(&json!({"shard_key": "acme"})),
    ] {
        messages.push(request.send().await?.text().await?);
    }
    let directory = tempfile::tempdir()?;
    for command in ["export", "backup"] {
        let path = directory.path().join(command);
        let result =
            run_directory_command(&previous, &cluster, &[command, COLLECTION], &path).await;
        messages.push(result.unwrap_err().to_string());
    }
    for message in messages {
        assert!(message.contains("use that of release"), "{message}");
    }
    let stored = session
        .with_linearizable_reads()
        .get(vec![1.into()], Projection::new(false, true))
        .await?;
    assert_eq!(stored[0].sparse_vectors, items[0].sparse_vectors);
    Ok(())
}

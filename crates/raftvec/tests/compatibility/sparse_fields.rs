//! The nodes, proxies and commands of the previous release never discard a sparse vector.

use anyhow::Result;
use raftvec_api::*;
use raftvec_harness::{ClusterOptions, LocalCluster, build_http_client, wait_until};
use serde_json::json;

use crate::backups::run_directory_command;
use crate::releases::{PREVIOUS_RELEASE, find_release_binary};
use crate::upgrade::start_proxy;
use crate::writer::{build_items, build_spec};
use crate::{BINARY, COLLECTION, TIMEOUT, open_session};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn sparse_fields_need_upgraded_nodes_proxies_and_commands() -> Result<()> {
    let previous = find_release_binary(PREVIOUS_RELEASE)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(&previous, 3)).await?;
    let spec = CollectionSpec {
        sparse_fields: vec![SparseFieldSpec {
            name: "text".into(),
            ..SparseFieldSpec::default()
        }],
        ..build_spec(COLLECTION)
    };
    for node_index in 0..3 {
        let error = cluster
            .connect()?
            .create_collection(spec.clone())
            .await
            .unwrap_err();
        assert!(
            error.message.contains("requires cluster version 4"),
            "{error}"
        );
        cluster.nodes[node_index].binary = BINARY.into();
        cluster.nodes[node_index].restart()?;
        cluster.wait_until_ready().await?;
    }
    let client = cluster.connect()?;
    wait_until(TIMEOUT, async || {
        Ok(client.create_collection(spec.clone()).await?)
    })
    .await?;
    let (session, mut items) = (
        open_session(&cluster)?.with_tenant("acme"),
        build_items(1..2, 0, &["v1"]),
    );
    items[0].sparse_vectors = vec![SparseVector::new("text", vec![7], vec![1.0])];
    session.upsert(items.clone()).await?;

    let (_proxy, url) = start_proxy(&previous, &cluster).await?;
    let (http_client, url) = (
        build_http_client()?,
        format!("{url}/collections/{COLLECTION}/points"),
    );
    let point = json!({"id": 1, "vector": {"v1": items[0].vectors[0].to_floats()}});
    let mut messages = Vec::new();
    for request in [
        http_client
            .put(&url)
            .json(&json!({"shard_key": "acme", "points": [point]})),
        http_client
            .post(&url)
            .json(&json!({"shard_key": "acme", "ids": [1], "with_vector": true})),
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

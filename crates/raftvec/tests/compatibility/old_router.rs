//! The proxies and Rust clients of releases before 0.3.0 send routes without a `layout_epoch`, and
//! those before 0.5.0 without a `max_cluster_version`.

use anyhow::Result;
use raftvec_api::data_client::DataClient;
use raftvec_api::*;
use raftvec_client::{GrpcConfig, GrpcConnector, NodeConnector};
use raftvec_harness::{ClusterOptions, LocalCluster};

use crate::writer::{build_items, build_spec};
use crate::{BINARY, COLLECTION, open_session};

#[tokio::test]
async fn requests_of_a_router_before_0_3_are_refused_and_apply_nothing() -> Result<()> {
    check_refusal(None, "a release before 0.3.0").await
}

#[tokio::test]
async fn requests_of_a_router_before_0_5_are_refused_and_apply_nothing() -> Result<()> {
    check_refusal(Some(0), "a release before 0.5.0").await
}

async fn check_refusal(layout_epoch: Option<u64>, expected_text: &str) -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        shard_count: 1,
        ..build_spec(COLLECTION)
    };
    let collection = client.create_collection(spec).await?;
    let route = ShardRoute::new(collection.uuid, 0);
    let old_route = ShardRoute {
        layout_epoch,
        max_cluster_version: 0,
        ..route.clone()
    };
    let build_target = |route: &ShardRoute| Target {
        collection: COLLECTION.into(),
        tenant: "acme".into(),
        route: Some(route.clone()),
    };
    let build_write = |route| WriteRequest {
        target: Some(build_target(route)),
        operation: Some(write_request::Operation::Upsert(Upsert {
            items: build_items(0..5, 0, &["v1"]),
        })),
        ..WriteRequest::default()
    };
    let read = ReadRequest {
        target: Some(build_target(&old_route)),
        operation: Some(read_request::Operation::Count(Count::default())),
        ..ReadRequest::default()
    };
    let node = &client.refresh_topology().await?.nodes[0].clone();
    let stream = GrpcConnector::new(GrpcConfig::default())?;
    let endpoint = tonic::transport::Endpoint::try_from(format!("http://{}", node.grpc_address))?;
    let mut unary = DataClient::new(endpoint.connect().await?);
    for error in [
        stream
            .write(node, build_write(&old_route))
            .await
            .unwrap_err(),
        stream.read(node, read.clone(), None).await.unwrap_err(),
        unary
            .write(build_write(&old_route))
            .await
            .unwrap_err()
            .into(),
        unary.read(read).await.unwrap_err().into(),
    ] {
        assert_eq!(error.code(), ErrorCode::FailedPrecondition);
        assert!(error.message.contains(expected_text), "{error}");
    }
    let session = open_session(&cluster)?
        .with_tenant("acme")
        .with_linearizable_reads();
    assert_eq!(session.count(None).await?, 0);
    stream.write(node, build_write(&route)).await?;
    assert_eq!(session.count(None).await?, 5);
    Ok(())
}

//! Reads that would fail on every replica.

use anyhow::Result;
use raftvec_api::{
    CollectionSpec, ErrorCode, Filter, GenerationSpec, Item, Query, ReadRequest, ShardRoute,
    Target, Vector, read_request,
};
use raftvec_client::{Client, GrpcConfig, GrpcConnector, NodeConnector, Session};
use raftvec_harness::{ClusterOptions, LocalCluster};
use serde_json::{Value, json};

use crate::BINARY;

async fn create_collection(client: &Client, items: Vec<Item>) -> Result<Session> {
    let spec = CollectionSpec {
        name: "a".into(),
        generations: vec![GenerationSpec {
            dimension: 2,
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    };
    client.create_collection(spec).await?;
    let session = client.open_session("a");
    let loading_session = session.with_timeout(std::time::Duration::from_mins(2));
    loading_session.upsert(items).await?;
    Ok(session)
}

fn build_item(id: u64) -> Item {
    Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0, id as f32])],
        ..Item::default()
    }
}

fn build_query(exact: bool) -> Query {
    Query {
        vector: Some(Vector::new("", &[1.0, 0.0])),
        k: 1,
        exact,
        ..Query::default()
    }
}

/// The query would parse 80 GB of payloads.
#[tokio::test(flavor = "multi_thread")]
async fn node_stops_an_expensive_query_at_its_timeout_and_refuses_its_hedge() -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
    let client = cluster.connect()?;
    let items = (0..100).map(|id| Item {
        payload: format!(r#"{{"list":{:?}}}"#, [0; 100_000]).into(),
        ..build_item(id)
    });
    let session = create_collection(&client, items.collect()).await?;
    let conditions = (0..4_000).map(|index| Filter::match_any(format!("key{index}"), [1]));
    let query = Query {
        filter: Some(Filter::or(conditions)),
        ..build_query(false)
    };
    let topology = client.get_topology().await?;
    let target = Target {
        collection: "a".into(),
        route: Some(ShardRoute::new(&topology.collections[0].uuid, 0)),
        ..Target::default()
    };
    let connector = GrpcConnector::new(GrpcConfig::default())?;
    for (timeout_ms, is_hedge) in [(None, true), (Some(200), false), (None, true)] {
        let request = ReadRequest {
            target: Some(target.clone()),
            operation: Some(read_request::Operation::Query(query.clone())),
            timeout_ms,
            is_hedge,
            ..ReadRequest::default()
        };
        let error = connector
            .read(&topology.nodes[0], request, None)
            .await
            .unwrap_err();
        assert_eq!(error.code(), ErrorCode::DeadlineExceeded, "{error}");
    }
    assert_eq!(session.query(build_query(false)).await?.hits.len(), 1);
    Ok(())
}

#[cfg(debug_assertions)]
#[tokio::test(flavor = "multi_thread")]
async fn read_that_panics_is_an_error_and_stops_no_node() -> Result<()> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 3))?;
    for node in &mut cluster.nodes {
        node.environment
            .push(("RAFTVEC_MUTATION".into(), "PanicInExactQuery".into()));
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
    create_collection(&cluster.connect()?, vec![build_item(1)]).await?;

    for use_unary_calls in [false, true] {
        let config = GrpcConfig {
            use_unary_calls,
            ..GrpcConfig::default()
        };
        let session = Client::new(cluster.list_grpc_addresses(), config)?.open_session("a");
        let error = session.query(build_query(true)).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::Internal, "{error}");
        assert_eq!(session.query(build_query(false)).await?.hits.len(), 1);
    }
    let url = format!(
        "http://{}/collections/a/points/query",
        cluster.nodes[0].http_address
    );
    let body = json!({"query": [1.0, 0.0], "params": {"exact": true}});
    let response = reqwest::Client::new().post(url).json(&body).send().await?;
    assert_eq!(response.status(), 500);
    assert_eq!(
        response.json::<Value>().await?["status"]["code"],
        "INTERNAL"
    );

    for node in &mut cluster.nodes {
        assert_eq!(node.try_wait()?, None);
    }
    Ok(())
}

//! Qdrant's Rust client, which speaks only gRPC.

use std::time::Duration;

use qdrant_client::config::CompressionEncoding;
use qdrant_client::qdrant::{
    Condition, CountPointsBuilder, CreateCollectionBuilder, DeletePointsBuilder, Distance, Filter,
    GetPointsBuilder, PointId, PointStruct, QueryBatchPointsBuilder, QueryPointGroupsBuilder,
    QueryPointsBuilder, Range, ScrollPointsBuilder, SetPayloadPointsBuilder, UpsertPointsBuilder,
    VectorParamsBuilder, vector_output,
};
use qdrant_client::{Payload, Qdrant, QdrantError};
use serde_json::json;
use tonic::{Code, Status};

use crate::api::Api;

fn connect(api: &Api, node_index: usize, compression: Option<CompressionEncoding>) -> Qdrant {
    let url = format!("http://{}", api.cluster.nodes[node_index].grpc_address);
    let config = Qdrant::from_url(&url)
        .skip_compatibility_check()
        .compression(compression);
    config.timeout(Duration::from_secs(60)).build().unwrap()
}

fn get_status<T: std::fmt::Debug>(result: Result<T, QdrantError>) -> Status {
    match result {
        Err(QdrantError::ResponseError { status }) => status,
        other => panic!("expected a status, found {other:?}"),
    }
}

#[tokio::test]
async fn rust_client_writes_and_reads_through_any_node() -> anyhow::Result<()> {
    let api = Api::start().await;
    let (writer, reader) = (
        connect(&api, 0, Some(CompressionEncoding::Gzip)),
        connect(&api, 1, None),
    );
    assert_eq!(reader.health_check().await?.title, "raftvec");
    let vectors = VectorParamsBuilder::new(2, Distance::Euclid);
    writer
        .create_collection(
            CreateCollectionBuilder::new("c")
                .vectors_config(vectors)
                .shard_number(3),
        )
        .await?;
    let points = Vec::from_iter((0..10_i64).map(|number| {
        let payload = [("number", number.into()), ("parity", (number % 2).into())];
        PointStruct::new(number as u64, vec![number as f32, 0.1], payload)
    }));
    writer
        .upsert_points(UpsertPointsBuilder::new("c", points.clone()).timeout(60u64))
        .await?;

    let range = Range {
        gte: Some(5.0),
        ..Range::default()
    };
    let filter = Filter::must([Condition::range("number", range)]);
    let query = QueryPointsBuilder::new("c")
        .query(vec![0.0, 0.1])
        .filter(filter.clone())
        .limit(2u64)
        .with_payload(true)
        .timeout(60u64)
        .build();
    let hits = reader.query(query.clone()).await?.result;
    let found = Vec::from_iter(hits.iter().map(|hit| (hit.score, &hit.payload)));
    assert_eq!(
        found,
        [(5.0, &points[5].payload), (6.0, &points[6].payload)]
    );
    let batch = QueryBatchPointsBuilder::new("c", [query.clone(), query]).timeout(60u64);
    let results = reader.query_batch(batch).await?.result;
    assert_eq!([&results[0].result, &results[1].result], [&hits, &hits]);
    let groups = QueryPointGroupsBuilder::new("c", "parity")
        .query(vec![0.0, 0.1])
        .timeout(60u64);
    let groups = reader.query_groups(groups).await?.result.unwrap().groups;
    assert_eq!(groups[1].hits[2].id, points[5].id);

    let edit = SetPayloadPointsBuilder::new("c", Payload::from([("weight", 1.0.into())]));
    writer
        .set_payload(edit.points_selector(vec![PointId::from(1)]).timeout(60u64))
        .await?;
    let point = api.call("GET /collections/c/points/1", "").await;
    assert_eq!(
        point["payload"],
        json!({"number": 1, "parity": 1, "weight": 1.0})
    );
    let retrieval = GetPointsBuilder::new("c", [3.into()])
        .with_vectors(true)
        .timeout(60u64);
    let vectors = reader.get_points(retrieval).await?.result.remove(0).vectors;
    assert_eq!(
        vectors.unwrap().get_vector(),
        Some(vector_output::Vector::Dense(vec![3.0, 0.1].into()))
    );
    writer
        .delete_points(DeletePointsBuilder::new("c").points(filter).timeout(60u64))
        .await?;
    let page = reader
        .scroll(ScrollPointsBuilder::new("c").limit(3).timeout(60u64))
        .await?;
    assert_eq!(
        (page.result.len(), page.next_page_offset),
        (3, Some(3.into()))
    );
    let count = reader
        .count(CountPointsBuilder::new("c").timeout(60u64))
        .await?;
    assert_eq!(count.result.unwrap().count, 5);

    let status = get_status(reader.list_snapshots("c").await);
    assert_eq!(status.code(), Code::Unimplemented);
    assert!(status.message().contains("Snapshots/List"), "{status}");
    let status = get_status(reader.collection_info("absent").await);
    assert_eq!(status.code(), Code::NotFound);
    let query = QueryPointsBuilder::new("c")
        .query(vec![f32::NAN, 0.0])
        .timeout(60u64);
    assert_eq!(
        get_status(reader.query(query).await).code(),
        Code::InvalidArgument
    );
    Ok(())
}

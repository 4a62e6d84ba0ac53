//! Calls of Qdrant's gRPC API that take much more memory than their size. None adds an item.

use std::io::Write;

use prost::Message;
use qdrant_client::qdrant::{
    Condition, CountPoints, Filter, GetPoints, ListValue, PointStruct, PrefetchQuery,
    QueryBatchPoints, QueryPoints, UpdateMode, UpsertPoints, Value, Vector, value,
};
use tonic::Code;

use crate::ELEMENT_COUNT;
use crate::grpc_requests::{GrpcRequest, encode_frame, format_header};

const COUNT: usize = ELEMENT_COUNT as usize;

fn create_count(conditions: Vec<Condition>) -> CountPoints {
    CountPoints {
        collection_name: "sharded".into(),
        filter: Some(Filter::must(conditions)),
        timeout: Some(120),
        ..CountPoints::default()
    }
}

fn encode_update(points: Vec<PointStruct>) -> Vec<u8> {
    encode_frame(&UpsertPoints {
        collection_name: "hybrid".into(),
        points,
        update_mode: Some(UpdateMode::UpdateOnly.into()),
        timeout: Some(120),
        ..UpsertPoints::default()
    })
}

fn create_point(id: usize, payload_element: &Value, element_count: usize) -> PointStruct {
    let values = vec![payload_element.clone(); element_count];
    let kind = Some(value::Kind::ListValue(ListValue { values }));
    PointStruct::new(id as u64, vec![0.0, 1.0], [("a", Value { kind })])
}

fn encode_compressed_frame(message: &impl Message) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(&message.encode_to_vec()).unwrap();
    let body = encoder.finish().unwrap();
    [&[1], &format_header(body.len())[1..], &body].concat()
}

pub fn list_qdrant_requests() -> Vec<GrpcRequest> {
    use Code::{InvalidArgument, Ok};
    let object = Value::from(vec![("", Value::default())]);
    let long_text = Condition::matches("a", "a".repeat(70 << 20));
    let sparse_points = (0..16).map(|id| {
        let vector = Vector::new_sparse(vec![0; 60_000], vec![0.0; 60_000]);
        PointStruct {
            id: Some(id.into()),
            vectors: Some(vector.into()),
            ..PointStruct::default()
        }
    });
    let (count, upsert) = ("qdrant.Points/Count", "qdrant.Points/Upsert");
    let requests = [
        (
            "empty conditions",
            count,
            InvalidArgument,
            encode_frame(&create_count(vec![Condition::default(); COUNT])),
        ),
        (
            "empty filters",
            count,
            InvalidArgument,
            encode_frame(&create_count(vec![Filter::default().into(); COUNT])),
        ),
        (
            "packed integers",
            count,
            Ok,
            encode_frame(&create_count(vec![Condition::matches("a", vec![1; COUNT])])),
        ),
        (
            "compressed",
            count,
            InvalidArgument,
            encode_compressed_frame(&create_count(vec![long_text])),
        ),
        (
            "empty prefetches",
            "qdrant.Points/Query",
            InvalidArgument,
            encode_frame(&QueryPoints {
                prefetch: vec![PrefetchQuery::default(); COUNT],
                ..QueryPoints::default()
            }),
        ),
        (
            "empty queries",
            "qdrant.Points/QueryBatch",
            InvalidArgument,
            encode_frame(&QueryBatchPoints {
                query_points: vec![QueryPoints::default(); COUNT],
                ..QueryBatchPoints::default()
            }),
        ),
        (
            "ids",
            "qdrant.Points/Get",
            Ok,
            encode_frame(&GetPoints {
                collection_name: "sharded".into(),
                ids: (0..ELEMENT_COUNT).map(Into::into).collect(),
                timeout: Some(120),
                ..GetPoints::default()
            }),
        ),
        (
            "empty points",
            upsert,
            InvalidArgument,
            encode_update(vec![PointStruct::default(); COUNT]),
        ),
        (
            "short points",
            upsert,
            Ok,
            encode_update((0..COUNT).map(|id| create_point(id, &object, 0)).collect()),
        ),
        (
            "nulls",
            upsert,
            Ok,
            encode_update(vec![create_point(1, &Value::default(), 4 * COUNT)]),
        ),
        (
            "objects",
            upsert,
            Ok,
            encode_update(vec![create_point(1, &object, COUNT)]),
        ),
        (
            "sparse vectors",
            upsert,
            InvalidArgument,
            encode_update(sparse_points.collect()),
        ),
    ];
    Vec::from(
        requests.map(|(name, method, expected_code, body)| GrpcRequest {
            name,
            method,
            body,
            expected_code,
        }),
    )
}

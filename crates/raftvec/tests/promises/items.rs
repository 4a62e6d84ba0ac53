//! Versions, metrics, filters and atomicity of batches.

use raftvec_api::data_client::DataClient;
use raftvec_api::*;

use crate::fixture::*;

#[tokio::test]
async fn version_of_a_key_never_repeats() {
    let fixture = Fixture::start(build_spec(1)).await;
    let mut versions = Vec::new();
    for _ in 0..3 {
        fixture
            .session
            .upsert(build_items([1], 0, &["v1"]))
            .await
            .unwrap();
        versions.push(
            fixture
                .session
                .get(build_ids([1]), WHOLE_ITEM)
                .await
                .unwrap()[0]
                .version,
        );
        fixture.session.delete(build_ids([1])).await.unwrap();
    }
    assert!(
        versions.is_sorted_by(|earlier, later| earlier < later),
        "{versions:?}"
    );
}

#[tokio::test]
async fn each_metric_scores_vectors_of_the_largest_dimension() {
    let cases = [
        (Metric::Cosine, [1.0, 0.6]),
        (Metric::Dot, [18.0, 3.0]),
        (Metric::Euclidean, [2.0, 73f32.sqrt()]),
    ];
    let generations = cases.map(|(metric, _)| GenerationSpec {
        name: metric.as_str_name().into(),
        dimension: limits::MAX_DIMENSION as u32,
        metric: metric.into(),
        ..Default::default()
    });
    let fixture = Fixture::start(CollectionSpec {
        generations: generations.into(),
        ..build_spec(2)
    })
    .await;
    let build_vector = |metric: Metric, last_values: [f32; 2]| {
        Vector::new(
            metric.as_str_name(),
            &[&[0.0; limits::MAX_DIMENSION - 2][..], &last_values].concat(),
        )
    };
    let items = [("short", [1.0, 0.0]), ("long", [6.0, 8.0])].map(|(id, values)| Item {
        id: Some(id.into()),
        vectors: cases.map(|(metric, _)| build_vector(metric, values)).into(),
        ..Default::default()
    });
    fixture.session.upsert(items.into()).await.unwrap();
    for (metric, expected_scores) in cases {
        let query = Query {
            vector: Some(build_vector(metric, [3.0, 0.0])),
            k: 10,
            ..Default::default()
        };
        let hits = fixture.session.query(query).await.unwrap().hits;
        assert_eq!(hits.len(), 2);
        for (hit, expected_score) in hits.iter().zip(expected_scores) {
            assert!(
                (hit.score - expected_score).abs() < 1e-5,
                "{metric:?}: {hits:?}"
            );
        }
    }
}

#[tokio::test]
async fn result_is_short_only_when_fewer_items_match() {
    let fixture = Fixture::start(build_spec(2)).await;
    let session = &fixture.session;
    session
        .upsert(build_items(0..3_000, 0, &["v1"]))
        .await
        .unwrap();
    assert_eq!(
        query_ids(session, build_query("v1", 1_000)).await.unwrap(),
        Vec::from_iter(0..1_000)
    );

    let filter = Filter::and([
        Filter::or([
            Filter::range("number", 2_997.0..),
            Filter::match_any("number", [1_500]),
        ]),
        !Filter::has_id([2_998]),
    ]);
    let query = Query {
        filter: Some(filter.clone()),
        ..build_query("v1", 10)
    };
    assert_eq!(
        query_ids(session, query).await.unwrap(),
        [1_500, 2_997, 2_999]
    );
    assert_eq!(session.count(Some(filter.clone())).await, Ok(3));
    session.delete_by_filter(filter).await.unwrap();
    assert_eq!(session.count(None).await, Ok(2_997));
}

#[tokio::test]
async fn reader_sees_each_batch_whole_and_never_an_earlier_one() {
    const LAST_REVISION: u64 = 100;
    let fixture = Fixture::start(build_spec(1)).await;
    let replace_items = async |revision| {
        fixture
            .session
            .upsert(build_items(0..50, revision, &["v1"]))
            .await
            .unwrap()
    };
    replace_items(0).await;
    let write_revisions = async {
        for revision in 1..=LAST_REVISION {
            replace_items(revision).await;
        }
    };
    let read_revisions = async {
        let (reader, mut last_version) = (fixture.open_new_session(), 0);
        loop {
            let hits = reader.query(build_query("v1", 100)).await.unwrap().hits;
            let items = Vec::from_iter(hits.into_iter().filter_map(|hit| hit.item));
            assert_eq!(list_ids(&items), Vec::from_iter(0..50));
            assert!(items[0].version >= last_version);
            last_version = items[0].version;
            assert!(items.iter().all(|item| item.version == last_version));
        }
    };
    tokio::select! {
        () = write_revisions => {}
        _ = read_revisions => {}
    }
}

#[tokio::test]
async fn any_node_forwards_unrouted_grpc_requests() {
    let fixture = Fixture::start(CollectionSpec {
        replication_factor: 1,
        ..build_spec(3)
    })
    .await;
    let target = Some(Target {
        collection: COLLECTION.into(),
        ..Default::default()
    });
    for (node, item_count) in fixture.cluster.nodes.iter().zip([20, 40, 60]) {
        let mut stub = DataClient::connect(format!("http://{}", node.grpc_address))
            .await
            .unwrap();
        let upsert = write_request::Operation::Upsert(Upsert {
            items: build_items(0..item_count, 0, &["v1"]),
        });
        stub.write(WriteRequest {
            target: target.clone(),
            write_id: None,
            operation: Some(upsert),
            timeout_ms: None,
        })
        .await
        .unwrap();
        let count = read_request::Operation::Count(Count::default());
        let response = stub
            .read(ReadRequest {
                target: target.clone(),
                operation: Some(count),
                ..Default::default()
            })
            .await
            .unwrap();
        assert_eq!(
            response.into_inner().result,
            Some(read_response::Result::Count(item_count))
        );
    }
}

//! Replica choice, topology changes, tokens and merging of reads.

use std::time::Duration;

use futures::future::try_join_all;
use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::*;

use crate::mock::*;

#[tokio::test(start_paused = true)]
async fn concurrent_reads_spread_evenly() {
    let (cluster, session) = MockCluster::new(1).open_session();
    try_join_all((0..30).map(|_| session.count(None)))
        .await
        .unwrap();
    assert_eq!(
        [1, 2, 3].map(|node_id| cluster.count_reads(node_id)),
        [10; 3]
    );
}

#[tokio::test(start_paused = true)]
async fn silent_and_recovering_replicas_are_hidden_and_avoided() {
    let (cluster, session) = MockCluster::new(1)
        .script_reads(|call| match call.node_id {
            2 => Err(Error::unavailable("catching up")),
            _ => Ok(ReadResult::Page(ItemPage::default())),
        })
        .open_session();
    *cluster.silent_node_ids.lock() = vec![1];
    let session = session.with_timeout(Duration::from_millis(50));
    for _ in 0..1_000 {
        session
            .get(build_ids([1]), Projection::default())
            .await
            .unwrap();
    }
    assert!(cluster.count_reads(1) + cluster.count_reads(2) < 30);

    cluster.silent_node_ids.lock().clear();
    tokio::time::sleep(Duration::from_secs(1)).await;
    try_join_all((0..100).map(|_| session.get(build_ids([1]), Projection::default())))
        .await
        .unwrap();
    assert!(cluster.count_reads(1) > 30);
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_an_election_do_not_block_token_reads() {
    const WAITING_READ_COUNT: usize = 50_000;
    let mut cluster =
        MockCluster::new(1).script_reads(|_| Ok(ReadResult::Page(ItemPage::default())));
    cluster.read_index_delay = Duration::from_millis(700);
    let (cluster, session) = cluster.open_session();
    let get_item = |session: raftvec_client::Session| async move {
        session.get(build_ids([1]), Projection::default()).await
    };
    for _ in 0..WAITING_READ_COUNT {
        tokio::spawn(get_item(session.clone()));
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(cluster.reads.lock().len() < WAITING_READ_COUNT);

    session.merge_token(&SessionToken::new(UUID, 0, LOG_INDEX));
    get_item(session.with_timeout(Duration::from_millis(5)))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn hedges_add_little_load_when_every_replica_is_slow() {
    let mut cluster =
        MockCluster::new(1).script_reads(|_| Ok(ReadResult::Page(ItemPage::default())));
    cluster.read_index_delay = Duration::from_millis(700);
    let (cluster, session) = cluster.open_session();
    try_join_all((0..3_000).map(|_| session.get(build_ids([1]), Projection::default())))
        .await
        .unwrap();
    assert!((3_001..3_200).contains(&cluster.reads.lock().len()));
}

#[tokio::test(start_paused = true)]
async fn one_overloaded_replica_fails_no_read() {
    let (_, session) = MockCluster::new(1)
        .script_reads(|call| match call.node_id {
            1 => Err(Error::overloaded("slow node")),
            _ => Ok(ReadResult::Count(1)),
        })
        .open_session();
    let counts = try_join_all((0..300).map(|_| session.count(None))).await;
    assert_eq!(counts, Ok(vec![1; 300]));
}

#[tokio::test(start_paused = true)]
async fn read_fails_if_one_shard_does_not_answer() {
    let (_, session) = MockCluster::new(3)
        .script_reads(|call| match call.route.shard_index {
            2 => Err(Error::outcome_unknown("connection reset")),
            _ => Ok(ReadResult::Count(1)),
        })
        .open_session();
    assert_eq!(
        session.count(None).await.unwrap_err().code(),
        ErrorCode::Unavailable
    );
}

#[tokio::test(start_paused = true)]
async fn read_restricted_to_a_node_makes_at_most_one_attempt() {
    let (cluster, session) = MockCluster::new(1)
        .script_reads(|_| Err(Error::unavailable("catching up")))
        .open_session();
    for node_id in [2, 4] {
        let error = session
            .with_read_node(node_id)
            .count(None)
            .await
            .unwrap_err();
        assert_eq!(error.code(), ErrorCode::Unavailable);
    }
    assert_eq!((cluster.count_reads(2), cluster.reads.lock().len()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn read_advances_the_token_and_a_foreign_token_does_not_displace_it() {
    let (cluster, session) = MockCluster::new(1).open_session();
    session.count(None).await.unwrap();
    session.merge_token(&SessionToken::new("other", 0, 999));
    // The foreign token may be of a successor, which one linearizable read rules out.
    session.count(None).await.unwrap();
    session.count(None).await.unwrap();
    let positions = Vec::from_iter(
        cluster
            .reads
            .lock()
            .iter()
            .map(|call| call.request.get_token_position(UUID, 0)),
    );
    assert_eq!(positions, [None, None, Some(LOG_INDEX)]);
}

#[tokio::test(start_paused = true)]
async fn recreated_collection_on_other_nodes_is_found() {
    let (cluster, session) = MockCluster::new(1)
        .script_reads(|call| match (call.index, call.node_id) {
            (0, _) | (_, 4) => Ok(ReadResult::Count(call.node_id)),
            _ => Err(Error::new(ErrorCode::StaleTopology, "no such replica")),
        })
        .open_session();
    session.count(None).await.unwrap();
    {
        let mut topology = cluster.topology.lock();
        topology.version += 1;
        topology.collections[0].uuid = "second".into();
        topology.collections[0].shards[0].node_ids = vec![4];
    }
    assert_eq!(session.count(None).await, Ok(4));
    assert_eq!(session.get_token().unwrap().collection_uuid, "second");
}

#[tokio::test(start_paused = true)]
async fn tenant_is_not_refused_with_the_spec_of_a_deleted_collection() {
    let (cluster, session) = MockCluster::new(1).open_session();
    session.count(None).await.unwrap();
    {
        let mut topology = cluster.topology.lock();
        topology.version += 1;
        topology.collections[0].uuid = "second".into();
        topology.collections[0].spec.as_mut().unwrap().multi_tenant = true;
    }
    assert_eq!(session.with_tenant("acme").count(None).await, Ok(1));
    let error = session.count(None).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn only_absence_of_a_collection_needs_the_catalog() {
    for (has_catalog, expected_code) in
        [(true, ErrorCode::NotFound), (false, ErrorCode::Unavailable)]
    {
        let mut cluster = MockCluster::new(1);
        cluster.has_catalog = has_catalog;
        let (cluster, session) = cluster.open_session();
        assert_eq!(session.count(None).await, Ok(1));
        let other_session =
            raftvec_client::Client::with_connector(["seed"], cluster).open_session("other");
        assert_eq!(
            other_session.count(None).await.unwrap_err().code(),
            expected_code
        );
    }
}

fn build_query(k: u32) -> Query {
    Query {
        vector: Some(Vector::new("v1", &[1.0])),
        k,
        ..Default::default()
    }
}

#[tokio::test(start_paused = true)]
async fn hits_are_merged_in_the_order_of_the_metric() {
    for (metric, expected_scores) in [(Metric::Dot, [2.0, 1.0]), (Metric::Euclidean, [0.0, 1.0])] {
        let (_, session) = MockCluster::new(3)
            .script_reads(move |call| {
                let hits = vec![Hit {
                    item: None,
                    score: call.route.shard_index as f32,
                    ..Hit::default()
                }];
                Ok(ReadResult::Query(QueryResult {
                    generation: "v1".into(),
                    metric: metric.into(),
                    hits,
                    has_id_order: false,
                    ..QueryResult::default()
                }))
            })
            .open_session();
        let hits = session.query(build_query(2)).await.unwrap().hits;
        assert_eq!(
            Vec::from_iter(hits.iter().map(|hit| hit.score)),
            expected_scores
        );
    }
}

#[tokio::test(start_paused = true)]
async fn equal_scores_are_merged_by_id_for_an_exact_query() {
    let (_, session) = MockCluster::new(3)
        .script_reads(move |call| {
            let item = Some(build_item(call.route.shard_index.into(), 1));
            Ok(ReadResult::Query(QueryResult {
                hits: vec![Hit {
                    item,
                    score: 1.0,
                    ..Hit::default()
                }],
                ..Default::default()
            }))
        })
        .open_session();
    let query = Query {
        exact: true,
        ..build_query(3)
    };
    let hits = session.query(query).await.unwrap().hits;
    let ids = Vec::from_iter(hits.into_iter().filter_map(|hit| hit.item?.id));
    assert_eq!(ids, build_ids([0, 1, 2]));
}

/// Answers for a shard whose items have the ascending `distances`.
fn answer_query(request: &ReadRequest, distances: impl Iterator<Item = u32>) -> ReadResult {
    let Some(Operation::Query(query)) = &request.operation else {
        panic!("expected a query")
    };
    let hits = distances.map(|distance| Hit {
        item: None,
        score: distance as f32,
        ..Hit::default()
    });
    ReadResult::Query(QueryResult {
        generation: "v1".into(),
        metric: Metric::Euclidean.into(),
        hits: hits.take(query.k as usize).collect(),
        has_id_order: false,
        ..QueryResult::default()
    })
}

#[tokio::test(start_paused = true)]
async fn query_is_repeated_only_on_a_shard_that_may_hold_further_hits() {
    const SHARD_COUNT: u32 = 16;
    // Shard 3 holds the nearest `skewed_count` items. The others are spread evenly.
    for (skewed_count, expected_repeat_count) in [(0, 0), (5, 0), (20, 1), (100, 1)] {
        let (cluster, session) = MockCluster::new(SHARD_COUNT)
            .script_reads(move |call| {
                let get_shard = |rank| {
                    if rank < skewed_count {
                        3
                    } else {
                        rank % SHARD_COUNT
                    }
                };
                let ranks = (0..1_000).filter(|&rank| get_shard(rank) == call.route.shard_index);
                Ok(answer_query(&call.request, ranks))
            })
            .open_session();
        let hits = session.query(build_query(40)).await.unwrap().hits;
        assert!(hits.iter().map(|hit| hit.score as u32).eq(0..40));
        assert_eq!(
            cluster.reads.lock().len() as u32,
            SHARD_COUNT + expected_repeat_count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_between_two_calls_to_a_shard_do_not_shorten_the_result() {
    const SHARD_COUNT: u32 = 16;
    // Each shard's items are nearer than the next one's. The five shards whose first answers hold
    // the nearest 40 are then emptied.
    let (_, session) = MockCluster::new(SHARD_COUNT)
        .script_reads(|call| {
            let shard_index = call.route.shard_index;
            let is_empty = shard_index < 5 && call.index >= SHARD_COUNT as usize;
            let ranks = shard_index * 100..(shard_index + 1) * 100;
            Ok(answer_query(&call.request, ranks.filter(|_| !is_empty)))
        })
        .open_session();
    let hits = session.query(build_query(40)).await.unwrap().hits;
    assert!(hits.iter().map(|hit| hit.score as u32).eq(500..540));
}

#[tokio::test(start_paused = true)]
async fn missing_counts_of_shards_are_summed() {
    let (_, session) = MockCluster::new(3)
        .script_reads(|_| {
            Err(Error {
                missing_count: 2,
                ..Error::new(ErrorCode::GenerationIncomplete, "incomplete")
            })
        })
        .open_session();
    assert_eq!(
        session
            .query(build_query(2))
            .await
            .unwrap_err()
            .missing_count,
        6
    );
}

#[tokio::test(start_paused = true)]
async fn scroll_skips_nothing_when_a_shard_ends_its_page_early() {
    let (_, session) = MockCluster::new(3)
        .script_reads(|call| {
            let Some(Operation::Scroll(scroll)) = &call.request.operation else {
                panic!("expected a scroll")
            };
            let shard_index = u64::from(call.route.shard_index);
            let start_id = scroll.start_id.as_ref().unwrap().as_number().unwrap();
            let mut ids = (start_id..100).filter(|id| id % 3 == shard_index);
            let item_count = if shard_index == 1 {
                2.min(scroll.limit)
            } else {
                scroll.limit
            };
            let items = ids
                .by_ref()
                .take(item_count as usize)
                .map(|id| build_item(id, 1))
                .collect();
            Ok(ReadResult::Page(ItemPage {
                items,
                next_id: ids.next().map(ItemId::from),
            }))
        })
        .open_session();
    for limit in [1, 4, 10, 1_000] {
        let (mut ids, mut start_id) = (Vec::new(), Some(ItemId::from(0)));
        while start_id.is_some() {
            let page = session
                .scroll(Scroll {
                    start_id,
                    limit,
                    ..Default::default()
                })
                .await
                .unwrap();
            assert!((1..=limit as usize).contains(&page.items.len()));
            ids.extend(page.items.into_iter().filter_map(|item| item.id));
            start_id = page.next_id;
        }
        assert_eq!(ids, build_ids(0..100));
    }
}

#[tokio::test(start_paused = true)]
async fn generation_that_one_shard_lacks_is_described_as_incomplete() {
    let (_, session) = MockCluster::new(2)
        .script_reads(|call| {
            let mut description = build_description(10, true, 1);
            description
                .generations
                .truncate(call.route.shard_index as usize);
            Ok(ReadResult::Description(description))
        })
        .open_session();
    assert_eq!(
        session.describe(Describe::default()).await,
        Ok(Description {
            partial_generations: vec!["v1".into()],
            ..build_description(20, false, 11)
        })
    );
}

#[tokio::test(start_paused = true)]
async fn effective_k_of_a_caller_is_ignored_on_one_shard() {
    let (cluster, session) = MockCluster::new(1)
        .script_reads(|_| Ok(read_response::Result::Query(QueryResult::default())))
        .open_session();
    let query = Query {
        effective_k: Some(1),
        ..build_query(100)
    };
    session.query(query).await.unwrap();
    assert_eq!(
        cluster.reads.lock()[0].request.operation,
        Some(read_request::Operation::Query(build_query(100)))
    );
}

//! The statistics round trip of a sparse query on several shards.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::read_request::Operation;
use raftvec_api::*;
use raftvec_client::Session;
use tokio::time::Instant;

use crate::mock::{Call, LOG_INDEX, MockCluster};

const SHARD_COUNT: u32 = 2;

fn get_query(call: &Call<ReadRequest>) -> &Query {
    match &call.request.operation {
        Some(Operation::Query(query)) => query,
        other => panic!("unexpected operation {other:?}"),
    }
}

fn get_view_position(call: &Call<ReadRequest>) -> Option<u64> {
    get_query(call).view.as_ref()?.position
}

/// Each shard has one hit, whose score is the query's weight, among `count_items` items.
fn open_session(
    count_items: impl Fn(&Call<ReadRequest>) -> u64 + Send + Sync + 'static,
) -> (Arc<MockCluster>, Session) {
    let cluster = MockCluster::new(SHARD_COUNT).script_reads(move |call| {
        let query = get_query(call);
        let hit = Hit {
            item: Some(Item {
                id: Some(u64::from(call.route.shard_index).into()),
                ..Item::default()
            }),
            score: query.sparse_vector.as_ref().unwrap().values[0],
            ..Hit::default()
        };
        let result = QueryResult {
            metric: Metric::Dot.into(),
            hits: Vec::from_iter((!query.only_statistics).then_some(hit)),
            statistics: Some(Box::new(TermStatistics {
                item_count: count_items(call),
                document_frequencies: vec![1],
            })),
            ..QueryResult::default()
        };
        Ok(read_response::Result::Query(QueryResult {
            prefetch: vec![result.clone(); query.prefetch.len()],
            ..result
        }))
    });
    let mut topology = cluster.topology.lock();
    topology.collections[0].spec.as_mut().unwrap().sparse_fields = vec![SparseFieldSpec {
        name: "text".into(),
        modifier: SparseModifier::Idf.into(),
        tokenizer_version: 1,
    }];
    drop(topology);
    cluster.open_session()
}

async fn assert_weights_are_for(session: &Session, items_per_shard: u64) {
    let query = Query {
        sparse_vector: Some(SparseVector::from_text("text", "disk").into()),
        k: 2,
        ..Query::default()
    };
    let hits = session.query(query).await.unwrap().hits;
    let item_count = (items_per_shard * u64::from(SHARD_COUNT)) as f32;
    let expected = ((item_count - 2.0 + 0.5) / 2.5 + 1.0).ln();
    assert_eq!(
        Vec::from_iter(hits.iter().map(|hit| hit.score)),
        [expected; 2]
    );
}

/// Returns the item count of a shard that grows with every read, except in a retained view.
fn count_growing_items(call: &Call<ReadRequest>, retaining_nodes: &Mutex<[u64; 2]>) -> u64 {
    let node_id = &mut retaining_nodes.lock()[call.route.shard_index as usize];
    match get_view_position(call) {
        _ if get_query(call).only_statistics => 10,
        None => {
            *node_id = call.node_id;
            20
        }
        Some(LOG_INDEX) if call.node_id == *node_id => 20,
        Some(_) => 30,
    }
}

#[tokio::test(start_paused = true)]
async fn unchanged_statistics_take_two_rounds() {
    let (cluster, session) = open_session(|_| 10);
    assert_weights_are_for(&session, 10).await;
    assert_eq!(cluster.reads.lock().len(), 2 * SHARD_COUNT as usize);
}

#[tokio::test(start_paused = true)]
async fn parts_of_one_field_share_the_reads_of_their_statistics() {
    let (cluster, session) = open_session(|_| 10);
    let part = Query {
        sparse_vector: Some(SparseVector::from_text("text", "disk").into()),
        k: 2,
        ..Query::default()
    };
    let query = Query {
        prefetch: vec![part.clone(); 64],
        ..part
    };
    assert_eq!(session.query(query).await.unwrap().hits.len(), 2);
    assert_eq!(cluster.reads.lock().len(), 2 * SHARD_COUNT as usize);
}

#[tokio::test(start_paused = true)]
async fn changed_statistics_repeat_the_search_on_the_same_views() {
    let retaining_nodes = Mutex::default();
    let (cluster, session) = open_session(move |call| count_growing_items(call, &retaining_nodes));
    for query_count in 1..20 {
        assert_weights_are_for(&session, 20).await;
        assert_eq!(
            cluster.reads.lock().len(),
            query_count * 3 * SHARD_COUNT as usize
        );
    }
}

#[tokio::test(start_paused = true)]
async fn silent_replica_with_the_view_is_replaced() {
    let cluster_slot = Arc::new(std::sync::OnceLock::<Arc<MockCluster>>::new());
    let slot = cluster_slot.clone();
    let (cluster, session) = open_session(move |call| {
        if get_query(call).only_statistics {
            return 10;
        }
        if get_view_position(call).is_some() {
            return 30;
        }
        if call.route.shard_index == 0 {
            slot.get()
                .unwrap()
                .silent_node_ids
                .lock()
                .push(call.node_id);
        }
        20
    });
    assert!(cluster_slot.set(cluster).is_ok());
    let start_time = Instant::now();
    assert_weights_are_for(&session, 30).await;
    assert!(start_time.elapsed() < Duration::from_millis(50));
}

#[tokio::test(start_paused = true)]
async fn omitted_data_is_loaded_for_the_results_and_a_lost_view_repeats_the_search() {
    let (cluster, session) = MockCluster::new(SHARD_COUNT)
        .script_reads(|call| {
            let shard_index = call.route.shard_index;
            let id = (0_u64..)
                .map(ItemId::from)
                .find(|id| sharding::get_item_shard(id, &[0, 1]) == shard_index);
            let item = Item {
                id,
                ..Item::default()
            };
            if let Some(Operation::Get(get)) = &call.request.operation {
                // The position is the retention that the search requested.
                let item = (get.position > Some(500)).then(|| Item {
                    payload: format!("{shard_index}").into(),
                    ..item
                });
                return Ok(read_response::Result::Page(ItemPage {
                    items: Vec::from_iter(item),
                    next_id: None,
                }));
            }
            let result = QueryResult {
                metric: Metric::Dot.into(),
                hits: vec![Hit {
                    item: Some(item),
                    score: shard_index as f32,
                    ..Hit::default()
                }],
                ..QueryResult::default()
            };
            let view = get_query(call).view.as_ref().unwrap();
            Ok(read_response::Result::Query(QueryResult {
                prefetch: vec![result.clone()],
                omitted_data: Some(Box::new(OmittedData {
                    position: view.omitted_data_retention_ms,
                    projection: get_query(call).projection.clone(),
                })),
                ..result
            }))
        })
        .open_session();
    let part = Query {
        vector: Some(Vector::new("", &[1.0])),
        k: 2,
        ..Query::default()
    };
    let query = Query {
        prefetch: vec![part.clone()],
        projection: Some(Projection::new(true, false)),
        k: 1,
        ..part
    };
    let hits = session.query(query).await.unwrap().hits;
    assert_eq!(hits[0].item.as_ref().unwrap().payload, "1");
    let reads = cluster.reads.lock();
    assert_eq!(reads.len(), 6);
    for round in reads.chunks(3) {
        let search = round.iter().find(|call| call.route.shard_index == 1);
        assert_eq!(round[2].route.shard_index, 1);
        assert_eq!(round[2].node_id, search.unwrap().node_id);
    }
}

#[tokio::test(start_paused = true)]
async fn cursors_have_statistics_only_from_cluster_version_5() {
    for (cluster_version, has_statistics) in [(CLUSTER_VERSION_4, false), (CLUSTER_VERSION_5, true)]
    {
        let (cluster, session) = open_session(|_| 10);
        cluster.topology.lock().cluster_version = cluster_version;
        let read_page = |id, statistics| {
            session.query(Query {
                sparse_vector: Some(SparseVector::from_text("text", "disk").into()),
                k: 2,
                search_after: Some(Box::new(QueryCursor {
                    id,
                    statistics,
                    ..QueryCursor::default()
                })),
                ..Query::default()
            })
        };
        let first_page = read_page(None, None).await.unwrap();
        assert_eq!(first_page.statistics.is_some(), has_statistics);
        let second_page = read_page(Some(1.into()), None).await;
        let expected = if has_statistics {
            Err(ErrorCode::InvalidArgument)
        } else {
            Ok(None)
        };
        assert_eq!(
            second_page
                .map(|page| page.statistics)
                .map_err(|error| error.code()),
            expected
        );
        // Another router may have learned of the version's rise earlier.
        let statistics = TermStatistics {
            item_count: 20,
            document_frequencies: vec![2],
        };
        let page = read_page(Some(1.into()), Some(statistics.clone())).await;
        assert_eq!(page.unwrap().statistics, Some(Box::new(statistics)));
    }
}

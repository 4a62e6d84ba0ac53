//! A router repeats a hybrid query on the state that it has read before.

use super::*;

fn create_hybrid_query(position: Option<u64>, retention_ms: u64) -> Query {
    let dense = Query {
        vector: create_item(0, 0, &["a"]).vectors.pop(),
        k: 20,
        ..Query::default()
    };
    let sparse = create_sparse_query(create_terms(TEXT_FIELD, [(0, 1.0), (7, 1.0)]), 20);
    Query {
        prefetch: vec![dense, sparse],
        ranking: Some(Box::new(Ranking {
            kind: Some(ranking::Kind::ScoreFusion(ScoreFusion::default())),
        })),
        k: 40,
        view: Some(Box::new(ViewRequest {
            position,
            retention_ms,
            omitted_data_retention_ms: 0,
        })),
        ..Query::default()
    }
}

#[test]
fn view_outlives_deletes_only_while_it_is_retained() {
    for (retention_ms, is_retained) in [(u64::MAX, true), (0, false)] {
        let mut replica = create_replica(100);
        let position = replica.shard.create_token().positions.into_values().next();
        let read_result = |replica: &Replica, position| {
            replica
                .read(Read::Query(create_hybrid_query(position, retention_ms)))
                .unwrap()
        };
        let first = read_result(&replica, None);
        replica.write(delete_ids(0..90));
        replica.finish_maintenance();
        let newest = read_result(&replica, None);
        assert_ne!(first.result, newest.result);
        assert_eq!(
            read_result(&replica, position),
            if is_retained { first } else { newest }
        );
    }
}

#[test]
fn omitted_data_is_read_from_the_state_that_was_searched() {
    for (payload_bytes, is_omitted) in [(100, false), (30_000, true)] {
        let mut replica = Replica::from_config(create_sparse_config());
        replica.write(upsert_items((0..100).map(|id| Item {
            payload: format!(r#"{{"{id}":"{}"}}"#, "x".repeat(payload_bytes)).into(),
            ..create_sparse_item(id, id)
        })));
        let read_result = |replica: &Replica, omitted_data_retention_ms| {
            let mut query = create_hybrid_query(None, 0);
            query.projection = Some(Projection::new(true, true));
            query.view.as_mut().unwrap().omitted_data_retention_ms = omitted_data_retention_ms;
            match replica.read(Read::Query(query)).unwrap().result {
                Some(read_response::Result::Query(result)) => result,
                other => panic!("unexpected result {other:?}"),
            }
        };
        let (expected, result) = (read_result(&replica, 0), read_result(&replica, u64::MAX));
        assert_eq!(expected.omitted_data, None);
        assert_eq!(result.omitted_data.is_some(), is_omitted);
        let Some(data) = result.omitted_data else {
            assert_eq!(result, expected);
            continue;
        };
        let items = Vec::from_iter(result.hits.into_iter().flat_map(|hit| hit.item));
        assert!(items.iter().all(|item| item.payload.is_empty()));
        replica.write(delete_ids(0..50));
        replica.write(upsert_sparse_ids(50..100));
        let load_items = |position| {
            let get = Get {
                ids: items.iter().filter_map(|item| item.id.clone()).collect(),
                projection: data.projection.clone(),
                position: Some(position),
            };
            match replica.read(Read::Get(get)).unwrap().result {
                Some(read_response::Result::Page(page)) => page.items,
                other => panic!("unexpected result {other:?}"),
            }
        };
        let expected_items = Vec::from_iter(expected.hits.into_iter().flat_map(|hit| hit.item));
        assert_eq!(load_items(data.position), expected_items);
        assert_eq!(load_items(data.position + 1), []);
    }
}

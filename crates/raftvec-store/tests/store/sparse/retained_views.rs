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

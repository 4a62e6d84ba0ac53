//! Reads that stop at their deadline.

use std::time::{Duration, Instant};

use raftvec_resources::Deadline;

use crate::support::*;

/// Each read would parse 120 GB of payloads.
#[test]
fn every_kind_of_filtered_read_stops_at_its_deadline() {
    let mut replica = Replica::new(&["v1"]);
    let payload = Bytes::from(format!(r#"{{"list":{:?}}}"#, [0; 100_000]));
    replica.write(upsert_items((0..100).map(|id| Item {
        payload: payload.clone(),
        ..create_item(id, id, &["v1"])
    })));
    let filter = Some(Filter::or(
        (0..4_000).map(|index| Filter::match_any(format!("key{index}"), [1])),
    ));
    let query = Query {
        filter: filter.clone(),
        ..create_query(create_vector("v1", 0))
    };
    for operation in [
        Read::Query(query.clone()),
        Read::Query(Query {
            exact: true,
            ..query
        }),
        Read::Count(Count {
            filter: filter.clone(),
        }),
        Read::Scroll(Scroll {
            limit: 1,
            filter,
            ..Scroll::default()
        }),
    ] {
        let request = ReadRequest {
            target: replica.target.clone(),
            operation: Some(operation),
            ..ReadRequest::default()
        };
        let timed = Deadline::at(Instant::now() + Duration::from_millis(50));
        let error = replica.shard.read_until(&request, &timed).unwrap_err();
        assert!(error.message.contains("deadline"), "{error}");

        let cancelled = Deadline::default();
        let guard = cancelled.cancel_on_drop();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(50));
            drop(guard);
        });
        assert_eq!(replica.shard.read_until(&request, &cancelled), Err(error));
    }
    assert_eq!(
        replica.query_ids(create_query(create_vector("v1", 7)))[0],
        7
    );
}

#[test]
fn long_list_of_pairs_has_the_same_matches_with_and_without_indexes() {
    let mut replica = Replica::new(&["v1"]);
    replica.write(upsert_ids(0..1_000, &["v1"]));
    let create_pair = |seed| {
        Filter::and([
            Filter::match_any("seed", [seed]),
            Filter::match_any("group", [1]),
        ])
    };
    let pairs = Filter::or((0..100).map(create_pair));
    for _ in 0..2 {
        assert_eq!(replica.count_items(Some(pairs.clone())), Ok(25));
        assert_eq!(replica.count_items(Some(!pairs.clone())), Ok(975));
        let query = Query {
            k: 100,
            filter: Some(pairs.clone()),
            ..create_query(create_vector("v1", 0))
        };
        let mut ids = replica.query_ids(query);
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter((1..100).step_by(4)));
        replica.finish_maintenance();
    }
}

/// Without a check for each element, the count would evaluate a billion conditions.
#[test]
fn nested_filter_stops_at_its_deadline_within_one_item() {
    let mut replica = Replica::new(&["v1"]);
    let payload = format!(r#"{{"list":[{}]}}"#, ["{}"; 300_000].join(","));
    replica.write(upsert_items([Item {
        payload: payload.into(),
        ..create_item(0_u64, 0, &["v1"])
    }]));
    let conditions = (0..4_000).map(|index| Filter::match_any(format!("key{index}"), [1]));
    let nested = NestedCondition {
        key: "list".into(),
        filter: Some(Filter::or(conditions).into()),
    };
    let filter = Some(Filter {
        kind: Some(filter::Kind::Nested(nested.into())),
        ..Filter::default()
    });
    let request = ReadRequest {
        target: replica.target.clone(),
        operation: Some(Read::Count(Count { filter })),
        ..ReadRequest::default()
    };
    let initial_time = raftvec_priority::get_thread_cpu_time();
    let deadline = Deadline::at(Instant::now() + Duration::from_millis(50));
    let error = replica.shard.read_until(&request, &deadline).unwrap_err();
    assert_eq!(error.code(), ErrorCode::DeadlineExceeded, "{error}");
    let cpu_time = raftvec_priority::get_thread_cpu_time() - initial_time;
    assert!(cpu_time < Duration::from_secs(2), "{cpu_time:?}");
}

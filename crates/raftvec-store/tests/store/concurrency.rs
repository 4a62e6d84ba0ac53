//! Reads, maintenance and snapshots that run during writes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::support::*;

const ITEM_COUNT: u64 = 200;
const ROUND_COUNT: usize = 300;

/// Entry 1 writes all items. Each later entry replaces the tenth of them that this function selects.
fn is_replaced_by(id: u64, log_index: u64) -> bool {
    log_index == 1 || id % 10 == log_index % 10
}

fn replace_items(replica: &mut Replica) {
    let log_index = replica.shard.get_applied_index() + 1;
    let ids = (0..ITEM_COUNT).filter(|&id| is_replaced_by(id, log_index));
    replica.write(upsert_items(ids.map(|id| create_version(id, log_index))));
    replica.log.clear();
}

fn create_version(id: u64, version: u64) -> Item {
    Item {
        version,
        ..create_item(id, version * ITEM_COUNT + id, &["a"])
    }
}

/// Asserts that each kind of read returns every item once, as of the position in its token.
fn check_reads(reader: &Reader) {
    let query = Query {
        k: 1_000,
        projection: FULL_PROJECTION,
        ..create_query(create_vector("a", 0))
    };
    for operation in [
        Read::Query(query.clone()),
        Read::Query(Query {
            exact: true,
            ..query
        }),
        Read::Scroll(Scroll {
            limit: 1_000,
            projection: FULL_PROJECTION,
            ..Scroll::default()
        }),
        Read::Get(Get {
            ids: (0..ITEM_COUNT).map(ItemId::from).collect(),
            projection: FULL_PROJECTION,
            position: None,
        }),
    ] {
        let response = reader.read(operation).unwrap();
        let position = response.token.unwrap().positions[&0];
        let mut items = match response.result.unwrap() {
            ReadResult::Query(result) => result.hits.into_iter().flat_map(|hit| hit.item).collect(),
            ReadResult::Page(page) => page.items,
            other => panic!("unexpected result {other:?}"),
        };
        items.sort_by_key(get_number);
        assert_eq!(items.len() as u64, ITEM_COUNT);
        for (id, item) in (0..).zip(items) {
            let version = (1..=position)
                .rfind(|&log_index| is_replaced_by(id, log_index))
                .unwrap();
            assert_eq!(item, create_version(id, version));
        }
    }
}

#[test]
fn readers_and_snapshots_see_each_replaced_item_exactly_once() {
    let mut replica = Replica::new(&["a"]);
    replace_items(&mut replica);
    let reader = &Reader::clone(&replica);
    let is_stopped = AtomicBool::new(false);
    let (capture_sender, capture_receiver) = std::sync::mpsc::sync_channel(0);
    thread::scope(|scope| {
        let readers =
            [(); 3].map(|()| scope.spawn(|| (0..ROUND_COUNT).for_each(|_| check_reads(reader))));
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                reader.shard.run_index_maintenance();
                thread::yield_now();
            }
        });
        scope.spawn(move || {
            let repository = create_repository();
            for (capture, log_index) in capture_receiver {
                let snapshot = publish_capture(capture, log_index, &repository).unwrap();
                check_reads(
                    &Replica::new(&["a"])
                        .try_restore(&repository, snapshot.manifest())
                        .unwrap(),
                );
            }
        });
        let writer = scope.spawn(move || {
            while !readers.iter().all(|handle| handle.is_finished()) {
                replace_items(&mut replica);
                // The capture is dropped if the previous one is still being checked.
                let _ = capture_sender.try_send((
                    replica.shard.capture_snapshot(),
                    replica.shard.get_applied_index(),
                ));
            }
        });
        let writer_result = writer.join();
        is_stopped.store(true, Ordering::Relaxed);
        writer_result.unwrap();
    });
}

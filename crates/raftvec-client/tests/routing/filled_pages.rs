//! Scrolls with `fills_page` over several shards.

use raftvec_api::read_request::Operation;
use raftvec_api::*;

use crate::mock::{Call, MockCluster, build_ids, build_item};

fn get_scroll(call: &Call<ReadRequest>) -> &Scroll {
    match &call.request.operation {
        Some(Operation::Scroll(scroll)) => scroll,
        other => panic!("expected a scroll, got {other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn only_shards_that_truncate_the_page_are_asked_for_a_large_response() {
    const SHARD_COUNT: u64 = 8;
    // Shards 3 and 4 hold the first `skewed_count` ids. The others are spread evenly.
    for (skewed_count, expected_shard_indexes) in [(0, vec![]), (180, vec![3, 4])] {
        let (cluster, session) = MockCluster::new(SHARD_COUNT as u32)
            .script_reads(move |call| {
                let get_shard = |id| match id < skewed_count {
                    true => 3 + id % 2,
                    false => id % SHARD_COUNT,
                };
                let shard_index = u64::from(call.route.shard_index);
                let mut ids = (0..).filter(|&id| get_shard(id) == shard_index);
                let page_ids = ids.by_ref().take(get_scroll(call).limit as usize);
                Ok(read_response::Result::Page(ItemPage {
                    items: page_ids.map(|id| build_item(id, 1)).collect(),
                    next_id: ids.next().map(ItemId::from),
                }))
            })
            .open_session();
        let scroll = Scroll {
            limit: 200,
            fills_page: true,
            ..Scroll::default()
        };
        let items = session.scroll(scroll).await.unwrap().items;
        let ids = Vec::from_iter(items.into_iter().filter_map(|item| item.id));
        assert_eq!(ids, build_ids(0..200));
        let reads = cluster.reads.lock();
        let large_reads = reads.iter().filter(|call| get_scroll(call).fills_page);
        assert_eq!(
            Vec::from_iter(large_reads.map(|call| call.route.shard_index)),
            expected_shard_indexes
        );
    }
}

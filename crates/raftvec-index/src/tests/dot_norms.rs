//! Dot queries whose best rows have a greater norm than the rows with edges to them.

use std::sync::atomic::Ordering;

use super::data::Generator;
use super::fixture::Fixture;
use crate::Metric;
use crate::graph::Edge;

const DIMENSION: usize = 128;
const TOPIC_ROW_COUNT: usize = 1000;

#[test]
fn best_row_of_a_dense_topic_is_found_through_a_neighbor_with_a_lower_norm() {
    let mut generator = Generator::new(DIMENSION, 6);
    let topics = generator.sample_gaussian(20);
    let mut vectors = generator.sample_around(&topics, 10_000, 0.7);
    let center = generator.sample_around(&topics, 1, 0.7);
    vectors.extend(generator.sample_around(&center, TOPIC_ROW_COUNT, 0.15));
    let fixture = Fixture::build(Metric::Dot, vectors);
    let table = fixture.get_current_table();
    let ranking = fixture.search_exact(&center[0], TOPIC_ROW_COUNT, None);
    let [best_slot, owner_slot] = [0, TOPIC_ROW_COUNT / 4].map(|rank| ranking[rank].row as u32);
    assert_eq!(table.slots.get_row(best_slot), ranking[0].row);
    assert!(!table.unlinked.list_slots().contains(&best_slot));
    // Only `owner_slot` keeps an edge to `best_slot`.
    for slot in 0..fixture.rows.0.len() as u32 {
        let list = table.adjacency.lock_list(slot);
        let mut edges = list.to_vec();
        edges.retain(|edge| edge.get_target() != best_slot);
        if slot == owner_slot {
            edges[0] = Edge::new(best_slot, false);
        }
        list.set_edges(&edges);
    }
    for k in [1, 10, 30] {
        let results = fixture.search(&center[0], k, None);
        assert_eq!(results[0].row, ranking[0].row, "k={k}");
    }
    assert_eq!(table.context.scan_count.load(Ordering::Relaxed), 0);
}

//! Limits on the work of one graph search.

use super::data::Generator;
use super::fixture::*;
use crate::graph::BeamSearch;
use crate::*;

#[test]
fn query_with_equal_distances_abandons_the_graph() {
    const DIMENSION: usize = 8;
    const ROW_COUNT: usize = 22_000;
    let vectors = Generator::new(DIMENSION, 1).sample_gaussian(ROW_COUNT);
    let fixture = Fixture::build(Metric::Dot, vectors);
    let (table, query) = (fixture.get_current_table(), [0.0; DIMENSION]);
    let (graph, encoded_query) = (table.pin_graph(), table.quantizer.encode_query(&query));
    let mut search = BeamSearch::new(&graph, &encoded_query, &[]);
    search.assess_query();
    assert!(!search.expand_margin(10, 0.1, usize::MAX));
    let width = search.get_width();
    assert!(width < 17_000, "width={width}");
    assert_eq!(
        fixture.search(&query, 10, None),
        fixture.search_exact(&query, 10, None)
    );
}

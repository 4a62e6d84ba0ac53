//! Encoding all rows again, as a purge does.

use super::fixture::{Filter, Fixture};
use crate::cells::{CellFiles, Frame, Placement, ReplacementStep};
use crate::metric::Metric;
use crate::row_source::RowSource;
use crate::tests::data::Generator;
use crate::tests::store::MemoryStore;

fn advance_replacement(fixture: &Fixture, rows: &impl RowSource) -> ReplacementStep {
    let find_row = |slot: u32| Some(fixture.slot_rows[slot as usize]);
    fixture.index.advance_replacement(rows, find_row)
}

#[test]
fn replacement_under_writes_keeps_each_row_once_and_the_cost_of_searches() {
    let mut generator = Generator::new(16, 1);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(20_000));
    let queries = generator.sample_clustered(40);
    let scanned_share = fixture.measure_scanned_share(&queries);
    let earlier_rows = fixture.rows.clone();
    fixture.append_vectors(&generator.sample_clustered(700), Placement::Deferred);
    fixture.append_vectors(&generator.sample_clustered(100), Placement::Nearest);
    fixture.append_vectors(&[vec![1e30; 16]], Placement::Nearest);
    (fixture.index).start_replacement(fixture.config, Frame::default());
    for _ in 0..40 {
        assert_eq!(
            advance_replacement(&fixture, &earlier_rows),
            ReplacementStep::Advanced
        );
        fixture.remove_random_rows(30, &mut generator.rng);
        fixture.write_vectors(&generator.sample_clustered(30));
    }
    while advance_replacement(&fixture, &earlier_rows) == ReplacementStep::Advanced {}
    assert_eq!(
        advance_replacement(&fixture, &earlier_rows),
        ReplacementStep::Blocked
    );
    while advance_replacement(&fixture, &fixture.rows) != ReplacementStep::Finished {}
    fixture.assert_consistency();
    assert_eq!(fixture.index.get_statistics().backlog_count, 0);
    fixture.assert_recall(&queries, &[1, 10], Filter::None);
    assert!(fixture.measure_scanned_share(&queries) < 1.25 * scanned_share);
}

#[test]
fn files_after_a_replacement_do_not_depend_on_the_vector_of_a_removed_row() {
    let save_files = |shift: f32, is_replaced: bool| {
        let mut vectors = Generator::new(16, 2).sample_gaussian(300);
        vectors[7][0] += shift;
        let mut fixture = Fixture::build(Metric::Euclidean, vectors);
        fixture.remove_rows([7]);
        if is_replaced {
            (fixture.index).start_replacement(fixture.config, Frame::default());
            while advance_replacement(&fixture, &fixture.rows) != ReplacementStep::Finished {}
        }
        let (captures, store) = ([fixture.index.capture()], MemoryStore::default());
        let saved = CellFiles::default().save(fixture.config, &captures, &store, |_, _| false);
        (saved.unwrap().root, store.files.into_inner())
    };
    assert!(save_files(0.0, false) != save_files(0.2, false));
    assert!(save_files(0.0, true) == save_files(0.2, true));
}

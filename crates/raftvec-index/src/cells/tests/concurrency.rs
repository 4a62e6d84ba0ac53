//! Searches, writes and maintenance on several threads.

use std::sync::atomic::{AtomicBool, Ordering};

use super::fixture::{Filter, Fixture};
use crate::cells::Placement;
use crate::cells::layout::Layout;
use crate::metric::Metric;
use crate::tests::data::Generator;

#[test]
fn search_takes_no_lock_that_a_write_holds() {
    let mut generator = Generator::new(16, 1);
    let fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(2000));
    let partition = fixture.index.get_partition();
    let _writer = partition.writer.lock();
    for filter in [Filter::None, Filter::Indexed(&|row| row % 20 == 0)] {
        fixture.assert_recall(&generator.sample_clustered(5), &[10], filter);
    }
}

#[test]
fn filtered_search_ignores_locations_that_are_newer_than_its_cells() {
    let mut generator = Generator::new(16, 2);
    let fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(2000));
    // A writer has moved the rows, and has not published that yet.
    let partition = fixture.index.get_partition();
    let mut writer = partition.writer.lock();
    for cell_index in Vec::from_iter(writer.directory.iter_cells().map(|(index, _)| index)) {
        let (cell, layout) = (
            writer.directory.get_cell(cell_index),
            Layout::new(fixture.config),
        );
        let base = &cell.blocks[0];
        let rows = Vec::from_iter(
            (0..base.row_count.min(40))
                .rev()
                .map(|offset| base.read_row(layout, offset)),
        );
        rows.iter().for_each(|row| _ = writer.detach_slot(row.slot));
        writer.append_to_cell(cell_index, &rows);
    }
    fixture.assert_recall(
        &generator.sample_clustered(3),
        &[1000],
        Filter::Indexed(&|row| row % 20 == 0),
    );
}

#[test]
fn searches_return_each_lasting_row_once_while_other_threads_write_and_split() {
    const LASTING_COUNT: u32 = 1000;
    const SLOT_COUNT: u32 = 25_000;
    let mut generator = Generator::new(16, 3);
    let mut fixture = Fixture::build(
        Metric::Euclidean,
        generator.sample_clustered(LASTING_COUNT as usize),
    );
    for (slot, vector) in
        (LASTING_COUNT..SLOT_COUNT).zip(generator.sample_clustered(SLOT_COUNT as usize))
    {
        fixture.rows.0.push(Some(vector.into()));
        fixture.slot_rows.push(slot.into());
        fixture.row_slots.push(slot);
    }
    let (queries, is_writing) = (generator.sample_clustered(8), AtomicBool::new(true));
    let write_slots = |parity, placement| {
        let slots = Vec::from_iter((LASTING_COUNT..SLOT_COUNT).filter(|slot| slot % 2 == parity));
        for batch in slots.chunks(20) {
            let get_row = |&slot: &u32| (slot, fixture.rows.get_vector(slot.into()).unwrap());
            let rows = Vec::from_iter(batch.iter().map(get_row));
            fixture.index.append_rows(&rows, placement);
            fixture.index.remove_slots(&batch[..5]);
            fixture.index.append_rows(&rows[..5], Placement::Nearest);
        }
    };
    let run_while_writing = |step: &dyn Fn()| loop {
        step();
        if !is_writing.load(Ordering::Relaxed) {
            break;
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| run_while_writing(&|| fixture.finish_maintenance()));
        }
        scope.spawn(|| {
            // A result of this length is complete only if it has every lasting row.
            let (is_lasting, k) = (|row| row < LASTING_COUNT.into(), LASTING_COUNT as usize);
            run_while_writing(&|| {
                fixture.assert_recall(&queries, &[k], Filter::Indexed(&is_lasting));
                fixture.assert_recall(&queries[..1], &[k], Filter::Unindexed(&is_lasting));
            });
        });
        let writers = [(0, Placement::Nearest), (1, Placement::Deferred)]
            .map(|(parity, placement)| scope.spawn(move || write_slots(parity, placement)));
        let results = writers.map(|writer| writer.join());
        is_writing.store(false, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    fixture.finish_maintenance();
    fixture.assert_consistency();
    fixture.assert_recall(&queries, &[10], Filter::None);
}

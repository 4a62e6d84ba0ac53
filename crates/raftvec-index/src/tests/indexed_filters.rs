//! Searches whose filters have payload indexes.

use super::data::{Generator, map_components};
use super::fixture::*;
use crate::*;

const ROW_COUNT: usize = 12_000;

/// A predicate on row numbers. Its index covers all but one slot in 500.
pub struct IndexedFilter<F>(pub F);

struct SlotMatches(Vec<Option<bool>>);

impl<F: Fn(u64) -> bool> SearchFilter for IndexedFilter<F> {
    fn matches_row(&self, row: u64) -> bool {
        self.0(row)
    }

    fn bind_table(&self, blocks: Vec<SlotBlock>) -> Option<Box<dyn SlotFilter + '_>> {
        let [block] = &blocks[..] else {
            return None;
        };
        let matches = block
            .get_slots()
            .map(|slot| (slot % 500 != 0).then(|| block.get_row(slot as u16).is_some_and(&self.0)));
        Some(Box::new(SlotMatches(matches.collect())))
    }
}

impl SlotMatches {
    fn iter_offsets(&self, expected: Option<bool>) -> impl Iterator<Item = u16> {
        (0..self.0.len() as u16).filter(move |&offset| self.0[usize::from(offset)] == expected)
    }
}

impl SlotFilter for SlotMatches {
    fn test_slot(&self, slot: u32) -> Option<bool> {
        self.0[slot as usize]
    }

    fn estimate_candidate_count(&self) -> f32 {
        (self.0.len() - self.iter_offsets(Some(false)).count()) as f32
    }

    fn select_indexed_slots(&self, _block_index: usize, bitmap: &mut BlockBitmap) {
        *bitmap = BlockBitmap::EMPTY;
        bitmap.combine_offsets(
            &Vec::from_iter(self.iter_offsets(Some(true))),
            |word, bit| word | bit,
        );
    }

    fn is_exact(&self) -> bool {
        true
    }

    fn list_unindexed_slots(&self) -> Vec<u32> {
        self.iter_offsets(None).map(u32::from).collect()
    }
}

pub fn check_selectivities(fixture: &Fixture, queries: &[Vec<f32>]) {
    for (k, modulus) in [(10, 4), (40, 7), (10, 20), (100, 8), (40, 1_000)] {
        let filter = IndexedFilter(|row: u64| row.is_multiple_of(modulus));
        fixture.assert_recall(queries, k, Some(&filter));
    }
}

#[test]
fn recall_holds_for_each_metric_with_dead_and_unlinked_rows() {
    for metric in METRICS {
        let mut generator = Generator::new(48, 1);
        let mut fixture = Fixture::build(metric, generator.sample_clustered(ROW_COUNT));
        check_selectivities(&fixture, &generator.sample_clustered(200));
        fixture.remove_random_rows(ROW_COUNT / 5, &mut generator.rng);
        fixture.append_vectors(generator.sample_clustered(ROW_COUNT / 10));
        let loaded = fixture.reload();
        check_selectivities(&loaded, &generator.sample_clustered(200));
    }
}

#[test]
fn recall_holds_for_isotropic_rows() {
    let mut generator = Generator::new(32, 2);
    let fixture = Fixture::build(Metric::Cosine, generator.sample_gaussian(ROW_COUNT));
    check_selectivities(&fixture, &generator.sample_gaussian(200));
}

#[test]
fn recall_holds_when_the_results_span_small_separate_clusters() {
    let mut generator = Generator::new(32, 3);
    let centers = generator.sample_gaussian(ROW_COUNT / 60);
    let mut sample_vectors = |count| {
        let offsets = generator.sample_gaussian(count).into_iter();
        Vec::from_iter(offsets.zip(centers.iter().cycle()).map(|(offset, center)| {
            Vec::from_iter(
                offset
                    .iter()
                    .zip(center)
                    .map(|(offset, center)| center + 0.3 * offset),
            )
        }))
    };
    let fixture = Fixture::build(Metric::Euclidean, sample_vectors(ROW_COUNT));
    check_selectivities(&fixture, &sample_vectors(200));
}

#[test]
fn recall_holds_for_distant_queries_and_correlated_filters_after_easy_queries() {
    let mut generator = Generator::new(48, 4);
    let fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(ROW_COUNT));
    let queries = generator.sample_clustered(200);
    check_selectivities(&fixture, &queries);
    check_selectivities(
        &fixture,
        &map_components(queries.clone(), |_, value| -value),
    );
    for (axis, min_value) in [(0, 1.0), (3, 0.6), (20, 0.3)] {
        check_selectivities(&fixture, &queries);
        let filter = IndexedFilter(|row| fixture.rows.get_vector(row).unwrap()[axis] > min_value);
        fixture.assert_recall(&queries, 30, Some(&filter));
    }
}

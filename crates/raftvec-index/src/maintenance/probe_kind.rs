//! The queries that a calibration derives from the rows. Each kind is hard in another way.

use rand::prelude::*;

use super::copy_filter::{CopyFilter, take_distinct_slots};
use super::probe::ProbeQuery;
use crate::metric::{Metric, compute_squared_distance, normalize_vector};
use crate::row_source::RowSource;
use crate::table::Table;

/// After this many copies of earlier rows in succession, a probe uses the next row in any case.
const MAX_REJECTED_COPY_COUNT: usize = 32;

/// Queries that are weighted sums of random rows.
pub(super) struct ProbeKind {
    /// Their sum is 1, so the queries keep any offset that the rows share.
    weights: &'static [f32],
    /// Whether the summed rows count as absent, as they would be for a query made of new vectors.
    pub excludes_rows: bool,
    /// Whether a vector of random direction is added, as long as the rows' deviation from their mean.
    adds_noise: bool,
    /// Divides the sample size. A kind whose recall varies little between queries needs fewer.
    pub sample_divisor: usize,
}

/// The index of the means of three absent rows in [`PROBE_KINDS`].
pub(super) const ABSENT_MEAN_KIND_INDEX: usize = 3;

/// The stored rows come first.
pub(super) const PROBE_KINDS: [ProbeKind; 8] = [
    ProbeKind {
        weights: &[1.0],
        excludes_rows: true,
        adds_noise: false,
        sample_divisor: 1,
    },
    // The nearest rows of these are in two or three regions, of which a search may enter only one.
    ProbeKind {
        weights: &[0.5; 2],
        excludes_rows: false,
        adds_noise: false,
        sample_divisor: 2,
    },
    ProbeKind {
        weights: &[1.0 / 3.0; 3],
        excludes_rows: false,
        adds_noise: false,
        sample_divisor: 2,
    },
    ProbeKind {
        weights: &[1.0 / 3.0; 3],
        excludes_rows: true,
        adds_noise: false,
        sample_divisor: 2,
    },
    // With text embeddings, these rows are still among the nearest, but little else leads to them.
    ProbeKind {
        weights: &[0.2; 5],
        excludes_rows: false,
        adds_noise: false,
        sample_divisor: 2,
    },
    // Near the center of the data, many rows of many regions have almost the same distance.
    ProbeKind {
        weights: &[0.125; 8],
        excludes_rows: true,
        adds_noise: false,
        sample_divisor: 2,
    },
    // The squared weights also sum to 1. The queries thus have the mean and the covariance of the
    // rows but belong to none of their clusters, like queries on another topic.
    ProbeKind {
        weights: &[0.456, 0.456, 0.456, 0.456, -0.206, -0.206, -0.206, -0.206],
        excludes_rows: true,
        adds_noise: false,
        sample_divisor: 2,
    },
    // These vary along axes that hardly affect the distances between rows, and hence the edges.
    ProbeKind {
        weights: &[0.125; 8],
        excludes_rows: true,
        adds_noise: true,
        sample_divisor: 2,
    },
];

/// Returns up to `count` random slots of the newest `share` of the rows. `share` is positive.
pub(super) fn sample_slots(
    table: &Table,
    rows: &impl RowSource,
    share: f32,
    count: usize,
    rng: &mut SmallRng,
) -> Vec<u32> {
    let counters = table.state.get_counters();
    let slot_count = counters.slot_count as usize;
    let slots_per_row = slot_count as f32 / table.state.lock().get_node_count().max(1) as f32;
    let draw_count = ((count as f32 * slots_per_row / share.min(1.0)) as usize).min(slot_count);
    let drawn = rand::seq::index::sample(rng, slot_count, draw_count).into_iter();
    let linked = drawn
        .map(|slot| slot as u32)
        .filter(|&slot| table.slots.is_linked(slot));
    let mut sample = Vec::from_iter(linked.map(|slot| (table.slots.get_row(slot), slot)));
    sample.retain(|&(row, _)| {
        raftvec_priority::yield_if_due();
        rows.is_live(row)
    });
    // Row numbers ascend with the log.
    sample.sort_unstable();
    let count = count.min((sample.len() as f32 * share).ceil() as usize);
    let newest_slots = sample.iter().rev().take(count).map(|&(_, slot)| slot);
    let mut slots = take_distinct_slots(table, newest_slots, count);
    slots.shuffle(rng);
    slots
}

/// Like [`Table::sample_row`], but prefers a row that `copy_filter` admits.
fn sample_distinct_row(
    table: &Table,
    rows: &impl RowSource,
    copy_filter: &mut CopyFilter,
    rng: &mut SmallRng,
) -> Option<(u32, Vec<f32>)> {
    for _ in 0..MAX_REJECTED_COPY_COUNT {
        let (slot, vector) = table.sample_row(rows, rng)?;
        if copy_filter.admit_slot(table, slot) {
            return Some((slot, vector));
        }
        raftvec_priority::yield_if_due();
    }
    table.sample_row(rows, rng)
}

impl ProbeKind {
    /// Returns `None` if live rows are too rare.
    pub fn sample_query(
        &self,
        table: &Table,
        rows: &impl RowSource,
        copy_filter: &mut CopyFilter,
        rng: &mut SmallRng,
    ) -> Option<ProbeQuery> {
        let config = table.context.config;
        let (mut vector, mut excluded_slots) = (vec![0.0; config.dimension], Vec::new());
        for weight in self.weights {
            let (slot, row_vector) = sample_distinct_row(table, rows, copy_filter, rng)?;
            excluded_slots.extend(self.excludes_rows.then_some(slot));
            for (sum, component) in vector.iter_mut().zip(row_vector) {
                *sum = (*sum + weight * component).clamp(f32::MIN, f32::MAX);
            }
        }
        if self.adds_noise {
            let (a, b) = (
                table.sample_row(rows, rng)?.1,
                table.sample_row(rows, rng)?.1,
            );
            let deviation =
                (compute_squared_distance(&a, &b) / (2 * config.dimension) as f64).sqrt();
            for sum in &mut vector {
                let noise = if rng.random() { deviation } else { -deviation };
                *sum = (*sum + noise as f32).clamp(f32::MIN, f32::MAX);
            }
        }
        if config.metric == Metric::Cosine {
            normalize_vector(&mut vector);
        }
        Some(ProbeQuery {
            vector: vector.into(),
            excluded_slots,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::measurement::MIN_QUERY_COUNT;
    use crate::tests::fixture::Fixture;

    #[test]
    fn samples_have_one_copy_of_a_vector_unless_they_would_be_too_small() {
        const COPY_VALUE: u32 = 1000;
        let vectors = (0..2 * COPY_VALUE).map(|row| vec![row.min(COPY_VALUE) as f32, 1.0]);
        let fixture = Fixture::build(Metric::Euclidean, vectors.collect());
        let (table, rows) = (&fixture.get_current_table(), &fixture.rows);
        let (rng, filter) = (&mut SmallRng::seed_from_u64(1), &mut CopyFilter::default());
        let probes = (0..200).filter_map(|_| PROBE_KINDS[0].sample_query(table, rows, filter, rng));
        let probe_slots = Vec::from_iter(probes.map(|probe| probe.excluded_slots[0]));
        for (mut slots, expected_count) in [
            (probe_slots, 1),
            (sample_slots(table, rows, 1.0, 200, rng), 1),
            (sample_slots(table, rows, 0.25, 200, rng), MIN_QUERY_COUNT),
        ] {
            slots.retain(|&slot| table.slots.get_row(slot) >= COPY_VALUE.into());
            slots.sort_unstable();
            slots.dedup();
            assert_eq!(slots.len(), expected_count);
        }
    }
}

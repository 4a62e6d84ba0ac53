//! Selects the few cells that complete the results of a graph, by their routing codes.
//!
//! They hold the small distant topics that a beam does not enter.

use super::query::EncodedQuery;
use crate::cells::directory::Directory;
use crate::cells::kernels::{CellSimd, run_kernel};
use crate::cells::lanes::{Lanes, TINY, map_lanes, reduce_max, select_lanes, select_max};
use crate::cells::layout::LANE_COUNT;
use crate::cells::packed_routes::PackedRoutes;
use crate::kernels::{Kernel, iter_set_bits};
use crate::metric::Metric;

/// The nearest cells have about this many rows.
const NEAR_ROW_COUNT: f32 = 2048.0;
const WIDE_CELL_COUNT: usize = 4;
/// Converts the standard deviation of a centroid's estimated product into a spread.
const ROUTING_ERROR_WEIGHT: f32 = 10.0;

/// What a graph search has found.
#[derive(Clone, Copy)]
pub struct GraphResults<'a> {
    /// The accepted slots that may be results, in ascending order.
    pub slots: &'a [u32],
    /// Their rows.
    pub rows: &'a [u64],
}

/// The estimates for each group of cells.
struct CellEstimates {
    /// The mean score of a cell's rows.
    means: Vec<Lanes>,
    /// The mean's excess over the target score, in spreads. It is the minimum without a routed cell.
    priorities: Vec<Lanes>,
    /// A copy, which is faster to read again than the groups.
    squared_radii: Vec<Lanes>,
    /// About the greatest score that a row can have.
    max_score: f32,
}

/// Lists the routed cells that most probably have a row above `target_score`, and the widest others.
///
/// A cell that mixes topics is wide, so it has accepted the rows of a small topic that the nearer cells
/// called outliers. Its mean score is low (journal 1601). `packed` is a copy of `directory`.
pub(super) fn select_routed_cells(
    directory: &Directory,
    packed: Option<&PackedRoutes>,
    query: &EncodedQuery,
    target_score: Option<f32>,
) -> Vec<usize> {
    run_kernel!(Kernel::get_fastest(), |simd| {
        // A constant metric lets the compiler vectorize each arm.
        let CellEstimates {
            mut means,
            mut priorities,
            squared_radii,
            max_score,
        } = match query.layout.metric {
            Metric::Cosine => estimate_cells(
                simd,
                Metric::Cosine,
                (directory, packed),
                query,
                target_score,
            ),
            Metric::Dot => {
                estimate_cells(simd, Metric::Dot, (directory, packed), query, target_score)
            }
            Metric::Euclidean => estimate_cells(
                simd,
                Metric::Euclidean,
                (directory, packed),
                query,
                target_score,
            ),
        };
        let (mut indexes, mut row_count) = (Vec::new(), 0.0);
        for index in list_greatest_values(simd, &priorities) {
            if row_count < NEAR_ROW_COUNT {
                row_count += directory.groups[index / LANE_COUNT].row_counts[index % LANE_COUNT];
                priorities.as_flattened_mut()[index] = f32::MIN;
                indexes.push(index);
            }
        }
        for ((means, priorities), radii) in means.iter_mut().zip(&priorities).zip(&squared_radii) {
            let widths = map_lanes(|lane| radii[lane] / select_max(max_score - means[lane], TINY));
            *means = select_lanes(
                simd.find_greater_lanes(priorities, f32::MIN),
                &widths,
                f32::MIN,
            );
        }
        indexes.extend(list_greatest_values(simd, &means).take(WIDE_CELL_COUNT));
        indexes
    })
}

/// Iterates over the indexes of at least the `LANE_COUNT` greatest `values` above the minimum, greatest first.
#[inline(always)]
fn list_greatest_values(
    simd: impl CellSimd,
    values: &[Lanes],
) -> impl Iterator<Item = usize> + 'static {
    let mut maxima = [f32::MIN; LANE_COUNT];
    for values in values {
        maxima = map_lanes(|lane| select_max(values[lane], maxima[lane]));
    }
    let limit = (-reduce_max(maxima.map(|maximum| -maximum)))
        .next_down()
        .max(f32::MIN);
    let mut pairs = Vec::new();
    for (index, values) in values.iter().enumerate() {
        for lane in iter_set_bits(simd.find_greater_lanes(values, limit)) {
            pairs.push((values[lane], index * LANE_COUNT + lane));
        }
    }
    pairs.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    pairs.into_iter().map(|(_, index)| index)
}

#[inline(always)]
fn estimate_cells(
    simd: impl CellSimd,
    metric: Metric,
    (directory, packed): (&Directory, Option<&PackedRoutes>),
    query: &EncodedQuery,
    target_score: Option<f32>,
) -> CellEstimates {
    let squared_norm = query.tables.squared_norm;
    let routing_error = ROUTING_ERROR_WEIGHT
        * query.layout.routing_quantizer.get_product_error()
        * squared_norm.sqrt();
    let [mut all_means, mut all_priorities, mut squared_radii] =
        [(); 3].map(|()| Vec::with_capacity(directory.groups.len()));
    let mut max_scores = [if metric == Metric::Dot { f32::MIN } else { 0.0 }; LANE_COUNT];
    for index in 0..directory.groups.len() {
        let group = match packed {
            Some(packed) => packed.read_routes(index),
            None => directory.read_group(index).get_routes(),
        };
        let (radii, mask) = (
            group.squared_radii,
            simd.find_greater_lanes(group.row_counts, 0.0),
        );
        let products = group.estimate_products(simd, &query.tables);
        let means = map_lanes(|lane| match metric {
            Metric::Dot => products[lane],
            _ => products[lane] - 0.5 * (squared_norm + group.squared_norms[lane] + radii[lane]),
        });
        let spreads = map_lanes(|lane| {
            let error = routing_error * group.code_scales[lane];
            let weight = compute_spread_weight(metric, means[lane], radii[lane]);
            (weight * radii[lane] + error * error + TINY).sqrt()
        });
        if metric == Metric::Dot {
            let scores = select_lanes(
                mask,
                &map_lanes(|lane| means[lane] + spreads[lane]),
                f32::MIN,
            );
            max_scores = map_lanes(|lane| select_max(scores[lane], max_scores[lane]));
        }
        let priorities = match target_score {
            Some(score) => map_lanes(|lane| (means[lane] - score) / spreads[lane]),
            None => means,
        };
        all_means.push(means);
        squared_radii.push(*radii);
        all_priorities.push(select_lanes(mask, &priorities, f32::MIN));
    }
    CellEstimates {
        means: all_means,
        priorities: all_priorities,
        squared_radii,
        max_score: reduce_max(max_scores),
    }
}

/// Returns the squared norm of the query's component in the directions in which a cell's rows vary.
/// `mean` is the cell's mean score. Multiplied by `squared_radius`, the result is the squared *spread*
/// of the cell's scores.
#[inline(always)]
fn compute_spread_weight(metric: Metric, mean: f32, squared_radius: f32) -> f32 {
    let squared_distance = select_max(-2.0 * mean - squared_radius, 0.0);
    match metric {
        Metric::Dot => 1.0,
        Metric::Euclidean => squared_distance,
        Metric::Cosine => {
            // Rows vary at right angles to the centroid, whose squared norm is 1 - `squared_radius`.
            let inverse_norm =
                1.0 + squared_radius * (1.0 + squared_radius * (1.0 + squared_radius));
            select_max(
                1.0 - (1.0 + mean) * (1.0 + mean).abs() * inverse_norm,
                0.5 * squared_distance,
            )
        }
    }
}

//! Estimates the distribution of the scores in every routed cell, from the routing codes.

use super::query::{EncodedQuery, compute_spread_weight};
use super::selection::Selection;
use crate::cells::directory::Directory;
use crate::cells::kernels::{CellSimd, run_kernel};
use crate::cells::lanes::{Lanes, TINY, map_lanes, reduce_max, reduce_sum, select_max};
use crate::cells::layout::LANE_COUNT;
use crate::kernels::{Kernel, iter_set_bits};
use crate::metric::Metric;

/// Converts the standard deviation of a centroid's estimated product into a spread.
const ROUTING_ERROR_WEIGHT: f32 = 10.0;
/// The first round assumes that the results are this many spreads above the mean of the best cell.
const FIRST_THRESHOLD: f32 = 0.3;
/// A cell holds near duplicates if its squared radius is under this share of the mean.
const MIN_SQUARED_RADIUS_SHARE: f32 = 1.0 / 16.0;

const WIDE_CELL_COUNT: usize = 4;

/// For the cells of one group.
pub(super) struct GroupEstimates {
    pub means: Lanes,
    pub inverse_spreads: Lanes,
    /// The expected number of selected rows, or 0 once the cell has been scanned.
    pub pending_counts: Lanes,
}

pub(super) struct CellEstimates {
    pub groups: Vec<GroupEstimates>,
    /// Stands for the k-th score until there is one.
    pub first_target: f32,
    /// About the greatest score that a row can have.
    max_score: f32,
    /// A cell with a lower squared radius holds near duplicates.
    pub min_squared_radius: f32,
}

impl CellEstimates {
    pub fn new(directory: &Directory, query: &EncodedQuery, selection: &Selection) -> Self {
        // A constant metric lets the compiler vectorize each arm.
        run_kernel!(Kernel::get_fastest(), |simd| match query.layout.metric {
            Metric::Cosine => Self::estimate(simd, Metric::Cosine, directory, query, selection),
            Metric::Dot => Self::estimate(simd, Metric::Dot, directory, query, selection),
            Metric::Euclidean =>
                Self::estimate(simd, Metric::Euclidean, directory, query, selection),
        })
    }

    /// Removes the pending cells whose squared radius is greatest relative to their distance from the
    /// query, and returns their indexes with their expected numbers of selected rows.
    ///
    /// A cell that mixes topics is wide, so it has accepted the rows of a small topic that the nearer cells
    /// called outliers. Its mean score is low, and the stopping rule would not reach it (journal 1601).
    pub fn take_wide_cells(&mut self, directory: &Directory) -> Vec<(usize, f32)> {
        // The widths and indexes of the widest cells so far, in descending order.
        let mut widest = [(0.0, usize::MAX); WIDE_CELL_COUNT];
        run_kernel!(Kernel::get_fastest(), |simd| {
            for (index, group) in self.groups.iter().enumerate() {
                let radii = &directory.groups[index].squared_radii;
                let widths = map_lanes(|lane| {
                    let gap = select_max(self.max_score - group.means[lane], TINY);
                    f32::from(group.pending_counts[lane] > 0.0) * radii[lane] / gap
                });
                let min_width = widest[WIDE_CELL_COUNT - 1].0;
                for lane in iter_set_bits(simd.find_greater_lanes(&widths, min_width)) {
                    if widths[lane] > widest[WIDE_CELL_COUNT - 1].0 {
                        widest[WIDE_CELL_COUNT - 1] = (widths[lane], index * LANE_COUNT + lane);
                        widest.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
                    }
                }
            }
        });
        let take_cell = |(_, index): (f32, usize)| {
            let counts = &mut self.groups.get_mut(index / LANE_COUNT)?.pending_counts;
            Some((index, std::mem::take(&mut counts[index % LANE_COUNT])))
        };
        widest.into_iter().filter_map(take_cell).collect()
    }

    /// Removes the pending cells whose mean is under `threshold` spreads below `target_score`, and returns
    /// their indexes with their expected numbers of selected rows.
    pub fn take_cells_under(&mut self, threshold: f32, target_score: f32) -> Vec<(usize, f32)> {
        let mut cells = Vec::new();
        run_kernel!(Kernel::get_fastest(), |simd| {
            for (index, group) in self.groups.iter_mut().enumerate() {
                let priorities = map_lanes(|lane| {
                    (group.means[lane] - target_score) * group.inverse_spreads[lane]
                });
                let mask = simd.find_greater_lanes(&priorities, -threshold)
                    & simd.find_greater_lanes(&group.pending_counts, 0.0);
                for lane in iter_set_bits(mask) {
                    let expected_count = std::mem::take(&mut group.pending_counts[lane]);
                    cells.push((index * LANE_COUNT + lane, expected_count));
                }
            }
        });
        cells
    }

    /// Removes and returns all cells that are still pending, with their expected matches.
    pub fn take_remaining_cells(&mut self) -> Vec<(usize, f32)> {
        let groups = self.groups.iter_mut();
        let counts = groups.flat_map(|group| std::mem::take(&mut group.pending_counts));
        Vec::from_iter(counts.enumerate().filter(|&(_, count)| count > 0.0))
    }

    #[inline(always)]
    fn estimate(
        simd: impl CellSimd,
        metric: Metric,
        directory: &Directory,
        query: &EncodedQuery,
        selection: &Selection,
    ) -> Self {
        let squared_norm = query.tables.squared_norm;
        let routing_error = ROUTING_ERROR_WEIGHT
            * query.layout.routing_quantizer.get_product_error()
            * squared_norm.sqrt();
        let mut groups = Vec::with_capacity(directory.groups.len());
        let (mut targets, mut limits) = ([f32::MIN; LANE_COUNT], [f32::MIN; LANE_COUNT]);
        let (mut radius_sums, mut row_sums) = (Lanes::default(), Lanes::default());
        for index in 0..directory.groups.len() {
            let group = directory.read_group(index);
            let (radii, row_counts) = (&group.squared_radii, &group.row_counts);
            let products = group.estimate_products(simd, &query.tables);
            let means = map_lanes(|lane| match metric {
                Metric::Dot => products[lane],
                _ => {
                    products[lane] - 0.5 * (squared_norm + group.squared_norms[lane] + radii[lane])
                }
            });
            let spreads = map_lanes(|lane| {
                let error = routing_error * group.code_scales[lane];
                let weight = compute_spread_weight(metric, means[lane], radii[lane]);
                (weight * radii[lane] + error * error + TINY).sqrt()
            });
            targets = map_lanes(|lane| {
                let score = means[lane] + FIRST_THRESHOLD * spreads[lane];
                let score = if row_counts[lane] > 0.0 {
                    score
                } else {
                    f32::MIN
                };
                select_max(score, targets[lane])
            });
            if metric == Metric::Dot {
                limits = map_lanes(|lane| {
                    let is_used = row_counts[lane] > 0.0;
                    let score = if is_used {
                        means[lane] + spreads[lane]
                    } else {
                        f32::MIN
                    };
                    select_max(score, limits[lane])
                });
            }
            radius_sums = map_lanes(|lane| radius_sums[lane] + row_counts[lane] * radii[lane]);
            row_sums = map_lanes(|lane| row_sums[lane] + row_counts[lane]);
            groups.push(GroupEstimates {
                means,
                inverse_spreads: map_lanes(|lane| spreads[lane].recip()),
                pending_counts: selection.estimate_counts(index, row_counts),
            });
        }
        let mean_squared_radius = reduce_sum(radius_sums) / reduce_sum(row_sums).max(1.0);
        Self {
            groups,
            first_target: reduce_max(targets),
            max_score: if metric == Metric::Dot {
                reduce_max(limits)
            } else {
                0.0
            },
            min_squared_radius: MIN_SQUARED_RADIUS_SHARE * mean_squared_radius,
        }
    }
}

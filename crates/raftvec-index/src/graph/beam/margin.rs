//! The stopping rule of a query's search, and what the search observes about its own difficulty.

use std::hint::select_unpredictable;

use super::{BeamSearch, Entry, Extent, get_min_beam_width};
use crate::calibration::{DistanceGrowth, QueryFeatures, TailLimits};
use crate::graph::frontier::{MAX_OUTLIER_COUNT, MEAN_SAMPLE_COUNT, Margin};
use crate::graph::{Edge, MAX_DEGREE};
use crate::query::{EncodedQuery, Estimates};
use crate::record_batch::RecordBatch;

/// The number of nearest nodes whose radii are averaged.
const RADIUS_NODE_COUNT: usize = 6;
/// A node's radius is the mean length of its edges, after dropping those above the mean this often.
const RADIUS_TRIM_COUNT: usize = 2;
/// A match at this multiple of the nearest nodes' distance is in another cluster.
const MAX_MATCH_DISTANCE_RATIO: f32 = 1.5;

impl BeamSearch<'_> {
    /// Runs the first, narrow search, unless it has run, and returns what it has observed.
    pub fn assess_query(&mut self) -> QueryFeatures {
        self.features.unwrap_or_else(|| {
            self.expand_beam(get_min_beam_width(1));
            *self.features.insert(self.compute_query_features())
        })
    }

    /// Treats the query as far from all rows if its near matches, one of which is at `match_index` of
    /// the beam, are outside its own cluster. Returns whether that changed the distance ratio.
    pub fn reassess_query(&mut self, match_index: usize) -> bool {
        let neighborhood = self.neighborhood.unwrap_or_default();
        let nearest_distance = neighborhood.get_margin_unit(self.frontier.compute_mean_distance(1));
        let match_distance =
            neighborhood.get_margin_unit(self.frontier.beam[match_index].get_distance());
        let ratio = &mut self.features.get_or_insert_default().distance_ratio;
        match_distance > MAX_MATCH_DISTANCE_RATIO * nearest_distance
            && std::mem::replace(ratio, f32::MAX) != f32::MAX
    }

    /// Returns the growth up to the node at `rank` of the non-empty beam.
    pub fn compute_distance_growth(&self, rank: usize) -> DistanceGrowth {
        let neighborhood = self.neighborhood.unwrap_or_default();
        let [head, mean, tail] = [
            self.frontier.get_distance_at_rank(MAX_OUTLIER_COUNT + 1),
            self.frontier.compute_mean_distance(rank),
            self.frontier.get_distance_at_rank(rank),
        ]
        .map(|distance| (distance - neighborhood.ideal_distance).max(neighborhood.error));
        let compute_factor = |start: f32| {
            if tail > start {
                (tail / start).min(f32::MAX)
            } else {
                1.0
            }
        };
        DistanceGrowth {
            from_nearest: compute_factor(head),
            from_mean: compute_factor(mean),
        }
    }

    /// Returns how far the node at `rank` is, in a unit that is the same for all queries.
    pub fn compute_tail_distance(&self, rank: usize) -> f32 {
        let tail = self.frontier.iter_distinct().take(rank).last();
        tail.map_or(0.0, |entry| {
            let record = self.graph.slots.get_record(entry.get_slot());
            // `min` also replaces NaN.
            self.query
                .normalize_distance(entry.get_distance(), record)
                .min(f32::MAX)
        })
    }

    /// Returns the query's squared distance from the node at `index` of the beam.
    pub fn compute_squared_distance(&self, index: usize) -> f32 {
        let entry = self.frontier.beam[index];
        let record = self.graph.slots.get_record(entry.get_slot());
        let excess = entry.get_distance() - self.query.compute_ideal_distance(record);
        self.query.convert_to_squared_distance(excess, record)
    }

    /// Raises the effort of the following expansions if the query's nearest nodes are unlike those at
    /// `rank`. Returns whether it did.
    ///
    /// The query is then in a cluster of fewer than `rank` nodes, which the calibration has not covered.
    /// That cluster lowers the mean distance, so the margin starts nearer to `rank`, and at it from the
    /// square of the growth limit on. It also hides that the query is distant from its other results, so
    /// the distance ratio is measured again there.
    pub fn reassess_tail(&mut self, rank: usize, limits: TailLimits) -> bool {
        let (growth, mut features) = (self.compute_distance_growth(rank), self.assess_query());
        let growth_limit = limits
            .distant_growth
            .map_or(limits.distance_growth, |distant| {
                distant.get_limit(limits.distance_growth, self.compute_tail_distance(rank))
            });
        let weight = f32::max(
            compute_tail_weight(growth.from_nearest, growth_limit.from_nearest),
            compute_tail_weight(growth.from_mean, growth_limit.from_mean),
        );
        let is_ordinary = weight == 0.0 && features.sparseness <= limits.sparseness;
        if is_ordinary || rank < MEAN_SAMPLE_COUNT {
            return false;
        }
        let mut is_raised = weight > self.tail_weight;
        self.tail_weight = weight.max(self.tail_weight);
        let distance = self.frontier.get_distance_at_rank(rank);
        if let Some((tail_ratio, _)) = self.compute_distance_ratio(rank, distance) {
            // The ratio of every query grows with the rank, and the margins cover that much.
            let ratio = (tail_ratio / growth_limit.from_nearest).min(f32::MAX);
            is_raised |= ratio > features.distance_ratio;
            features.distance_ratio = ratio.max(features.distance_ratio);
            self.features = Some(features);
        }
        is_raised
    }

    /// Continues until every visited node that is within `margin` of the mean distance of the
    /// nearest `rank` is expanded. A hard query has many such nodes, and an easy one few.
    ///
    /// Returns false if that needs more than `max_width` nodes, or all the reachable ones.
    /// `assess_query` must precede it.
    pub fn expand_margin(&mut self, rank: usize, margin: f32, max_width: usize) -> bool {
        let neighborhood = self.neighborhood.unwrap_or_default();
        let extent = Extent {
            min_width: get_min_beam_width(rank),
            margin: Some(Margin {
                rank,
                factor: margin,
                tail_weight: self.tail_weight,
                min_distance: self.min_distance,
                neighborhood,
            }),
        };
        self.include_copies(rank);
        let is_finite = (neighborhood.distance + neighborhood.error).is_finite();
        if !is_finite || !self.expand_extent(extent, max_width) {
            return false;
        }
        // A probe serves every k at once, so at this width it has expanded this many copies.
        let distinct_count = self.count_distinct();
        if distinct_count < self.get_width() {
            self.frontier.include_copies(distinct_count);
            if !self.expand_extent(extent, max_width) {
                return false;
            }
        }
        // The edges among nodes that the codes cannot tell apart are arbitrary, so some of those
        // nodes are reached only from farther ones.
        if neighborhood.error > neighborhood.get_margin_unit(neighborhood.distance) {
            let is_uncertain =
                |entry: &Entry| entry.get_distance() <= neighborhood.distance + neighborhood.error;
            self.include_copies(self.frontier.beam.partition_point(is_uncertain));
            let min_width = 2 * self.count_distinct();
            if !self.expand_extent(
                Extent {
                    min_width,
                    ..extent
                },
                max_width,
            ) {
                return false;
            }
        }
        !self.frontier.overflow.is_empty()
    }

    /// Returns the `margin` with which `expand_margin` would end at the current, non-empty beam.
    pub fn compute_margin(&self, rank: usize) -> f32 {
        let last = self.frontier.beam[self.get_width() - 1].get_distance();
        let mean = self.frontier.compute_mean_distance(rank);
        let unit = self.neighborhood.unwrap_or_default().get_margin_unit(mean);
        (last - mean) / (unit * self.frontier.compute_decay(rank))
    }

    fn compute_query_features(&self) -> QueryFeatures {
        let distance = (self.get_width() > 0).then(|| self.frontier.compute_mean_distance(1));
        let result = distance.and_then(|distance| self.compute_distance_ratio(0, distance));
        let Some((ratio, squared_distance)) = result else {
            return QueryFeatures {
                distance_ratio: f32::MAX,
                ..QueryFeatures::default()
            };
        };
        // `min` also replaces NaN.
        QueryFeatures {
            distance_ratio: ratio.min(f32::MAX),
            sparseness: squared_distance.min(f32::MAX),
            flatness: (self.compute_margin(1) * ratio).recip().min(f32::MAX),
        }
    }

    /// Returns the geometric mean of `distance` over the radii of the nodes after the nearest
    /// `skipped_count`, and `distance` as a squared distance. Returns `None` if the beam has too few nodes.
    fn compute_distance_ratio(&self, skipped_count: usize, distance: f32) -> Option<(f32, f32)> {
        let nodes = self.frontier.iter_distinct().skip(skipped_count);
        let slots = Vec::from_iter(nodes.take(RADIUS_NODE_COUNT).map(Entry::get_slot));
        if slots.len() < RADIUS_NODE_COUNT {
            return None;
        }
        self.graph.slots.prefetch_records(&slots);
        let neighborhood = self.neighborhood.unwrap_or_default();
        let distance = (distance - neighborhood.ideal_distance).max(neighborhood.error);
        let (mut batch, mut estimates) = (RecordBatch::default(), Estimates::default());
        let (mut product, mut distance_sum) = (1.0, 0.0);
        for slot in slots {
            let record = self.graph.slots.get_record(slot);
            let targets = self.graph.adjacency.iter_edges(slot).map(Edge::get_target);
            self.graph.slots.load_batch(
                &mut batch,
                self.precision,
                std::iter::once(slot).chain(targets),
            );
            EncodedQuery::from_record(record).estimate_distances(
                self.precision,
                &batch,
                &mut estimates,
            );
            let distance = self.query.convert_to_squared_distance(distance, record);
            distance_sum += distance;
            product *= distance / compute_radius(&estimates.distances[..batch.count]);
        }
        let ratio = product.powf((RADIUS_NODE_COUNT as f32).recip());
        Some((ratio, distance_sum / RADIUS_NODE_COUNT as f32))
    }
}

/// Returns 0 if `growth` is at most `limit`, and 1 from the square of `limit` on.
fn compute_tail_weight(growth: f32, limit: f32) -> f32 {
    if growth > limit {
        (growth.ln() / limit.ln() - 1.0).min(1.0)
    } else {
        0.0
    }
}

/// `distances` are a node's estimates for itself, and then for its edges.
fn compute_radius(distances: &[f32]) -> f32 {
    let mut lengths = [f32::INFINITY; MAX_DEGREE];
    for (length, &distance) in lengths.iter_mut().zip(&distances[1..]) {
        // An edge to a copy says nothing about the density.
        *length = if distance == distances[0] {
            f32::INFINITY
        } else {
            distance
        };
    }
    let mut radius = f32::MAX;
    for _ in 0..=RADIUS_TRIM_COUNT {
        // Separate sums for each lane let this vectorize.
        let (mut sums, mut counts) = ([0.0; 4], [0.0; 4]);
        for lanes in lengths.as_chunks::<4>().0 {
            for lane in 0..4 {
                let is_short = lanes[lane] <= radius;
                sums[lane] += select_unpredictable(is_short, lanes[lane], 0.0);
                counts[lane] += select_unpredictable(is_short, 1.0, 0.0);
            }
        }
        radius = sums.iter().sum::<f32>() / counts.iter().sum::<f32>();
    }
    // This also replaces the NaN of a node without edges.
    radius.max(0.0)
}

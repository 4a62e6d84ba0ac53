//! Finds regions by merging groups of cells until empty space separates every pair.

use rand::prelude::*;

use super::{Region, Regions};
use crate::cells::cluster_vectors;
use crate::metric::{Metric, compute_inner_product, compute_squared_distance};

/// Half of a group's sample gives its center. The other half measures its extent, which the first would
/// underestimate.
pub(crate) const SAMPLE_SIZE: usize = 64;
pub(crate) const MIN_SAMPLE_SIZE: usize = 16;
/// The least distance of two regions, in sums of their standard deviations along the line between them. The
/// halves of one Gaussian have 1.3.
const MIN_SEPARATION: f64 = 2.5;
/// A region's rows are farther from the center of a wider one than that region's own, by at least this share of
/// the squared distance. Otherwise they are one of its topics, or a beam crosses the gap.
const MIN_EXCESS_SHARE: f64 = 0.2;
/// A cluster with this many times fewer rows than another needs the next multiple of both bounds. Some topics
/// barely pass them, and each region costs the queries a beam.
const SMALL_CLUSTER_RATIO: f64 = 16.0;
const SMALL_CLUSTER_FACTOR: f64 = 1.3;

/// A fine detection divides the sampled rows into groups of about this many, by the next number of iterations.
const ROWS_PER_FINE_GROUP: usize = 48;
const FINE_ITERATION_COUNT: usize = 6;
/// The median squared distance of fine regions, in squared radii. Farther ones rarely hold each other's results.
const MAX_FINE_DISTANCE_RATIO: f64 = 1.4;

/// A number of rows, and a shuffled sample of them.
pub(crate) type Group = (f64, Vec<Vec<f32>>);

/// The groups of cells that have been merged.
struct Cluster {
    row_count: f64,
    center: Vec<f32>,
    /// The mean squared distance of the rows from `center`.
    squared_radius: f64,
    samples: Vec<Sample>,
}

/// A row that has no share in any center.
struct Sample {
    /// The number of rows that it stands for.
    weight: f64,
    /// Its product with each cluster's center.
    products: Vec<f64>,
}

/// Returns `None` if the table has only one region.
pub(crate) fn find_regions(groups: &[Group], metric: Metric) -> Option<Regions> {
    merge_groups(groups, metric, usize::MAX)
}

/// Finds regions that are so many or so small that cells or their groups mix them (journal 2370). Returns `None`
/// unless they are near each other.
pub(crate) fn find_fine_regions(
    groups: Vec<Group>,
    metric: Metric,
    rng: &mut SmallRng,
) -> Option<Regions> {
    let groups = regroup_rows(groups, rng);
    // `find_regions` finds a region with an eighth of the samples, so such a cluster is a cloud of topics.
    let sample_count: usize = groups.iter().map(|(_, vectors)| vectors.len() / 2).sum();
    let found = merge_groups(&groups, metric, sample_count / 8)?;
    let mut ratios = Vec::new();
    for (index, first) in found.regions.iter().enumerate() {
        raftvec_priority::yield_if_due();
        ratios.extend(found.regions[..index].iter().map(|second| {
            compute_squared_distance(&first.center, &second.center) / (first.radius * second.radius)
        }));
    }
    ratios.sort_unstable_by(f64::total_cmp);
    (ratios[ratios.len() / 2] <= MAX_FINE_DISTANCE_RATIO).then_some(found)
}

/// Divides the sampled rows by k-means.
fn regroup_rows(groups: Vec<Group>, rng: &mut SmallRng) -> Vec<Group> {
    let (mut weights, mut vectors) = (Vec::new(), Vec::new());
    for (row_count, sample) in groups {
        weights.extend(vec![row_count / sample.len() as f64; sample.len()]);
        vectors.extend(sample);
    }
    let group_count = vectors.len().div_ceil(ROWS_PER_FINE_GROUP);
    let indexes = cluster_vectors(&vectors, group_count, FINE_ITERATION_COUNT);
    let mut groups = vec![Group::default(); group_count];
    for ((vector, weight), index) in vectors.into_iter().zip(weights).zip(indexes) {
        groups[index].0 += weight;
        groups[index].1.push(vector);
    }
    groups.retain(|(_, sample)| sample.len() >= MIN_SAMPLE_SIZE);
    for (_, sample) in &mut groups {
        sample.shuffle(rng);
        sample.truncate(SAMPLE_SIZE);
    }
    groups
}

/// Returns `None` if one region remains, or as soon as a merged one exceeds `max_sample_count`.
fn merge_groups(groups: &[Group], metric: Metric, max_sample_count: usize) -> Option<Regions> {
    let vectors = groups.iter().flat_map(|(_, vectors)| vectors);
    let norms = vectors.map(|vector| compute_inner_product(vector, vector).sqrt() as f32);
    let is_dot = metric == Metric::Dot;
    let query_norm = is_dot.then(|| norms.fold(0.0, f32::max));
    let clusters = merge_clusters(create_clusters(groups), max_sample_count)?;
    let regions = Vec::from_iter(clusters.into_iter().map(|(_, cluster)| Region {
        center: cluster.center,
        radius: cluster.squared_radius.sqrt(),
    }));
    (regions.len() > 1).then_some(Regions {
        regions,
        query_norm,
    })
}

fn create_clusters(groups: &[Group]) -> Vec<Cluster> {
    let compute_center = |(_, vectors): &(f64, Vec<Vec<f32>>)| {
        let (vectors, mut sums) = (&vectors[..vectors.len() / 2], vec![0.0; vectors[0].len()]);
        for vector in vectors {
            (sums.iter_mut().zip(vector)).for_each(|(sum, &value)| *sum += f64::from(value));
        }
        Vec::from_iter(sums.iter().map(|sum| (sum / vectors.len() as f64) as f32))
    };
    let centers = Vec::from_iter(groups.iter().map(compute_center));
    let create_cluster = |((row_count, vectors), center): (&(f64, Vec<Vec<f32>>), &Vec<f32>)| {
        raftvec_priority::yield_if_due();
        let vectors = &vectors[vectors.len() / 2..];
        let create_sample = |vector: &Vec<f32>| Sample {
            weight: row_count / vectors.len() as f64,
            products: Vec::from_iter(centers.iter().map(|c| compute_inner_product(vector, c))),
        };
        let distances = (vectors.iter()).map(|vector| compute_squared_distance(vector, center));
        Cluster {
            row_count: *row_count,
            center: center.clone(),
            squared_radius: distances.sum::<f64>() / vectors.len() as f64,
            samples: vectors.iter().map(create_sample).collect(),
        }
    };
    groups.iter().zip(&centers).map(create_cluster).collect()
}

/// Merges the least separated pair until all are separated. Returns the remaining clusters, each with its
/// index in [`Sample::products`].
fn merge_clusters(
    clusters: Vec<Cluster>,
    max_sample_count: usize,
) -> Option<Vec<(usize, Cluster)>> {
    let mut clusters = Vec::from_iter(clusters.into_iter().enumerate());
    // The separation of each pair, and its indexes.
    let mut pairs = Vec::new();
    for (position, first) in clusters.iter().enumerate() {
        raftvec_priority::yield_if_due();
        pairs.extend(
            clusters[..position]
                .iter()
                .map(|second| measure_pair(first, second)),
        );
    }
    while let Some(&(separation, indexes)) = pairs.iter().min_by(|a, b| a.0.total_cmp(&b.0))
        && separation < 1.0
    {
        raftvec_priority::yield_if_due();
        pairs.retain(|(_, pair)| !pair.iter().any(|index| indexes.contains(index)));
        let [mut merged, other] = indexes.map(|index| {
            let position = clusters.iter().position(|cluster| cluster.0 == index);
            clusters.swap_remove(position.expect("a pair has two clusters"))
        });
        let share = merged.1.absorb_cluster(other.1);
        if merged.1.samples.len() > max_sample_count {
            return None;
        }
        for (_, cluster) in clusters.iter_mut().chain([&mut merged]) {
            for Sample { products, .. } in &mut cluster.samples {
                products[indexes[0]] += share * (products[indexes[1]] - products[indexes[0]]);
            }
        }
        pairs.extend(
            clusters
                .iter()
                .map(|cluster| measure_pair(&merged, cluster)),
        );
        clusters.push(merged);
    }
    Some(clusters)
}

/// Returns a separation that is at least 1 for two regions, and the clusters' indexes.
fn measure_pair(
    (first_index, first): &(usize, Cluster),
    (second_index, second): &(usize, Cluster),
) -> (f64, [usize; 2]) {
    let indexes = [*first_index, *second_index];
    let [
        (first_mean, first_deviation),
        (second_mean, second_deviation),
    ] = [first, second].map(|cluster| cluster.project_samples(indexes[0], indexes[1]));
    // The difference of the means estimates the squared distance of the true centers without a bias.
    let squared_distance = first_mean - second_mean;
    let excess = squared_distance - (first.squared_radius - second.squared_radius).abs();
    let squared_radius = first.squared_radius.max(second.squared_radius);
    let separation = f64::min(
        squared_distance / (MIN_SEPARATION * (first_deviation + second_deviation)),
        (excess.max(0.0) / (MIN_EXCESS_SHARE * squared_radius)).sqrt(),
    );
    let size_ratio = first.row_count.max(second.row_count) / first.row_count.min(second.row_count);
    let factor = match size_ratio >= SMALL_CLUSTER_RATIO {
        true => SMALL_CLUSTER_FACTOR,
        false => 1.0,
    };
    // `max` also replaces the NaN of clusters whose rows are all equal.
    (separation.max(0.0) / factor, indexes)
}

impl Cluster {
    /// Returns the mean and the standard deviation of the rows' products with the difference of two centers.
    fn project_samples(&self, first_index: usize, second_index: usize) -> (f64, f64) {
        let compute_mean = |convert: &dyn Fn(f64) -> f64| {
            let terms = self.samples.iter().map(|Sample { weight, products }| {
                weight * convert(products[first_index] - products[second_index])
            });
            terms.sum::<f64>() / self.row_count
        };
        let mean = compute_mean(&|product| product);
        let variance = compute_mean(&|product| (product - mean).powi(2));
        (mean, variance.sqrt())
    }

    /// Returns the share of `other` in the rows of both.
    fn absorb_cluster(&mut self, other: Self) -> f64 {
        self.row_count += other.row_count;
        let share = other.row_count / self.row_count;
        self.squared_radius += share * (other.squared_radius - self.squared_radius)
            + share * (1.0 - share) * compute_squared_distance(&self.center, &other.center);
        for (value, other_value) in self.center.iter_mut().zip(other.center) {
            *value += share as f32 * (other_value - *value);
        }
        self.samples.extend(other.samples);
        share
    }
}

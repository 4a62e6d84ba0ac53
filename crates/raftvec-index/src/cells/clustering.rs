//! Divides the rows of one cell into clusters. A cluster is a list of indexes into the rows.

use super::encoding::FramedRow;
use super::kernels::vectorize;
use super::lanes::{compute_squared_distance, multiply_vectors};

pub(super) type Cluster = Vec<usize>;

const BISECTION_ITERATION_COUNT: usize = 4;
const OUTLIER_ITERATION_COUNT: usize = 2;
/// In a cell this small, each row pulls the centroid far enough toward itself for queries to find it.
pub(super) const OUTLIERS_PER_CELL: usize = 8;
/// This many outliers form one cell if they are near each other.
pub(super) const MIN_TOPIC_ROW_COUNT: usize = 16;
/// Outliers are near each other within this share of their squared distance from the nearest cell.
const MAX_TOPIC_DISTANCE_SHARE: f32 = 0.5;

/// `members` is not empty.
pub(super) fn compute_mean(rows: &[FramedRow], members: &[usize]) -> Vec<f32> {
    let (mut sums, weight) = (
        vec![0.0; rows[0].values.len()],
        (members.len() as f32).recip(),
    );
    vectorize!(for &member in members {
        for (sum, value) in sums.iter_mut().zip(&rows[member].values) {
            *sum += weight * value;
        }
    });
    sums
}

fn measure_distance(left: &[f32], right: &[f32]) -> f32 {
    vectorize!(compute_squared_distance(left, right))
}

/// Divides at least four `rows` into two clusters of at least a quarter each, by iterations of 2-means.
pub(super) fn bisect_rows(rows: &[FramedRow]) -> Vec<Cluster> {
    let (mut order, mut boundary) = (Vec::from_iter(0..rows.len()), rows.len() / 2);
    for _ in 0..BISECTION_ITERATION_COUNT {
        raftvec_priority::yield_if_due();
        let [left, right] =
            [&order[..boundary], &order[boundary..]].map(|members| compute_mean(rows, members));
        let direction = Vec::from_iter(right.iter().zip(&left).map(|(right, left)| right - left));
        let project = |vector: &[f32]| vectorize!(multiply_vectors(vector, &direction));
        let middle = 0.5 * (project(&left) + project(&right));
        let keys = Vec::from_iter(rows.iter().map(|row| project(&row.values)));
        let left_count = keys.iter().filter(|&&key| key < middle).count();
        boundary = left_count.clamp(rows.len() / 4, rows.len() * 3 / 4);
        order.select_nth_unstable_by(boundary, |&a, &b| keys[a].total_cmp(&keys[b]));
    }
    let right = order.split_off(boundary);
    vec![order, right]
}

/// Clusters rows that are far from every cell, by the squared `cell_distances`.
///
/// The rows of a new topic share a cell, as they do in an import that is sorted by topic. Unrelated rows
/// get small cells.
pub(super) fn cluster_outliers(rows: &[FramedRow], cell_distances: &[f32]) -> Vec<Cluster> {
    let (mut clusters, mut remaining) = (Vec::new(), Vec::from_iter(0..rows.len()));
    // A topic of `MIN_TOPIC_ROW_COUNT` rows has a 90% chance that one of them is tried.
    for leader in (0..rows.len()).step_by(OUTLIERS_PER_CELL - 1) {
        raftvec_priority::yield_if_due();
        let limit = MAX_TOPIC_DISTANCE_SHARE * cell_distances[leader];
        let is_near =
            |&member: &usize| measure_distance(&rows[leader].values, &rows[member].values) < limit;
        let (near, far): (Cluster, Cluster) = remaining.iter().copied().partition(is_near);
        if near.len() >= MIN_TOPIC_ROW_COUNT {
            clusters.push(near);
            remaining = far;
        }
    }
    if !remaining.is_empty() {
        let cluster_count = remaining.len().div_ceil(OUTLIERS_PER_CELL);
        clusters.extend(run_k_means(rows, &remaining, cluster_count));
    }
    clusters
}

/// The nearest centroid so far, and its squared distance, for each of `members`.
struct Assignment<'a> {
    rows: &'a [FramedRow],
    members: &'a [usize],
    nearest: Vec<(usize, f32)>,
}

impl Assignment<'_> {
    fn offer_centroid(&mut self, cluster_index: usize, centroid: &[f32]) {
        raftvec_priority::yield_if_due();
        for (nearest, &member) in self.nearest.iter_mut().zip(self.members) {
            let distance = measure_distance(&self.rows[member].values, centroid);
            if distance < nearest.1 {
                *nearest = (cluster_index, distance);
            }
        }
    }

    /// Returns the clusters that have members, and forgets all centroids.
    fn take_clusters(&mut self, cluster_count: usize) -> Vec<Cluster> {
        let mut clusters = vec![Vec::new(); cluster_count];
        for (nearest, &member) in self.nearest.iter_mut().zip(self.members) {
            clusters[std::mem::replace(nearest, (0, f32::MAX)).0].push(member);
        }
        clusters.retain(|cluster| !cluster.is_empty());
        clusters
    }
}

/// Each seed is the row that is farthest from the earlier seeds.
fn run_k_means(rows: &[FramedRow], members: &[usize], cluster_count: usize) -> Vec<Cluster> {
    let mut assignment = Assignment {
        rows,
        members,
        nearest: vec![(0, f32::MAX); members.len()],
    };
    for cluster_index in 0..cluster_count {
        let distances = assignment.nearest.iter().map(|nearest| nearest.1);
        let farthest = distances.zip(members).max_by(|a, b| a.0.total_cmp(&b.0));
        let (_, &seed) = farthest.expect("members is not empty");
        assignment.offer_centroid(cluster_index, &rows[seed].values);
    }
    for _ in 0..OUTLIER_ITERATION_COUNT {
        for (index, cluster) in assignment.take_clusters(cluster_count).iter().enumerate() {
            assignment.offer_centroid(index, &compute_mean(rows, cluster));
        }
    }
    assignment.take_clusters(cluster_count)
}

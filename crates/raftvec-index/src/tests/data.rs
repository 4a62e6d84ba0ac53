//! Seeded vector distributions.

use rand::prelude::*;
use rand_distr::StandardNormal;

const CLUSTER_COUNT: usize = 20;

pub struct Generator {
    pub rng: SmallRng,
    dimension: usize,
    centers: Vec<Vec<f32>>,
}

impl Generator {
    pub fn new(dimension: usize, seed: u64) -> Self {
        Self::with_cluster_count(dimension, seed, CLUSTER_COUNT)
    }

    pub fn with_cluster_count(dimension: usize, seed: u64, cluster_count: usize) -> Self {
        let mut generator = Self {
            rng: SmallRng::seed_from_u64(seed),
            dimension,
            centers: Vec::new(),
        };
        generator.centers = generator.sample_gaussian(cluster_count);
        generator
    }

    pub fn sample_gaussian(&mut self, count: usize) -> Vec<Vec<f32>> {
        (0..count)
            .map(|_| {
                (0..self.dimension)
                    .map(|_| self.rng.sample(StandardNormal))
                    .collect()
            })
            .collect()
    }

    /// Returns each of `centers` in turn, plus noise with the standard deviation `noise_scale`.
    pub fn sample_around(
        &mut self,
        centers: &[Vec<f32>],
        count: usize,
        noise_scale: f32,
    ) -> Vec<Vec<f32>> {
        let mut vectors = self.sample_gaussian(count);
        for (vector, center) in vectors.iter_mut().zip(centers.iter().cycle()) {
            for (value, offset) in vector.iter_mut().zip(center) {
                *value = offset + noise_scale * *value;
            }
        }
        vectors
    }

    /// Overlapping clusters with a power-law spectrum, like text embeddings.
    pub fn sample_clustered(&mut self, count: usize) -> Vec<Vec<f32>> {
        let mut vectors = self.sample_gaussian(count);
        for vector in &mut vectors {
            let center = self.centers.choose(&mut self.rng).unwrap();
            for (axis, value) in vector.iter_mut().enumerate() {
                *value = (*value + center[axis]) / (axis as f32 + 1.0).sqrt();
            }
        }
        vectors
    }
}

/// Replaces each component with `transform(axis, value)`.
pub fn map_components(
    mut vectors: Vec<Vec<f32>>,
    transform: impl Fn(usize, f32) -> f32,
) -> Vec<Vec<f32>> {
    for (axis, value) in vectors
        .iter_mut()
        .flat_map(|vector| vector.iter_mut().enumerate())
    {
        *value = transform(axis, *value);
    }
    vectors
}

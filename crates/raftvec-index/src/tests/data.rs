//! Seeded vector distributions.

use rand::prelude::*;
use rand_distr::StandardNormal;

use crate::metric::normalize_vector;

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

/// `RECALL_SEEDS=1,2,3` runs the callers with other inputs.
pub fn list_seeds(default_seed: u64) -> Vec<u64> {
    let parse_seeds = |text: String| text.split(',').map(|seed| seed.parse().unwrap()).collect();
    std::env::var("RECALL_SEEDS").map_or(vec![default_seed], parse_seeds)
}

/// Unit vectors in a few large isotropic topics, among which rare rows are hidden.
pub struct LargeTopics {
    generator: Generator,
    topics: Vec<Vec<f32>>,
    subjects: Vec<Vec<f32>>,
    noise_scale: f32,
}

impl LargeTopics {
    pub const SUBJECT_COUNT: usize = 5;

    /// `noise_scale` is relative to the norm of a topic's center.
    pub fn new(dimension: usize, noise_scale: f32, seed: u64) -> Self {
        let mut generator = Generator::new(dimension, seed);
        Self {
            topics: generator.sample_gaussian(4),
            subjects: generator.sample_gaussian(Self::SUBJECT_COUNT),
            generator,
            noise_scale,
        }
    }

    /// Adds `subject_scale` times each subject in turn to vectors of each topic in turn.
    pub fn sample_vectors(&mut self, count: usize, subject_scale: f32) -> Vec<Vec<f32>> {
        let mut vectors = (self.generator).sample_around(&self.topics, count, self.noise_scale);
        for (vector, subject) in vectors.iter_mut().zip(self.subjects.iter().cycle()) {
            for (value, offset) in vector.iter_mut().zip(subject) {
                *value += subject_scale * offset;
            }
            normalize_vector(vector);
        }
        vectors
    }

    pub fn sample_shuffled_import(
        &mut self,
        common_count: usize,
        rare_vectors: Vec<Vec<f32>>,
    ) -> Vec<Vec<f32>> {
        let mut vectors = [self.sample_vectors(common_count, 0.0), rare_vectors].concat();
        vectors.shuffle(&mut self.generator.rng);
        vectors
    }
}

/// Rows whose content has 200 clusters, plus an offset for each topic.
pub struct DistantTopics {
    generator: Generator,
    pub offsets: Vec<Vec<f32>>,
}

impl DistantTopics {
    pub const SIZES: [usize; 8] = [15, 15, 15, 15, 50, 50, 50, 150];

    pub fn new(seed: u64) -> Self {
        let mut generator = Generator::with_cluster_count(128, seed, 200);
        let mut offsets = generator.sample_gaussian(Self::SIZES.len() + 1);
        offsets
            .iter_mut()
            .for_each(|offset| normalize_vector(offset));
        Self { generator, offsets }
    }

    /// Topic 0 is the common one.
    pub fn sample_topic(&mut self, topic: usize, count: usize) -> Vec<Vec<f32>> {
        let mut vectors = self.generator.sample_clustered(count);
        vectors
            .iter_mut()
            .for_each(|vector| normalize_vector(vector));
        map_components(vectors, |axis, value| value + self.offsets[topic][axis])
    }

    pub fn sample_shuffled_import(&mut self, common_count: usize) -> Vec<Vec<f32>> {
        let sizes = [common_count].into_iter().chain(Self::SIZES).enumerate();
        let mut vectors =
            Vec::from_iter(sizes.flat_map(|(topic, size)| self.sample_topic(topic, size)));
        vectors.shuffle(&mut self.generator.rng);
        vectors
    }
}

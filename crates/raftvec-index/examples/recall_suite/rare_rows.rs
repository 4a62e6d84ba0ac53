//! Kinds of data with a few rows whose scores the statistics of their cells do not predict (journal 1870).

use ndarray::Array1;
use raftvec_index::Metric::{self, Cosine, Dot, Euclidean};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

use crate::data::{Distribution, get_center, sample_gaussian, sample_spectrum};

/// The rare queries are on these, which are the last quarter of a distribution's topics.
const SUBJECT_COUNT: usize = 5;

/// A row is the direction of one of `topic_count` equally popular topics, plus noise.
#[derive(Clone, Copy)]
struct Topics {
    dimension: usize,
    metric: Metric,
    topic_count: usize,
    noise_norm: f32,
    /// If set, topics and noise have the variances of embeddings. Otherwise they are isotropic.
    has_spectrum: bool,
}

pub fn normalize_array(vector: Array1<f32>) -> Array1<f32> {
    &vector / vector.dot(&vector).sqrt()
}

impl Topics {
    fn new(dimension: usize, metric: Metric, topic_count: usize, noise_norm: f32) -> Self {
        Self {
            dimension,
            metric,
            topic_count,
            noise_norm,
            has_spectrum: false,
        }
    }

    fn add_spectrum(self) -> Self {
        Self {
            has_spectrum: true,
            ..self
        }
    }

    fn sample_row(self, seed: u64, rng: &mut SmallRng) -> Array1<f32> {
        let sample = match self.has_spectrum {
            true => sample_spectrum,
            false => sample_gaussian,
        };
        let topic = rng.random_range(0..self.topic_count);
        normalize_array(get_center(sample, self.dimension, seed, topic))
            + self.noise_norm * normalize_array(sample(self.dimension, rng))
    }

    /// The share `rare_share` of the rows has the norm `rare_norm`, and the others 1.
    fn add_rare_norms(self, rare_share: f64, rare_norm: f32, seed: u64) -> Distribution {
        Distribution::new((self.dimension, self.metric), (1, 0.0), move |_, rng| {
            let is_rare = rng.random_bool(rare_share);
            normalize_array(self.sample_row(seed, rng)) * if is_rare { rare_norm } else { 1.0 }
        })
    }

    /// Each subject adds a direction of the length `subject_norm` to the share `subject_share` of the
    /// rows of all topics.
    fn add_subjects(self, subject_share: f32, subject_norm: f32, seed: u64) -> Distribution {
        let (plain_count, shape) = (3 * SUBJECT_COUNT, (self.dimension, self.metric));
        let mut data = Distribution::new(shape, (4 * SUBJECT_COUNT, 0.0), move |subject, rng| {
            let direction = get_center(sample_gaussian, self.dimension, !seed, subject);
            let norm = f32::from(subject >= plain_count) * subject_norm;
            self.sample_row(seed, rng) + norm * normalize_array(direction)
        });
        let plain_weights = vec![(plain_count as f32).recip(); plain_count];
        let weights = plain_weights.iter().chain([&subject_share; SUBJECT_COUNT]);
        data.topics = WeightedIndex::new(weights).expect("weights are positive");
        data
    }
}

/// Returns `None` if `name` is another kind of data.
pub fn create_rare_rows(name: &str, row_count: usize, seed: u64) -> Option<Distribution> {
    let ten_rows = 10.0 / row_count.max(10) as f32;
    Some(match name {
        "zero_vectors" => {
            Topics::new(384, Euclidean, 4, 1.5).add_rare_norms(ten_rows.into(), 0.0, seed)
        }
        "zero_vectors_with_spectrum" => (Topics::new(768, Euclidean, 100, 2.0).add_spectrum())
            .add_rare_norms(ten_rows.into(), 0.0, seed),
        "short_vectors" => Topics::new(128, Euclidean, 20, 1.5).add_rare_norms(0.0025, 0.1, seed),
        "long_vectors" => Topics::new(128, Dot, 40, 1.5).add_rare_norms(0.003, 1.55, seed),
        "subjects" => Topics::new(384, Cosine, 4, 1.5).add_subjects(0.0025, 1.5, seed),
        "tiny_subjects" => Topics::new(768, Dot, 8, 1.5).add_subjects(ten_rows, 1.5, seed),
        "subjects_of_tight_topics" => {
            Topics::new(128, Cosine, 4, 0.8).add_subjects(ten_rows, 1.3, seed)
        }
        "subjects_with_spectrum" => {
            (Topics::new(128, Cosine, 100, 1.0).add_spectrum()).add_subjects(ten_rows, 1.5, seed)
        }
        _ => return None,
    })
}

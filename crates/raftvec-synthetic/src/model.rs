//! Embedding models.

use std::array;

use rand::RngExt;
use rand_distr::StandardNormal;

use crate::{LATENT_DIMENSION, Latent, Stream, compute_score, create_rng};

/// Output values that are summed together, in registers.
const BLOCK_SIZE: usize = 32;

/// A random projection. Vectors of models with different seeds are unrelated.
pub struct Model {
    axes: Vec<Latent>,
    /// The transpose of each [`BLOCK_SIZE`] axes, padded with zeros.
    blocks: Vec<[[f32; BLOCK_SIZE]; LATENT_DIMENSION]>,
}

impl Model {
    /// Creates a model whose vectors have `dimension` values.
    pub fn new(seed: u64, dimension: usize) -> Self {
        let mut rng = create_rng(Stream::Model, &[seed]);
        let axes = (0..dimension).map(|_| array::from_fn(|_| rng.sample(StandardNormal)));
        let axes: Vec<Latent> = axes.collect();
        let transpose_block = |block: &[Latent]| {
            array::from_fn(|column| {
                array::from_fn(|row| block.get(row).map_or(0.0, |axis| axis[column]))
            })
        };
        Self {
            blocks: axes.chunks(BLOCK_SIZE).map(transpose_block).collect(),
            axes,
        }
    }

    /// Returns the number of values in each vector.
    pub fn get_dimension(&self) -> usize {
        self.axes.len()
    }

    /// Returns the unit-length vector of `latent`.
    pub fn embed(&self, latent: &Latent) -> Vec<f32> {
        let mut vector = Vec::with_capacity(self.blocks.len() * BLOCK_SIZE);
        for block in &self.blocks {
            let mut sums = [0.0; BLOCK_SIZE];
            for (weights, value) in block.iter().zip(latent) {
                for row in 0..BLOCK_SIZE {
                    sums[row] += weights[row] * value;
                }
            }
            vector.extend(sums);
        }
        vector.truncate(self.get_dimension());
        normalize_vector(vector)
    }

    /// Returns a uniformly random unit-length vector, the same for the same `latent`.
    pub fn sample_isotropic(&self, latent: &Latent) -> Vec<f32> {
        let key =
            [self.axes[0][0], latent[0], latent[1], latent[2]].map(|value| value.to_bits().into());
        let mut rng = create_rng(Stream::Isotropic, &key);
        normalize_vector(
            self.axes
                .iter()
                .map(|_| rng.sample(StandardNormal))
                .collect(),
        )
    }
}

/// Scales a nonzero vector to unit length.
pub fn normalize_vector(mut vector: Vec<f32>) -> Vec<f32> {
    let scale = compute_score(&vector, &vector).sqrt().recip();
    vector.iter_mut().for_each(|value| *value *= scale);
    vector
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Corpus;

    #[test]
    fn vectors_have_unit_length_and_models_are_unrelated() {
        let (_, latent) = Corpus::new(1, 10, 1).generate_query(0);
        let [old, new] = [1, 2].map(|seed| Model::new(seed, 777).embed(&latent));
        assert_eq!(old.len(), 777);
        assert!((compute_score(&old, &old) - 1.0).abs() < 1e-5);
        assert!(compute_score(&old, &new).abs() < 0.2);
    }
}

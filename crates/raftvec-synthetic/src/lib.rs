//! The data distribution of every published figure.
//!
//! A passage is a latent vector: a topic center plus noise, both with a power-law spectrum. An
//! embedding model is a seeded random projection of that vector, normalized to unit length.
//! Tenant sizes and topic popularity follow Zipf laws. Every vector is a function of a seed and a
//! key, so none has to be stored.

mod corpus;
mod model;
mod neighbors;
mod sparse;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub use corpus::{Corpus, Passage};
pub use model::{Model, normalize_vector};
pub use neighbors::{Candidates, Neighbor, compute_score, find_neighbors, find_neighbors_in_batch};
pub use sparse::{SparseTerms, rank_sparse_vectors};

const LATENT_DIMENSION: usize = 128;

/// The meaning of a passage or query, which a [`Model`] embeds.
pub type Latent = [f32; LATENT_DIMENSION];

/// Keeps the random numbers of different uses independent under one seed.
#[derive(Clone, Copy)]
enum Stream {
    Model,
    Topics,
    Passage,
    Query,
    Isotropic,
}

fn create_rng(stream: Stream, key: &[u64]) -> Xoshiro256PlusPlus {
    let initial = Xoshiro256PlusPlus::seed_from_u64(stream as u64);
    key.iter().fold(initial, |mut rng, part| {
        Xoshiro256PlusPlus::seed_from_u64(rng.random::<u64>() ^ part)
    })
}

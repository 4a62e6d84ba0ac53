//! Payloads and vectors as functions of the write that carries them. A history therefore records
//! a write's content by its id, and every value that is read identifies the write that stored it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Generation, TenantIndex, WriteId};

/// Dimension of every generation, so that only their values tell generations apart.
pub const DIMENSION: usize = 16;
/// Number of distinct values of [`Payload::bucket`].
pub const BUCKET_COUNT: u64 = 8;

/// A vector of any generation.
pub type Embedding = [f32; DIMENSION];

/// The JSON payload of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// The tenant that the item was written to.
    pub tenant: TenantIndex,
    /// The write that stored the whole payload.
    pub write_id: WriteId,
    /// The field that filters match.
    pub bucket: u64,
    /// The last edit that set fields.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edit_id: Option<WriteId>,
}

impl Payload {
    /// Returns the payload that the upsert `write_id` gives to `item_id`.
    pub fn new(tenant: TenantIndex, write_id: WriteId, item_id: u64) -> Self {
        Self {
            tenant,
            write_id,
            bucket: (write_id + item_id) % BUCKET_COUNT,
            edit_id: None,
        }
    }

    /// Returns the payload that the overwrite `write_id` gives to all its items.
    pub fn new_overwritten(tenant: TenantIndex, write_id: WriteId) -> Self {
        Self::new(tenant, write_id, 0).with_edit(write_id)
    }

    /// Returns the payload after the edit `edit_id` has set its fields.
    pub fn with_edit(self, edit_id: WriteId) -> Self {
        Self {
            bucket: edit_id % BUCKET_COUNT,
            edit_id: Some(edit_id),
            ..self
        }
    }
}

/// How a generation compares vectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Metric {
    /// Cosine similarity.
    Cosine,
    /// Euclidean distance.
    Euclidean,
    /// Inner product.
    Dot,
}

impl Metric {
    /// Returns the score that a query must report for `item`.
    pub fn compute_score(self, query: &Embedding, item: &Embedding) -> f32 {
        match self {
            Self::Cosine => compute_dot(query, item) / (compute_norm(query) * compute_norm(item)),
            Self::Euclidean => {
                compute_norm(&std::array::from_fn(|index| query[index] - item[index]))
            }
            Self::Dot => compute_dot(query, item),
        }
    }

    /// Maps a score to a value that is lower for nearer items.
    pub fn convert_to_distance(self, score: f32) -> f32 {
        if self == Self::Euclidean {
            score
        } else {
            -score
        }
    }

    /// Returns `vector` as a read must return it.
    pub fn convert_to_stored(self, vector: &Embedding) -> Embedding {
        let divisor = if self == Self::Cosine {
            compute_norm(vector)
        } else {
            1.0
        };
        vector.map(|value| value / divisor)
    }
}

fn compute_dot(left: &Embedding, right: &Embedding) -> f32 {
    left.iter()
        .zip(right)
        .map(|(left, right)| left * right)
        .sum()
}

fn compute_norm(vector: &Embedding) -> f32 {
    compute_dot(vector, vector).sqrt()
}

/// Returns the metric of `generation`. Successive generations cycle through all metrics.
pub fn get_metric(generation: Generation) -> Metric {
    [Metric::Cosine, Metric::Euclidean, Metric::Dot][generation as usize % 3]
}

/// Returns the vector in `generation` of the content that the upsert `write_id` gives to `item_id`.
pub fn embed_item(generation: Generation, write_id: WriteId, item_id: u64) -> Embedding {
    std::array::from_fn(|index| {
        let input = [generation.into(), write_id, item_id, index as u64].map(u64::to_le_bytes);
        f32::from(xxh3_64(input.as_flattened()) as i16) / f32::from(i16::MAX)
    })
}

/// Returns the vector in `generation` of the query `seed`.
pub fn embed_query(generation: Generation, seed: u32) -> Embedding {
    embed_item(generation, WriteId::MAX, seed.into())
}

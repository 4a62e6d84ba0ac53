//! The kinds of query, and the result sizes and filters with which they are sent.

use clap::ValueEnum;
use rand::prelude::*;

use crate::data::{Distribution, Vector, sample_gaussian};
use crate::replica::Replica;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum QueryKind {
    /// From the distribution of the rows.
    Ordinary,
    Stored,
    /// From the least popular quarter of the topics.
    Rare,
    /// From topics without rows. For text, real questions.
    Foreign,
    /// The mean of two ordinary queries.
    Between,
    /// Means of stored rows.
    Mean2,
    Mean3,
    Mean5,
    Mean8,
    /// An ordinary query plus as much isotropic noise.
    Noisy,
    Negated,
    Isotropic,
    /// The first two components of an ordinary query.
    TwoAxes,
    /// A paraphrase of a stored row in another language, if the data has languages. It hides among ordinary queries.
    Translated,
}

fn compute_mean(vectors: &[Vector]) -> Vector {
    let sum_axis = |axis: usize| vectors.iter().map(|vector| vector[axis]).sum::<f32>();
    Vec::from_iter((0..vectors[0].len()).map(|axis| sum_axis(axis) / vectors.len() as f32))
}

/// Returns a random direction with the norm of `vector`.
fn sample_direction(vector: &[f32], rng: &mut SmallRng) -> Vector {
    let mean_square = vector.iter().map(|value| value * value).sum::<f32>() / vector.len() as f32;
    (sample_gaussian(vector.len(), rng) * mean_square.sqrt()).to_vec()
}

impl QueryKind {
    pub fn sample_query(
        self,
        data: &Distribution,
        replica: &Replica,
        rng: &mut SmallRng,
    ) -> Vector {
        let mut sample_mean = |count| {
            compute_mean(&Vec::from_iter(
                (0..count).map(|_| replica.sample_stored_vector(rng)),
            ))
        };
        match self {
            Self::Stored => sample_mean(1),
            Self::Mean2 => sample_mean(2),
            Self::Mean3 => sample_mean(3),
            Self::Mean5 => sample_mean(5),
            Self::Mean8 => sample_mean(8),
            Self::Ordinary => data.sample_vector(rng),
            Self::Rare => data.sample_rare_topic(rng),
            Self::Foreign => match data
                .text
                .as_ref()
                .and_then(|text| text.questions.choose(rng))
            {
                Some(question) => question.clone(),
                None => data.sample_foreign_topic(rng),
            },
            Self::Between => compute_mean(&[data.sample_vector(rng), data.sample_vector(rng)]),
            Self::Noisy => {
                let vector = data.sample_vector(rng);
                let noise = sample_direction(&vector, rng);
                Vec::from_iter(vector.iter().zip(noise).map(|(value, noise)| value + noise))
            }
            Self::Negated => data.sample_vector(rng).iter().map(|value| -value).collect(),
            Self::Isotropic => sample_direction(&data.sample_vector(rng), rng),
            Self::Translated => {
                let translate_row = data.translator.as_ref().expect("the data has languages");
                translate_row(&replica.sample_stored_vector(rng), rng)
            }
            Self::TwoAxes => {
                let mut vector = data.sample_vector(rng);
                vector[2..].fill(0.0);
                vector
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Selection {
    All,
    /// This share of the rows, at random, with a payload index.
    Indexed(f32),
    /// Likewise without one.
    Unindexed(f32),
    /// The rows whose first component exceeds the second, with a payload index.
    Correlated,
}

impl Selection {
    pub fn matches_row(self, row: u64, vector: impl FnOnce() -> [f32; 2]) -> bool {
        match self {
            Self::All => true,
            Self::Indexed(share) | Self::Unindexed(share) => {
                (xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes()) as u32 as f32)
                    < share * u32::MAX as f32
            }
            Self::Correlated => vector().is_sorted_by(|first, second| first > second),
        }
    }
}

/// A request for `k` results of a tenant that has `shard_count` shards.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub selection: Selection,
    pub k: usize,
    pub shard_count: usize,
}

impl Request {
    /// Lists the requests for `kind`. Those with the same selection are adjacent.
    pub fn list_all(kind: QueryKind) -> Vec<Self> {
        let mut requests = vec![
            (Selection::All, 1, 1),
            (Selection::All, 10, 1),
            (Selection::All, 100, 1),
        ];
        // Stored rows are spread over the shards, but here all would be in the one that is measured.
        if !matches!(
            kind,
            QueryKind::Stored
                | QueryKind::Mean2
                | QueryKind::Mean3
                | QueryKind::Mean5
                | QueryKind::Mean8
                | QueryKind::Translated
        ) {
            requests.push((Selection::All, 10, 16));
        }
        if matches!(
            kind,
            QueryKind::Ordinary | QueryKind::Foreign | QueryKind::Mean2
        ) {
            requests.extend([
                (Selection::Indexed(0.1), 1, 1),
                (Selection::Indexed(0.1), 40, 1),
                (Selection::Unindexed(0.1), 10, 1),
                (Selection::Correlated, 1, 1),
                (Selection::Correlated, 10, 1),
            ]);
        }
        let create = |(selection, k, shard_count)| Self {
            selection,
            k,
            shard_count,
        };
        requests.into_iter().map(create).collect()
    }

    /// Lists the requests of the `scale` scenario to its busiest shard, each with its share.
    pub fn list_deployment_mix() -> Vec<(Self, f64)> {
        let create = |selection, k| Self {
            selection,
            k,
            shard_count: 16,
        };
        let mut requests = vec![(create(Selection::All, 10), 2.0 / 3.0)];
        for bucket_share in [0.02, 0.1, 0.5] {
            for (language_share, weight) in [(1.0, 0.5), (0.5, 0.25), (0.25, 0.125), (0.125, 0.125)]
            {
                let selection = Selection::Indexed(bucket_share * language_share);
                requests.push((create(selection, 40), weight / 9.0));
            }
        }
        requests
    }

    /// Returns the size and the effective size of one shard's result, as a client computes them.
    pub fn get_shard_counts(self) -> (usize, usize) {
        let mean = self.k as f64 / self.shard_count as f64;
        let k = self.k.min((mean + 3.0 * mean.sqrt() + 1.5).ceil() as usize);
        (k, 1 + (self.k - 1).div_ceil(self.shard_count))
    }

    /// Returns for each rank of one shard's result the probability that it is in the merged one.
    pub fn list_rank_weights(self) -> Vec<f64> {
        let (share, mut weights) = (1.0 / self.shard_count as f64, vec![0.0; self.k + 1]);
        weights[0] = 1.0;
        for _ in 0..self.k {
            for rank in (1..=self.k).rev() {
                weights[rank] += share * (weights[rank - 1] - weights[rank]);
            }
        }
        weights[1..=self.get_shard_counts().0].to_vec()
    }
}

//! Tenants, their topics, and the passages and queries drawn from them.

use std::array;
use std::sync::LazyLock;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;

use crate::{Latent, Stream, create_rng};

const SPECTRUM_EXPONENT: f32 = 0.5;
const ROWS_PER_TOPIC: u64 = 1_000;
const TOPIC_ZIPF_EXPONENT: f64 = 0.5;
const TENANT_ZIPF_EXPONENT: f64 = 1.0;

/// The standard deviation of each latent axis.
static SPECTRUM: LazyLock<Latent> =
    LazyLock::new(|| array::from_fn(|axis| (axis as f32 + 1.0).powf(-SPECTRUM_EXPONENT)));

/// Identifies one content of an item. The revisions of an item are independent samples.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passage {
    /// Index of the tenant. Tenant 0 is the largest.
    pub tenant: u32,
    /// Any number, not only those below the tenant's row count.
    pub id: u64,
    /// Any number.
    pub revision: u32,
}

#[derive(Clone)]
struct Tenant {
    row_count: u64,
    topics: Vec<Latent>,
    topic_distribution: WeightedIndex<f64>,
}

/// A seeded source of passages and queries.
#[derive(Clone)]
pub struct Corpus {
    seed: u64,
    tenants: Vec<Tenant>,
    tenant_distribution: WeightedIndex<u64>,
}

impl Corpus {
    /// Divides `row_count` rows among the tenants, at least one for each.
    ///
    /// # Panics
    /// Unless `1 <= tenant_count <= row_count`.
    pub fn new(seed: u64, row_count: u64, tenant_count: u32) -> Self {
        assert!(
            (1..=row_count).contains(&tenant_count.into()),
            "tenant_count={tenant_count} is not between 1 and row_count={row_count}"
        );
        let row_counts = divide_rows(row_count, tenant_count.into());
        let tenants = (0..).zip(&row_counts).map(|(tenant, &row_count)| {
            let mut rng = create_rng(Stream::Topics, &[seed, tenant]);
            let topic_count = 1 + row_count / ROWS_PER_TOPIC;
            let weights = compute_zipf_weights(topic_count, TOPIC_ZIPF_EXPONENT);
            Tenant {
                row_count,
                topics: (0..topic_count)
                    .map(|_| sample_gaussian(&mut rng))
                    .collect(),
                topic_distribution: WeightedIndex::new(weights).expect("weights are positive"),
            }
        });
        Self {
            seed,
            tenants: tenants.collect(),
            tenant_distribution: WeightedIndex::new(row_counts).expect("row counts are positive"),
        }
    }

    /// Returns the number of tenants.
    pub fn get_tenant_count(&self) -> u32 {
        self.tenants.len() as u32
    }

    /// Returns the number of rows of `tenant`.
    pub fn get_row_count(&self, tenant: u32) -> u64 {
        self.tenants[tenant as usize].row_count
    }

    /// Returns the number of rows of all tenants.
    pub fn get_total_row_count(&self) -> u64 {
        self.tenant_distribution.total_weight()
    }

    /// Divides the tenants into `partition_count` parts of similar size, and removes the rows of all
    /// parts but one. The remaining passages do not change.
    ///
    /// # Panics
    /// Unless `partition_index < partition_count <= tenant_count`.
    pub fn select_partition(&mut self, partition_index: usize, partition_count: usize) {
        let mut sizes = vec![0; partition_count];
        for tenant in &mut self.tenants {
            let smallest = (0..partition_count).min_by_key(|&index| sizes[index]);
            let smallest = smallest.expect("partition_count is positive");
            sizes[smallest] += tenant.row_count;
            if smallest != partition_index {
                tenant.row_count = 0;
            }
        }
        let row_counts = self.tenants.iter().map(|tenant| tenant.row_count);
        self.tenant_distribution =
            WeightedIndex::new(row_counts).expect("the partition has a tenant");
    }

    /// Returns the tenant of [`Self::generate_query`].
    pub fn get_query_tenant(&self, query_index: u64) -> u32 {
        self.sample_tenant(&mut create_rng(Stream::Query, &[self.seed, query_index]))
    }

    /// Picks a tenant in proportion to its size.
    pub fn sample_tenant(&self, rng: &mut impl Rng) -> u32 {
        rng.sample(&self.tenant_distribution) as u32
    }

    /// Returns the same vector for the same `passage`.
    pub fn generate_passage(&self, passage: Passage) -> Latent {
        let key = [
            self.seed,
            passage.tenant.into(),
            passage.id,
            passage.revision.into(),
        ];
        self.sample_latent(passage.tenant, &mut create_rng(Stream::Passage, &key))
    }

    /// Returns a tenant and a new sample from its topics, the same for the same `query_index`.
    pub fn generate_query(&self, query_index: u64) -> (u32, Latent) {
        let mut rng = create_rng(Stream::Query, &[self.seed, query_index]);
        let tenant = self.sample_tenant(&mut rng);
        (tenant, self.sample_latent(tenant, &mut rng))
    }

    fn sample_latent(&self, tenant: u32, rng: &mut impl Rng) -> Latent {
        let tenant = &self.tenants[tenant as usize];
        let center = &tenant.topics[rng.sample(&tenant.topic_distribution)];
        let noise = sample_gaussian(rng);
        array::from_fn(|axis| center[axis] + noise[axis])
    }
}

fn sample_gaussian(rng: &mut impl Rng) -> Latent {
    SPECTRUM.map(|deviation| deviation * rng.sample::<f32, _>(StandardNormal))
}

fn compute_zipf_weights(count: u64, exponent: f64) -> Vec<f64> {
    (1..=count)
        .map(|rank| (rank as f64).powf(-exponent))
        .collect()
}

/// Gives each tenant one row and its expected share of the others. Tenant 0 takes the remainder.
fn divide_rows(row_count: u64, tenant_count: u64) -> Vec<u64> {
    let weights = compute_zipf_weights(tenant_count, TENANT_ZIPF_EXPONENT);
    let scale = (row_count - tenant_count) as f64 / weights.iter().sum::<f64>();
    let mut row_counts: Vec<u64> = weights
        .iter()
        .map(|weight| 1 + (weight * scale) as u64)
        .collect();
    row_counts[0] = row_count - row_counts[1..].iter().sum::<u64>();
    row_counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenant_sizes_follow_zipf_and_sum_to_the_row_count() {
        let row_counts = divide_rows(3_000_000, 188);
        assert_eq!(row_counts.iter().sum::<u64>(), 3_000_000);
        assert!((row_counts[0] as f64 / row_counts[99] as f64 - 100.0).abs() < 0.5);
        assert_eq!(divide_rows(3, 3), [1, 1, 1]);
    }

    #[test]
    fn partitions_are_disjoint_and_of_similar_size() {
        let sizes = [0, 1, 2].map(|index| {
            let mut corpus = Corpus::new(1, 30_000, 100);
            corpus.select_partition(index, 3);
            assert!((0..100).all(|query| corpus.get_row_count(corpus.get_query_tenant(query)) > 0));
            corpus.get_total_row_count()
        });
        assert_eq!(sizes.iter().sum::<u64>(), 30_000);
        assert!(
            sizes.iter().all(|size| size.abs_diff(10_000) < 100),
            "{sizes:?}"
        );
    }

    #[test]
    fn passage_depends_on_every_part_of_its_key() {
        let generate = |seed, tenant, id, revision| {
            Corpus::new(seed, 100, 2).generate_passage(Passage {
                tenant,
                id,
                revision,
            })
        };
        let latent = generate(0, 0, 0, 0);
        assert_eq!(latent, generate(0, 0, 0, 0));
        assert_ne!(latent, generate(1, 0, 0, 0));
        assert_ne!(latent, generate(0, 1, 0, 0));
        assert_ne!(latent, generate(0, 0, 1, 0));
        assert_ne!(latent, generate(0, 0, 0, 1));
        assert_ne!(generate(0, 0, 1, 0), generate(0, 0, 0, 1));
    }

    #[test]
    fn axis_variance_is_that_of_center_plus_noise() {
        let corpus = Corpus::new(1, 3_000_000, 1);
        for axis in [0, 9, 127] {
            let squares = (0..10_000).map(|index| corpus.generate_query(index).1[axis].powi(2));
            let variance = squares.sum::<f32>() / 10_000.0;
            let expected = 2.0 / (axis + 1) as f32;
            assert!(
                (variance / expected - 1.0).abs() < 0.1,
                "axis={axis} variance={variance}"
            );
        }
    }
}

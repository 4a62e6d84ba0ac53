//! A corpus and the models that embed it.

use anyhow::{Result, ensure};
use raftvec_api::limits::MAX_DIMENSION;
use raftvec_synthetic::{Corpus, Latent, Model, Passage};

use crate::{Payload, Row, VectorFile};

/// An embedding generation.
pub struct Generation {
    /// `v1`, `v2` and so on.
    pub name: String,
    /// Produces the vectors.
    pub model: Model,
}

/// Where the vectors come from.
pub enum Distribution {
    /// The models' projections of the corpus.
    Topics,
    /// Independent Gaussian values, which have no structure that an index could use.
    Isotropic,
    /// The same rows of a file for every generation.
    File(VectorFile),
}

/// Determines every vector of a run.
pub struct Dataset {
    /// The seed of the corpus, the models and the writes.
    pub seed: u64,
    /// The passages and queries.
    pub corpus: Corpus,
    /// Every row has a vector of each.
    pub generations: Vec<Generation>,
    /// [`Distribution::Topics`] by default.
    pub distribution: Distribution,
    /// Whether items have string ids and payloads. False by default.
    pub has_payloads: bool,
    /// Whether the bulk load has only the first generation, and a [`crate::Migration`] adds the
    /// second. False by default.
    pub is_migrating: bool,
}

/// Determines the tenant and the vector of a query.
#[derive(Clone, Copy, Debug)]
pub enum QuerySource {
    /// The corpus's query with this index.
    Sample(u64),
    /// The passage itself, which is therefore the nearest hit wherever it is visible.
    Passage(Passage),
}

impl Dataset {
    /// Creates a dataset with `generation_count` unrelated models.
    pub fn new(
        seed: u64,
        row_count: u64,
        tenant_count: u32,
        dimension: usize,
        generation_count: u64,
    ) -> Result<Self> {
        ensure!(
            (1..=row_count).contains(&tenant_count.into()),
            "tenants={tenant_count} must be between 1 and rows={row_count}"
        );
        ensure!(
            (2..=MAX_DIMENSION).contains(&dimension),
            "dimension={dimension} must be between 2 and {MAX_DIMENSION}"
        );
        let generations = (1..=generation_count).map(|number| Generation {
            name: format!("v{number}"),
            model: Model::new(seed.wrapping_add(number), dimension),
        });
        Ok(Self {
            seed,
            corpus: Corpus::new(seed, row_count, tenant_count),
            generations: generations.collect(),
            distribution: Distribution::Topics,
            has_payloads: false,
            is_migrating: false,
        })
    }

    /// Returns the size of the float32 values of one row.
    pub fn get_row_bytes(&self) -> usize {
        let dimensions = self
            .generations
            .iter()
            .map(|generation| generation.model.get_dimension());
        dimensions.sum::<usize>() * size_of::<f32>()
    }

    pub(crate) fn generate_row(&self, passage: Passage) -> Row {
        let (source, latent) = (
            QuerySource::Passage(passage),
            self.corpus.generate_passage(passage),
        );
        let vectors =
            (0..self.generations.len()).map(|index| self.embed_latent(source, &latent, index));
        Row {
            id: passage.id,
            vectors: vectors.collect(),
            payload: self.has_payloads.then(|| Payload::new(passage)),
        }
    }

    pub(crate) fn embed_passage(&self, passage: Passage, generation_index: usize) -> Vec<f32> {
        self.embed_query(QuerySource::Passage(passage), generation_index)
            .1
    }

    pub(crate) fn get_query_tenant(&self, source: QuerySource) -> u32 {
        match source {
            QuerySource::Sample(index) => self.corpus.get_query_tenant(index),
            QuerySource::Passage(passage) => passage.tenant,
        }
    }

    /// Returns the tenant and the vector of a query.
    pub(crate) fn embed_query(
        &self,
        source: QuerySource,
        generation_index: usize,
    ) -> (u32, Vec<f32>) {
        let (tenant, latent) = match source {
            QuerySource::Sample(index) => self.corpus.generate_query(index),
            QuerySource::Passage(passage) => {
                (passage.tenant, self.corpus.generate_passage(passage))
            }
        };
        (tenant, self.embed_latent(source, &latent, generation_index))
    }

    fn embed_latent(
        &self,
        source: QuerySource,
        latent: &Latent,
        generation_index: usize,
    ) -> Vec<f32> {
        let model = &self.generations[generation_index].model;
        match (&self.distribution, source) {
            (Distribution::Topics, _) => model.embed(latent),
            (Distribution::Isotropic, _) => model.sample_isotropic(latent),
            (Distribution::File(file), QuerySource::Sample(index)) => file.get_query(index),
            (Distribution::File(file), QuerySource::Passage(passage)) => file.get_passage(passage),
        }
    }
}

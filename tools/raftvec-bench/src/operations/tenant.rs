//! A tenant whose items are functions of their ids.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use raftvec_api::{GenerationSpec, Item, Vector};
use raftvec_client::Session;
use raftvec_harness::{Dataset, Generation, Payload};
use raftvec_synthetic::Passage;
use rayon::prelude::*;

const LOAD_BATCH_SIZE: usize = 500;
const LOAD_CONCURRENCY: usize = 4;
/// A prime. Its multiples visit the positions of any shorter list in a scattered order.
const ID_STRIDE: u64 = 2_654_435_761;

pub struct Tenant {
    pub session: Session,
    pub dataset: Arc<Dataset>,
    /// Ascending.
    pub live_ids: Vec<u64>,
    index: u32,
}

impl Tenant {
    /// Upserts the ids below `row_count` with vectors of the first generation.
    pub async fn load(
        session: Session,
        dataset: Arc<Dataset>,
        index: u32,
        row_count: u64,
    ) -> Result<Self> {
        let tenant = Self {
            session: session.with_tenant(format!("tenant-{index}")),
            dataset,
            live_ids: (0..row_count).collect(),
            index,
        };
        let upserts = futures::stream::iter(tenant.live_ids.chunks(LOAD_BATCH_SIZE)).map(|ids| {
            let items = ids.iter().map(|&id| tenant.create_item(id));
            tenant.session.upsert(items.collect())
        });
        let responses = upserts.buffer_unordered(LOAD_CONCURRENCY);
        responses.map_ok(drop).try_collect::<()>().await?;
        Ok(tenant)
    }

    /// Returns a live id. Consecutive numbers give unrelated ids.
    pub fn select_id(&self, number: u64) -> u64 {
        self.live_ids[number.wrapping_mul(ID_STRIDE) as usize % self.live_ids.len()]
    }

    /// Lists the live ids whose payloads satisfy `is_match`.
    pub fn list_matching_ids(&self, is_match: impl Fn(Payload) -> bool + Sync) -> Vec<u64> {
        let ids = self.live_ids.par_iter().copied();
        ids.filter(|&id| is_match(Payload::new(self.get_passage(id))))
            .collect()
    }

    pub fn create_vector(&self, id: u64, generation_index: usize) -> Vector {
        let Generation { name, model } = &self.dataset.generations[generation_index];
        let latent = self.dataset.corpus.generate_passage(self.get_passage(id));
        Vector::new(name, &model.embed(&latent))
    }

    pub fn create_item(&self, id: u64) -> Item {
        Item {
            id: Some(id.into()),
            vectors: vec![self.create_vector(id, 0)],
            payload: Payload::new(self.get_passage(id)).to_json().into(),
            version: 0,
            sparse_vectors: Vec::new(),
        }
    }

    /// Checks that `items` have `expected_ids` and their original payloads.
    pub fn check_items(&self, items: &[Item], expected_ids: &[u64]) -> Result<()> {
        check_count(items.len() as u64, expected_ids.len())?;
        for (item, &id) in items.iter().zip(expected_ids) {
            ensure!(
                item.id == Some(id.into())
                    && item.payload == Payload::new(self.get_passage(id)).to_json(),
                "got id={:?} and payload={:?}; expected the item with id={id}",
                item.id,
                item.payload
            );
        }
        Ok(())
    }

    fn get_passage(&self, id: u64) -> Passage {
        Passage {
            tenant: self.index,
            id,
            revision: 0,
        }
    }
}

/// Returns `item_count` if it is the expected one.
pub fn check_count(item_count: u64, expected_count: usize) -> Result<u64> {
    ensure!(
        item_count == expected_count as u64,
        "item_count is {item_count}; expected {expected_count}"
    );
    Ok(item_count)
}

pub fn build_generation_spec(generation: &Generation) -> GenerationSpec {
    GenerationSpec {
        name: generation.name.clone(),
        dimension: generation.model.get_dimension() as u32,
        ..GenerationSpec::default()
    }
}

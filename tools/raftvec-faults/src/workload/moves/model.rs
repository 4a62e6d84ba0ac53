//! The expected items of one tenant, and random writes to them.

use std::collections::BTreeMap;

use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::write_request::Operation;
use raftvec_api::{
    DeleteTenant, Filter, GenerationSpec, Item, ItemVectors, Metric, PayloadEdit, UpdateVectors,
    Upsert, Vector,
};
use rand::prelude::*;

use super::sparse::{draw_vector, list_stored_vectors};

pub const ID_COUNT: u64 = 400;
pub const BUCKET_COUNT: u64 = 16;
const MAX_BATCH_SIZE: usize = 16;

pub fn build_generation(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: 2,
        metric: Metric::Euclidean.into(),
        ..GenerationSpec::default()
    }
}

fn build_payload(id: u64, write_number: u64) -> Vec<u8> {
    format!(
        r#"{{"bucket":{},"write":{write_number}}}"#,
        id % BUCKET_COUNT
    )
    .into()
}

/// An item's `version` is 0 until a read has shown it.
pub struct TenantModel {
    pub items: BTreeMap<u64, Item>,
    /// The greatest version that each id is known to have had.
    max_versions: BTreeMap<u64, u64>,
    has_sparse_vectors: bool,
}

impl TenantModel {
    pub fn new(has_sparse_vectors: bool) -> Self {
        Self {
            items: BTreeMap::new(),
            max_versions: BTreeMap::new(),
            has_sparse_vectors,
        }
    }

    /// Applies a random write, and returns it with the number of items that it affects.
    pub fn apply_random_write(
        &mut self,
        write_number: u64,
        rng: &mut StdRng,
    ) -> (Operation, usize) {
        let batch_size = rng.random_range(1..=MAX_BATCH_SIZE);
        let ids = (0..ID_COUNT).sample(rng, batch_size);
        let bucket = rng.random_range(0..BUCKET_COUNT);
        let filter = Filter::match_any("bucket", [bucket as i64]);
        let build_vector =
            |name: &str, id: u64| Vector::new(name, &[id as f32, write_number as f32]);
        match rng.random_range(0..200) {
            0 => {
                let deleted_count = std::mem::take(&mut self.items).len();
                (
                    Operation::DeleteTenant(DeleteTenant::default()),
                    deleted_count,
                )
            }
            1..12 => {
                let deleted = self
                    .items
                    .extract_if(.., |id, _| id % BUCKET_COUNT == bucket);
                (Operation::DeleteByFilter(filter), deleted.count())
            }
            12..40 => {
                let deleted_count = ids.iter().filter_map(|id| self.items.remove(id)).count();
                (Operation::Delete(ids.into_iter().collect()), deleted_count)
            }
            40..60 => {
                let payload = bytes::Bytes::from(build_payload(bucket, write_number));
                let edited = self
                    .items
                    .iter_mut()
                    .filter(|(id, _)| *id % BUCKET_COUNT == bucket);
                let edited =
                    edited.map(|(_, item)| (item.payload, item.version) = (payload.clone(), 0));
                let edited_count = edited.count();
                let edit = PayloadEdit {
                    selection: Some(Selection::Filter(filter)),
                    change: Some(Change::Overwrite(payload)),
                    requires_existing_ids: false,
                    is_dry_run: false,
                };
                (Operation::EditPayload(edit), edited_count)
            }
            // It attaches missing vectors, which changes no row number and no version.
            60..90 => {
                let mut attached_count = 0;
                for &id in &ids {
                    if let Some(item) = self
                        .items
                        .get_mut(&id)
                        .filter(|item| item.vectors.len() == 1)
                    {
                        item.vectors.insert(0, build_vector("optional", id));
                        attached_count += 1;
                    }
                }
                let update = UpdateVectors {
                    removes_omitted_vectors: true,
                    items: Vec::from_iter(ids.iter().map(|&id| ItemVectors {
                        id: Some(id.into()),
                        vectors: vec![build_vector("optional", id)],
                        sparse_vectors: Vec::new(),
                    })),
                    condition: Some(!Filter::has_vector("optional")),
                    requires_existing_ids: false,
                    is_dry_run: false,
                };
                (Operation::UpdateVectors(update), attached_count)
            }
            90..110 if self.has_sparse_vectors => self.update_sparse_vectors(&ids, rng),
            _ => {
                let items = Vec::from_iter(ids.iter().map(|&id| Item {
                    id: Some(id.into()),
                    vectors: vec![build_vector("required", id)],
                    payload: build_payload(id, write_number).into(),
                    version: 0,
                    sparse_vectors: match self.has_sparse_vectors {
                        true => list_stored_vectors(&draw_vector(rng)),
                        false => Vec::new(),
                    },
                }));
                self.items.extend(ids.iter().copied().zip(items.clone()));
                (Operation::Upsert(Upsert { items }), ids.len())
            }
        }
    }

    /// Adds, replaces or deletes the sparse vector of each of `ids` that exists.
    fn update_sparse_vectors(&mut self, ids: &[u64], rng: &mut StdRng) -> (Operation, usize) {
        let (mut update, mut updated_count) = (UpdateVectors::default(), 0);
        for &id in ids {
            let vector = draw_vector(rng);
            if let Some(item) = self.items.get_mut(&id) {
                let stored_vectors = list_stored_vectors(&vector);
                if item.sparse_vectors != stored_vectors {
                    (item.sparse_vectors, item.version) = (stored_vectors, 0);
                }
                updated_count += 1;
            }
            update.items.push(ItemVectors {
                id: Some(id.into()),
                vectors: Vec::new(),
                sparse_vectors: vec![vector],
            });
        }
        (Operation::UpdateVectors(update), updated_count)
    }

    /// Compares a read of all items with the model, and learns the versions of the changed ones.
    pub fn check_items(&mut self, items: Vec<Item>) -> Result<(), String> {
        let get_number = |item: &Item| item.id.as_ref().and_then(|id| id.as_number());
        if !items
            .iter()
            .map(get_number)
            .eq(self.items.keys().copied().map(Some))
        {
            let ids = Vec::from_iter(items.iter().filter_map(get_number));
            return Err(format!(
                "the ids are {ids:?}; expected {:?}",
                self.items.keys()
            ));
        }
        for (mut item, (&id, expected)) in items.into_iter().zip(&mut self.items) {
            let max_version = self.max_versions.entry(id).or_default();
            if expected.version == 0 && item.version > *max_version {
                (expected.version, *max_version) = (item.version, item.version);
            }
            item.vectors
                .sort_by(|left, right| left.generation.cmp(&right.generation));
            if item != *expected {
                return Err(format!(
                    "read {item:?}; expected {expected:?}, after version {max_version}"
                ));
            }
        }
        Ok(())
    }
}

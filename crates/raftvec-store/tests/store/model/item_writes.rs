//! The expected effects of writes on one tenant's items. Each returns the affected count.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value};

use super::reference::ModelTenant;
use crate::support::*;

type VectorsById = BTreeMap<ItemId, Vec<Vector>>;

impl ModelTenant {
    pub fn store_items(&mut self, items: &[Item], generations: &[String], log_index: u64) -> usize {
        for mut item in items.iter().cloned() {
            item.version = log_index;
            sort_vectors(generations, &mut item);
            self.items.insert(item.id.clone().unwrap(), item);
        }
        items.len()
    }

    pub fn backfill_vectors(
        &mut self,
        backfill: &Backfill,
        generations: &[String],
        log_index: u64,
    ) -> usize {
        let mut vectors_by_id = VectorsById::new();
        let mut current_ids = Vec::new();
        for entry in &backfill.vectors {
            let id = entry.id.clone().unwrap();
            if self
                .items
                .get(&id)
                .is_some_and(|item| item.version == entry.version)
            {
                let vectors = vectors_by_id.entry(id.clone()).or_default();
                if is_replacement(vectors, entry.vector.as_slice()) {
                    vectors.clear();
                }
                vectors.extend(entry.vector.clone());
                current_ids.push(id);
            }
        }
        vectors_by_id.retain(|id, vectors| {
            let item = &self.items[id];
            let mut stored = item.vectors.iter();
            !is_replacement(&item.vectors, vectors)
                || stored.all(|old| has_generation(vectors, &old.generation))
        });
        self.store_vectors(&vectors_by_id, generations, log_index);
        current_ids.retain(|id| vectors_by_id.contains_key(id));
        current_ids.len()
    }

    pub fn select_items(&self, upsert: &ConditionalUpsert) -> Vec<Item> {
        let matches = self.list_matching_ids(upsert.condition.as_ref());
        let selected = upsert.items.iter().filter(|item| {
            let id = item.id.as_ref().unwrap();
            let is_new = !self.items.contains_key(id);
            match upsert.mode() {
                UpsertMode::InsertOrUpdate => is_new || matches.contains(id),
                UpsertMode::InsertOnly => is_new,
                UpsertMode::UpdateOnly => matches.contains(id),
                UpsertMode::UpdateAtVersion => {
                    matches.contains(id) && self.items[id].version == item.version
                }
                UpsertMode::MarkAbsent | UpsertMode::ExtendMarker | UpsertMode::InsertMarked => {
                    unreachable!("not in the workload")
                }
            }
        });
        selected.cloned().collect()
    }

    /// Returns `None` if the update must be refused.
    pub fn update_vectors(
        &mut self,
        update: &UpdateVectors,
        generations: &[String],
        log_index: u64,
    ) -> Option<usize> {
        let ids = self.list_matching_ids(update.condition.as_ref());
        let original_items = self.items.clone();
        let mut updated_ids = BTreeSet::new();
        for entry in &update.items {
            let id = entry.id.clone().unwrap();
            if ids.contains(&id) {
                let vectors_by_id = [(id.clone(), entry.vectors.clone())].into();
                self.store_vectors(&vectors_by_id, generations, log_index);
                updated_ids.insert(id);
            }
        }
        let is_invalid = |id| {
            let (item, mut active): (&Item, _) = (&self.items[id], self.active_generations.iter());
            item.version == log_index && !active.all(|name| has_generation(&item.vectors, name))
        };
        if updated_ids.iter().any(is_invalid) {
            self.items = original_items;
            return None;
        }
        Some(updated_ids.len())
    }

    fn store_vectors(
        &mut self,
        vectors_by_id: &VectorsById,
        generations: &[String],
        log_index: u64,
    ) {
        for (id, vectors) in vectors_by_id {
            let item = self.items.get_mut(id).unwrap();
            if is_replacement(&item.vectors, vectors) {
                item.vectors.clear();
                item.version = log_index;
            }
            for vector in vectors {
                replace_vector(generations, item, vector.clone());
            }
        }
    }

    pub fn edit_payloads(&mut self, edit: &PayloadEdit, log_index: u64) -> usize {
        let ids = self.list_matching_ids(Some(&match edit.selection.clone().unwrap() {
            payload_edit::Selection::Ids(list) => Filter::has_id(list.ids),
            payload_edit::Selection::Filter(filter) => filter,
        }));
        for id in &ids {
            let item = self.items.get_mut(id).unwrap();
            item.payload = edit_payload(&item.payload, edit.change.as_ref().unwrap());
            item.version = log_index;
        }
        ids.len()
    }
}

fn has_generation(vectors: &[Vector], name: &str) -> bool {
    vectors.iter().any(|vector| vector.generation == name)
}

fn is_replacement(old_vectors: &[Vector], vectors: &[Vector]) -> bool {
    old_vectors.iter().any(|old| {
        let new = vectors.iter().rfind(|new| new.generation == old.generation);
        new.is_some_and(|new| new != old)
    })
}

fn sort_vectors(generations: &[String], item: &mut Item) {
    item.vectors.sort_by_key(|vector| {
        generations
            .iter()
            .position(|name| *name == vector.generation)
    });
}

fn replace_vector(generations: &[String], item: &mut Item, vector: Vector) {
    item.vectors
        .retain(|other| other.generation != vector.generation);
    item.vectors.push(vector);
    sort_vectors(generations, item);
}

/// Supports top-level keys only.
fn edit_payload(payload: &[u8], change: &payload_edit::Change) -> Bytes {
    let parse_fields = |bytes| serde_json::from_slice::<Map<_, _>>(bytes).unwrap_or_default();
    let mut fields = parse_fields(payload);
    match change {
        payload_edit::Change::Overwrite(replacement) => return replacement.clone(),
        payload_edit::Change::Set(set) => {
            for (key, value) in parse_fields(&set.payload) {
                fields.remove(&key);
                fields.extend((!value.is_null()).then_some((key, value)));
            }
        }
        payload_edit::Change::DeleteKeys(list) => fields.retain(|key, _| !list.keys.contains(key)),
    }
    fields.sort_keys();
    Value::from(fields).to_string().into()
}

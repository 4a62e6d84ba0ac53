//! The expected effects of writes on one tenant's items. Each returns the affected count.

use serde_json::{Map, Value};

use super::reference::ModelTenant;
use crate::support::*;

impl ModelTenant {
    pub fn store_items(&mut self, items: &[Item], generations: &[String], log_index: u64) -> usize {
        for mut item in items.iter().cloned() {
            item.version = log_index;
            sort_vectors(generations, &mut item);
            self.items.insert(item.id.clone().unwrap(), item);
        }
        items.len()
    }

    pub fn backfill_vectors(&mut self, backfill: &Backfill, generations: &[String]) -> usize {
        let attach_vector = |entry: &BackfillVector| {
            let item = self
                .items
                .get_mut(entry.id.as_ref()?)
                .filter(|item| item.version == entry.version)?;
            replace_vector(generations, item, entry.vector.clone()?);
            Some(())
        };
        backfill.vectors.iter().filter_map(attach_vector).count()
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
            }
        });
        selected.cloned().collect()
    }

    pub fn update_vectors(&mut self, update: &UpdateVectors, generations: &[String]) -> usize {
        let mut ids = self.list_matching_ids(update.condition.as_ref());
        ids.retain(|id| {
            update
                .items
                .iter()
                .any(|entry| entry.id.as_ref() == Some(id))
        });
        for entry in &update.items {
            let id = entry.id.as_ref().unwrap();
            for vector in entry.vectors.iter().filter(|_| ids.contains(id)) {
                replace_vector(generations, self.items.get_mut(id).unwrap(), vector.clone());
            }
        }
        ids.len()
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

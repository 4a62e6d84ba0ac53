//! The expected behavior of a shard, as maps and brute force.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value};

use crate::support::*;

type Outcome = std::result::Result<u64, ErrorCode>;

#[derive(Clone, Default)]
pub struct ModelTenant {
    pub items: BTreeMap<ItemId, Item>,
    pub active_generations: BTreeSet<String>,
}

/// The tenant with the empty name stands for those that do not exist yet.
#[derive(Clone)]
pub struct Model {
    pub tenants: BTreeMap<&'static str, ModelTenant>,
    pub generations: Vec<String>,
    pub dropped_generations: BTreeSet<String>,
    pub payload_indexes: BTreeMap<String, PayloadIndexSpec>,
}

struct Subject<'a>(&'a Item);

impl FilterSubject for Subject<'_> {
    fn get_id(&self) -> ItemId {
        self.0.id.clone().unwrap()
    }

    fn get_payload(&self) -> &[u8] {
        &self.0.payload
    }

    fn has_vector(&self, generation: &str) -> bool {
        self.0.find_vector(generation).is_some()
    }
}

fn require_condition(condition: bool, code: ErrorCode) -> Outcome {
    if condition { Ok(0) } else { Err(code) }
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

impl ModelTenant {
    fn list_matching_ids(&self, filter: Option<&Filter>) -> BTreeSet<ItemId> {
        let matches = self.list_matches(filter).into_iter();
        matches.flat_map(|item| item.id).collect()
    }

    pub fn list_matches(&self, filter: Option<&Filter>) -> Vec<Item> {
        let predicate = filter.map(|filter| Predicate::compile(filter).unwrap());
        let is_match = |item: &&Item| {
            predicate
                .iter()
                .all(|predicate| predicate.matches(&Subject(item)))
        };
        self.items.values().filter(is_match).cloned().collect()
    }

    pub fn count_missing(&self, generation: &str) -> u64 {
        self.items
            .values()
            .filter(|item| item.find_vector(generation).is_none())
            .count() as u64
    }
}

impl Model {
    pub fn new(tenant_names: &[&'static str], generation: &str) -> Self {
        let tenant = ModelTenant {
            active_generations: [generation.into()].into(),
            ..ModelTenant::default()
        };
        Self {
            tenants: tenant_names
                .iter()
                .chain(&[""])
                .map(|&name| (name, tenant.clone()))
                .collect(),
            generations: vec![generation.into()],
            dropped_generations: BTreeSet::new(),
            payload_indexes: BTreeMap::new(),
        }
    }

    pub fn apply_write(&mut self, tenant: &str, operation: &Write, log_index: u64) -> Outcome {
        self.check_write(tenant, operation)?;
        let before = self.tenants[tenant].clone();
        let (generations, items) = (
            &self.generations,
            &mut self.tenants.get_mut(tenant).unwrap().items,
        );
        let sort_vectors = |item: &mut Item| {
            item.vectors.sort_by_key(|vector| {
                generations
                    .iter()
                    .position(|name| *name == vector.generation)
            });
        };
        let replace_vector = |item: &mut Item, vector: Vector| {
            item.vectors
                .retain(|other| other.generation != vector.generation);
            item.vectors.push(vector);
            sort_vectors(item);
        };
        let affected_count = match operation {
            Write::Upsert(upsert) => {
                for mut item in upsert.items.iter().cloned() {
                    item.version = log_index;
                    sort_vectors(&mut item);
                    items.insert(item.id.clone().unwrap(), item);
                }
                upsert.items.len()
            }
            Write::Backfill(backfill) => {
                let attach_vector = |entry: &BackfillVector| {
                    let item = items
                        .get_mut(entry.id.as_ref()?)
                        .filter(|item| item.version == entry.version)?;
                    replace_vector(item, entry.vector.clone()?);
                    Some(())
                };
                backfill.vectors.iter().filter_map(attach_vector).count()
            }
            Write::ConditionalUpsert(upsert) => {
                let matches = before.list_matching_ids(upsert.condition.as_ref());
                let selected = upsert.items.iter().filter(|item| {
                    let id = item.id.as_ref().unwrap();
                    let is_new = !before.items.contains_key(id);
                    match upsert.mode() {
                        UpsertMode::InsertOrUpdate => is_new || matches.contains(id),
                        UpsertMode::InsertOnly => is_new,
                        UpsertMode::UpdateOnly => matches.contains(id),
                    }
                });
                return self.apply_write(tenant, &upsert_items(selected.cloned()), log_index);
            }
            Write::UpdateVectors(update) => {
                let mut ids = before.list_matching_ids(update.condition.as_ref());
                ids.retain(|id| {
                    update
                        .items
                        .iter()
                        .any(|entry| entry.id.as_ref() == Some(id))
                });
                for entry in &update.items {
                    let id = entry.id.as_ref().unwrap();
                    for vector in entry.vectors.iter().filter(|_| ids.contains(id)) {
                        replace_vector(items.get_mut(id).unwrap(), vector.clone());
                    }
                }
                ids.len()
            }
            Write::EditPayload(edit) => {
                let ids = before.list_matching_ids(Some(&match edit.selection.clone().unwrap() {
                    payload_edit::Selection::Ids(list) => Filter::has_id(list.ids),
                    payload_edit::Selection::Filter(filter) => filter,
                }));
                for id in &ids {
                    let item = items.get_mut(id).unwrap();
                    item.payload = edit_payload(&item.payload, edit.change.as_ref().unwrap());
                    item.version = log_index;
                }
                ids.len()
            }
            Write::ChangePayloadIndex(change) => {
                match change.kind.clone().unwrap() {
                    payload_index_change::Kind::Create(spec) => {
                        self.payload_indexes.insert(spec.key.clone(), spec)
                    }
                    payload_index_change::Kind::Drop(key) => self.payload_indexes.remove(&key),
                };
                0
            }
            Write::Delete(list) => list.ids.iter().filter_map(|id| items.remove(id)).count(),
            Write::DeleteByFilter(filter) => {
                let predicate = Predicate::compile(filter).unwrap();
                items
                    .extract_if(.., |_, item| predicate.matches(&Subject(item)))
                    .count()
            }
            Write::DeleteTenant(_) => std::mem::take(items).len(),
            Write::ChangeGeneration(change) => {
                return self.change_generation(tenant, change.kind.as_ref().unwrap());
            }
            Write::DeclareTenant(_) => unreachable!("the workload declares no tenant"),
        };
        Ok(affected_count as u64)
    }

    fn check_write(&self, tenant: &str, operation: &Write) -> Outcome {
        let check_vector = |vector: &Vector| {
            require_condition(
                self.generations.contains(&vector.generation),
                ErrorCode::NotFound,
            )?;
            require_condition(vector.dimension() == DIMENSION, ErrorCode::InvalidArgument).map(drop)
        };
        for id in operation.list_required_ids() {
            require_condition(
                self.tenants[tenant].items.contains_key(id),
                ErrorCode::NotFound,
            )?;
        }
        if let Write::UpdateVectors(update) = operation {
            update
                .items
                .iter()
                .flat_map(|entry| &entry.vectors)
                .try_for_each(check_vector)?;
        }
        if let Write::Upsert(Upsert { items })
        | Write::ConditionalUpsert(ConditionalUpsert { items, .. }) = operation
        {
            for item in items {
                item.vectors.iter().try_for_each(check_vector)?;
                let mut active = self.tenants[tenant].active_generations.iter();
                require_condition(
                    active.all(|name| item.find_vector(name).is_some()),
                    ErrorCode::InvalidArgument,
                )?;
            }
        }
        if let Write::Backfill(backfill) = operation {
            backfill
                .vectors
                .iter()
                .flat_map(|entry| &entry.vector)
                .try_for_each(check_vector)?;
        }
        Ok(0)
    }

    fn change_generation(&mut self, tenant_name: &str, change: &Change) -> Outcome {
        let tenants = self.tenants.iter_mut();
        let selected = tenants.filter(|(name, _)| tenant_name.is_empty() || **name == tenant_name);
        let tenants: Vec<_> = selected.map(|(_, tenant)| tenant).collect();
        match change {
            Change::Add(spec) if self.generations.contains(&spec.name) => {}
            Change::Add(spec) => {
                require_condition(
                    !self.dropped_generations.contains(&spec.name),
                    ErrorCode::FailedPrecondition,
                )?;
                self.generations.push(spec.name.clone());
            }
            Change::Drop(name) | Change::ForceDrop(name)
                if self.dropped_generations.contains(name) => {}
            Change::Activate(name)
            | Change::Deactivate(name)
            | Change::Drop(name)
            | Change::ForceDrop(name)
                if !self.generations.contains(name) =>
            {
                return Err(ErrorCode::NotFound);
            }
            Change::Rename(_) => return Err(ErrorCode::NotFound),
            Change::Activate(name) => {
                let is_complete = tenants.iter().all(|tenant| tenant.count_missing(name) == 0);
                require_condition(is_complete, ErrorCode::GenerationIncomplete)?;
                for tenant in tenants {
                    tenant.active_generations.insert(name.clone());
                }
            }
            Change::Deactivate(name) => {
                for tenant in tenants {
                    tenant.active_generations.remove(name);
                }
            }
            Change::Drop(name) | Change::ForceDrop(name) => {
                let is_active = tenants
                    .iter()
                    .any(|tenant| tenant.active_generations.contains(name));
                let is_redundant = tenants.iter().all(|tenant| {
                    let is_replacement =
                        |other: &String| other != name && tenant.count_missing(other) == 0;
                    tenant
                        .items
                        .values()
                        .all(|item| item.find_vector(name).is_none())
                        || self.generations.iter().any(is_replacement)
                });
                let is_forced = matches!(change, Change::ForceDrop(_));
                require_condition(
                    !is_active && self.generations.len() > 1 && (is_redundant || is_forced),
                    ErrorCode::FailedPrecondition,
                )?;
                for item in tenants
                    .into_iter()
                    .flat_map(|tenant| tenant.items.values_mut())
                {
                    item.vectors.retain(|vector| vector.generation != *name);
                }
                self.generations.retain(|other| other != name);
                self.dropped_generations.insert(name.clone());
            }
        }
        Ok(0)
    }
}

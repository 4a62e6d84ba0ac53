//! The expected behavior of a shard, as maps and brute force.

use std::collections::{BTreeMap, BTreeSet};

use crate::support::*;

type Outcome = std::result::Result<u64, ErrorCode>;

#[derive(Clone, Default)]
pub struct ModelTenant {
    pub items: BTreeMap<ItemId, Item>,
    pub active_generations: BTreeSet<String>,
    pub exists: bool,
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

impl ModelTenant {
    pub fn list_matching_ids(&self, filter: Option<&Filter>) -> BTreeSet<ItemId> {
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
        let filter = match operation {
            Write::DeleteByFilter(filter)
            | Write::EditPayload(PayloadEdit {
                selection: Some(payload_edit::Selection::Filter(filter)),
                ..
            }) => Some(filter),
            Write::ConditionalUpsert(ConditionalUpsert {
                delete_filter: Some(filter),
                ..
            }) => Some(filter),
            Write::ConditionalUpsert(ConditionalUpsert { condition, .. })
            | Write::UpdateVectors(UpdateVectors { condition, .. }) => condition.as_ref(),
            _ => None,
        };
        let predicate = filter.map(|filter| Predicate::compile(filter).unwrap());
        let mut names = predicate.iter().flat_map(Predicate::list_generations);
        if names.any(|name| !self.generations.iter().any(|other| other == name)) {
            return Err(ErrorCode::NotFound);
        }
        self.check_write(tenant, operation)?;
        let (generations, state) = (&self.generations, self.tenants.get_mut(tenant).unwrap());
        let affected_count = match operation {
            Write::Upsert(upsert) => state.store_items(&upsert.items, generations, log_index),
            Write::Backfill(backfill) => state.backfill_vectors(backfill, generations, log_index),
            Write::ConditionalUpsert(upsert) if upsert.delete_filter.is_some() => {
                let deleted = state.items.extract_if(.., |id, item| {
                    predicate.as_ref().unwrap().matches(&Subject(item))
                        && upsert.items.iter().all(|new| new.id.as_ref() != Some(id))
                });
                deleted.count() + state.store_items(&upsert.items, generations, log_index)
            }
            Write::ConditionalUpsert(upsert) => {
                state.store_items(&state.select_items(upsert), generations, log_index)
            }
            Write::UpdateVectors(update) => state
                .update_vectors(update, generations, log_index)
                .ok_or(ErrorCode::InvalidArgument)?,
            Write::EditPayload(edit) => state.edit_payloads(edit, log_index),
            Write::ChangePayloadIndex(change) => {
                match change.kind.clone().unwrap() {
                    payload_index_change::Kind::Create(spec) => {
                        self.payload_indexes.insert(spec.key.clone(), spec)
                    }
                    payload_index_change::Kind::Drop(key) => self.payload_indexes.remove(&key),
                };
                0
            }
            Write::Delete(list) => list
                .ids
                .iter()
                .filter_map(|id| state.items.remove(id))
                .count(),
            Write::DeleteByFilter(filter) => {
                let predicate = Predicate::compile(filter).unwrap();
                state
                    .items
                    .extract_if(.., |_, item| predicate.matches(&Subject(item)))
                    .count()
            }
            Write::DeleteTenant(_) => std::mem::take(&mut state.items).len(),
            Write::ChangeGeneration(change) => {
                return self.change_generation(tenant, change.kind.as_ref().unwrap());
            }
            _ => unreachable!("the workload has no {operation:?}"),
        };
        self.tenants.get_mut(tenant).unwrap().exists |= affected_count > 0;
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
        if matches!(
            operation,
            Write::DeleteTenant(_) | Write::ChangeGeneration(_)
        ) {
            let exists = tenant.is_empty() || self.tenants[tenant].exists;
            require_condition(exists, ErrorCode::NotFound)?;
        }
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

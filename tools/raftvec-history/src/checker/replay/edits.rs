//! Applies conditional writes and payload edits to the model.

use super::ShardReplay;
use crate::checker::CheckResult;
use crate::checker::model::ItemState;
use crate::{
    Edit, Filter, Key, Payload, Rule, Selection, TenantIndex, UpsertMode, Write, embed_item,
};

impl ShardReplay<'_> {
    /// Checks that replacing a vector leaves no active generation with the old content or none.
    pub(super) fn check_edit(&self, write: &Write, edit: &Edit) -> CheckResult {
        let Edit::UpdateVectors {
            keys,
            generations,
            condition,
        } = edit
        else {
            return Ok(());
        };
        let replaced_keys = self.filter_keys(write.tenant, keys, |state| {
            state.is_some_and(|state| {
                state.matches_filter(*condition)
                    && state
                        .vectors
                        .iter()
                        .any(|entry| generations.contains(&entry.0))
            })
        });
        let active_generations = &self.active_generations;
        require!(
            replaced_keys.is_empty()
                || active_generations
                    .iter()
                    .all(|active| generations.contains(active)),
            Rule::GenerationCoverage,
            "it replaced the vectors of {generations:?} of {replaced_keys:?} while {active_generations:?} were active"
        );
        Ok(())
    }

    /// Returns the number of items that `edit` changes on this shard.
    pub(super) fn apply_edit(&mut self, write: &Write, edit: &Edit) -> usize {
        let tenant = write.tenant;
        match edit {
            Edit::Upsert {
                keys,
                generations,
                condition,
                mode,
            } => {
                let keys = self.filter_keys(tenant, keys, |state| match state {
                    Some(state) => {
                        *mode != UpsertMode::InsertOnly && state.matches_filter(*condition)
                    }
                    None => *mode != UpsertMode::UpdateOnly,
                });
                self.upsert_items(write, &keys, generations)
            }
            Edit::Replace {
                bucket,
                keys,
                generations,
            } => {
                let mut deleted_keys = self.list_matching_keys(tenant, Filter::Bucket(*bucket));
                deleted_keys.retain(|key| !keys.contains(key));
                self.delete_items(tenant, &deleted_keys)
                    + self.upsert_items(write, keys, generations)
            }
            Edit::UpdateVectors {
                keys,
                generations,
                condition,
            } => {
                let keys = self.filter_keys(tenant, keys, |state| {
                    state.is_some_and(|state| state.matches_filter(*condition))
                });
                let version = self.position;
                self.model.edit_positions.insert((self.shard, version));
                self.update_live_items(tenant, &keys, |key, state| {
                    if generations
                        .iter()
                        .any(|&generation| state.find_vector(generation).is_some())
                    {
                        (state.version, state.vectors) = (version, Vec::new());
                    }
                    for &generation in generations {
                        state.set_vector(generation, embed_item(generation, write.id, key.id));
                    }
                })
            }
            Edit::OverwritePayload(keys) => {
                let selection = Selection::Keys(keys.clone());
                self.edit_payloads(tenant, &selection, |_| {
                    Payload::new_overwritten(tenant, write.id)
                })
            }
            Edit::SetFields(selection) => {
                self.edit_payloads(tenant, selection, |payload| payload.with_edit(write.id))
            }
            Edit::DeleteEditId(selection) => {
                self.edit_payloads(tenant, selection, |payload| Payload {
                    edit_id: None,
                    ..payload
                })
            }
        }
    }

    fn filter_keys(
        &self,
        tenant: TenantIndex,
        keys: &[Key],
        is_selected: impl Fn(Option<&ItemState>) -> bool,
    ) -> Vec<Key> {
        let mut keys = keys.to_vec();
        keys.retain(|&key| {
            key.shard == self.shard && is_selected(self.model.get_state(tenant, key, self.position))
        });
        keys
    }

    fn edit_payloads(
        &mut self,
        tenant: TenantIndex,
        selection: &Selection,
        edit_payload: impl Fn(Payload) -> Payload,
    ) -> usize {
        let keys = match selection {
            Selection::Keys(keys) => keys,
            Selection::Bucket(bucket) => &self.list_matching_keys(tenant, Filter::Bucket(*bucket)),
        };
        let version = self.position;
        self.model.edit_positions.insert((self.shard, version));
        self.update_live_items(tenant, keys, |_, state| {
            (state.version, state.payload) = (version, edit_payload(state.payload));
        })
    }

    fn update_live_items(
        &mut self,
        tenant: TenantIndex,
        keys: &[Key],
        update_state: impl Fn(Key, &mut ItemState),
    ) -> usize {
        let mut updated_count = 0;
        for &key in keys.iter().filter(|key| key.shard == self.shard) {
            if let Some(mut state) = self.model.get_state(tenant, key, self.position).cloned() {
                update_state(key, &mut state);
                self.model
                    .set_state(tenant, key, self.position, Some(state));
                updated_count += 1;
            }
        }
        updated_count
    }
}

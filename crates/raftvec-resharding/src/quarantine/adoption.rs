//! Plans the steps that make one copy of a fenced tenant its only one.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::limits::MAX_RECENT_MOVE_COUNT;
use raftvec_api::sharding::MIN_MOVED_LAYOUT_VERSION;
use raftvec_api::{CopyAdoption, Cutover, PartitionKind, TenantLayout};

use super::{TenantCopy, TenantShards, is_same_layout};

impl TenantShards<'_> {
    /// Returns the step of each shard that the tenant involves. After any subset of them, `copy` is
    /// still listed.
    pub fn plan_adoption(&self, copy: &TenantCopy) -> BTreeMap<u32, CopyAdoption> {
        let attempts = self.states.values().map(|state| state.attempt_version);
        let last_version = attempts.max().unwrap_or(0);
        let next_version = last_version.max(MIN_MOVED_LAYOUT_VERSION) + 1;
        let layout = self.select_layout(copy, next_version);
        // No shard has seen this version, so each refuses the delayed steps of all attempts.
        let attempt_version = if layout.is_some() {
            next_version
        } else {
            last_version
        };
        let mut shard_indexes = self.list_shard_indexes();
        shard_indexes.extend(&copy.layout.shard_indexes);
        let rows = (self.states.values()).flat_map(|state| [state.visible_rows, state.staged_rows]);
        let versions = (self.states.keys())
            .map(|&index| self.get_partition(index).max_item_version)
            .chain(rows.flatten().map(|rows| rows.max_item_version));
        let cutover = Cutover {
            layout,
            max_item_version: versions.max().unwrap_or(0),
            ..self.select_tenant_state(copy)
        };
        let schema = self.find_newest_schema();
        let refuses_keyed_writes = !self.has_all_results(copy)
            || (self.shards.iter().flat_map(|shard| &shard.quarantines))
                .any(|known| known.keyed_write_refusals.contains_key(self.tenant));
        let plan_shard = |index: u32| {
            let part = copy.parts.iter().find(|part| part.shard_index == index);
            let lacks_schema =
                (self.shards.get(index as usize)).is_some_and(|shard| shard.schema.is_none());
            let adoption = CopyAdoption {
                cutover: Some(cutover.clone()),
                attempt_version,
                kept_partition: part.map_or(PartitionKind::None, |part| part.kind).into(),
                schema: schema.filter(|_| lacks_schema).cloned(),
                refuses_keyed_writes,
                is_member: self.is_member(index, &copy.layout),
            };
            (index, adoption)
        };
        shard_indexes.into_iter().map(plan_shard).collect()
    }

    /// Returns whether a retry finds the result of every write whose effect `copy` has. A shard logs
    /// a result together with the effect, but a move copies only the effect.
    fn has_all_results(&self, copy: &TenantCopy) -> bool {
        let layouts = self.list_layouts();
        let has_results = |successor: &TenantLayout, layout: &TenantLayout| {
            layout.shard_indexes.iter().all(|&index| {
                self.get_layout(index).version > layout.version
                    || self.is_frozen_for(index, successor)
            })
        };
        // Write ids are scoped to a declaration's version, so they are lost with it.
        !self.has_lost_declaration()
            && is_same_layout(&copy.layout, layouts[0])
            && (layouts.windows(2)).all(|pair| has_results(pair[0], pair[1]))
    }

    /// Returns `None` if the tenant keeps its initial or declared layout.
    fn select_layout(&self, copy: &TenantCopy, next_version: u64) -> Option<TenantLayout> {
        let (kept, layouts) = (&copy.layout, self.list_layouts());
        let is_newest = (layouts.iter())
            .all(|layout| layout.version < kept.version || is_same_layout(layout, kept));
        if copy.has_served && is_newest && !self.has_lost_declaration() {
            return (kept.version >= MIN_MOVED_LAYOUT_VERSION).then(|| kept.clone());
        }
        // A keyed retry looks for its result in the layouts whose writes the copy may contain.
        let own_layout = (copy.has_served || kept.version > 0).then_some(kept);
        let earlier_layouts = layouts
            .into_iter()
            .filter(|layout| layout.version < kept.version);
        let layouts = own_layout.into_iter().chain(earlier_layouts);
        let mut previous =
            Vec::from_iter(
                layouts
                    .take(MAX_RECENT_MOVE_COUNT)
                    .map(|layout| TenantLayout {
                        previous: Vec::new(),
                        ..layout.clone()
                    }),
            );
        previous.reverse();
        Some(TenantLayout {
            version: next_version,
            shard_indexes: kept.shard_indexes.clone(),
            previous,
            ..TenantLayout::default()
        })
    }

    /// Keeps an activation or the mark as deleted only if all shards that have served the copy have it.
    fn select_tenant_state(&self, copy: &TenantCopy) -> Cutover {
        let members = copy.layout.shard_indexes.iter().copied();
        let mut sources = Vec::from_iter(members.filter(|&index| {
            (copy.has_served && self.has_layout(index, &copy.layout))
                || (copy.parts.iter())
                    .any(|part| (part.shard_index, part.kind) == (index, PartitionKind::Visible))
        }));
        if sources.is_empty() {
            let committed = self.find_move().and_then(|known| known.cutover.as_ref());
            if let Some(cutover) = committed.filter(|cutover| {
                (cutover.layout.iter()).any(|layout| is_same_layout(layout, &copy.layout))
            }) {
                return Cutover {
                    positions: BTreeMap::new(),
                    ..cutover.clone()
                };
            }
            sources.extend(
                self.states
                    .keys()
                    .filter(|&&index| self.get_partition(index).item_count > 0),
            );
        }
        if sources.is_empty() {
            sources.clone_from(&copy.layout.shard_indexes);
        }
        // A shard without rows may have lost an activation, and can take any.
        let has_rows = |&&index: &&u32| self.get_partition(index).item_count > 0;
        let has_any_rows = sources.iter().any(|index| has_rows(&index));
        let activations = (sources
            .iter()
            .filter(|index| !has_any_rows || has_rows(index)))
        .map(|&index| self.list_activations(index))
        .reduce(|left, right| BTreeSet::from_iter(left.intersection(&right).copied()));
        Cutover {
            active_generations: activations.into_iter().flatten().cloned().collect(),
            is_deleted: copy.parts.is_empty()
                && sources
                    .iter()
                    .all(|&index| self.get_partition(index).is_deleted),
            ..Cutover::default()
        }
    }
}

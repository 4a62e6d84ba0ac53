//! Applies the steps that fence tenants after `force-rejoin`, and that keep one copy of each.

use std::sync::Arc;

use raftvec_api::quarantine_action::Kind;
use raftvec_api::{
    CLUSTER_VERSION_5, CopyAdoption, Cutover, Error, PartitionKind, QuarantineStep, Result,
    ShardSchema, TenantFence,
};
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_resharding::{Placement, StepContext};

use super::State;
use crate::tenant::get_staging_name;
use crate::view::View;

impl State {
    pub(super) fn apply_quarantine_step(&mut self, step: &QuarantineStep) -> Result<()> {
        let actions = step.actions.iter();
        let actions = actions.filter_map(|(name, action)| Some((name, action.kind.as_ref()?)));
        for (name, kind) in actions.clone() {
            let fence = self.view.quarantines.fences.get(name);
            if !matches!(kind, Kind::Fence(_))
                && fence.is_none_or(|fence| fence.fence_id != step.fence_id)
                && !is_enabled(Mutation::IgnoreFenceId)
            {
                return Err(Error::failed_precondition(format!(
                    "another comparison or command has fenced or released tenant {name:?} on shard {}",
                    self.view.config.shard_index
                )));
            }
        }
        for (name, kind) in actions {
            let view = &mut self.view;
            let (log_index, shard_index) = (view.applied_index, view.config.shard_index);
            let fences = &mut Arc::make_mut(&mut view.quarantines).fences;
            match kind {
                Kind::Fence(_) => {
                    let fence = fences.entry(name.clone()).or_insert(TenantFence {
                        start_index: log_index,
                        ..TenantFence::default()
                    });
                    fence.fence_id = step.fence_id;
                    view.update_placement(name, Placement::reset_dependencies);
                }
                Kind::Refuse(reason) => {
                    (fences.entry(name.clone()))
                        .and_modify(|fence| fence.reason.clone_from(reason));
                }
                Kind::Adopt(adoption) => self.adopt_copy(name, adoption)?,
                Kind::Release(release) => {
                    fences.remove(name);
                    view.update_placement(name, |placement| {
                        placement.release_copy(&release.positions, shard_index);
                    });
                }
            }
        }
        Ok(())
    }

    fn adopt_copy(&mut self, name: &str, adoption: &CopyAdoption) -> Result<()> {
        let cutover = adoption.cutover.clone().unwrap_or_default();
        let own_layout = self.view.get_layout(name);
        let shard_index = self.view.config.shard_index;
        if adoption.kept_partition() == PartitionKind::Staged {
            let tenant = self.take_staged_rows(name)?;
            self.view.tenants.insert(name, tenant);
        }
        self.remove_rows(&get_staging_name(name))?;
        if adoption.kept_partition() == PartitionKind::None {
            self.remove_rows(name)?;
        }
        if let (Some(schema), Some(_)) = (&adoption.schema, &cutover.layout) {
            (self.view).adopt_first_schema(schema, adoption.kept_partition())?;
        }
        if adoption.is_member {
            self.adopt_tenant_state(name, &cutover)?;
        }
        let view = &mut self.view;
        if adoption.attempt_version > 0 {
            let context = StepContext {
                shard_index,
                log_index: view.applied_index,
                format_version: view.format_version,
                home_layout: view.is_home_shard(name).then_some(&own_layout),
            };
            let mut placement = view.copy_placement(name);
            placement.adopt_copy(name, adoption.attempt_version, &cutover, &context);
            view.placements.insert(name.into(), Arc::new(placement));
        }
        let quarantines = Arc::make_mut(&mut view.quarantines);
        let start_index = (quarantines.fences.get(name)).map_or(0, |fence| fence.start_index);
        if adoption.refuses_keyed_writes && start_index > 0 {
            (quarantines.keyed_write_refusals.entry(name.to_owned())).or_insert(start_index);
        }
        Ok(())
    }

    fn adopt_tenant_state(&mut self, name: &str, cutover: &Cutover) -> Result<()> {
        let active_generations = match cutover.active_generations.is_empty() {
            true => Vec::new(),
            false => self.view.select_activations(name, cutover),
        };
        let state = Cutover {
            active_generations,
            is_deleted: cutover.is_deleted && self.view.supports_deletion_marks(),
            ..Cutover::default()
        };
        self.promote_staging(name, &state)
    }
}

impl View {
    /// Precedes the adoption of a layout, which makes the schema of an added shard final.
    fn adopt_first_schema(&mut self, schema: &ShardSchema, kept: PartitionKind) -> Result<()> {
        let has_version_5 = self.format_version >= CLUSTER_VERSION_5;
        let may_adopt = match has_version_5 {
            true => !self.has_schema(),
            false => kept == PartitionKind::None,
        };
        if may_adopt && let Err(error) = self.adopt_schema(schema) {
            // The schema's source may have lost entries too.
            tracing::warn!(%error, "the shard keeps its generations");
            if has_version_5 {
                self.merge_settings(schema)?;
            }
        }
        Ok(())
    }

    /// Returns the activations of `cutover`, or else the shard's own, or else any generation. An
    /// active generation must have a vector for each row, which old rows may lack.
    pub(super) fn select_activations(&self, name: &str, cutover: &Cutover) -> Vec<String> {
        let own = self.get_tenant(name);
        let rows = self.tenants.get(&get_staging_name(name)).unwrap_or(&own);
        let complete_names = (self.generations.iter().enumerate())
            .filter(|&(index, _)| rows.get_missing_count(index) == 0)
            .map(|(_, generation)| generation.get_name().to_owned());
        let own_names = self.describe_partition(name).active_generations;
        [&cutover.active_generations, &own_names]
            .into_iter()
            .map(|names| Vec::from_iter(complete_names.clone().filter(|name| names.contains(name))))
            .find(|names| !names.is_empty())
            .unwrap_or_else(|| complete_names.collect())
    }

    fn update_placement(&mut self, name: &str, update: impl FnOnce(&mut Placement)) {
        if let Some(placement) = self.placements.get_mut(name) {
            update(Arc::make_mut(placement));
        }
    }
}

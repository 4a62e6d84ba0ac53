//! Applies the steps of [`crate::TenantShards::plan_adoption`].

use std::collections::BTreeMap;

use raftvec_api::{Cutover, TenantLayout, TenantMove, TenantMoveState};

use super::{Phase, Placement, StepContext};

impl Placement {
    /// Returns the version of the latest attempt that this shard has begun or taken part in.
    pub fn get_attempt_version(&self) -> u64 {
        let begun_versions = self.tenant_move.iter().map(|known| known.layout_version);
        begun_versions.fold(self.attempt_version, u64::max)
    }

    /// Forgets the positions on other shards, which an override may have lost. The shards stay
    /// listed, since that reveals added shards to a request for all tenants.
    pub fn reset_dependencies(&mut self) {
        self.dependencies
            .values_mut()
            .for_each(|position| *position = 1);
    }

    /// Ends every attempt through `attempt_version`, and adopts the layout of `cutover`.
    pub fn adopt_copy(
        &mut self,
        tenant: &str,
        attempt_version: u64,
        cutover: &Cutover,
        context: &StepContext<'_>,
    ) {
        if let Some(layout) = &cutover.layout {
            if (self.layout.as_ref()).is_none_or(|own| own.version != layout.version) {
                self.record_layout(tenant, layout.clone(), context);
            }
            let offset = cutover.max_item_version.saturating_sub(context.log_index);
            self.version_offset = self.version_offset.max(offset);
        }
        self.end_running_move(context);
        (self.attempt_version, self.phase) = (attempt_version, Phase::Idle);
    }

    /// `positions` has each shard's [`Self::adopt_copy`].
    pub fn release_copy(&mut self, positions: &BTreeMap<u32, u64>, shard_index: u32) {
        if self.layout.is_some() {
            self.dependencies.clone_from(positions);
            self.dependencies.remove(&shard_index);
        }
    }

    pub(super) fn record_layout(
        &mut self,
        tenant: &str,
        mut layout: TenantLayout,
        context: &StepContext<'_>,
    ) {
        if let Some(retired) = context.home_layout {
            for previous in &mut layout.previous {
                previous.retired_index = context.log_index;
            }
            self.tenant_move = Some(TenantMove {
                tenant: tenant.to_owned(),
                source_shard_indexes: retired.shard_indexes.clone(),
                target_shard_indexes: layout.shard_indexes.clone(),
                reason: "recovered after force-rejoin".to_owned(),
                state: TenantMoveState::Finished.into(),
                layout_version: layout.version,
                log_index: context.log_index,
                ..TenantMove::default()
            });
        }
        self.layout = Some(layout);
    }

    pub(super) fn end_running_move(&mut self, context: &StepContext<'_>) {
        let Some(running) = self.tenant_move.as_mut().filter(|known| known.is_running()) else {
            return;
        };
        running.log_index = context.log_index;
        if running.cutover.take().is_some() {
            running.set_state(TenantMoveState::Finished);
        } else {
            running.set_state(TenantMoveState::Failed);
            "force-rejoin interrupted the move".clone_into(&mut running.error);
        }
    }
}

//! Replays the log entries with which release 0.3.0 merged lost moves. No node proposes them now.

use raftvec_api::{Error, MoveRecovery, RecoveryPreparation, Result, TenantLayout, require_field};

use super::{Effect, Phase, Placement, StepContext};

impl Placement {
    /// Returns whether a recovery has prepared the shard, and has yet to switch it.
    pub fn is_recovering(&self) -> bool {
        self.phase == Phase::Recovering
    }

    fn get_layout_version(&self) -> u64 {
        self.layout.as_ref().map_or(0, |layout| layout.version)
    }

    /// Once the shard has switched, another node has finished the copy, and clients may have
    /// changed the rows since.
    pub(super) fn check_recovery_import(
        &self,
        layout_version: u64,
        context: &StepContext<'_>,
    ) -> Result<Effect> {
        if self.get_layout_version() >= layout_version {
            return Ok(Effect::None);
        }
        if self.is_recovering() {
            return Ok(Effect::MergeRows);
        }
        Err(Error::failed_precondition(format!(
            "shard {} is not prepared for layout version {layout_version}",
            context.shard_index
        )))
    }

    /// It has an effect only once, since a repetition would delete the imported rows.
    fn prepare_recovery(
        &mut self,
        attempt_version: u64,
        expected: &RecoveryPreparation,
        context: &StepContext<'_>,
    ) -> Result<Effect> {
        if self.is_recovering() {
            return Ok(Effect::None);
        }
        let state = (
            self.get_layout_version(),
            self.get_attempt_version(),
            self.is_frozen(),
        );
        let expected_state = (
            expected.layout_version,
            expected.attempt_version,
            expected.is_frozen,
        );
        if state != expected_state {
            return Err(Error::failed_precondition(format!(
                "shard {} has (layout_version, attempt_version, is_frozen) {state:?}; \
                 expected {expected_state:?}",
                context.shard_index
            )));
        }
        (self.attempt_version, self.phase) = (attempt_version, Phase::Recovering);
        Ok(Effect::DropSupersededRows)
    }

    /// Ends every attempt through `attempt_version`, and adopts the layout of `recovery`.
    pub(super) fn apply_recovery(
        &mut self,
        attempt_version: u64,
        recovery: &MoveRecovery,
        context: &StepContext<'_>,
    ) -> Result<Effect> {
        let cutover = require_field("cutover", recovery.cutover.as_ref())?;
        let own_version = self.get_layout_version();
        let new_version = cutover.layout.as_ref().map_or(0, |layout| layout.version);
        let attempt_version = attempt_version.max(new_version);
        if self.get_attempt_version() > attempt_version || own_version > new_version {
            return Err(Error::failed_precondition(format!(
                "shard {} has passed attempt {attempt_version} or layout version {new_version}",
                context.shard_index
            )));
        }
        if let Some(preparation) = &recovery.preparation {
            if own_version == new_version {
                return Ok(Effect::None);
            }
            return self.prepare_recovery(attempt_version, preparation, context);
        }
        let mut effect = Effect::DropStaging;
        if let Some(layout) = cutover.layout.clone().filter(|_| own_version < new_version) {
            effect = self.adopt_layout(&recovery.tenant, layout, context);
            let offset = cutover.max_item_version.saturating_sub(context.log_index);
            self.version_offset = self.version_offset.max(offset);
        }
        self.end_running_move(context);
        let is_release = !cutover.positions.is_empty();
        if is_release || self.phase != Phase::Switched {
            self.phase = Phase::Idle;
        }
        if self.layout.is_some() {
            // This lowers a position that the overridden shard no longer has.
            self.dependencies.extend(&cutover.positions);
            self.dependencies.remove(&context.shard_index);
        }
        self.attempt_version = attempt_version;
        Ok(effect)
    }

    fn adopt_layout(
        &mut self,
        tenant: &str,
        layout: TenantLayout,
        context: &StepContext<'_>,
    ) -> Effect {
        let effect = match (self.attempt_version == layout.version).then_some(self.phase) {
            _ if !layout.shard_indexes.contains(&context.shard_index) => Effect::DropRows,
            Some(Phase::Frozen) => Effect::Promote,
            _ => Effect::RetainRows,
        };
        self.record_layout(tenant, layout, context);
        self.phase = Phase::Switched;
        effect
    }
}

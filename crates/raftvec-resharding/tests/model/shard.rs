//! A shard with the real [`Placement`] and abstract rows.

use std::collections::BTreeSet;

use raftvec_api::move_step::Kind;
use raftvec_api::*;
use raftvec_resharding::{Access, Effect, Placement, StepContext};
use serde::Serialize;

pub const HOME_SHARD: u32 = 0;
/// Key `k` is on the shard at index `k % n` of a layout with `n` shards.
pub const KEY_COUNT: usize = 2;

/// The version of each key's last write. A deletion is a write like any other.
pub type Rows = [Option<u64>; KEY_COUNT];

pub fn get_owner(layout: &TenantLayout, key: usize) -> u32 {
    layout.shard_indexes[key % layout.shard_indexes.len()]
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ShardState {
    pub placement: Placement,
    pub rows: Rows,
    pub staging: Option<Rows>,
    /// The layout versions under which the retried write has applied here.
    pub recorded_versions: BTreeSet<u64>,
}

impl ShardState {
    /// The checks of the store, which adds those of a declared layout to the placement's.
    pub fn check_route(&self, routed_version: u64, access: Access) -> Result<()> {
        let verdict = self.placement.check_route(routed_version, access);
        verdict.unwrap_or(Ok(()))
    }
}

/// The state after each log entry that changed it. A lagging replica may be at any of them.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Shard {
    pub index: u32,
    pub history: Vec<ShardState>,
}

impl Shard {
    pub fn get_state(&self) -> &ShardState {
        self.history.last().unwrap()
    }

    pub fn get_position(&self) -> u64 {
        self.history.len() as u64 - 1
    }

    pub fn append_state(&mut self, state: ShardState) {
        if state != *self.get_state() {
            self.history.push(state);
        }
    }

    pub fn describe_partition(&self) -> PartitionState {
        let state = self.get_state();
        let count_rows = |rows: Rows| rows.iter().flatten().count() as u64;
        let mut positions = state.placement.dependencies.clone();
        positions.insert(self.index, self.get_position());
        PartitionState {
            schema: Some(ShardSchema::default()),
            item_count: count_rows(state.rows),
            staged_item_count: state.staging.map_or(0, count_rows),
            max_item_version: self.get_position() + state.placement.version_offset,
            positions,
            tenant_move: state.placement.tenant_move.clone(),
            ..PartitionState::default()
        }
    }

    /// `imported` is the whole content of the hidden partition after an import.
    pub fn apply_step(
        &mut self,
        step: &MoveStep,
        imported: Rows,
        layout: &TenantLayout,
    ) -> Result<PartitionState> {
        let mut state = self.get_state().clone();
        let context = StepContext {
            shard_index: self.index,
            log_index: self.get_position() + 1,
            format_version: MAX_CLUSTER_VERSION,
            home_layout: (self.index == HOME_SHARD).then_some(layout),
        };
        match state.placement.apply_step(step, &context)? {
            Effect::None => {}
            Effect::CreateStaging => state.staging = Some(Rows::default()),
            Effect::Import => {
                assert!(matches!(step.kind, Some(Kind::Import(_))) && state.staging.is_some());
                state.staging = Some(imported);
            }
            Effect::DropStaging => state.staging = None,
            Effect::Promote => state.rows = state.staging.take().unwrap_or(state.rows),
            Effect::DropRows => state.rows = Rows::default(),
            Effect::RetainRows | Effect::DropSupersededRows | Effect::MergeRows => {
                unreachable!("no shard of the model loses entries")
            }
        }
        self.append_state(state);
        Ok(self.describe_partition())
    }
}

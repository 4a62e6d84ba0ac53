//! The order of the steps of one attempt.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::move_step::Kind;
use raftvec_api::{
    Cutover, Description, Error, MoveStep, PartitionState, Result, ShardPositions, ShardSchema,
    TenantErasures, TenantLayout, TenantMove, TenantMoveState, advance_positions,
};
use raftvec_mutation::{Mutation, is_enabled};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
enum Stage {
    Begin,
    CreateStaging,
    Copy,
    Freeze,
    FinalCopy,
    Commit,
    Switch,
    Release,
    Abort,
    Cancel,
    DropStaging,
    Finish,
    Done,
}

/// What a [`Coordinator`] needs next.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Applies the step on each of the shards, in any order.
    Send(Vec<u32>, MoveStep),
    /// Makes the hidden partitions equal to the rows of [`Coordinator::list_sources`]. Each must
    /// pass [`Coordinator::check_source_generations`] before its first row is read.
    CopyRows {
        /// Whether the sources are frozen. Otherwise a small difference may remain.
        is_final: bool,
    },
    /// The attempt has ended on every shard.
    Done,
}

/// Runs or ends one attempt of a move. It is not replicated: after any failure, or on another node,
/// [`Coordinator::new`] continues from the home shard's record.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Coordinator {
    home_shard: u32,
    tenant_move: TenantMove,
    stage: Stage,
    /// The home shard's schema when the attempt began.
    schema: ShardSchema,
    /// The latest response of each shard.
    states: BTreeMap<u32, PartitionState>,
}

impl Coordinator {
    /// Starts a pending move, or ends the attempt that another coordinator began. `tenant_move` may
    /// be outdated. An attempt that is not committed is aborted, for the reason `error`.
    pub fn new(home_shard: u32, tenant_move: TenantMove, error: &str) -> Self {
        let stage = match tenant_move.state() {
            TenantMoveState::Pending => Stage::Begin,
            TenantMoveState::Copying => Stage::Abort,
            TenantMoveState::Aborted => Stage::Cancel,
            TenantMoveState::Committed => Stage::Switch,
            TenantMoveState::Finished | TenantMoveState::Failed => Stage::Done,
        };
        Self {
            home_shard,
            tenant_move: TenantMove {
                error: error.to_owned(),
                ..tenant_move
            },
            stage,
            schema: ShardSchema::default(),
            states: BTreeMap::new(),
        }
    }

    /// Returns the move as the home shard last reported it.
    pub fn get_move(&self) -> &TenantMove {
        &self.tenant_move
    }

    /// Lists the shards whose rows are copied.
    pub fn list_sources(&self) -> Vec<u32> {
        let tenant_move = &self.tenant_move;
        list_changed_shards(
            &tenant_move.source_shard_indexes,
            &tenant_move.target_shard_indexes,
        )
    }

    /// Lists the shards that receive rows.
    pub fn list_targets(&self) -> Vec<u32> {
        let tenant_move = &self.tenant_move;
        list_changed_shards(
            &tenant_move.target_shard_indexes,
            &tenant_move.source_shard_indexes,
        )
    }

    /// Returns the index of the tenant's home shard.
    pub fn get_home_shard(&self) -> u32 {
        self.home_shard
    }

    /// Returns the action whose results [`Self::advance`] takes.
    pub fn get_action(&self) -> Action {
        let home = vec![self.home_shard];
        let cancel = || Kind::Cancel(self.tenant_move.error.clone());
        let (shard_indexes, kind) = match self.stage {
            Stage::Begin => (home, Kind::Begin(true)),
            Stage::CreateStaging => (self.list_targets(), Kind::Stage(self.schema.clone())),
            Stage::Copy => return Action::CopyRows { is_final: false },
            Stage::Freeze => (self.list_participants(), Kind::Freeze(true)),
            Stage::FinalCopy => return Action::CopyRows { is_final: true },
            Stage::Commit => (home, Kind::Switch(self.build_cutover())),
            // The home shard repeats its step, which tells a new coordinator a position after it.
            Stage::Switch => {
                let cutover = self.tenant_move.cutover.clone().unwrap_or_default();
                (self.list_participants(), Kind::Switch(cutover))
            }
            Stage::Release => {
                let positions = self.merge_positions();
                (
                    self.list_participants(),
                    Kind::Release(ShardPositions { positions }),
                )
            }
            Stage::Abort => (home, cancel()),
            Stage::Cancel => (self.list_participants(), cancel()),
            Stage::DropStaging => (self.list_targets_besides_home(), Kind::Finish(true)),
            Stage::Finish => (home, Kind::Finish(true)),
            Stage::Done => return Action::Done,
        };
        let step = MoveStep {
            layout_version: self.tenant_move.layout_version,
            kind: Some(kind),
        };
        Action::Send(shard_indexes, step)
    }

    /// Takes each shard's last response to the action, which has succeeded on all of them. After an
    /// error, the attempt must be aborted.
    pub fn advance(
        &mut self,
        states: impl IntoIterator<Item = (u32, PartitionState)>,
    ) -> Result<()> {
        self.states.extend(states);
        if matches!(self.stage, Stage::Begin | Stage::Commit) {
            let home = self
                .states
                .get(&self.home_shard)
                .cloned()
                .unwrap_or_default();
            self.tenant_move = raftvec_api::require_field("tenant_move", home.tenant_move)?;
            self.schema = home.schema.unwrap_or_default();
        }
        self.stage = match self.stage {
            Stage::Begin => Stage::CreateStaging,
            Stage::CreateStaging => Stage::Copy,
            Stage::Copy => Stage::Freeze,
            Stage::Freeze => {
                self.check_schemas()?;
                self.check_deletion_marks()?;
                match is_enabled(Mutation::SkipFinalCopy) {
                    true => Stage::Commit,
                    false => Stage::FinalCopy,
                }
            }
            Stage::FinalCopy => self.check_item_counts().map(|()| Stage::Commit)?,
            Stage::Commit => Stage::Switch,
            Stage::Switch => Stage::Release,
            Stage::Abort => Stage::Cancel,
            Stage::Cancel if !self.list_targets_besides_home().is_empty() => Stage::DropStaging,
            Stage::Release | Stage::Cancel | Stage::DropStaging => Stage::Finish,
            Stage::Finish | Stage::Done => Stage::Done,
        };
        Ok(())
    }

    /// Checks that a source has the generations with which the attempt began. Row keys refer to
    /// generations by index, and rows by name, so a rename or a drop on the source invalidates the
    /// copies. Names are never reused, so equality now and at the freeze excludes both.
    pub fn check_source_generations(&self, shard_index: u32, source: &Description) -> Result<()> {
        let specs = source.generations.iter().flat_map(|status| &status.spec);
        let names = BTreeSet::from_iter(specs.map(|spec| &spec.name));
        let expected_names = self.schema.generations.iter().map(|spec| &spec.name);
        if expected_names.eq(names) {
            return Ok(());
        }
        Err(self.create_schema_error(shard_index))
    }

    /// The home shard finishes last, since no coordinator continues the attempt afterwards.
    fn list_targets_besides_home(&self) -> Vec<u32> {
        let mut targets = self.list_targets();
        targets.retain(|&index| index != self.home_shard);
        targets
    }

    fn list_participants(&self) -> Vec<u32> {
        let mut shard_indexes = BTreeSet::from([self.home_shard]);
        shard_indexes.extend(&self.tenant_move.source_shard_indexes);
        shard_indexes.extend(&self.tenant_move.target_shard_indexes);
        shard_indexes.into_iter().collect()
    }

    fn select_states<'a>(
        &'a self,
        shard_indexes: &'a [u32],
    ) -> impl Iterator<Item = &'a PartitionState> + Clone {
        shard_indexes
            .iter()
            .filter_map(|index| self.states.get(index))
    }

    fn check_schemas(&self) -> Result<()> {
        let mut states = self.states.iter();
        match states.find(|(_, state)| state.schema.as_ref() != Some(&self.schema)) {
            Some((&shard_index, _)) => Err(self.create_schema_error(shard_index)),
            None => Ok(()),
        }
    }

    fn create_schema_error(&self, shard_index: u32) -> Error {
        Error::failed_precondition(format!(
            "the generations, payload indexes or tenant policy of shard {shard_index} differ from \
             those that shard {} had; if a change to them is unfinished, repeat it",
            self.home_shard
        ))
    }

    /// The targets get one mark. It would revive a partly deleted tenant, or hide items that no
    /// repetition of the deletion could then remove.
    fn check_deletion_marks(&self) -> Result<()> {
        let sources = self.select_states(&self.tenant_move.source_shard_indexes);
        if BTreeSet::from_iter(sources.map(|state| state.is_deleted)).len() <= 1 {
            return Ok(());
        }
        Err(Error::failed_precondition(
            "the tenant is deleted on only some of its shards; repeat its deletion or its creation",
        ))
    }

    fn check_item_counts(&self) -> Result<()> {
        let (sources, targets) = (self.list_sources(), self.list_targets());
        let source_count: u64 = (self.select_states(&sources))
            .map(|state| state.item_count)
            .sum();
        let staged_count: u64 = (self.select_states(&targets))
            .map(|state| state.staged_item_count)
            .sum();
        if source_count == staged_count {
            return Ok(());
        }
        Err(Error::failed_precondition(format!(
            "the sources have {source_count} items, but the targets have received {staged_count}"
        )))
    }

    fn merge_positions(&self) -> BTreeMap<u32, u64> {
        let mut positions = BTreeMap::new();
        for state in self.states.values() {
            advance_positions(&mut positions, &state.positions);
        }
        positions
    }

    /// The sources differ only during a write to the whole tenant, whose remaining part applies on
    /// the targets. Until then, an activation has not happened.
    fn build_cutover(&self) -> Cutover {
        let sources = self.select_states(&self.tenant_move.source_shard_indexes);
        let names = self.schema.generations.iter().map(|spec| &spec.name);
        let is_active =
            |name: &&String| (sources.clone()).all(|state| state.active_generations.contains(name));
        let max_item_version = sources.clone().map(|state| state.max_item_version).max();
        Cutover {
            layout: Some(TenantLayout {
                version: self.tenant_move.layout_version,
                shard_indexes: self.tenant_move.target_shard_indexes.clone(),
                ..TenantLayout::default()
            }),
            positions: self.merge_positions(),
            max_item_version: max_item_version.unwrap_or(0),
            active_generations: names.filter(is_active).cloned().collect(),
            is_deleted: sources.clone().all(|state| state.is_deleted),
            erasure: TenantErasures::merge_shards(sources.map(|state| state.erasures.as_ref()))
                .into_last(),
        }
    }
}

/// Lists those of `shard_indexes` that do not hold the same ids in the layout `other_indexes`.
fn list_changed_shards(shard_indexes: &[u32], other_indexes: &[u32]) -> Vec<u32> {
    if shard_indexes.len() != other_indexes.len() {
        return shard_indexes.to_vec();
    }
    std::iter::zip(shard_indexes, other_indexes)
        .filter_map(|(index, other)| (index != other).then_some(*index))
        .collect()
}

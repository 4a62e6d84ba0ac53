//! One shard's replicated state for the moves of one tenant.
//!
//! Invariants:
//! - A shard switches only after every shard of the attempt is frozen, and is released only after
//!   every one has switched. An item therefore never has two shards that accept writes, and no shard
//!   answers from rows that another has changed.
//! - The home shard switches or cancels first, and never does both for one attempt.
//! - A shard that has ended an attempt refuses its delayed steps, and those of earlier attempts.
//! - A target deletes the rows of an aborted attempt only after every source has cancelled it. A
//!   source that has lost its own rows cancels nothing before the tenant is fenced.

mod quarantine_step;
mod recovery_step;
mod stored;

use std::collections::BTreeMap;

use raftvec_api::limits::MAX_RECENT_MOVE_COUNT;
use raftvec_api::move_step::Kind;
use raftvec_api::sharding::MIN_MOVED_LAYOUT_VERSION;
use raftvec_api::{
    CLUSTER_VERSION_5, Cutover, Error, ErrorCode, MoveStep, MoveTenant, Result, TenantLayout,
    TenantMove, TenantMoveState, require_field,
};
use raftvec_mutation::{Mutation, is_enabled};
use serde::Serialize;

pub use self::stored::StoredPlacement;

/// A move fails after this many aborted attempts.
const MAX_ATTEMPT_COUNT: u32 = 5;
/// An attempt that is aborted for this reason does not count as a failure. Earlier releases count it,
/// so it may be sent only from cluster version 4.
pub const COORDINATOR_LOSS_REASON: &str = "the node that coordinated the attempt stopped";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
enum Phase {
    /// The attempt has ended on this shard.
    #[default]
    Idle,
    Staged,
    Frozen,
    Switched,
    /// After `force-rejoin`, release 0.3.0 has begun to merge rows on the shard.
    Recovering,
}

/// One shard's replicated state for the moves of one tenant.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Placement {
    /// The last layout to which this shard has switched.
    pub layout: Option<TenantLayout>,
    /// Positions on other shards, which every response for the tenant adds to its token. A session
    /// that has seen this shard's rows then cannot read older ones from a replica of an earlier shard.
    pub dependencies: BTreeMap<u32, u64>,
    /// An item's new version is its log index plus this, which exceeds all versions on earlier shards.
    pub version_offset: u64,
    /// Only the home shard has it.
    pub tenant_move: Option<TenantMove>,
    /// From cluster version 3: the version of the last `layout` under which this shard has deleted the
    /// tenant, or 0.
    #[serde(skip)]
    pub deletion_layout_version: u64,
    /// The layout version of the latest attempt in which this shard has taken part.
    attempt_version: u64,
    phase: Phase,
}

/// Where a step applies.
pub struct StepContext<'a> {
    /// Index of the shard.
    pub shard_index: u32,
    /// Index of the step's log entry.
    pub log_index: u64,
    /// The cluster version that the shard's log has reached.
    pub format_version: u32,
    /// The tenant's layout, if this is its home shard.
    pub home_layout: Option<&'a TenantLayout>,
}

/// What a step does to the shard's rows.
#[derive(Debug, PartialEq)]
pub enum Effect {
    /// Nothing.
    None,
    /// Creates an empty hidden partition.
    CreateStaging,
    /// Applies the step's rows to the hidden partition.
    Import,
    /// Deletes the hidden partition, if there is one.
    DropStaging,
    /// Replaces the tenant's rows with the hidden partition. Without one, they stay.
    Promote,
    /// Deletes the tenant's rows.
    DropRows,
    /// Deletes the hidden partition, and the rows that the layout assigns to other shards.
    RetainRows,
    /// Deletes the rows that the step's preparation names.
    DropSupersededRows,
    /// Adds the step's rows to the tenant's own.
    MergeRows,
}

/// How a request uses a tenant.
#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    /// It changes nothing.
    Read,
    /// It may change the tenant.
    Write,
}

impl Placement {
    /// Returns whether `access` to all tenants of the shard must wait. A change of the schema would
    /// invalidate the comparison of schemas, and a sum could count switched rows twice.
    pub fn blocks_all_tenants(&self, access: Access) -> bool {
        matches!(self.phase, Phase::Switched | Phase::Recovering)
            || (self.phase == Phase::Frozen && access == Access::Write)
    }

    /// Returns whether an attempt delays the tenant's writes.
    pub fn is_frozen(&self) -> bool {
        matches!(self.phase, Phase::Frozen | Phase::Switched)
    }

    /// Returns whether this shard has frozen for the attempt with `layout_version`, or has ended it.
    pub fn has_ended_copy(&self, layout_version: u64) -> bool {
        self.attempt_version > layout_version
            || (self.attempt_version == layout_version && self.phase != Phase::Staged)
    }

    /// Lists every shard that this state refers to, possibly more than once.
    pub fn list_shard_indexes(&self) -> impl Iterator<Item = u32> {
        let members = self.layout.iter().flat_map(|layout| &layout.shard_indexes);
        let targets = (self.tenant_move.iter()).flat_map(|known| &known.target_shard_indexes);
        members
            .chain(targets)
            .chain(self.dependencies.keys())
            .copied()
    }

    /// Checks a request that was routed with `routed_version`. Returns `None` if neither that
    /// layout nor this shard's comes from a move, and no attempt delays the request.
    pub fn check_route(&self, routed_version: u64, access: Access) -> Option<Result<()>> {
        let version = self.layout.as_ref().map_or(0, |layout| layout.version);
        if routed_version < version {
            let message =
                format!("layout_version is {routed_version}, but the tenant has version {version}");
            return Some(Err(Error {
                layout: self.layout.clone().map(Box::new),
                ..Error::new(ErrorCode::StaleLayout, message)
            }));
        }
        let is_ahead = routed_version > version && routed_version >= MIN_MOVED_LAYOUT_VERSION;
        if is_ahead || self.is_recovering() || (self.is_frozen() && access == Access::Write) {
            return Some(Err(Error::unavailable("the tenant is switching shards")));
        }
        self.layout.is_some().then_some(Ok(()))
    }

    /// Records a move on the home shard, where the tenant has `layout`. Repeating it is harmless.
    pub fn request_move(
        &mut self,
        tenant: &str,
        request: &MoveTenant,
        layout: &TenantLayout,
        log_index: u64,
    ) -> Result<()> {
        if let Some(running) = self.tenant_move.as_ref().filter(|known| known.is_running()) {
            if running.target_shard_indexes == request.shard_indexes {
                return Ok(());
            }
            return Err(Error::failed_precondition(format!(
                "tenant {tenant:?} is still moving to shards {:?}",
                running.target_shard_indexes
            )));
        }
        if let Some(expected) = request.expected_layout_version
            && expected != layout.version
        {
            return Err(Error::failed_precondition(format!(
                "expected_layout_version is {expected}, but tenant {tenant:?} has version {}",
                layout.version
            )));
        }
        if layout.previous.len() >= MAX_RECENT_MOVE_COUNT
            && request.shard_indexes != layout.shard_indexes
        {
            return Err(Error::failed_precondition(format!(
                "tenant {tenant:?} has moved {MAX_RECENT_MOVE_COUNT} times in about 15 minutes, which is the limit"
            )));
        }
        let state = if request.shard_indexes == layout.shard_indexes {
            TenantMoveState::Finished
        } else {
            TenantMoveState::Pending
        };
        self.tenant_move = Some(TenantMove {
            tenant: tenant.to_owned(),
            source_shard_indexes: layout.shard_indexes.clone(),
            target_shard_indexes: request.shard_indexes.clone(),
            reason: request.reason.clone(),
            is_automatic: request.is_automatic,
            state: state.into(),
            log_index,
            ..TenantMove::default()
        });
        Ok(())
    }

    /// Applies `step`, or refuses it and changes nothing. Every step but begin and import may repeat.
    pub fn apply_step(&mut self, step: &MoveStep, context: &StepContext<'_>) -> Result<Effect> {
        let version = step.layout_version;
        let kind = require_field("move step", step.kind.as_ref())?;
        let is_new = self.phase == Phase::Idle
            && (version > self.attempt_version || is_enabled(Mutation::AcceptDelayedMoveStep));
        let phase = (version == self.attempt_version).then_some(self.phase);
        let has_switched = (self.layout.as_ref()).is_some_and(|layout| layout.version == version);
        // Before cluster version 5, no hidden partition outlives the cancellation of its attempt.
        let (cancel_effect, cleanup_effect) = match context.format_version {
            CLUSTER_VERSION_5.. => (Effect::None, Effect::DropStaging),
            _ => (Effect::DropStaging, Effect::None),
        };
        let (phase, effect) = match (kind, phase) {
            (Kind::Begin(_), _) => return self.begin_attempt(context),
            (Kind::Recover(recovery), _) => return self.apply_recovery(version, recovery, context),
            (Kind::Import(import), _) if import.is_recovery => {
                return self.check_recovery_import(version, context);
            }
            (Kind::Finish(_), Some(Phase::Idle)) => {
                self.finish_attempt(version, context);
                (Phase::Idle, cleanup_effect)
            }
            (Kind::Stage(_), _) if is_new => (Phase::Staged, Effect::CreateStaging),
            (Kind::Stage(_), Some(Phase::Staged)) => (Phase::Staged, Effect::None),
            (Kind::Import(_), Some(phase @ (Phase::Staged | Phase::Frozen))) => {
                (phase, Effect::Import)
            }
            // An override may have lost the end of an earlier attempt, whose partition must not be promoted.
            (Kind::Freeze(_), _) if is_new => (Phase::Frozen, cleanup_effect),
            (Kind::Freeze(_), Some(Phase::Staged | Phase::Frozen)) => (Phase::Frozen, Effect::None),
            (Kind::Switch(cutover), Some(Phase::Frozen)) => {
                (Phase::Switched, self.switch_layout(cutover, context)?)
            }
            (Kind::Switch(_), Some(phase)) if has_switched => (phase, Effect::None),
            (Kind::Release(release), Some(_)) if has_switched && !self.is_recovering() => {
                self.add_dependencies(&release.positions, context);
                (Phase::Idle, Effect::None)
            }
            (Kind::Cancel(reason), _)
                if !has_switched && !self.is_recovering() && (is_new || phase.is_some()) =>
            {
                self.update_move(version, context, |tenant_move| {
                    if tenant_move.state() == TenantMoveState::Copying {
                        tenant_move.set_state(TenantMoveState::Aborted);
                        tenant_move.error.clone_from(reason);
                    }
                });
                (Phase::Idle, cancel_effect)
            }
            _ => {
                return Err(Error::failed_precondition(format!(
                    "shard {} refuses a step of attempt {version}: attempt {} is {:?}",
                    context.shard_index, self.attempt_version, self.phase
                )));
            }
        };
        (self.attempt_version, self.phase) = (version, phase);
        Ok(effect)
    }

    /// Forgets the earlier layouts that the home shard retired at or before `log_index`.
    pub fn expire_layouts(&mut self, log_index: u64) {
        if let Some(layout) = &mut self.layout {
            (layout.previous).retain(|previous| previous.retired_index > log_index);
        }
    }

    fn begin_attempt(&mut self, context: &StepContext<'_>) -> Result<Effect> {
        let tenant_move = (self.tenant_move.as_mut())
            .filter(|tenant_move| tenant_move.state() == TenantMoveState::Pending)
            .ok_or_else(|| Error::failed_precondition("the tenant has no pending move"))?;
        tenant_move.set_state(TenantMoveState::Copying);
        // An attempt from before an override can have a greater log index.
        tenant_move.layout_version = (MIN_MOVED_LAYOUT_VERSION + context.log_index)
            .max(self.attempt_version.saturating_add(1));
        tenant_move.log_index = context.log_index;
        Ok(Effect::None)
    }

    fn finish_attempt(&mut self, version: u64, context: &StepContext<'_>) {
        self.update_move(version, context, |tenant_move| {
            tenant_move.cutover = None;
            match tenant_move.state() {
                TenantMoveState::Committed => tenant_move.set_state(TenantMoveState::Finished),
                TenantMoveState::Aborted if tenant_move.error == COORDINATOR_LOSS_REASON => {
                    tenant_move.set_state(TenantMoveState::Pending);
                }
                TenantMoveState::Aborted => {
                    tenant_move.failed_attempt_count += 1;
                    tenant_move.set_state(match tenant_move.failed_attempt_count {
                        MAX_ATTEMPT_COUNT.. => TenantMoveState::Failed,
                        _ => TenantMoveState::Pending,
                    });
                }
                _ => {}
            }
        });
    }

    fn switch_layout(&mut self, cutover: &Cutover, context: &StepContext<'_>) -> Result<Effect> {
        let mut layout = require_field("layout", cutover.layout.clone())?;
        // The home shard completes the layout, and the coordinator passes that to the others.
        if let Some(retired) = context.home_layout {
            layout.previous.clone_from(&retired.previous);
            layout.previous.push(TenantLayout {
                previous: Vec::new(),
                retired_index: context.log_index,
                ..retired.clone()
            });
        }
        self.update_move(layout.version, context, |tenant_move| {
            tenant_move.set_state(TenantMoveState::Committed);
            tenant_move.cutover = Some(Cutover {
                layout: Some(layout.clone()),
                ..cutover.clone()
            });
        });
        let is_member = layout.shard_indexes.contains(&context.shard_index);
        self.layout = Some(layout);
        self.version_offset = cutover.max_item_version.saturating_sub(context.log_index);
        self.add_dependencies(&cutover.positions, context);
        Ok(if is_member {
            Effect::Promote
        } else {
            Effect::DropRows
        })
    }

    fn add_dependencies(&mut self, positions: &BTreeMap<u32, u64>, context: &StepContext<'_>) {
        if !is_enabled(Mutation::OmitMoveDependencies) {
            raftvec_api::advance_positions(&mut self.dependencies, positions);
            self.dependencies.remove(&context.shard_index);
        }
    }

    /// Has no effect except on the home shard.
    fn update_move(
        &mut self,
        version: u64,
        context: &StepContext<'_>,
        update: impl FnOnce(&mut TenantMove),
    ) {
        let tenant_move = self.tenant_move.as_mut();
        if let Some(tenant_move) = tenant_move.filter(|known| known.layout_version == version) {
            let state = tenant_move.state;
            update(tenant_move);
            if tenant_move.state != state {
                tenant_move.log_index = context.log_index;
            }
        }
    }
}

//! The checks on the requests that cluster version 2 introduces.

use super::field_checks::{check_batch, check_distinct, check_name, check_range, require_field};
use crate::limits::{MAX_BATCH_ITEM_COUNT, MAX_SHARD_COUNT};
use crate::write_request::Operation;
use crate::{
    CLUSTER_VERSION_2, Filter, IdSlices, Item, ItemId, MoveStep, MoveTenant, PayloadEdit, Result,
    RowExport, Target, check_cluster_version, move_step, payload_edit,
};

impl Operation {
    /// Refuses the operation if a node of `cluster_version` could not apply it.
    pub fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        if let Self::ConditionalUpsert(upsert) = self {
            upsert.mode().check_cluster_version(cluster_version)?;
        }
        if self.is_recovery_step() {
            check_cluster_version("a recovery step", crate::CLUSTER_VERSION_3, cluster_version)?;
        }
        let require_version_3 =
            |feature| check_cluster_version(feature, crate::CLUSTER_VERSION_3, cluster_version);
        let feature = match self {
            Self::RecordRefusal(_) => return require_version_3("record_refusal"),
            Self::MergeDeletedTenant(_) => return require_version_3("merge_deleted_tenant"),
            _ if self.is_dry_run() => return require_version_3("is_dry_run"),
            Self::DeclareTenant(declaration) if declaration.deleted_layout_version.is_some() => {
                return require_version_3("deleted_layout_version");
            }
            _ if cluster_version >= CLUSTER_VERSION_2 => return Ok(()),
            Self::ChangeGeneration(crate::GenerationChange {
                kind: Some(crate::generation_change::Kind::Add(spec)),
                ..
            }) => return spec.check_cluster_version(cluster_version),
            Self::CreateTenant(_) => "creating a tenant",
            Self::SetTenantPolicy(_) => "a tenant policy",
            Self::MoveTenant(_) | Self::MoveStep(_) => "moving a tenant",
            Self::DeleteTenant(deletion) if deletion.remainder.is_some() => "remainder",
            Self::ChangePayloadIndex(crate::PayloadIndexChange {
                kind: Some(crate::payload_index_change::Kind::Create(spec)),
            }) if spec.field_type() == crate::PayloadFieldType::Datetime => "a datetime index",
            _ => match self
                .find_filter()
                .and_then(Filter::find_version_2_condition)
            {
                Some(condition) => condition,
                None => return Ok(()),
            },
        };
        check_cluster_version(feature, CLUSTER_VERSION_2, cluster_version)
    }

    /// Returns whether a shard only checks the operation.
    pub fn is_dry_run(&self) -> bool {
        match self {
            Self::UpdateVectors(update) => update.is_dry_run,
            Self::EditPayload(edit) => edit.is_dry_run,
            _ => false,
        }
    }

    /// Returns whether the operation is part of the recovery after `force-rejoin`.
    pub fn is_recovery_step(&self) -> bool {
        let Self::MoveStep(step) = self else {
            return false;
        };
        match &step.kind {
            Some(move_step::Kind::Recover(_) | move_step::Kind::RaiseLayoutEpoch(_)) => true,
            Some(move_step::Kind::Import(import)) => import.is_recovery,
            _ => false,
        }
    }

    /// Returns whether the operation applies to all tenants if it names none.
    pub fn changes_schema(&self) -> bool {
        matches!(
            self,
            Self::ChangeGeneration(_) | Self::ChangePayloadIndex(_) | Self::SetTenantPolicy(_)
        )
    }

    /// Returns the operation's filter or condition.
    pub fn find_filter(&self) -> Option<&Filter> {
        match self {
            Self::DeleteByFilter(filter)
            | Self::EditPayload(PayloadEdit {
                selection: Some(payload_edit::Selection::Filter(filter)),
                ..
            }) => Some(filter),
            Self::ConditionalUpsert(upsert) => upsert.condition.as_ref(),
            Self::UpdateVectors(update) => update.condition.as_ref(),
            _ => None,
        }
    }
}

impl crate::UpsertMode {
    /// Refuses the mode if a node of `cluster_version` could not apply it.
    pub fn check_cluster_version(self, cluster_version: u32) -> Result<()> {
        if self != Self::UpdateAtVersion {
            return Ok(());
        }
        check_cluster_version(
            "an upsert at a version",
            crate::CLUSTER_VERSION_3,
            cluster_version,
        )
    }
}

impl IdSlices {
    pub(crate) fn validate(&self) -> Result<()> {
        check_range(
            "slice_count",
            self.slice_count as usize,
            1..=MAX_SHARD_COUNT,
        )?;
        check_range(
            "number of slice indexes",
            self.indexes.len(),
            0..=MAX_SHARD_COUNT,
        )
    }
}

impl MoveTenant {
    pub(super) fn validate(&self) -> Result<()> {
        check_range(
            "number of shard_indexes",
            self.shard_indexes.len(),
            1..=MAX_SHARD_COUNT,
        )?;
        check_distinct("shard index", &self.shard_indexes, |index| index)?;
        check_name("reason", &self.reason, 0)
    }

    /// Checks the targets against the number of shards that the collection has.
    pub fn check_shard_count(&self, shard_count: usize) -> Result<()> {
        (self.shard_indexes.iter()).try_for_each(|&index| {
            check_range(
                "shard index",
                index as usize,
                0..=shard_count.saturating_sub(1),
            )
        })
    }
}

impl MoveStep {
    pub(super) fn validate(&self, target: &Target) -> Result<()> {
        require_field("target.route", target.route.as_ref())?;
        match require_field("move step", self.kind.as_ref())? {
            move_step::Kind::Import(import) => {
                check_batch("deleted_ids", &import.deleted_ids, ItemId::validate)?;
                check_batch("items", &import.items, Item::validate)
            }
            move_step::Kind::RaiseLayoutEpoch(_) => check_shard_target(&Some(target.clone())),
            _ => Ok(()),
        }
    }
}

impl RowExport {
    pub(super) fn validate(&self, target: &Option<Target>) -> Result<()> {
        require_field(
            "target.route",
            target.as_ref().and_then(|target| target.route.as_ref()),
        )?;
        check_range(
            "number of row_keys",
            self.row_keys.len(),
            0..=MAX_BATCH_ITEM_COUNT,
        )
    }
}

/// Requires a routed request without a tenant, which only a key for all tenants may send.
pub(super) fn check_shard_target(target: &Option<Target>) -> Result<()> {
    let target = require_field("target", target.as_ref())?;
    require_field("target.route", target.route.as_ref())?;
    check_range("length of target.tenant", target.tenant.len(), 0..=0)
}

//! The checks on the requests that move tenants, and the classification of operations.

use super::field_checks::{check_batch, check_distinct, check_name, check_range, require_field};
use crate::limits::{MAX_BATCH_ITEM_COUNT, MAX_SHARD_COUNT};
use crate::write_request::Operation;
use crate::{
    CLUSTER_VERSION_4, DeleteTenant, Filter, IdSlices, Item, ItemId, MoveStep, MoveTenant,
    PayloadEdit, Result, RowExport, Target, UpsertMode, check_cluster_version,
    check_min_cluster_version, move_step, payload_edit,
};

impl Operation {
    /// Refuses the operation if a node of `cluster_version` could not apply it.
    pub fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        check_min_cluster_version(cluster_version)?;
        if cluster_version < CLUSTER_VERSION_4 && self.iter_sparse_vectors().next().is_some() {
            return check_cluster_version("a sparse vector", CLUSTER_VERSION_4, cluster_version);
        }
        if let Some(filter) = self.find_filter() {
            filter.check_cluster_version(cluster_version)?;
        }
        if let Some(field) = self.find_version_5_routing_field() {
            // A router can learn of the version before the shard's leader does, and then retries.
            check_cluster_version(field, crate::CLUSTER_VERSION_5, cluster_version)
                .map_err(|error| crate::Error::unavailable(error.message))?;
        }
        match self {
            Self::DeleteTenant(DeleteTenant {
                remainder: Some(filter),
                ..
            }) => filter.check_cluster_version(cluster_version),
            _ if self.is_replacement() => check_cluster_version(
                "a delete and an upsert in one write",
                CLUSTER_VERSION_4,
                cluster_version,
            ),
            Self::MoveStep(step) => step.check_cluster_version(cluster_version),
            Self::ConditionalUpsert(upsert)
                if matches!(
                    upsert.mode(),
                    UpsertMode::MarkAbsent | UpsertMode::InsertMarked
                ) =>
            {
                check_cluster_version(
                    upsert.mode().as_str_name(),
                    CLUSTER_VERSION_4,
                    cluster_version,
                )
            }
            Self::ConditionalUpsert(upsert) if upsert.mode() == UpsertMode::ExtendMarker => {
                check_cluster_version(
                    upsert.mode().as_str_name(),
                    crate::CLUSTER_VERSION_5,
                    cluster_version,
                )
            }
            Self::Backfill(backfill)
                if (backfill.vectors.iter()).any(|entry| !entry.embedded_fields.is_empty()) =>
            {
                check_cluster_version("embedded_fields", CLUSTER_VERSION_4, cluster_version)
            }
            _ => self.check_model_version(cluster_version),
        }
    }

    /// Names a part of the operation that only a router sets, and only from cluster version 5.
    pub(super) fn find_version_5_routing_field(&self) -> Option<&'static str> {
        match self {
            Self::ConditionalUpsert(upsert) => upsert.ticket.and(Some("ticket")),
            Self::CreateTenant(creation) => creation.incarnation.and(Some("incarnation")),
            Self::DeleteTenant(deletion) => deletion.max_incarnation.and(Some("max_incarnation")),
            Self::RecordRefusal(record) => (*record != Default::default()).then_some("refusal"),
            Self::FenceSequences(_) => Some("fence_sequences"),
            Self::FenceAliases(_) => Some("fence_aliases"),
            Self::FetchResult(_) => Some("fetch_result"),
            _ => None,
        }
    }

    /// Returns whether the operation deletes by filter and upserts.
    pub fn is_replacement(&self) -> bool {
        matches!(self, Self::ConditionalUpsert(upsert) if upsert.delete_filter.is_some())
    }

    /// Returns whether the operation only restricts later requests, and so waits for no bulk write.
    pub fn is_fence(&self) -> bool {
        matches!(self, Self::FenceSequences(_) | Self::FenceAliases(_))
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
        use move_step::Kind::{Quarantine, RaiseLayoutEpoch, RecoverSchema};
        matches!(self, Self::MoveStep(step) if matches!(step.kind, Some(Quarantine(_) | RaiseLayoutEpoch(_) | RecoverSchema(_))))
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
            Self::ConditionalUpsert(upsert) => {
                upsert.condition.as_ref().or(upsert.delete_filter.as_ref())
            }
            Self::UpdateVectors(update) => update.condition.as_ref(),
            _ => None,
        }
    }
}

impl crate::read_request::Operation {
    /// Returns the operation's filter.
    pub fn find_filter(&self) -> Option<&Filter> {
        match self {
            Self::Query(query) => query.filter.as_ref(),
            Self::Scroll(scroll) => scroll.filter.as_ref(),
            Self::OrderedScroll(scroll) => scroll.filter.as_ref(),
            Self::Facet(facet) => facet.filter.as_ref(),
            Self::Count(count) => count.filter.as_ref(),
            _ => None,
        }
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

fn create_merge_refusal() -> crate::Error {
    crate::Error::failed_precondition(
        "the recovery of release 0.3.0 after force-rejoin can lose rows; upgrade all nodes to 0.4.0",
    )
}

impl crate::PlacementQuery {
    pub(super) fn validate(&self, target: &Option<Target>) -> Result<()> {
        if self.max_cluster_version < crate::CLUSTER_VERSION_4 {
            return Err(create_merge_refusal());
        }
        check_shard_target(target)
    }
}

impl MoveStep {
    fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        match &self.kind {
            Some(move_step::Kind::Quarantine(_) | move_step::Kind::RecoverSchema(_)) => {
                crate::check_cluster_version(
                    "the recovery after force-rejoin",
                    crate::CLUSTER_VERSION_4,
                    cluster_version,
                )
            }
            Some(move_step::Kind::Recover(_)) => Err(create_merge_refusal()),
            Some(move_step::Kind::Import(import)) if import.is_recovery => {
                Err(create_merge_refusal())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn validate(&self, target: &Target) -> Result<()> {
        require_field("target.route", target.route.as_ref())?;
        match require_field("move step", self.kind.as_ref())? {
            move_step::Kind::Import(import) => {
                check_batch("deleted_ids", &import.deleted_ids, ItemId::validate)?;
                check_batch("items", &import.items, Item::validate)
            }
            move_step::Kind::RaiseLayoutEpoch(_)
            | move_step::Kind::Quarantine(_)
            | move_step::Kind::RecoverSchema(_) => check_shard_target(&Some(target.clone())),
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
fn check_shard_target(target: &Option<Target>) -> Result<()> {
    let target = require_field("target", target.as_ref())?;
    require_field("target.route", target.route.as_ref())?;
    check_range("length of target.tenant", target.tenant.len(), 0..=0)
}

//! Refuses the tenants that are fenced after `force-rejoin`, and describes the state to compare.

use std::collections::BTreeSet;
use std::sync::Arc;

use raftvec_api::generation_change::Kind;
use raftvec_api::sharding::get_tenant;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    ALLOCATED_ID_PREFIX, Error, IdHashes, PartitionRows, PartitionState, PlacementQuery,
    PlacementState, Result, ShardPlacements, ShardQuarantines, TenantLayout, TenantRecord,
    WriteRequest,
};

use crate::placement::Scope;
use crate::tenant::{Declaration, get_staging_name};
use crate::view::View;

impl View {
    pub fn is_fenced(&self, tenant_name: &str) -> bool {
        self.quarantines.fences.contains_key(tenant_name)
    }

    /// Fails with `UNAVAILABLE` during the comparison, and with `FAILED_PRECONDITION` after it.
    pub fn check_fence(&self, tenant_name: &str) -> Result<()> {
        let Some(fence) = self.quarantines.fences.get(tenant_name) else {
            return Ok(());
        };
        let collection = &self.config.spec.name;
        let subject = match tenant_name {
            "" => format!("collection {collection:?}"),
            _ => format!("tenant {tenant_name:?}"),
        };
        Err(match fence.reason.as_str() {
            "" => Error::unavailable(format!(
                "the shards of {subject} are being compared after force-rejoin"
            )),
            reason => Error::failed_precondition(format!(
                "{subject} is quarantined after force-rejoin: {reason}; an operator must keep one \
                 of the copies that `raftvec quarantine list {collection}` shows"
            )),
        })
    }

    /// Fails if the write has to wait for a release. Such a refusal is not recorded.
    pub fn check_quarantine(&self, request: &WriteRequest) -> Result<()> {
        let (tenant_name, quarantines) = (get_tenant(&request.target), &self.quarantines);
        let Some(operation) =
            (request.operation.as_ref()).filter(|known| !known.is_recovery_step())
        else {
            return Ok(());
        };
        // A drop deletes vectors of every copy, and no backfill reaches a fenced one.
        if let Operation::ChangeGeneration(change) = operation
            && let Some(Kind::Drop(name) | Kind::ForceDrop(name)) = &change.kind
            && let Some(fenced_name) = quarantines.fences.keys().next()
        {
            let context = format!("generation {name:?} cannot be dropped");
            return (self.check_fence(fenced_name)).map_err(|error| error.add_context(&context));
        }
        if Scope::from_write(operation).covers_all_tenants(tenant_name) {
            return Ok(());
        }
        self.check_fence(tenant_name)?;
        let has_caller_id = (request.write_id.iter()).any(|id| {
            !id.get_unscoped_client_id()
                .starts_with(&ALLOCATED_ID_PREFIX)
        });
        if has_caller_id && quarantines.keyed_write_refusals.contains_key(tenant_name) {
            return Err(Error::failed_precondition(format!(
                "force-rejoin has lost results of writes to tenant {tenant_name:?}, so a retry could \
                 apply twice; writes with an Idempotency-Key or write_id are refused until about \
                 16 minutes after the override"
            )));
        }
        Ok(())
    }

    /// Records that no retry can repeat a write at or before `log_index`.
    pub fn expire_keyed_write_refusals(&mut self, log_index: u64) {
        let quarantines = Arc::make_mut(&mut self.quarantines);
        (quarantines.keyed_write_refusals).retain(|_, index| *index > log_index);
        let fences = quarantines.fences.values_mut();
        for fence in fences.filter(|fence| fence.start_index <= log_index) {
            fence.start_index = 0;
        }
    }

    pub fn describe_placements(&self, query: &PlacementQuery) -> ShardPlacements {
        let mut quarantines = ShardQuarantines::clone(&self.quarantines);
        let mut placements = ShardPlacements {
            schema: self.has_schema().then(|| self.get_schema()),
            ..ShardPlacements::default()
        };
        let names = BTreeSet::from_iter(query.inspected_tenants.iter().map(String::as_str));
        if names.is_empty() {
            let names = self.placements.keys();
            placements.tenants = names.map(|name| self.describe_placement(name)).collect();
            placements.records = self.list_tenant_records();
        } else {
            (quarantines.fences).retain(|name, _| names.contains(name.as_str()));
            let is_known = |name: &&str| {
                self.placements.contains_key(*name) || self.tenants.get(name).is_some()
            };
            let inspect_tenant = |name: &str| PlacementState {
                visible_rows: self.describe_rows(name),
                staged_rows: self.describe_rows(&get_staging_name(name)),
                ..self.describe_placement(name)
            };
            placements.tenants = names
                .into_iter()
                .filter(is_known)
                .map(inspect_tenant)
                .collect();
        }
        placements.quarantines = Some(quarantines);
        placements
    }

    fn describe_placement(&self, name: &str) -> PlacementState {
        let placement = self.copy_placement(name);
        PlacementState {
            tenant: name.to_owned(),
            attempt_version: placement.get_attempt_version(),
            is_frozen: placement.is_frozen(),
            is_merging: placement.is_recovering(),
            layout: placement.layout,
            partition: Some(self.describe_partition_without_schema(name)),
            has_record: self.tenants.get(name).is_some(),
            declared_layout: self.find_declared_layout(name),
            visible_rows: None,
            staged_rows: None,
        }
    }

    fn describe_rows(&self, record_name: &str) -> Option<PartitionRows> {
        let partition_id = self.tenants.get(record_name)?.id;
        let mut max_item_version = 0;
        let ids = self.items.scan_tenant(partition_id).map(|item| {
            max_item_version = max_item_version.max(self.items.get_record(item).version);
            self.items.get_key(item).id.to_message()
        });
        let id_hashes = Some(IdHashes::from_ids(ids)?);
        Some(PartitionRows {
            partition_id,
            id_hashes,
            max_item_version,
        })
    }

    fn describe_partition_without_schema(&self, name: &str) -> PartitionState {
        PartitionState {
            schema: None,
            ..self.describe_partition(name)
        }
    }

    fn find_declared_layout(&self, name: &str) -> Option<TenantLayout> {
        (self.tenants.get(name)?.declaration.as_ref()).map(Declaration::to_layout)
    }

    fn list_tenant_records(&self) -> Vec<TenantRecord> {
        let tenants = self.tenants.iter().filter(|&(name, tenant)| {
            (self.placements.get(name)).is_none_or(|known| known.layout.is_none())
                && (name.is_empty() || tenant.declaration.is_some() || !self.is_home_shard(name))
        });
        Vec::from_iter(tenants.map(|(name, _)| TenantRecord {
            tenant: name.to_owned(),
            partition: Some(self.describe_partition_without_schema(name)),
            declared_layout: self.find_declared_layout(name),
        }))
    }
}

//! Records when a tenant last had no items on this shard, for a restore's check for deleted tenants.

use std::collections::BTreeMap;
use std::sync::Arc;

use raftvec_api::write_request::Operation;
use raftvec_api::{CLUSTER_VERSION_5, Cutover, Target, TenantErasures};

use crate::tenant::Tenant;
use crate::view::View;

/// One shard's part of [`TenantErasures`]. It has the default before cluster version 5.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Erasures {
    /// This shard's entry of [`TenantErasures::current`], or 0.
    pub position: u64,
    /// [`TenantErasures::earlier`], unless that is empty.
    pub earlier: Option<Arc<BTreeMap<u32, u64>>>,
}

impl Erasures {
    pub fn new(position: u64, earlier: BTreeMap<u32, u64>) -> Self {
        let earlier = (!earlier.is_empty()).then(|| Arc::new(earlier));
        Self { position, earlier }
    }

    pub fn copy_earlier(&self) -> BTreeMap<u32, u64> {
        self.earlier.as_deref().cloned().unwrap_or_default()
    }

    pub fn to_message(&self, shard_index: u32) -> Option<TenantErasures> {
        let entry = (self.position != 0).then_some((shard_index, self.position));
        let message = TenantErasures {
            current: entry.into_iter().collect(),
            earlier: self.copy_earlier(),
        };
        message.omit_if_empty()
    }
}

impl View {
    /// Records that `tenant` has none of its earlier items on this shard.
    pub(crate) fn record_erasure(&self, tenant: &mut Tenant) {
        if self.format_version >= CLUSTER_VERSION_5 && self.config.spec.multi_tenant {
            let position = (self.applied_index).saturating_add(self.get_version_offset());
            tenant.extension.erasures.position = position;
        }
    }

    /// Follows a successful `operation`. It covers a shard of a split tenant that had no items, and a
    /// deletion whose steps have yet to apply.
    pub(crate) fn record_requested_erasure(&mut self, target: &Target, operation: &Operation) {
        let is_whole = match operation {
            Operation::DeleteTenant(deletion) => deletion.remainder.is_none(),
            Operation::DeleteByFilter(_) => false,
            _ => return,
        };
        // A record would make an undeclared tenant exist.
        let exists = target.get_layout_version() != 0 || self.tenants.get(&target.tenant).is_some();
        let mut tenant = self.get_tenant(&target.tenant).into_owned();
        let previous_position = tenant.extension.erasures.position;
        if exists && (tenant.item_count == 0 || is_whole && tenant.extension.bulk_write.is_some()) {
            self.record_erasure(&mut tenant);
        }
        if tenant.extension.erasures.position != previous_position {
            self.tenants.insert(&target.tenant, tenant);
        }
    }

    /// Gives `tenant`, which has its rows of the new layout, the erasure of the earlier ones.
    pub(crate) fn inherit_erasure(&self, tenant: &mut Tenant, cutover: &Cutover) {
        if !cutover.erasure.is_empty() {
            tenant.extension.erasures.earlier = Some(Arc::new(cutover.erasure.clone()));
        }
        if tenant.item_count == 0 {
            self.record_erasure(tenant);
        }
    }

    /// A shard without items of `tenant` reports the current position.
    pub(crate) fn describe_erasures(&self, tenant: &Tenant) -> Option<TenantErasures> {
        let mut tenant = tenant.clone();
        if tenant.item_count == 0 {
            self.record_erasure(&mut tenant);
        }
        (tenant.extension.erasures).to_message(self.config.shard_index)
    }
}

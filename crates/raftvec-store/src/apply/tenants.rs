//! Creates and declares tenants, and sets whether they must be created.

use raftvec_api::{CLUSTER_VERSION_3, DeclareTenant, Error, Result, TenantLayout, TenantPolicy};

use crate::tenant::{Declaration, Tenant};
use crate::view::View;

impl View {
    pub(crate) fn create_tenant(&mut self, name: &str) {
        let mut tenant = self.get_tenant(name).into_owned();
        tenant.extension.is_deleted = false;
        self.tenants.insert(name, tenant);
    }

    /// Without explicit tenants, an upsert would have to clear the mark on all the tenant's shards.
    ///
    /// Items that the remainder of a deletion has left were written after the tenant was created again.
    pub(super) fn mark_tenant_deleted(&mut self, name: &str) {
        let has_later_items =
            self.format_version >= CLUSTER_VERSION_3 && self.get_tenant(name).item_count > 0;
        if self.has_explicit_tenants && !has_later_items {
            let mut tenant = self.get_tenant(name).into_owned();
            tenant.extension.is_deleted = true;
            self.tenants.insert(name, tenant);
        }
    }

    pub(crate) fn set_tenant_policy(&mut self, policy: &TenantPolicy) -> Result<()> {
        if !self.config.spec.multi_tenant {
            return Err(Error::invalid_argument(format!(
                "collection {:?} has no tenants",
                self.config.spec.name
            )));
        }
        if self.has_explicit_tenants && !policy.is_explicit {
            self.tenants
                .update_all(|tenant| tenant.extension.is_deleted = false);
        }
        self.has_explicit_tenants = policy.is_explicit;
        Ok(())
    }

    pub(super) fn check_home_shard(&self, name: &str) -> Result<()> {
        if self.is_home_shard(name) {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "shard {} is not the home shard of tenant {name:?}",
            self.config.shard_index
        )))
    }

    pub(super) fn declare_tenant(
        &mut self,
        name: &str,
        request: &DeclareTenant,
    ) -> Result<TenantLayout> {
        self.check_home_shard(name)?;
        if name.is_empty() {
            return Err(Error::invalid_argument("a declaration requires a tenant"));
        }
        if self.tenants.get(name).is_some() || self.placements.contains_key(name) {
            check_repetition(name, &self.get_tenant(name), request)?;
            return Ok(self.get_layout(name));
        }
        let (shard_indexes, shard_count) =
            (&request.shard_indexes, self.config.spec.shard_count.max(1));
        if shard_indexes.is_empty() || shard_indexes.iter().any(|&index| index >= shard_count) {
            return Err(Error::invalid_argument(format!(
                "shard_indexes is {shard_indexes:?}; expected one or more indexes below {shard_count}"
            )));
        }
        let declaration = Declaration {
            version: self.applied_index,
            shard_indexes: shard_indexes.clone(),
            expected_item_count: request.expected_item_count,
        };
        let mut tenant = self.get_tenant(name).into_owned();
        let layout = tenant.declaration.insert(declaration).to_layout();
        self.tenants.insert(name, tenant);
        Ok(layout)
    }
}

/// A router chooses the shards anew for each attempt, so only the size identifies a repetition.
fn check_repetition(name: &str, tenant: &Tenant, request: &DeclareTenant) -> Result<()> {
    match &tenant.declaration {
        Some(existing) if existing.expected_item_count == request.expected_item_count => Ok(()),
        Some(existing) => Err(Error::already_exists(format!(
            "tenant {name:?} is already declared with expected_item_count={}",
            existing.expected_item_count
        ))),
        None => Err(Error::failed_precondition(format!(
            "tenant {name:?} has been written; a declaration must precede the first write"
        ))),
    }
}

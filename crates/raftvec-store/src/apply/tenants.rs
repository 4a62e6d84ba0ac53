//! Creates and declares tenants, and sets whether they must be created.

use bytes::Bytes;
use raftvec_api::sharding::{get_initial_layout, get_tenant};
use raftvec_api::write_request::Operation;
use raftvec_api::{
    CLUSTER_VERSION_3, CLUSTER_VERSION_4, DeclareTenant, DeleteTenant, Error, MergeDeletedTenant,
    MoveTenant, Result, TenantLayout, TenantMove, TenantMoveState, TenantPolicy, WriteRequest,
};

use crate::tenant::{Declaration, Tenant};
use crate::view::View;

impl View {
    /// Gives the tenant a record without a deletion mark, and changes nothing else.
    pub(crate) fn create_tenant(&mut self, name: &str) {
        let mut tenant = self.get_tenant(name).into_owned();
        tenant.extension.is_deleted = false;
        self.tenants.insert(name, tenant);
    }

    /// See [`raftvec_api::CreateTenant::incarnation`].
    pub(super) fn create_incarnation(&mut self, name: &str, incarnation: Option<u32>) {
        let mut tenant = self.get_tenant(name).into_owned();
        if incarnation.is_none_or(|incarnation| incarnation > tenant.extension.incarnation) {
            if tenant.extension.is_deleted && self.format_version >= raftvec_api::CLUSTER_VERSION_5
            {
                tenant.extension.recreation_index = self.applied_index;
                for (coverage, generation) in tenant.coverages.iter_mut().zip(&self.generations) {
                    coverage.is_active = generation.metadata.is_active_by_default;
                }
            }
            clear_deletion_mark(&mut tenant, self.format_version);
            tenant.extension.incarnation = incarnation.unwrap_or(tenant.extension.incarnation);
        }
        self.tenants.insert(name, tenant);
    }

    /// Refuses the retry of an upsert whose recorded `result` precedes the tenant's recreation. A caller
    /// that refills the tenant under its earlier ids would otherwise lose those writes without an error.
    pub(super) fn check_result_is_current(
        &self,
        request: &WriteRequest,
        result: &Bytes,
    ) -> Result<()> {
        let name = get_tenant(&request.target);
        let recreation_index = self.get_tenant(name).extension.recreation_index;
        if recreation_index > 0
            && let Some(Operation::Upsert(_) | Operation::ConditionalUpsert(_)) = request.operation
            && request
                .write_id
                .as_ref()
                .is_some_and(|id| !id.is_allocated())
            && let Some(response) = super::decode_response(result)
            && let Some(&index) = response
                .token
                .unwrap_or_default()
                .positions
                .get(&self.config.shard_index)
            && index < recreation_index
        {
            return Err(Error::failed_precondition(format!(
                "the idempotency key or write_id was used before tenant {name:?} was deleted and \
                 created again; use a new one"
            )));
        }
        Ok(())
    }

    /// Returns `None` before cluster version 5.
    pub(super) fn find_incarnation(&self, name: &str) -> Option<u32> {
        (self.format_version >= raftvec_api::CLUSTER_VERSION_5)
            .then(|| self.get_tenant(name).extension.incarnation)
    }

    /// Returns whether `operation` finishes the deletion of an earlier incarnation of the tenant.
    pub(super) fn is_deletion_outdated(&self, name: &str, operation: &Operation) -> bool {
        matches!(operation, Operation::DeleteTenant(DeleteTenant { max_incarnation: Some(limit), .. })
            if *limit < self.get_tenant(name).extension.incarnation)
    }

    /// Returns whether `deletion` marks its tenant, even without explicit tenants.
    pub(super) fn prevents_revival(&self, deletion: &DeleteTenant) -> bool {
        deletion.prevents_revival && self.format_version >= CLUSTER_VERSION_4
    }

    /// Returns whether a tenant can be marked as deleted.
    pub(super) fn supports_deletion_marks(&self) -> bool {
        self.has_explicit_tenants || self.format_version >= CLUSTER_VERSION_4
    }

    /// Only a creation clears the mark, since an upsert need not reach all the tenant's shards.
    ///
    /// Items that the remainder of a deletion has left were written after the tenant was created again.
    pub(crate) fn mark_tenant_deleted(&mut self, name: &str, prevents_revival: bool) {
        let has_later_items =
            self.format_version >= CLUSTER_VERSION_3 && self.get_tenant(name).item_count > 0;
        if (self.has_explicit_tenants || prevents_revival) && !has_later_items {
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
            let format_version = self.format_version;
            (self.tenants).update_all(|tenant| clear_deletion_mark(tenant, format_version));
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
            if !self.resize_deleted_tenant(name, request)? {
                check_repetition(name, &self.get_tenant(name), request)?;
            }
            return Ok(self.get_layout(name));
        }
        self.check_declared_shards(&request.shard_indexes)?;
        let declaration = Declaration {
            version: self.applied_index,
            shard_indexes: request.shard_indexes.clone(),
            expected_item_count: request.expected_item_count,
        };
        let mut tenant = self.get_tenant(name).into_owned();
        let layout = tenant.declaration.insert(declaration).to_layout();
        self.tenants.insert(name, tenant);
        Ok(layout)
    }

    /// Starts to move a deleted tenant to the declared shards. Returns whether that, or an earlier
    /// such move, satisfies `request`.
    ///
    /// Only a move gives tokens the dependencies that keep a session from reading the deleted items
    /// on a lagging replica of the previous layout.
    fn resize_deleted_tenant(&mut self, name: &str, request: &DeclareTenant) -> Result<bool> {
        if self.format_version < CLUSTER_VERSION_3 {
            return Ok(false);
        }
        if self.find_resize(name, request).is_some() {
            return Ok(true);
        }
        if !self.is_tenant_deleted(name, request.deleted_layout_version) {
            return Ok(false);
        }
        self.check_declared_shards(&request.shard_indexes)?;
        self.check_no_running_move(name)?;
        let mut shard_indexes = self.get_layout(name).shard_indexes;
        if shard_indexes.len() != request.shard_indexes.len() {
            shard_indexes.clone_from(&request.shard_indexes);
        } else if check_repetition(name, &self.get_tenant(name), request).is_ok() {
            return Ok(true);
        }
        let resize = MoveTenant {
            shard_indexes,
            reason: format_resize_reason(request),
            ..MoveTenant::default()
        };
        self.request_move(name, &resize)?;
        let mut tenant = self.get_tenant(name).into_owned();
        // A later move replaces the record of this one, so only a declaration identifies a repetition.
        if tenant.declaration.is_none() && self.format_version >= CLUSTER_VERSION_4 {
            let layout = get_initial_layout(&self.config.spec, name);
            tenant.declaration = Some(Declaration {
                version: layout.version,
                shard_indexes: layout.shard_indexes,
                expected_item_count: 0,
            });
        }
        if let Some(declaration) = &mut tenant.declaration {
            declaration.expected_item_count = request.expected_item_count;
            self.tenants.insert(name, tenant);
        }
        Ok(true)
    }

    /// Returns the tenant's last move if a declaration like `request` started it, unless it failed.
    pub(super) fn find_resize(&self, name: &str, request: &DeclareTenant) -> Option<&TenantMove> {
        self.find_last_move(name).filter(|known| {
            self.format_version >= CLUSTER_VERSION_3
                && known.reason == format_resize_reason(request)
                && known.state() != TenantMoveState::Failed
        })
    }

    pub(super) fn merge_deleted_tenant(
        &mut self,
        name: &str,
        request: &MergeDeletedTenant,
    ) -> Result<()> {
        self.check_home_shard(name)?;
        let running_move = self.find_last_move(name).filter(|known| known.is_running());
        let shard_count = match running_move {
            Some(running) => running.target_shard_indexes.len(),
            None => self.get_layout(name).shard_indexes.len(),
        };
        if shard_count == 1 || !self.is_tenant_deleted(name, request.deleted_layout_version) {
            return Ok(());
        }
        self.check_no_running_move(name)?;
        let request = MoveTenant {
            shard_indexes: vec![self.config.shard_index],
            reason: "created with one shard".into(),
            ..MoveTenant::default()
        };
        self.request_move(name, &request).map(drop)
    }

    /// A home shard outside the layout relies on the router's `deleted_layout_version`. That is the
    /// previous layout's if the request has waited for a move.
    fn is_tenant_deleted(&self, name: &str, deleted_layout_version: Option<u64>) -> bool {
        let layout = self.get_layout(name);
        if layout.shard_indexes.contains(&self.config.shard_index) {
            return self.get_tenant(name).extension.is_deleted;
        }
        let mut recent_layouts = layout.previous.last().into_iter().chain([&layout]);
        self.supports_deletion_marks()
            && recent_layouts.any(|recent| Some(recent.version) == deleted_layout_version)
    }

    fn find_last_move(&self, name: &str) -> Option<&TenantMove> {
        self.placements.get(name)?.tenant_move.as_ref()
    }

    /// Fails with `UNAVAILABLE`, which the router retries, until the tenant's size is final.
    fn check_no_running_move(&self, name: &str) -> Result<()> {
        match self.find_last_move(name).filter(|known| known.is_running()) {
            Some(running) => Err(Error::unavailable(format!(
                "deleted tenant {name:?} is still moving to shards {:?}",
                running.target_shard_indexes
            ))),
            None => Ok(()),
        }
    }

    fn check_declared_shards(&self, shard_indexes: &[u32]) -> Result<()> {
        let shard_count = self.config.spec.shard_count.max(1);
        if shard_indexes.is_empty() || shard_indexes.iter().any(|&index| index >= shard_count) {
            return Err(Error::invalid_argument(format!(
                "shard_indexes is {shard_indexes:?}; expected one or more indexes below {shard_count}"
            )));
        }
        Ok(())
    }
}

fn clear_deletion_mark(tenant: &mut Tenant, format_version: u32) {
    let extension = &mut tenant.extension;
    if std::mem::take(&mut extension.is_deleted) && format_version >= raftvec_api::CLUSTER_VERSION_5
    {
        extension.incarnation = extension.incarnation.saturating_add(1);
    }
}

fn format_resize_reason(request: &DeclareTenant) -> String {
    let item_count = request.expected_item_count;
    format!("declared with expected_item_count={item_count}")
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

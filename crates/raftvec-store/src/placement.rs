//! Checks that a request was routed to the right shard, whose answer depends on the tenant's moves.

use std::sync::Arc;

use imbl::OrdMap;
use raftvec_api::sharding::{get_home_shard, get_initial_layout};
use raftvec_api::{
    DeleteTenant, Error, ErrorCode, Filter, Result, SessionToken, Target, TenantLayout,
    WriteResponse, advance_positions, read_request, require_field, write_request,
};
use raftvec_resharding::{Access, Placement};

use crate::tenant::Declaration;
use crate::view::View;

/// By tenant name. A placement is never removed.
pub(crate) type Placements = OrdMap<Arc<str>, Arc<Placement>>;

/// Returns a lower bound of the collection's shard count. An added shard gets items only after a
/// home shard has recorded a move to it.
pub(crate) fn get_min_shard_count(placements: &Placements) -> usize {
    let indexes = (placements.values()).flat_map(|placement| placement.list_shard_indexes());
    indexes.max().unwrap_or(0) as usize + 1
}

fn create_outdated_alias_error() -> Error {
    Error {
        is_alias_outdated: true,
        ..Error::new(ErrorCode::StaleTopology, "the collection has lost an alias")
    }
}

/// What an operation applies to, which decides how its target is checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    /// The items of one tenant.
    Items,
    /// The generations and payload indexes of one tenant, or of all if the target names none.
    Generations,
    /// The layout of one tenant, or its rows on this shard under any layout.
    Layout,
    /// One tenant, which need not exist.
    Creation,
    /// The state of all tenants' moves on this shard.
    Placements,
}

impl Scope {
    pub fn from_read(operation: &read_request::Operation) -> Self {
        match operation {
            read_request::Operation::Describe(_) => Self::Generations,
            read_request::Operation::ExportRows(_) => Self::Layout,
            read_request::Operation::ListPlacements(_) => Self::Placements,
            _ => Self::Items,
        }
    }

    pub fn from_write(operation: &write_request::Operation) -> Self {
        use write_request::Operation;
        match operation {
            Operation::DeclareTenant(_)
            | Operation::MergeDeletedTenant(_)
            | Operation::MoveTenant(_)
            | Operation::MoveStep(_) => Self::Layout,
            Operation::CreateTenant(_) => Self::Creation,
            Operation::RecordRefusal(record) if record.covers_all_tenants => Self::Generations,
            _ if operation.changes_schema() => Self::Generations,
            _ => Self::Items,
        }
    }

    pub fn covers_all_tenants(self, tenant_name: &str) -> bool {
        self == Self::Generations && tenant_name.is_empty()
    }
}

impl View {
    pub fn is_home_shard(&self, tenant_name: &str) -> bool {
        get_home_shard(tenant_name, self.config.spec.shard_count.max(1)) == self.config.shard_index
    }

    /// Returns the tenant's layout. Only that of its home shard is always current.
    pub fn get_layout(&self, tenant_name: &str) -> TenantLayout {
        let placement = self.placements.get(tenant_name);
        let moved_layout = placement.and_then(|placement| placement.layout.clone());
        moved_layout
            .or_else(|| Some(self.find_declaration(tenant_name)?.to_layout()))
            .unwrap_or_else(|| get_initial_layout(&self.config.spec, tenant_name))
    }

    /// An added shard ignores changes to the schema until it has adopted one with its first tenant.
    pub fn has_schema(&self) -> bool {
        self.config.shard_index < self.config.spec.shard_count.max(1)
            || (self.placements.values()).any(|placement| placement.layout.is_some())
    }

    /// Checks that a request was routed correctly, and returns the name of its tenant.
    pub fn check_target<'a>(&self, target: Option<&'a Target>, scope: Scope) -> Result<&'a str> {
        self.check_availability()?;
        self.check_alias(target)?;
        let target = require_field("target", target)?;
        let (collection, tenant) = (&self.config.spec.name, &target.tenant);
        if scope == Scope::Placements {
            return Ok(tenant);
        }
        if !self.config.spec.multi_tenant && !tenant.is_empty() {
            return Err(Error::invalid_argument(format!(
                "tenant {tenant:?} is set, but collection {collection:?} has no tenants"
            )));
        }
        if self.config.spec.multi_tenant && tenant.is_empty() && scope != Scope::Generations {
            return Err(Error::invalid_argument(format!(
                "tenant is missing, but collection {collection:?} has tenants"
            )));
        }
        self.check_route(target, scope, Access::Read)?;
        if matches!(scope, Scope::Items | Scope::Generations)
            && (self.has_explicit_tenants || self.is_revival_prevented(tenant))
        {
            self.check_tenant_exists(Some(target))?;
        }
        Ok(tenant)
    }

    /// Refuses a request whose alias may belong to another collection by now.
    pub fn check_alias(&self, target: Option<&Target>) -> Result<()> {
        match target.and_then(Target::find_alias_route) {
            Some(alias)
                if !alias.is_confirmed && alias.topology_version < self.min_alias_version =>
            {
                Err(create_outdated_alias_error())
            }
            _ => Ok(()),
        }
    }

    /// Returns the answer to a `FetchResult` whose write has no record on this shard.
    pub fn create_missing_result_error(&self, target: Option<&Target>) -> Error {
        let error = match target.map(|target| self.check_route(target, Scope::Items, Access::Read))
        {
            // The result may be on the shards of a later layout.
            Some(Err(error))
                if matches!(
                    error.code(),
                    ErrorCode::StaleLayout | ErrorCode::Unavailable
                ) =>
            {
                return error;
            }
            _ => create_outdated_alias_error(),
        };
        Error {
            is_recorded: true,
            ..error
        }
    }

    /// Fails with `UNAVAILABLE` while a move delays the request.
    pub fn check_route(&self, target: &Target, scope: Scope, access: Access) -> Result<()> {
        if scope == Scope::Layout {
            return Ok(());
        }
        if scope.covers_all_tenants(&target.tenant) {
            return self.check_broadcast(target, access);
        }
        self.check_fence(&target.tenant)?;
        self.check_layout_epoch(target)?;
        let routed_version = target.get_layout_version();
        let verdict = match self.placements.get(target.tenant.as_str()) {
            Some(placement) => placement.check_route(routed_version, access),
            None => Placement::default().check_route(routed_version, access),
        };
        verdict.unwrap_or_else(|| self.check_declared_version(&target.tenant, routed_version))
    }

    /// A move could leave a mark on a tenant with items when explicit tenants were turned off.
    fn is_revival_prevented(&self, name: &str) -> bool {
        self.format_version >= raftvec_api::CLUSTER_VERSION_4
            && self.tenants.get(name).is_some_and(|tenant| {
                tenant.extension.is_deleted
                    && (tenant.item_count == 0 || tenant.extension.bulk_write.is_some())
            })
    }

    /// Checks that the tenant of a correctly routed request, if it names one, exists.
    pub fn check_tenant_exists(&self, target: Option<&Target>) -> Result<()> {
        let target = require_field("target", target)?;
        // Only its home shard has a record of a tenant that is declared and not yet written.
        let is_declared = target.get_layout_version() != 0;
        let problem = match self.tenants.get(&target.tenant) {
            Some(tenant) if tenant.extension.is_deleted => "has been deleted from",
            None if !is_declared && !target.tenant.is_empty() => "does not exist in",
            _ => return Ok(()),
        };
        Err(Error {
            tenant_incarnation: self.get_tenant(&target.tenant).extension.incarnation,
            ..Error::not_found(format!(
                "tenant {:?} {problem} collection {:?}",
                target.tenant, self.config.spec.name
            ))
        })
    }

    /// Returns a token with this shard's position, and the dependencies of the tenants in `scope`.
    pub fn create_scoped_token(&self, tenant_name: &str, scope: Scope) -> SessionToken {
        let mut token = self.create_token();
        let mut add_dependencies = |placement: &Arc<Placement>| {
            advance_positions(&mut token.positions, &placement.dependencies);
        };
        if scope.covers_all_tenants(tenant_name) {
            self.placements.values().for_each(add_dependencies);
        } else if let Some(placement) = self.placements.get(tenant_name) {
            add_dependencies(placement);
        }
        token
    }

    /// `item_version` is that of the items which the write upserts or edits.
    pub fn create_write_response(
        &self,
        tenant_name: &str,
        scope: Scope,
        item_version: u64,
    ) -> WriteResponse {
        let has_version = scope == Scope::Items
            && (self.placements.contains_key(tenant_name) || self.get_version_offset() > 0);
        WriteResponse {
            token: Some(self.create_scoped_token(tenant_name, scope)),
            item_versions: has_version
                .then_some((self.config.shard_index, item_version))
                .into_iter()
                .collect(),
            ..WriteResponse::default()
        }
    }

    /// Returns the items that a deletion is limited to. Before cluster version 3, the deletion of an
    /// explicit tenant has no limit.
    pub fn find_remainder<'a>(&self, deletion: &'a DeleteTenant) -> Option<&'a Filter> {
        deletion.remainder.as_ref().filter(|_| {
            !self.has_explicit_tenants || self.format_version >= raftvec_api::CLUSTER_VERSION_3
        })
    }

    /// An error reveals the tenant's state as a result does.
    pub fn add_dependencies(&self, error: Error, target: &Option<Target>, scope: Scope) -> Error {
        let tenant_name = raftvec_api::sharding::get_tenant(target);
        match self.placements.contains_key(tenant_name) {
            true => error.add_token(&self.create_scoped_token(tenant_name, scope)),
            false => error,
        }
    }

    /// Returns the version of the items that the current entry writes for a tenant.
    pub fn get_item_version(&self, tenant_name: &str) -> u64 {
        let placement = self.placements.get(tenant_name);
        let offset = placement.map_or(0, |placement| placement.version_offset);
        self.applied_index
            .saturating_add(offset.max(self.get_version_offset()))
    }

    fn find_declaration(&self, tenant_name: &str) -> Option<&Declaration> {
        self.tenants.get(tenant_name)?.declaration.as_ref()
    }

    fn check_broadcast(&self, target: &Target, access: Access) -> Result<()> {
        let follows_dependencies =
            (target.route.as_ref()).is_some_and(|route| route.follows_dependencies);
        // A quarantine can last, so only a running comparison delays the request.
        let mut fences = self.quarantines.fences.iter();
        if let Some((name, _)) = fences.find(|(_, fence)| fence.reason.is_empty()) {
            return self.check_fence(name);
        }
        for (name, placement) in &self.placements {
            if placement.blocks_all_tenants(access) && !self.is_fenced(name) {
                return Err(Error::unavailable(format!(
                    "tenant {name:?} is switching shards"
                )));
            }
            if placement.layout.is_some() && !follows_dependencies {
                return Err(Error::failed_precondition(format!(
                    "collection {:?} has moved tenants; a routed request for all tenants requires \
                     raftvec-client 0.2.0 or later",
                    self.config.spec.name
                )));
            }
        }
        Ok(())
    }

    /// Only the home shard knows a declared layout.
    fn check_declared_version(&self, tenant_name: &str, routed_version: u64) -> Result<()> {
        if tenant_name.is_empty() || !self.is_home_shard(tenant_name) {
            return Ok(());
        }
        let declaration = self.find_declaration(tenant_name);
        let version = declaration.map_or(0, |declaration| declaration.version);
        if routed_version == version {
            return Ok(());
        }
        let message = format!(
            "layout_version is {routed_version}, but tenant {tenant_name:?} has version {version}"
        );
        Err(Error {
            layout: declaration.map(Declaration::to_layout).map(Box::new),
            ..Error::new(ErrorCode::StaleLayout, message)
        })
    }
}

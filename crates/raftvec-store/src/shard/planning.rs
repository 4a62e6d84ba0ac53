//! What a leader does before it proposes a write whose work depends on the stored items.

use raftvec_api::write_request::Operation;
use raftvec_api::{ErrorCode, Filter, Result, WritePlan, WriteRequest, require_field};
use raftvec_resources::Deadline;

use super::Shard;
use crate::placement::Scope;
use crate::view::View;
use crate::write_plan::{Dependencies, PreparedWrite};

impl Shard {
    /// Returns whether the log entry of `operation` needs a [`WritePlan`] to take bounded time, or its
    /// admission needs the size of the sparse vectors that it copies.
    pub fn needs_plan(&self, operation: &Operation) -> bool {
        match operation {
            Operation::UpdateVectors(update) if update.condition.is_none() => {
                !self.config.spec.sparse_fields.is_empty()
            }
            _ => Dependencies::find(operation).is_some(),
        }
    }

    /// Returns the filter that each replica compiles when it applies `operation`.
    pub fn find_write_filter(operation: &Operation) -> Option<&Filter> {
        match operation {
            Operation::DeleteTenant(deletion) => deletion.remainder.as_ref(),
            _ => Dependencies::find(operation)?.filter,
        }
    }

    /// Evaluates a validated write at the last applied position, without delaying `apply`. With a
    /// `previous` plan of the same write, it evaluates the filter only on the rows since then.
    ///
    /// It fails only at `deadline`. Any other error is left to `apply`, which knows whether the write
    /// is the retry of one that has applied.
    pub fn prepare_write(
        &self,
        request: &WriteRequest,
        previous: Option<&WritePlan>,
        deadline: &Deadline,
    ) -> Result<PreparedWrite> {
        match self.evaluate_write(request, previous, deadline) {
            Err(error) if error.code() != ErrorCode::DeadlineExceeded => {
                Ok(PreparedWrite::default())
            }
            result => result,
        }
    }

    fn evaluate_write(
        &self,
        request: &WriteRequest,
        previous: Option<&WritePlan>,
        deadline: &Deadline,
    ) -> Result<PreparedWrite> {
        let target = request.target.as_ref();
        let operation = require_field("operation", request.operation.as_ref())?;
        let (published_view, candidates) =
            match Dependencies::find(operation).and_then(|found| found.ids) {
                Some(ids) => {
                    let (view, mut items) = self.locate_items(target, ids)?;
                    items.sort_unstable();
                    items.dedup();
                    (view, Some(items))
                }
                None => (self.published_view.load(), None),
            };
        // A clone, unlike the published view, does not delay the removal of rows from the indexes.
        let view = View::clone(&published_view);
        drop(published_view);
        let tenant = view.get_tenant(view.check_target(target, Scope::Items)?);
        let prepared = view.prepare_write(&tenant, operation, candidates, previous, deadline);
        view.check_availability().and(prepared)
    }

    /// Returns whether the tenant's writes are deferred until a leader has proposed further steps.
    /// The empty name stands for every tenant.
    pub fn has_bulk_write(&self, tenant_name: &str) -> bool {
        self.published_view.load().has_bulk_write(tenant_name)
    }

    /// Returns the greatest [`raftvec_api::FenceAliases::topology_version`] that has applied, or 0.
    pub fn get_min_alias_version(&self) -> u64 {
        self.published_view.load().min_alias_version
    }

    /// Lists the tenants whose bulk write is a payload edit, each with the fraction that remains.
    pub fn list_bulk_edits(&self) -> Vec<(String, f64)> {
        let view = self.published_view.load();
        let edits = view.earlier_views.keys().filter_map(|name| {
            let tenant = view.get_tenant(name);
            let write = tenant.extension.bulk_write.as_ref()?;
            Some((name.to_string(), write.get_remaining_edit_fraction()?))
        });
        edits.collect()
    }

    /// Lists the tenants for which [`has_bulk_write`](Self::has_bulk_write) holds.
    pub fn list_bulk_writes(&self) -> Vec<String> {
        let view = self.published_view.load();
        view.earlier_views
            .keys()
            .map(|name| name.to_string())
            .collect()
    }
}

//! Describes the tenants, generations and payload indexes of one view.

use std::borrow::Cow;
use std::collections::BTreeSet;

use raftvec_api::{
    Describe, Description, GenerationStatus, PayloadIndexSpec, Result, TenantLayout,
    TenantPlacement, TenantStatus,
};

use crate::read::ResponseSize;
use crate::tenant::{Declaration, Tenant, TenantTotals, is_named_tenant};
use crate::view::View;

impl View {
    /// Describes one tenant, or all if `tenant_name` is empty.
    pub fn describe_tenants(&self, tenant_name: &str, describe: &Describe) -> Result<Description> {
        if !self.has_schema() {
            return Ok(Description {
                lacks_schema: true,
                ..Description::default()
            });
        }
        // For an empty name this is the state of a future tenant, or the implicit tenant.
        let named_tenant = self.get_tenant(tenant_name);
        let mut description = Description {
            item_count: named_tenant.item_count,
            generations: self.describe_generations(&named_tenant),
            payload_indexes: self.list_payload_indexes(),
            has_explicit_tenants: self.has_explicit_tenants,
            tenant_incarnation: named_tenant.extension.incarnation,
            has_dropped_generations: !self.dropped_generations.is_empty(),
            default_activations: (self.generations.iter())
                .map(|known| {
                    (
                        known.get_name().to_owned(),
                        known.metadata.is_active_by_default,
                    )
                })
                .collect(),
            ..Description::default()
        };
        if tenant_name.is_empty() {
            add_to_totals(&mut description, &self.compute_visible_totals()?);
            (description.repeated_activation_epochs)
                .clone_from(&self.quarantines.repeated_activation_epochs);
        }
        let declared_names = match tenant_name {
            "" => Vec::from_iter(self.tenants.iter_declared_names()),
            _ => vec![tenant_name],
        };
        for name in declared_names {
            if let Some(tenant) = self.find_visible_tenant(name)?
                && let Some(declaration) = &tenant.declaration
            {
                add_declared_items(&mut description, declaration, &self.get_layout(name));
            }
        }
        let mut size = ResponseSize::default();
        if describe.list_tenants {
            description.tenants = self.list_tenants(tenant_name, &mut size)?;
        }
        if describe.list_tenants && tenant_name.is_empty() {
            for placement in self.list_placements() {
                description.placements.push(size.add_element(placement)?);
            }
        }
        for (status, generation) in description.generations.iter_mut().zip(&self.generations) {
            // The size of an uncalibrated graph would tell a tenant another's item count.
            status.unlinked_count = if tenant_name.is_empty() {
                generation.index.get_unindexed_count() + generation.index.get_graph_backlog_count()
            } else {
                generation.index.get_unlinked_count()
            };
        }
        Ok(description)
    }

    /// Returns a tenant's record as reads see it, which is that before an unfinished bulk write. A
    /// deletion that marks the tenant is visible from its first entry, since its reads fail from then on.
    fn find_visible_tenant(&self, name: &str) -> Result<Option<Cow<'_, Tenant>>> {
        let Some(tenant) = self.tenants.get(name) else {
            return Ok(None);
        };
        if tenant.extension.is_deleted && tenant.extension.bulk_write.is_some() {
            let mut tenant = tenant.clone();
            tenant.item_count = 0;
            (tenant.coverages.iter_mut()).for_each(|coverage| coverage.vector_count = 0);
            return Ok(Some(Cow::Owned(tenant)));
        }
        let earlier_tenant = self.select_view(name)?.tenants.get(name);
        Ok(Some(Cow::Borrowed(earlier_tenant.unwrap_or(tenant))))
    }

    fn compute_visible_totals(&self) -> Result<TenantTotals> {
        let mut totals = self.tenants.get_totals().clone();
        for name in (self.earlier_views.keys()).filter(|name| is_named_tenant(name)) {
            let tenants = self.tenants.get(name).zip(self.find_visible_tenant(name)?);
            if let Some((tenant, visible_tenant)) = tenants {
                totals.subtract_tenant(tenant);
                totals.add_tenant(&visible_tenant);
            }
        }
        Ok(totals)
    }

    fn list_tenants(
        &self,
        tenant_name: &str,
        size: &mut ResponseSize,
    ) -> Result<Vec<TenantStatus>> {
        let mut statuses = Vec::new();
        for (name, tenant) in self.select_named_tenants(tenant_name) {
            let tenant = &*(self.find_visible_tenant(name)?).unwrap_or(Cow::Borrowed(tenant));
            // Another shard may be the home of a deleted tenant, and list it without knowing that.
            // A router also needs a deleted tenant's own activations, because they refuse a drop.
            let is_deleted = tenant.extension.is_deleted;
            if is_deleted && self.is_home_shard(name) && !self.has_own_activation(tenant) {
                continue;
            }
            statuses.push(size.add_element(TenantStatus {
                name: name.to_owned(),
                item_count: tenant.item_count,
                generations: self.describe_generations(tenant),
                is_deleted,
                erasures: (tenant.extension.erasures).to_message(self.config.shard_index),
            })?);
        }
        Ok(statuses)
    }

    pub fn list_payload_indexes(&self) -> Vec<PayloadIndexSpec> {
        Vec::from_iter(
            self.indexed_keys
                .iter()
                .map(|(key, &field_type)| PayloadIndexSpec {
                    key: key.clone(),
                    field_type,
                }),
        )
    }

    /// Lists the declared and moved tenants whose home is this shard.
    fn list_placements(&self) -> Vec<TenantPlacement> {
        let tenants = self.tenants.iter();
        let declared_names =
            tenants.filter_map(|(name, tenant)| tenant.declaration.as_ref().and(Some(name)));
        let moved_names = self
            .placements
            .iter()
            .filter_map(|(name, placement)| placement.tenant_move.as_ref().and(Some(&**name)));
        let names = BTreeSet::from_iter(declared_names.chain(moved_names));
        let describe_placement = |name: &str| TenantPlacement {
            tenant: name.to_owned(),
            layout: Some(self.get_layout(name)),
            declared_shard_count: (self.get_tenant(name).declaration.as_ref())
                .map_or(0, |declaration| declaration.shard_indexes.len() as u32),
            tenant_move: (self.placements.get(name))
                .and_then(|placement| placement.tenant_move.clone()),
        };
        names.into_iter().map(describe_placement).collect()
    }

    fn select_named_tenants<'a>(&'a self, tenant_name: &'a str) -> Vec<(&'a str, &'a Tenant)> {
        if tenant_name.is_empty() {
            let tenants = self.tenants.iter();
            return tenants.filter(|(name, _)| !name.is_empty()).collect();
        }
        Vec::from_iter(
            self.tenants
                .get(tenant_name)
                .map(|tenant| (tenant_name, tenant)),
        )
    }

    fn has_own_activation(&self, tenant: &Tenant) -> bool {
        std::iter::zip(&tenant.coverages, &self.generations).any(|(coverage, generation)| {
            coverage.is_active && !generation.metadata.is_active_by_default
        })
    }

    fn describe_generations(&self, tenant: &Tenant) -> Vec<GenerationStatus> {
        let generations = self.generations.iter().enumerate();
        generations
            .map(|(generation_index, generation)| GenerationStatus {
                spec: Some(generation.metadata.spec.clone()),
                active: tenant.coverages[generation_index].is_active,
                missing_count: tenant.get_missing_count(generation_index),
                unlinked_count: 0,
                has_unnamed_alias: self.has_unnamed_alias(generation),
            })
            .collect()
    }
}

fn add_to_totals(description: &mut Description, totals: &TenantTotals) {
    description.item_count += totals.item_count;
    for (status, coverage) in description.generations.iter_mut().zip(&totals.generations) {
        status.active &= coverage.inactive_tenant_count == 0;
        status.missing_count += coverage.missing_count;
    }
}

fn add_declared_items(
    description: &mut Description,
    declaration: &Declaration,
    layout: &TenantLayout,
) {
    let shard_count = layout.shard_indexes.len() as u64;
    for &shard_index in &layout.shard_indexes {
        let total = description
            .declared_item_counts
            .entry(shard_index)
            .or_default();
        *total = total.saturating_add(declaration.expected_item_count.div_ceil(shard_count));
    }
}

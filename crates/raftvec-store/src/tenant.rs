//! The records of a shard's tenants.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use raftvec_api::{Error, Result, TenantLayout};
use smol_str::SmolStr;

use crate::apply::BulkWrite;

/// The id of a tenant before its first upsert and after its deletion. No row has it.
const UNUSED_TENANT_ID: u32 = 0;

/// No request can name a tenant with a control character.
const STAGING_PREFIX: char = '\0';

/// Returns the name of the record that holds the rows which a move is copying to this shard.
pub(crate) fn get_staging_name(tenant_name: &str) -> String {
    format!("{STAGING_PREFIX}{tenant_name}")
}

/// The layout of a declared tenant until its first move. Only its home shard has it.
#[derive(Clone, PartialEq)]
pub(crate) struct Declaration {
    pub version: u64,
    pub shard_indexes: Vec<u32>,
    pub expected_item_count: u64,
}

impl Declaration {
    pub fn to_layout(&self) -> TenantLayout {
        TenantLayout {
            version: self.version,
            shard_indexes: self.shard_indexes.clone(),
            ..TenantLayout::default()
        }
    }
}

/// The state of one generation for one tenant.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Coverage {
    pub is_active: bool,
    pub vector_count: u64,
}

#[derive(Clone, PartialEq)]
pub(crate) struct Tenant {
    /// Names the tenant in rows and indexes. A deleted tenant gets a new one, because the
    /// indexes keep the old one until earlier reads finish.
    pub id: u32,
    pub declaration: Option<Declaration>,
    pub item_count: u64,
    /// One for each generation of the view, in the same order.
    pub coverages: Vec<Coverage>,
    pub extension: TenantExtension,
}

/// The state of a tenant that exists from cluster version 2.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct TenantExtension {
    /// Set while the collection has explicit tenants, or by a deletion with `prevents_revival`.
    pub is_deleted: bool,
    /// See [`raftvec_api::Description::tenant_incarnation`]. It is 0 before cluster version 5.
    pub incarnation: u32,
    /// The log index at which the deleted tenant was last created again, from cluster version 5, or 0.
    pub recreation_index: u64,
    pub bulk_write: Option<BulkWrite>,
    pub erasures: crate::erasures::Erasures,
}

impl Tenant {
    /// Creates the state of a tenant that has no record, given whether each generation is active.
    pub fn new(activations: impl Iterator<Item = bool>) -> Self {
        Self {
            id: UNUSED_TENANT_ID,
            declaration: None,
            item_count: 0,
            coverages: activations
                .map(|is_active| Coverage {
                    is_active,
                    vector_count: 0,
                })
                .collect(),
            extension: TenantExtension::default(),
        }
    }

    /// The tenant must have no items.
    pub fn release_id(&mut self) {
        self.id = UNUSED_TENANT_ID;
    }

    pub fn get_missing_count(&self, generation_index: usize) -> u64 {
        self.item_count
            .saturating_sub(self.coverages[generation_index].vector_count)
    }
}

/// Sums over tenants.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct TenantTotals {
    pub item_count: u64,
    /// By the index of the generation. It may omit generations while there is no tenant.
    pub generations: Vec<CoverageTotals>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct CoverageTotals {
    pub inactive_tenant_count: u64,
    pub missing_count: u64,
}

impl TenantTotals {
    pub fn add_tenant(&mut self, tenant: &Tenant) {
        self.combine_tenant(tenant, u64::wrapping_add);
    }

    pub fn subtract_tenant(&mut self, tenant: &Tenant) {
        self.combine_tenant(tenant, u64::wrapping_sub);
    }

    fn combine_tenant(&mut self, tenant: &Tenant, combine: fn(u64, u64) -> u64) {
        self.item_count = combine(self.item_count, tenant.item_count);
        let generation_count = self.generations.len().max(tenant.coverages.len());
        (self.generations).resize(generation_count, CoverageTotals::default());
        for (index, coverage) in tenant.coverages.iter().enumerate() {
            let totals = &mut self.generations[index];
            totals.inactive_tenant_count =
                combine(totals.inactive_tenant_count, (!coverage.is_active).into());
            totals.missing_count = combine(totals.missing_count, tenant.get_missing_count(index));
        }
    }
}

/// Returns false for the implicit tenant, and for the hidden partition of a move.
pub(crate) fn is_named_tenant(name: &str) -> bool {
    !name.is_empty() && !name.starts_with(STAGING_PREFIX)
}

/// Tenant records by name, in a persistent map that clones in constant time. The other collections
/// and the totals are derived from `records`.
#[derive(Clone, Default)]
pub(crate) struct TenantTable {
    /// Short names are stored in the map's nodes, so a comparison is no further cache miss.
    records: OrdMap<SmolStr, Arc<Tenant>>,
    /// The records that have an id but no items.
    emptied_names: OrdSet<SmolStr>,
    /// The named tenants that have a declaration.
    declared_names: OrdSet<SmolStr>,
    /// Of the named tenants.
    totals: TenantTotals,
    pub last_id: u32,
}

impl TenantTable {
    pub fn get_records(&self) -> &OrdMap<SmolStr, Arc<Tenant>> {
        &self.records
    }

    /// Returns the sums over the [named](is_named_tenant) tenants.
    pub fn get_totals(&self) -> &TenantTotals {
        &self.totals
    }

    /// Iterates over the named tenants that have a declaration.
    pub fn iter_declared_names(&self) -> impl Iterator<Item = &str> {
        self.declared_names.iter().map(SmolStr::as_str)
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn get(&self, name: &str) -> Option<&Tenant> {
        self.records.get(name).map(Arc::as_ref)
    }

    /// Iterates in order of names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Tenant)> {
        self.iter_with_staging()
            .filter(|(name, _)| !name.starts_with(STAGING_PREFIX))
    }

    /// Includes the hidden partitions of running moves.
    pub fn iter_with_staging(&self) -> impl Iterator<Item = (&str, &Tenant)> {
        self.records
            .iter()
            .map(|(name, tenant)| (&**name, &**tenant))
    }

    pub fn values(&self) -> impl Iterator<Item = &Tenant> {
        self.records.values().map(Arc::as_ref)
    }

    /// Creates or replaces a record.
    pub fn insert(&mut self, name: &str, tenant: Tenant) {
        self.insert_record(name.into(), Arc::new(tenant));
    }

    fn insert_record(&mut self, name: SmolStr, tenant: Arc<Tenant>) {
        let is_emptied = tenant.item_count == 0 && tenant.id != UNUSED_TENANT_ID;
        set_membership(&mut self.emptied_names, &name, is_emptied);
        let previous = self.records.insert(name.clone(), tenant.clone());
        if is_named_tenant(&name) {
            set_membership(
                &mut self.declared_names,
                &name,
                tenant.declaration.is_some(),
            );
            self.totals.add_tenant(&tenant);
            previous.inspect(|previous| self.totals.subtract_tenant(previous));
        }
    }

    /// Only a restore removes records, before it saves a state without deltas.
    pub fn remove_if_empty(&mut self, name: &str) {
        if self.get(name).is_some_and(|tenant| tenant.item_count == 0) {
            self.remove(name);
        }
    }

    /// The caller must give the record's rows to another record.
    pub fn remove(&mut self, name: &str) -> Option<Arc<Tenant>> {
        self.emptied_names.remove(name);
        self.declared_names.remove(name);
        let tenant = self.records.remove(name)?;
        if is_named_tenant(name) {
            self.totals.subtract_tenant(&tenant);
        }
        Some(tenant)
    }

    pub fn update_all(&mut self, update: impl Fn(&mut Tenant)) {
        self.totals = TenantTotals::default();
        for (name, mut tenant) in std::mem::take(&mut self.records) {
            update(Arc::make_mut(&mut tenant));
            self.insert_record(name, tenant);
        }
    }

    /// Releases and returns the ids of the tenants without items, in order of names. It visits no
    /// other tenant.
    pub fn release_unused_ids(&mut self) -> Vec<u32> {
        let mut ids = Vec::new();
        for name in std::mem::take(&mut self.emptied_names) {
            let tenant = Arc::make_mut(&mut self.records[&name]);
            ids.push(tenant.id);
            tenant.release_id();
        }
        ids
    }

    /// Gives `tenant` an id unless it has one. It must precede the tenant's first row.
    pub fn assign_id(&mut self, tenant: &mut Tenant) -> Result<()> {
        if tenant.id == UNUSED_TENANT_ID {
            self.last_id = self.last_id.checked_add(1).ok_or_else(|| {
                Error::failed_precondition(format!(
                    "the shard has used all {} tenant ids",
                    u32::MAX
                ))
            })?;
            tenant.id = self.last_id;
        }
        Ok(())
    }
}

/// Copies no node of `names` unless it changes.
fn set_membership(names: &mut OrdSet<SmolStr>, name: &SmolStr, is_member: bool) {
    match (names.contains(name), is_member) {
        (false, true) => drop(names.insert(name.clone())),
        (true, false) => drop(names.remove(name)),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn derived_state_equals_that_of_a_scan_of_all_records() {
        let (mut table, mut rng) = (TenantTable::default(), Xoshiro256PlusPlus::seed_from_u64(1));
        let list_unused_ids = |table: &TenantTable| {
            let tenants = table.values().filter(|tenant| tenant.item_count == 0);
            let ids = tenants.map(|tenant| tenant.id);
            Vec::from_iter(ids.filter(|&id| id != UNUSED_TENANT_ID))
        };
        let mut released_count = 0;
        for _ in 0..5_000 {
            let name = match rng.random_range(0..20) {
                0 => String::new(),
                1 => get_staging_name("2"),
                number => number.to_string(),
            };
            match rng.random_range(0..12) {
                0 => drop(table.remove(&name)),
                1 => table.remove_if_empty(&name),
                2 => table.update_all(|tenant| tenant.item_count /= 2),
                3 => {
                    let expected_ids = list_unused_ids(&table);
                    assert_eq!(table.release_unused_ids(), expected_ids);
                    assert!(list_unused_ids(&table).is_empty());
                    released_count += expected_ids.len();
                }
                _ => {
                    let mut tenant = (table.get(&name).cloned())
                        .unwrap_or_else(|| Tenant::new([true].into_iter()));
                    tenant.coverages[0] = Coverage {
                        is_active: rng.random(),
                        vector_count: rng.random_range(0..3),
                    };
                    tenant.declaration = rng.random_bool(0.5).then(|| Declaration {
                        version: 1,
                        shard_indexes: vec![0],
                        expected_item_count: 1,
                    });
                    tenant.item_count = rng.random_range(0..3);
                    if tenant.item_count > 0 {
                        table.assign_id(&mut tenant).unwrap();
                    }
                    table.insert(&name, tenant);
                }
            }
            assert_eq!(table.emptied_names.len(), list_unused_ids(&table).len());
            let tenants = || table.iter().filter(|(name, _)| !name.is_empty());
            let mut expected_totals = TenantTotals::default();
            tenants().for_each(|(_, tenant)| expected_totals.add_tenant(tenant));
            if tenants().next().is_some() {
                assert_eq!(table.totals, expected_totals);
            }
            let declared_tenants = tenants().filter(|(_, tenant)| tenant.declaration.is_some());
            assert!((table.iter_declared_names()).eq(declared_tenants.map(|(name, _)| name)));
        }
        assert!(released_count > 100, "released_count={released_count}");
    }
}

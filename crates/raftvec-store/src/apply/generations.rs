//! The life cycle of generations. Every step is idempotent.

use raftvec_api::generation_change::Kind;
use raftvec_api::limits::MAX_GENERATION_COUNT;
use raftvec_api::{
    CLUSTER_VERSION_3, Error, GenerationChange, GenerationSpec, Result, check_complete,
    check_generation_redundant, require_field,
};

use crate::generation::check_generation_spec;
use crate::view::View;

impl View {
    /// An empty `tenant_name` means all tenants, including future ones.
    pub(super) fn change_generation(
        &mut self,
        tenant_name: &str,
        change: &GenerationChange,
    ) -> Result<()> {
        match require_field("generation change", change.kind.as_ref())? {
            Kind::Add(spec) => self.add_generation(spec),
            Kind::Rename(name) => self.rename_generation(name),
            Kind::Activate(name) if tenant_name.is_empty() => self.set_active_for_all(name, true),
            Kind::Deactivate(name) if tenant_name.is_empty() => {
                self.set_active_for_all(name, false)
            }
            Kind::Activate(name) => self.set_active_for_tenant(tenant_name, name, true),
            Kind::Deactivate(name) => self.set_active_for_tenant(tenant_name, name, false),
            Kind::Drop(name) => {
                self.check_required_generations(name, &change.required_generations)?;
                self.drop_generation(name, false)
            }
            Kind::ForceDrop(name) => self.drop_generation(name, true),
        }
    }

    pub(super) fn count_default_generations(&self) -> usize {
        (self.generations.iter())
            .filter(|generation| generation.metadata.is_active_by_default)
            .count()
    }

    pub(super) fn add_generation(&mut self, spec: &GenerationSpec) -> Result<()> {
        check_generation_spec(spec)?;
        let name = &spec.name;
        self.config.spec.check_generation_name(name)?;
        if let Ok(generation_index) = self.find_generation(name) {
            let existing = &self.generations[generation_index].metadata.spec;
            if existing.is_equivalent(spec) {
                return Ok(());
            }
            let model = match existing.model.is_empty() && spec.model.is_empty() {
                true => String::new(),
                false => format!("model {:?}, ", existing.model),
            };
            return Err(Error::already_exists(format!(
                "generation {name:?} already exists with {model}dimension {}, metric {:?} and datatype {:?}",
                existing.dimension,
                existing.metric(),
                existing.datatype()
            )));
        }
        let reason = if self.dropped_generations.contains(name) {
            "the name belonged to a dropped generation".to_owned()
        } else if self.find_generation("").is_ok() {
            "the unnamed generation must be renamed first".to_owned()
        } else if self.generations.len() >= MAX_GENERATION_COUNT {
            format!("the collection already has {MAX_GENERATION_COUNT} generations")
        } else {
            self.push_generation(spec.clone(), false);
            return Ok(());
        };
        Err(Error::failed_precondition(format!(
            "generation {name:?} cannot be added: {reason}"
        )))
    }

    pub(super) fn rename_generation(&mut self, name: &str) -> Result<()> {
        self.config.spec.check_generation_name(name)?;
        // An unnamed generation is always the collection's only one, so it has id 0.
        let was_unnamed = self
            .config
            .spec
            .generations
            .iter()
            .any(|spec| spec.name.is_empty());
        let first = &self.generations[0];
        if was_unnamed && first.metadata.id == 0 && first.get_name() == name {
            return Ok(());
        }
        let generation_index = self.find_generation("")?;
        name.clone_into(&mut self.generations[generation_index].metadata.spec.name);
        Ok(())
    }

    fn set_active_for_all(&mut self, name: &str, is_active: bool) -> Result<()> {
        let generation_index = self.find_generation(name)?;
        if is_active {
            let (mut missing_count, mut item_count) = (0, 0);
            for (_, tenant) in self.tenants.iter() {
                missing_count += tenant.get_missing_count(generation_index);
                item_count += tenant.item_count;
            }
            check_complete(name, missing_count, item_count)?;
        }
        self.generations[generation_index]
            .metadata
            .is_active_by_default = is_active;
        self.tenants
            .update_all(|tenant| tenant.coverages[generation_index].is_active = is_active);
        Ok(())
    }

    fn set_active_for_tenant(
        &mut self,
        tenant_name: &str,
        name: &str,
        is_active: bool,
    ) -> Result<()> {
        let generation_index = self.find_generation(name)?;
        let mut tenant = self.get_tenant(tenant_name).into_owned();
        if is_active {
            check_complete(
                name,
                tenant.get_missing_count(generation_index),
                tenant.item_count,
            )?;
        }
        tenant.coverages[generation_index].is_active = is_active;
        self.tenants.insert(tenant_name, tenant);
        Ok(())
    }

    /// Of two drops that rely on each other's generation, this refuses the later one, even if the
    /// tenants that need either are on other shards.
    fn check_required_generations(&self, name: &str, required_names: &[String]) -> Result<()> {
        let is_dropped = |name: &str| self.dropped_generations.contains(name);
        if self.format_version < CLUSTER_VERSION_3 || is_dropped(name) {
            return Ok(());
        }
        match required_names.iter().find(|name| is_dropped(name)) {
            Some(required_name) => Err(Error::failed_precondition(format!(
                "generation {name:?} cannot be dropped: generation {required_name:?}, which \
                 covered its items, was dropped concurrently"
            ))),
            None => Ok(()),
        }
    }

    fn drop_generation(&mut self, name: &str, accepts_data_loss: bool) -> Result<()> {
        if self.dropped_generations.contains(name) {
            return Ok(());
        }
        let generation_index = self.find_generation(name)?;
        if let Some(reason) = self.find_reason_to_keep(generation_index) {
            return Err(Error::failed_precondition(format!(
                "generation {name:?} cannot be dropped: {reason}"
            )));
        }
        if !accepts_data_loss {
            self.check_redundant(name)?;
        }
        self.remove_generation(generation_index);
        Ok(())
    }

    fn check_redundant(&self, name: &str) -> Result<()> {
        self.tenants.iter().try_for_each(|(tenant_name, tenant)| {
            let missing_counts = self
                .generations
                .iter()
                .enumerate()
                .map(|(index, generation)| {
                    (generation.get_name(), tenant.get_missing_count(index))
                });
            check_generation_redundant(name, tenant_name, tenant.item_count, missing_counts)
        })
    }

    fn find_reason_to_keep(&self, generation_index: usize) -> Option<String> {
        if self.generations[generation_index]
            .metadata
            .is_active_by_default
        {
            return Some("it is active; deactivate it for all tenants first".to_owned());
        }
        if self.generations.len() == 1 {
            return Some("it is the collection's only generation".to_owned());
        }
        self.tenants
            .iter()
            .find(|(_, tenant)| tenant.coverages[generation_index].is_active)
            .map(|(tenant_name, _)| format!("it is active for tenant {tenant_name:?}"))
    }
}

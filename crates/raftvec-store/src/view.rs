//! Everything that a read sees, at one log position, and the checks that reads and writes share.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdSet;
use raftvec_api::{
    CLUSTER_VERSION_1, CLUSTER_VERSION_2, CLUSTER_VERSION_3, Error, Filter, FilterSubject,
    GenerationSpec, ItemId, Predicate, Result, SessionToken, Vector,
};
use raftvec_resources::Deadline;

use crate::ShardConfig;
use crate::apply::{AbsenceMarkers, AppliedReplacements, EarlierViews};
use crate::filter::{ItemFilter, PayloadIndexes};
use crate::generation::has_cells;
use crate::generation::{Generation, GenerationMetadata};
use crate::item::ItemTable;
use crate::overrides::OverrideRecord;
use crate::placement::Placements;
use crate::purge::PurgeState;
use crate::rows::{Location, Table};
use crate::sparse::{SparseIndexes, iter_section};
use crate::tenant::{Coverage, Tenant, TenantTable};
use crate::vector_reads::FILE_READ_NS;

/// The keys that have a declared payload index, each with its `PayloadFieldType`.
pub(crate) type IndexedKeys = Arc<BTreeMap<String, i32>>;

/// The shard at `applied_index`. A clone shares all rows and is unaffected by later entries.
#[derive(Clone)]
pub(crate) struct View {
    pub config: Arc<ShardConfig>,
    pub applied_index: u64,
    /// The greatest `format_version` among the applied commands, including the one that is being
    /// applied. While it is 1, a replica may run release 0.1.0, so entries must have the effects
    /// and snapshots the formats of that release.
    pub format_version: u32,
    pub last_override: OverrideRecord,
    pub items: ItemTable,
    pub generations: Vec<Generation>,
    /// Names that can never be used again.
    pub dropped_generations: OrdSet<String>,
    pub indexed_keys: IndexedKeys,
    pub payload_indexes: Arc<PayloadIndexes>,
    pub sparse_indexes: SparseIndexes,
    pub tenants: TenantTable,
    pub earlier_views: EarlierViews,
    pub purge: PurgeState,
    pub absence_markers: AbsenceMarkers,
    pub applied_replacements: AppliedReplacements,
    /// Whether a request for an unknown or deleted tenant is refused.
    pub has_explicit_tenants: bool,
    /// The greatest [`raftvec_api::FenceAliases::topology_version`], or 0.
    pub min_alias_version: u64,
    pub placements: Placements,
    pub quarantines: Arc<raftvec_api::ShardQuarantines>,
}

impl View {
    pub fn new(config: Arc<ShardConfig>) -> Self {
        let mut view = Self {
            config: config.clone(),
            applied_index: 0,
            format_version: CLUSTER_VERSION_1,
            last_override: OverrideRecord::default(),
            items: Table::new(config.segment_bytes),
            generations: Vec::new(),
            dropped_generations: OrdSet::new(),
            indexed_keys: IndexedKeys::default(),
            payload_indexes: Arc::default(),
            sparse_indexes: SparseIndexes::new(config.spec.sparse_fields.len()),
            tenants: TenantTable::default(),
            earlier_views: EarlierViews::new(),
            purge: PurgeState::default(),
            absence_markers: AbsenceMarkers::new(),
            applied_replacements: AppliedReplacements::new(),
            has_explicit_tenants: false,
            min_alias_version: 0,
            placements: Placements::new(),
            quarantines: Arc::default(),
        };
        if (config.spec.generations.iter()).any(GenerationSpec::has_storage_options) {
            // The catalog accepts them only at that version, and a snapshot must store them.
            view.format_version = CLUSTER_VERSION_2;
        }
        if config.spec.find_version_4_feature().is_some() {
            view.format_version = raftvec_api::CLUSTER_VERSION_4;
        }
        for spec in &config.spec.generations {
            view.push_generation(spec.clone(), true);
        }
        view
    }

    pub fn push_generation(&mut self, spec: GenerationSpec, is_active: bool) {
        self.reserve_live_generation_ids();
        let (generation_index, id) = (self.generations.len(), self.get_next_generation_id());
        self.insert_generation(generation_index, id, spec, is_active);
    }

    pub fn insert_generation(
        &mut self,
        generation_index: usize,
        id: u64,
        mut spec: GenerationSpec,
        is_active: bool,
    ) {
        // A replica of release 0.1.0 does not see the field.
        spec.on_disk &= self.format_version >= CLUSTER_VERSION_2;
        let metadata = GenerationMetadata {
            id,
            spec,
            is_active_by_default: is_active,
        };
        let vectors = Table::new(self.config.segment_bytes);
        self.generations.insert(
            generation_index,
            Generation::new(metadata, vectors, &self.items),
        );
        let coverage = Coverage {
            is_active,
            vector_count: 0,
        };
        self.tenants
            .update_all(|tenant| tenant.coverages.insert(generation_index, coverage));
    }

    pub fn select_index_format(&self, index: &raftvec_index::GenerationIndex) {
        if has_cells(self.format_version) {
            index.enable_cells();
        }
    }

    pub fn get_next_generation_id(&self) -> u64 {
        (self.generations.len() + self.dropped_generations.len()) as u64
    }

    /// Raises the next id to `next_id`, by recording names that no generation can have as dropped.
    pub fn reserve_generation_ids(&mut self, next_id: u64) {
        for id in self.get_next_generation_id()..next_id {
            self.dropped_generations.insert(format!("\0{id}"));
        }
    }

    /// On a shard that was added after a restore by release 0.2.0, the next id can be in use.
    fn reserve_live_generation_ids(&mut self) {
        if self.format_version >= CLUSTER_VERSION_3 {
            let next_ids = self.generations.iter().map(|known| known.metadata.id + 1);
            self.reserve_generation_ids(next_ids.max().unwrap_or(0));
        }
    }

    pub fn remove_generation(&mut self, generation_index: usize) {
        self.reserve_live_generation_ids();
        let generation = self.generations.remove(generation_index);
        self.dropped_generations
            .insert(generation.get_name().to_owned());
        self.tenants.update_all(|tenant| {
            tenant.coverages.remove(generation_index);
        });
    }

    pub fn create_token(&self) -> SessionToken {
        SessionToken::new(
            &self.config.collection_uuid,
            self.config.shard_index,
            self.applied_index,
        )
    }

    /// Returns the size of the item and vector rows, including dead ones.
    pub fn get_row_bytes(&self) -> usize {
        let generations = self.generations.iter();
        let vector_bytes = generations.map(|generation| generation.vectors.total_bytes);
        self.items.total_bytes + vector_bytes.sum::<usize>()
    }

    /// Returns the tenant's record, or the state of an empty tenant if it has none.
    pub fn get_tenant(&self, name: &str) -> Cow<'_, Tenant> {
        let generations = self.generations.iter();
        let activations = generations.map(|generation| generation.metadata.is_active_by_default);
        self.tenants
            .get(name)
            .map_or_else(|| Cow::Owned(Tenant::new(activations)), Cow::Borrowed)
    }

    /// Returns the index in `generations` of the generation called `name`.
    pub fn find_generation(&self, name: &str) -> Result<usize> {
        let names = self.generations.iter().map(Generation::get_name);
        names
            .clone()
            .position(|candidate| candidate == name)
            .ok_or_else(|| {
                let names: Vec<_> = names.collect();
                Error::not_found(match name {
                    "" => format!("there is no unnamed generation; name one of {names:?}"),
                    _ => {
                        format!("generation {name:?} does not exist; the collection has {names:?}")
                    }
                })
            })
    }

    /// Returns whether `generation` was unnamed and is renamed. The empty name still refers to it
    /// in items and filters, so that clients can adopt the new name one at a time.
    pub fn has_unnamed_alias(&self, generation: &Generation) -> bool {
        // An unnamed generation is the collection's first, and no id is used twice.
        generation.metadata.id == 0
            && !generation.get_name().is_empty()
            && self.format_version >= CLUSTER_VERSION_2
            && (self.config.spec.generations.iter()).any(|spec| spec.name.is_empty())
    }

    /// Like [`Self::find_generation`], but follows the [alias](Self::has_unnamed_alias).
    pub fn resolve_generation(&self, name: &str) -> Result<usize> {
        match self.generations.first() {
            Some(first) if name.is_empty() && self.has_unnamed_alias(first) => Ok(0),
            _ => self.find_generation(name),
        }
    }

    pub fn find_generation_by_id(&self, id: u64) -> Option<&Generation> {
        self.generations
            .iter()
            .find(|generation| generation.metadata.id == id)
    }

    /// Returns the index of the generation of `vector`, after checking the model and the dimension.
    pub fn check_vector(&self, vector: &Vector) -> Result<usize> {
        let generation_index = self.resolve_generation(&vector.generation)?;
        self.generations[generation_index].check_vector(vector)?;
        Ok(generation_index)
    }

    /// Like [`Self::check_vector`], for a vector that will be stored.
    pub fn check_written_vector(&self, vector: &Vector) -> Result<usize> {
        let generation_index = self.check_vector(vector)?;
        let spec = &self.generations[generation_index].metadata.spec;
        spec.check_value_range(vector)?;
        Ok(generation_index)
    }

    /// Refuses two vectors for one generation, one of them under its alias.
    pub fn check_alias_unambiguous(&self, vectors: &[Vector]) -> Result<()> {
        match self.generations.first() {
            Some(first) if self.has_unnamed_alias(first) => {
                first.metadata.spec.check_alias_unambiguous(vectors)
            }
            _ => Ok(()),
        }
    }

    /// Refuses a query or an item that has only the alias of a generation that is inactive for `tenant`.
    pub fn check_alias_active(&self, tenant: &Tenant, vectors: &[Vector]) -> Result<()> {
        match self.generations.first() {
            Some(first)
                if self.format_version >= CLUSTER_VERSION_3 && self.has_unnamed_alias(first) =>
            {
                (first.metadata.spec).check_alias_active(vectors, tenant.coverages[0].is_active)
            }
            _ => Ok(()),
        }
    }

    /// Checks `filter` against the generations. Without one, the predicate matches every item.
    pub fn compile_filter(&self, filter: Option<&Filter>) -> Result<Predicate> {
        let predicate = Predicate::compile_for_shard(
            filter.unwrap_or(&Filter::and([])),
            self.format_version,
            &self.indexed_keys,
        )?;
        for name in predicate.list_generations() {
            if self.config.spec.get_sparse_field_index(name).is_none() {
                self.resolve_generation(name)
                    .map_err(|error| error.add_context("filter"))?;
            }
        }
        Ok(predicate)
    }

    pub fn create_item_filter<'a>(
        &'a self,
        tenant: &'a Tenant,
        filter: Option<&Filter>,
        deadline: &Deadline,
    ) -> Result<ItemFilter<'a>> {
        Ok(ItemFilter::new(
            self,
            tenant,
            self.compile_filter(filter)?,
            deadline,
        ))
    }

    /// Returns the sum of [`Table::total_appended_bytes`](crate::rows::Table::total_appended_bytes).
    pub fn get_appended_bytes(&self) -> u64 {
        let generations = self.generations.iter();
        let vector_bytes = generations.map(|generation| generation.vectors.total_appended_bytes);
        self.items.total_appended_bytes + vector_bytes.sum::<u64>()
    }

    /// Tests the live item at `location` without any index. The result is arbitrary after `deadline`.
    pub fn matches_item(
        &self,
        predicate: &Predicate,
        location: Location,
        deadline: &Deadline,
    ) -> bool {
        deadline.admit_work(predicate.get_condition_count())
            && predicate.matches(&StoredItem {
                payload: OnceCell::new(),
                view: self,
                location,
                deadline,
            })
    }
}

struct StoredItem<'a> {
    payload: OnceCell<Cow<'a, [u8]>>,
    view: &'a View,
    location: Location,
    deadline: &'a Deadline,
}

impl FilterSubject for StoredItem<'_> {
    fn get_id(&self) -> ItemId {
        self.view.items.get_key(self.location).id.to_message()
    }

    /// Each condition parses the payload, at about a byte per nanosecond.
    fn get_payload(&self) -> &[u8] {
        let (items, location) = (&self.view.items, self.location);
        let needs_read =
            self.payload.get().is_none() && !items.get_segment(location).is_data_resident();
        let estimated_ns =
            items.get_payload_length(location) + usize::from(needs_read) * FILE_READ_NS;
        if self.deadline.admit_work(estimated_ns) {
            self.payload.get_or_init(|| items.get_payload(location))
        } else {
            &[]
        }
    }

    fn admit_parsing(&self, byte_count: usize) -> bool {
        /// The start of a scan.
        const CONDITION_NS: usize = 20;
        self.deadline.admit_work(byte_count + CONDITION_NS)
    }

    fn has_vector(&self, name: &str) -> bool {
        if let Some(field_index) = self.view.config.spec.get_sparse_field_index(name) {
            let (items, location) = (&self.view.items, self.location);
            let needs_read = !items.get_segment(location).is_data_resident();
            return self
                .deadline
                .admit_work(usize::from(needs_read) * FILE_READ_NS)
                && iter_section(&items.get_section(location))
                    .any(|stored| stored.field_index == field_index);
        }
        self.view.resolve_generation(name).is_ok_and(|index| {
            self.view.generations[index]
                .find_vector(&self.view.items, self.location)
                .is_some()
        })
    }
}

//! Upserts and deletes.

use raftvec_api::{CLUSTER_VERSION_3, Error, Filter, Item, ItemId, Result, Vector, WritePlan};
use raftvec_mutation::{Mutation, is_enabled};

use super::{AbsenceMarker, PreparedVectors, State};
use crate::id_map::IdMap;
use crate::index_appends::IndexAppends;
use crate::index_removal::{IndexRemoval, IndexRemovals};
use crate::item::{Id, Key};
use crate::rows::Location;
use crate::sparse::{check_sparse_vectors, merge_section};
use crate::stored_vector::StoredVector;
use crate::tenant::Tenant;
use crate::view::View;
use crate::write_plan::PlannedFilter;

impl State {
    /// Runs an operation that returns how many items it affected. The tenant's record is created or
    /// updated only if there are any.
    pub(super) fn write_items(
        &mut self,
        tenant_name: &str,
        operation: impl FnOnce(&mut ItemWriter<'_>) -> Result<usize>,
    ) -> Result<u64> {
        let mut writer = ItemWriter {
            tenant: self.view.get_tenant(tenant_name).into_owned(),
            absence_markers: (self.view.absence_markers.get(tenant_name).cloned())
                .unwrap_or_default(),
            has_unmarked_id: false,
            keeps_vector_rows: self.keeps_vector_rows,
            new_version: self.view.get_item_version(tenant_name),
            first_new_row_number: self.view.items.next_row_number,
            dead_sparse_rows: Vec::new(),
            view: &mut self.view,
            id_map: &mut self.id_map,
            index_appends: &mut self.index_appends,
            index_removals: &mut self.index_removals,
            prepared_vectors: &mut self.prepared_vectors,
        };
        let had_items = writer.tenant.item_count > 0;
        let affected_count = operation(&mut writer)?;
        if had_items && writer.tenant.item_count == 0 {
            writer.view.record_erasure(&mut writer.tenant);
        }
        writer.update_sparse_indexes();
        if writer.has_unmarked_id {
            (writer.view.absence_markers).insert(tenant_name.into(), writer.absence_markers);
        }
        if affected_count > 0 {
            writer.view.tenants.insert(tenant_name, writer.tenant);
        }
        Ok(affected_count as u64)
    }
}

/// Changes the items of one tenant, and keeps the id map, the indexes and the counts consistent.
pub(super) struct ItemWriter<'a> {
    /// A copy of the tenant's record, which is stored when the operation ends.
    pub tenant: Tenant,
    /// A copy of the tenant's markers, which is stored if `has_unmarked_id`.
    pub absence_markers: Vec<AbsenceMarker>,
    pub has_unmarked_id: bool,
    keeps_vector_rows: bool,
    new_version: u64,
    /// The operation has appended the item rows from this one on.
    first_new_row_number: u64,
    /// The deleted item rows that the sparse indexes may still have.
    pub dead_sparse_rows: Vec<u64>,
    pub view: &'a mut View,
    pub id_map: &'a mut IdMap,
    index_appends: &'a mut IndexAppends,
    pub index_removals: &'a mut IndexRemovals,
    prepared_vectors: &'a mut PreparedVectors,
}

impl ItemWriter<'_> {
    pub fn upsert_items(&mut self, items: &[Item]) -> Result<usize> {
        let generation_count = self.view.generations.len();
        let mut vectors = vec![None; items.len() * generation_count];
        let ids = std::iter::zip(items, vectors.chunks_mut(generation_count))
            .map(|(item, vectors)| self.check_item(item, vectors))
            .collect::<Result<Vec<_>>>()?;
        if !items.is_empty() {
            self.view.tenants.assign_id(&mut self.tenant)?;
        }
        self.prefetch_items(&ids);
        for ((item, id), vectors) in items.iter().zip(ids).zip(vectors.chunks(generation_count)) {
            let location = self.store_item(id, self.get_new_version(), item);
            for (generation_index, vector) in vectors.iter().enumerate() {
                if let Some(vector) = vector {
                    self.attach_vector(location, generation_index, vector);
                }
            }
        }
        Ok(items.len())
    }

    pub fn delete_ids(&mut self, ids: &[ItemId]) -> Result<usize> {
        let locations = self.find_items(ids)?;
        for id in ids {
            self.unmark_id(Id::from_message(Some(id))?);
        }
        Ok(self.delete_items(&locations))
    }

    /// Returns the distinct live items among `ids`, in ascending order of location.
    pub fn find_items(&self, ids: &[ItemId]) -> Result<Vec<Location>> {
        let ids = ids.iter().map(|id| Id::from_message(Some(id)));
        let ids = ids.collect::<Result<Vec<_>>>()?;
        self.prefetch_items(&ids);
        let mut locations = Vec::from_iter(ids.into_iter().filter_map(|id| self.find_item(id)));
        locations.sort_unstable();
        locations.dedup();
        Ok(locations)
    }

    /// Returns the live items that match `filter`, in an order that is the same on all replicas.
    pub fn find_matches(&self, filter: &Filter, plan: Option<&WritePlan>) -> Result<Vec<Location>> {
        PlannedFilter::for_apply(self.view, &self.tenant, Some(filter), plan)?
            .list_matches(self.view, &self.tenant)
    }

    /// Returns the version of the items that this entry replaces or edits.
    pub fn get_new_version(&self) -> u64 {
        self.new_version
    }

    /// Returns the id of `item`, and puts each vector at the index of its generation in `vectors`.
    pub fn check_item<'v>(
        &self,
        item: &'v Item,
        vectors: &mut [Option<&'v Vector>],
    ) -> Result<Id<'v>> {
        let id = Id::from_message(item.id.as_ref())?;
        self.arrange_vectors(item, vectors)
            .and_then(|()| self.view.check_alias_active(&self.tenant, &item.vectors))
            .map_err(|error| add_id_context(error, id))?;
        Ok(id)
    }

    fn arrange_vectors<'v>(
        &self,
        item: &'v Item,
        vectors: &mut [Option<&'v Vector>],
    ) -> Result<()> {
        self.view.check_alias_unambiguous(&item.vectors)?;
        check_sparse_vectors(&self.view.config.spec, &item.sparse_vectors)?;
        for vector in &item.vectors {
            vectors[self.view.check_written_vector(vector)?] = Some(vector);
        }
        let missing_index = std::iter::zip(&self.tenant.coverages, vectors)
            .position(|(coverage, vector)| coverage.is_active && vector.is_none());
        missing_index.map_or(Ok(()), |generation_index| {
            let name = self.view.generations[generation_index].get_name();
            Err(Error::invalid_argument(format!(
                "a vector of the active generation {name:?} is missing"
            )))
        })
    }

    /// Deleting an item's rows takes a chain of cache misses. This overlaps the chains of `ids`.
    fn prefetch_items(&self, ids: &[Id<'_>]) {
        let tenant_id = self.tenant.id;
        let keys = ids.iter().map(|&id| Key { tenant_id, id });
        let row_numbers = self.id_map.find_candidate_rows(keys);
        let items = self.view.items.prefetch_rows(row_numbers.into_iter());
        for generation in &self.view.generations {
            let find_vector =
                |&(row_number, item)| generation.get_candidate_row_number(item, row_number);
            generation
                .vectors
                .prefetch_rows(items.iter().map(find_vector));
        }
    }

    pub fn find_item(&self, id: Id<'_>) -> Option<Location> {
        self.id_map.find_item(
            &self.view.items,
            Key {
                tenant_id: self.tenant.id,
                id,
            },
        )
    }

    /// Like [`Self::replace_item`], with the payload and the checked sparse vectors of `item`.
    pub fn store_item(&mut self, id: Id<'_>, version: u64, item: &Item) -> Location {
        let section = merge_section(&self.view.config.spec, &[], item.sparse_vectors.iter());
        self.replace_item(id, version, &item.payload, &section, None)
    }

    /// Appends an item without dense vectors, and deletes the one that had its id. With an
    /// `origin`, the vector rows of that one stay live, and the caller must assign them.
    fn replace_item(
        &mut self,
        id: Id<'_>,
        version: u64,
        payload: &[u8],
        section: &[u8],
        origin: Option<u64>,
    ) -> Location {
        self.unmark_id(id);
        let key = Key {
            tenant_id: self.tenant.id,
            id,
        };
        let location = self
            .view
            .items
            .append_item(key, version, payload, section, origin);
        for generation in &mut self.view.generations {
            generation.track_new_segments(&self.view.items);
        }
        self.tenant.item_count += 1;
        if let Some(replaced) = self.id_map.insert_item(&self.view.items, location) {
            match origin {
                Some(_) => self.delete_item_row(replaced),
                None => self.delete_rows(replaced),
            }
        }
        location
    }

    pub fn attach_vector(&mut self, item: Location, generation_index: usize, vector: &Vector) {
        let spec = &self.view.generations[generation_index].metadata.spec;
        let mut stored = self.prepared_vectors.take_vector(vector, spec);
        if self.view.format_version >= CLUSTER_VERSION_3 {
            stored = StoredVector::from_rounded_unit_vector(vector, spec).unwrap_or(stored);
        }
        self.attach_stored_vector(item, generation_index, stored);
    }

    pub fn attach_stored_vector(
        &mut self,
        item: Location,
        generation_index: usize,
        vector: StoredVector,
    ) {
        let generation = &mut self.view.generations[generation_index];
        let row_number = generation.attach_vector(&self.view.items, item, &vector);
        self.index_appends
            .push_row(&generation.index, self.tenant.id, row_number, vector.values);
        self.tenant.coverages[generation_index].vector_count += 1;
    }

    /// Replaces an item with one that has its id, its sparse vectors, and its vectors of the
    /// generations whose indexes satisfy `is_kept`.
    pub fn copy_item(
        &mut self,
        item: Location,
        version: u64,
        payload: &[u8],
        is_kept: impl Fn(usize) -> bool,
    ) -> Location {
        let mut section = self.view.items.get_section(item).into_owned();
        if is_enabled(Mutation::LoseSparseVectorsInEdit) {
            section.clear();
        }
        self.copy_item_with_section(item, version, payload, &section, is_kept)
    }

    /// Like [`Self::copy_item`], with the sparse vectors in `section`.
    pub fn copy_item_with_section(
        &mut self,
        item: Location,
        version: u64,
        payload: &[u8],
        section: &[u8],
        is_kept: impl Fn(usize) -> bool,
    ) -> Location {
        let generations = self.view.generations.iter().enumerate();
        let kept_vectors: Vec<_> = generations
            .filter(|(index, _)| is_kept(*index))
            .filter_map(|(index, generation)| {
                let vector = generation.find_vector(&self.view.items, item)?;
                Some((index, vector))
            })
            .collect();
        let id_text;
        let id = match self.view.items.get_key(item).id {
            Id::Number(number) => Id::Number(number),
            Id::Text(text) => {
                id_text = text.to_vec();
                Id::Text(&id_text)
            }
        };
        if self.keeps_vector_rows
            && !kept_vectors.is_empty()
            && (0..self.view.generations.len()).all(is_kept)
        {
            let origin = self.view.items.get_referenced_row_number(item);
            let copy = self.replace_item(id, version, payload, section, Some(origin));
            for (index, vector) in kept_vectors {
                self.keep_vector_row(copy, index, vector);
            }
            return copy;
        }
        let read_values = |(index, vector)| (index, self.view.read_vector_in_apply(index, vector));
        let kept_vectors = Vec::from_iter(kept_vectors.into_iter().map(read_values));
        let copy = self.replace_item(id, version, payload, section, None);
        for (index, values) in kept_vectors {
            let datatype = self.view.generations[index].metadata.spec.datatype();
            self.attach_stored_vector(copy, index, StoredVector::from_values(values, datatype));
        }
        copy
    }

    /// Gives `copy` the vector of the item that it replaced. The vector index does not change.
    fn keep_vector_row(&mut self, copy: Location, generation_index: usize, vector: Location) {
        let generation = &mut self.view.generations[generation_index];
        let row_number = generation.vectors.get_row_number(vector);
        generation.assign_vector(&self.view.items, copy, row_number);
        if !is_enabled(Mutation::HideEditsFromPayloadIndexes) {
            let vector_count = self.tenant.coverages[generation_index].vector_count;
            let log = generation.edit_logs.entry(self.tenant.id).or_default();
            log.record_edit(row_number, vector_count);
        }
    }

    /// Starts the disk reads that copies of `items` with all their vectors need.
    pub fn prefetch_copied_vectors(&self, items: &[Location]) {
        if !self.keeps_vector_rows {
            self.view.prefetch_vectors(items);
        }
    }

    pub fn delete_items(&mut self, locations: &[Location]) -> usize {
        for &location in locations {
            self.id_map.remove_item(&self.view.items, location);
            self.delete_rows(location);
        }
        locations.len()
    }

    /// Must precede the deletion of the item rows at `locations`, unless the whole tenant is deleted.
    pub fn record_dead_sparse_rows(&mut self, locations: &[Location]) {
        if !self.view.sparse_indexes.is_empty() && !is_enabled(Mutation::KeepDeadSparseRows) {
            let row_numbers = locations
                .iter()
                .map(|&item| self.view.items.get_row_number(item));
            self.dead_sparse_rows.extend(row_numbers);
        }
    }

    /// One change for the whole operation is several times faster than one for each item.
    fn update_sparse_indexes(&mut self) {
        let View {
            items,
            sparse_indexes,
            ..
        } = &mut *self.view;
        if !sparse_indexes.is_empty() {
            sparse_indexes.remove_rows(self.tenant.id, &self.dead_sparse_rows);
            let row_numbers = self.first_new_row_number..items.next_row_number;
            sparse_indexes.insert_items(
                items,
                row_numbers.filter_map(|row| items.find_live_row(row)),
            );
        }
    }

    fn delete_item_row(&mut self, item: Location) {
        self.record_dead_sparse_rows(&[item]);
        self.view.items.delete_row(item);
        self.tenant.item_count = self.tenant.item_count.saturating_sub(1);
    }

    /// Marks an item's row and its vector rows as dead.
    fn delete_rows(&mut self, item: Location) {
        self.delete_item_row(item);
        for (generation, coverage) in self
            .view
            .generations
            .iter_mut()
            .zip(&mut self.tenant.coverages)
        {
            generation.remove_origins(&self.view.items, [item]);
            if let Some(vector) = generation.find_vector(&self.view.items, item) {
                generation.vectors.delete_row(vector);
                coverage.vector_count = coverage.vector_count.saturating_sub(1);
                self.index_removals.immediate.push(IndexRemoval::Row {
                    generation_id: generation.metadata.id,
                    tenant_id: self.tenant.id,
                    row_number: generation.vectors.get_row_number(vector),
                });
            }
        }
    }
}

pub(super) fn add_id_context(error: Error, id: Id<'_>) -> Error {
    error.add_context(format_args!("id {}", id.to_message()))
}

//! Vector updates and backfill.
//!
//! A different vector in one generation means that the item's content has changed, so its vectors
//! in the other generations would match the old content. Both operations therefore replace all of
//! an item's vectors or none, and a replacement has a new version, which stops a running backfill.
//! Sparse vectors change only where an update names their fields.

use std::collections::{BTreeMap, BTreeSet};

use raftvec_api::limits::MAX_REQUEST_BYTES;
use raftvec_api::{
    BackfillVector, CLUSTER_VERSION_2, CLUSTER_VERSION_3, CLUSTER_VERSION_4, CLUSTER_VERSION_5,
    Error, Result, SparseVector, UpdateVectors, Vector, WritePlan, require_field,
};
use raftvec_mutation::{Mutation, is_enabled};

use super::items::{ItemWriter, add_id_context};
use crate::item::Id;
use crate::rows::Location;
use crate::sparse::{check_sparse_vectors, merge_section};
use crate::stored_vector::StoredVector;
use crate::write_plan::PlannedFilter;

/// The payloads that one backfill compares with embedded fields. It skips further edited items.
/// All replicas must use equal values.
const MAX_COMPARED_BYTES: usize = 8 << 20;

/// The vectors that a request has for one item, by generation index.
type NewVectors<'v> = BTreeMap<usize, &'v Vector>;

impl ItemWriter<'_> {
    pub fn update_vectors(
        &mut self,
        update: &UpdateVectors,
        plan: Option<&WritePlan>,
    ) -> Result<usize> {
        let condition =
            PlannedFilter::for_apply(self.view, &self.tenant, update.condition.as_ref(), plan)?;
        // Repetitions of an id are merged, because each replacement copies the item.
        let mut selected = BTreeMap::<_, NewVectors>::new();
        let mut replaced_items = BTreeSet::new();
        let mut sparse_updates = BTreeMap::<_, Vec<_>>::new();
        for entry in &update.items {
            let id = Id::from_message(entry.id.as_ref())?;
            let location = match self.find_item(id) {
                Some(item) if condition.matches_item(self.view, item)? => Some(item),
                _ => None,
            };
            (self.view.check_alias_unambiguous(&entry.vectors))
                .and_then(|()| self.view.check_alias_active(&self.tenant, &entry.vectors))
                .and_then(|()| check_sparse_vectors(&self.view.config.spec, &entry.sparse_vectors))
                .map_err(|error| add_id_context(error, id))?;
            let mut entry_vectors = NewVectors::new();
            for vector in &entry.vectors {
                let generation_index = self.view.check_written_vector(vector);
                let generation_index =
                    generation_index.map_err(|error| add_id_context(error, id))?;
                entry_vectors.insert(generation_index, vector);
            }
            let has_sparse_vector = !entry.sparse_vectors.is_empty();
            let Some(item) = location.filter(|_| !entry_vectors.is_empty() || has_sparse_vector)
            else {
                continue;
            };
            if has_sparse_vector {
                sparse_updates
                    .entry(item)
                    .or_default()
                    .extend(&entry.sparse_vectors);
            }
            let vectors = selected.entry(item).or_default();
            if self.discards_superseded_vectors()
                && (has_conflict(vectors, &entry_vectors)
                    || !replaced_items.contains(&item)
                        && self.has_different_vector(item, &entry_vectors))
            {
                vectors.clear();
                replaced_items.insert(item);
            }
            vectors.extend(entry_vectors);
        }
        if self.keeps_other_generations() {
            for (&item, vectors) in &selected {
                self.overwrite_vectors(item, vectors);
            }
            return Ok(selected.len());
        }
        let (mut changes, mut copied_bytes) = (Vec::with_capacity(selected.len()), 0);
        for (&item, vectors) in &selected {
            let is_replacement =
                replaced_items.contains(&item) || self.has_different_vector(item, vectors);
            let section = (sparse_updates.get(&item))
                .and_then(|vectors| self.compute_changed_section(item, vectors));
            if is_replacement {
                self.check_active_generations(item, vectors)?;
                if !update.removes_omitted_vectors {
                    self.check_no_omitted_vector(item, vectors)?;
                }
                copied_bytes += self.view.items.get_content_length(item);
            } else if section.is_some() {
                copied_bytes +=
                    self.view.items.get_content_length(item) + self.view.get_item_vector_bytes();
            }
            // The sections are computed before any change, so they need the limit as they grow.
            if section.is_some() {
                check_copied_bytes(copied_bytes)?;
            }
            changes.push((item, vectors, is_replacement, section));
        }
        check_copied_bytes(copied_bytes)?;
        if update.is_dry_run {
            return Ok(0);
        }
        for (item, vectors, is_replacement, section) in changes {
            self.store_vectors(item, vectors, is_replacement, section);
        }
        Ok(selected.len())
    }

    pub fn backfill_vectors(&mut self, entries: &[BackfillVector]) -> Result<usize> {
        let mut current_entries = Vec::with_capacity(entries.len());
        let mut replaceable_items = BTreeSet::new();
        let mut compared_bytes = 0;
        for entry in entries {
            let id = Id::from_message(entry.id.as_ref())?;
            let vector = require_field("vector", entry.vector.as_ref())?;
            let generation_index = self
                .view
                .check_alias_active(&self.tenant, std::slice::from_ref(vector))
                .and_then(|()| self.view.check_written_vector(vector))
                .map_err(|error| add_id_context(error, id))?;
            let is_current = |&item: &Location| {
                self.view.items.get_record(item).version == entry.version
                    // Only a job that has read the current version may replace a vector.
                    || self.has_embedded_fields(item, entry, &mut compared_bytes)
                        && !self.has_different_vector(item, &[(generation_index, vector)].into())
                    || is_enabled(Mutation::AcceptStaleBackfill)
            };
            let item = self.find_item(id).filter(is_current);
            replaceable_items.extend(item.filter(|_| entry.replaces_vectors));
            current_entries.extend(item.map(|item| (id, item, generation_index, vector)));
        }
        if self.keeps_other_generations() {
            for &(id, _, generation_index, vector) in &current_entries {
                // An earlier entry may have copied the item.
                if let Some(item) = self.find_item(id) {
                    self.overwrite_vectors(item, &[(generation_index, vector)].into());
                }
            }
            return Ok(current_entries.len());
        }
        let mut selected = BTreeMap::<_, (NewVectors, usize)>::new();
        for (_, item, generation_index, vector) in current_entries {
            let (vectors, entry_count) = selected.entry(item).or_default();
            if self.discards_superseded_vectors()
                && has_conflict(vectors, &[(generation_index, vector)].into())
            {
                vectors.clear();
            }
            vectors.insert(generation_index, vector);
            *entry_count += 1;
        }
        let mut changes = Vec::with_capacity(selected.len());
        for (&item, (vectors, entry_count)) in &selected {
            let is_replacement = self.has_different_vector(item, vectors);
            // Skipping instead of refusing lets a batch be embedded twice with unequal rounding.
            if is_replacement && self.find_omitted_vector(item, vectors).is_some() {
                continue;
            }
            if is_replacement && self.needs_explicit_removal() && !replaceable_items.contains(&item)
            {
                return Err(self.create_replacement_refusal(item, vectors));
            }
            changes.push((item, vectors, is_replacement, entry_count));
        }
        let replacements = changes.iter().filter(|change| change.2);
        let sizes = replacements.map(|change| self.view.items.get_content_length(change.0));
        check_copied_bytes(sizes.sum())?;
        let mut attached_count = 0;
        for (item, vectors, is_replacement, entry_count) in changes {
            self.store_vectors(item, vectors, is_replacement, None);
            attached_count += entry_count;
        }
        Ok(attached_count)
    }

    /// Returns whether `entry` names embedded fields and the item has their values. Adds the size of
    /// the payload that it reads to `compared_bytes`.
    fn has_embedded_fields(
        &self,
        item: Location,
        entry: &BackfillVector,
        compared_bytes: &mut usize,
    ) -> bool {
        if entry.embedded_fields.is_empty()
            || self.view.format_version < CLUSTER_VERSION_4
            || *compared_bytes >= MAX_COMPARED_BYTES
        {
            return false;
        }
        *compared_bytes += self.view.items.get_content_length(item);
        entry.matches_embedded_fields(&self.view.items.get_payload(item), self.view.format_version)
            || is_enabled(Mutation::AcceptChangedEmbeddedFields)
    }

    /// Returns the item's sparse section with `vectors`, unless that equals the stored one.
    fn compute_changed_section(
        &self,
        item: Location,
        vectors: &[&SparseVector],
    ) -> Option<Vec<u8>> {
        let stored = self.view.items.get_section(item);
        let section = merge_section(&self.view.config.spec, &stored, vectors.iter().copied());
        (section != *stored).then_some(section)
    }

    /// Returns whether the entry has the semantics of release 0.1.0.
    fn keeps_other_generations(&self) -> bool {
        self.view.format_version < CLUSTER_VERSION_2 || is_enabled(Mutation::KeepStaleVectors)
    }

    /// Returns whether a different vector also supersedes those that precede it in the same request.
    fn discards_superseded_vectors(&self) -> bool {
        self.view.format_version >= CLUSTER_VERSION_3
    }

    fn has_vector(&self, item: Location, generation_index: usize) -> bool {
        let generation = &self.view.generations[generation_index];
        generation.find_vector(&self.view.items, item).is_some()
    }

    /// Returns whether a request must allow the loss of a stored vector that it may not intend.
    fn needs_explicit_removal(&self) -> bool {
        self.view.format_version >= CLUSTER_VERSION_5
    }

    /// Returns the index of a generation that the item has and `vectors` lacks.
    fn find_omitted_vector(&self, item: Location, vectors: &NewVectors) -> Option<usize> {
        (0..self.view.generations.len())
            .find(|index| !vectors.contains_key(index) && self.has_vector(item, *index))
    }

    fn check_no_omitted_vector(&self, item: Location, vectors: &NewVectors) -> Result<()> {
        let omitted = self.find_omitted_vector(item, vectors);
        (omitted.filter(|_| self.needs_explicit_removal())).map_or(Ok(()), |index| {
            let error = Error::invalid_argument(format!(
                "the update replaces a vector, which would remove the item's vector {:?}; send \
                 that one too, or allow its removal with the header \
                 `x-raftvec-remove-omitted-vectors: true` (removes_omitted_vectors in gRPC)",
                self.view.generations[index].get_name()
            ));
            Err(add_id_context(error, self.view.items.get_key(item).id))
        })
    }

    fn create_replacement_refusal(&self, item: Location, vectors: &NewVectors) -> Error {
        let get_name = |&index: &usize| self.view.generations[index].get_name();
        let error = Error::invalid_argument(format!(
            "the backfill would replace the item's stored vectors of {:?}; name the generation \
             that it lacks, or allow the replacement with `replace` (replaces_vectors in gRPC)",
            Vec::from_iter(vectors.keys().map(get_name))
        ));
        add_id_context(error, self.view.items.get_key(item).id)
    }

    fn has_different_vector(&self, item: Location, vectors: &NewVectors) -> bool {
        vectors.iter().any(|(&generation_index, vector)| {
            let generation = &self.view.generations[generation_index];
            let stored = generation.find_vector(&self.view.items, item);
            stored.is_some_and(|stored| {
                // A vector that was read back is normalized already, and may change if that repeats.
                let values = self.view.read_vector_in_apply(generation_index, stored);
                values != vector.to_floats()
                    && values != StoredVector::new(vector, &generation.metadata.spec).values
            })
        })
    }

    fn check_active_generations(&self, item: Location, vectors: &NewVectors) -> Result<()> {
        let mut coverages = self.tenant.coverages.iter().enumerate();
        let omitted =
            coverages.find(|(index, coverage)| coverage.is_active && !vectors.contains_key(index));
        omitted.map_or(Ok(()), |(index, _)| {
            let error = Error::invalid_argument(format!(
                "the update replaces a vector, so it must also carry the active generation {:?}",
                self.view.generations[index].get_name()
            ));
            Err(add_id_context(error, self.view.items.get_key(item).id))
        })
    }

    /// Gives the item a new version and only `vectors`, or else attaches those that it lacks. A new
    /// sparse `section` also gives it a new version.
    fn store_vectors(
        &mut self,
        mut item: Location,
        vectors: &NewVectors,
        is_replacement: bool,
        section: Option<Vec<u8>>,
    ) {
        if is_replacement || section.is_some() {
            let (items, version) = (&self.view.items, self.get_new_version());
            let section = section.unwrap_or_else(|| items.get_section(item).into_owned());
            let payload = items.get_payload(item).to_vec();
            item =
                self.copy_item_with_section(item, version, &payload, &section, |_| !is_replacement);
        }
        for (&generation_index, vector) in vectors {
            if !self.has_vector(item, generation_index) {
                self.attach_vector(item, generation_index, vector);
            }
        }
    }

    /// Stores `vectors`, and keeps the item's version and its other vectors. An item row never
    /// changes its vector rows, so an item that has one of these generations is copied.
    fn overwrite_vectors(&mut self, mut item: Location, vectors: &NewVectors) {
        if vectors.keys().any(|&index| self.has_vector(item, index)) {
            let version = self.view.items.get_record(item).version;
            let payload = self.view.items.get_payload(item).to_vec();
            item = self.copy_item(item, version, &payload, |index| {
                !vectors.contains_key(&index)
            });
        }
        for (&generation_index, vector) in vectors {
            self.attach_vector(item, generation_index, vector);
        }
    }
}

/// A replacement copies what its item keeps, which the size of the request does not bound.
fn check_copied_bytes(byte_count: usize) -> Result<()> {
    if byte_count > MAX_REQUEST_BYTES {
        return Err(Error::invalid_argument(format!(
            "the items whose vectors are replaced have {byte_count} bytes of payloads and kept vectors on one shard; the limit is {MAX_REQUEST_BYTES}, so update them in parts"
        )));
    }
    Ok(())
}

/// Returns whether the two have different vectors for one generation.
fn has_conflict(earlier: &NewVectors, later: &NewVectors) -> bool {
    later.iter().any(|(generation_index, vector)| {
        (earlier.get(generation_index)).is_some_and(|known| known.values != vector.values)
    })
}

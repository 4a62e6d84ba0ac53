//! Lets an insertion depend on its id having been absent, and not deleted, since an earlier write.
//!
//! A marker is a set of absent ids. An insertion or a deletion removes its id from every marker, so
//! losing a marker can only prevent an insertion. Markers do not move with their tenant.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use raftvec_api::{ConditionalUpsert, Error, Item, Result, Target, UpsertMode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::State;
use super::items::ItemWriter;
use crate::item::Id;
use crate::view::View;

/// A tenant's oldest marker is dropped for one more. Every insertion searches all of them.
const MAX_MARKER_COUNT: usize = 8;
const MARKER_LIFETIME_S: u64 = 7 * 24 * 60 * 60;

/// By tenant name, oldest first. No list is empty.
pub(crate) type AbsenceMarkers = OrdMap<Arc<str>, Vec<AbsenceMarker>>;

#[derive(Clone, PartialEq)]
pub(crate) struct AbsenceMarker {
    /// Chosen by the client.
    pub id: u64,
    /// Under another layout, or after `force-rejoin`, this shard may have missed a write.
    pub layout_version: u64,
    pub layout_epoch: u64,
    /// The Unix time at which the first purge since the marker's creation started.
    pub first_purge_time_s: Option<u64>,
    /// Two ids with one hash leave the marker together.
    pub id_hashes: OrdSet<u64>,
}

impl AbsenceMarker {
    /// Only the entries of purges have times, so one purge starts the lifetime and another ends it.
    fn needs_purge(&self, time_s: u64) -> bool {
        (self.first_purge_time_s)
            .is_none_or(|start_s| time_s.abs_diff(start_s) >= MARKER_LIFETIME_S)
    }

    fn is_valid_as(&self, marker_id: u64, target: &Target, view: &View) -> bool {
        self.id == marker_id
            && self.layout_version == target.get_layout_version()
            && self.layout_epoch == view.last_override.layout_epoch
    }
}

fn hash_id(id: Id<'_>) -> u64 {
    match id {
        Id::Number(number) => xxh3_64_with_seed(&number.to_le_bytes(), 0),
        Id::Text(text) => xxh3_64_with_seed(text, 1),
    }
}

/// Returns the `version` that all of `items` have.
fn get_marker_id(items: &[Item]) -> Result<u64> {
    let marker_id = items.first().map_or(0, |item| item.version);
    match items.iter().find(|item| item.version != marker_id) {
        None => Ok(marker_id),
        Some(item) => Err(Error::invalid_argument(format!(
            "version is {} for one item and {marker_id} for another; expected one marker id",
            item.version
        ))),
    }
}

impl State {
    /// Adds the absent ids of `upsert` to their marker, and returns how many those are.
    pub(super) fn mark_absent_ids(
        &mut self,
        target: &Target,
        upsert: &ConditionalUpsert,
    ) -> Result<u64> {
        let items = &upsert.items;
        let (marker_id, mut id_hashes) = (get_marker_id(items)?, Vec::new());
        self.write_items(&target.tenant, |writer| {
            for item in items {
                let id = Id::from_message(item.id.as_ref())?;
                id_hashes.extend(writer.find_item(id).is_none().then(|| hash_id(id)));
            }
            Ok(0)
        })?;
        let view = &mut self.view;
        let markers = view.absence_markers.get(target.tenant.as_str());
        let mut markers = markers.cloned().unwrap_or_default();
        let is_valid = |marker: &AbsenceMarker| marker.is_valid_as(marker_id, target, view);
        let marked_count = id_hashes.len() as u64;
        match markers.iter_mut().find(|marker| is_valid(marker)) {
            Some(marker) => marker.id_hashes.extend(id_hashes),
            None if upsert.mode() == UpsertMode::ExtendMarker => {
                return Err(create_invalid_marker_error(marker_id, target));
            }
            None => markers.push(AbsenceMarker {
                id: marker_id,
                layout_version: target.get_layout_version(),
                layout_epoch: view.last_override.layout_epoch,
                first_purge_time_s: None,
                id_hashes: id_hashes.into_iter().collect(),
            }),
        }
        markers.drain(..markers.len().saturating_sub(MAX_MARKER_COUNT));
        (view.absence_markers).insert(target.tenant.as_str().into(), markers);
        Ok(marked_count)
    }
}

impl ItemWriter<'_> {
    /// Inserts those of `items` whose ids their marker has.
    pub fn insert_marked_items(&mut self, target: &Target, items: &[Item]) -> Result<usize> {
        let marker_id = get_marker_id(items)?;
        let marker = (self.absence_markers.iter())
            .find(|marker| marker.is_valid_as(marker_id, target, self.view))
            .ok_or_else(|| create_invalid_marker_error(marker_id, target))?;
        let mut selected = Vec::new();
        for item in items {
            let id = self.check_item(item, &mut vec![None; self.view.generations.len()])?;
            if marker.id_hashes.contains(&hash_id(id)) && self.find_item(id).is_none() {
                selected.push(item.clone());
            }
        }
        self.upsert_items(&selected)
    }

    /// Must accompany every insertion of `id`, and every deletion that names it.
    pub fn unmark_id(&mut self, id: Id<'_>) {
        for marker in &mut self.absence_markers {
            let hash = hash_id(id);
            // A removal would copy nodes even if it found nothing.
            if marker.id_hashes.contains(&hash) {
                marker.id_hashes.remove(&hash);
                self.has_unmarked_id = true;
            }
        }
    }
}

impl View {
    pub fn do_markers_need_purge(&self, time_s: u64) -> bool {
        (self.absence_markers.values().flatten()).any(|marker| marker.needs_purge(time_s))
    }

    /// Must follow the start of a purge at the Unix time `time_s`, which erases the dropped markers.
    pub fn expire_absence_markers(&mut self, time_s: u64) {
        for (name, mut markers) in std::mem::take(&mut self.absence_markers) {
            markers.retain_mut(|marker| {
                marker.first_purge_time_s.get_or_insert(time_s);
                !marker.needs_purge(time_s)
            });
            if !markers.is_empty() {
                self.absence_markers.insert(name, markers);
            }
        }
    }
}

fn create_invalid_marker_error(marker_id: u64, target: &Target) -> Error {
    Error::failed_precondition(format!(
        "marker {marker_id} of tenant {:?} is unknown or has expired, or the tenant has since had a \
         move, a restore, a deletion or a delete by filter; list and mark its absent ids again",
        target.tenant
    ))
}

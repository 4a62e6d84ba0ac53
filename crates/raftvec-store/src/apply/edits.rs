//! The writes that depend on the stored items: conditional upserts and payload edits.

use bytes::Bytes;
use raftvec_api::limits::{MAX_BATCH_ITEM_COUNT, MAX_EDITED_BYTES};
use raftvec_api::payload_edit::Selection;
use raftvec_api::{
    ConditionalUpsert, Error, ItemId, PayloadEdit, PayloadEditor, Result, UpsertMode, WritePlan,
    require_field,
};

use super::items::{ItemWriter, add_id_context};
use crate::item::Id;
use crate::rows::Location;
use crate::view::View;
use crate::write_plan::{PlannedFilter, create_outdated_plan_error};

/// Editing this many items, or items of [`STEP_EDITED_BYTES`], takes a few milliseconds. All replicas
/// must use equal values.
const STEP_EDITED_COUNT: usize = 512;
const STEP_EDITED_BYTES: usize = 2 << 20;
/// An entry with a plan may do this many steps' work, because items have changed since the plan.
const MAX_ENTRY_STEP_COUNT: usize = 2;

/// The items that an edit has visited.
#[derive(Clone, Copy, Default)]
pub(crate) struct EditSize {
    item_count: usize,
    /// Their vectors, and the larger of each one's old and new payload.
    pub bytes: usize,
}

impl EditSize {
    pub fn exceeds_steps(&self, step_count: usize) -> bool {
        self.item_count > step_count * STEP_EDITED_COUNT
            || self.bytes > step_count * STEP_EDITED_BYTES
    }
}

impl ItemWriter<'_> {
    pub fn upsert_conditionally(
        &mut self,
        upsert: &ConditionalUpsert,
        plan: Option<&WritePlan>,
    ) -> Result<usize> {
        let condition =
            PlannedFilter::for_apply(self.view, &self.tenant, upsert.condition.as_ref(), plan)?;
        let mut selected = Vec::new();
        for item in &upsert.items {
            // Skipped items are checked too, so that all shards of a batch reach the same verdict.
            let id = self.check_item(item, &mut vec![None; self.view.generations.len()])?;
            let is_selected = match (self.find_item(id), upsert.mode()) {
                (None, mode) => matches!(mode, UpsertMode::InsertOrUpdate | UpsertMode::InsertOnly),
                (Some(_), UpsertMode::InsertOnly) => false,
                (Some(existing), UpsertMode::UpdateAtVersion)
                    if self.view.items.get_record(existing).version != item.version =>
                {
                    false
                }
                (Some(existing), _) => condition.matches_item(self.view, existing)?,
            };
            selected.extend(is_selected.then(|| item.clone()));
        }
        self.upsert_items(&selected)
    }

    pub fn check_existence(&self, ids: &[&ItemId]) -> Result<()> {
        for &id in ids {
            if self.find_item(Id::from_message(Some(id))?).is_none() {
                return Err(Error::not_found(format!("id {id} does not exist")));
            }
        }
        Ok(())
    }

    pub fn edit_payloads(&mut self, edit: &PayloadEdit, plan: Option<&WritePlan>) -> Result<usize> {
        let editor = PayloadEditor::compile(require_field("change", edit.change.as_ref())?)?;
        if edit.is_dry_run {
            // The plan has checked the limits, and has no refusal.
            return Ok(0);
        }
        let locations = match require_field("selection", edit.selection.as_ref())? {
            Selection::Ids(list) => self.find_items(&list.ids)?,
            Selection::Filter(filter) => self.find_matches(filter, plan)?,
        };
        // An entry without a plan may edit too much to keep it all until the checks have passed.
        let mut first_payloads = Vec::new();
        self.view
            .compute_payloads(&editor, &locations, |size, payload| {
                if !size.exceeds_steps(MAX_ENTRY_STEP_COUNT) {
                    first_payloads.push(payload);
                } else if plan.is_some() {
                    return Err(create_outdated_plan_error());
                }
                Ok(())
            })?;
        self.prefetch_copied_vectors(&locations);
        let mut first_payloads = first_payloads.into_iter();
        for &location in &locations {
            let payload = first_payloads.next().unwrap_or_else(|| {
                let payload = editor.edit_payload(&self.view.items.get_payload(location));
                payload.expect("the same edit has succeeded before")
            });
            self.copy_item(location, self.get_new_version(), &payload, |_| true);
        }
        Ok(locations.len())
    }
}

impl View {
    /// Passes each edited payload to `visit`, with the size so far, and enforces the limits of an edit.
    pub fn compute_payloads(
        &self,
        editor: &PayloadEditor,
        locations: &[Location],
        mut visit: impl FnMut(EditSize, Bytes) -> Result<()>,
    ) -> Result<()> {
        let create_limit_error = || {
            Error::invalid_argument(format!(
                "the payload edit selects {} items on one shard; the limits are {MAX_BATCH_ITEM_COUNT} items and {MAX_EDITED_BYTES} bytes of payloads and vectors, so edit them in parts",
                locations.len()
            ))
        };
        if locations.len() > MAX_BATCH_ITEM_COUNT {
            return Err(create_limit_error());
        }
        let mut size = EditSize::default();
        locations.iter().try_for_each(|&location| {
            let payload = self.compute_payload(editor, location, &mut size)?;
            let later_bytes = (locations.len() - size.item_count) * self.get_item_vector_bytes();
            if size.bytes + later_bytes > MAX_EDITED_BYTES {
                return Err(create_limit_error());
            }
            visit(size, payload)
        })
    }

    /// Returns an item's edited payload, and adds the item to `size`.
    pub fn compute_payload(
        &self,
        editor: &PayloadEditor,
        item: Location,
        size: &mut EditSize,
    ) -> Result<Bytes> {
        let payload = &self.items.get_payload(item);
        let edited = editor.edit_payload(payload);
        let edited = edited.map_err(|error| add_id_context(error, self.items.get_key(item).id))?;
        size.item_count += 1;
        size.bytes += edited.len().max(payload.len())
            + self.get_item_vector_bytes()
            + self.items.get_record(item).get_section_bytes();
        Ok(edited)
    }

    pub fn get_item_vector_bytes(&self) -> usize {
        let specs = self
            .generations
            .iter()
            .map(|generation| &generation.metadata.spec);
        specs
            .map(|spec| spec.dimension as usize * size_of::<f32>())
            .sum()
    }
}

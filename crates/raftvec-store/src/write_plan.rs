//! Evaluates the filter of a write before its log entry is proposed.
//!
//! A [`WritePlan`] lists the matching rows at one position. Rows never change, so at any later one
//! the matches are those rows that are still live, and the matches among the rows appended since.
//! `apply` therefore tests only the latter, and defers the write if they are too many. That holds only
//! while the filter keeps its meaning, which the plan's [`PlanBasis`] records.

use std::cell::Cell;
use std::collections::BTreeSet;

use raftvec_api::limits::MAX_REQUEST_BYTES;
use raftvec_api::payload_edit::Selection;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    CLUSTER_VERSION_5, Error, Filter, ItemId, PayloadEditor, PayloadFieldType, PlanBasis,
    Predicate, Result, UpdateVectors, WritePlan, require_field,
};
use raftvec_resources::Deadline;
use roaring::RoaringTreemap;

use crate::apply::{EditSize, STEP_DELETED_COUNT};
use crate::filter::ItemFilter;
use crate::read::check_deadline;
use crate::rows::Location;
use crate::tenant::Tenant;
use crate::view::View;

/// What one entry may spend on filters: a few milliseconds. A row costs its payload's size plus
/// [`ROW_COST`], for each condition. All replicas must use equal values.
const MAX_APPLY_COST: usize = 4 << 20;
pub(crate) const ROW_COST: usize = 128;

/// Returns the error of a write that has had no effect, and that its leader should propose again.
pub(crate) fn create_deferral(reason: &str) -> Error {
    Error {
        is_deferred: true,
        ..Error::overloaded(reason)
    }
}

pub(crate) fn create_outdated_plan_error() -> Error {
    create_deferral("the tenant's items changed while the write was prepared")
}

/// `row_numbers` must ascend.
pub(crate) fn encode_rows(row_numbers: impl Iterator<Item = u64>) -> Vec<u8> {
    let rows = RoaringTreemap::from_sorted_iter(row_numbers).expect("row numbers ascend");
    let mut bytes = Vec::new();
    (rows.serialize_into(&mut bytes)).expect("writing to a vector cannot fail");
    bytes
}

/// An empty string is the empty set.
pub(crate) fn decode_rows(bytes: &[u8]) -> Result<RoaringTreemap> {
    if bytes.is_empty() {
        return Ok(RoaringTreemap::new());
    }
    RoaringTreemap::deserialize_from(bytes)
        .map_err(|error| Error::invalid_argument(format!("matching_rows is malformed: {error}")))
}

/// A plan, and what the leader needs to know to admit it.
#[derive(Clone, Debug, Default)]
pub struct PreparedWrite {
    /// Goes into the log entry.
    pub plan: WritePlan,
    /// The size of the rows that a payload edit or a vector update copies. A sparse section counts
    /// twice, because its postings can be larger than it.
    pub copied_bytes: u64,
    /// The number of stored items that the write selects.
    pub match_count: u64,
}

/// The items that an operation depends on.
pub(crate) struct Dependencies<'a> {
    pub filter: Option<&'a Filter>,
    /// `None` for all items of the tenant.
    pub ids: Option<Vec<&'a ItemId>>,
}

impl<'a> Dependencies<'a> {
    /// Returns `None` if the size of the operation bounds its work.
    pub fn find(operation: &'a Operation) -> Option<Self> {
        let (filter, ids) = match operation {
            Operation::DeleteByFilter(filter) => (Some(filter), None),
            Operation::DeleteTenant(_) => (None, None),
            Operation::EditPayload(edit) => match edit.selection.as_ref()? {
                Selection::Filter(filter) => (Some(filter), None),
                Selection::Ids(list) => (None, Some(list.ids.iter().collect())),
            },
            _ if operation.is_replacement() => (operation.find_filter(), None),
            Operation::ConditionalUpsert(upsert) => {
                let ids = upsert.items.iter().flat_map(|item| &item.id);
                (Some(upsert.condition.as_ref()?), Some(ids.collect()))
            }
            Operation::UpdateVectors(update) => {
                let ids = update.items.iter().flat_map(|item| &item.id);
                (update.condition.as_ref(), Some(ids.collect()))
            }
            _ => return None,
        };
        Some(Self { filter, ids })
    }
}

/// A filter whose result is known for the rows that a plan covers.
pub(crate) struct PlannedFilter {
    predicate: Predicate,
    matching_rows: RoaringTreemap,
    /// The plan covers the rows below this one.
    next_row_number: u64,
    /// `None` if any number of rows may be tested.
    remaining_cost: Option<Cell<usize>>,
    deadline: Deadline,
}

impl PlannedFilter {
    /// Creates the filter of a log entry. Without a plan its work is unbounded, as in release 0.1.0.
    pub fn for_apply(
        view: &View,
        tenant: &Tenant,
        filter: Option<&Filter>,
        plan: Option<&WritePlan>,
    ) -> Result<Self> {
        Ok(Self {
            remaining_cost: plan.map(|_| MAX_APPLY_COST.into()),
            ..Self::new(view, tenant, filter, plan, &Deadline::default())?
        })
    }

    fn new(
        view: &View,
        tenant: &Tenant,
        filter: Option<&Filter>,
        plan: Option<&WritePlan>,
        deadline: &Deadline,
    ) -> Result<Self> {
        let predicate = view.compile_filter(filter)?;
        // An item gains a vector without getting a new row.
        let tests_vectors = predicate.list_generations().next().is_some();
        let plan = plan.filter(|plan| {
            plan.tenant_id == tenant.id
                && view.has_planned_uuid_keys(plan)
                && (!tests_vectors || view.is_unchanged_since(tenant, plan))
        });
        Ok(Self {
            predicate,
            matching_rows: decode_rows(plan.map_or(&[], |plan| &plan.matching_rows))?,
            next_row_number: plan.map_or(0, |plan| plan.next_row_number),
            remaining_cost: None,
            deadline: deadline.clone(),
        })
    }

    /// Tests a live item. If the operation has ids, it must have one of them.
    pub fn matches_item(&self, view: &View, item: Location) -> Result<bool> {
        let row_number = view.items.get_row_number(item);
        if row_number < self.next_row_number {
            return Ok(self.matching_rows.contains(row_number));
        }
        if let Some(remaining_cost) = &self.remaining_cost {
            let row_cost = view.items.get_payload_length(item) + ROW_COST;
            let cost = row_cost * self.predicate.get_condition_count();
            let difference = remaining_cost.get().checked_sub(cost);
            remaining_cost.set(difference.ok_or_else(create_outdated_plan_error)?);
        }
        Ok(view.matches_item(&self.predicate, item, &self.deadline))
    }

    /// Lists the tenant's matches in ascending order.
    pub fn list_matches(self, view: &View, tenant: &Tenant) -> Result<Vec<Location>> {
        if self.next_row_number == 0 && self.remaining_cost.is_none() {
            let filter = ItemFilter::new(view, tenant, self.predicate, &self.deadline);
            return Ok(filter.list_sorted_matches());
        }
        let mut matches = Vec::from_iter(view.find_live_rows(tenant, self.matching_rows.iter()));
        for item in view
            .items
            .scan_tenant_since(tenant.id, self.next_row_number)
        {
            if self.matches_item(view, item)? {
                matches.push(item);
            }
        }
        matches.sort_unstable();
        matches.dedup();
        Ok(matches)
    }
}

fn count_vectors(tenant: &Tenant) -> u64 {
    tenant
        .coverages
        .iter()
        .map(|coverage| coverage.vector_count)
        .sum()
}

impl View {
    /// `candidates` are the live items among the operation's ids, if it has any, in ascending order.
    /// With a `previous` plan of the operation, only the rows since then are tested.
    pub fn prepare_write(
        &self,
        tenant: &Tenant,
        operation: &Operation,
        candidates: Option<Vec<Location>>,
        previous: Option<&WritePlan>,
        deadline: &Deadline,
    ) -> Result<PreparedWrite> {
        let filter = match operation {
            Operation::DeleteTenant(deletion) => self.find_remainder(deletion),
            _ => Dependencies::find(operation).and_then(|dependencies| dependencies.filter),
        };
        let filter = PlannedFilter::new(self, tenant, filter, previous, deadline)?;
        let matches = match candidates {
            Some(mut items) => {
                items.retain(|&item| filter.matches_item(self, item) == Ok(true));
                items
            }
            None => filter.list_matches(self, tenant)?,
        };
        let mut prepared = PreparedWrite {
            plan: self.create_plan(tenant, &matches),
            copied_bytes: 0,
            match_count: matches.len() as u64,
        };
        match operation {
            Operation::DeleteByFilter(_) | Operation::DeleteTenant(_) => {
                prepared.plan.is_bulk = matches.len() > STEP_DELETED_COUNT;
            }
            _ if operation.is_replacement() => {
                prepared.plan.is_bulk = matches.len() > STEP_DELETED_COUNT;
            }
            Operation::EditPayload(edit) => {
                let editor =
                    PayloadEditor::compile(require_field("change", edit.change.as_ref())?)?;
                let check_item = |size: EditSize, payload: bytes::Bytes| {
                    if !edit.is_dry_run {
                        prepared.copied_bytes = size.bytes as u64;
                        prepared.plan.is_bulk = size.exceeds_steps(1);
                    }
                    check_deadline(deadline, payload.len() + ROW_COST)
                };
                if let Err(error) = self.compute_payloads(&editor, &matches, check_item) {
                    prepared.plan.refusal = Some(error);
                    prepared.copied_bytes = 0;
                } else if !edit.is_dry_run {
                    let sizes = matches.iter().map(|&item| self.get_section_bytes(item));
                    prepared.copied_bytes += sizes.sum::<usize>() as u64;
                }
            }
            Operation::UpdateVectors(update) if !update.is_dry_run => {
                prepared.copied_bytes = self.estimate_copied_bytes(update, &matches) as u64;
            }
            _ => {}
        }
        // Work that was stopped has had arbitrary results.
        check_deadline(deadline, 0)?;
        Ok(prepared)
    }

    fn get_section_bytes(&self, item: Location) -> usize {
        self.items.get_record(item).get_section_bytes()
    }

    /// Returns an upper bound of [`PreparedWrite::copied_bytes`]. An update that only attaches missing
    /// dense vectors copies nothing.
    fn estimate_copied_bytes(&self, update: &UpdateVectors, matches: &[Location]) -> usize {
        let has_sparse_vector = (update.items.iter()).any(|entry| !entry.sparse_vectors.is_empty());
        let vectors = update.items.iter().flat_map(|entry| &entry.vectors);
        let generation_indexes = BTreeSet::from_iter(
            vectors.filter_map(|vector| self.resolve_generation(&vector.generation).ok()),
        );
        let is_copied = |item: &&Location| {
            let mut generations = generation_indexes
                .iter()
                .map(|&index| &self.generations[index]);
            has_sparse_vector
                || generations.any(|known| known.find_vector(&self.items, **item).is_some())
        };
        let (mut row_bytes, mut section_bytes) = (0, 0);
        for &item in matches.iter().filter(is_copied) {
            row_bytes += self.items.get_content_length(item) + self.get_item_vector_bytes();
            section_bytes += self.get_section_bytes(item);
        }
        // `apply` refuses an update that copies more.
        row_bytes.min(MAX_REQUEST_BYTES) + section_bytes.min(MAX_REQUEST_BYTES)
    }

    fn create_plan(&self, tenant: &Tenant, matches: &[Location]) -> WritePlan {
        let row_numbers = matches.iter().map(|&item| self.items.get_row_number(item));
        WritePlan {
            tenant_id: tenant.id,
            next_row_number: self.items.next_row_number,
            item_count: tenant.item_count,
            vector_count: count_vectors(tenant),
            matching_rows: encode_rows(row_numbers).into(),
            basis: self.create_plan_basis(tenant),
            ..WritePlan::default()
        }
    }

    fn create_plan_basis(&self, tenant: &Tenant) -> Option<PlanBasis> {
        let vector_counts = std::iter::zip(&self.generations, &tenant.coverages)
            .map(|(generation, coverage)| (generation.metadata.id, coverage.vector_count));
        (self.format_version >= CLUSTER_VERSION_5).then(|| PlanBasis {
            uuid_keys: self.iter_uuid_keys().cloned().collect(),
            vector_counts: vector_counts.collect(),
        })
    }

    fn iter_uuid_keys(&self) -> impl Iterator<Item = &String> {
        let uuid_type = i32::from(PayloadFieldType::Uuid);
        (self.indexed_keys.iter())
            .filter_map(move |(key, &field_type)| (field_type == uuid_type).then_some(key))
    }

    fn has_planned_uuid_keys(&self, plan: &WritePlan) -> bool {
        self.format_version < CLUSTER_VERSION_5
            || (plan.basis.as_ref()).is_some_and(|basis| self.iter_uuid_keys().eq(&basis.uuid_keys))
    }

    /// Returns whether the tenant has the items, vectors and `uuid` indexes that `plan` was made for.
    /// Without a new row, items can only be deleted and a generation can only gain vectors, so equal
    /// counts prove that neither has happened.
    pub fn is_unchanged_since(&self, tenant: &Tenant, plan: &WritePlan) -> bool {
        (tenant.id, tenant.item_count, count_vectors(tenant))
            == (plan.tenant_id, plan.item_count, plan.vector_count)
            && plan.basis == self.create_plan_basis(tenant)
            && self
                .items
                .scan_tenant_since(tenant.id, plan.next_row_number)
                .next()
                .is_none()
    }

    /// Iterates over the tenant's live items among `row_numbers`.
    pub fn find_live_rows(
        &self,
        tenant: &Tenant,
        row_numbers: impl Iterator<Item = u64>,
    ) -> impl Iterator<Item = Location> {
        let items = row_numbers.filter_map(|row_number| self.items.find_live_row(row_number));
        items.filter(|&item| self.items.get_record(item).tenant_id == tenant.id)
    }
}

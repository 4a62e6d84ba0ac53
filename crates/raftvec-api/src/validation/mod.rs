//! The checks on requests that need no stored state.

mod cluster_version;
mod field_checks;
mod formula;
mod query;
mod resharding;
mod sparse;

use prost::Message;

pub(crate) use self::field_checks::check_range;
pub use self::field_checks::require_field;
use self::field_checks::{check_batch, check_distinct, check_enum, check_name};
use self::sparse::check_sparse_vectors;
use crate::item::normalize_uuid;
use crate::json_syntax::check_json_object;
use crate::limits::*;
use crate::{
    BackfillVector, CollectionSpec, ConditionalUpsert, DeclareTenant, Error, Filter,
    GenerationChange, GenerationSpec, Item, ItemId, ItemVectors, Metric, PayloadEdit,
    PayloadEditor, PayloadFieldType, PayloadIndexChange, PayloadPath, Predicate, Projection,
    ReadRequest, Result, Target, UpsertMode, Vector, WriteId, WriteRequest, generation_change,
    item_id, payload_edit, payload_index_change, read_request, write_request,
};

impl WriteRequest {
    /// Checks everything that does not depend on the collection's state.
    pub fn validate(&self) -> Result<()> {
        use write_request::Operation;
        let target = require_field("target", self.target.as_ref())?;
        target.validate()?;
        self.write_id.iter().try_for_each(WriteId::validate)?;
        let operation = require_field("operation", self.operation.as_ref())?;
        check_range(
            "request size in bytes",
            operation.encoded_len(),
            0..=MAX_REQUEST_BYTES,
        )?;
        target.check_documents_embedded(|| operation.has_document())?;
        (operation.find_filter()).map_or(Ok(()), Filter::check_deterministic)?;
        if let Some(field) = operation.find_version_5_routing_field() {
            require_field("target.route", target.route.as_ref())
                .map_err(|error| error.add_context(field))?;
        }
        match operation {
            Operation::Upsert(upsert) => check_batch("items", &upsert.items, Item::validate),
            Operation::Delete(list) => check_batch("ids", &list.ids, ItemId::validate),
            Operation::DeleteByFilter(filter) => check_filter(Some(filter)),
            Operation::Backfill(backfill) => {
                check_batch("vectors", &backfill.vectors, BackfillVector::validate)
            }
            Operation::ConditionalUpsert(upsert) => upsert.validate(),
            Operation::UpdateVectors(update) => {
                check_filter(update.condition.as_ref())?;
                check_batch("items", &update.items, ItemVectors::validate)
            }
            Operation::EditPayload(edit) => edit.validate(),
            Operation::ChangePayloadIndex(change) => change.validate(&target.tenant),
            Operation::DeclareTenant(declaration) => {
                check_name("tenant", &target.tenant, 1)?;
                declaration.validate()
            }
            Operation::DeleteTenant(deletion) => {
                deletion
                    .remainder
                    .iter()
                    .try_for_each(Filter::check_deterministic)?;
                check_filter(deletion.remainder.as_ref())
            }
            Operation::MoveTenant(request) => request.validate(),
            Operation::MoveStep(step) => step.validate(target),
            Operation::RecordRefusal(record) => {
                require_field("target.route", target.route.as_ref())?;
                match &record.refusal {
                    Some(refusal) if refusal.to_recordable().as_ref() != Some(refusal) => Err(
                        Error::invalid_argument(format!("refusal cannot be recorded: {refusal}")),
                    ),
                    _ => Ok(()),
                }
            }
            Operation::FenceAliases(_) => Ok(()),
            Operation::FenceSequences(_) | Operation::FetchResult(_) => {
                require_field("write_id", self.write_id.as_ref()).map(drop)
            }
            Operation::CreateTenant(_) | Operation::MergeDeletedTenant(_) => {
                check_name("tenant", &target.tenant, 1)
            }
            Operation::SetTenantPolicy(_) if target.tenant.is_empty() => Ok(()),
            Operation::SetTenantPolicy(_) => Err(Error::invalid_argument(format!(
                "tenant {:?} is set, but the tenant policy applies to all tenants",
                target.tenant
            ))),
            Operation::ChangeGeneration(change) => change.validate(&target.tenant),
        }
    }
}

impl ReadRequest {
    /// Checks everything that does not depend on the collection's state.
    pub fn validate(&self) -> Result<()> {
        use read_request::Operation;
        let target = require_field("target", self.target.as_ref())?;
        target.validate()?;
        check_range(
            "request size in bytes",
            self.encoded_len(),
            0..=MAX_REQUEST_BYTES,
        )?;
        let operation = require_field("operation", self.operation.as_ref())?;
        target.check_documents_embedded(|| operation.has_document())?;
        if self.view_pin.is_some() {
            require_field("target.route", target.route.as_ref())?;
        }
        match operation {
            Operation::Query(query) => {
                if query.view.is_some() {
                    require_field("target.route", target.route.as_ref())?;
                }
                query.validate()
            }
            Operation::Get(get) => {
                if get.position.is_some() {
                    require_field("target.route", target.route.as_ref())?;
                }
                get.projection.iter().try_for_each(Projection::validate)?;
                check_batch("ids", &get.ids, ItemId::validate)
            }
            Operation::Scroll(scroll) => {
                scroll.start_id.iter().try_for_each(ItemId::validate)?;
                check_range("limit", scroll.limit as usize, 1..=MAX_BATCH_ITEM_COUNT)?;
                scroll
                    .projection
                    .iter()
                    .try_for_each(Projection::validate)?;
                check_filter(scroll.filter.as_ref())
            }
            Operation::Count(count) => check_filter(count.filter.as_ref()),
            Operation::Facet(facet) => {
                PayloadPath::parse(&facet.key)?;
                check_range("limit", facet.limit as usize, 1..=MAX_FACET_VALUE_COUNT)?;
                check_filter(facet.filter.as_ref())
            }
            Operation::OrderedScroll(scroll) => {
                require_field("order", scroll.order.as_ref())?.compile()?;
                check_range("limit", scroll.limit as usize, 1..=MAX_BATCH_ITEM_COUNT)?;
                scroll
                    .projection
                    .iter()
                    .try_for_each(Projection::validate)?;
                check_filter(scroll.filter.as_ref())
            }
            Operation::Describe(_) => Ok(()),
            Operation::ExportRows(export) => export.validate(&self.target),
            Operation::ListPlacements(query) => query.validate(&self.target),
        }
    }
}

impl crate::UpdateAliasesRequest {
    /// Checks everything that does not depend on the cluster's state.
    pub fn validate(&self) -> Result<()> {
        use crate::alias_change::Kind;
        check_range("number of changes", self.changes.len(), 1..=MAX_ALIAS_COUNT)?;
        self.changes.iter().try_for_each(|change| {
            check_name("alias", &change.alias, 1)?;
            match &change.kind {
                Some(Kind::Collection(name)) => check_name("collection", name, 1),
                Some(Kind::NewName(name)) => check_name("new alias", name, 1),
                None => Ok(()),
            }
        })
    }
}

impl CollectionSpec {
    /// Checks everything that does not depend on the cluster's state.
    pub fn validate(&self) -> Result<()> {
        check_name("collection", &self.name, 1)?;
        check_range(
            "shard_count",
            self.shard_count as usize,
            0..=MAX_SHARD_COUNT,
        )?;
        if self.target_shard_item_count > 0 {
            check_range(
                "target_shard_item_count",
                self.target_shard_item_count,
                MIN_TARGET_SHARD_ITEM_COUNT..=u64::MAX,
            )?;
        }
        let max_added_count = MAX_SHARD_COUNT - self.shard_count.max(1) as usize;
        check_range(
            "added_shard_count",
            self.added_shard_count as usize,
            0..=max_added_count * usize::from(!self.backup_id.is_empty()),
        )?;
        check_range(
            "replication_factor",
            self.replication_factor as usize,
            0..=MAX_REPLICATION_FACTOR,
        )?;
        check_range(
            "number of generations",
            self.generations.len(),
            1..=MAX_GENERATION_COUNT,
        )?;
        self.generations
            .iter()
            .try_for_each(GenerationSpec::validate)?;
        if self.generations.len() > 1 && self.generations.iter().any(|spec| spec.name.is_empty()) {
            return Err(Error::invalid_argument(
                "generation \"\" needs a name in a collection with several generations",
            ));
        }
        check_distinct("generation", &self.generations, |spec| &spec.name)?;
        self.validate_sparse_fields()
    }
}

impl GenerationSpec {
    fn validate(&self) -> Result<()> {
        check_name("generation", &self.name, 0)?;
        check_model_name(&self.model)?;
        check_range("dimension", self.dimension as usize, 1..=MAX_DIMENSION)?;
        check_enum::<crate::Datatype>("datatype", self.datatype)?;
        check_enum::<Metric>("metric", self.metric)
    }
}

impl write_request::Operation {
    /// Lists the ids that must exist for the operation to apply.
    pub fn list_required_ids(&self) -> Vec<&ItemId> {
        match self {
            Self::UpdateVectors(update) if update.requires_existing_ids => {
                update.items.iter().flat_map(|item| &item.id).collect()
            }
            Self::EditPayload(PayloadEdit {
                selection: Some(payload_edit::Selection::Ids(list)),
                requires_existing_ids: true,
                ..
            }) => list.ids.iter().collect(),
            _ => Vec::new(),
        }
    }
}

impl ConditionalUpsert {
    fn validate(&self) -> Result<()> {
        check_enum::<UpsertMode>("mode", self.mode)?;
        if self.delete_filter.is_some()
            && (self.condition.is_some() || self.mode() != UpsertMode::InsertOrUpdate)
        {
            return Err(Error::invalid_argument(
                "delete_filter takes neither a condition nor a mode",
            ));
        }
        check_filter(self.condition.as_ref().or(self.delete_filter.as_ref()))?;
        check_batch("items", &self.items, Item::validate)
    }
}

impl PayloadEdit {
    fn validate(&self) -> Result<()> {
        use payload_edit::Selection;
        PayloadEditor::compile(require_field("change", self.change.as_ref())?)?;
        match require_field("selection", self.selection.as_ref())? {
            Selection::Ids(list) => check_batch("ids", &list.ids, ItemId::validate),
            Selection::Filter(filter) => check_filter(Some(filter)),
        }
    }
}

impl PayloadIndexChange {
    fn validate(&self, tenant: &str) -> Result<()> {
        use payload_index_change::Kind;
        if !tenant.is_empty() {
            return Err(Error::invalid_argument(format!(
                "tenant {tenant:?} is set, but payload indexes apply to all tenants"
            )));
        }
        let key = match require_field("payload index change", self.kind.as_ref())? {
            Kind::Create(spec) => {
                check_enum::<PayloadFieldType>("field_type", spec.field_type)?;
                &spec.key
            }
            Kind::Drop(key) => key,
        };
        PayloadPath::parse(key).map(drop)
    }
}

impl GenerationChange {
    fn validate(&self, tenant: &str) -> Result<()> {
        use generation_change::Kind;
        match require_field("generation change", self.kind.as_ref())? {
            Kind::Add(_) | Kind::Rename(_) | Kind::Drop(_) | Kind::ForceDrop(_)
                if !tenant.is_empty() =>
            {
                Err(Error::invalid_argument(format!(
                    "tenant {tenant:?} is set, but add, rename and drop apply to all tenants"
                )))
            }
            Kind::Add(spec) => {
                check_name("generation", &spec.name, 1).and_then(|()| spec.validate())
            }
            Kind::Rename(name) => check_name("generation", name, 1),
            Kind::Activate(name)
            | Kind::Deactivate(name)
            | Kind::Drop(name)
            | Kind::ForceDrop(name) => check_name("generation", name, 0),
        }
    }
}

impl DeclareTenant {
    fn validate(&self) -> Result<()> {
        check_range(
            "number of shard_indexes",
            self.shard_indexes.len(),
            0..=MAX_SHARD_COUNT,
        )?;
        check_distinct("shard index", &self.shard_indexes, |index| index)
    }
}

impl Target {
    /// Returns how the router has resolved the collection's name, if that is or was an alias.
    pub fn find_alias_route(&self) -> Option<&crate::AliasRoute> {
        self.route.as_ref()?.alias.as_deref()
    }

    /// Checks the names of the collection and the tenant.
    pub fn validate(&self) -> Result<()> {
        check_name("collection", &self.collection, 1)?;
        if let Some(alias) = self.find_alias_route() {
            let name_count = alias.deleted_collections.lines().count();
            check_range(
                "number of deleted_collections",
                name_count,
                0..=MAX_FORMER_ALIAS_COUNT,
            )?;
        }
        check_name("tenant", &self.tenant, 0)
    }
}

impl WriteId {
    fn validate(&self) -> Result<()> {
        let unscoped_ids = &self.unscoped_client_ids;
        check_range(
            "the length of unscoped_client_ids",
            unscoped_ids.len(),
            0..=2,
        )?;
        let scoped_ids = self.alternate_client_id.iter().chain([&self.client_id]);
        for client_id in unscoped_ids.iter().chain(scoped_ids) {
            if client_id.len() != CLIENT_ID_BYTES {
                return Err(Error::invalid_argument(format!(
                    "client_id has {} bytes; expected {CLIENT_ID_BYTES}",
                    client_id.len()
                )));
            }
        }
        check_range(
            "lowest_outstanding_sequence",
            self.lowest_outstanding_sequence,
            0..=self.sequence,
        )
    }
}

impl ItemId {
    pub(crate) fn validate(&self) -> Result<()> {
        match require_field("id", self.kind.as_ref())? {
            item_id::Kind::Number(_) => Ok(()),
            item_id::Kind::Text(text) => {
                if let Some(normalized) = normalize_uuid(text) {
                    return Err(Error::invalid_argument(format!(
                        "id {text:?} is a UUID, so it must be written as {normalized:?}"
                    )));
                }
                check_range("id size in bytes", text.len(), 1..=MAX_ID_BYTES)
            }
        }
    }
}

impl Item {
    /// Checks everything that does not depend on the collection's state.
    pub fn validate(&self) -> Result<()> {
        check_item(&self.id, || {
            check_vectors(&self.vectors, 0)?;
            check_sparse_vectors(&self.sparse_vectors)?;
            check_payload(&self.payload)
        })
    }
}

impl ItemVectors {
    fn validate(&self) -> Result<()> {
        check_item(&self.id, || {
            check_vectors(&self.vectors, self.sparse_vectors.is_empty().into())?;
            check_sparse_vectors(&self.sparse_vectors)
        })
    }
}

impl crate::QueryCursor {
    fn validate(&self) -> Result<()> {
        if self.score.is_nan() {
            return Err(Error::invalid_argument("search_after.score is NaN"));
        }
        (self.id.iter().try_for_each(ItemId::validate))
            .map_err(|error| error.add_context("search_after"))
    }
}

impl BackfillVector {
    fn validate(&self) -> Result<()> {
        check_item(&self.id, || {
            self.check_embedded_fields()?;
            require_field("vector", self.vector.as_ref())?.validate()
        })
    }
}

impl Vector {
    fn validate(&self) -> Result<()> {
        check_name("generation", &self.generation, 0)?;
        check_model_name(&self.model)?;
        if !self.values.len().is_multiple_of(size_of::<f32>()) {
            return Err(Error::invalid_argument(format!(
                "vector has {} bytes, which is not a multiple of 4",
                self.values.len()
            )));
        }
        check_range("vector dimension", self.dimension(), 1..=MAX_DIMENSION)?;
        let is_valid = |value: f32| value.abs() <= MAX_VECTOR_VALUE;
        // A fold has no early exit, so it vectorizes.
        if !self
            .iter_floats()
            .fold(true, |all_valid, value| all_valid & is_valid(value))
            && let Some((index, value)) = self
                .iter_floats()
                .enumerate()
                .find(|&(_, value)| !is_valid(value))
        {
            return Err(Error::invalid_argument(format!(
                "vector value at index {index} is {value:e}; it must be a number with a magnitude of at most {MAX_VECTOR_VALUE:e}"
            )));
        }
        Ok(())
    }
}

/// Checks the size and the characters of a model's name, which may be empty.
pub fn check_model_name(model: &str) -> Result<()> {
    check_name("model", model, 0)
}

fn check_vectors(vectors: &[Vector], min_count: usize) -> Result<()> {
    check_range(
        "number of vectors",
        vectors.len(),
        min_count..=MAX_GENERATION_COUNT,
    )?;
    vectors.iter().try_for_each(Vector::validate)?;
    check_distinct("generation", vectors, |vector| &vector.generation)
}

fn check_item(id: &Option<ItemId>, check_contents: impl FnOnce() -> Result<()>) -> Result<()> {
    let id = require_field("id", id.as_ref())?;
    id.validate()?;
    check_contents().map_err(|error| error.add_context(format_args!("id {id}")))
}

fn check_filter(filter: Option<&Filter>) -> Result<()> {
    let Some(predicate) = filter.map(Predicate::compile).transpose()? else {
        return Ok(());
    };
    // The error for an unknown generation quotes its name.
    predicate.list_generations().try_for_each(|name| {
        check_range(
            "size of has_vector in bytes",
            name.len(),
            0..=MAX_NAME_BYTES,
        )
    })
}

pub(crate) fn check_payload_size(byte_count: usize) -> Result<()> {
    check_range("payload size in bytes", byte_count, 0..=MAX_PAYLOAD_BYTES)
}

pub(crate) fn check_payload(payload: &[u8]) -> Result<()> {
    if payload.is_empty() {
        return Ok(());
    }
    check_payload_size(payload.len())?;
    check_json_object(payload)
        .map_err(|error| Error::invalid_argument(format!("payload is not a JSON object: {error}")))
}

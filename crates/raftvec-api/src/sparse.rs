//! The rules for sparse fields that routers and shards share.

use crate::write_request::Operation;
use crate::{
    CollectionSpec, ConditionalUpsert, Document, Error, Item, ItemId, Result, ShardRoute,
    SparseVector, Upsert, move_step,
};

impl CollectionSpec {
    /// Returns the index in `sparse_fields` of the field called `name`, if there is one.
    pub fn get_sparse_field_index(&self, name: &str) -> Option<usize> {
        (self.sparse_fields.iter()).position(|field| field.name == name)
    }

    /// Like [`Self::get_sparse_field_index`], but fails with `NOT_FOUND`.
    pub fn find_sparse_field(&self, name: &str) -> Result<usize> {
        self.get_sparse_field_index(name).ok_or_else(|| {
            let names = Vec::from_iter(self.sparse_fields.iter().map(|field| &field.name));
            Error::not_found(format!(
                "sparse field {name:?} does not exist; the collection has {names:?}"
            ))
        })
    }

    /// Refuses a generation that has the name of a sparse field.
    pub fn check_generation_name(&self, name: &str) -> Result<()> {
        self.get_sparse_field_index(name).map_or(Ok(()), |_| {
            Err(Error::invalid_argument(format!(
                "generation {name:?} has the name of a sparse field"
            )))
        })
    }

    /// Refuses the `route` of a sender that would discard the collection's sparse vectors.
    pub fn check_sparse_support(&self, route: &ShardRoute) -> Result<()> {
        if route.supports_sparse_fields || self.sparse_fields.is_empty() {
            return Ok(());
        }
        Err(Error::failed_precondition(format!(
            "collection {:?} has sparse fields, which a proxy, command or Rust client of a release \
             before 0.4.0 does not support; use that of release {}",
            self.name,
            env!("CARGO_PKG_VERSION")
        )))
    }

    /// Refuses a write with a vector of a sparse field that the collection lacks.
    pub fn check_sparse_vectors(&self, operation: &Operation) -> Result<()> {
        (operation.iter_sparse_vectors())
            .try_for_each(|vector| self.find_sparse_field(&vector.field).map(drop))
    }
}

impl Operation {
    /// Iterates over the sparse vectors of all items.
    pub fn iter_sparse_vectors(&self) -> impl Iterator<Item = &SparseVector> {
        let (items, updates): (&[Item], &[_]) = match self {
            Self::Upsert(Upsert { items })
            | Self::ConditionalUpsert(ConditionalUpsert { items, .. }) => (items, &[]),
            Self::UpdateVectors(update) => (&[], &update.items),
            Self::MoveStep(step) => match &step.kind {
                Some(move_step::Kind::Import(import)) => (&import.items, &[]),
                _ => (&[], &[]),
            },
            _ => (&[], &[]),
        };
        (items.iter().flat_map(|item| &item.sparse_vectors))
            .chain(updates.iter().flat_map(|update| &update.sparse_vectors))
    }

    /// Lists the id and the sparse vectors of each item that a caller writes.
    pub fn list_sparse_vectors_mut(&mut self) -> Vec<(&Option<ItemId>, &mut [SparseVector])> {
        match self {
            Self::Upsert(Upsert { items })
            | Self::ConditionalUpsert(ConditionalUpsert { items, .. }) => Vec::from_iter(
                items
                    .iter_mut()
                    .map(|item| (&item.id, &mut item.sparse_vectors[..])),
            ),
            Self::UpdateVectors(update) => Vec::from_iter(
                update
                    .items
                    .iter_mut()
                    .map(|item| (&item.id, &mut item.sparse_vectors[..])),
            ),
            _ => Vec::new(),
        }
    }

    /// Returns whether a router has a text to embed.
    pub fn has_document(&self) -> bool {
        (self.iter_sparse_vectors()).any(|vector| vector.document.is_some())
    }
}

impl crate::read_request::Operation {
    /// Returns whether a router has a text to embed.
    pub fn has_document(&self) -> bool {
        let Self::Query(query) = self else {
            return false;
        };
        let mut vectors = query.iter_parts().flat_map(|part| &part.sparse_vector);
        vectors.any(|vector| vector.document.is_some())
    }
}

impl SparseVector {
    /// Creates a vector of `field` without validating it.
    pub fn new(field: impl Into<String>, indices: Vec<u32>, values: Vec<f32>) -> Self {
        Self {
            field: field.into(),
            indices,
            values,
            document: None,
        }
    }

    /// Returns the vector that a router computes from `text` with the default options.
    pub fn from_text(field: impl Into<String>, text: impl Into<String>) -> Self {
        let document = Document {
            text: text.into(),
            options: None,
        };
        Self {
            field: field.into(),
            document: Some(Box::new(document)),
            ..Self::default()
        }
    }
}

impl Item {
    /// Returns the item's vector of the sparse `field`.
    pub fn find_sparse_vector(&self, field: &str) -> Option<&SparseVector> {
        (self.sparse_vectors.iter()).find(|vector| vector.field == field)
    }
}

//! The checks on sparse fields, their vectors and their queries.

use prost::Message;

use super::field_checks::{check_distinct, check_enum, check_name, check_range};
use crate::limits::{
    MAX_BM25_OPTIONS_BYTES, MAX_SPARSE_FIELD_COUNT, MAX_SPARSE_TERM_COUNT, MAX_SPARSE_VALUE,
    MAX_WEIGHTED_SPARSE_VALUE,
};
use crate::{CollectionSpec, Error, Query, Result, SparseModifier, SparseVector, Target};

impl CollectionSpec {
    pub(super) fn validate_sparse_fields(&self) -> Result<()> {
        let fields = &self.sparse_fields;
        check_range(
            "number of sparse fields",
            fields.len(),
            0..=MAX_SPARSE_FIELD_COUNT,
        )?;
        for field in fields {
            check_name("sparse field", &field.name, 1)?;
            check_enum::<SparseModifier>("modifier", field.modifier)?;
        }
        check_distinct("sparse field", fields, |field| &field.name)?;
        (self.generations.iter()).try_for_each(|spec| self.check_generation_name(&spec.name))
    }
}

impl SparseVector {
    /// Checks everything that does not depend on the collection.
    pub fn validate(&self) -> Result<()> {
        self.validate_with_max_value(MAX_SPARSE_VALUE)
    }

    fn validate_with_max_value(&self, max_value: f32) -> Result<()> {
        check_name("sparse field", &self.field, 1)?;
        (self.check_terms(max_value))
            .map_err(|error| error.add_context(format_args!("sparse vector {:?}", self.field)))
    }

    fn check_terms(&self, max_value: f32) -> Result<()> {
        let term_count = self.indices.len();
        if let Some(document) = &self.document {
            check_range("number of indices beside a document", term_count, 0..=0)?;
            let options_bytes = document.options.as_ref().map_or(0, Message::encoded_len);
            check_range(
                "size of options in bytes",
                options_bytes,
                0..=MAX_BM25_OPTIONS_BYTES,
            )?;
        }
        check_range("number of indices", term_count, 0..=MAX_SPARSE_TERM_COUNT)?;
        if self.values.len() != term_count {
            return Err(Error::invalid_argument(format!(
                "values has {} elements, but indices has {term_count}",
                self.values.len()
            )));
        }
        for (position, &[previous, index]) in (1..).zip(self.indices.array_windows()) {
            if previous >= index {
                return Err(Error::invalid_argument(format!(
                    "indices[{position}] is {index}; it must be greater than the previous index, {previous}"
                )));
            }
        }
        let is_invalid = |value: &f32| value.is_nan() || value.abs() > max_value;
        self.values.iter().position(is_invalid).map_or(Ok(()), |position| {
            Err(Error::invalid_argument(format!(
                "values[{position}] is {:e}; it must be a number with a magnitude of at most {max_value:e}",
                self.values[position]
            )))
        })
    }
}

pub(super) fn check_sparse_vectors(vectors: &[SparseVector]) -> Result<()> {
    check_range(
        "number of sparse vectors",
        vectors.len(),
        0..=MAX_SPARSE_FIELD_COUNT,
    )?;
    vectors.iter().try_for_each(SparseVector::validate)?;
    check_distinct("sparse field", vectors, |vector| &vector.field)
}

impl Target {
    /// A shard would take a document for an empty vector.
    pub(super) fn check_documents_embedded(
        &self,
        has_document: impl FnOnce() -> bool,
    ) -> Result<()> {
        match self.route.is_some() && has_document() {
            true => Err(Error::invalid_argument(
                "a request with target.route cannot have a document",
            )),
            false => Ok(()),
        }
    }
}

impl Query {
    pub(super) fn validate_sparse_query(&self, vector: &SparseVector) -> Result<()> {
        if self.vector.is_some() {
            return Err(Error::invalid_argument(
                "the query has both vector and sparse_vector; set one of them",
            ));
        }
        vector.validate_with_max_value(match self.has_idf_weights {
            true => MAX_WEIGHTED_SPARSE_VALUE,
            false => MAX_SPARSE_VALUE,
        })
    }
}

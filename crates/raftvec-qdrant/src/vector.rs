//! The vectors of a request.

use std::collections::BTreeMap;

use bytes::Bytes;
use qdrant_client::qdrant::vector::Vector as Kind;
use qdrant_client::qdrant::vector_input::Variant;
use qdrant_client::qdrant::vectors::VectorsOptions;
use qdrant_client::qdrant::{Document, SparseIndices, SparseVector, Vector, VectorInput, Vectors};
use raftvec_api::{Error, Result};
use serde_json::Value;

use crate::value::{
    convert_id, convert_map, create_unsupported_error, object, refuse_fields, require_field,
};

/// The packed values of a request's dense vectors. The JSON has `[index]` in place of each.
#[derive(Default)]
pub struct DenseVectors(pub Vec<Bytes>);

impl DenseVectors {
    fn add_vector(&mut self, values: &[f32]) -> Value {
        (self.0).push(Bytes::copy_from_slice(bytemuck::cast_slice(values)));
        [self.0.len() - 1].into()
    }

    /// The vector is sparse if it has `indices`.
    pub fn convert_values(&mut self, values: Vec<f32>, indices: Option<SparseIndices>) -> Value {
        match indices {
            Some(indices) => object! {"indices": indices.data, "values": values},
            None => self.add_vector(&values),
        }
    }

    pub fn convert_input(&mut self, input: VectorInput) -> Result<Value> {
        self.convert_kind(match require_field("the vector", input.variant)? {
            Variant::Id(id) => return convert_id(id),
            Variant::Dense(vector) => Kind::Dense(vector),
            Variant::Sparse(vector) => Kind::Sparse(vector),
            Variant::MultiDense(vector) => Kind::MultiDense(vector),
            Variant::Document(document) => Kind::Document(document),
            Variant::Image(image) => Kind::Image(image),
            Variant::Object(object) => Kind::Object(object),
        })
    }

    /// Visits named vectors in the order of their names, so that a retry has the same indexes.
    pub fn convert_vectors(&mut self, vectors: Option<Vectors>) -> Result<Value> {
        let vectors = vectors.and_then(|vectors| vectors.vectors_options);
        match require_field("vectors", vectors)? {
            VectorsOptions::Vector(vector) => {
                let value = self.convert_vector(vector)?;
                // An object at this level would be read as named vectors.
                Ok(object! {"": value})
            }
            VectorsOptions::Vectors(named) => (BTreeMap::from_iter(named.vectors).into_iter())
                .map(|(name, vector)| Ok((name, self.convert_vector(vector)?)))
                .collect(),
        }
    }

    pub fn convert_vector(&mut self, vector: Vector) -> Result<Value> {
        let Vector {
            data,
            indices,
            vectors_count,
            vector,
        } = vector;
        refuse_fields([("vectors_count", vectors_count.is_some())])?;
        match vector {
            None => Ok(self.convert_values(data, indices)),
            Some(kind) if data.is_empty() && indices.is_none() => self.convert_kind(kind),
            Some(_) => Err(Error::invalid_argument(
                "a vector has both the deprecated data or indices, and their replacement",
            )),
        }
    }

    fn convert_kind(&mut self, kind: Kind) -> Result<Value> {
        match kind {
            Kind::Dense(vector) => Ok(self.add_vector(&vector.data)),
            Kind::Sparse(SparseVector { values, indices }) => {
                Ok(self.convert_values(values, Some(SparseIndices { data: indices })))
            }
            Kind::Document(Document {
                text,
                model,
                options,
            }) => {
                let options = (!options.is_empty()).then(|| convert_map(options));
                Ok(object! {"text": text, "model": model, "options": options.transpose()?})
            }
            Kind::MultiDense(_) => Err(create_unsupported_error("multi_dense")),
            Kind::Image(_) => Err(create_unsupported_error("image")),
            Kind::Object(_) => Err(create_unsupported_error("object")),
        }
    }
}

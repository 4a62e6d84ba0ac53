//! The JSON form of a row's dense and sparse vectors.
//!
//! It is an array for the unnamed generation alone. Otherwise it is an object, with an array for each
//! generation and with `{"indices": [...], "values": [...]}` for each sparse field.

use std::fmt;

use raftvec_api::{Item, JsonSparseVector, SparseVector, Vector};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Serializes the vectors of an item.
pub(crate) struct VectorsOf<'a>(pub &'a Item);

impl Serialize for VectorsOf<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_vectors(Vector::to_floats, serializer)
    }
}

/// The parsed vectors of a row.
#[derive(Default)]
pub(crate) struct JsonVectors {
    pub dense: Vec<Vector>,
    pub sparse: Vec<SparseVector>,
}

impl<'de> Deserialize<'de> for JsonVectors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(VectorsVisitor)
    }
}

struct VectorsVisitor;

impl<'de> Visitor<'de> for VectorsVisitor {
    type Value = JsonVectors;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of numbers, or an object with one for each generation")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, array: A) -> Result<Self::Value, A::Error> {
        let values = Vec::deserialize(SeqAccessDeserializer::new(array))?;
        Ok(JsonVectors {
            dense: vec![Vector::new("", &values)],
            sparse: Vec::new(),
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        let mut vectors = JsonVectors::default();
        while let Some((name, vector)) = object.next_entry::<String, _>()? {
            match vector {
                None => {}
                Some(NamedVector::Dense(values)) => vectors.dense.push(Vector::new(name, &values)),
                Some(NamedVector::Sparse(vector)) => vectors.sparse.push(SparseVector::new(
                    name,
                    vector.indices().to_vec(),
                    vector.values().to_vec(),
                )),
            }
        }
        Ok(vectors)
    }
}

enum NamedVector {
    Dense(Vec<f32>),
    Sparse(raftvec_sparse::SparseVector),
}

impl<'de> Deserialize<'de> for NamedVector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(NamedVectorVisitor)
    }
}

struct NamedVectorVisitor;

impl<'de> Visitor<'de> for NamedVectorVisitor {
    type Value = NamedVector;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of numbers, or an object with indices and values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, array: A) -> Result<Self::Value, A::Error> {
        Vec::deserialize(SeqAccessDeserializer::new(array)).map(NamedVector::Dense)
    }

    /// Embedding libraries return the indices in any order.
    fn visit_map<A: MapAccess<'de>>(self, object: A) -> Result<Self::Value, A::Error> {
        let JsonSparseVector { indices, values }: JsonSparseVector =
            Deserialize::deserialize(MapAccessDeserializer::new(object))?;
        let vector = raftvec_sparse::SparseVector::from_unsorted(&indices, &values);
        vector.map(NamedVector::Sparse).map_err(de::Error::custom)
    }
}

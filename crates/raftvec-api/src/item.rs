//! Conversions for ids, vectors and metrics.

mod memory;

use std::cmp::Ordering;
use std::fmt;

use bytes::Bytes;
use serde::Serializer;
use serde::ser::SerializeMap;
use uuid::Uuid;

use crate::{Item, ItemId, Metric, Vector, item_id};

const _: () = assert!(
    cfg!(target_endian = "little"),
    "vectors and files are used in place as little-endian values"
);

impl From<u64> for ItemId {
    fn from(number: u64) -> Self {
        Self {
            kind: Some(item_id::Kind::Number(number)),
        }
    }
}

/// Returns the hyphenated, lower-case form of `text`, if it is another spelling of a UUID.
pub(crate) fn normalize_uuid(text: &str) -> Option<String> {
    let mut buffer = Uuid::encode_buffer();
    let uuid = Uuid::try_parse(text).ok()?;
    let normalized = uuid.hyphenated().encode_lower(&mut buffer);
    (normalized != text).then(|| normalized.to_owned())
}

impl From<String> for ItemId {
    /// Gives every spelling of a UUID the same id, as Qdrant's clients expect.
    fn from(text: String) -> Self {
        let text = normalize_uuid(&text).unwrap_or(text);
        Self {
            kind: Some(item_id::Kind::Text(text)),
        }
    }
}

impl From<&str> for ItemId {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl ItemId {
    /// Returns the id if it is a number.
    pub fn as_number(&self) -> Option<u64> {
        match self.kind {
            Some(item_id::Kind::Number(number)) => Some(number),
            _ => None,
        }
    }
}

impl fmt::Display for ItemId {
    /// Quotes and escapes a string id, so that it differs from a number and is safe in a log line.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.kind {
            Some(item_id::Kind::Number(number)) => write!(formatter, "{number}"),
            Some(item_id::Kind::Text(text)) => write!(formatter, "{text:?}"),
            None => formatter.write_str("(missing)"),
        }
    }
}

impl Vector {
    /// Packs `values`, which `generation` produced.
    pub fn new(generation: impl Into<String>, values: &[f32]) -> Self {
        Self {
            generation: generation.into(),
            values: Bytes::copy_from_slice(bytemuck::cast_slice(values)),
            model: String::new(),
        }
    }

    /// Names the model that produced the values. A generation of another model refuses them.
    #[must_use]
    pub fn with_model(mut self, model: impl Into<String>) -> Self {
        self.model = model.into();
        self
    }

    /// Returns the number of values.
    pub fn dimension(&self) -> usize {
        self.values.len() / size_of::<f32>()
    }

    /// Iterates over the values, whose bytes need not be aligned.
    pub fn iter_floats(&self) -> impl ExactSizeIterator<Item = f32> + '_ {
        let (chunks, _) = self.values.as_chunks();
        chunks.iter().map(|chunk| f32::from_le_bytes(*chunk))
    }

    /// Copies the values.
    pub fn to_floats(&self) -> Vec<f32> {
        self.iter_floats().collect()
    }
}

/// The JSON form of a sparse vector, in which a map's key names the field.
#[derive(serde::Deserialize, serde::Serialize)]
#[serde(deny_unknown_fields)]
pub struct JsonSparseVector<I = Vec<u32>, V = Vec<f32>> {
    /// As in [`crate::SparseVector`].
    pub indices: I,
    /// One for each index.
    pub values: V,
}

impl Item {
    /// Serializes the vectors: as an array for the unnamed generation alone, and otherwise as a map
    /// with an array for each generation and a [`JsonSparseVector`] for each sparse field.
    pub fn serialize_vectors<'a, S: Serializer, A: serde::Serialize>(
        &'a self,
        to_array: impl Fn(&'a Vector) -> A,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if let ([vector], []) = (&self.vectors[..], &self.sparse_vectors[..])
            && vector.generation.is_empty()
        {
            return to_array(vector).serialize(serializer);
        }
        let entry_count = self.vectors.len() + self.sparse_vectors.len();
        let mut map = serializer.serialize_map(Some(entry_count))?;
        for vector in &self.vectors {
            map.serialize_entry(&vector.generation, &to_array(vector))?;
        }
        for vector in &self.sparse_vectors {
            let (indices, values) = (&vector.indices, &vector.values);
            map.serialize_entry(&vector.field, &JsonSparseVector { indices, values })?;
        }
        map.end()
    }

    /// Returns the item's vector of `generation`.
    pub fn find_vector(&self, generation: &str) -> Option<&Vector> {
        self.vectors
            .iter()
            .find(|vector| vector.generation == generation)
    }
}

impl Metric {
    /// Orders two scores so that the nearer one is first.
    pub fn compare_scores(self, left: f32, right: f32) -> Ordering {
        match self {
            Self::Euclidean => left.total_cmp(&right),
            Self::Cosine | Self::Dot => right.total_cmp(&left),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_sort_before_strings() {
        let mut ids = [ItemId::from("1"), 10.into(), "".into(), 2.into()];
        ids.sort();
        assert_eq!(ids.map(|id| id.to_string()), ["2", "10", "\"\"", "\"1\""]);
    }

    #[test]
    fn unaligned_vector_is_decoded() {
        let bytes = Bytes::from([&[0], &*Vector::new("", &[1.5, -2.0]).values].concat());
        let vector = Vector {
            generation: String::new(),
            values: bytes.slice(1..),
            model: String::new(),
        };
        assert_eq!(vector.to_floats(), [1.5, -2.0]);
    }
}

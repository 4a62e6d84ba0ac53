//! Points and vectors in requests.
//!
//! Vectors stay raw text until the point's id is known, so that an error can name the id.

use std::fmt;

use bytes::Bytes;
use raftvec_api::limits::MAX_DIMENSION;
use raftvec_api::{BackfillVector, Error, Item, ItemId, ItemVectors, Result, SparseVector, Vector};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::body::JsonBody;
use super::bounded::BoundedList;
use super::sparse::parse_sparse_vector;
use super::{PointId, describe_mismatch, parse_json};

const MAX_OPTIONAL_FIELD_COUNT: usize = 64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Point<'a> {
    id: PointId,
    #[serde(borrow)]
    vector: &'a RawValue,
    payload: Option<&'a RawValue>,
}

impl Point<'_> {
    pub fn into_item(self, body: &JsonBody) -> Result<Item> {
        let NamedVectors {
            vectors,
            sparse_vectors,
        } = parse_item_vectors(body, &self.id.0, self.vector)?;
        Ok(Item {
            vectors,
            id: Some(self.id.0),
            payload: self
                .payload
                .map(|json| copy_payload(body, json))
                .transpose()?
                .unwrap_or_default(),
            version: 0,
            sparse_vectors,
        })
    }
}

/// The validation of the write checks the payload's syntax.
pub fn copy_payload(body: &JsonBody, json: &RawValue) -> Result<Bytes> {
    let payload = body.expand(json);
    raftvec_api::check_payload_keys(payload)?;
    Ok(Bytes::copy_from_slice(payload))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PointVectors<'a> {
    id: PointId,
    #[serde(borrow)]
    vector: &'a RawValue,
}

impl PointVectors<'_> {
    pub fn into_item_vectors(self, body: &JsonBody) -> Result<ItemVectors> {
        let NamedVectors {
            vectors,
            sparse_vectors,
        } = parse_item_vectors(body, &self.id.0, self.vector)?;
        Ok(ItemVectors {
            vectors,
            id: Some(self.id.0),
            sparse_vectors,
        })
    }
}

/// Points as parallel lists.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PointBatch<'a> {
    ids: BoundedList<PointId>,
    #[serde(borrow)]
    vectors: &'a RawValue,
    payloads: Option<BoundedList<Option<&'a RawValue>>>,
}

impl PointBatch<'_> {
    pub fn into_items(self, body: &JsonBody) -> Result<Vec<Item>> {
        let mut items = Vec::from_iter(self.ids.into_iter().map(|id| Item {
            id: Some(id.0),
            ..Item::default()
        }));
        for (generation, column) in split_by_generation(self.vectors)? {
            let BoundedList::<&RawValue>(vectors) =
                serde_json::from_str(column.get()).map_err(|_| {
                    Error::invalid_argument(describe_mismatch(
                        String::from_utf8_lossy(body.expand(column)),
                        "a list of vectors",
                    ))
                    .add_context("batch.vectors")
                })?;
            check_column_length("batch.vectors", vectors.len(), items.len())?;
            for (item, vector) in items.iter_mut().zip(vectors) {
                add_vector(
                    body,
                    generation.clone(),
                    vector,
                    &mut item.vectors,
                    &mut item.sparse_vectors,
                )
                .map_err(|error| {
                    error.add_context(format_args!("id {}", item.id.clone().unwrap_or_default()))
                })?;
            }
        }
        if let Some(BoundedList(payloads)) = self.payloads {
            check_column_length("batch.payloads", payloads.len(), items.len())?;
            for (item, payload) in items.iter_mut().zip(payloads) {
                item.payload = payload
                    .map(|json| copy_payload(body, json))
                    .transpose()?
                    .unwrap_or_default();
            }
        }
        Ok(items)
    }
}

fn check_column_length(field: &str, length: usize, id_count: usize) -> Result<()> {
    if length == id_count {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "{field} has {length} elements, but batch.ids has {id_count}"
    )))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackfillPoint<'a> {
    id: PointId,
    version: Option<u64>,
    #[serde(borrow)]
    vector: &'a RawValue,
    embedded_fields: Option<&'a RawValue>,
    optional_fields: Option<BoundedList<String, MAX_OPTIONAL_FIELD_COUNT>>,
}

impl BackfillPoint<'_> {
    pub fn into_vectors(
        self,
        body: &JsonBody,
        replaces_vectors: bool,
    ) -> Result<impl Iterator<Item = BackfillVector>> {
        let PointId(id) = self.id;
        let version = self.version.ok_or_else(|| {
            Error::invalid_argument(format!(
                "id {id}: version is missing; send the version that was returned with the payload that you embedded"
            ))
        })?;
        let NamedVectors {
            vectors,
            sparse_vectors,
        } = parse_item_vectors(body, &id, self.vector)?;
        if let Some(vector) = sparse_vectors.first() {
            return Err(Error::invalid_argument(format!(
                "id {id}: vector {:?} is sparse, which a backfill does not take; use points/vectors",
                vector.field
            )));
        }
        let embedded_fields = (self.embedded_fields.map(|json| copy_payload(body, json)))
            .transpose()
            .map_err(|error| error.add_context(format_args!("id {id}: embedded_fields")))?
            .unwrap_or_default();
        let optional_fields = self.optional_fields.map_or(Vec::new(), |names| names.0);
        Ok(vectors.into_iter().map(move |vector| BackfillVector {
            replaces_vectors,
            optional_fields: optional_fields.clone(),
            embedded_fields: embedded_fields.clone(),
            id: Some(id.clone()),
            version,
            vector: Some(vector),
        }))
    }
}

#[derive(Default)]
struct NamedVectors {
    vectors: Vec<Vector>,
    sparse_vectors: Vec<SparseVector>,
}

fn parse_item_vectors(body: &JsonBody, id: &ItemId, json: &RawValue) -> Result<NamedVectors> {
    let parse_entries = || {
        let mut named = NamedVectors::default();
        for (name, values) in split_by_generation(json)? {
            add_vector(
                body,
                name,
                values,
                &mut named.vectors,
                &mut named.sparse_vectors,
            )?;
        }
        Ok::<_, Error>(named)
    };
    parse_entries().map_err(|error| error.add_context(format_args!("id {id}")))
}

/// An object is a sparse vector, and anything else a dense one.
fn add_vector(
    body: &JsonBody,
    name: String,
    json: &RawValue,
    vectors: &mut Vec<Vector>,
    sparse_vectors: &mut Vec<SparseVector>,
) -> Result<()> {
    // A list would otherwise start with the capacity for four.
    if json.get().starts_with('{') {
        sparse_vectors.reserve_exact(usize::from(sparse_vectors.is_empty()));
        sparse_vectors.push(parse_sparse_vector(name, body.expand(json))?);
    } else {
        vectors.reserve_exact(usize::from(vectors.is_empty()));
        vectors.push(parse_vector(body, name, json)?);
    }
    Ok(())
}

/// An object is keyed by generation, and anything else belongs to the unnamed generation. Repeated
/// keys are kept, so that validation refuses them.
pub fn split_by_generation(json: &RawValue) -> Result<Vec<(String, &RawValue)>> {
    struct EntryVisitor;

    impl<'de> Visitor<'de> for EntryVisitor {
        type Value = Vec<(String, &'de RawValue)>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an object keyed by generation")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| map.next_entry().transpose()).collect()
        }
    }

    if !json.get().starts_with('{') {
        return Ok(vec![(String::new(), json)]);
    }
    json.deserialize_map(EntryVisitor)
        .map_err(|error| Error::invalid_argument(format!("vector: {error}")))
}

/// Parses a list of numbers straight into packed float32 values.
pub fn parse_vector(body: &JsonBody, generation: String, json: &RawValue) -> Result<Vector> {
    let values = match &body.dense_vectors {
        None => pack_numbers(body.expand(json)),
        Some(vectors) => Ok(vectors[parse_json::<[usize; 1]>(json.get().as_bytes())?[0]].clone()),
    };
    match values {
        Ok(values) => Ok(Vector {
            generation,
            values,
            model: String::new(),
        }),
        Err(message) => Err(Error::invalid_argument(format!(
            "vector {generation:?}: {message}"
        ))),
    }
}

fn pack_numbers(json: &[u8]) -> Result<Bytes, String> {
    let mut rest = json
        .strip_prefix(b"[")
        .map(<[u8]>::trim_ascii_start)
        .filter(|rest| !rest.starts_with(b"]"))
        .ok_or_else(|| {
            describe_mismatch(String::from_utf8_lossy(json), "a non-empty list of numbers")
        })?;
    let mut values = [[0; size_of::<f32>()]; MAX_DIMENSION];
    for index in 0..MAX_DIMENSION {
        let describe_element = || {
            let element = rest
                .split(|byte| b",]".contains(byte))
                .next()
                .unwrap_or(rest);
            let mismatch = describe_mismatch(String::from_utf8_lossy(element), "a finite float32");
            format!("index {index}: {mismatch}")
        };
        let number = fast_float2::parse_partial::<f32, _>(rest).ok();
        let (value, length) = number
            .filter(|(value, _)| value.is_finite())
            .ok_or_else(describe_element)?;
        values[index] = value.to_le_bytes();
        rest = match rest[length..].trim_ascii_start() {
            [b',', rest @ ..] => rest.trim_ascii_start(),
            b"]" => return Ok(Bytes::copy_from_slice(values[..=index].as_flattened())),
            _ => return Err(describe_element()),
        };
    }
    Err(format!("dimension exceeds the limit of {MAX_DIMENSION}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Vec<f32>, String> {
        pack_numbers(text.as_bytes()).map(|values| {
            Vector {
                values,
                ..Vector::default()
            }
            .to_floats()
        })
    }

    #[test]
    fn every_json_number_syntax_is_parsed() {
        let text = "[ 1,-0.5 ,\r\n\t2e3, 1E-2, 0.10000000149011612, 1e-60, -0 ]";
        assert_eq!(
            parse_text(text).unwrap(),
            [1.0, -0.5, 2000.0, 0.01, 0.1, 0.0, 0.0]
        );
    }

    #[test]
    fn dimension_is_limited() {
        let parse_zeros = |dimension| parse_text(&format!("{:?}", vec![0; dimension]));
        assert_eq!(parse_zeros(MAX_DIMENSION).unwrap().len(), MAX_DIMENSION);
        assert!(parse_zeros(MAX_DIMENSION + 1).is_err());
    }

    #[test]
    fn anything_but_a_flat_list_of_numbers_is_refused() {
        for text in [
            "[]",
            "[ ]",
            "1",
            "[[1,2]]",
            "[1,[2,3]]",
            r#"["1,2"]"#,
            r#""[1]""#,
            "[null]",
            "[0.5 0.5]",
            "[0.5,]",
            "[0.5,,0.5]",
            "[0.5.5]",
            "[0.5, NaN]",
            "[true]",
            "[1e39]",
            r#"{"indices":[1]}"#,
        ] {
            assert!(parse_text(text).is_err(), "{text}");
        }
    }
}

//! One row, and its JSON form.

use std::fmt;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use raftvec_api::{Item, ItemId, StoredPayload, find_field_range, item_id};
use serde::de::{self, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_path_to_error::Segment;

use crate::json_vectors::{JsonVectors, VectorsOf};

/// Bytes on each side of a syntax error that its message quotes.
const EXCERPT_RADIUS: usize = 20;

/// An item and its position in the input.
pub(crate) struct Row {
    pub position: Position,
    /// Empty if the row names none.
    pub tenant: String,
    pub item: Item,
    /// Set on the line of a deleted item in a list of `restore-items`, and otherwise 0.
    pub marker_id: u64,
}

/// Identifies a row in error messages.
#[derive(Clone, Copy, Default)]
pub(crate) struct Position {
    /// Line of the JSON Lines file, from 1.
    pub line_number: Option<u64>,
    /// Row of the .npy array, from 0.
    pub array_index: Option<u64>,
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = self.array_index.map(|index| format!("array row {index}"));
        let line = self.line_number.map(|number| format!("line {number}"));
        let parts: Vec<_> = row.into_iter().chain(line).collect();
        formatter.write_str(&parts.join(", metadata "))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonRow<'a> {
    id: JsonId,
    #[serde(alias = "shard_key")]
    tenant: Option<JsonId>,
    version: Option<u64>,
    marker: Option<u64>,
    vector: Option<JsonVectors>,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
}

impl Row {
    /// Parses one line of JSON. A vector without a name gets the empty generation name.
    pub fn parse(line_number: u64, text: &str) -> Result<Self> {
        ensure!(
            text.trim_start().starts_with('{'),
            "expected one JSON object on each line, but found {:?}",
            get_excerpt(text, 0)
        );
        let row: JsonRow = match serde_json::from_str(text) {
            Ok(row) => row,
            Err(error) => {
                return Self::parse_with_separate_payload(line_number, text)
                    .ok_or_else(|| describe_error(text, &error));
            }
        };
        let payload = row.payload.map_or("", RawValue::get);
        let vectors = row.vector.unwrap_or_default();
        Ok(Self {
            position: Position {
                line_number: Some(line_number),
                array_index: None,
            },
            tenant: match row.tenant {
                Some(JsonId(item_id::Kind::Number(number))) => number.to_string(),
                Some(JsonId(item_id::Kind::Text(text))) => text,
                None => String::new(),
            },
            marker_id: row.marker.unwrap_or_default(),
            item: Item {
                id: Some(match row.id.0 {
                    item_id::Kind::Number(number) => ItemId::from(number),
                    // This normalizes the spelling of a UUID.
                    item_id::Kind::Text(text) => ItemId::from(text),
                }),
                vectors: vectors.dense,
                payload: Bytes::copy_from_slice(payload.as_bytes()),
                version: row.version.unwrap_or_default(),
                sparse_vectors: vectors.sparse,
            },
        })
    }

    /// A `RawValue` cannot hold a stored payload that has `serde_json`'s reserved key.
    fn parse_with_separate_payload(line_number: u64, text: &str) -> Option<Self> {
        let range = find_field_range(text.as_bytes(), "payload")?;
        let payload = text.get(range.clone())?;
        serde_json::from_str::<serde_json::Map<_, _>>(payload).ok()?;
        let other_fields = [&text[..range.start], "null", &text[range.end..]].concat();
        let mut row = Self::parse(line_number, &other_fields).ok()?;
        row.item.payload = Bytes::copy_from_slice(payload.as_bytes());
        Some(row)
    }
}

/// Tracking the field's path is slow, so only a line that has failed is parsed with it.
fn describe_error(text: &str, error: &serde_json::Error) -> anyhow::Error {
    let deserializer = &mut serde_json::Deserializer::from_str(text);
    let field = match serde_path_to_error::deserialize::<_, JsonRow>(deserializer) {
        Err(error) if matches!(error.path().iter().next(), Some(Segment::Map { .. })) => {
            format!("field {}: ", error.path())
        }
        _ => String::new(),
    };
    let location = format!(" at line {} column {}", error.line(), error.column());
    if error.is_eof() {
        return anyhow!("the line ends before its JSON object does; each row must be on one line");
    }
    anyhow!(
        "{field}{} at column {}, near {:?}",
        error.to_string().trim_end_matches(&location),
        error.column(),
        get_excerpt(text, error.column())
    )
}

fn get_excerpt(text: &str, offset: usize) -> &str {
    let start = text.floor_char_boundary(offset.saturating_sub(EXCERPT_RADIUS));
    &text[start..text.ceil_char_boundary(offset + EXCERPT_RADIUS)]
}

/// Returns `item` as one line of JSON, without the parts that are empty or 0.
pub(crate) fn format_row(tenant: &str, item: &Item) -> Result<Vec<u8>> {
    format_marked_row(tenant, item, 0)
}

/// Like [`format_row`], with [`Row::marker_id`].
pub(crate) fn format_marked_row(tenant: &str, item: &Item, marker_id: u64) -> Result<Vec<u8>> {
    let mut serializer = serde_json::Serializer::new(Vec::new());
    let mut object = serializer.serialize_map(None)?;
    object.serialize_entry("id", &JsonId::from_message(item.id.clone())?)?;
    if !tenant.is_empty() {
        object.serialize_entry("tenant", tenant)?;
    }
    if item.version != 0 {
        object.serialize_entry("version", &item.version)?;
    }
    if marker_id != 0 {
        object.serialize_entry("marker", &marker_id)?;
    }
    if !item.vectors.is_empty() || !item.sparse_vectors.is_empty() {
        object.serialize_entry("vector", &VectorsOf(item))?;
    }
    if !item.payload.is_empty() {
        // In valid JSON, these characters occur only as white space.
        let payload = str::from_utf8(&item.payload)?.replace(['\r', '\n'], " ");
        object.serialize_entry("payload", &StoredPayload(payload.as_bytes()))?;
    }
    object.end()?;
    let mut line = serializer.into_inner();
    line.push(b'\n');
    Ok(line)
}

pub(crate) struct JsonId(pub item_id::Kind);

impl JsonId {
    pub fn from_message(id: Option<ItemId>) -> Result<Self> {
        let kind = id.and_then(|id| id.kind);
        kind.map(Self)
            .ok_or_else(|| anyhow!("the node returned an item without an id"))
    }
}

impl Serialize for JsonId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            item_id::Kind::Number(number) => number.serialize(serializer),
            item_id::Kind::Text(text) => text.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for JsonId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(IdVisitor).map(Self)
    }
}

struct IdVisitor;

impl Visitor<'_> for IdVisitor {
    type Value = item_id::Kind;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an unsigned 64-bit integer or a string")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Self::Value, E> {
        Ok(item_id::Kind::Number(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
        Ok(item_id::Kind::Text(text.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use raftvec_api::Vector;

    use super::*;

    #[test]
    fn float32_values_round_trip_exactly() {
        let values = (0..u32::MAX)
            .step_by(30_011)
            .chain([1 << 31])
            .map(f32::from_bits);
        let values: Vec<_> = values.filter(|value| value.is_finite()).collect();
        let item = Item {
            id: Some(u64::MAX.into()),
            vectors: vec![Vector::new("v1", &values)],
            ..Item::default()
        };
        let line = String::from_utf8(format_row("", &item).unwrap()).unwrap();
        assert!(Row::parse(1, &line).unwrap().item == item);
    }

    #[test]
    fn payload_with_the_reserved_key_round_trips() {
        let item = Item {
            id: Some("a".into()),
            payload: r#"{"m": {"$serde_json::private::RawValue": "1"}}"#.into(),
            version: 3,
            ..Item::default()
        };
        let line = String::from_utf8(format_row("acme", &item).unwrap()).unwrap();
        assert!(Row::parse(1, &line).unwrap().item == item);
        assert!(Row::parse(1, &line.replace("version", "unknown")).is_err());
        assert!(Row::parse(1, &line.replace(r#""1""#, "x")).is_err());
    }

    #[test]
    fn indented_payload_is_written_on_one_line() {
        let item = Item {
            id: Some("7".into()),
            payload: "{\r\n\"text\": \"a\\nb\"\n}\n".into(),
            ..Item::default()
        };
        assert_eq!(
            String::from_utf8(format_row("acme", &item).unwrap()).unwrap(),
            "{\"id\":\"7\",\"tenant\":\"acme\",\"payload\":{  \"text\": \"a\\nb\" }}\n"
        );
    }
}

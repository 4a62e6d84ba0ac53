//! Qdrant's JSON shapes, and their conversion to and from the API's messages.
//!
//! Request types deny unknown fields. A Qdrant field that only tunes speed is declared as
//! [`Ignored`], and one that would change a result as [`Unsupported`].

pub mod body;
pub mod bounded;
pub mod filter;
pub mod generation;
pub mod order;
pub mod output;
pub mod point;
pub mod ranking;
pub mod record;
pub mod sparse;

use raftvec_api::{Error, ItemId, Result, item_id};
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use self::bounded::Bounded;

/// The tenants of one query.
pub const MAX_SHARD_KEY_COUNT: usize = 100;
const MAX_QUOTED_VALUE_BYTES: usize = 100;

/// Parses JSON, with an error that names the field.
pub fn parse_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| {
        // Tracking the path costs an allocation for each key, so only a failed parse pays for it.
        let mut deserializer = serde_json::Deserializer::from_slice(body);
        let path = match serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
            Err(error) if error.path().iter().len() > 0 => error.path().to_string(),
            _ => "JSON".to_owned(),
        };
        Error::invalid_argument(format!("{path}: {error}"))
    })
}

/// Describes a value that is not what the field takes, without echoing all of a large one.
fn describe_mismatch(value: impl ToString, expected: &str) -> String {
    let mut text = value.to_string();
    if text.len() > MAX_QUOTED_VALUE_BYTES {
        text.truncate(text.floor_char_boundary(MAX_QUOTED_VALUE_BYTES));
        text.push_str("...");
    }
    format!("found {text}; expected {expected}")
}

/// A field that is accepted with any value and has no effect.
pub type Ignored = Option<IgnoredAny>;

/// A field that is refused unless it is absent or null.
pub type Unsupported = Option<NoValue>;

/// An [`Unsupported`] list or map, which may also be empty.
pub type UnsupportedEntries = Option<EmptyValue>;

const UNSUPPORTED_MESSAGE: &str = "this field is not supported";

pub enum NoValue {}

impl<'de> Deserialize<'de> for NoValue {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        Err(D::Error::custom(UNSUPPORTED_MESSAGE))
    }
}

/// `[]` or `{}`.
pub struct EmptyValue;

impl<'de> Deserialize<'de> for EmptyValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Bounded::<Value>::deserialize(deserializer)?.0 {
            Value::Array(elements) if elements.is_empty() => Ok(Self),
            Value::Object(fields) if fields.is_empty() => Ok(Self),
            _ => Err(D::Error::custom(UNSUPPORTED_MESSAGE)),
        }
    }
}

/// A tenant's name.
#[derive(Clone, Deserialize)]
#[serde(try_from = "Bounded<Value>")]
pub struct ShardKey(pub String);

impl TryFrom<Bounded<Value>> for ShardKey {
    type Error = String;

    fn try_from(Bounded(value): Bounded<Value>) -> Result<Self, String> {
        match value {
            Value::String(name) if !name.is_empty() => Ok(Self(name)),
            Value::Number(number) if number.is_u64() => Ok(Self(number.to_string())),
            Value::Array(mut keys) if keys.len() == 1 => Bounded(keys.remove(0)).try_into(),
            other => Err(describe_mismatch(
                other,
                "one non-empty string or unsigned integer",
            )),
        }
    }
}

/// An item's id as a JSON number or string.
#[derive(Deserialize)]
#[serde(try_from = "Bounded<Value>")]
pub struct PointId(pub ItemId);

impl TryFrom<Bounded<Value>> for PointId {
    type Error = String;

    fn try_from(Bounded(value): Bounded<Value>) -> Result<Self, String> {
        match (value.as_u64(), value) {
            (Some(number), _) => Ok(Self(number.into())),
            (_, Value::String(text)) => Ok(Self(text.into())),
            (_, other) => Err(describe_mismatch(
                other,
                "an id that is an unsigned 64-bit integer or a string",
            )),
        }
    }
}

impl From<PointId> for ItemId {
    fn from(id: PointId) -> Self {
        id.0
    }
}

impl Serialize for PointId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0.kind {
            Some(item_id::Kind::Number(number)) => serializer.serialize_u64(*number),
            Some(item_id::Kind::Text(text)) => serializer.serialize_str(text),
            None => serializer.serialize_none(),
        }
    }
}

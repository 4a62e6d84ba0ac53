//! Scalars, ids, shard keys and payloads of requests, as JSON.

use std::collections::HashMap;

use jiff::SignedDuration;
use jiff::civil::DateTime;
use prost_types::Timestamp;
use qdrant_client::qdrant::point_id::PointIdOptions;
use qdrant_client::qdrant::value::Kind;
use qdrant_client::qdrant::{self, PointId, ShardKey, ShardKeySelector, shard_key};
use raftvec_api::{Error, Result};
use serde_json::Value;

/// Builds an object without its null fields. Unlike `json!`, it moves the values.
macro_rules! object {
    ($($key:literal: $value:expr),* $(,)?) => {
        serde_json::Value::from_iter(
            [$(($key, serde_json::Value::from($value))),*]
                .into_iter()
                .filter(|(_, value)| !value.is_null()),
        )
    };
}
pub(crate) use object;

pub fn create_unsupported_error(field: &str) -> Error {
    Error::invalid_argument(format!("{field} is not supported"))
}

/// Fails for the first of `fields` that is set.
pub fn refuse_fields<const N: usize>(fields: [(&str, bool); N]) -> Result<()> {
    let field = fields.into_iter().find(|&(_, is_set)| is_set);
    field.map_or(Ok(()), |(name, _)| Err(create_unsupported_error(name)))
}

/// A `oneof` is also absent if a newer client has set a variant that this release does not know.
pub fn require_field<T>(field: &str, value: Option<T>) -> Result<T> {
    value.ok_or_else(|| {
        Error::invalid_argument(format!("{field} is missing, or of an unknown kind"))
    })
}

/// Returns null for an absent `value`.
pub fn convert_optional<T>(
    value: Option<T>,
    convert: impl FnOnce(T) -> Result<Value>,
) -> Result<Value> {
    value.map_or(Ok(Value::Null), convert)
}

pub fn convert_list<T>(
    field: &str,
    elements: Vec<T>,
    mut convert: impl FnMut(T) -> Result<Value>,
) -> Result<Value> {
    let values = elements.into_iter().enumerate().map(|(index, element)| {
        convert(element).map_err(|error| error.add_context(format_args!("{field}[{index}]")))
    });
    values.collect()
}

pub fn parse_enum<T: TryFrom<i32>>(field: &str, number: i32) -> Result<T> {
    T::try_from(number).map_err(|_| create_unsupported_error(&format!("{field} {number}")))
}

/// JSON would turn any other number into null, which stands for an absent field.
pub fn convert_float(field: &str, number: Option<impl Into<f64>>) -> Result<Value> {
    match number.map(Into::into) {
        Some(number) if !number.is_finite() => Err(Error::invalid_argument(format!(
            "{field} is {number}; it must be finite"
        ))),
        number => Ok(number.into()),
    }
}

pub fn convert_timestamp(timestamp: Timestamp) -> Result<Value> {
    const UNIX_EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
    let Timestamp { seconds, nanos } = timestamp;
    let datetime = (UNIX_EPOCH.checked_add(SignedDuration::from_secs(seconds)))
        .and_then(|datetime| datetime.checked_add(SignedDuration::from_nanos(nanos.into())))
        .map_err(|_| Error::invalid_argument(format!("timestamp {seconds} s is out of range")))?;
    Ok(format!("{datetime}Z").into())
}

pub fn convert_id(id: PointId) -> Result<Value> {
    Ok(match require_field("id", id.point_id_options)? {
        PointIdOptions::Num(number) => number.into(),
        PointIdOptions::Uuid(text) => text.into(),
    })
}

pub fn convert_shard_key(key: ShardKey) -> Result<Value> {
    Ok(match require_field("shard_key", key.key)? {
        shard_key::Key::Keyword(text) => text.into(),
        shard_key::Key::Number(number) => number.into(),
    })
}

pub fn convert_shard_keys(selector: Option<ShardKeySelector>) -> Result<Value> {
    convert_optional(selector, |selector| {
        let ShardKeySelector {
            shard_keys,
            fallback,
        } = selector;
        refuse_fields([("shard_key_selector.fallback", fallback.is_some())])?;
        convert_list("shard_keys", shard_keys, convert_shard_key)
    })
}

/// The keys are sorted, because clients encode a map in a different order for each attempt.
/// The decoder's nesting limit bounds the recursion.
pub fn convert_map(fields: HashMap<String, qdrant::Value>) -> Result<Value> {
    let entries = fields
        .into_iter()
        .map(|(key, value)| match convert_value(value) {
            Ok(value) => Ok((key, value)),
            Err(error) => Err(error.add_context(format_args!("key {key:.100}"))),
        });
    let mut object = entries.collect::<Result<serde_json::Map<_, _>>>()?;
    object.sort_keys();
    Ok(object.into())
}

fn convert_value(value: qdrant::Value) -> Result<Value> {
    Ok(match value.kind {
        None | Some(Kind::NullValue(_)) => Value::Null,
        Some(Kind::DoubleValue(number)) => convert_float("the value", Some(number))?,
        Some(Kind::IntegerValue(number)) => number.into(),
        Some(Kind::StringValue(text)) => text.into(),
        Some(Kind::BoolValue(boolean)) => boolean.into(),
        Some(Kind::StructValue(object)) => convert_map(object.fields)?,
        Some(Kind::ListValue(list)) => convert_list("", list.values, convert_value)?,
    })
}

//! Qdrant's `order_by`.

use raftvec_api::number::Kind;
use raftvec_api::{Number, Order};
use serde::Deserialize;
use serde_json::Value;

use super::bounded::Bounded;
use super::describe_mismatch;
use super::filter::convert_number;

/// A key, or `{key, direction, start_from}`.
#[derive(Deserialize)]
#[serde(try_from = "Bounded<Value>")]
pub struct JsonOrder(pub Order);

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderFields {
    key: String,
    direction: Option<Direction>,
    start_from: Option<Value>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Direction {
    Asc,
    Desc,
}

impl TryFrom<Bounded<Value>> for JsonOrder {
    type Error = String;

    fn try_from(Bounded(value): Bounded<Value>) -> Result<Self, String> {
        let fields = match value {
            Value::String(key) => OrderFields {
                key,
                ..OrderFields::default()
            },
            value => OrderFields::deserialize(value).map_err(|error| error.to_string())?,
        };
        let parse_start = |start: Value| {
            (start.as_number().cloned().and_then(convert_number))
                .or(start.as_str().and_then(Number::from_datetime))
                .ok_or_else(|| {
                    format!(
                        "start_from: {}",
                        describe_mismatch(start, "a number or a datetime")
                    )
                })
        };
        Ok(Self(Order {
            key: fields.key,
            is_descending: fields.direction == Some(Direction::Desc),
            start_value: fields.start_from.map(parse_start).transpose()?,
        }))
    }
}

pub fn format_number(number: Number) -> Option<serde_json::Number> {
    match number.kind? {
        Kind::Float(float) => serde_json::Number::from_f64(float),
        Kind::Signed(integer) => Some(integer.into()),
        Kind::Unsigned(integer) => Some(integer.into()),
    }
}

//! The order of items by their values at a payload key.

use std::cmp::Ordering;

use crate::datetime::{normalize_datetime, parse_datetime};
use crate::number::Kind;
use crate::validation::require_field;
use crate::{Error, ExactNumber, Number, Order, PayloadPath, PayloadValue, Result};

/// A validated [`Order`].
pub struct CompiledOrder {
    path: PayloadPath,
    is_descending: bool,
    start_value: Option<ExactNumber>,
}

impl Number {
    /// Returns the microseconds since the Unix epoch of the datetime `text`.
    pub fn from_datetime(text: &str) -> Option<Self> {
        parse_datetime(&normalize_datetime(text)).map(Self::from)
    }
}

impl From<ExactNumber> for Number {
    fn from(number: ExactNumber) -> Self {
        let integer = number.to_integer();
        (integer
            .and_then(|integer| i64::try_from(integer).ok())
            .map(Self::from))
        .or(integer
            .and_then(|integer| u64::try_from(integer).ok())
            .map(Self::from))
        .unwrap_or(number.to_float().into())
    }
}

impl Order {
    /// Checks the key and the start value.
    pub fn compile(&self) -> Result<CompiledOrder> {
        let convert_start =
            |start: Number| match *require_field("start_value", start.kind.as_ref())? {
                Kind::Float(float) if !float.is_finite() => Err(Error::invalid_argument(format!(
                    "start_value is {float}; it must be finite"
                ))),
                kind => Ok(kind.into()),
            };
        Ok(CompiledOrder {
            path: PayloadPath::parse_as(&self.key, true)?,
            is_descending: self.is_descending,
            start_value: self.start_value.map(convert_start).transpose()?,
        })
    }

    /// Orders two values of a result.
    pub fn compare_values(&self, left: Option<Number>, right: Option<Number>) -> Ordering {
        let [left, right] = [left, right].map(|number| number?.kind.map(ExactNumber::from));
        match self.is_descending {
            true => right.cmp(&left),
            false => left.cmp(&right),
        }
    }
}

impl CompiledOrder {
    /// Orders two values.
    pub fn compare_values(&self, left: ExactNumber, right: ExactNumber) -> Ordering {
        match self.is_descending {
            true => right.cmp(&left),
            false => left.cmp(&right),
        }
    }

    /// Replaces `values` with the distinct values of `payload` from the start value on.
    pub fn collect_values(&self, payload: &[u8], values: &mut Vec<ExactNumber>) {
        values.clear();
        self.path.visit_values(payload, |value| {
            let value = match value {
                PayloadValue::Number(number) => Some(number),
                PayloadValue::Text(text) => Number::from_datetime(text)
                    .and_then(|number| number.kind)
                    .map(Into::into),
                _ => None,
            };
            values.extend(value.filter(|&value| {
                self.start_value
                    .is_none_or(|start| self.compare_values(start, value).is_le())
            }));
        });
        values.sort_unstable();
        values.dedup();
    }
}

//! Finds the values at a path in a JSON payload, without building a document.

use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use crate::exact_number::ExactNumber;
use crate::limits::MAX_KEY_BYTES;
use crate::{Error, Result};

/// A value in a payload, other than null or an array. `T` represents a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PayloadValue<T> {
    /// A string.
    Text(T),
    /// A number, however it is written.
    Number(ExactNumber),
    /// `true` or `false`.
    Boolean(bool),
    /// A nested object.
    Object,
}

impl<T> PayloadValue<T> {
    /// Returns the value with another representation of its string.
    #[inline]
    pub fn map_text<'a, U>(&'a self, convert: impl FnOnce(&'a T) -> U) -> PayloadValue<U> {
        match self {
            Self::Text(text) => PayloadValue::Text(convert(text)),
            Self::Number(number) => PayloadValue::Number(*number),
            Self::Boolean(boolean) => PayloadValue::Boolean(*boolean),
            Self::Object => PayloadValue::Object,
        }
    }
}

impl PayloadValue<String> {
    /// Returns the value with a borrowed string.
    #[inline]
    pub fn as_borrowed(&self) -> PayloadValue<&str> {
        self.map_text(String::as_str)
    }
}

/// A dotted path into a payload. Arrays along the path are flattened.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PayloadPath {
    fields: Vec<String>,
}

impl PayloadPath {
    /// Parses a key such as `author.name` or `tags[].label`.
    pub fn parse(key: &str) -> Result<Self> {
        let fields = split_key(key)?.map(|(field, _)| field.to_owned());
        Ok(Self {
            fields: fields.collect(),
        })
    }

    /// Calls `visit` with each value at this path in `payload`, which is valid JSON or empty.
    pub fn visit_values(&self, payload: &[u8], mut visit: impl FnMut(PayloadValue<&str>)) {
        if payload.is_empty() {
            return;
        }
        let visitor = PathVisitor {
            fields: &self.fields,
            visit: &mut visit,
        };
        // Payloads are validated before they enter the log, so there is no error to report.
        let _ = visitor.deserialize(&mut serde_json::Deserializer::from_slice(payload));
    }
}

/// Returns the field names of a dotted path, each with the number of `[]` that follow it.
pub(crate) fn split_key(key: &str) -> Result<impl Iterator<Item = (&str, usize)>> {
    if key.len() > MAX_KEY_BYTES {
        return Err(Error::invalid_argument(format!(
            "payload key has {} bytes; the limit is {MAX_KEY_BYTES}",
            key.len()
        )));
    }
    let fields = key.split('.').map(|part| {
        let field = part.trim_end_matches("[]");
        (field, (part.len() - field.len()) / "[]".len())
    });
    let is_invalid = |(field, _): (&str, _)| field.is_empty() || field.contains(['[', ']', '"']);
    if fields.clone().any(is_invalid) {
        return Err(Error::invalid_argument(format!(
            "payload key {key:?} must be field names joined by dots, without quotes or array indexes"
        )));
    }
    Ok(fields)
}

/// Descends into a JSON value along the remaining `fields`.
struct PathVisitor<'a, F> {
    fields: &'a [String],
    visit: &'a mut F,
}

impl<F: FnMut(PayloadValue<&str>)> PathVisitor<'_, F> {
    fn report_value<E>(self, value: PayloadValue<&str>) -> Result<(), E> {
        if self.fields.is_empty() {
            (self.visit)(value);
        }
        Ok(())
    }

    fn skip_fields(&mut self, field_count: usize) -> PathVisitor<'_, F> {
        PathVisitor {
            fields: &self.fields[field_count..],
            visit: self.visit,
        }
    }
}

impl<'de, F: FnMut(PayloadValue<&str>)> DeserializeSeed<'de> for PathVisitor<'_, F> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de, F: FnMut(PayloadValue<&str>)> Visitor<'de> for PathVisitor<'_, F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        self.report_value(PayloadValue::Boolean(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        self.report_value(PayloadValue::Number(i128::from(value).into()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        self.report_value(PayloadValue::Number(i128::from(value).into()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        self.report_value(PayloadValue::Number(value.into()))
    }

    fn visit_str<E>(self, value: &str) -> Result<(), E> {
        self.report_value(PayloadValue::Text(value))
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        while elements.next_element_seed(self.skip_fields(0))?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<(), A::Error> {
        let expected_key = self.fields.first().map(String::as_str);
        while let Some(is_expected) = entries.next_key_seed(KeyComparison { expected_key })? {
            if is_expected {
                entries.next_value_seed(self.skip_fields(1))?;
            } else {
                entries.next_value::<IgnoredAny>()?;
            }
        }
        self.report_value(PayloadValue::Object)
    }
}

/// Compares an object key with `expected_key` without allocating it.
struct KeyComparison<'a> {
    expected_key: Option<&'a str>,
}

impl<'de> DeserializeSeed<'de> for KeyComparison<'_> {
    type Value = bool;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<bool, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for KeyComparison<'_> {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object key")
    }

    fn visit_str<E>(self, key: &str) -> Result<bool, E> {
        Ok(self.expected_key == Some(key))
    }
}

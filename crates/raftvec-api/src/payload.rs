//! The values in a JSON payload, and the paths that select them.

use crate::exact_number::ExactNumber;
use crate::json_scanner::JsonScanner;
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

    /// Returns a key that parses to this path.
    pub fn to_key(&self) -> String {
        self.fields.join(".")
    }

    /// Calls `visit` with each value at this path in `payload`, which is valid JSON or empty.
    pub fn visit_values(&self, payload: &[u8], mut visit: impl FnMut(PayloadValue<&str>)) {
        // Payloads are validated before they enter the log, so there is no error to report.
        JsonScanner::new(payload).visit_value(&self.fields, &mut visit);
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

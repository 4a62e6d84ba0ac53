//! The values in a JSON payload, and the paths that select them.

use uuid::Uuid;

use crate::datetime::{normalize_datetime, parse_datetime, truncate_fraction};
use crate::exact_number::ExactNumber;
use crate::json_scanner::JsonScanner;
use crate::limits::MAX_KEY_BYTES;
use crate::{Error, Result};

/// Follows the fields of a strict path in the key of an index. No valid key ends with it.
const STRICT_SUFFIX: &str = "[strict]";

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

/// Replaces the values at a path, so that an ordinary index and test can serve another condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Conversion {
    /// Each datetime string becomes its microseconds since the Unix epoch. Other values are omitted.
    Datetime,
    /// Like `Datetime`, but a string may have more than nine fractional digits.
    LongDatetime,
    /// Like `LongDatetime`, but a month, day, hour, minute or second may lack its leading zero.
    UnpaddedDatetime,
    /// Each null becomes `true`. Other values are omitted.
    Null,
    /// Each value other than null and `[]` becomes `true`. An array counts as one value.
    Presence,
    /// Each string that is a UUID becomes its hyphenated, lower-case form. Other values are omitted.
    Uuid,
}

impl Conversion {
    /// Returns the conversion of datetime ranges in a log of `format_version`.
    pub fn for_datetimes(format_version: u32) -> Self {
        match format_version {
            crate::CLUSTER_VERSION_5.. => Self::UnpaddedDatetime,
            crate::CLUSTER_VERSION_3.. => Self::LongDatetime,
            _ => Self::Datetime,
        }
    }

    /// No valid key ends with one of these.
    fn get_suffix(self) -> &'static str {
        match self {
            Self::Datetime => "[datetime]",
            Self::LongDatetime => "[long_datetime]",
            Self::UnpaddedDatetime => "[unpadded_datetime]",
            Self::Null => "[null]",
            Self::Presence => "[presence]",
            Self::Uuid => "[uuid]",
        }
    }
}

/// A dotted path into a payload. Arrays along the path are flattened, unless it is strict.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PayloadPath {
    /// The field names, joined by dots. Only a strict path keeps its `[]`.
    fields: String,
    is_strict: bool,
    conversion: Option<Conversion>,
}

impl PayloadPath {
    /// Parses a key such as `author.name` or `tags[].label`, in which `[]` has no effect.
    pub fn parse(key: &str) -> Result<Self> {
        Self::parse_as(key, false)
    }

    /// Parses a key. A strict one enters an array only at `[]`, and once at its end.
    pub fn parse_as(key: &str, is_strict: bool) -> Result<Self> {
        let fields = split_key(key)?.map(|(field, _)| field);
        Ok(Self {
            fields: match is_strict {
                true => key.to_owned(),
                false => Vec::from_iter(fields).join("."),
            },
            is_strict,
            conversion: None,
        })
    }

    /// Returns whether the path enters arrays only at `[]` and at its end.
    pub fn is_strict(&self) -> bool {
        self.is_strict
    }

    /// Returns the path as a key of a filter or a selection.
    pub fn get_fields(&self) -> &str {
        &self.fields
    }

    /// Makes a strict path relative to the objects at its first `prefix_bytes`, which end with a dot.
    pub(crate) fn remove_prefix(&mut self, prefix_bytes: usize) {
        debug_assert!(self.is_strict);
        self.fields.drain(..prefix_bytes);
    }

    /// Returns the path whose values `conversion` replaces.
    #[must_use]
    pub fn with_conversion(mut self, conversion: Conversion) -> Self {
        self.conversion = Some(conversion);
        self
    }

    /// Returns a key that [`Self::from_index_key`] parses to this path.
    pub fn to_key(&self) -> String {
        let strict_suffix = if self.is_strict { STRICT_SUFFIX } else { "" };
        self.fields.clone() + strict_suffix + self.conversion.map_or("", Conversion::get_suffix)
    }

    /// Parses the key of a saved index, which may be strict and may name a conversion.
    pub fn from_index_key(key: &str) -> Result<Self> {
        let conversion = [
            Conversion::Datetime,
            Conversion::LongDatetime,
            Conversion::UnpaddedDatetime,
            Conversion::Null,
            Conversion::Presence,
            Conversion::Uuid,
        ]
        .into_iter()
        .find(|conversion| key.ends_with(conversion.get_suffix()));
        let key = &key[..key.len() - conversion.map_or("", Conversion::get_suffix).len()];
        let strict_key = key.strip_suffix(STRICT_SUFFIX);
        Ok(Self {
            conversion,
            ..Self::parse_as(strict_key.unwrap_or(key), strict_key.is_some())?
        })
    }

    /// Calls `visit` with each value at this path in `payload`, which is valid JSON or empty.
    pub fn visit_values(&self, payload: &[u8], mut visit: impl FnMut(PayloadValue<&str>)) {
        let flattens_values = self.conversion != Some(Conversion::Presence);
        let mut scanner = JsonScanner::new(payload, flattens_values);
        let mut convert_value = |value: Option<PayloadValue<&str>>| match (self.conversion, value) {
            (None, Some(value)) => visit(value),
            (Some(Conversion::Null), None) | (Some(Conversion::Presence), Some(_)) => {
                visit(PayloadValue::Boolean(true))
            }
            (
                Some(
                    Conversion::Datetime | Conversion::LongDatetime | Conversion::UnpaddedDatetime,
                ),
                Some(PayloadValue::Text(text)),
            ) => {
                let text = match self.conversion {
                    Some(Conversion::LongDatetime) => truncate_fraction(text),
                    Some(Conversion::UnpaddedDatetime) => normalize_datetime(text),
                    _ => text.into(),
                };
                if let Some(time_us) = parse_datetime(&text) {
                    visit(PayloadValue::Number(i128::from(time_us).into()));
                }
            }
            (Some(Conversion::Uuid), Some(PayloadValue::Text(text))) => {
                if let Ok(uuid) = Uuid::try_parse(text) {
                    let mut buffer = Uuid::encode_buffer();
                    visit(PayloadValue::Text(
                        uuid.hyphenated().encode_lower(&mut buffer),
                    ));
                }
            }
            _ => {}
        };
        // Payloads are validated before they enter the log, so there is no error to report.
        match self.is_strict {
            true => scanner.visit_strict_value(&self.fields, &mut convert_value),
            false => scanner.visit_value(&self.fields, &mut convert_value),
        };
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

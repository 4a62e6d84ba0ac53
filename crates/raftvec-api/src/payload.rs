//! The values in a JSON payload, and the paths that select them.

use crate::datetime::{parse_datetime, truncate_fraction};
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

/// Replaces the values at a path, so that an ordinary index and test can serve another condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Conversion {
    /// Each datetime string becomes its microseconds since the Unix epoch. Other values are omitted.
    Datetime,
    /// Like `Datetime`, but a string may have more than nine fractional digits.
    LongDatetime,
    /// Each null becomes `true`. Other values are omitted.
    Null,
    /// Each value other than null and `[]` becomes `true`. An array counts as one value.
    Presence,
}

impl Conversion {
    /// Returns the conversion of datetime ranges in a log of `format_version`.
    pub fn for_datetimes(format_version: u32) -> Self {
        if format_version >= crate::CLUSTER_VERSION_3 {
            Self::LongDatetime
        } else {
            Self::Datetime
        }
    }

    /// No valid key ends with one of these.
    fn get_suffix(self) -> &'static str {
        match self {
            Self::Datetime => "[datetime]",
            Self::LongDatetime => "[long_datetime]",
            Self::Null => "[null]",
            Self::Presence => "[presence]",
        }
    }
}

/// A dotted path into a payload. Arrays along the path are flattened.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PayloadPath {
    /// The field names, joined by dots.
    fields: String,
    conversion: Option<Conversion>,
}

impl PayloadPath {
    /// Parses a key such as `author.name` or `tags[].label`.
    pub fn parse(key: &str) -> Result<Self> {
        let fields = split_key(key)?.map(|(field, _)| field);
        Ok(Self {
            fields: Vec::from_iter(fields).join("."),
            conversion: None,
        })
    }

    /// Returns the path whose values `conversion` replaces.
    #[must_use]
    pub fn with_conversion(mut self, conversion: Conversion) -> Self {
        self.conversion = Some(conversion);
        self
    }

    /// Returns a key that [`Self::from_index_key`] parses to this path.
    pub fn to_key(&self) -> String {
        self.fields.clone() + self.conversion.map_or("", Conversion::get_suffix)
    }

    /// Parses the key of a saved index, which may name a conversion.
    pub fn from_index_key(key: &str) -> Result<Self> {
        for conversion in [
            Conversion::Datetime,
            Conversion::LongDatetime,
            Conversion::Null,
            Conversion::Presence,
        ] {
            if let Some(key) = key.strip_suffix(conversion.get_suffix()) {
                return Ok(Self::parse(key)?.with_conversion(conversion));
            }
        }
        Self::parse(key)
    }

    /// Calls `visit` with each value at this path in `payload`, which is valid JSON or empty.
    pub fn visit_values(&self, payload: &[u8], mut visit: impl FnMut(PayloadValue<&str>)) {
        let flattens_values = self.conversion != Some(Conversion::Presence);
        let mut scanner = JsonScanner::new(payload, flattens_values);
        // Payloads are validated before they enter the log, so there is no error to report.
        scanner.visit_value(&self.fields, &mut |value| match (self.conversion, value) {
            (None, Some(value)) => visit(value),
            (Some(Conversion::Null), None) | (Some(Conversion::Presence), Some(_)) => {
                visit(PayloadValue::Boolean(true))
            }
            (
                Some(Conversion::Datetime | Conversion::LongDatetime),
                Some(PayloadValue::Text(text)),
            ) => {
                let text = match self.conversion {
                    Some(Conversion::LongDatetime) => truncate_fraction(text),
                    _ => text.into(),
                };
                if let Some(time_us) = parse_datetime(&text) {
                    visit(PayloadValue::Number(i128::from(time_us).into()));
                }
            }
            _ => {}
        });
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

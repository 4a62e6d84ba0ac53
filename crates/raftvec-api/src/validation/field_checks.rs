//! Checks of single fields, whose errors name the field and its value.

use std::ops::RangeInclusive;

use crate::limits::{MAX_BATCH_ITEM_COUNT, MAX_NAME_BYTES};
use crate::{Error, Result};

/// Returns `value`, or `INVALID_ARGUMENT` if the message lacks `field`.
pub fn require_field<T>(field: &str, value: Option<T>) -> Result<T> {
    value.ok_or_else(|| Error::invalid_argument(format!("{field} is missing")))
}

pub(crate) fn check_range<T: PartialOrd + std::fmt::Display>(
    field: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "{field} is {value}; it must be from {} to {}",
        range.start(),
        range.end()
    )))
}

pub(super) fn check_enum<E: TryFrom<i32>>(field: &str, value: i32) -> Result<()> {
    E::try_from(value)
        .map(drop)
        .map_err(|_| Error::invalid_argument(format!("{field} {value} is not defined")))
}

pub(super) fn check_name(field: &str, name: &str, min_bytes: usize) -> Result<()> {
    check_range("name size in bytes", name.len(), min_bytes..=MAX_NAME_BYTES)
        .map_err(|error| error.add_context(field))?;
    if name.contains(char::is_control) {
        return Err(Error::invalid_argument(format!(
            "{field} {name:?} contains a control character"
        )));
    }
    Ok(())
}

/// Callers bound `elements` first, because the comparison is quadratic.
pub(super) fn check_distinct<T, K: PartialEq + std::fmt::Debug>(
    field: &str,
    elements: &[T],
    get_key: impl Fn(&T) -> &K,
) -> Result<()> {
    for (index, key) in elements.iter().map(&get_key).enumerate() {
        if elements[..index]
            .iter()
            .any(|earlier| get_key(earlier) == key)
        {
            return Err(Error::invalid_argument(format!(
                "{field} {key:?} appears twice"
            )));
        }
    }
    Ok(())
}

pub(super) fn check_batch<T>(
    field: &str,
    elements: &[T],
    check_element: impl Fn(&T) -> Result<()>,
) -> Result<()> {
    check_range("count", elements.len(), 0..=MAX_BATCH_ITEM_COUNT)
        .map_err(|error| error.add_context(field))?;
    elements
        .iter()
        .enumerate()
        .try_for_each(|(index, element)| {
            check_element(element)
                .map_err(|error| error.add_context(format_args!("{field}[{index}]")))
        })
}

//! The conditions on the structure of an array: `nested` and `values_count`.

use std::ops::RangeInclusive;

use crate::json_scanner::JsonScanner;
use crate::payload::split_key;
use crate::{ExactNumber, Result};

/// The objects in the arrays at a strict key.
#[derive(Clone, Debug)]
pub struct ArrayElements {
    /// It ends with `[]`.
    key: String,
}

impl ArrayElements {
    pub(crate) fn new(key: &str) -> Result<Self> {
        let key = format!("{}[]", key.strip_suffix("[]").unwrap_or(key));
        _ = split_key(&key)?;
        Ok(Self { key })
    }

    pub(crate) fn get_key(&self) -> &str {
        &self.key
    }

    /// Like [`PayloadPath::remove_prefix`](crate::PayloadPath::remove_prefix).
    pub(crate) fn remove_prefix(&mut self, prefix_bytes: usize) {
        self.key.drain(..prefix_bytes);
    }

    /// Returns whether `test` holds for the text of one of the elements.
    pub(crate) fn has_match(&self, payload: &[u8], test: impl Fn(&[u8]) -> bool) -> bool {
        let mut is_match = false;
        JsonScanner::new(payload, false).visit_value_texts(&self.key, &mut |text| {
            is_match = is_match || text.starts_with(b"{") && test(text);
        });
        is_match
    }
}

/// Returns whether the size of some value at the strict `key` is in `range`.
pub(crate) fn has_value_count(
    payload: &[u8],
    key: &str,
    range: &RangeInclusive<ExactNumber>,
) -> bool {
    let is_in_range = |count: usize| range.contains(&(count as i128).into());
    let mut result = None;
    JsonScanner::new(payload, false).visit_value_texts(key, &mut |text| {
        let count = match text {
            [b'[', ..] => JsonScanner::new(text, false)
                .iter_members()
                .map_or(0, Iterator::count),
            _ => usize::from(text != b"null"),
        };
        *result.get_or_insert(false) |= is_in_range(count);
    });
    result.unwrap_or_else(|| is_in_range(0))
}

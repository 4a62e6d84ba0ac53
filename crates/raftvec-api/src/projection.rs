//! Selects the parts of an item that a read returns.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::value::{RawValue, to_raw_value};

use crate::limits::{MAX_KEY_BYTES, MAX_SELECTED_KEY_COUNT};
use crate::validation::check_range;
use crate::{Error, KeySelection, PayloadPath, Projection, Result};

impl Projection {
    /// Returns a projection with the whole payload or none, and with all vectors or none.
    pub const fn new(payload: bool, vectors: bool) -> Self {
        Self {
            payload,
            vectors,
            payload_keys: None,
            generations: Vec::new(),
        }
    }

    /// Returns whether the vector of `generation` is returned.
    pub fn has_generation(&self, generation: &str) -> bool {
        let is_listed = || self.generations.iter().any(|name| name == generation);
        self.vectors && (self.generations.is_empty() || is_listed())
    }

    /// Returns the selected part of `payload`, which is valid JSON or empty. Values keep their text.
    pub fn select_payload<'a>(&self, payload: &'a [u8]) -> Cow<'a, [u8]> {
        let selected = self.payload_keys.as_ref().and_then(|selection| {
            let paths = Vec::from_iter(selection.keys.iter().map(String::as_str));
            prune_value(
                serde_json::from_slice(payload).ok()?,
                &paths,
                !selection.exclude,
            )
        });
        selected.map_or(payload.into(), |value| {
            value.get().as_bytes().to_vec().into()
        })
    }

    /// Extends the selected part of the payload by the values at `path`.
    pub fn include_payload_path(&mut self, path: &PayloadPath) {
        if !std::mem::replace(&mut self.payload, true) {
            self.payload_keys = Some(KeySelection::default());
        }
        let key = path.to_key();
        match &mut self.payload_keys {
            Some(selection) if selection.exclude => {
                selection
                    .keys
                    .retain(|selector| !covers_key(selector, &key));
            }
            Some(selection) => selection.keys.push(key),
            None => {}
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let key_count = self
            .payload_keys
            .as_ref()
            .map_or(0, |selection| selection.keys.len());
        check_range(
            "number of payload_keys",
            key_count,
            0..=MAX_SELECTED_KEY_COUNT,
        )?;
        let mut keys = self
            .payload_keys
            .iter()
            .flat_map(|selection| &selection.keys);
        keys.try_for_each(|key| check_selector(key))?;
        check_range(
            "number of generations",
            self.generations.len(),
            0..=MAX_SELECTED_KEY_COUNT,
        )
    }
}

/// Splits a path after its first field name, which may be quoted, and any `[]` that follow it.
fn split_first_field(path: &str) -> Option<(&str, &str)> {
    let (field, suffix) = match path.strip_prefix('"') {
        Some(quoted) => quoted.split_once('"')?,
        None => Some(path.split_at(path.find(['.', '[', ']', '"']).unwrap_or(path.len())))
            .filter(|(field, _)| !field.is_empty())?,
    };
    Some((field, suffix.trim_start_matches("[]")))
}

/// Returns whether `selector` names the plain, dotted `key` or an object that contains it.
fn covers_key(mut selector: &str, key: &str) -> bool {
    for expected_field in key.split('.') {
        match split_first_field(selector) {
            Some((field, "")) => return field == expected_field,
            Some((field, suffix)) if field == expected_field => {
                selector = suffix.strip_prefix('.').unwrap_or_default();
            }
            _ => return false,
        }
    }
    false
}

fn check_selector(key: &str) -> Result<()> {
    let mut path = Some(key);
    while let Some((_, suffix)) = path.and_then(split_first_field) {
        if suffix.is_empty() {
            return Ok(());
        }
        path = suffix.strip_prefix('.');
    }
    let key = &key[..key.floor_char_boundary(MAX_KEY_BYTES)];
    Err(Error::invalid_argument(format!(
        "payload key {key:?} must be plain or quoted field names joined by dots, without array indexes"
    )))
}

/// Keeps only, or removes, the values at the dotted `paths`. Returns `None` unless `value` is an
/// object or an array.
fn prune_value(value: &RawValue, paths: &[&str], keeps_listed_keys: bool) -> Option<Box<RawValue>> {
    if value.get().starts_with('[') {
        let elements: Vec<&RawValue> = serde_json::from_str(value.get()).ok()?;
        let elements = elements.into_iter().map(|element| {
            prune_value(element, paths, keeps_listed_keys)
                .map_or(Cow::Borrowed(element), Cow::Owned)
        });
        return to_raw_value(&Vec::from_iter(elements)).ok();
    }
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(value.get()).ok()?;
    let fields = fields.into_iter().filter_map(|(name, field)| {
        let suffixes = paths
            .iter()
            .filter_map(|path| split_first_field(path))
            .filter_map(|(first_field, suffix)| (first_field == name).then_some(suffix));
        if suffixes.clone().any(str::is_empty) {
            return keeps_listed_keys.then_some((name, Cow::Borrowed(field)));
        }
        let nested_paths = Vec::from_iter(suffixes.filter_map(|suffix| suffix.strip_prefix('.')));
        let pruned = (!nested_paths.is_empty())
            .then(|| prune_value(field, &nested_paths, keeps_listed_keys));
        match pruned.flatten() {
            Some(pruned) => Some((name, Cow::Owned(pruned))),
            None => (!keeps_listed_keys).then_some((name, Cow::Borrowed(field))),
        }
    });
    to_raw_value(&BTreeMap::from_iter(fields)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_keys_select_nested_fields_and_keep_their_text() {
        let payload = br#"{"a": {"b": 1, "c": 2}, "ab": 3, "list": [{"x": 1, "y": 2}, 7], "z": 123456789012345678901234}"#;
        let select = |exclude| {
            let keys = ["a.b", "list[].x", "z", "ab.c"].map(String::from).into();
            let projection = Projection {
                payload_keys: Some(KeySelection { keys, exclude }),
                ..Projection::new(true, false)
            };
            assert!(projection.select_payload(b"").is_empty());
            String::from_utf8(projection.select_payload(payload).into()).unwrap()
        };
        assert_eq!(
            select(false),
            r#"{"a":{"b":1},"list":[{"x":1},7],"z":123456789012345678901234}"#
        );
        assert_eq!(select(true), r#"{"a":{"c":2},"ab":3,"list":[{"y":2},7]}"#);
    }
}

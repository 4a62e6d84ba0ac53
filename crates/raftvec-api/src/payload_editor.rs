//! Validates the change of a [`PayloadEdit`](crate::PayloadEdit) and applies it to payloads.
//!
//! Only the objects and arrays along the edited paths are parsed. All other values keep their
//! text, so no number loses precision.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::limits::MAX_DELETED_KEY_COUNT;
use crate::payload::split_key;
use crate::payload_edit::Change;
use crate::validation::{check_payload, check_payload_size, check_range};
use crate::{Error, Result};

type Fields = BTreeMap<String, Box<RawValue>>;

/// Stands for [`Step::AllElements`] in an encoded path. No field name of a key contains it.
const ALL_ELEMENTS: &str = "[";

/// A validated change to payloads.
#[derive(Debug)]
pub struct PayloadEditor(Action);

#[derive(Debug)]
enum Action {
    Set(Vec<Step>, NewFields),
    Overwrite(Bytes),
    /// See [`DeletedPaths`].
    Delete(Vec<String>),
}

/// The fields of a change, in a form whose cost for each object is bounded by that object's old and new size.
#[derive(Debug)]
struct NewFields {
    /// Those that are not null.
    values: Fields,
    removed_names: BTreeSet<String>,
    /// The size of all of them as one object.
    encoded_bytes: Result<usize>,
}

impl NewFields {
    fn new(mut values: Fields) -> Self {
        let encoded_bytes = serialize_value(&values).map(|encoded| encoded.get().len());
        let nulls = values.extract_if(.., |_, value| value.get() == RawValue::NULL.get());
        Self {
            removed_names: nulls.map(|(name, _)| name).collect(),
            values,
            encoded_bytes,
        }
    }
}

#[derive(Debug)]
enum Step {
    Field(String),
    AllElements,
}

impl PayloadEditor {
    /// Checks `change` against the limits and prepares it for application.
    pub fn compile(change: &Change) -> Result<Self> {
        Ok(Self(match change {
            Change::Set(set) => {
                check_payload(&set.payload)?;
                let path = (!set.key.is_empty()).then(|| parse_path(&set.key));
                let fields = parse_object(parse_payload(&set.payload)?);
                let fields = fields.into_iter().flatten();
                let fields = fields.map(|(name, value)| (name, value.into_owned()));
                Action::Set(
                    path.transpose()?.unwrap_or_default(),
                    NewFields::new(fields.collect()),
                )
            }
            Change::Overwrite(payload) => {
                check_payload(payload)?;
                Action::Overwrite(payload.clone())
            }
            Change::DeleteKeys(list) => {
                check_range("number of keys", list.keys.len(), 0..=MAX_DELETED_KEY_COUNT)?;
                let paths = (list.keys.iter()).map(|key| Ok(encode_path(&parse_path(key)?)));
                let mut paths = paths.collect::<Result<Vec<_>>>()?;
                paths.sort_unstable();
                Action::Delete(paths)
            }
        }))
    }

    /// Returns the edited `payload`. Fails if the result exceeds the limit on size or nesting,
    /// or has an object that starts with the reserved key.
    pub fn edit_payload(&self, payload: &[u8]) -> Result<Bytes> {
        let edited = match &self.0 {
            Action::Overwrite(replacement) => return Ok(replacement.clone()),
            Action::Set(path, fields) => set_fields(parse_payload(payload)?, path, fields)?,
            Action::Delete(paths) => DeletedPaths {
                paths,
                prefix_bytes: 0,
            }
            .delete_from(parse_payload(payload)?)?,
        };
        check_payload(edited.get().as_bytes())?;
        Ok(Bytes::copy_from_slice(edited.get().as_bytes()))
    }
}

fn parse_path(key: &str) -> Result<Vec<Step>> {
    let mut path = Vec::new();
    for (field, array_depth) in split_key(key)? {
        path.push(Step::Field(field.to_owned()));
        path.extend((0..array_depth).map(|_| Step::AllElements));
    }
    Ok(path)
}

fn parse_payload(payload: &[u8]) -> Result<&RawValue> {
    serde_json::from_slice(if payload.is_empty() { b"{}" } else { payload })
        .map_err(|error| Error::invalid_argument(format!("payload is not JSON: {error}")))
}

/// Borrows the values, since a copy at each level of a path would multiply the payload's memory.
fn parse_object(value: &RawValue) -> Option<BTreeMap<String, Cow<'_, RawValue>>> {
    let fields: BTreeMap<String, &RawValue> = parse_container(value, '{')?;
    Some(BTreeMap::from_iter(
        fields
            .into_iter()
            .map(|(name, value)| (name, Cow::Borrowed(value))),
    ))
}

fn parse_array(value: &RawValue) -> Option<Vec<&RawValue>> {
    parse_container(value, '[')
}

/// The parser's error for another type takes far longer than the test of `bracket`.
fn parse_container<'a, T: Deserialize<'a>>(value: &'a RawValue, bracket: char) -> Option<T> {
    let text = Some(value.get()).filter(|text| text.starts_with(bracket))?;
    serde_json::from_str(text).ok()
}

/// Fails if the first key of an object is [`RESERVED_KEY`](crate::unique_keys::RESERVED_KEY).
fn serialize_value(value: &impl Serialize) -> Result<Box<RawValue>> {
    to_raw_value(value).map_err(|error| {
        Error::invalid_argument(format!("the edited payload has a reserved key: {error}"))
    })
}

/// Merges `new_fields` into the objects at `path`. A value of the wrong type counts as empty.
fn set_fields(value: &RawValue, path: &[Step], new_fields: &NewFields) -> Result<Box<RawValue>> {
    let parse_fields = || parse_object(value).unwrap_or_default();
    match path {
        [] => {
            let mut fields = parse_fields();
            fields.retain(|name, _| !new_fields.removed_names.contains(name));
            for (name, new_value) in &new_fields.values {
                fields.insert(name.clone(), Cow::Borrowed(new_value));
            }
            serialize_value(&fields)
        }
        [Step::Field(name), rest @ ..] => {
            let mut fields = parse_fields();
            let inner = fields
                .entry(name.clone())
                .or_insert(Cow::Borrowed(RawValue::NULL));
            *inner = Cow::Owned(set_fields(inner, rest, new_fields)?);
            serialize_value(&fields)
        }
        [Step::AllElements, rest @ ..] => set_element_fields(value, rest, new_fields),
    }
}

/// Checks the size as it grows, because each element gets a copy of `new_fields`.
fn set_element_fields(
    array: &RawValue,
    path: &[Step],
    new_fields: &NewFields,
) -> Result<Box<RawValue>> {
    let new_field_bytes = new_fields.encoded_bytes.clone()?;
    let elements = parse_array(array).unwrap_or_default();
    check_payload_size(elements.len() * new_field_bytes)?;
    let mut total_bytes = 0;
    let edited = elements.into_iter().map(|element| {
        let edited = set_fields(element, path, new_fields)?;
        total_bytes += edited.get().len();
        check_payload_size(total_bytes).map(|()| edited)
    });
    serialize_value(&edited.collect::<Result<Vec<_>>>()?)
}

/// Returns the steps of `path`, each followed by a quote, which no field name of a key contains.
fn encode_path(path: &[Step]) -> String {
    let steps = path.iter().map(|step| match step {
        Step::Field(name) => name,
        Step::AllElements => ALL_ELEMENTS,
    });
    String::from_iter(steps.flat_map(|step| [step, "\""]))
}

/// The sorted results of [`encode_path`] that have a common prefix. They act as a node of a trie, so
/// the time of a deletion barely depends on their number, and they take no memory for each step.
#[derive(Clone, Copy)]
struct DeletedPaths<'a> {
    paths: &'a [String],
    prefix_bytes: usize,
}

impl DeletedPaths<'_> {
    fn is_path_end(self) -> bool {
        (self.paths.first()).is_some_and(|path| path.len() == self.prefix_bytes)
    }

    fn find_field(self, name: &str) -> Option<Self> {
        self.find_step(Some(name).filter(|name| !name.contains(['"', '[']))?)
    }

    fn find_step(self, step: &str) -> Option<Self> {
        let step = format!("{step}\"");
        let start = (self.paths).partition_point(|path| path[self.prefix_bytes..] < *step);
        let paths = &self.paths[start..];
        let count = paths.partition_point(|path| path[self.prefix_bytes..].starts_with(&step));
        (count > 0).then(|| Self {
            paths: &paths[..count],
            prefix_bytes: self.prefix_bytes + step.len(),
        })
    }

    fn delete_from(self, value: &RawValue) -> Result<Box<RawValue>> {
        if let Some(mut fields) = parse_object(value) {
            fields.retain(|name, _| !self.find_field(name).is_some_and(Self::is_path_end));
            for (name, inner) in &mut fields {
                if let Some(paths) = self.find_field(name) {
                    *inner = Cow::Owned(paths.delete_from(inner)?);
                }
            }
            return serialize_value(&fields);
        }
        let paths = (value.get().starts_with('[')).then(|| self.find_step(ALL_ELEMENTS));
        let Some((paths, elements)) = paths
            .flatten()
            .and_then(|paths| Some((paths, parse_array(value)?)))
        else {
            return Ok(value.to_owned());
        };
        let kept = elements.into_iter().filter(|_| !paths.is_path_end());
        let edited = kept.map(|element| paths.delete_from(element));
        serialize_value(&edited.collect::<Result<Vec<_>>>()?)
    }
}

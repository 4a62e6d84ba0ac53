//! Selects the parts of an item that a read returns.

use std::borrow::Cow;

use crate::json_scanner::JsonScanner;
use crate::limits::{MAX_KEY_BYTES, MAX_SELECTED_KEY_COUNT};
use crate::selected_paths::{SelectedPaths, find_suffix, split_first_field};
use crate::validation::check_range;
use crate::{
    CLUSTER_VERSION_4, Error, KeySelection, MAX_CLUSTER_VERSION, PayloadPath, Projection, Result,
};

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
        self.select_payload_for_version(payload, MAX_CLUSTER_VERSION)
    }

    /// Like [`Self::select_payload`], with the result that all replicas of `format_version` return.
    pub fn select_payload_for_version<'a>(
        &self,
        payload: &'a [u8],
        format_version: u32,
    ) -> Cow<'a, [u8]> {
        let selected = self.payload_keys.as_ref().and_then(|selection| {
            let parent_keys = selection.parent_keys.iter().filter(|_| selection.exclude);
            let paths = selection.keys.iter().chain(parent_keys).map(String::as_str);
            let mode = match selection.exclude {
                true => Mode::Exclude {
                    retained_path: &selection.retained_key,
                },
                false => Mode::Include,
            };
            let is_strict = selection.has_strict_keys && format_version >= CLUSTER_VERSION_4;
            prune_value(
                payload.trim_ascii(),
                &SelectedPaths::new(paths, is_strict),
                mode,
            )
        });
        selected.map_or(payload.into(), Cow::Owned)
    }

    /// Estimates the time of [`Self::select_payload`] on `payload_bytes`.
    pub fn estimate_selection_ns(&self, payload_bytes: usize) -> usize {
        const PATH_NS: usize = 100;
        payload_bytes + self.count_payload_keys() * PATH_NS
    }

    fn count_payload_keys(&self) -> usize {
        let selection = self.payload_keys.as_ref();
        selection.map_or(0, |selection| {
            selection.keys.len() + selection.parent_keys.len()
        })
    }

    /// Extends the selected part of the payload by the values at `path`.
    pub fn include_payload_path(&mut self, path: &PayloadPath) {
        if !std::mem::replace(&mut self.payload, true) {
            self.payload_keys = Some(KeySelection {
                has_strict_keys: path.is_strict(),
                ..KeySelection::default()
            });
        }
        let key = path.get_fields().to_owned();
        match &mut self.payload_keys {
            Some(selection) if selection.exclude => selection.retained_key = key,
            Some(selection) => selection.keys.push(key),
            None => {}
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        check_range(
            "number of payload_keys",
            self.count_payload_keys(),
            0..=MAX_SELECTED_KEY_COUNT,
        )?;
        let mut keys = self
            .payload_keys
            .iter()
            .flat_map(|selection| selection.keys.iter().chain(&selection.parent_keys));
        keys.try_for_each(|key| check_selector(key))?;
        check_range(
            "number of generations",
            self.generations.len(),
            0..=MAX_SELECTED_KEY_COUNT,
        )
    }
}

fn check_selector(key: &str) -> Result<()> {
    let mut path = Some(key);
    while let Some((_, suffix)) = path.and_then(split_first_field) {
        let suffix = suffix.trim_start_matches("[]");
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

#[derive(Clone, Copy)]
enum Mode<'a> {
    Include,
    /// Keeps the values at `retained_path`, unless that is empty.
    Exclude {
        retained_path: &'a str,
    },
}

/// Keeps only, or removes, the values at `paths`. Returns `None` unless `json` is an object or an array.
fn prune_value(json: &[u8], paths: &SelectedPaths<'_>, mode: Mode<'_>) -> Option<Vec<u8>> {
    let members = JsonScanner::new(json, false).iter_members()?;
    let (mut output, end) = match json[0] {
        b'[' => (vec![b'['], b']'),
        _ => (vec![b'{'], b'}'),
    };
    for (name, value) in members {
        let name = name.as_deref();
        let prune = |suffixes: &SelectedPaths<'_>| prune_member(name, value, suffixes, mode);
        let Some(value) = paths.visit_member(name, prune) else {
            continue;
        };
        if let Some(name) = name {
            serde_json::to_writer(&mut output, name).ok()?;
            output.push(b':');
        }
        output.extend(&*value);
        output.push(b',');
    }
    output.pop_if(|byte| *byte == b',');
    output.push(end);
    Some(output)
}

/// Returns what remains of the field `name`, or of an array's element. `suffixes` are relative to it,
/// and `mode` to its parent.
fn prune_member<'a>(
    name: Option<&str>,
    value: &'a [u8],
    suffixes: &SelectedPaths<'_>,
    mode: Mode<'_>,
) -> Option<Cow<'a, [u8]>> {
    let (is_strict, is_listed) = (suffixes.is_strict, suffixes.has_empty_path);
    let prune = |paths: &SelectedPaths<'_>, mode| prune_value(value, paths, mode).map(Cow::Owned);
    let Mode::Exclude { retained_path } = mode else {
        return match suffixes.is_empty() {
            true => None,
            false if is_listed => Some(value.into()),
            // As in Qdrant, a scalar remains where a strict path expects an object or an array.
            false => {
                prune(suffixes, mode).or((is_strict || name.is_none()).then_some(value.into()))
            }
        };
    };
    let retained_suffix = Some(retained_path)
        .filter(|path| !path.is_empty())
        .and_then(|path| find_suffix(path, name, is_strict));
    match retained_suffix {
        Some("") => Some(value.into()),
        _ if suffixes.is_empty() => Some(value.into()),
        _ if is_listed => prune(
            &SelectedPaths::new([retained_suffix?], is_strict),
            Mode::Include,
        ),
        _ => {
            let retained_path = retained_suffix.unwrap_or_default();
            prune(suffixes, Mode::Exclude { retained_path }).or(Some(value.into()))
        }
    }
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
                payload_keys: Some(KeySelection {
                    keys,
                    exclude,
                    ..KeySelection::default()
                }),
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

    /// Testing each of the paths for each of the members would take a minute.
    #[test]
    fn selection_of_many_keys_from_many_members_ends() {
        let element = |index| format!(r#"{{"x":{{"k{}":1,"y":2}}}}"#, index % 8_000);
        let elements = Vec::from_iter((0..200_000).map(element)).join(",");
        let payload = format!(r#"{{"a":[{elements}]}}"#);
        for has_strict_keys in [false, true] {
            let projection = Projection {
                payload_keys: Some(KeySelection {
                    keys: Vec::from_iter((0..8_000).map(|index| format!("a[].x.k{index}"))),
                    has_strict_keys,
                    ..KeySelection::default()
                }),
                ..Projection::new(true, false)
            };
            let (payload, (sender, receiver)) = (payload.clone(), std::sync::mpsc::channel());
            std::thread::spawn(move || {
                let expected = payload.replace(r#","y":2"#, "");
                sender.send(projection.select_payload(payload.as_bytes()) == expected.as_bytes())
            });
            let timeout = std::time::Duration::from_secs(20);
            assert_eq!(receiver.recv_timeout(timeout), Ok(true));
        }
    }

    #[test]
    fn included_path_is_all_that_remains_of_its_excluded_parent() {
        let payload = br#" {"a": [{"b": {"key": [1], "text": 2}, "c": 3}, {"b": 4}], "z": {}} "#;
        for (excluded_key, expected) in [
            ("a", r#"{"a":[{"b":{"key":[1]}},{}]}"#),
            ("a[].b", r#"{"a":[{"b":{"key":[1]},"c":3},{}]}"#),
            (
                "a.b.key",
                r#"{"a":[{"b":{"key":[1],"text":2},"c":3},{"b":4}]}"#,
            ),
        ] {
            let mut projection = Projection {
                payload_keys: Some(KeySelection {
                    keys: vec![excluded_key.into(), "z".into()],
                    exclude: true,
                    ..KeySelection::default()
                }),
                ..Projection::new(true, false)
            };
            projection.include_payload_path(&PayloadPath::parse("a.b.key").unwrap());
            let selected = projection.select_payload(payload);
            assert_eq!(str::from_utf8(&selected), Ok(expected));
        }
    }
}

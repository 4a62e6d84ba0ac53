//! The payload fields from which a backfill's vector was computed.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::value::RawValue;

use crate::json_digest::have_equal_values;
use crate::validation::check_payload;
use crate::{BackfillVector, CLUSTER_VERSION_5, Error, Result};

type Fields<'a> = BTreeMap<String, &'a RawValue>;

fn parse_fields(payload: &[u8]) -> serde_json::Result<Fields<'_>> {
    serde_json::from_slice(if payload.is_empty() { b"{}" } else { payload })
}

fn resembles_path(name: &str) -> bool {
    name.contains(['.', '['])
}

impl BackfillVector {
    /// Sets `embedded_fields` to the top-level fields `names` of `payload`, which is the one that was
    /// embedded. Edits of other fields then do not make the backfill skip the item, if it has all
    /// of `names` except the `optional_fields`. Fails for a name
    /// that `payload` lacks and that contains `.` or `[`, since names are not paths.
    pub fn with_embedded_fields(mut self, payload: &[u8], names: &[&str]) -> Result<Self> {
        let fields = parse_fields(payload).map_err(|error| {
            Error::invalid_argument(format!("payload is not a JSON object: {error}"))
        })?;
        let is_path = |name: &&&str| resembles_path(name) && !fields.contains_key(**name);
        if let Some(name) = names.iter().find(is_path) {
            return Err(Error::invalid_argument(format!(
                "embedded field {name:?} is not a top-level field of the payload; name the top-level field that contains it"
            )));
        }
        let selected = BTreeMap::from_iter(names.iter().map(|&name| (name, fields.get(name))));
        self.embedded_fields = serde_json::to_vec(&selected)
            .expect("the keys are strings")
            .into();
        self.check_embedded_fields()?;
        Ok(self)
    }

    /// Returns whether each of the `embedded_fields` has its value in `payload`, in a log of
    /// `format_version`.
    ///
    /// A path or a mistyped name is absent from every payload. So the result is false if a field is
    /// absent without being optional, if all values are null, or if one is whose name resembles a path.
    ///
    /// Replicas evaluate this, so its result for given arguments must never change.
    pub fn matches_embedded_fields(&self, payload: &[u8], format_version: u32) -> bool {
        let (Ok(embedded), Ok(stored)) =
            (parse_fields(&self.embedded_fields), parse_fields(payload))
        else {
            return false;
        };
        let optional_names = BTreeSet::from_iter(&self.optional_fields);
        let is_unchanged = |(name, embedded): (&String, &&RawValue)| {
            if format_version >= CLUSTER_VERSION_5
                && !stored.contains_key(name)
                && !optional_names.contains(name)
            {
                return false;
            }
            let texts = [
                embedded.get(),
                stored.get(name).map_or("null", |raw| raw.get()),
            ];
            let is_path = texts[0] == "null" && resembles_path(name);
            !is_path && (texts[0] == texts[1] || have_equal_values(texts))
        };
        embedded.values().any(|value| value.get() != "null") && embedded.iter().all(is_unchanged)
    }

    pub(crate) fn check_embedded_fields(&self) -> Result<()> {
        if self.embedded_fields.is_empty() && self.optional_fields.is_empty() {
            return Ok(());
        }
        check_payload(&self.embedded_fields)
            .map_err(|error| error.add_context("embedded_fields"))?;
        match parse_fields(&self.embedded_fields) {
            Ok(fields) if !fields.is_empty() => {
                let mut names = self.optional_fields.iter();
                (names.find(|name| !fields.contains_key(*name))).map_or(Ok(()), |name| {
                    Err(Error::invalid_argument(format!(
                        "optional_fields has {name:.100?}, which embedded_fields lacks"
                    )))
                })
            }
            _ => Err(Error::invalid_argument(
                "embedded_fields is {}; name each field that was embedded, with its value",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CLUSTER_VERSION_4;

    fn create_entry(embedded_fields: &'static str) -> BackfillVector {
        BackfillVector {
            embedded_fields: embedded_fields.into(),
            ..BackfillVector::default()
        }
    }

    #[test]
    fn values_are_compared_without_their_formatting() {
        let payload = r#"{"a":"é","b":{"x":1.5,"y":[1,2]},"c":100000000000000000001,"n":null}"#;
        for (embedded_fields, expected) in [
            (r#"{"a": "\u00e9"}"#, true),
            (r#"{"b": {"y": [1, 2], "x": 1.50}, "a": "é"}"#, true),
            (r#"{"c": 100000000000000000001}"#, true),
            (r#"{"a": "é", "n": null, "absent": null}"#, true),
            (r#"{"n": null, "absent": null}"#, false),
            (r#"{"a": "é", "b.x": null}"#, false),
            (r#"{"a": "e"}"#, false),
            (r#"{"a": null}"#, false),
            (r#"{"a": "é", "absent": ""}"#, false),
            (r#"{"b": {"x": 1.5}}"#, false),
            (r#"{"b": {"x": 1.5, "y": [2, 1]}}"#, false),
            (r#"{"b.x": 1.5}"#, false),
            (r#"{"c": 100000000000000000002}"#, false),
            ("{}", false),
            ("[", false),
            ("", false),
        ] {
            let mut entry = create_entry(embedded_fields);
            let is_match = entry.matches_embedded_fields(payload.as_bytes(), CLUSTER_VERSION_4);
            assert_eq!(is_match, expected, "{embedded_fields}");
            entry.optional_fields = vec!["absent".into(), "b.x".into()];
            let is_match = entry.matches_embedded_fields(payload.as_bytes(), CLUSTER_VERSION_5);
            assert_eq!(is_match, expected, "{embedded_fields}");
        }
    }

    #[test]
    fn absent_field_matches_only_if_it_is_optional() {
        let mut entry = create_entry(r#"{"title": "a", "Text": null}"#);
        let payload = br#"{"title": "a", "text": "edited"}"#;
        assert!(!entry.matches_embedded_fields(payload, CLUSTER_VERSION_5));
        entry.optional_fields = vec!["Text".into()];
        assert!(entry.matches_embedded_fields(payload, CLUSTER_VERSION_5));
        entry.optional_fields = vec!["text".into()];
        assert!(entry.check_embedded_fields().is_err());
    }

    #[test]
    fn selection_keeps_values_and_marks_absent_fields() {
        let select = |names| create_entry("").with_embedded_fields(br#"{"a":1e2,"b":2}"#, names);
        let entry = select(&["a", "c"]).unwrap();
        assert_eq!(entry.embedded_fields, r#"{"a":1e2,"c":null}"#);
        assert!(select(&[]).is_err());
    }

    #[test]
    fn selection_refuses_a_path_but_accepts_a_key_with_a_dot() {
        let payload = br#"{"a.b":1,"c":{"d":2}}"#;
        let select = |name| create_entry("").with_embedded_fields(payload, &[name]);
        assert!(
            select("a.b")
                .unwrap()
                .matches_embedded_fields(payload, CLUSTER_VERSION_5)
        );
        for path in ["c.d", "c[]"] {
            assert!(select(path).unwrap_err().message.contains(path));
        }
    }

    #[test]
    fn anything_but_an_object_with_fields_is_refused() {
        for embedded_fields in ["{}", r#"["text"]"#, "null", "{"] {
            let error = create_entry(embedded_fields).check_embedded_fields();
            assert!(error.unwrap_err().message.contains("embedded_fields"));
        }
    }
}

//! Strict keys select what Qdrant's `JsonPath` selects. The references restate its rules on parsed JSON.

use proptest::prelude::*;
use raftvec_api::{
    CLUSTER_VERSION_3, Conversion, Filter, KeySelection, PayloadPath, Predicate, Projection,
};
use serde_json::{Value, json};

use crate::filters::{Subject, evaluate_filter, generate_payload};

const KEY_PATTERN: &str = r"[ab](\[\]){0,2}(\.[ab](\[\]){0,1}){0,2}";
const ELEMENT_STEP: &str = "[]";

fn split_steps(key: &str) -> Vec<String> {
    key.replace("[]", ".[]")
        .split('.')
        .map(Into::into)
        .collect()
}

fn list_values<'a>(value: &'a Value, steps: &[String]) -> Vec<&'a Value> {
    let [step, rest @ ..] = steps else {
        return vec![value];
    };
    let members = match value {
        Value::Array(elements) if step == ELEMENT_STEP => elements.iter().collect(),
        Value::Object(fields) => Vec::from_iter(fields.get(step)),
        _ => Vec::new(),
    };
    (members
        .into_iter()
        .flat_map(|member| list_values(member, rest)))
    .collect()
}

fn retain_paths(value: &Value, path: &[String], is_kept: &dyn Fn(&[String]) -> bool) -> Value {
    let retain_member = |step: &str, member| {
        let path = [path, &[step.to_owned()]].concat();
        is_kept(&path).then(|| retain_paths(member, &path, is_kept))
    };
    match value {
        Value::Array(elements) => (elements.iter())
            .filter_map(|element| retain_member(ELEMENT_STEP, element))
            .collect(),
        Value::Object(fields) => (fields.iter())
            .filter_map(|(name, field)| Some((name, retain_member(name, field)?)))
            .collect(),
        _ => value.clone(),
    }
}

fn create_projection(keys: &[String], exclude: bool) -> Projection {
    Projection {
        payload_keys: Some(KeySelection {
            keys: keys.to_vec(),
            exclude,
            has_strict_keys: true,
            ..KeySelection::default()
        }),
        ..Projection::new(true, false)
    }
}

proptest! {
    #![proptest_config(crate::create_seeded_config())]

    #[test]
    fn conditions_agree_with_qdrant(key in KEY_PATTERN, payload in generate_payload()) {
        let values = list_values(&payload, &split_steps(&key));
        let elements = Vec::from_iter(values.iter().flat_map(|&value| {
            value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
        }));
        for (filter, expected) in [
            (Filter::match_any(&key, ["x"]), elements.iter().any(|value| *value == "x")),
            (Filter::match_except(&key, ["x"]), elements.iter().any(|value| *value != "x" && !value.is_null())),
            (Filter::range(&key, 0.0..), elements.iter().any(|value| value.as_f64() >= Some(0.0))),
            (Filter::is_null(&key), elements.iter().any(|value| value.is_null())),
            (Filter::is_empty(&key), values.iter().all(|value| value.is_null() || **value == json!([]))),
        ] {
            let filter = Filter::and([filter]).with_strict_keys();
            for text in [payload.to_string(), format!("{payload:#}")] {
                prop_assert_eq!(evaluate_filter(&filter, &text), expected, "{:?}", filter);
            }
        }
    }

    #[test]
    fn selections_agree_with_qdrant(
        keys in prop::collection::vec(KEY_PATTERN, 0..3),
        group_key in KEY_PATTERN,
        exclude: bool,
        payload in generate_payload(),
    ) {
        let patterns = Vec::from_iter(keys.iter().map(|key| split_steps(key)));
        let expected = retain_paths(&payload, &[], &|path| match exclude {
            true => !patterns.iter().any(|pattern| path.starts_with(pattern)),
            false => patterns.iter().any(|pattern| path.starts_with(pattern) || pattern.starts_with(path)),
        });
        let (projection, text) = (create_projection(&keys, exclude), payload.to_string());
        let parse_json = |json: &[u8]| serde_json::from_slice::<Value>(json).unwrap();
        prop_assert_eq!(&parse_json(&projection.select_payload(text.as_bytes())), &expected);

        // A grouped query reads the values of its key too, and then selects again.
        let mut extended = projection.clone();
        extended.include_payload_path(&PayloadPath::parse_as(&group_key, true).unwrap());
        let selected = extended.select_payload(text.as_bytes());
        prop_assert_eq!(&parse_json(&projection.select_payload(&selected)), &expected);
        let (selected, steps) = (parse_json(&selected), split_steps(&group_key));
        prop_assert_eq!(list_values(&selected, &steps), list_values(&payload, &steps));
    }
}

#[test]
fn strict_keys_are_ignored_before_cluster_version_4() {
    let payload = r#"{"a":[{"b":1}]}"#;
    let filter = Filter::match_any("a.b", [1]).with_strict_keys();
    assert!(!evaluate_filter(&filter, payload));
    let predicate = Predicate::compile_for_version(&filter, CLUSTER_VERSION_3).unwrap();
    assert!(predicate.matches(&Subject(payload)));
    let projection = create_projection(&["a.b".to_owned()], false);
    let selected = projection.select_payload_for_version(payload.as_bytes(), CLUSTER_VERSION_3);
    assert_eq!(selected, payload.as_bytes());
}

#[test]
fn key_of_a_saved_index_stays_strict() {
    let path = PayloadPath::parse_as("a[].b", true).unwrap();
    for path in [path.clone(), path.with_conversion(Conversion::Uuid)] {
        assert_eq!(PayloadPath::from_index_key(&path.to_key()), Ok(path));
    }
}

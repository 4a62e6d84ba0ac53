//! The checks that build no `serde_json::Value` have the results of those that do.

use proptest::prelude::*;
use proptest::sample::{Index, select};
use raftvec_api::payload_edit::Change;
use raftvec_api::{BackfillVector, PayloadEditor};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

const RESERVED_KEYS: [&str; 2] = [
    r#""$serde_json::private::RawValue""#,
    r#""\u0024serde_json::private::RawValue""#,
];
const SCALARS: &str = r#"null true false 0 -0 0.0 1 1.0 1e0 -1 1e30 1e999 18446744073709551615
    18446744073709551616 -9223372036854775808 "" "1" "é" "\u00e9" "\ud800" [] {}"#;

fn generate_json() -> impl Strategy<Value = String> {
    let scalars = Vec::from_iter(SCALARS.split_whitespace().map(String::from));
    select(scalars).prop_recursive(3, 8, 3, |value| {
        let keys = select(vec![r#""a""#, r#""\u0061""#, r#""b""#, RESERVED_KEYS[1]]);
        let field = (keys, value.clone()).prop_map(|(key, value)| format!("{key}:{value}"));
        prop_oneof![
            4 => prop::collection::vec(value.clone(), 1..3)
                .prop_map(|values| format!("[{}]", values.join(","))),
            4 => prop::collection::vec(field, 1..4)
                .prop_map(|fields| format!("{{{}}}", fields.join(", "))),
            2 => (select(RESERVED_KEYS.to_vec()), value.clone())
                .prop_map(|(key, value)| format!("{{{key}:{}}}", Value::from(value))),
            1 => (122..130_usize, value)
                .prop_map(|(depth, value)| "[".repeat(depth) + &value + &"]".repeat(depth)),
        ]
    })
}

fn assert_validation_matches_value(payload: Vec<u8>) {
    let expected = serde_json::from_slice::<Map<_, _>>(&payload).err();
    let actual = PayloadEditor::compile(&Change::Overwrite(payload.into())).err();
    assert_eq!(
        actual.map(|error| error.message),
        expected.map(|error| format!("payload is not a JSON object: {error}"))
    );
}

fn has_rounded_integer(value: &Value) -> bool {
    match value {
        Value::Number(number) if number.is_f64() => {
            (number.as_f64()).is_some_and(|float| float.abs() >= i64::MAX as f64)
        }
        Value::Array(values) => values.iter().any(has_rounded_integer),
        Value::Object(fields) => fields.values().any(has_rounded_integer),
        _ => false,
    }
}

fn assert_comparison_matches_value(texts: [&str; 2]) {
    let are_raw_values = (texts.iter()).all(|text| serde_json::from_str::<&RawValue>(text).is_ok());
    let are_equal = texts[0] == texts[1]
        || matches!(
            texts.map(serde_json::from_str::<Value>),
            [Ok(left), Ok(right)] if left == right && !has_rounded_integer(&left)
        );
    let [embedded_fields, payload] = texts.map(|text| format!(r#"{{"f":{text},"g":1}}"#));
    let entry = BackfillVector {
        embedded_fields: embedded_fields.into(),
        ..BackfillVector::default()
    };
    let is_match =
        entry.matches_embedded_fields(payload.as_bytes(), raftvec_api::MAX_CLUSTER_VERSION);
    assert_eq!(is_match, are_raw_values && are_equal, "{texts:?}");
}

#[test]
fn comparison_of_each_pair_of_scalars_matches_value() {
    for left in SCALARS.split_whitespace() {
        for right in SCALARS.split_whitespace() {
            assert_comparison_matches_value([left, right]);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 20_000, ..crate::create_seeded_config() })]

    #[test]
    fn payload_validation_matches_value(
        json in generate_json(),
        index: Index,
        byte in select(b"{}[]\",:\\ 1e-u\n\xff".to_vec()),
    ) {
        for payload in [format!(r#"{{"f":{json}}}"#), json] {
            let payload = payload.into_bytes();
            let (head, tail) = payload.split_at(index.index(payload.len()));
            assert_validation_matches_value([head, &[byte]].concat());
            assert_validation_matches_value([head, &[byte], tail].concat());
            assert_validation_matches_value([head, &[byte], &tail[1..]].concat());
            assert_validation_matches_value(payload);
        }
    }

    #[test]
    fn comparison_of_embedded_fields_matches_value(left in generate_json(), right in generate_json()) {
        assert_comparison_matches_value([&left, &right]);
        for (pattern, replacement) in [(", ", ","), ("1.0", "1"), ("\"b\"", "\"c\""), ("null", "[]")] {
            assert_comparison_matches_value([&left, &left.replace(pattern, replacement)]);
        }
        if let Ok(value) = serde_json::from_str::<Value>(&left) {
            assert_comparison_matches_value([&left, &value.to_string()]);
        }
    }
}

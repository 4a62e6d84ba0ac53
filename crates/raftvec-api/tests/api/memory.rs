//! The memory for keys and stored payloads, which no request reserves, stays near their size.

use raftvec_api::payload_edit::Change;
use raftvec_api::{KeyList, KeySelection, PayloadEditor, PayloadPath, Projection, SetPayload};

fn assert_peak_below<T>(max_bytes: usize, work: impl FnOnce() -> T) {
    let peak_bytes = allocation_counter::measure(|| drop(work())).bytes_max;
    assert!(peak_bytes < max_bytes as u64, "peak_bytes={peak_bytes}");
}

fn build_long_keys() -> Vec<String> {
    Vec::from_iter((0..256).map(|index| index.to_string() + &".a".repeat(500)))
}

#[test]
fn deleted_keys_take_no_memory_for_each_field() {
    let keys = build_long_keys();
    let change = Change::DeleteKeys(KeyList { keys });
    assert_peak_below(1 << 20, || PayloadEditor::compile(&change).unwrap());
}

#[test]
fn filter_keys_take_no_memory_for_each_field() {
    let keys = build_long_keys();
    let parse_key = |key: &String| PayloadPath::parse(key).unwrap();
    assert_peak_below(1 << 20, || Vec::from_iter(keys.iter().map(parse_key)));
}

#[test]
fn edit_of_a_nested_payload_takes_no_copy_for_each_level() {
    let text = "x".repeat(1_000_000);
    let payload = r#"{"a":"#.repeat(120) + &format!(r#"{{"t":"{text}"}}"#) + &"}".repeat(120);
    let key = ["a"; 120].join(".");
    let keys = vec![format!("{key}.z")];
    let set = SetPayload {
        key,
        payload: r#"{"z":1}"#.into(),
    };
    for change in [Change::Set(set), Change::DeleteKeys(KeyList { keys })] {
        let editor = PayloadEditor::compile(&change).unwrap();
        assert_peak_below(8 << 20, || editor.edit_payload(payload.as_bytes()).unwrap());
    }
}

#[test]
fn selection_takes_no_memory_for_each_member() {
    let fields = Vec::from_iter((0..95_000).map(|index| format!(r#""{index:x}":0"#)));
    let array = vec!["0"; 450_000].join(",");
    let projection = Projection {
        payload_keys: Some(KeySelection {
            keys: vec!["a.b".into()],
            exclude: true,
            ..KeySelection::default()
        }),
        ..Projection::new(true, false)
    };
    for fields in [fields.join(","), format!(r#""a":[{array}]"#)] {
        let payload = format!("{{{fields}}}").into_bytes();
        assert_peak_below(4 << 20, || projection.select_payload(&payload));
        assert!(projection.select_payload(&payload) == payload);
    }
}

fn build_payload_of_small_objects(element: &str) -> String {
    format!(r#"{{"cells":[{}]}}"#, vec![element; 60_000].join(","))
}

#[test]
fn payload_validation_takes_no_memory_for_each_value() {
    let change = Change::Overwrite(build_payload_of_small_objects(r#"{"c":{"v":1}}"#).into());
    assert_peak_below(1 << 10, || PayloadEditor::compile(&change).unwrap());
}

#[test]
fn comparison_of_embedded_fields_takes_no_memory_for_each_value() {
    let [embedded_fields, payload] =
        [r#"{"c":{"v":1}}"#, r#"{"c": {"v": 1}}"#].map(build_payload_of_small_objects);
    let entry = raftvec_api::BackfillVector {
        embedded_fields: embedded_fields.into(),
        ..Default::default()
    };
    let compare_fields = || {
        assert!(entry.matches_embedded_fields(payload.as_bytes(), raftvec_api::MAX_CLUSTER_VERSION))
    };
    assert_peak_below(16 << 10, compare_fields);
}

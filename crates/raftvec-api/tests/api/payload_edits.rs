use raftvec_api::limits::MAX_PAYLOAD_BYTES;
use raftvec_api::payload_edit::Change;
use raftvec_api::{KeyList, PayloadEditor, Result, SetPayload};

fn set_at(key: &str, payload: &str) -> Change {
    Change::Set(SetPayload {
        payload: payload.to_owned().into(),
        key: key.into(),
    })
}

fn delete_keys(keys: &[&str]) -> Change {
    Change::DeleteKeys(KeyList {
        keys: keys.iter().map(|&key| key.into()).collect(),
    })
}

fn edit_payload(change: &Change, payload: &str) -> Result<String> {
    let edited = PayloadEditor::compile(change)?.edit_payload(payload.as_bytes())?;
    Ok(String::from_utf8(edited.into()).unwrap())
}

#[test]
fn edits_follow_their_definitions() {
    #[rustfmt::skip]
    let cases = [
        (set_at("", r#"{"b":2}"#), "", r#"{"b":2}"#),
        (set_at("", r#"{"a": null ,"b":[]}"#), r#"{"a":1,"b":1,"c":1}"#, r#"{"b":[],"c":1}"#),
        (set_at("a", r#"{"y":2}"#), r#"{"a":{"x":1}}"#, r#"{"a":{"x":1,"y":2}}"#),
        (set_at("a.b", r#"{"y":2}"#), r#"{"a":5}"#, r#"{"a":{"b":{"y":2}}}"#),
        (set_at("a[]", r#"{"y":2}"#), r#"{"a":[{"x":1},3]}"#, r#"{"a":[{"x":1,"y":2},{"y":2}]}"#),
        (set_at("", "{}"), r#"{"n":123456789012345678901234.50}"#, r#"{"n":123456789012345678901234.50}"#),
        (delete_keys(&["a.x", "b", "c.x", "d"]), r#"{"a":{"x":1,"y":2},"b":1,"c":3}"#, r#"{"a":{"y":2},"c":3}"#),
        (delete_keys(&["a[].x", "b[]"]), r#"{"a":[{"x":1},2],"b":[1]}"#, r#"{"a":[{},2],"b":[]}"#),
        (delete_keys(&["a.b", "a", "a!", "ab.c"]), r#"{"a":1,"a!":2,"ab":{"b":3,"c":4},"b":5}"#, r#"{"ab":{"b":3},"b":5}"#),
        (delete_keys(&["a[]", "a.b"]), r#"{"":0,"a":{"[":1,"b":2},"a\"b":3}"#, r#"{"":0,"a":{"[":1},"a\"b":3}"#),
        (Change::Overwrite("".into()), r#"{"a":1}"#, ""),
    ];
    for (change, payload, expected) in cases {
        assert_eq!(edit_payload(&change, payload).unwrap(), expected);
    }
}

#[test]
fn invalid_change_or_oversized_result_is_refused() {
    let half = "x".repeat(MAX_PAYLOAD_BYTES / 2);
    let payload = format!(r#"{{"text":"{half}","list":[1,2,3]}}"#);
    let large_field = format!(r#"{{"more":"{half}"}}"#);
    let cases = [
        (set_at("", "[1]"), "not a JSON object"),
        (Change::Overwrite("{".into()), "not a JSON object"),
        (delete_keys(&["list[0]"]), "list[0]"),
        (set_at("", &large_field), "payload size"),
        (set_at("list[]", &large_field), "payload size"),
        (set_at(&["a"; 500].join("."), "{}"), "recursion limit"),
    ];
    for (change, expected) in cases {
        let error = edit_payload(&change, &payload).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
}

#[test]
fn result_that_starts_an_object_with_the_reserved_key_is_refused() {
    let key = "$serde_json::private::RawValue";
    let fields = format!(r#"{{"z":1,"{key}":"1"}}"#);
    let stored_object = format!(r#"{{"m":{fields}}}"#);
    let stored_array = format!(r#"{{"m":[{fields}]}}"#);
    let cases = [
        (set_at(key, r#"{"x":1}"#), ""),
        (set_at(&format!("m.{key}"), r#"{"x":1}"#), ""),
        (set_at("m[]", &fields), r#"{"m":[]}"#),
        (set_at("m[]", "{}"), &stored_array),
        (set_at("", "{}"), &fields),
        (delete_keys(&["m.z"]), &stored_object),
        (delete_keys(&["m[].z"]), &stored_array),
    ];
    for (change, payload) in cases {
        let error = edit_payload(&change, payload).unwrap_err();
        assert!(error.message.contains("reserved key"), "{error}");
    }
    let deletion = delete_keys(&[&format!("m.{key}")]);
    assert_eq!(
        edit_payload(&deletion, &stored_object).unwrap(),
        r#"{"m":{"z":1}}"#
    );
}

fn build_array_tree(depth: usize, leaf: &str) -> String {
    (0..depth).fold(leaf.to_owned(), |tree, _| format!("[{tree},{tree}]"))
}

/// Work in proportion to the number of arrays or objects times that of the fields would take many minutes.
#[test]
fn edit_of_many_nested_arrays_with_many_fields_ends() {
    const DEPTH: usize = 17;
    let key = format!("a{}", "[]".repeat(DEPTH + 1));
    for (value, key, leaf) in [("0", &key[..], "[]"), ("null", &key[..key.len() - 2], "{}")] {
        let fields = (0..40_000).map(|index| format!(r#""{index:x}":{value}"#));
        let fields = format!("{{{}}}", Vec::from_iter(fields).join(","));
        let payload = format!(r#"{{"a":{}}}"#, build_array_tree(DEPTH, leaf));
        let (sender, receiver) = std::sync::mpsc::channel();
        let change = set_at(key, &fields);
        std::thread::spawn(move || sender.send(edit_payload(&change, &payload) == Ok(payload)));
        let timeout = std::time::Duration::from_secs(50);
        assert_eq!(receiver.recv_timeout(timeout), Ok(true), "value={value}");
    }
}

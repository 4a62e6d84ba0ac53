//! Random payloads of mixed types, and conditions, edits and indexes on their keys.

use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use crate::support::*;

const FIELDS: [&str; 3] = ["group", "mixed", "nested"];
const KEYS: [&str; 4] = ["group", "mixed", "nested.inner", "absent"];

/// The last two texts are too long for an index to distinguish.
fn draw_text(random: &mut Random) -> String {
    "x".repeat(*[0, 1, 1, 2, 2, 3, 300, 301].choose(random).unwrap())
}

fn draw_value(random: &mut Random) -> Value {
    match random.random_range(0..9) {
        0 => Value::Null,
        1 => json!(random.random::<bool>()),
        2 | 3 => json!(random.random_range(-3..4)),
        4 => json!(f64::from(random.random_range(-6..8)) / 2.0),
        5 | 6 => json!(draw_text(random)),
        7 => json!({ "inner": draw_value(random) }),
        _ => Value::from_iter((0..random.random_range(0..4)).map(|_| draw_value(random))),
    }
}

pub fn draw_payload(random: &mut Random) -> Bytes {
    let values = [
        json!(random.random_range(0..4)),
        draw_value(random),
        json!({ "inner": draw_value(random) }),
    ];
    let fields = std::iter::zip(FIELDS, values).filter(|_| random.random_bool(0.8));
    Value::from_iter(fields).to_string().into()
}

pub fn draw_payload_condition(random: &mut Random) -> Filter {
    let key = *KEYS.choose(random).unwrap();
    let values = (0..random.random_range(0..5)).map(|_| match random.random_range(0..4) {
        0 => MatchValue::from(random.random::<bool>()),
        1 => draw_text(random).into(),
        _ => random.random_range(-1..4_i64).into(),
    });
    let values = Vec::from_iter(values);
    let [start, end] = [(); 2].map(|()| random.random_range(-3..4_i64));
    match random.random_range(0..7) {
        0 => Filter::match_except(key, values),
        1 => Filter::is_empty(key),
        2 => Filter::range(key, start..end),
        3 => Filter::range(key, ..=end as f64 / 2.0),
        4 => Filter::range(
            key,
            (std::ops::Bound::Excluded(start), std::ops::Bound::Unbounded),
        ),
        _ => Filter::match_any(key, values),
    }
}

pub fn draw_payload_change(random: &mut Random) -> payload_edit::Change {
    use payload_edit::Change;
    match random.random_range(0..6) {
        0 => Change::Overwrite(Bytes::new()),
        1 => Change::Overwrite(draw_payload(random)),
        2 => Change::DeleteKeys(KeyList {
            keys: FIELDS.sample(random, 2).map(|&key| key.into()).collect(),
        }),
        _ => Change::Set(SetPayload {
            payload: draw_payload(random),
            key: String::new(),
        }),
    }
}

pub fn draw_index_change(random: &mut Random) -> Write {
    let key = *KEYS.choose(random).unwrap();
    if random.random_bool(0.8) {
        return create_payload_index(key);
    }
    Write::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(payload_index_change::Kind::Drop(key.into())),
        expects_strict_keys: false,
    })
}

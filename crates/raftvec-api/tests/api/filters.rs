use proptest::prelude::*;
use prost::Message;
use raftvec_api::limits::MAX_FILTER_DEPTH;
use raftvec_api::{
    Condition, Filter, FilterSubject, ItemId, Predicate, ShardCommand, WriteRequest, filter,
    match_value, shard_command, write_request,
};
use serde_json::{Value, json};

pub struct Subject<'a>(pub &'a str);

impl FilterSubject for Subject<'_> {
    fn get_id(&self) -> ItemId {
        7.into()
    }

    fn get_payload(&self) -> &[u8] {
        self.0.as_bytes()
    }

    fn has_vector(&self, generation: &str) -> bool {
        generation == "v1"
    }
}

pub fn evaluate_filter(filter: &Filter, payload: &str) -> bool {
    Predicate::compile(filter)
        .unwrap()
        .matches(&Subject(payload))
}

#[test]
fn alternative_values_of_one_key_become_one_condition() {
    let list_conditions =
        || (0..1_000).map(|value| Filter::match_any(["even", "odd"][value as usize % 2], [value]));
    for (filter, is_negated) in [
        (Filter::or(list_conditions()), false),
        (
            Filter::and(list_conditions().map(|condition| !condition)),
            true,
        ),
    ] {
        let predicate = Predicate::compile(&filter).unwrap();
        assert!(
            matches!(predicate.get_root(), Condition::And(operands) | Condition::Or(operands) if operands.len() == 2)
        );
        for (payload, is_listed) in [
            (r#"{"even":998}"#, true),
            (r#"{"odd":[0,1]}"#, true),
            (r#"{"odd":998}"#, false),
            ("", false),
        ] {
            assert_eq!(
                evaluate_filter(&filter, payload),
                is_listed != is_negated,
                "{payload}"
            );
        }
    }
    let payload = r#"{"even":0,"odd":1}"#;
    assert!(!evaluate_filter(&Filter::and(list_conditions()), payload));
    assert!(evaluate_filter(
        &Filter::or(list_conditions().map(|condition| !condition)),
        payload
    ));
}

#[test]
fn conditions_follow_their_definitions() {
    let payload = r#"{"l\u0061ng":"e\u006e","year":2020.0,"tags":[{"n":"a"},{"n":"b"}],"none":null,"open":true}"#;
    let cases = [
        (Filter::match_any("lang", ["en", "de"]), true),
        (Filter::match_any("year", [2020]), true),
        (Filter::match_any("year", ["2020"]), false),
        (Filter::match_any("open", [true]), true),
        (Filter::match_any("tags[].n", ["b"]), true),
        (Filter::match_except("tags.n", ["a"]), true),
        (Filter::match_except("tags.n", ["a", "b"]), false),
        (Filter::match_except("absent", ["a"]), false),
        (Filter::range("year", 2020.0..), true),
        (Filter::range("year", ..2020.0), false),
        (Filter::is_empty("none"), true),
        (Filter::is_empty("tags"), false),
        (Filter::has_id([7]), true),
        (Filter::has_id(["7"]), false),
        (!Filter::has_vector("v2"), true),
        (Filter::and([]), true),
        (Filter::or([]), false),
    ];
    for (filter, expected) in cases {
        assert_eq!(evaluate_filter(&filter, payload), expected, "{filter:?}");
    }
    assert!(evaluate_filter(&Filter::is_empty("lang"), ""));
}

#[test]
fn range_compares_large_integers_exactly() {
    for center in [(1_u64 << 60) + 1, u64::MAX - 1] {
        for value in center - 1..=center + 1 {
            let payload = json!({ "n": value }).to_string();
            assert_eq!(
                evaluate_filter(&Filter::range("n", center..center + 1), &payload),
                value == center
            );
        }
    }
    let payload = json!({ "n": (1_u64 << 60) + 1 }).to_string();
    assert!(!evaluate_filter(
        &Filter::range("n", ..=2_f64.powi(60)),
        &payload
    ));
}

#[test]
fn deepest_valid_filter_can_be_decoded_from_the_log() {
    let filter = (1..MAX_FILTER_DEPTH).fold(Filter::has_id([1]), |inner, _| Filter::and([inner]));
    assert!(Predicate::compile(&filter).is_ok());
    assert!(Predicate::compile(&!filter.clone()).is_err());
    let command = ShardCommand {
        format_version: 1,
        kind: Some(shard_command::Kind::Write(WriteRequest {
            operation: Some(write_request::Operation::DeleteByFilter(filter)),
            ..WriteRequest::default()
        })),
        keeps_vector_rows: false,
    };
    assert_eq!(ShardCommand::decode(&*command.encode_to_vec()), Ok(command));
}

pub fn generate_payload() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        Just(Value::Null),
        (-4..4).prop_map(|half| json!(f64::from(half) / 2.0)),
        (-2..2).prop_map(|integer| json!(integer)),
        "[xy\"]".prop_map(Value::from),
        r#"[x!#é"\\\[\]{},: ]{0,40}"#.prop_map(Value::from),
        any::<bool>().prop_map(Value::from),
        Just(json!(-1e-300)),
    ];
    let value = leaf.prop_recursive(3, 12, 3, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..3).prop_map(Value::from),
            prop::collection::btree_map("[ab]", inner, 0..3).prop_map(Value::from_iter),
        ]
    });
    prop::collection::btree_map("[ab]", value, 0..3).prop_map(Value::from_iter)
}

fn generate_filter() -> impl Strategy<Value = Filter> {
    let key = r"[ab](\.[ab]){0,2}";
    let leaf = prop_oneof![
        (key, "[xy\"]").prop_map(|(key, text)| Filter::match_any(key, [text])),
        (key, -2..2_i64).prop_map(|(key, integer)| Filter::match_except(key, [integer])),
        (key, -2..2).prop_map(|(key, start)| Filter::range(key, f64::from(start)..1.0)),
        key.prop_map(Filter::is_empty),
    ];
    leaf.prop_recursive(3, 10, 3, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..3).prop_map(Filter::and),
            prop::collection::vec(inner.clone(), 0..3).prop_map(Filter::or),
            inner.prop_map(|filter| !filter),
        ]
    })
}

fn collect_values<'a>(value: &'a Value, fields: &[&str]) -> Vec<&'a Value> {
    match (value, fields) {
        (Value::Null, _) => vec![],
        (Value::Array(elements), _) => elements
            .iter()
            .flat_map(|element| collect_values(element, fields))
            .collect(),
        (_, []) => vec![value],
        (_, [field, rest @ ..]) => collect_values(&value[field], rest),
    }
}

fn is_empty(value: &Value, fields: &[&str]) -> bool {
    match (value, fields) {
        (Value::Array(elements), []) => elements.is_empty(),
        (Value::Array(elements), _) => elements.iter().all(|element| is_empty(element, fields)),
        (_, []) => value.is_null(),
        (_, [field, rest @ ..]) => is_empty(&value[field], rest),
    }
}

/// Evaluates the filters of [`generate_filter`] on a parsed document.
fn evaluate_reference(filter: &Filter, payload: &Value) -> bool {
    use filter::Kind;
    let list_values =
        |key: &str| collect_values(payload, &key.split('.').collect::<Vec<_>>()).into_iter();
    let is_equal = |value: &Value, expected: &Option<match_value::Kind>| match expected {
        Some(match_value::Kind::Text(text)) => value == text,
        Some(match_value::Kind::Integer(integer)) => value.as_f64() == Some(*integer as f64),
        _ => unreachable!(),
    };
    let get_float = |bound: Option<raftvec_api::Number>| match bound?.kind? {
        raftvec_api::number::Kind::Float(float) => Some(float),
        _ => unreachable!(),
    };
    match filter.kind.as_ref().unwrap() {
        Kind::And(list) => list
            .filters
            .iter()
            .all(|inner| evaluate_reference(inner, payload)),
        Kind::Or(list) => list
            .filters
            .iter()
            .any(|inner| evaluate_reference(inner, payload)),
        Kind::Not(inner) => !evaluate_reference(inner, payload),
        Kind::MatchAny(any) => {
            list_values(&any.key).any(|value| is_equal(value, &any.values[0].kind))
        }
        Kind::MatchExcept(except) => {
            list_values(&except.key).any(|value| !is_equal(value, &except.values[0].kind))
        }
        Kind::Range(range) => list_values(&range.key)
            .any(|value| (get_float(range.gte)..get_float(range.lt)).contains(&value.as_f64())),
        Kind::IsEmpty(key) => is_empty(payload, &Vec::from_iter(key.split('.'))),
        _ => unreachable!("generate_filter has no other condition"),
    }
}

proptest! {
    #![proptest_config(crate::create_seeded_config())]

    #[test]
    fn predicate_agrees_with_reference(filter in generate_filter(), payload in generate_payload()) {
        let expected = evaluate_reference(&filter, &payload);
        prop_assert_eq!(evaluate_filter(&filter, &payload.to_string()), expected);
        prop_assert_eq!(evaluate_filter(&filter, &format!(" {payload:#}\r\n")), expected);
    }

    #[test]
    fn damaged_payload_causes_no_panic(
        payload in generate_payload(),
        offsets: [prop::sample::Index; 2],
        byte in prop::sample::select(&b"[]{}\"\\,0\xff"[..]),
    ) {
        let mut bytes = payload.to_string().into_bytes();
        *offsets[0].get_mut(&mut bytes) = byte;
        bytes.truncate(offsets[1].index(bytes.len() + 1));
        for (key, is_strict) in [("a.b", false), ("a.b", true), ("a[].b", true)] {
            raftvec_api::PayloadPath::parse_as(key, is_strict).unwrap().visit_values(&bytes, |_| {});
        }
    }

    #[test]
    fn mutated_filter_is_refused_or_consistent(
        filter in generate_filter(),
        payload in generate_payload(),
        offset: prop::sample::Index,
        byte: u8,
    ) {
        let mut bytes = filter.encode_to_vec();
        *offset.get_mut(&mut bytes) = byte;
        if let Ok(mutated) = Filter::decode(&*bytes)
            && Predicate::compile(&mutated).is_ok()
        {
            let payload = payload.to_string();
            prop_assert_ne!(evaluate_filter(&mutated, &payload), evaluate_filter(&!mutated, &payload));
        }
    }
}

struct CountingSubject<'a>(&'a str, std::cell::Cell<usize>);

impl FilterSubject for CountingSubject<'_> {
    fn get_id(&self) -> ItemId {
        7.into()
    }

    fn get_payload(&self) -> &[u8] {
        self.1.update(|parse_count| parse_count + 1);
        self.0.as_bytes()
    }

    fn has_vector(&self, _generation: &str) -> bool {
        false
    }
}

#[test]
fn list_of_pairs_parses_a_payload_a_few_times() {
    let list_operands = || {
        let pairs = (0..1_000).map(|index| {
            Filter::and([
                Filter::match_any("revision", [index % 3]),
                Filter::match_any("document", [index / 2]),
            ])
        });
        pairs.chain([Filter::range("size", 10.0..)])
    };
    let negations = Filter::and(list_operands().map(|operand| !operand));
    for (filter, is_negated) in [(Filter::or(list_operands()), false), (negations, true)] {
        let predicate = Predicate::compile(&filter).unwrap();
        for (payload, is_listed) in [
            (r#"{"document":499,"revision":0}"#, true),
            (r#"{"document":499,"revision":2}"#, true),
            (r#"{"document":499,"revision":1}"#, false),
            (r#"{"document":[500,499,499,0],"revision":[1]}"#, true),
            (r#"{"document":500,"revision":1}"#, false),
            (r#"{"size":10}"#, true),
            ("", false),
        ] {
            let subject = CountingSubject(payload, 0.into());
            assert_eq!(
                predicate.matches(&subject),
                is_listed != is_negated,
                "{payload}"
            );
            assert!(subject.1.get() <= 10, "{payload}: {:?}", subject.1);
        }
    }
}

#[test]
fn key_of_a_saved_index_keeps_its_conversion() {
    use raftvec_api::{Conversion, PayloadPath};
    let plain = PayloadPath::parse("history[].time").unwrap();
    assert_eq!(
        PayloadPath::from_index_key(&plain.to_key()),
        Ok(plain.clone())
    );
    for conversion in [
        Conversion::Datetime,
        Conversion::LongDatetime,
        Conversion::Null,
    ] {
        let path = plain.clone().with_conversion(conversion);
        assert!(PayloadPath::parse(&path.to_key()).is_err());
        assert_eq!(PayloadPath::from_index_key(&path.to_key()), Ok(path));
    }
}

#[test]
fn excluded_slices_do_not_count_toward_the_limits() {
    use raftvec_api::limits::{MAX_FILTER_CONDITION_COUNT, MAX_RECENT_MOVE_COUNT};
    for excess in [0, 1] {
        let leaf = || Filter::has_id([1]);
        let wide = Filter::or((1..MAX_FILTER_CONDITION_COUNT + excess).map(|_| leaf()));
        let deep = (1..MAX_FILTER_DEPTH + excess).fold(leaf(), |inner, _| Filter::and([inner]));
        for mut filter in [wide, deep] {
            for _ in 0..=MAX_RECENT_MOVE_COUNT {
                filter.exclude_slices(raftvec_api::IdSlices {
                    slice_count: 2,
                    indexes: vec![0],
                });
                assert_eq!(Predicate::compile(&filter).is_ok(), excess == 0);
                let version = raftvec_api::CLUSTER_VERSION_2;
                assert!(Predicate::compile_for_version(&filter, version).is_err());
            }
            assert_eq!(Filter::decode(&*filter.encode_to_vec()).unwrap(), filter);
        }
    }
}

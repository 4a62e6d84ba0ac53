use raftvec_api::{
    CollectionSpec, ErrorCode, Filter, GenerationSpec, Item, Query, ReadRequest, Result, Target,
    Upsert, Vector, WriteRequest, read_request, write_request,
};

fn create_target() -> Option<Target> {
    Some(Target {
        collection: "passages".into(),
        ..Target::default()
    })
}

fn validate_upsert(edit_item: impl FnOnce(&mut Item)) -> Result<()> {
    let mut item = Item {
        id: Some(7.into()),
        vectors: vec![Vector::new("v1", &[1.0, 2.0])],
        ..Item::default()
    };
    edit_item(&mut item);
    let operation = Some(write_request::Operation::Upsert(Upsert {
        items: vec![item],
    }));
    WriteRequest {
        target: create_target(),
        write_id: None,
        operation,
        timeout_ms: None,
    }
    .validate()
}

fn validate_query(k: u32, filter: Option<Filter>) -> Result<()> {
    let query = Query {
        vector: Some(Vector::new("v1", &[1.0])),
        k,
        filter,
        ..Query::default()
    };
    ReadRequest {
        target: create_target(),
        operation: Some(read_request::Operation::Query(query)),
        ..ReadRequest::default()
    }
    .validate()
}

fn validate_collection(name: &str, generations: &[(&str, u32)]) -> Result<()> {
    let generations = generations
        .iter()
        .map(|&(name, dimension)| GenerationSpec {
            name: name.into(),
            dimension,
            metric: 0,
            ..Default::default()
        })
        .collect();
    CollectionSpec {
        name: name.into(),
        generations,
        ..CollectionSpec::default()
    }
    .validate()
}

#[track_caller]
fn assert_invalid(result: Result<()>, expected_text: &str) {
    let error = result.unwrap_err();
    assert_eq!(error.code(), ErrorCode::InvalidArgument);
    assert!(error.message.contains(expected_text), "{error}");
}

#[test]
fn invalid_item_is_named_with_its_field_and_value() {
    assert_eq!(validate_upsert(|_| {}), Ok(()));
    for (values, expected_text) in [
        (
            &[1.0, f32::NAN][..],
            "items[0]: id 7: vector value at index 1 is NaN",
        ),
        (&[f32::INFINITY], "index 0 is inf"),
        (&[-1e30], "index 0 is -1e30"),
        (&[], "vector dimension is 0"),
        (&[0.0; 4_097], "vector dimension is 4097"),
    ] {
        assert_invalid(
            validate_upsert(|item| item.vectors = vec![Vector::new("v1", values)]),
            expected_text,
        );
    }
    assert_invalid(
        validate_upsert(|item| item.id = None),
        "items[0]: id is missing",
    );
    assert_invalid(
        validate_upsert(|item| item.vectors.extend_from_within(..)),
        "generation \"v1\" appears twice",
    );
    let deep_payload = format!("{{\"a\":{}{}}}", "[".repeat(200), "]".repeat(200));
    for payload in ["[1]", "{\"a\":1e999}", "{} x", &deep_payload] {
        assert_invalid(
            validate_upsert(|item| item.payload = payload.to_owned().into()),
            "id 7: payload is not a JSON object",
        );
    }
}

#[test]
fn invalid_query_is_refused() {
    assert_eq!(validate_query(1_000, None), Ok(()));
    assert_invalid(validate_query(0, None), "k is 0");
    assert_invalid(validate_query(1_001, None), "k is 1001");
    assert_invalid(
        validate_query(1, Some(Filter::is_empty("a[0]"))),
        "payload key \"a[0]\"",
    );
    assert_invalid(
        validate_query(1, Some(Filter::range("a", f64::NAN..))),
        "gte=NaN",
    );
    assert_invalid(
        validate_query(1, Some(Filter::or(vec![Filter::is_empty("a"); 5_000]))),
        "more than 4096 conditions",
    );
}

#[test]
fn overlong_generation_name_in_a_filter_is_refused_without_quoting_it() {
    let validate = |length| validate_query(1, Some(Filter::has_vector("a".repeat(length))));
    validate(255).unwrap();
    assert_invalid(validate(256), "size of has_vector in bytes is 256");
}

#[test]
fn invalid_collection_is_refused() {
    assert_eq!(validate_collection("passages", &[("", 4_096)]), Ok(()));
    assert_invalid(
        validate_collection("a\nb", &[("v1", 8)]),
        "\"a\\nb\" contains a control character",
    );
    assert_invalid(validate_collection("a", &[("v1", 0)]), "dimension is 0");
    assert_invalid(
        validate_collection("a", &[("", 8), ("v2", 8)]),
        "needs a name",
    );
    assert_invalid(
        validate_collection("a", &[("v1", 8), ("v1", 8)]),
        "appears twice",
    );
}

#[test]
fn new_conditions_and_operations_need_cluster_version_4() {
    use raftvec_api::{ConditionalUpsert, Count, Filter, filter, read_request, write_request};
    let kinds = [
        filter::Kind::Nested(Default::default()),
        filter::Kind::ValuesCount(Default::default()),
        filter::Kind::MinShould(Default::default()),
        filter::Kind::MatchText(Default::default()),
    ];
    let filters = kinds.map(|kind| Filter::and([!Filter::from(kind)]));
    let replacement = ConditionalUpsert {
        delete_filter: Some(Filter::and([])),
        ..Default::default()
    };
    let deletes = filters
        .clone()
        .map(write_request::Operation::DeleteByFilter);
    for write in deletes
        .into_iter()
        .chain([write_request::Operation::ConditionalUpsert(replacement)])
    {
        assert_eq!(
            [3, 4].map(|version| write.check_cluster_version(version).is_ok()),
            [false, true]
        );
    }
    let counts = filters.map(|filter| {
        read_request::Operation::Count(Count {
            filter: Some(filter),
        })
    });
    let new_reads = [
        read_request::Operation::Facet(Default::default()),
        read_request::Operation::OrderedScroll(Default::default()),
    ];
    for read in counts.into_iter().chain(new_reads) {
        assert_eq!(
            [3, 4].map(|version| read.check_cluster_version(version).is_ok()),
            [false, true]
        );
    }
}

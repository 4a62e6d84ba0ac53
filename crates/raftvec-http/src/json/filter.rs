//! Qdrant's filter language.

use raftvec_api::filter::Kind;
use raftvec_api::{
    DatetimeRangeCondition, Filter, MatchValue, MinShouldCondition, NestedCondition, Number,
    RangeCondition, TextCondition, TextMode,
};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::bounded::Bounded;
use super::{PointId, describe_mismatch};

const TEXT_MODES: [(&str, TextMode); 5] = [
    ("text", TextMode::AllWords),
    ("text_any", TextMode::AnyWord),
    ("phrase", TextMode::Phrase),
    ("prefix", TextMode::Prefix),
    ("substring", TextMode::Substring),
];

pub(super) type ParseResult<T> = Result<T, String>;
/// The limit allows a `has_id` condition with 100,000 UUIDs.
type FilterValue = Bounded<Value, { 4 << 20 }>;

/// A filter in a request body. The JSON parser's nesting limit bounds the recursion here.
#[derive(Deserialize)]
#[serde(try_from = "FilterValue")]
pub struct JsonFilter(Filter);

impl TryFrom<FilterValue> for JsonFilter {
    type Error = String;

    fn try_from(Bounded(value): FilterValue) -> ParseResult<Self> {
        parse_clauses(&value).map(|filter| Self(filter.with_strict_keys()))
    }
}

impl From<JsonFilter> for Filter {
    fn from(filter: JsonFilter) -> Self {
        filter.0
    }
}

fn require_object(value: &Value) -> ParseResult<&Map<String, Value>> {
    value
        .as_object()
        .ok_or_else(|| describe_mismatch(value, "an object"))
}

/// Lists an object's fields. A null field counts as absent.
pub(super) fn list_fields(value: &Value) -> ParseResult<Vec<(&str, &Value)>> {
    Ok(require_object(value)?
        .iter()
        .filter(|(_, value)| !value.is_null())
        .map(|(name, value)| (name.as_str(), value))
        .collect())
}

fn parse_list<T>(
    value: &Value,
    parse_element: impl Fn(&Value) -> ParseResult<T>,
) -> ParseResult<Vec<T>> {
    let elements = value
        .as_array()
        .ok_or_else(|| describe_mismatch(value, "a list"))?;
    elements.iter().map(parse_element).collect()
}

/// Omits the operator for a single operand, which saves a level of the nesting limit.
fn combine_filters(operands: Vec<Filter>, operator: fn(Vec<Filter>) -> Filter) -> Filter {
    <[Filter; 1]>::try_from(operands).map_or_else(operator, |[operand]| operand)
}

fn parse_clauses(value: &Value) -> ParseResult<Filter> {
    let mut operands = Vec::new();
    // Null fields are not skipped here: `{"has_id": null}` must not become a filter that matches
    // every item.
    for (name, clause) in require_object(value)? {
        let parse_conditions = || {
            match clause {
                Value::Null => Ok(Vec::new()),
                Value::Array(_) => parse_list(clause, parse_condition),
                _ => parse_condition(clause).map(|condition| vec![condition]),
            }
            .map_err(|message| format!("{name}: {message}"))
        };
        match name.as_str() {
            "must" => operands.extend(parse_conditions()?),
            "must_not" => {
                operands.extend(parse_conditions()?.into_iter().map(|condition| !condition))
            }
            "should" => {
                // Qdrant ignores an empty `should`, whereas an empty `or` is false.
                let conditions = Some(parse_conditions()?).filter(|list| !list.is_empty());
                operands.extend(conditions.map(|list| combine_filters(list, Filter::or)));
            }
            "min_should" if clause.is_null() => {}
            "min_should" => operands
                .push(parse_min_should(clause).map_err(|message| format!("{name}: {message}"))?),
            _ if clause.is_null() => return Err(format!("{name:?} is null")),
            _ => return Err(format!("{name:?} is not supported in a filter")),
        }
    }
    Ok(combine_filters(operands, Filter::and))
}

fn parse_min_should(value: &Value) -> ParseResult<Filter> {
    let [("conditions", conditions), ("min_count", min_count)] = list_fields(value)?[..] else {
        return Err(describe_mismatch(value, "conditions and min_count"));
    };
    Ok(Kind::MinShould(MinShouldCondition {
        filters: parse_list(conditions, parse_condition)?,
        min_count: u32::deserialize(min_count).map_err(|error| format!("min_count: {error}"))?,
    })
    .into())
}

fn has_empty_should(value: &Value) -> bool {
    match value {
        Value::Array(elements) => elements.iter().any(has_empty_should),
        Value::Object(fields) => {
            value["should"].as_array().is_some_and(Vec::is_empty)
                || fields.values().any(has_empty_should)
        }
        _ => false,
    }
}

fn parse_nested(value: &Value) -> ParseResult<Filter> {
    let [("filter", filter), ("key", key)] = list_fields(value)?[..] else {
        return Err(describe_mismatch(value, "key and filter"));
    };
    if has_empty_should(filter) {
        return Err(
            "should is empty, which matches nothing in Qdrant's server and everything in its \
                    local mode; omit it or add a condition"
                .into(),
        );
    }
    Ok(Kind::Nested(Box::new(NestedCondition {
        key: parse_key(key, "key")?.to_owned(),
        filter: Some(Box::new(parse_clauses(filter)?)),
    }))
    .into())
}

pub(super) fn parse_condition(value: &Value) -> ParseResult<Filter> {
    match list_fields(value)?[..] {
        [("has_id", ids)] => {
            parse_list(ids, |id| PointId::try_from(Bounded(id.clone()))).map(Filter::has_id)
        }
        [("has_vector", generation)] => {
            parse_string(generation, "has_vector").map(Filter::has_vector)
        }
        [("is_empty", field)] => parse_key(&field["key"], "is_empty.key").map(Filter::is_empty),
        [("is_null", field)] => parse_key(&field["key"], "is_null.key").map(Filter::is_null),
        [("nested", nested)] => {
            parse_nested(nested).map_err(|message| format!("nested: {message}"))
        }
        _ if value.get("key").is_some() => parse_field_condition(value),
        _ => parse_clauses(value),
    }
}

/// Qdrant refuses the syntax of JSONPath. As a field name, it would match no value, so that a negated
/// condition matches every item.
fn parse_key<'a>(value: &'a Value, field: &str) -> ParseResult<&'a str> {
    let key = parse_string(value, field)?;
    if (key.split('.')).any(|part| matches!(part.trim_end_matches("[]"), "$" | "*" | "**")) {
        let expected = "field names joined by dots, without `$` or wildcards";
        return Err(format!("{field}: {}", describe_mismatch(value, expected)));
    }
    Ok(key)
}

pub(super) fn parse_string<'a>(value: &'a Value, field: &str) -> ParseResult<&'a str> {
    value
        .as_str()
        .ok_or_else(|| format!("{field}: {}", describe_mismatch(value, "a string")))
}

fn parse_field_condition(value: &Value) -> ParseResult<Filter> {
    let key = parse_key(&value["key"], "key")?;
    let mut fields = list_fields(value)?;
    fields.retain(|(name, _)| *name != "key");
    match fields[..] {
        [("match", condition)] => parse_match(key, condition),
        [("range", condition)] => parse_range(key, condition),
        [("values_count", bounds)] => parse_bounds(key, bounds)
            .map(|range| Kind::ValuesCount(range).into())
            .map_err(|error| format!("values_count: {error}")),
        [("is_empty", Value::Bool(true))] => Ok(Filter::is_empty(key)),
        [("is_empty", Value::Bool(false))] => Ok(!Filter::is_empty(key)),
        [("is_null", Value::Bool(true))] => Ok(Filter::is_null(key)),
        [("is_null", Value::Bool(false))] => Ok(!Filter::is_null(key)),
        [("is_empty" | "is_null", other)] => Err(describe_mismatch(other, "a boolean")),
        [(name, _)] => Err(format!("{name:?} is not supported")),
        _ => Err(describe_mismatch(
            value,
            "one of match, range, values_count, is_empty and is_null",
        )),
    }
    .map_err(|message| format!("key {key:?}: {message}"))
}

fn parse_match(key: &str, condition: &Value) -> ParseResult<Filter> {
    match list_fields(condition)?[..] {
        [("value", value)] => Ok(Filter::match_any(key, [parse_match_value(value)?])),
        [("any", values)] => Ok(Filter::match_any(
            key,
            parse_list(values, parse_match_value)?,
        )),
        [("except", values)] => Ok(Filter::match_except(
            key,
            parse_list(values, parse_match_value)?,
        )),
        [(name, text)]
            if let Some(&(_, mode)) = TEXT_MODES.iter().find(|(other, _)| *other == name) =>
        {
            let (key, text) = (key.to_owned(), parse_string(text, name)?.to_owned());
            Ok(Kind::MatchText(TextCondition {
                key,
                text,
                mode: mode.into(),
            })
            .into())
        }
        [(name, _)] => Err(format!("match.{name} is not supported")),
        _ => Err(describe_mismatch(
            condition,
            "one kind of match, such as value or any",
        )),
    }
}

fn parse_match_value(value: &Value) -> ParseResult<MatchValue> {
    match value {
        Value::String(text) => Ok(text.as_str().into()),
        Value::Bool(boolean) => Ok((*boolean).into()),
        _ => value.as_i64().map(MatchValue::from).ok_or_else(|| {
            describe_mismatch(value, "a string, a signed 64-bit integer or a boolean")
        }),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Range<T> {
    gt: Option<T>,
    gte: Option<T>,
    lt: Option<T>,
    lte: Option<T>,
}

fn parse_range(key: &str, condition: &Value) -> ParseResult<Filter> {
    let describe_error = |error| format!("range: {error}");
    if require_object(condition)?.values().any(Value::is_string) {
        let Range { gt, gte, lt, lte } = Range::deserialize(condition).map_err(describe_error)?;
        let key = key.to_owned();
        return Ok(Kind::DatetimeRange(DatetimeRangeCondition {
            key,
            gt,
            gte,
            lt,
            lte,
        })
        .into());
    }
    Ok(Kind::Range(parse_bounds(key, condition).map_err(describe_error)?).into())
}

fn parse_bounds(key: &str, bounds: &Value) -> serde_json::Result<RangeCondition> {
    let Range { gt, gte, lt, lte } = Range::deserialize(bounds)?;
    Ok(RangeCondition {
        key: key.to_owned(),
        gt: gt.and_then(convert_number),
        gte: gte.and_then(convert_number),
        lt: lt.and_then(convert_number),
        lte: lte.and_then(convert_number),
    })
}

pub(super) fn convert_number(number: serde_json::Number) -> Option<Number> {
    number
        .as_u64()
        .map(Number::from)
        .or(number.as_i64().map(Number::from))
        .or(number.as_f64().map(Number::from))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::*;

    #[test]
    fn clauses_become_boolean_operators() {
        let filter = json!({
            "must": {"key": "a.b", "range": {"gte": 1, "lt": null}},
            "must_not": [{"has_id": [1, "x"]}],
            "should": [{"has_vector": "v2"}, {"must": [{"is_empty": {"key": "c"}}]}],
        });
        let expected = Filter::and([
            Filter::range("a.b", 1_u64..),
            !Filter::has_id([raftvec_api::ItemId::from(1), "x".into()]),
            Filter::or([Filter::has_vector("v2"), Filter::is_empty("c")]),
        ]);
        assert_eq!(parse_clauses(&filter), Ok(expected));
    }

    #[test]
    fn empty_clauses_match_everything() {
        let filter = json!({"must": null, "should": [], "must_not": []});
        assert_eq!(parse_clauses(&filter), Ok(Filter::and([])));
    }

    fn generate_json() -> impl Strategy<Value = Value> {
        let names = "must|should|must_not|key|match|range|value|any|except|gt|has_id|has_vector|is_empty|is_null|nested|filter|min_should|conditions|min_count|values_count";
        let leaf = prop::sample::select(vec![
            json!(null),
            json!(true),
            json!(-1),
            json!(0.5),
            json!("a"),
        ]);
        leaf.prop_recursive(6, 64, 3, move |element| {
            prop_oneof![
                prop::collection::vec(element.clone(), 0..3).prop_map(Value::from),
                prop::collection::vec((names, element), 0..3).prop_map(Value::from_iter),
            ]
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 5_000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn arbitrary_json_does_not_panic(value in generate_json()) {
            let _ = parse_condition(&value);
        }
    }
}

//! Filters. The decoder's nesting limit bounds the recursion here.

use qdrant_client::qdrant::condition::ConditionOneOf;
use qdrant_client::qdrant::r#match::MatchValue;
use qdrant_client::qdrant::{
    Condition, DatetimeRange, FieldCondition, Filter, Match, MinShould, NestedCondition, Range,
    ValuesCount,
};
use raftvec_api::{Error, Result};
use serde_json::Value;

use crate::value::{
    convert_float, convert_id, convert_list, convert_optional, convert_timestamp,
    create_unsupported_error, object, refuse_fields, require_field,
};

pub fn convert_filter(filter: Option<Filter>) -> Result<Value> {
    convert_optional(filter, convert_clauses).map_err(|error| error.add_context("filter"))
}

const EARLIEST_DATETIME: &str = "0000-01-01T00:00:00+23:59";

fn convert_clauses(filter: Filter) -> Result<Value> {
    let Filter {
        should,
        must,
        must_not,
        min_should,
    } = filter;
    let convert_clause = |name, conditions: Vec<Condition>| match conditions.is_empty() {
        true => Ok(Value::Null),
        false => convert_list(name, conditions, convert_condition),
    };
    Ok(object! {
        "should": convert_clause("should", should)?,
        "must": convert_clause("must", must)?,
        "must_not": convert_clause("must_not", must_not)?,
        "min_should": convert_optional(min_should, |MinShould { conditions, min_count }| {
            let conditions = convert_list("min_should", conditions, convert_condition)?;
            Ok(object! {"conditions": conditions, "min_count": min_count})
        })?,
    })
}

pub fn convert_condition(condition: Condition) -> Result<Value> {
    use ConditionOneOf::*;
    Ok(
        match require_field("the condition", condition.condition_one_of)? {
            Field(condition) => convert_field_condition(condition)?,
            IsEmpty(condition) => object! {"is_empty": object! {"key": condition.key}},
            IsNull(condition) => object! {"is_null": object! {"key": condition.key}},
            HasId(condition) => {
                object! {"has_id": convert_list("has_id", condition.has_id, convert_id)?}
            }
            HasVector(condition) => object! {"has_vector": condition.has_vector},
            Filter(filter) => convert_clauses(filter)?,
            Nested(NestedCondition { key, filter }) => {
                object! {"nested": object! {"key": key, "filter": convert_filter(filter)?}}
            }
            Slice(_) => return Err(create_unsupported_error("slice")),
        },
    )
}

fn convert_field_condition(condition: FieldCondition) -> Result<Value> {
    let FieldCondition {
        key,
        r#match,
        range,
        geo_bounding_box,
        geo_radius,
        values_count,
        geo_polygon,
        datetime_range,
        is_empty,
        is_null,
    } = condition;
    refuse_fields([
        ("geo_bounding_box", geo_bounding_box.is_some()),
        ("geo_radius", geo_radius.is_some()),
        ("geo_polygon", geo_polygon.is_some()),
    ])?;
    let range = match (range, datetime_range) {
        (None, None) => Value::Null,
        (Some(Range { lt, gt, gte, lte }), None) => convert_bounds([lt, gt, gte, lte], |bound| {
            convert_float("a bound of range", Some(bound))
        })?,
        (None, Some(DatetimeRange { lt, gt, gte, lte })) => {
            let mut bounds = convert_bounds([lt, gt, gte, lte], convert_timestamp)?;
            // Only a bound tells the route that the range is one of datetimes.
            if [lt, gt, gte, lte].iter().all(Option::is_none) {
                bounds["gte"] = EARLIEST_DATETIME.into();
            }
            bounds
        }
        (Some(_), Some(_)) => {
            return Err(Error::invalid_argument(
                "range and datetime_range are both set; send one for each condition",
            ));
        }
    };
    Ok(object! {
        "key": key,
        "match": convert_optional(r#match, convert_match)?,
        "range": range,
        "values_count": convert_optional(values_count, |ValuesCount { lt, gt, gte, lte }| {
            convert_bounds([lt, gt, gte, lte], |count| Ok(count.into()))
        })?,
        "is_empty": is_empty,
        "is_null": is_null,
    })
}

fn convert_bounds<T>(
    [lt, gt, gte, lte]: [Option<T>; 4],
    convert: fn(T) -> Result<Value>,
) -> Result<Value> {
    Ok(object! {
        "lt": convert_optional(lt, convert)?,
        "gt": convert_optional(gt, convert)?,
        "gte": convert_optional(gte, convert)?,
        "lte": convert_optional(lte, convert)?,
    })
}

fn convert_match(condition: Match) -> Result<Value> {
    use MatchValue::*;
    Ok(match require_field("match", condition.match_value)? {
        Keyword(text) => object! {"value": text},
        Integer(integer) => object! {"value": integer},
        Boolean(boolean) => object! {"value": boolean},
        Keywords(list) => object! {"any": list.strings},
        Integers(list) => object! {"any": list.integers},
        ExceptKeywords(list) => object! {"except": list.strings},
        ExceptIntegers(list) => object! {"except": list.integers},
        Text(text) => object! {"text": text},
        Phrase(text) => object! {"phrase": text},
        TextAny(text) => object! {"text_any": text},
        Prefix(text) => object! {"prefix": text},
        Substring(text) => object! {"substring": text},
    })
}

//! Payload indexes. Filters work on every field, and only the type `uuid` changes their matches.

use raftvec_api::payload_index_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{Description, Error, PayloadFieldType, PayloadIndexChange, PayloadIndexSpec};
use serde::Deserialize;
use serde_json::{Value, json};

use super::writes::format_write_result;
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::Bounded;

const FIELD_TYPES: [(&str, PayloadFieldType); 6] = [
    ("keyword", PayloadFieldType::Keyword),
    ("integer", PayloadFieldType::Integer),
    ("float", PayloadFieldType::Float),
    ("bool", PayloadFieldType::Bool),
    ("uuid", PayloadFieldType::Uuid),
    ("datetime", PayloadFieldType::Datetime),
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IndexBody {
    field_name: String,
    /// A type, or an object with a `type` and parameters that only tune Qdrant's storage.
    field_schema: Bounded<Value>,
}

async fn change_index(context: &Context, kind: Kind) -> HttpResult {
    let operation = Operation::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(kind),
        expects_strict_keys: true,
    });
    // A client that names its tenant in a header sends that header with every request.
    let response = context.write_for_all_tenants(operation).await?;
    Ok(context.build_response(format_write_result(&response)))
}

pub async fn create_index(context: Context) -> HttpResult {
    let IndexBody {
        field_name,
        field_schema: Bounded(schema),
    } = context.parse_body()?;
    let type_name = schema.get("type").unwrap_or(&schema);
    let Some(&(_, field_type)) = FIELD_TYPES.iter().find(|(name, _)| type_name == name) else {
        let names = FIELD_TYPES.map(|(name, _)| name);
        let message =
            format!("field_schema: {type_name} is not supported; expected one of {names:?}");
        return Err(Error::invalid_argument(message).into());
    };
    let spec = PayloadIndexSpec {
        key: field_name,
        field_type: field_type.into(),
    };
    change_index(&context, Kind::Create(spec)).await
}

pub async fn drop_index(context: Context) -> HttpResult {
    change_index(&context, Kind::Drop(context.path.name.clone())).await
}

/// Formats the `payload_schema` of a collection. An index covers all items.
pub fn format_schema(description: &Description) -> Value {
    let entries = description.payload_indexes.iter().filter_map(|index| {
        let (type_name, _) = FIELD_TYPES
            .iter()
            .find(|(_, field_type)| *field_type == index.field_type())?;
        Some((
            &index.key,
            json!({"data_type": type_name, "points": description.item_count}),
        ))
    });
    entries.collect()
}

//! Payload edits.

use bytes::Bytes;
use raftvec_api::payload_edit::Change;
use raftvec_api::write_request::Operation;
use raftvec_api::{Error, KeyList, PayloadEdit, Result, SetPayload};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::writes::{ParsedWrite, parse_selection, write_body};
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::BoundedList;
use crate::json::filter::JsonFilter;
use crate::json::point::copy_payload;
use crate::json::{PointId, ShardKey};

/// The fields of all four edits.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EditBody<'a> {
    points: Option<BoundedList<PointId>>,
    filter: Option<JsonFilter>,
    shard_key: Option<ShardKey>,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
    key: Option<String>,
    keys: Option<BoundedList<String>>,
}

/// The body's `payload`, `key` and `keys`.
type ChangeFields = (Option<Bytes>, Option<String>, Option<Vec<String>>);

/// `build_change` returns `None` unless it gets the `expected_fields` and no others.
fn parse_edit(
    context: &Context,
    expected_fields: &str,
    build_change: fn(ChangeFields) -> Option<Change>,
) -> Result<ParsedWrite> {
    let body: EditBody = context.parse_body()?;
    let selection = parse_selection(body.points, body.filter)?;
    let fields = (
        body.payload
            .map(|json| copy_payload(&context.body, json))
            .transpose()?,
        body.key,
        body.keys.map(|keys| keys.0),
    );
    let change = build_change(fields).ok_or_else(|| {
        Error::invalid_argument(format!(
            "of payload, key and keys, this route takes {expected_fields}"
        ))
    })?;
    let edit = PayloadEdit {
        selection: Some(selection),
        change: Some(change),
        requires_existing_ids: true,
        is_dry_run: false,
    };
    let operation = Operation::EditPayload(edit);
    operation.check_payload_keys()?;
    Ok((body.shard_key, operation))
}

pub async fn set_payload(context: Context) -> HttpResult {
    write_body(context, |context| {
        parse_edit(
            context,
            "payload and optionally key",
            |fields| match fields {
                (Some(payload), key, None) => {
                    let key = key.unwrap_or_default();
                    Some(Change::Set(SetPayload { payload, key }))
                }
                _ => None,
            },
        )
    })
    .await
}

pub async fn overwrite_payload(context: Context) -> HttpResult {
    write_body(context, |context| {
        parse_edit(context, "only payload", |fields| match fields {
            (Some(payload), None, None) => Some(Change::Overwrite(payload)),
            _ => None,
        })
    })
    .await
}

pub async fn delete_payload_keys(context: Context) -> HttpResult {
    write_body(context, |context| {
        parse_edit(context, "only keys", |fields| match fields {
            (None, None, Some(keys)) => Some(Change::DeleteKeys(KeyList { keys })),
            _ => None,
        })
    })
    .await
}

pub async fn clear_payload(context: Context) -> HttpResult {
    write_body(context, |context| {
        parse_edit(context, "none", |fields| match fields {
            (None, None, None) => Some(Change::Overwrite(Bytes::new())),
            _ => None,
        })
    })
    .await
}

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
pub struct EditBody<'a> {
    points: Option<BoundedList<PointId>>,
    filter: Option<JsonFilter>,
    shard_key: Option<ShardKey>,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
    key: Option<String>,
    keys: Option<BoundedList<String>>,
}

#[derive(Clone, Copy)]
pub enum EditKind {
    Set,
    Overwrite,
    DeleteKeys,
    Clear,
}

pub fn convert_edit(context: &Context, kind: EditKind, body: EditBody) -> Result<ParsedWrite> {
    let selection = parse_selection(body.points, body.filter)?;
    let payload = (body.payload.map(|json| copy_payload(&context.body, json))).transpose()?;
    let change = match (kind, payload, body.key, body.keys) {
        (EditKind::Set, _, Some(key), _) if key.is_empty() => {
            return Err(Error::invalid_argument(
                "key is empty; omit it to set fields at the top level",
            ));
        }
        (EditKind::Set, Some(payload), key, None) => {
            let key = key.unwrap_or_default();
            Change::Set(SetPayload { payload, key })
        }
        (EditKind::Overwrite, Some(payload), None, None) => Change::Overwrite(payload),
        (EditKind::DeleteKeys, None, None, Some(BoundedList(keys))) => {
            Change::DeleteKeys(KeyList { keys })
        }
        (EditKind::Clear, None, None, None) => Change::Overwrite(Bytes::new()),
        _ => {
            let expected_fields = match kind {
                EditKind::Set => "payload and optionally key",
                EditKind::Overwrite => "only payload",
                EditKind::DeleteKeys => "only keys",
                EditKind::Clear => "none",
            };
            return Err(Error::invalid_argument(format!(
                "of payload, key and keys, this route takes {expected_fields}"
            )));
        }
    };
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
        convert_edit(context, EditKind::Set, context.parse_body()?)
    })
    .await
}

pub async fn overwrite_payload(context: Context) -> HttpResult {
    write_body(context, |context| {
        convert_edit(context, EditKind::Overwrite, context.parse_body()?)
    })
    .await
}

pub async fn delete_payload_keys(context: Context) -> HttpResult {
    write_body(context, |context| {
        convert_edit(context, EditKind::DeleteKeys, context.parse_body()?)
    })
    .await
}

pub async fn clear_payload(context: Context) -> HttpResult {
    write_body(context, |context| {
        convert_edit(context, EditKind::Clear, context.parse_body()?)
    })
    .await
}

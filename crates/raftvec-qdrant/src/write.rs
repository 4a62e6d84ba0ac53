//! The writes of points.

use qdrant_client::qdrant::points_selector::PointsSelectorOneOf;
use qdrant_client::qdrant::points_update_operation::{self as batch, Operation};
use qdrant_client::qdrant::{
    ClearPayloadPoints, DeletePayloadPoints, DeletePoints, PointStruct, PointVectors,
    PointsSelector, SetPayloadPoints, ShardKeySelector, UpdateBatchPoints, UpdateMode,
    UpdatePointVectors, UpsertPoints,
};
use raftvec_api::Result;
use serde_json::Value;

use crate::filter::convert_filter;
use crate::value::{
    convert_id, convert_list, convert_map, convert_optional, convert_shard_keys,
    create_unsupported_error, object, parse_enum, require_field,
};
use crate::vector::DenseVectors;

pub fn convert_upsert(request: UpsertPoints, dense: &mut DenseVectors) -> Result<Value> {
    let UpsertPoints {
        collection_name: _,
        wait: _,
        points,
        ordering: _,
        shard_key_selector,
        update_filter,
        timeout: _,
        update_mode,
    } = request;
    let convert_point = |PointStruct {
                             id,
                             payload,
                             vectors,
                         }| {
        let payload = (!payload.is_empty()).then(|| convert_map(payload));
        Ok(object! {
            "id": convert_id(id.unwrap_or_default())?,
            "vector": dense.convert_vectors(vectors)?,
            "payload": payload.transpose().map_err(|error| error.add_context("payload"))?,
        })
    };
    let convert_mode = |number| {
        Ok(Value::from(match parse_enum("update_mode", number)? {
            UpdateMode::Upsert => "upsert",
            UpdateMode::InsertOnly => "insert_only",
            UpdateMode::UpdateOnly => "update_only",
        }))
    };
    Ok(object! {
        "points": convert_list("points", points, convert_point)?,
        "shard_key": convert_shard_keys(shard_key_selector)?,
        "update_filter": convert_filter(update_filter)?,
        "update_mode": convert_optional(update_mode, convert_mode)?,
    })
}

pub fn convert_vector_update(
    request: UpdatePointVectors,
    dense: &mut DenseVectors,
) -> Result<Value> {
    let UpdatePointVectors {
        collection_name: _,
        wait: _,
        points,
        ordering: _,
        shard_key_selector,
        update_filter,
        timeout: _,
    } = request;
    let convert_point = |PointVectors { id, vectors }| {
        let id = convert_id(id.unwrap_or_default())?;
        Ok(object! {"id": id, "vector": dense.convert_vectors(vectors)?})
    };
    Ok(object! {
        "points": convert_list("points", points, convert_point)?,
        "shard_key": convert_shard_keys(shard_key_selector)?,
        "update_filter": convert_filter(update_filter)?,
    })
}

fn convert_selection(
    points: Option<PointsSelector>,
    shard_keys: Option<ShardKeySelector>,
) -> Result<Value> {
    let selector = points.and_then(|selector| selector.points_selector_one_of);
    let (ids, filter) = match require_field("the selector of points", selector)? {
        PointsSelectorOneOf::Points(list) => (Some(list.ids), None),
        PointsSelectorOneOf::Filter(filter) => (None, Some(filter)),
    };
    Ok(object! {
        "points": convert_optional(ids, |ids| convert_list("ids", ids, convert_id))?,
        "filter": convert_filter(filter)?,
        "shard_key": convert_shard_keys(shard_keys)?,
    })
}

pub fn convert_delete(request: DeletePoints) -> Result<Value> {
    let DeletePoints {
        collection_name: _,
        wait: _,
        points,
        ordering: _,
        shard_key_selector,
        timeout: _,
    } = request;
    convert_selection(points, shard_key_selector)
}

pub fn convert_payload_change(request: SetPayloadPoints) -> Result<Value> {
    let SetPayloadPoints {
        collection_name: _,
        wait: _,
        payload,
        points_selector,
        ordering: _,
        shard_key_selector,
        key,
        timeout: _,
    } = request;
    let mut body = convert_selection(points_selector, shard_key_selector)?;
    body["payload"] = convert_map(payload).map_err(|error| error.add_context("payload"))?;
    body["key"] = key.into();
    Ok(body)
}

pub fn convert_key_deletion(request: DeletePayloadPoints) -> Result<Value> {
    let DeletePayloadPoints {
        collection_name: _,
        wait: _,
        keys,
        points_selector,
        ordering: _,
        shard_key_selector,
        timeout: _,
    } = request;
    let mut body = convert_selection(points_selector, shard_key_selector)?;
    body["keys"] = keys.into();
    Ok(body)
}

pub fn convert_payload_clearing(request: ClearPayloadPoints) -> Result<Value> {
    let ClearPayloadPoints {
        collection_name: _,
        wait: _,
        points,
        ordering: _,
        shard_key_selector,
        timeout: _,
    } = request;
    convert_selection(points, shard_key_selector)
}

pub fn convert_batch(request: UpdateBatchPoints, dense: &mut DenseVectors) -> Result<Value> {
    let UpdateBatchPoints {
        collection_name: _,
        wait: _,
        operations,
        ordering: _,
        timeout: _,
    } = request;
    let operations = convert_list("operations", operations, |element| {
        let (name, body) = convert_operation(require_field("operation", element.operation)?, dense);
        Ok(Value::from_iter([(name, body?)]))
    });
    Ok(object! {"operations": operations?})
}

/// Returns the operation's name in the REST API, and its body.
fn convert_operation(
    operation: Operation,
    dense: &mut DenseVectors,
) -> (&'static str, Result<Value>) {
    match operation {
        Operation::Upsert(batch::PointStructList {
            points,
            shard_key_selector,
            update_filter,
            update_mode,
        }) => {
            let request = UpsertPoints {
                points,
                shard_key_selector,
                update_filter,
                update_mode,
                ..UpsertPoints::default()
            };
            ("upsert", convert_upsert(request, dense))
        }
        Operation::UpdateVectors(batch::UpdateVectors {
            points,
            shard_key_selector,
            update_filter,
        }) => {
            let request = UpdatePointVectors {
                points,
                shard_key_selector,
                update_filter,
                ..UpdatePointVectors::default()
            };
            ("update_vectors", convert_vector_update(request, dense))
        }
        Operation::SetPayload(batch::SetPayload {
            payload,
            points_selector,
            shard_key_selector,
            key,
        }) => {
            let request = SetPayloadPoints {
                payload,
                points_selector,
                shard_key_selector,
                key,
                ..SetPayloadPoints::default()
            };
            ("set_payload", convert_payload_change(request))
        }
        Operation::OverwritePayload(batch::OverwritePayload {
            payload,
            points_selector,
            shard_key_selector,
            key,
        }) => {
            let request = SetPayloadPoints {
                payload,
                points_selector,
                shard_key_selector,
                key,
                ..SetPayloadPoints::default()
            };
            ("overwrite_payload", convert_payload_change(request))
        }
        Operation::DeletePayload(batch::DeletePayload {
            keys,
            points_selector,
            shard_key_selector,
        }) => {
            let request = DeletePayloadPoints {
                keys,
                points_selector,
                shard_key_selector,
                ..DeletePayloadPoints::default()
            };
            ("delete_payload", convert_key_deletion(request))
        }
        Operation::DeletePoints(batch::DeletePoints {
            points,
            shard_key_selector,
        }) => ("delete", convert_selection(points, shard_key_selector)),
        Operation::ClearPayload(batch::ClearPayload {
            points,
            shard_key_selector,
        }) => (
            "clear_payload",
            convert_selection(points, shard_key_selector),
        ),
        Operation::DeleteDeprecated(points) => ("delete", convert_selection(Some(points), None)),
        Operation::ClearPayloadDeprecated(points) => {
            ("clear_payload", convert_selection(Some(points), None))
        }
        Operation::DeleteVectors(_) => ("", Err(create_unsupported_error("delete_vectors"))),
    }
}

//! `points/batch`: several writes in order. See journal/2041-replacing-items.md.

use raftvec_api::write_request::Operation;
use raftvec_api::{ConditionalUpsert, Error, Result, Upsert};
use serde::Deserialize;
use serde_json::Value;

use super::payloads::{EditBody, EditKind, convert_edit};
use super::writes::{
    DeleteBody, ParsedWrite, UpsertBody, VectorUpdateBody, convert_delete, convert_upsert,
    convert_vector_update, format_write_result,
};
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::BoundedList;

const MAX_OPERATION_COUNT: usize = 1_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody<'a> {
    #[serde(borrow)]
    operations: BoundedList<JsonOperation<'a>, MAX_OPERATION_COUNT>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum JsonOperation<'a> {
    #[serde(borrow)]
    Upsert(UpsertBody<'a>),
    Delete(DeleteBody),
    SetPayload(EditBody<'a>),
    OverwritePayload(EditBody<'a>),
    DeletePayload(EditBody<'a>),
    ClearPayload(EditBody<'a>),
    UpdateVectors(VectorUpdateBody<'a>),
}

/// One write, for one operation of the batch or for two.
struct Step {
    /// Of its first operation.
    index: usize,
    tenant: String,
    operation: Operation,
}

fn convert_operation(context: &Context, operation: JsonOperation) -> Result<ParsedWrite> {
    use JsonOperation::*;
    match operation {
        Upsert(body) => convert_upsert(context, body),
        Delete(body) => convert_delete(body),
        SetPayload(body) => convert_edit(context, EditKind::Set, body),
        OverwritePayload(body) => convert_edit(context, EditKind::Overwrite, body),
        DeletePayload(body) => convert_edit(context, EditKind::DeleteKeys, body),
        ClearPayload(body) => convert_edit(context, EditKind::Clear, body),
        UpdateVectors(body) => convert_vector_update(context, body),
    }
}

/// Joins each delete by filter with an upsert for the same tenant that follows it. It also makes
/// every check that does not depend on the collection, so that such an error precedes all writes.
fn parse_steps(context: &Context) -> Result<Vec<Step>> {
    let BatchBody { operations } = context.parse_body()?;
    if operations.0.is_empty() {
        return Err(Error::invalid_argument("operations is empty"));
    }
    let mut steps = Vec::<Step>::new();
    for (index, operation) in operations.into_iter().enumerate() {
        let (tenant, operation) = convert_operation(context, operation)
            .and_then(|(shard_key, operation)| context.check_write(shard_key, operation))
            .map_err(|error| error.add_context(format_args!("operations[{index}]")))?;
        let deletion = steps.last_mut().filter(|step| step.tenant == tenant);
        match (deletion.map(|step| &mut step.operation), operation) {
            (
                Some(previous @ Operation::DeleteByFilter(_)),
                Operation::Upsert(Upsert { items }),
            ) => {
                let delete_filter = previous.find_filter().cloned();
                *previous = Operation::ConditionalUpsert(ConditionalUpsert {
                    items,
                    delete_filter,
                    ..ConditionalUpsert::default()
                });
            }
            (_, operation) => steps.push(Step {
                index,
                tenant,
                operation,
            }),
        }
    }
    context.count_queries(steps.len())?;
    Ok(steps)
}

pub async fn write_batch(context: Context) -> HttpResult {
    let (context, mut steps) = context.convert_body(parse_steps).await?;
    let _reservations = (steps.iter_mut())
        .map(|step| context.models.label_vectors(&mut step.operation))
        .collect::<Result<Vec<_>>>()?;
    let mut results = Vec::new();
    for Step {
        index,
        tenant,
        operation,
    } in steps
    {
        let operation_count = 1 + usize::from(operation.is_replacement());
        let response = (context.write_for_tenant(tenant, operation, index).await).map_err(|error| match index {
            0 => error.add_context("operations[0]"),
            _ => Error::outcome_unknown(format!(
                "operations[{index}]: {error}; the earlier operations have applied, and the later ones have not"
            )),
        })?;
        results.extend(std::iter::repeat_n(
            format_write_result(&response),
            operation_count,
        ));
    }
    Ok(context.build_response(Value::from(results)))
}

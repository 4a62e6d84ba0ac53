//! Converts conditional writes and payload edits to the API's messages.

use raftvec_api as api;
use raftvec_api::payload_edit::Change as PayloadChange;
use raftvec_api::write_request::Operation;
use raftvec_history::{Edit, Key, Payload, Selection, UpsertMode, WriteId};

use super::{build_bucket_filter, build_items, build_vector, encode_filter};
use crate::workload::tenants::Tenant;

pub fn encode_edit(tenant: &Tenant, write_id: WriteId, edit: &Edit) -> Operation {
    match edit {
        Edit::Upsert {
            keys,
            generations,
            condition,
            mode,
        } => Operation::ConditionalUpsert(api::ConditionalUpsert {
            delete_filter: None,
            items: build_items(tenant, write_id, keys, generations),
            condition: encode_filter(*condition),
            mode: encode_mode(*mode).into(),
            ticket: None,
        }),
        Edit::Replace {
            bucket,
            keys,
            generations,
        } => Operation::ConditionalUpsert(api::ConditionalUpsert {
            delete_filter: Some(build_bucket_filter(*bucket)),
            items: build_items(tenant, write_id, keys, generations),
            ..api::ConditionalUpsert::default()
        }),
        Edit::UpdateVectors {
            keys,
            generations,
            condition,
        } => {
            let build_entry = |&key: &Key| api::ItemVectors {
                id: Some(tenant.encode_id(key.id)),
                vectors: Vec::from_iter(
                    generations
                        .iter()
                        .map(|&generation| build_vector(generation, write_id, key)),
                ),
                sparse_vectors: Vec::new(),
            };
            Operation::UpdateVectors(api::UpdateVectors {
                items: keys.iter().map(build_entry).collect(),
                condition: encode_filter(*condition),
                requires_existing_ids: false,
                is_dry_run: false,
                removes_omitted_vectors: true,
            })
        }
        Edit::OverwritePayload(keys) => {
            let payload = serde_json::json!(Payload::new_overwritten(tenant.index, write_id));
            let change = PayloadChange::Overwrite(payload.to_string().into());
            build_payload_edit(tenant, &Selection::Keys(keys.clone()), change)
        }
        Edit::SetFields(selection) => {
            let Payload {
                bucket, edit_id, ..
            } = Payload::new_overwritten(tenant.index, write_id);
            let fields = serde_json::json!({"bucket": bucket, "edit_id": edit_id});
            let change = PayloadChange::Set(api::SetPayload {
                payload: fields.to_string().into(),
                key: String::new(),
            });
            build_payload_edit(tenant, selection, change)
        }
        Edit::DeleteEditId(selection) => {
            let keys = vec!["edit_id".to_owned()];
            build_payload_edit(
                tenant,
                selection,
                PayloadChange::DeleteKeys(api::KeyList { keys }),
            )
        }
    }
}

fn encode_mode(mode: UpsertMode) -> api::UpsertMode {
    match mode {
        UpsertMode::InsertOrUpdate => api::UpsertMode::InsertOrUpdate,
        UpsertMode::InsertOnly => api::UpsertMode::InsertOnly,
        UpsertMode::UpdateOnly => api::UpsertMode::UpdateOnly,
    }
}

fn build_payload_edit(tenant: &Tenant, selection: &Selection, change: PayloadChange) -> Operation {
    use api::payload_edit::Selection::{Filter, Ids};
    Operation::EditPayload(api::PayloadEdit {
        selection: Some(match selection {
            Selection::Keys(keys) => Ids(keys.iter().map(|key| tenant.encode_id(key.id)).collect()),
            Selection::Bucket(bucket) => Filter(build_bucket_filter(*bucket)),
        }),
        change: Some(change),
        requires_existing_ids: false,
        is_dry_run: false,
    })
}

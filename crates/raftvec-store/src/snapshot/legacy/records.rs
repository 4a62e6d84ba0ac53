//! The records of tenants and clients. In a delta, `None` is a removed record.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::messages::{self, BulkAction};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tenant {
    id: u32,
    declaration: Option<Declaration>,
    item_count: u64,
    /// `is_active` and `vector_count`.
    coverages: Vec<(bool, u64)>,
}

#[derive(Serialize, Deserialize)]
struct Declaration {
    version: u64,
    shard_indexes: Vec<u32>,
    expected_item_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TenantExtension {
    is_deleted: bool,
    bulk_write: Option<BulkWrite>,
}

#[derive(Clone, Serialize, Deserialize)]
struct BulkWrite {
    action: Action,
    rows: Bytes,
    finished_count: u64,
    write_id: Option<(Bytes, u64)>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Action {
    DeleteItems,
    DeleteTenant,
    EditPayloads { edit: Bytes, version: u64 },
    DeleteRemainder,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Client {
    last_write_index: u64,
    lowest_outstanding_sequence: u64,
    results: Vec<(u64, Bytes)>,
}

pub(super) fn decode_tenant(
    name: String,
    tenant: Option<Tenant>,
    extension: Option<&TenantExtension>,
) -> messages::Tenant {
    let is_removed = tenant.is_none();
    let (tenant, extension) = (
        tenant.unwrap_or_default(),
        extension.cloned().unwrap_or_default(),
    );
    let coverages = tenant.coverages.into_iter();
    let coverages = coverages.map(|(is_active, vector_count)| messages::Coverage {
        is_active,
        vector_count,
        ..Default::default()
    });
    messages::Tenant {
        name,
        is_removed,
        id: tenant.id,
        item_count: tenant.item_count,
        coverages: coverages.collect(),
        declaration: tenant.declaration.map(|declaration| {
            Box::new(messages::Declaration {
                version: declaration.version,
                shard_indexes: declaration.shard_indexes,
                expected_item_count: declaration.expected_item_count,
                ..Default::default()
            })
        }),
        is_deleted: extension.is_deleted,
        bulk_write: extension.bulk_write.map(decode_bulk_write),
        ..Default::default()
    }
}

fn decode_bulk_write(write: BulkWrite) -> Box<messages::BulkWrite> {
    let (client_id, sequence) = write.write_id.unzip();
    Box::new(messages::BulkWrite {
        action: Some(match write.action {
            Action::DeleteItems => BulkAction::DeleteItems(()),
            Action::DeleteTenant => BulkAction::DeleteTenant(()),
            Action::EditPayloads { edit, version } => {
                BulkAction::EditPayloads(messages::BulkEdit {
                    edit,
                    version,
                    ..Default::default()
                })
            }
            Action::DeleteRemainder => BulkAction::DeleteRemainder(()),
        }),
        rows: write.rows,
        finished_count: write.finished_count,
        client_id,
        sequence: sequence.unwrap_or(0),
        ..Default::default()
    })
}

/// Returns `None` for the default extension.
pub(super) fn encode_tenant_extension(tenant: &messages::Tenant) -> Option<TenantExtension> {
    let extension = TenantExtension {
        is_deleted: tenant.is_deleted,
        bulk_write: (tenant.bulk_write.clone()).and_then(|write| encode_bulk_write(*write)),
    };
    (extension.is_deleted || extension.bulk_write.is_some()).then_some(extension)
}

fn encode_bulk_write(write: messages::BulkWrite) -> Option<BulkWrite> {
    Some(BulkWrite {
        action: match write.action {
            Some(BulkAction::DeleteItems(())) => Action::DeleteItems,
            Some(BulkAction::DeleteTenant(())) => Action::DeleteTenant,
            Some(BulkAction::EditPayloads(messages::BulkEdit { edit, version, .. })) => {
                Action::EditPayloads { edit, version }
            }
            Some(BulkAction::DeleteRemainder(())) => Action::DeleteRemainder,
            _ => return None,
        },
        rows: write.rows,
        finished_count: write.finished_count,
        write_id: write.client_id.map(|id| (id, write.sequence)),
    })
}

pub(super) fn encode_tenant(tenant: messages::Tenant) -> (String, Tenant) {
    let record = Tenant {
        id: tenant.id,
        declaration: tenant.declaration.map(|declaration| Declaration {
            version: declaration.version,
            shard_indexes: declaration.shard_indexes,
            expected_item_count: declaration.expected_item_count,
        }),
        item_count: tenant.item_count,
        coverages: (tenant.coverages.into_iter())
            .map(|coverage| (coverage.is_active, coverage.vector_count))
            .collect(),
    };
    (tenant.name, record)
}

pub(super) fn decode_client(id: [u8; 16], client: Option<Client>) -> messages::Client {
    let mut message = messages::Client::from_id(id);
    message.is_removed = client.is_none();
    if let Some(client) = client {
        message.last_write_index = client.last_write_index;
        message.lowest_outstanding_sequence = client.lowest_outstanding_sequence;
        message.results = (client.results.into_iter())
            .map(|(sequence, result)| messages::WriteResult {
                sequence,
                result,
                ..Default::default()
            })
            .collect();
    }
    message
}

pub(super) fn encode_client(client: messages::Client) -> ([u8; 16], Client) {
    let id = client.get_id();
    let record = Client {
        last_write_index: client.last_write_index,
        lowest_outstanding_sequence: client.lowest_outstanding_sequence,
        results: (client.results.into_iter())
            .map(|write| (write.sequence, write.result))
            .collect(),
    };
    (id, record)
}

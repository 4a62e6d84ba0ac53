//! Converts the records of tenants and clients to and from their messages. `None` is a removed record.

use super::messages::{self, BulkAction};
use crate::apply::{AbsenceMarker, BulkWrite, BulkWriteAction};
use crate::deduplication::{ClientId, ClientRecord};
use crate::rows::ParseResult;
use crate::tenant::{Coverage, Declaration, Tenant, TenantExtension};

pub(super) fn encode_tenant(name: &str, tenant: Option<&Tenant>) -> messages::Tenant {
    let name = name.to_owned();
    let Some(tenant) = tenant else {
        return messages::Tenant {
            name,
            is_removed: true,
            ..messages::Tenant::default()
        };
    };
    let coverages = tenant.coverages.iter().map(|coverage| messages::Coverage {
        is_active: coverage.is_active,
        vector_count: coverage.vector_count,
    });
    messages::Tenant {
        name,
        is_removed: false,
        id: tenant.id,
        item_count: tenant.item_count,
        coverages: coverages.collect(),
        declaration: tenant.declaration.as_ref().map(|declaration| {
            Box::new(messages::Declaration {
                version: declaration.version,
                shard_indexes: declaration.shard_indexes.clone(),
                expected_item_count: declaration.expected_item_count,
            })
        }),
        is_deleted: tenant.extension.is_deleted,
        erasure_position: tenant.extension.erasures.position,
        earlier_erasure: tenant.extension.erasures.copy_earlier(),
        incarnation: tenant.extension.incarnation,
        recreation_index: tenant.extension.recreation_index,
        bulk_write: tenant.extension.bulk_write.clone().map(encode_bulk_write),
    }
}

pub(super) fn decode_tenant(tenant: messages::Tenant) -> ParseResult<Option<Tenant>> {
    if tenant.is_removed {
        return Ok(None);
    }
    // Borrowing gives the new vector its exact capacity.
    let coverages = tenant.coverages.iter().map(|coverage| Coverage {
        is_active: coverage.is_active,
        vector_count: coverage.vector_count,
    });
    let bulk_write = tenant.bulk_write.map(|write| decode_bulk_write(*write));
    Ok(Some(Tenant {
        id: tenant.id,
        item_count: tenant.item_count,
        coverages: coverages.collect(),
        declaration: tenant.declaration.map(|declaration| Declaration {
            version: declaration.version,
            shard_indexes: declaration.shard_indexes,
            expected_item_count: declaration.expected_item_count,
        }),
        extension: TenantExtension {
            is_deleted: tenant.is_deleted,
            erasures: crate::erasures::Erasures::new(
                tenant.erasure_position,
                tenant.earlier_erasure,
            ),
            incarnation: tenant.incarnation,
            recreation_index: tenant.recreation_index,
            bulk_write: bulk_write.transpose()?,
        },
    }))
}

fn encode_bulk_write(write: BulkWrite) -> Box<messages::BulkWrite> {
    let (client_id, sequence) = write.write_id.unzip();
    Box::new(messages::BulkWrite {
        action: Some(match write.action {
            BulkWriteAction::DeleteItems => BulkAction::DeleteItems(()),
            BulkWriteAction::DeleteTenant => BulkAction::DeleteTenant(()),
            BulkWriteAction::EditPayloads { edit, version } => {
                BulkAction::EditPayloads(messages::BulkEdit { edit, version })
            }
            BulkWriteAction::DeleteRemainder => BulkAction::DeleteRemainder(()),
            BulkWriteAction::ReplaceItems {
                upserted_count,
                version,
            } => BulkAction::ReplaceItems(messages::BulkReplacement {
                upserted_count,
                version,
            }),
        }),
        rows: write.rows,
        finished_count: write.finished_count,
        client_id,
        sequence: sequence.unwrap_or(0),
    })
}

fn decode_bulk_write(write: messages::BulkWrite) -> ParseResult<BulkWrite> {
    Ok(BulkWrite {
        action: match write.action.ok_or("a bulk write has no action")? {
            BulkAction::DeleteItems(()) => BulkWriteAction::DeleteItems,
            BulkAction::DeleteTenant(()) => BulkWriteAction::DeleteTenant,
            BulkAction::EditPayloads(messages::BulkEdit { edit, version }) => {
                BulkWriteAction::EditPayloads { edit, version }
            }
            BulkAction::DeleteRemainder(()) => BulkWriteAction::DeleteRemainder,
            BulkAction::ReplaceItems(replacement) => BulkWriteAction::ReplaceItems {
                upserted_count: replacement.upserted_count,
                version: replacement.version,
            },
        },
        rows: write.rows,
        finished_count: write.finished_count,
        write_id: write.client_id.map(|id| (id, write.sequence)),
    })
}

pub(super) fn encode_client(id: &ClientId, client: Option<&ClientRecord>) -> messages::Client {
    let mut message = messages::Client::from_id(*id);
    message.is_removed = client.is_none();
    if let Some(client) = client {
        message.last_write_index = client.last_write_index;
        message.lowest_outstanding_sequence = client.lowest_outstanding_sequence;
        message.results = (client.results.iter().cloned())
            .map(|(sequence, result)| messages::WriteResult { sequence, result })
            .collect();
    }
    message
}

pub(super) fn decode_client(client: messages::Client) -> Option<ClientRecord> {
    let mut results = Vec::with_capacity(client.results.len());
    results.extend((client.results.into_iter()).map(|write| (write.sequence, write.result)));
    (!client.is_removed).then_some(ClientRecord {
        last_write_index: client.last_write_index,
        lowest_outstanding_sequence: client.lowest_outstanding_sequence,
        results,
        tenant_hash: 0,
    })
}

pub(super) fn encode_marker(marker: &AbsenceMarker) -> messages::AbsenceMarker {
    messages::AbsenceMarker {
        id: marker.id,
        layout_version: marker.layout_version,
        layout_epoch: marker.layout_epoch,
        first_purge_time_s: marker.first_purge_time_s,
        id_hashes: marker.id_hashes.iter().copied().collect(),
    }
}

pub(super) fn decode_marker(marker: messages::AbsenceMarker) -> AbsenceMarker {
    AbsenceMarker {
        id: marker.id,
        layout_version: marker.layout_version,
        layout_epoch: marker.layout_epoch,
        first_purge_time_s: marker.first_purge_time_s,
        id_hashes: marker.id_hashes.into_iter().collect(),
    }
}

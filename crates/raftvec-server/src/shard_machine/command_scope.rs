//! The tenant that a command changes, or that a read depends on.

use bytes::Bytes;
use prost::Message;
use raftvec_api::read_request::Operation;
use raftvec_api::sharding::get_tenant;
use raftvec_api::{ReadRequest, Target};
use xxhash_rust::xxh3::xxh3_64;

/// The fields of a `ShardCommand` that decide its scope. Decoding it skips the items.
#[derive(Message)]
struct CommandOutline {
    #[prost(message, optional, tag = "2")]
    write: Option<WriteOutline>,
}

/// A `WriteRequest`, with only those operations that change nothing but their tenant's items.
#[derive(Message)]
struct WriteOutline {
    #[prost(message, optional, tag = "1")]
    target: Option<Target>,
    #[prost(oneof = "ItemOperation", tags = "3, 4, 6, 10, 11")]
    operation: Option<ItemOperation>,
}

#[derive(prost::Oneof)]
enum ItemOperation {
    #[prost(bytes, tag = "3")]
    Upsert(Bytes),
    #[prost(bytes, tag = "4")]
    Delete(Bytes),
    #[prost(bytes, tag = "6")]
    Backfill(Bytes),
    #[prost(bytes, tag = "10")]
    ConditionalUpsert(Bytes),
    #[prost(bytes, tag = "11")]
    UpdateVectors(Bytes),
}

fn hash_tenant(target: &Option<Target>) -> Option<u64> {
    let tenant = get_tenant(target);
    (!tenant.is_empty()).then(|| xxh3_64(tenant.as_bytes()))
}

/// Returns `None` if the encoded `ShardCommand` may change what any tenant reads.
pub fn get_command_scope(command: &Bytes) -> Option<u64> {
    let write = CommandOutline::decode(command.clone()).ok()?.write?;
    write.operation.and(hash_tenant(&write.target))
}

/// Returns `None` if the result may depend on more than one tenant's items.
pub fn get_read_scope(request: &ReadRequest) -> Option<u64> {
    if request.view_pin.is_some_and(|pin| pin.covers_all_tenants) {
        return None;
    }
    match request.operation.as_ref()? {
        Operation::Query(_)
        | Operation::Get(_)
        | Operation::Scroll(_)
        | Operation::OrderedScroll(_)
        | Operation::Count(_)
        | Operation::Facet(_) => hash_tenant(&request.target),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use raftvec_api::write_request::Operation as Write;
    use raftvec_api::{ShardCommand, WriteRequest, shard_command};

    use super::*;

    #[test]
    fn only_writes_of_items_have_the_scope_of_their_tenant() {
        let create_target = |tenant: &str| {
            Some(Target {
                tenant: tenant.into(),
                ..Target::default()
            })
        };
        let read_scope = get_read_scope(&ReadRequest {
            target: create_target("acme"),
            operation: Some(Operation::Count(Default::default())),
            ..ReadRequest::default()
        });
        assert!(read_scope.is_some());
        for (tenant, operation, expected) in [
            ("acme", Write::Upsert(Default::default()), read_scope),
            ("acme", Write::Delete(Default::default()), read_scope),
            ("acme", Write::Backfill(Default::default()), read_scope),
            (
                "acme",
                Write::ConditionalUpsert(Default::default()),
                read_scope,
            ),
            ("acme", Write::UpdateVectors(Default::default()), read_scope),
            ("", Write::Upsert(Default::default()), None),
            ("acme", Write::ChangeGeneration(Default::default()), None),
            ("acme", Write::ChangePayloadIndex(Default::default()), None),
            ("acme", Write::SetTenantPolicy(Default::default()), None),
            ("acme", Write::MoveStep(Default::default()), None),
        ] {
            let command = ShardCommand {
                format_version: 2,
                kind: Some(shard_command::Kind::Write(WriteRequest {
                    target: create_target(tenant),
                    write_id: None,
                    operation: Some(operation),
                    timeout_ms: None,
                })),
                keeps_vector_rows: true,
            };
            assert_eq!(
                get_command_scope(&command.encode_to_vec().into()),
                expected,
                "{command:?}"
            );
        }
    }
}

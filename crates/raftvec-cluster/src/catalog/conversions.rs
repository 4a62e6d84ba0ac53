//! Converts the catalog's state to and from its [`messages`].

use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::value::U32Deserializer;
use uuid::Uuid;

use super::{
    CatalogExtension, CatalogState, CollectionRecord, DeletedShard, Group, MoveReason, NodeRecord,
    ReadReplica, ReplicaMove, RequestRecord, RetryRecords, Tombstone, messages,
};
use crate::encoding::Protobuf;

type Result<T> = std::result::Result<T, String>;

impl From<&CatalogState> for messages::State {
    fn from(state: &CatalogState) -> Self {
        let (extension, records) = (&state.extension, &state.extension.retry_records);
        let counts = (extension.min_read_replica_counts.iter()).map(|(&uuid, &count)| {
            messages::ReadReplicaCount {
                collection_uuid: uuid.into(),
                count,
            }
        });
        let new_shards = (extension.new_shards.iter()).map(|(&uuid, shards)| messages::NewShards {
            collection_uuid: uuid.into(),
            shards: encode_groups(shards),
        });
        let requests = records
            .requests
            .iter()
            .map(|(id, record)| messages::Request {
                id: id.into(),
                version: record.version,
                collection_uuid: record.collection_uuid.map(Into::into),
                is_creation: record.is_creation,
            });
        Self {
            cluster_version: extension.cluster_version,
            cluster_id: state.cluster_id.into(),
            version: state.version,
            next_node_id: state.next_node_id,
            next_group_id: state.next_group_id,
            nodes: encode_values(&state.nodes, |node| messages::Node {
                name: node.name.clone(),
                rack: node.rack.clone(),
                http_address: node.http_address.clone(),
                grpc_address: node.grpc_address.clone(),
                peer_address: node.peer_address.clone(),
                is_draining: node.is_draining,
            }),
            catalog_group: Some(encode_group(&state.catalog_group)),
            collections: encode_values(&state.collections, |record| messages::Collection {
                uuid: record.uuid.into(),
                spec: Some(record.spec.0.clone()),
                is_creating: record.is_creating,
                shards: encode_groups(&record.shards),
            }),
            tombstones: encode_values(&state.tombstones, |tombstone| messages::Tombstone {
                uuid: tombstone.uuid.into(),
                version: tombstone.version,
                shards: encode_groups(&tombstone.shards),
            }),
            is_balancing_paused: extension.is_balancing_paused,
            min_read_replica_counts: counts.collect(),
            backup_policies: extension.backup_policies.clone(),
            demotion_epochs: extension.demotion_epochs.clone(),
            new_shards: new_shards.collect(),
            aliases: extension.aliases.clone(),
            alias_histories: records.alias_histories.clone(),
            refusals: Vec::from_iter(records.refusals.iter().map(|(id, (version, error))| {
                messages::Refusal {
                    request_id: id.into(),
                    version: *version,
                    error: Some(error.clone()),
                }
            })),
            requests: requests.collect(),
            deleted_shards: encode_values(&records.deleted_shards, |shards| {
                let shards = shards.iter().map(|shard| messages::DeletedShard {
                    version: shard.version,
                    group_id: shard.group_id,
                    voters: shard.voter_sets[0].clone(),
                    voters_after_move: shard.voter_sets[1].clone(),
                });
                messages::DeletedShards {
                    shards: shards.collect(),
                }
            }),
            incarnations: encode_values(&extension.incarnations, |by_node| {
                messages::Incarnations {
                    by_node: by_node.clone(),
                }
            }),
        }
    }
}

impl TryFrom<messages::State> for CatalogState {
    type Error = String;

    fn try_from(state: messages::State) -> Result<Self> {
        let counts = (state.min_read_replica_counts.into_iter())
            .map(|entry| Ok((decode_uuid(entry.collection_uuid)?, entry.count)));
        let new_shards = state.new_shards.into_iter().map(|entry| {
            Ok((
                decode_uuid(entry.collection_uuid)?,
                decode_groups(entry.shards)?,
            ))
        });
        let requests = state.requests.into_iter().map(|request| {
            let record = RequestRecord {
                version: request.version,
                collection_uuid: request.collection_uuid.map(decode_uuid).transpose()?,
                is_creation: request.is_creation,
            };
            Ok((decode_uuid(request.id)?.into_bytes(), record))
        });
        let refusals = state.refusals.into_iter().map(|refusal| {
            let record = (refusal.version, refusal.error.unwrap_or_default());
            Ok((decode_uuid(refusal.request_id)?.into_bytes(), record))
        });
        let retry_records = RetryRecords {
            refusals: refusals.collect::<Result<_>>()?,
            requests: requests.collect::<Result<_>>()?,
            alias_histories: state.alias_histories,
            deleted_shards: decode_values(state.deleted_shards, |list| {
                let shards = list.shards.into_iter().map(|shard| DeletedShard {
                    version: shard.version,
                    group_id: shard.group_id,
                    voter_sets: [shard.voters, shard.voters_after_move],
                });
                Ok(shards.collect())
            })?,
        };
        Ok(Self {
            cluster_id: decode_uuid(state.cluster_id)?,
            extension: CatalogExtension {
                cluster_version: state.cluster_version,
                is_balancing_paused: state.is_balancing_paused,
                min_read_replica_counts: counts.collect::<Result<_>>()?,
                backup_policies: state.backup_policies,
                demotion_epochs: state.demotion_epochs,
                new_shards: new_shards.collect::<Result<_>>()?,
                aliases: state.aliases,
                retry_records,
                incarnations: decode_values(state.incarnations, |entry| Ok(entry.by_node))?,
            },
            version: state.version,
            next_node_id: state.next_node_id,
            next_group_id: state.next_group_id,
            nodes: decode_values(state.nodes, |node| {
                Ok(NodeRecord {
                    name: node.name,
                    rack: node.rack,
                    http_address: node.http_address,
                    grpc_address: node.grpc_address,
                    peer_address: node.peer_address,
                    is_draining: node.is_draining,
                })
            })?,
            catalog_group: decode_group(state.catalog_group.ok_or("catalog_group is missing")?)?,
            collections: decode_values(state.collections, |collection| {
                Ok(CollectionRecord {
                    uuid: decode_uuid(collection.uuid)?,
                    spec: Protobuf(collection.spec.unwrap_or_default()),
                    is_creating: collection.is_creating,
                    shards: decode_groups(collection.shards)?,
                })
            })?,
            tombstones: decode_values(state.tombstones, |tombstone| {
                Ok(Tombstone {
                    uuid: decode_uuid(tombstone.uuid)?,
                    version: tombstone.version,
                    shards: decode_groups(tombstone.shards)?,
                })
            })?,
        })
    }
}

fn encode_group(group: &Group) -> messages::Group {
    messages::Group {
        id: group.id,
        voters: group.voters.clone(),
        pending_move: group.pending_move.map(|pending| messages::ReplicaMove {
            source: pending.source,
            target: pending.target,
            is_evacuation: pending.is_evacuation,
        }),
        move_reason: group.move_reason.map(|reason| reason as u32),
        read_replicas: encode_values(&group.read_replicas, |replica| messages::ReadReplica {
            is_published: replica.is_published,
            reason: replica.reason as u32,
        }),
    }
}

fn decode_group(group: messages::Group) -> Result<Group> {
    Ok(Group {
        id: group.id,
        voters: group.voters,
        pending_move: group.pending_move.map(|pending| ReplicaMove {
            source: pending.source,
            target: pending.target,
            is_evacuation: pending.is_evacuation,
        }),
        move_reason: group.move_reason.map(decode_reason).transpose()?,
        read_replicas: decode_values(group.read_replicas, |replica| {
            Ok(ReadReplica {
                is_published: replica.is_published,
                reason: decode_reason(replica.reason)?,
            })
        })?,
    })
}

fn encode_groups(groups: &[Group]) -> Vec<messages::Group> {
    groups.iter().map(encode_group).collect()
}

fn decode_groups(groups: Vec<messages::Group>) -> Result<Vec<Group>> {
    groups.into_iter().map(decode_group).collect()
}

fn decode_reason(index: u32) -> Result<MoveReason> {
    MoveReason::deserialize(U32Deserializer::<serde::de::value::Error>::new(index))
        .map_err(|_| format!("a replica has the unknown reason {index}"))
}

fn decode_uuid(bytes: Vec<u8>) -> Result<Uuid> {
    Uuid::from_slice(&bytes).map_err(|error| error.to_string())
}

fn encode_values<K: Clone + Ord, A, B>(
    map: &BTreeMap<K, A>,
    encode_value: impl Fn(&A) -> B,
) -> BTreeMap<K, B> {
    let encode_entry = |(key, value): (&K, &A)| (key.clone(), encode_value(value));
    map.iter().map(encode_entry).collect()
}

fn decode_values<K: Ord, A, B>(
    map: BTreeMap<K, A>,
    decode_value: impl Fn(A) -> Result<B>,
) -> Result<BTreeMap<K, B>> {
    let decode_entry = |(key, value)| Ok((key, decode_value(value)?));
    map.into_iter().map(decode_entry).collect()
}

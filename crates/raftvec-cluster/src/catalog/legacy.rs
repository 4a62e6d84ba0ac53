//! The positional format of the catalog in releases 0.1.0 to 0.3.0, which never changes. Commands
//! still hold a [`Group`] and a [`Node`] in it.
//!
//! The header is the cluster id, from cluster version 2 an [`Extension`], and from version 3 the
//! [`RetryRecords`]. The [`Body`] follows it.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use raftvec_api::{CLUSTER_VERSION_1, CLUSTER_VERSION_3, CollectionSpec};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{self as live, CatalogExtension, CatalogState, MoveReason};
use crate::encoding::Protobuf;

#[derive(Default, Serialize, Deserialize)]
struct Extension {
    cluster_version: u32,
    is_balancing_paused: bool,
    min_read_replica_counts: BTreeMap<Uuid, u32>,
    demotion_epochs: BTreeMap<u64, u64>,
    new_shards: BTreeMap<Uuid, Vec<Group>>,
}

#[derive(Default, Serialize, Deserialize)]
struct RetryRecords {
    /// `version`, `collection_uuid` and `is_creation`.
    requests: BTreeMap<[u8; 16], (u64, Option<Uuid>, bool)>,
    deleted_shards: BTreeMap<String, Vec<DeletedShard>>,
}

#[derive(Serialize, Deserialize)]
struct DeletedShard {
    version: u64,
    group_id: u64,
    voter_sets: [Vec<u64>; 2],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Body {
    version: u64,
    next_node_id: u64,
    next_group_id: u64,
    nodes: BTreeMap<u64, Node>,
    catalog_group: Group,
    collections: BTreeMap<String, Collection>,
    tombstones: BTreeMap<String, Tombstone>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Node {
    name: String,
    rack: String,
    http_address: String,
    grpc_address: String,
    peer_address: String,
    is_draining: bool,
}

#[derive(Serialize, Deserialize)]
struct Collection {
    uuid: Uuid,
    /// An encoded [`CollectionSpec`].
    spec: Bytes,
    is_creating: bool,
    shards: Vec<Group>,
}

#[derive(Serialize, Deserialize)]
struct Tombstone {
    uuid: Uuid,
    version: u64,
    shards: Vec<Group>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Group {
    id: u64,
    voters: Vec<u64>,
    details: GroupDetails,
}

/// `source`, `target` and `is_evacuation`.
type Move = (Option<u64>, Option<u64>, bool);

#[derive(Serialize, Deserialize)]
enum GroupDetails {
    None,
    Move(Move),
    /// The move and its reason, and the `is_published` and the `reason` of each read replica.
    Extended(
        Option<Move>,
        Option<MoveReason>,
        BTreeMap<u64, (bool, MoveReason)>,
    ),
}

pub(super) fn decode_state(header: &[u8], body: Body) -> Result<CatalogState, String> {
    let (cluster_id, mut rest) =
        (header.split_first_chunk()).ok_or("the cluster id is truncated")?;
    let (mut extension, mut records) = (Extension::default(), RetryRecords::default());
    extension.cluster_version = CLUSTER_VERSION_1;
    if !rest.is_empty() {
        (extension, rest) = postcard::take_from_bytes(rest).map_err(|error| error.to_string())?;
    }
    if !rest.is_empty() {
        records = postcard::from_bytes(rest).map_err(|error| error.to_string())?;
    }
    let cluster_version = extension.cluster_version;
    if cluster_version > CLUSTER_VERSION_3 {
        return Err(format!(
            "a positional state has cluster version {cluster_version}"
        ));
    }
    let collections = body.collections.into_iter().map(|(name, collection)| {
        let spec = CollectionSpec::decode(collection.spec).map_err(|error| error.to_string())?;
        let record = live::CollectionRecord {
            uuid: collection.uuid,
            spec: Protobuf(spec),
            is_creating: collection.is_creating,
            shards: convert_all(collection.shards),
        };
        Ok((name, record))
    });
    Ok(CatalogState {
        cluster_id: Uuid::from_bytes(*cluster_id),
        extension: CatalogExtension {
            is_balancing_paused: extension.is_balancing_paused,
            min_read_replica_counts: extension.min_read_replica_counts,
            demotion_epochs: extension.demotion_epochs,
            new_shards: map_values(extension.new_shards, convert_all),
            retry_records: records.into(),
            ..CatalogExtension::new(cluster_version)
        },
        version: body.version,
        next_node_id: body.next_node_id,
        next_group_id: body.next_group_id,
        nodes: map_values(body.nodes, Into::into),
        catalog_group: body.catalog_group.into(),
        collections: collections.collect::<Result<_, String>>()?,
        tombstones: map_values(body.tombstones, |tombstone| live::Tombstone {
            uuid: tombstone.uuid,
            version: tombstone.version,
            shards: convert_all(tombstone.shards),
        }),
    })
}

/// Returns the header and the body, exactly as release 0.3.0 encodes them at cluster version 3.
pub(super) fn encode_state(state: &CatalogState) -> postcard::Result<(Bytes, Body)> {
    let state = state.clone();
    let extension = Extension {
        cluster_version: state.extension.cluster_version,
        is_balancing_paused: state.extension.is_balancing_paused,
        min_read_replica_counts: state.extension.min_read_replica_counts,
        demotion_epochs: state.extension.demotion_epochs,
        new_shards: map_values(state.extension.new_shards, convert_all),
    };
    let records = RetryRecords::from(state.extension.retry_records);
    let mut header = state.cluster_id.as_bytes().to_vec();
    // A node of any release must be able to decode a referral, which has version 1.
    if extension.cluster_version > CLUSTER_VERSION_1 {
        header = postcard::to_extend(&(extension, records), header)?;
    }
    let body = Body {
        version: state.version,
        next_node_id: state.next_node_id,
        next_group_id: state.next_group_id,
        nodes: map_values(state.nodes, Into::into),
        catalog_group: state.catalog_group.into(),
        collections: map_values(state.collections, |record| Collection {
            uuid: record.uuid,
            spec: record.spec.0.encode_to_vec().into(),
            is_creating: record.is_creating,
            shards: convert_all(record.shards),
        }),
        tombstones: map_values(state.tombstones, |tombstone| Tombstone {
            uuid: tombstone.uuid,
            version: tombstone.version,
            shards: convert_all(tombstone.shards),
        }),
    };
    Ok((header.into(), body))
}

impl From<RetryRecords> for live::RetryRecords {
    fn from(records: RetryRecords) -> Self {
        let convert_shard = |shard: DeletedShard| live::DeletedShard {
            version: shard.version,
            group_id: shard.group_id,
            voter_sets: shard.voter_sets,
        };
        Self {
            alias_histories: Default::default(),
            refusals: Default::default(),
            requests: map_values(
                records.requests,
                |(version, collection_uuid, is_creation)| live::RequestRecord {
                    version,
                    collection_uuid,
                    is_creation,
                },
            ),
            deleted_shards: map_values(records.deleted_shards, |shards| {
                shards.into_iter().map(convert_shard).collect()
            }),
        }
    }
}

impl From<live::RetryRecords> for RetryRecords {
    fn from(records: live::RetryRecords) -> Self {
        let convert_shard = |shard: live::DeletedShard| DeletedShard {
            version: shard.version,
            group_id: shard.group_id,
            voter_sets: shard.voter_sets,
        };
        Self {
            requests: map_values(records.requests, |record| {
                (record.version, record.collection_uuid, record.is_creation)
            }),
            deleted_shards: map_values(records.deleted_shards, |shards| {
                shards.into_iter().map(convert_shard).collect()
            }),
        }
    }
}

impl From<Node> for live::NodeRecord {
    fn from(node: Node) -> Self {
        Self {
            name: node.name,
            rack: node.rack,
            http_address: node.http_address,
            grpc_address: node.grpc_address,
            peer_address: node.peer_address,
            is_draining: node.is_draining,
        }
    }
}

impl From<live::NodeRecord> for Node {
    fn from(node: live::NodeRecord) -> Self {
        Self {
            name: node.name,
            rack: node.rack,
            http_address: node.http_address,
            grpc_address: node.grpc_address,
            peer_address: node.peer_address,
            is_draining: node.is_draining,
        }
    }
}

impl From<Group> for live::Group {
    fn from(group: Group) -> Self {
        let (pending_move, move_reason, read_replicas) = match group.details {
            GroupDetails::None => Default::default(),
            GroupDetails::Move(pending) => (Some(pending), None, BTreeMap::new()),
            GroupDetails::Extended(pending, reason, replicas) => (pending, reason, replicas),
        };
        Self {
            id: group.id,
            voters: group.voters,
            pending_move: pending_move.map(|(source, target, is_evacuation)| live::ReplicaMove {
                source,
                target,
                is_evacuation,
            }),
            move_reason,
            read_replicas: map_values(read_replicas, |(is_published, reason)| live::ReadReplica {
                is_published,
                reason,
            }),
        }
    }
}

impl From<live::Group> for Group {
    fn from(group: live::Group) -> Self {
        let pending_move = (group.pending_move)
            .map(|pending| (pending.source, pending.target, pending.is_evacuation));
        let details = if group.is_extended() {
            let replicas = map_values(group.read_replicas, |replica| {
                (replica.is_published, replica.reason)
            });
            GroupDetails::Extended(pending_move, group.move_reason, replicas)
        } else {
            pending_move.map_or(GroupDetails::None, GroupDetails::Move)
        };
        Self {
            id: group.id,
            voters: group.voters,
            details,
        }
    }
}

fn convert_all<A: Into<B>, B>(values: Vec<A>) -> Vec<B> {
    values.into_iter().map(Into::into).collect()
}

fn map_values<K: Ord, A, B>(map: BTreeMap<K, A>, convert: impl Fn(A) -> B) -> BTreeMap<K, B> {
    let entries = map.into_iter();
    entries.map(|(key, value)| (key, convert(value))).collect()
}

use raftvec_api::{CLUSTER_VERSION_3, CLUSTER_VERSION_4, CollectionSpec};
use raftvec_transport::{decode_message, encode_message};
use uuid::Uuid;

use crate::catalog::*;
use crate::encoding::Protobuf;

/// What release 0.3.0 encodes for [`create_state`].
const RELEASED_STATE: &str = "\
    01750000000000000000000000000000000b03010110000000000000000000000000000000060c010d0e01100000\
    00000000000000000000000000060105020102010101010301010f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f08011000\
    0000000000000000000000000000060101016401090a01010202031011120101016e017201680167017001000101\
    000101631000000000000000000000000000000006030a0163010205020102010101010301050201020201010101\
    0301010a010401070101741000000000000000000000000000000006070105020102010101010301";

/// Every field has a value other than its default.
fn create_state(cluster_version: u32) -> CatalogState {
    let node = NodeRecord {
        name: "n".into(),
        rack: "r".into(),
        http_address: "h".into(),
        grpc_address: "g".into(),
        peer_address: "p".into(),
        is_draining: true,
    };
    let moving_group = Group {
        pending_move: Some(ReplicaMove {
            source: Some(1),
            target: Some(3),
            is_evacuation: true,
        }),
        ..Group::new(5, vec![1, 2])
    };
    let read_replica = ReadReplica {
        is_published: true,
        reason: MoveReason::HighReadLoad,
    };
    let extended_group = Group {
        move_reason: Some(MoveReason::NodeFull),
        read_replicas: [(4, read_replica)].into(),
        ..moving_group.clone()
    };
    let uuid = Uuid::from_u128(6);
    let collection = CollectionRecord {
        uuid,
        spec: Protobuf(CollectionSpec {
            name: "c".into(),
            ..CollectionSpec::default()
        }),
        is_creating: true,
        shards: vec![moving_group.clone(), extended_group],
    };
    let tombstone = Tombstone {
        uuid,
        version: 7,
        shards: vec![moving_group.clone()],
    };
    let request = RequestRecord {
        version: 8,
        collection_uuid: Some(uuid),
        is_creation: true,
    };
    let deleted_shard = DeletedShard {
        version: 9,
        group_id: 10,
        voter_sets: [vec![1], vec![2, 3]],
    };
    CatalogState {
        cluster_id: Uuid::from_u128(11),
        extension: CatalogExtension {
            is_balancing_paused: true,
            min_read_replica_counts: [(uuid, 12)].into(),
            demotion_epochs: [(13, 14)].into(),
            new_shards: [(uuid, vec![moving_group])].into(),
            retry_records: RetryRecords {
                alias_histories: Default::default(),
                refusals: Default::default(),
                requests: [([15; 16], request)].into(),
                deleted_shards: [("d".into(), vec![deleted_shard])].into(),
            },
            ..CatalogExtension::new(cluster_version)
        },
        version: 16,
        next_node_id: 17,
        next_group_id: 18,
        nodes: [(1, node)].into(),
        catalog_group: Group::new(0, vec![1]),
        collections: [("c".into(), collection)].into(),
        tombstones: [("t".into(), tombstone)].into(),
    }
}

#[test]
fn state_of_version_3_has_the_released_encoding() {
    let state = create_state(CLUSTER_VERSION_3);
    let bytes = encode_message(&state);
    let text = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    assert_eq!(text, RELEASED_STATE);
    assert_eq!(decode_message(&bytes), Ok(state));
}

#[test]
fn state_of_version_4_round_trips_inside_a_message() {
    let mut state = create_state(CLUSTER_VERSION_4);
    state.extension.incarnations = [(5, [(1, 19)].into())].into();
    let message = (state, 20_u64);
    assert_eq!(decode_message(&encode_message(&message)), Ok(message));
}

#[test]
fn state_of_a_newer_build_is_refused() {
    let bytes = create_state(CLUSTER_VERSION_4).encode_tagged();
    let with_unknown_field = [&bytes[..], &[0xf8, 0x07, 0x01]].concat();
    let newer_bytes = create_state(raftvec_api::MAX_CLUSTER_VERSION + 1).encode_tagged();
    assert!(CatalogState::decode_tagged(&bytes).is_ok());
    assert!(CatalogState::decode_tagged(&with_unknown_field).is_err());
    assert!(CatalogState::decode_tagged(&newer_bytes).is_err());
}

#[test]
fn override_skips_the_demotion_epochs_of_lost_versions() {
    let mut state = create_state(CLUSTER_VERSION_4);
    state.extension.demotion_epochs.clear();
    let group_id = state.list_shard_groups().next().unwrap().id;
    let mut lost_state = state.clone();
    lost_state.revoke_demotion(group_id, 1).unwrap();
    let [first, second] =
        [1_800_000_000, 1_800_000_001].map(|epoch| state.skip_lost_versions(epoch));
    let epochs = [lost_state, first, second].map(|state| state.get_demotion_epoch(group_id));
    assert!(
        epochs[0] + 1_000 < epochs[1] && epochs[1] + 1_000 < epochs[2],
        "{epochs:?}"
    );
}

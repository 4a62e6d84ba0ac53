//! Constructors for requests and snapshots.

mod reader;
mod replica;

use std::path::Path;
use std::sync::Arc;

pub use bytes::Bytes;
pub use prost::Message;
pub use raftvec_api::generation_change::Kind as Change;
pub use raftvec_api::read_request::Operation as Read;
pub use raftvec_api::read_response::Result as ReadResult;
pub use raftvec_api::write_request::Operation as Write;
pub use raftvec_api::*;
pub use raftvec_mutation::Mutation;
pub use raftvec_snapshot::{FileRef, Manifest, Repository, SimulatedFileSystem, Snapshot};
pub use raftvec_store::{CapturedSnapshot, Shard, ShardConfig};
pub use rand::rngs::Xoshiro256PlusPlus as Random;
pub use rand::{RngExt, SeedableRng};

pub use self::reader::Reader;
pub use self::replica::Replica;

pub const DIMENSION: usize = 8;
pub const TENANT: &str = "acme";
pub const FULL_PROJECTION: Option<Projection> = Some(Projection::new(true, true));

pub type Entry = (u64, Option<Bytes>);

pub fn create_spec(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: DIMENSION as u32,
        metric: Metric::Euclidean.into(),
        ..Default::default()
    }
}

/// The only shard of a collection with tenants. A segment holds about 70 vectors.
pub fn create_config(generations: &[&str]) -> ShardConfig {
    let spec = CollectionSpec {
        name: "passages".into(),
        shard_count: 1,
        replication_factor: 3,
        multi_tenant: true,
        generations: generations.iter().copied().map(create_spec).collect(),
        ..CollectionSpec::default()
    };
    ShardConfig {
        segment_bytes: 4_096,
        ..ShardConfig::new("uuid", spec, 0)
    }
}

/// Different generations give unrelated vectors for the same `seed`.
pub fn create_vector(generation: &str, seed: u64) -> Vector {
    let mut random =
        Random::seed_from_u64(xxhash_rust::xxh3::xxh3_64(generation.as_bytes()) ^ seed);
    Vector::new(
        generation,
        &[(); DIMENSION].map(|()| random.random_range(-1.0..1.0)),
    )
}

/// The payload and the vectors are functions of `seed`.
pub fn create_item(id: impl Into<ItemId>, seed: u64, generations: &[&str]) -> Item {
    Item {
        id: Some(id.into()),
        vectors: generations
            .iter()
            .map(|name| create_vector(name, seed))
            .collect(),
        payload: format!(r#"{{"seed":{seed},"group":{}}}"#, seed % 4).into(),
        version: 0,
        sparse_vectors: Vec::new(),
    }
}

pub fn upsert_items(items: impl IntoIterator<Item = Item>) -> Write {
    Write::Upsert(Upsert {
        items: items.into_iter().collect(),
    })
}

/// Each item's seed is its id.
pub fn upsert_ids(ids: impl IntoIterator<Item = u64>, generations: &[&str]) -> Write {
    upsert_items(ids.into_iter().map(|id| create_item(id, id, generations)))
}

pub fn delete_ids(ids: impl IntoIterator<Item = u64>) -> Write {
    Write::Delete(IdList {
        ids: ids.into_iter().map(ItemId::from).collect(),
    })
}

pub fn backfill_ids(ids: impl IntoIterator<Item = u64>, version: u64, generation: &str) -> Write {
    let vectors = ids.into_iter().map(|id| BackfillVector {
        id: Some(id.into()),
        version,
        vector: Some(create_vector(generation, id)),
        replaces_vectors: true,
        ..Default::default()
    });
    Write::Backfill(Backfill {
        vectors: vectors.collect(),
    })
}

pub fn change_generation(change: Change) -> Write {
    Write::ChangeGeneration(GenerationChange {
        kind: Some(change),
        ..Default::default()
    })
}

pub fn create_payload_index(key: &str) -> Write {
    Write::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(payload_index_change::Kind::Create(PayloadIndexSpec {
            key: key.into(),
            ..PayloadIndexSpec::default()
        })),
        ..PayloadIndexChange::default()
    })
}

pub fn create_query(vector: Vector) -> Query {
    Query {
        vector: Some(vector),
        k: 10,
        ..Query::default()
    }
}

pub fn encode_command(kind: shard_command::Kind) -> Bytes {
    encode_versioned_command(MAX_CLUSTER_VERSION, kind)
}

pub fn encode_versioned_command(format_version: u32, kind: shard_command::Kind) -> Bytes {
    ShardCommand {
        format_version,
        kind: Some(kind),
        keeps_vector_rows: format_version >= CLUSTER_VERSION_4,
    }
    .encode_to_vec()
    .into()
}

pub fn create_target(tenant: &str, layout_version: u64) -> Option<Target> {
    let route = Some(ShardRoute {
        layout_version,
        follows_dependencies: true,
        ..ShardRoute::default()
    });
    Some(Target {
        collection: "passages".into(),
        tenant: tenant.into(),
        route,
    })
}

pub fn get_number(item: &Item) -> u64 {
    item.id.as_ref().and_then(ItemId::as_number).unwrap()
}

pub fn open_repository(
    file_system: &Arc<SimulatedFileSystem>,
) -> raftvec_snapshot::Result<Repository> {
    Repository::open(file_system.clone(), Path::new("/shard"), 1, 1)
}

pub fn create_repository() -> Repository {
    open_repository(&SimulatedFileSystem::new(0)).unwrap()
}

pub fn publish_capture(
    capture: CapturedSnapshot,
    last_applied_index: u64,
    repository: &Repository,
) -> raftvec_snapshot::Result<Snapshot> {
    let (contents, _handles) = capture.write(repository)?;
    repository.publish(Manifest {
        cluster_id: 1,
        group_id: 1,
        last_applied_index,
        raft_state: Bytes::new(),
        contents,
    })
}

pub fn list_files(snapshot: &Snapshot, is_derived: bool) -> Vec<FileRef> {
    let files = snapshot.manifest().contents.files.iter();
    files
        .filter(|file| file.is_derived == is_derived)
        .map(|file| file.file)
        .collect()
}

pub fn list_payload_index_packs(repository: &Repository, snapshot: &Snapshot) -> Vec<FileRef> {
    let mut files = list_files(snapshot, true);
    files.retain(|file| {
        repository
            .load_file(file)
            .unwrap()
            .bytes
            .starts_with(b"RVECPIDX")
    });
    files
}

/// Asserts that `test` fails with `mutation` enabled, unless the build excludes mutations.
pub fn assert_mutation_is_caught(mutation: Mutation, test: fn()) {
    let _guard = raftvec_mutation::enable_on_thread(mutation);
    assert_eq!(
        std::panic::catch_unwind(test).is_err(),
        cfg!(debug_assertions)
    );
}

#[derive(Message)]
struct FileMessage(
    #[prost(fixed64)] u64,
    #[prost(fixed64)] u64,
    #[prost(uint64)] u64,
);

/// Replaces the reference to `old_file` in a serialized structure, if it has one.
pub fn replace_file_reference(bytes: &[u8], old_file: FileRef, new_file: FileRef) -> Vec<u8> {
    let encode_positional = |file: FileRef| postcard::to_stdvec(&file).unwrap();
    let encode_tagged = |file: FileRef| {
        let message = FileMessage((file.hash >> 64) as u64, file.hash as u64, file.length);
        message.encode_length_delimited_to_vec()
    };
    for encode in [encode_positional, encode_tagged] {
        let (old, new) = (encode(old_file), encode(new_file));
        if let Some(start) = bytes.windows(old.len()).position(|window| window == old) {
            return [&bytes[..start], &new, &bytes[start + old.len()..]].concat();
        }
    }
    bytes.to_vec()
}

pub fn replace_in_manifest(manifest: &Manifest, old_file: FileRef, new_file: FileRef) -> Manifest {
    let mut manifest = manifest.clone();
    manifest.contents.state =
        replace_file_reference(&manifest.contents.state, old_file, new_file).into();
    manifest
}

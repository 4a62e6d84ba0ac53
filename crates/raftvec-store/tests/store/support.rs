//! A shard with its log, and constructors for requests.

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

pub const DIMENSION: usize = 8;
pub const TENANT: &str = "acme";
pub const FULL_PROJECTION: Option<Projection> = Some(Projection {
    payload: true,
    vectors: true,
});

pub type Entry = (u64, Option<Bytes>);

pub fn create_spec(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: DIMENSION as u32,
        metric: Metric::Euclidean.into(),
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
    });
    Write::Backfill(Backfill {
        vectors: vectors.collect(),
    })
}

pub fn change_generation(change: Change) -> Write {
    Write::ChangeGeneration(GenerationChange { kind: Some(change) })
}

pub fn create_payload_index(key: &str) -> Write {
    Write::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(payload_index_change::Kind::Create(PayloadIndexSpec {
            key: key.into(),
            ..PayloadIndexSpec::default()
        })),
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
    ShardCommand {
        format_version: SHARD_COMMAND_FORMAT_VERSION,
        kind: Some(kind),
    }
    .encode_to_vec()
    .into()
}

pub fn create_target(tenant: &str, layout_version: u64) -> Option<Target> {
    let route = Some(ShardRoute {
        layout_version,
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

/// Reads one tenant of a shard.
#[derive(Clone)]
pub struct Reader {
    pub shard: Arc<Shard>,
    pub target: Option<Target>,
}

macro_rules! read_as {
    ($reader:expr, $operation:expr, $variant:ident) => {
        $reader
            .read($operation)
            .map(|response| match response.result {
                Some(ReadResult::$variant(result)) => result,
                other => panic!("unexpected result {other:?}"),
            })
    };
}

impl Reader {
    pub fn read(&self, operation: Read) -> Result<ReadResponse> {
        self.shard.read(&ReadRequest {
            target: self.target.clone(),
            operation: Some(operation),
            ..ReadRequest::default()
        })
    }

    pub fn query_hits(&self, query: Query) -> Result<Vec<Hit>> {
        read_as!(self, Read::Query(query), Query).map(|result| result.hits)
    }

    pub fn query_ids(&self, query: Query) -> Vec<u64> {
        let hits = self.query_hits(query).unwrap();
        hits.iter()
            .map(|hit| get_number(hit.item.as_ref().unwrap()))
            .collect()
    }

    pub fn get_items<I: Into<ItemId>>(
        &self,
        ids: impl IntoIterator<Item = I>,
    ) -> Result<Vec<Item>> {
        let get = Get {
            ids: ids.into_iter().map(Into::into).collect(),
            projection: FULL_PROJECTION,
        };
        read_as!(self, Read::Get(get), Page).map(|page| page.items)
    }

    pub fn scroll_pages(&self, filter: Option<Filter>, limit: u32) -> Vec<Vec<Item>> {
        let mut scroll = Scroll {
            start_id: None,
            limit,
            filter,
            projection: FULL_PROJECTION,
        };
        let mut pages = Vec::new();
        while pages.is_empty() || scroll.start_id.is_some() {
            let page = read_as!(self, Read::Scroll(scroll.clone()), Page).unwrap();
            scroll.start_id = page.next_id;
            pages.push(page.items);
        }
        pages
    }

    pub fn list_items(&self) -> Vec<Item> {
        self.scroll_pages(None, 100_000).concat()
    }

    pub fn list_ids(&self) -> Vec<u64> {
        self.list_items().iter().map(get_number).collect()
    }

    pub fn count_items(&self, filter: Option<Filter>) -> Result<u64> {
        read_as!(self, Read::Count(Count { filter }), Count)
    }

    pub fn get_description(&self) -> Description {
        read_as!(
            self,
            Read::Describe(Describe { list_tenants: true }),
            Description
        )
        .unwrap()
    }

    /// Compares 50 indexed queries with exact ones, which the model test compares with brute force.
    pub fn measure_recall(&self, generation: &str) -> f64 {
        let (mut found_count, mut expected_count) = (0, 0);
        for seed in 0..50 {
            let query = create_query(create_vector(generation, u64::MAX - seed));
            let ids = self.query_ids(query.clone());
            let expected_ids = self.query_ids(Query {
                exact: true,
                ..query
            });
            assert_eq!(ids.len(), expected_ids.len());
            found_count += expected_ids.iter().filter(|id| ids.contains(id)).count();
            expected_count += expected_ids.len();
        }
        found_count as f64 / expected_count as f64
    }

    pub fn assert_recall(&self, generation: &str) {
        let recall = self.measure_recall(generation);
        assert!(
            recall >= 0.95,
            "recall={recall} in generation {generation:?}"
        );
    }
}

/// A shard and the log that it has applied. It dereferences to a reader of the selected tenant.
pub struct Replica {
    reader: Reader,
    pub config: ShardConfig,
    pub log: Vec<Entry>,
}

impl std::ops::Deref for Replica {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        &self.reader
    }
}

impl Replica {
    pub fn new(generations: &[&str]) -> Self {
        Self::from_config(create_config(generations))
    }

    pub fn from_config(config: ShardConfig) -> Self {
        let reader = Reader {
            shard: Arc::new(Shard::new(config.clone())),
            target: create_target(TENANT, 0),
        };
        Self {
            reader,
            config,
            log: Vec::new(),
        }
    }

    pub fn select_tenant(&mut self, tenant: &str) -> &mut Self {
        self.select_route(tenant, 0)
    }

    pub fn select_route(&mut self, tenant: &str, layout_version: u64) -> &mut Self {
        self.reader.target = create_target(tenant, layout_version);
        self
    }

    pub fn apply_command(&mut self, command: Bytes) -> Result<WriteResponse> {
        let entries = [(self.shard.get_applied_index() + 1, Some(command))];
        let result = self.shard.apply(&entries).remove(0);
        self.log.extend(entries);
        match ShardCommandResult::decode(result).unwrap().kind.unwrap() {
            shard_command_result::Kind::Applied(response) => Ok(response),
            shard_command_result::Kind::Refused(error) => Err(error),
        }
    }

    pub fn try_write_with_id(
        &mut self,
        operation: Write,
        write_id: Option<WriteId>,
    ) -> Result<WriteResponse> {
        let request = WriteRequest {
            target: self.target.clone(),
            write_id,
            operation: Some(operation),
        };
        self.apply_command(encode_command(shard_command::Kind::Write(request)))
    }

    /// Returns the affected count of a write that must apply.
    #[track_caller]
    pub fn write(&mut self, operation: Write) -> u64 {
        self.try_write_with_id(operation, None)
            .unwrap()
            .affected_count
    }

    /// Asserts that a write is refused with `code` and changes no row.
    #[track_caller]
    pub fn assert_refused(&mut self, operation: Write, code: ErrorCode) -> Error {
        let digest = self.get_digest();
        let error = self.try_write_with_id(operation, None).unwrap_err();
        assert_eq!((error.code(), self.get_digest()), (code, digest), "{error}");
        error
    }

    pub fn get_digest(&self) -> u64 {
        self.shard.get_digests().last().unwrap().1
    }

    pub fn finish_maintenance(&self) {
        while self.shard.run_index_maintenance() {}
    }

    pub fn try_save(&self, repository: &Repository) -> raftvec_snapshot::Result<Snapshot> {
        publish_capture(
            self.shard.capture_snapshot(),
            self.shard.get_applied_index(),
            repository,
        )
    }

    /// Returns a new replica that is restored from `manifest`.
    pub fn try_restore(
        &self,
        repository: &Repository,
        manifest: &Manifest,
    ) -> raftvec_snapshot::Result<Self> {
        let restored = Self::from_config(self.config.clone());
        restored.shard.restore(repository, manifest)?;
        Ok(restored)
    }

    /// Returns a new replica that is restored from a snapshot of this one.
    pub fn save_and_restore(&self) -> Self {
        let repository = create_repository();
        self.try_restore(&repository, self.try_save(&repository).unwrap().manifest())
            .unwrap()
    }

    /// Applies the entries of `log` that follow the applied index.
    pub fn replay_log(&self, log: &[Entry]) {
        let start = log.partition_point(|(index, _)| *index <= self.shard.get_applied_index());
        self.shard.apply(&log[start..]);
    }

    /// Returns the files of a new snapshot that the log determines.
    pub fn compute_state_files(&self) -> Vec<FileRef> {
        list_files(&self.try_save(&create_repository()).unwrap(), false)
    }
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

/// Replaces the reference to `old_file` in a serialized structure, if it has one.
pub fn replace_file_reference(bytes: &[u8], old_file: FileRef, new_file: FileRef) -> Vec<u8> {
    let [old, new] = [old_file, new_file].map(|file| postcard::to_stdvec(&file).unwrap());
    match bytes.windows(old.len()).position(|window| window == old) {
        Some(start) => [&bytes[..start], &new, &bytes[start + old.len()..]].concat(),
        None => bytes.to_vec(),
    }
}

pub fn replace_in_manifest(manifest: &Manifest, old_file: FileRef, new_file: FileRef) -> Manifest {
    let mut manifest = manifest.clone();
    manifest.contents.state =
        replace_file_reference(&manifest.contents.state, old_file, new_file).into();
    manifest
}

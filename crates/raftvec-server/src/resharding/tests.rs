//! Runs the coordinator and the copier on three shards in this process. A change for all tenants
//! reaches each shard before each call of the move, in every combination.

mod overrides;
mod routed_writes;

use async_trait::async_trait;
use parking_lot::{Mutex, MutexGuard};
use prost::Message;
use raftvec_api::generation_change::Kind as Change;
use raftvec_api::*;
use raftvec_store::{Shard, ShardConfig};

use super::{Coordinator, Duration, MoveShards, Operation, run_actions};

const TENANT: &str = "acme";
const SHARD_COUNT: u32 = 3;
/// Exceeds the number of calls from the beginning of an attempt through its freeze.
const CALL_COUNT: usize = 11;

/// Returns the tenant's home shard, the source and the target.
fn list_shard_indexes() -> [u32; 3] {
    [0, 1, 2].map(|offset| (sharding::get_home_shard(TENANT, SHARD_COUNT) + offset) % SHARD_COUNT)
}

struct ScheduledWrite {
    call_index: usize,
    shard_index: u32,
    tenant: &'static str,
    operation: Operation,
}

/// A shard index, and a command of that shard's log.
type LogEntry = (u32, ShardCommand);

struct TestCollection {
    spec: CollectionSpec,
    /// The tenant that moves, and whose items the helpers write and read.
    tenant: &'static str,
    shards: Vec<Shard>,
    entries: Mutex<Vec<LogEntry>>,
    layout_version: u64,
    /// Those that have yet to recover from an override.
    overridden_shards: std::collections::BTreeSet<u32>,
    /// The items that the lost entries had upserted.
    lost_upserts: Vec<Item>,
    call_count: usize,
    scheduled_writes: Vec<ScheduledWrite>,
}

impl TestCollection {
    fn get_home_shard(&self) -> u32 {
        sharding::get_home_shard(self.tenant, self.spec.shard_count)
    }

    fn create_target(&self, tenant: &str) -> Option<Target> {
        Some(Target {
            tenant: tenant.into(),
            route: Some(ShardRoute {
                layout_version: self.layout_version,
                follows_dependencies: true,
                ..ShardRoute::default()
            }),
            ..Target::default()
        })
    }

    fn write(&self, shard_index: u32, tenant: &str, operation: Operation) -> Result<WriteResponse> {
        let command = ShardCommand {
            format_version: MAX_CLUSTER_VERSION,
            kind: Some(shard_command::Kind::Write(WriteRequest {
                target: self.create_target(tenant),
                operation: Some(operation),
                ..WriteRequest::default()
            })),
            keeps_vector_rows: true,
        };
        self.apply_command(shard_index, &command)
    }

    fn apply_command(&self, shard_index: u32, command: &ShardCommand) -> Result<WriteResponse> {
        self.entries.lock().push((shard_index, command.clone()));
        let shard = &self.shards[shard_index as usize];
        let entry = (
            shard.get_applied_index() + 1,
            Some(command.encode_to_vec().into()),
        );
        let result = shard.apply(&[entry]).unwrap().remove(0);
        match ShardCommandResult::decode(result).unwrap().kind.unwrap() {
            shard_command_result::Kind::Applied(response) => Ok(response),
            shard_command_result::Kind::Refused(error) => Err(error),
        }
    }

    fn read(
        &self,
        shard_index: u32,
        tenant: &str,
        operation: read_request::Operation,
    ) -> Result<read_response::Result> {
        let response = self.shards[shard_index as usize].read(&ReadRequest {
            target: self.create_target(tenant),
            operation: Some(operation),
            ..ReadRequest::default()
        })?;
        Ok(response.result.unwrap())
    }

    fn get_item(&self, shard_index: u32) -> Item {
        let get = Get {
            ids: vec![1.into()],
            projection: Some(Projection::new(true, true)),
            position: None,
        };
        match self.read(shard_index, TENANT, read_request::Operation::Get(get)) {
            Ok(read_response::Result::Page(mut page)) => page.items.remove(0),
            other => panic!("unexpected result {other:?}"),
        }
    }

    fn get_move(&self) -> TenantMove {
        let home = &self.shards[self.get_home_shard() as usize];
        home.find_move(self.tenant).unwrap()
    }

    /// A write that a freeze delays stays scheduled.
    fn apply_due_writes(&mut self, call_index: usize) {
        let mut writes = std::mem::take(&mut self.scheduled_writes);
        writes.retain(|write| {
            write.call_index > call_index
                || self
                    .write(write.shard_index, write.tenant, write.operation.clone())
                    .is_err()
        });
        self.scheduled_writes = writes;
    }
}

struct TestShards(Mutex<TestCollection>);

impl TestShards {
    fn new() -> Self {
        Self::from_spec(create_collection_spec())
    }

    /// The shards from `spec.shard_count` on are added ones.
    fn from_spec(spec: CollectionSpec) -> Self {
        let create_shard = |index| Shard::new(ShardConfig::new("uuid", spec.clone(), index));
        Self(Mutex::new(TestCollection {
            shards: (0..SHARD_COUNT).map(create_shard).collect(),
            spec,
            tenant: TENANT,
            entries: Mutex::default(),
            layout_version: 0,
            overridden_shards: Default::default(),
            lost_upserts: Vec::new(),
            call_count: 0,
            scheduled_writes: Vec::new(),
        }))
    }

    fn get_tenant(&self) -> &'static str {
        self.0.lock().tenant
    }

    fn request_move(&self, targets: &[u32]) {
        let collection = self.0.lock();
        let request = Operation::MoveTenant(MoveTenant::from_operator(targets.to_vec()));
        (collection.write(collection.get_home_shard(), collection.tenant, request)).unwrap();
    }

    /// Continues from the home shard's record of the move.
    fn create_coordinator(&self) -> Coordinator {
        let collection = self.0.lock();
        Coordinator::new(collection.get_home_shard(), collection.get_move(), "")
    }

    fn begin_call(&self) -> MutexGuard<'_, TestCollection> {
        let mut collection = self.0.lock();
        let call_index = collection.call_count;
        collection.apply_due_writes(call_index);
        collection.call_count += 1;
        collection
    }

    async fn move_tenant(&self, targets: &[u32]) {
        self.move_tenant_through(self, targets).await;
    }

    /// `shards` forwards the coordinator's calls to `self`.
    async fn move_tenant_through(&self, shards: &dyn MoveShards, targets: &[u32]) {
        self.request_move(targets);
        let get_move = || self.0.lock().get_move();
        while get_move().is_running() {
            _ = run_actions(shards, &mut self.create_coordinator()).await;
        }
        let ended = get_move();
        assert_eq!(ended.state(), TenantMoveState::Finished);
        self.0.lock().layout_version = ended.layout_version;
    }
}

#[async_trait]
impl MoveShards for TestShards {
    async fn send_step(
        &self,
        shard_index: u32,
        step: MoveStep,
        _: Duration,
    ) -> Result<(u32, PartitionState)> {
        let tenant = self.get_tenant();
        let response = (self.begin_call()).write(shard_index, tenant, Operation::MoveStep(step))?;
        Ok((shard_index, *response.partition.unwrap()))
    }

    async fn export_rows(
        &self,
        shard_index: u32,
        row_keys: &[u64],
        _: Duration,
    ) -> Result<ExportedRows> {
        let row_keys = row_keys.to_vec();
        let operation = read_request::Operation::ExportRows(RowExport {
            row_keys,
            is_staged: false,
        });
        let tenant = self.get_tenant();
        match self.begin_call().read(shard_index, tenant, operation)? {
            read_response::Result::Rows(rows) => Ok(rows),
            other => panic!("unexpected result {other:?}"),
        }
    }

    async fn describe_shard(&self, shard_index: u32, _: Duration) -> Result<Description> {
        let operation = read_request::Operation::Describe(Describe::default());
        match self.begin_call().read(shard_index, "", operation)? {
            read_response::Result::Description(description) => Ok(description),
            other => panic!("unexpected result {other:?}"),
        }
    }
}

fn create_collection_spec() -> CollectionSpec {
    CollectionSpec {
        name: "items".into(),
        shard_count: SHARD_COUNT,
        multi_tenant: true,
        generations: vec![create_spec("")],
        ..CollectionSpec::default()
    }
}

fn create_spec(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: 1,
        metric: Metric::Dot.into(),
        ..GenerationSpec::default()
    }
}

fn change_generation(kind: Change) -> Operation {
    Operation::ChangeGeneration(GenerationChange {
        kind: Some(kind),
        ..Default::default()
    })
}

#[derive(Default)]
struct Scenario {
    /// Applied on all shards, after the item has been stored with the unnamed vector `[1.0]`.
    earlier_changes: Vec<Change>,
    /// Attached before the move.
    earlier_vectors: Vec<Vector>,
    /// Attached on the source immediately before the change reaches it.
    concurrent_vectors: Vec<Vector>,
    expected_vectors: Vec<Vector>,
}

fn attach_vectors(vectors: &[Vector]) -> Operation {
    Operation::UpdateVectors(UpdateVectors {
        items: vec![ItemVectors {
            id: Some(1.into()),
            vectors: vectors.to_vec(),
            sparse_vectors: Vec::new(),
        }],
        ..UpdateVectors::default()
    })
}

impl Scenario {
    async fn create_shards(&self) -> TestShards {
        let [home, source, _] = list_shard_indexes();
        let shards = TestShards::new();
        let items = vec![Item {
            id: Some(1.into()),
            vectors: vec![Vector::new("", &[1.0])],
            ..Item::default()
        }];
        let write = |index, tenant, operation| shards.0.lock().write(index, tenant, operation);
        write(home, TENANT, Operation::Upsert(Upsert { items })).unwrap();
        for change in &self.earlier_changes {
            for index in 0..SHARD_COUNT {
                write(index, "", change_generation(change.clone())).unwrap();
            }
        }
        write(home, TENANT, attach_vectors(&self.earlier_vectors)).unwrap();
        shards.move_tenant(&[source]).await;
        shards
    }

    async fn check_order(&self, change: &Change, call_indexes: [usize; 3]) {
        let [_, source, target] = list_shard_indexes();
        let shards = self.create_shards().await;
        let first_call_index = shards.0.lock().call_count;
        let mut writes = vec![ScheduledWrite {
            call_index: first_call_index + call_indexes[1],
            shard_index: source,
            tenant: TENANT,
            operation: attach_vectors(&self.concurrent_vectors),
        }];
        for (shard_index, call_index) in std::iter::zip(list_shard_indexes(), call_indexes) {
            writes.push(ScheduledWrite {
                call_index: first_call_index + call_index,
                shard_index,
                tenant: "",
                operation: change_generation(change.clone()),
            });
        }
        shards.0.lock().scheduled_writes = writes;
        shards.move_tenant(&[target]).await;

        let mut collection = shards.0.lock();
        let writes = collection.scheduled_writes.iter_mut();
        for write in writes.filter(|write| write.tenant == TENANT) {
            write.shard_index = target;
        }
        collection.apply_due_writes(usize::MAX);
        assert!(collection.scheduled_writes.is_empty(), "{call_indexes:?}");
        let vectors = collection.get_item(target).vectors;
        assert_eq!(vectors, self.expected_vectors, "{call_indexes:?}");
    }

    async fn check_every_order(&self, change: Change) {
        for home_index in [0, 1, CALL_COUNT] {
            for source_index in 0..CALL_COUNT {
                for target_index in 0..CALL_COUNT {
                    self.check_order(&change, [home_index, source_index, target_index])
                        .await;
                }
            }
        }
    }
}

#[tokio::test]
async fn move_that_overlaps_a_rename_keeps_the_vectors() {
    let scenario = Scenario {
        expected_vectors: vec![Vector::new("v1", &[1.0])],
        ..Scenario::default()
    };
    scenario
        .check_every_order(Change::Rename("v1".into()))
        .await;
}

#[tokio::test]
async fn move_that_overlaps_an_addition_or_a_drop_keeps_a_concurrently_attached_vector() {
    let [v1, v2, v3] =
        [("v1", 1.0), ("v2", 2.0), ("v3", 3.0)].map(|(name, value)| Vector::new(name, &[value]));
    for (change, expected_vectors) in [
        (
            Change::Add(create_spec("v4")),
            vec![v1.clone(), v2.clone(), v3.clone()],
        ),
        (Change::Drop("v2".into()), vec![v1, v3.clone()]),
    ] {
        let scenario = Scenario {
            earlier_changes: vec![
                Change::Rename("v1".into()),
                Change::Add(create_spec("v2")),
                Change::Add(create_spec("v3")),
            ],
            earlier_vectors: vec![v2.clone()],
            concurrent_vectors: vec![v3.clone()],
            expected_vectors,
        };
        scenario.check_every_order(change).await;
    }
}

//! Losses of a majority, from which a cluster must return unaided and without losing a write.

use std::time::{Duration, Instant};

use raftvec_api::sharding::get_item_shard;
use raftvec_api::{CollectionSpec, GenerationSpec, Item, Projection, ShardPlacement, Vector};
use raftvec_client::Session;
use raftvec_faults::{Fault, FaultCluster, FaultKind, LIVENESS_TIMEOUT};
use raftvec_harness::wait_until;

use crate::fixture::Fixture;

const COLLECTION: &str = "passages";
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(500);
/// Several election timeouts.
const OUTAGE_DURATION: Duration = Duration::from_secs(4);

struct TestCluster {
    cluster: FaultCluster,
    shards: Vec<ShardPlacement>,
    _fixture: Fixture,
}

fn build_items(id: u64) -> Vec<Item> {
    vec![Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0])],
        ..Item::default()
    }]
}

impl TestCluster {
    async fn start(node_count: usize, shard_count: u32) -> Self {
        let fixture = Fixture::create(node_count).await;
        let mut cluster = FaultCluster::start(&fixture.config).await.unwrap();
        let spec = CollectionSpec {
            name: COLLECTION.to_owned(),
            shard_count,
            generations: vec![GenerationSpec {
                dimension: 1,
                ..GenerationSpec::default()
            }],
            ..CollectionSpec::default()
        };
        cluster.get_client().create_collection(spec).await.unwrap();
        let shards = cluster
            .wait_for_recovery()
            .await
            .unwrap()
            .collections
            .remove(0)
            .shards;
        Self {
            cluster,
            shards,
            _fixture: fixture,
        }
    }

    async fn inject_fault(&mut self, kind: FaultKind, node_index: usize) -> Fault {
        let fault = Fault::new(kind, node_index);
        self.cluster.inject_fault(fault).await.unwrap();
        fault
    }

    fn heal_fault(&mut self, fault: Fault) {
        self.cluster.check_processes().unwrap();
        self.cluster.heal_fault(fault).unwrap();
    }

    /// A new session has no token, so its first read is linearizable.
    fn open_session(&self, timeout: Duration) -> Session {
        self.cluster
            .get_client()
            .open_session(COLLECTION)
            .with_timeout(timeout)
    }

    async fn upsert_item(&self, id: u64) {
        self.open_session(LIVENESS_TIMEOUT)
            .upsert(build_items(id))
            .await
            .unwrap();
    }

    /// Returns the node's first answer.
    async fn has_item(&self, node_id: u64, id: u64) -> bool {
        let session = self.open_session(LIVENESS_TIMEOUT).with_read_node(node_id);
        let get_item = || async { Ok(session.get(vec![id.into()], Projection::default()).await?) };
        !wait_until(LIVENESS_TIMEOUT, get_item)
            .await
            .unwrap()
            .is_empty()
    }

    async fn assert_on_replicas(&self, shard_index: usize, id: u64, is_expected: bool) {
        for &node_id in &self.shards[shard_index].node_ids {
            assert_eq!(
                self.has_item(node_id, id).await,
                is_expected,
                "id {id} on node {node_id}"
            );
        }
    }

    fn find_id_on_shard(&self, shard_index: usize) -> u64 {
        let shard_indexes = Vec::from_iter(0..self.shards.len() as u32);
        (0..)
            .find(|&id: &u64| get_item_shard(&id.into(), &shard_indexes) as usize == shard_index)
            .unwrap()
    }

    async fn find_catalog_node_index(&self) -> usize {
        let status = self
            .cluster
            .get_client()
            .get_cluster_status()
            .await
            .unwrap();
        let catalog_node = status
            .nodes
            .iter()
            .find(|node| node.catalog_replica.is_some())
            .unwrap();
        let node_id = catalog_node.node.as_ref().unwrap().id;
        self.cluster
            .get_node_ids()
            .iter()
            .position(|&id| id == node_id)
            .unwrap()
    }

    /// Asserts that the shard kept its item and accepts a write.
    async fn assert_shard_returns(&self, shard_index: usize) {
        let id = self.find_id_on_shard(shard_index);
        self.assert_on_replicas(shard_index, id, true).await;
        self.upsert_item(id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_resume_when_one_of_two_killed_nodes_restarts() {
    let mut test = TestCluster::start(3, 1).await;
    test.upsert_item(1).await;
    let first_kill = test.inject_fault(FaultKind::Kill, 0).await;
    let second_kill = test.inject_fault(FaultKind::Kill, 1).await;

    // A surviving leader accepts writes, with an unknown outcome, until it notices the loss.
    let mut refused_id = 100;
    while !test
        .open_session(REFUSAL_TIMEOUT)
        .upsert(build_items(refused_id))
        .await
        .unwrap_err()
        .is_refusal()
    {
        refused_id += 1;
        assert!(refused_id < 130, "no write is refused");
    }

    test.heal_fault(first_kill);
    test.upsert_item(2).await;
    test.heal_fault(second_kill);
    for (id, is_expected) in [(1, true), (2, true), (refused_id, false)] {
        test.assert_on_replicas(0, id, is_expected).await;
    }
}

async fn assert_restored_disk_waits_for_the_last_copy(is_rebooted: bool) {
    let [intact_node, restored_node, lagging_node] = [0, 1, 2];
    let mut test = TestCluster::start(3, 1).await;
    test.upsert_item(1).await;
    let lagging_kill = test.inject_fault(FaultKind::Kill, lagging_node).await;
    let old_session = test.open_session(LIVENESS_TIMEOUT);
    old_session.count(None).await.unwrap();
    test.cluster.copy_disk(restored_node).unwrap();
    test.upsert_item(2).await;

    let intact_kill = test.inject_fault(FaultKind::Kill, intact_node).await;
    let restore = test.inject_fault(FaultKind::OldDisk, restored_node).await;
    if is_rebooted {
        let reboot = test.inject_fault(FaultKind::Reboot, restored_node).await;
        test.heal_fault(reboot);
    }
    test.heal_fault(restore);
    test.heal_fault(lagging_kill);
    for node_index in [restored_node, lagging_node] {
        wait_until(LIVENESS_TIMEOUT, || {
            test.cluster.get_node_status(node_index)
        })
        .await
        .unwrap();
    }

    let old_session = old_session
        .with_timeout(REFUSAL_TIMEOUT)
        .with_max_staleness(Duration::MAX);
    let start_time = Instant::now();
    while start_time.elapsed() < OUTAGE_DURATION {
        test.open_session(REFUSAL_TIMEOUT)
            .upsert(build_items(3))
            .await
            .unwrap_err();
        test.open_session(REFUSAL_TIMEOUT)
            .count(None)
            .await
            .unwrap_err();
        old_session.count(None).await.unwrap_err();
    }

    test.heal_fault(intact_kill);
    test.assert_on_replicas(0, 2, true).await;
    test.upsert_item(4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_disk_and_lagging_node_do_not_form_a_majority() {
    assert_restored_disk_waits_for_the_last_copy(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_disk_after_a_reboot_and_lagging_node_do_not_form_a_majority() {
    assert_restored_disk_waits_for_the_last_copy(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_return_after_all_nodes_reboot_even_without_a_catalog_node() {
    let shard_count = 8;
    let mut test = TestCluster::start(4, shard_count as u32).await;
    for shard_index in 0..shard_count {
        test.upsert_item(test.find_id_on_shard(shard_index)).await;
    }
    let reboot = test.inject_fault(FaultKind::RebootAll, 0).await;
    test.heal_fault(reboot);
    test.shards = test
        .cluster
        .wait_for_recovery()
        .await
        .unwrap()
        .collections
        .remove(0)
        .shards;
    for shard_index in 0..shard_count {
        test.assert_shard_returns(shard_index).await;
    }

    let dead_node_index = test.find_catalog_node_index().await;
    let dead_node_id = test.cluster.get_node_ids()[dead_node_index];
    let reboot = test.inject_fault(FaultKind::RebootAll, 0).await;
    test.inject_fault(FaultKind::Kill, dead_node_index).await;
    test.heal_fault(reboot);
    let unaffected_shards = Vec::from_iter(
        (0..shard_count).filter(|&index| !test.shards[index].node_ids.contains(&dead_node_id)),
    );
    assert!(!unaffected_shards.is_empty());
    for shard_index in unaffected_shards {
        test.assert_shard_returns(shard_index).await;
    }
}

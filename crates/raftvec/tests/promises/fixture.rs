//! A three-node cluster with one collection, and a record of what it should contain.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, ensure};
use raftvec_api::*;
use raftvec_client::Session;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};

pub const COLLECTION: &str = "passages";
pub const TIMEOUT: Duration = Duration::from_mins(2);
/// For a request that is expected to fail after retrying for its whole timeout.
pub const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
pub const WHOLE_ITEM: Projection = Projection::new(true, true);

pub struct Fixture {
    pub cluster: LocalCluster,
    pub session: Session,
}

impl Fixture {
    pub async fn start(spec: CollectionSpec) -> Self {
        Self::start_with(ClusterOptions::new(env!("CARGO_BIN_EXE_raftvec"), 3), spec).await
    }

    pub async fn start_with(options: ClusterOptions, spec: CollectionSpec) -> Self {
        let cluster = LocalCluster::start(options).await.unwrap();
        let client = cluster.connect().unwrap();
        client.create_collection(spec).await.unwrap();
        cluster.wait_until_ready().await.unwrap();
        let session = client.open_session(COLLECTION).with_timeout(TIMEOUT);
        Self { cluster, session }
    }

    /// Opens a session without a token, on a client that has learned nothing yet.
    pub fn open_new_session(&self) -> Session {
        self.cluster
            .connect()
            .unwrap()
            .open_session(COLLECTION)
            .with_timeout(TIMEOUT)
    }

    pub async fn get_node_id(&self, node_index: usize) -> u64 {
        self.cluster.nodes[node_index]
            .get_status()
            .await
            .unwrap()
            .node
            .unwrap()
            .id
    }

    /// Returns the status of a node's replica in a collection with one shard.
    pub async fn get_replica_status(&self, node_index: usize) -> ReplicaStatus {
        self.cluster.nodes[node_index]
            .get_status()
            .await
            .unwrap()
            .replicas
            .remove(0)
    }

    /// Returns the node indexes of a collection with one shard, the leader first.
    pub async fn list_nodes_by_role(&self) -> [usize; 3] {
        let find_leader = || async {
            for index in 0..3 {
                if self.get_replica_status(index).await.is_leader {
                    return Ok(index);
                }
            }
            None.context("the shard has no leader")
        };
        let leader = wait_until(TIMEOUT, find_leader).await.unwrap();
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    pub async fn save_snapshot(&self, node_index: usize) -> ReplicaStatus {
        let address = self.cluster.nodes[node_index].grpc_address.to_string();
        self.cluster
            .connect()
            .unwrap()
            .save_snapshots(&address)
            .await
            .unwrap()
            .replicas
            .remove(0)
    }

    /// Takes snapshots until no running node's log has any write that precedes this call.
    pub async fn trim_logs(&self) {
        let append_entry = async || {
            self.session
                .delete(Vec::new())
                .await
                .unwrap()
                .token
                .unwrap()
                .positions[&0]
        };
        let last_index = append_entry().await;
        for node_index in (0..3).filter(|&index| self.cluster.nodes[index].get_pid().is_some()) {
            let trim_log = || async {
                append_entry().await;
                let status = self.save_snapshot(node_index).await;
                ensure!(
                    status.trimmed_index >= last_index,
                    "expected a trim through {last_index}: {status:?}"
                );
                Ok(())
            };
            wait_until(TIMEOUT, trim_log).await.unwrap();
        }
    }

    /// Kills every node at once and starts it as after a reboot.
    pub async fn restart_cluster(&mut self) {
        for node in &self.cluster.nodes {
            node.pause().unwrap();
        }
        for node in &mut self.cluster.nodes {
            node.kill().unwrap();
            node.simulate_reboot().unwrap();
        }
        self.start_stopped_nodes().await;
    }

    pub async fn start_stopped_nodes(&mut self) {
        self.cluster.start_nodes().unwrap();
        self.cluster.wait_until_ready().await.unwrap();
    }

    /// Asserts that each node's own replicas hold exactly the recorded items and versions.
    pub async fn assert_replicas_match(&self, record: &Record) {
        for node_index in 0..3 {
            let session = self
                .open_new_session()
                .with_read_node(self.get_node_id(node_index).await);
            let items = retry_until_ok(|| list_items(&session)).await;
            assert_eq!(
                list_ids(&items),
                Vec::from_iter(record.items.keys().copied()),
                "node index {node_index}"
            );
            for (item, expected) in items.iter().zip(record.items.values()) {
                assert_eq!(item, expected, "node index {node_index}");
            }
        }
    }
}

/// Sends writes to a collection without tenants, and records each once it is acknowledged.
#[derive(Default)]
pub struct Record {
    pub items: BTreeMap<u64, Item>,
}

impl Record {
    pub async fn upsert_items(
        &mut self,
        session: &Session,
        ids: impl IntoIterator<Item = u64>,
        revision: u64,
    ) {
        let items = build_items(ids, revision, &["v1"]);
        let positions = session
            .upsert(items.clone())
            .await
            .unwrap()
            .token
            .unwrap()
            .positions;
        assert_eq!(
            positions.len(),
            1,
            "a recorded batch must be within one shard"
        );
        for item in items {
            let version = *positions.values().next().unwrap();
            self.items.insert(get_id(&item), Item { version, ..item });
        }
    }

    pub async fn delete_items(
        &mut self,
        session: &Session,
        ids: impl IntoIterator<Item = u64> + Clone,
    ) {
        let deleted_count = session
            .delete(build_ids(ids.clone()))
            .await
            .unwrap()
            .affected_count;
        let expected_count = ids
            .into_iter()
            .filter_map(|id| self.items.remove(&id))
            .count();
        assert_eq!(deleted_count, expected_count as u64);
    }
}

/// Repeats a request that may be refused, such as a read that is restricted to one node.
pub async fn retry_until_ok<T, F: Future<Output = Result<T>>>(request: impl Fn() -> F) -> T {
    wait_until(TIMEOUT, || async { Ok(request().await?) })
        .await
        .unwrap()
}

#[track_caller]
pub fn assert_error<T: std::fmt::Debug>(result: Result<T>, expected_code: ErrorCode) -> Error {
    let error = result.unwrap_err();
    assert_eq!(error.code(), expected_code, "{error}");
    error
}

pub fn build_generation(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: 2,
        metric: Metric::Euclidean.into(),
        ..Default::default()
    }
}

pub fn build_spec(shard_count: u32) -> CollectionSpec {
    CollectionSpec {
        name: COLLECTION.into(),
        shard_count,
        generations: vec![build_generation("v1")],
        ..Default::default()
    }
}

/// Builds items whose distance from the origin grows with their id.
pub fn build_items(
    ids: impl IntoIterator<Item = u64>,
    revision: u64,
    generations: &[&str],
) -> Vec<Item> {
    let build_item = |id: u64| Item {
        id: Some(id.into()),
        vectors: generations
            .iter()
            .map(|name| Vector::new(*name, &[id as f32, revision as f32]))
            .collect(),
        payload: format!(r#"{{"number":{id},"revision":{revision}}}"#).into(),
        version: 0,
        sparse_vectors: Vec::new(),
    };
    ids.into_iter().map(build_item).collect()
}

pub fn build_ids(ids: impl IntoIterator<Item = u64>) -> Vec<ItemId> {
    ids.into_iter().map(ItemId::from).collect()
}

/// Builds a query for the items nearest to the origin.
pub fn build_query(generation: &str, k: u32) -> Query {
    Query {
        vector: Some(Vector::new(generation, &[0.0, 0.0])),
        k,
        ..Default::default()
    }
}

pub async fn query_ids(session: &Session, query: Query) -> Result<Vec<u64>> {
    let generation = query.vector.clone().unwrap().generation;
    let result = session.query(query).await?;
    assert_eq!(result.generation, generation);
    Ok(result
        .hits
        .iter()
        .flat_map(|hit| &hit.item)
        .map(get_id)
        .collect())
}

pub async fn list_items(session: &Session) -> Result<Vec<Item>> {
    let (mut items, mut start_id) = (Vec::new(), None);
    loop {
        let page = session
            .scroll(Scroll {
                start_id,
                limit: 300,
                filter: None,
                projection: Some(WHOLE_ITEM),
                fills_page: false,
            })
            .await?;
        items.extend(page.items);
        start_id = page.next_id;
        if start_id.is_none() {
            return Ok(items);
        }
    }
}

pub fn get_id(item: &Item) -> u64 {
    item.id.as_ref().unwrap().as_number().unwrap()
}

pub fn list_ids(items: &[Item]) -> Vec<u64> {
    items.iter().map(get_id).collect()
}

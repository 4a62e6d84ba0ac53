//! Seeded random faults and administration, with reads checked throughout and a liveness check.

use std::time::Duration;

use futures::FutureExt;
use raftvec_api::Collection;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::test_cluster::{TestCluster, create_spec};
use crate::test_node::DiskImage;

const NODE_COUNT: usize = 7;
const JOIN_ADDRESS_COUNT: usize = 3;
const SHARD_COUNT: u32 = 3;
const ROUND_COUNT: usize = 2;
const EVENTS_PER_ROUND: usize = 10;

struct Scenario {
    cluster: TestCluster,
    collection: Collection,
    random: StdRng,
}

impl Scenario {
    async fn start(seed: u64) -> Self {
        let mut cluster = TestCluster::new(NODE_COUNT, JOIN_ADDRESS_COUNT, seed);
        let rack_count = 3 + seed as usize % 4;
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            node.config.rack = format!("r{}", index % rack_count);
            node.config.replace_delay = Duration::from_secs(4);
        }
        cluster.initialize().await;
        let collection = cluster.create_collection("items", SHARD_COUNT, 3).await;
        Self {
            cluster,
            collection,
            random: StdRng::seed_from_u64(seed),
        }
    }

    /// One disk is damaged in each round, since the fault model allows one at a time.
    async fn run_round(&mut self) {
        let damaged_index = self.random.random_range(0..NODE_COUNT);
        let old_disk = self.cluster.nodes[damaged_index].copy_disk();
        let disk = if self.random.random() {
            old_disk
        } else {
            DiskImage::create_empty()
        };
        let event_count_before_damage = self.random.random_range(0..EVENTS_PER_ROUND);
        self.run_events(event_count_before_damage).await;
        tracing::info!(damaged_index, "replacing a disk");
        self.cluster.nodes[damaged_index]
            .restart_with_disk(disk)
            .await;
        self.run_events(EVENTS_PER_ROUND - event_count_before_damage)
            .await;

        tracing::info!("ending all faults");
        self.cluster.network.unblock_links();
        self.cluster.start_nodes();
        self.cluster.write_to_all_shards(&self.collection).await;
        self.cluster.wait_until_healthy().await;
        for process in self.cluster.list_processes() {
            assert_eq!(process.wait_for_fatal_error().now_or_never(), None);
        }
    }

    async fn run_events(&mut self, event_count: usize) {
        for _ in 0..event_count {
            self.apply_random_event().await;
            let max_duration_ms = if self.random.random() { 400 } else { 7_000 };
            let deadline = Instant::now()
                + Duration::from_millis(self.random.random_range(0..max_duration_ms));
            while Instant::now() < deadline {
                let shard_index = self.random.random_range(0..SHARD_COUNT);
                self.cluster.try_write(&self.collection, shard_index).await;
                self.cluster
                    .check_reads(&self.collection, shard_index)
                    .await;
                sleep(Duration::from_millis(max_duration_ms / 40)).await;
            }
        }
    }

    /// Administrative requests run in the background, so that later faults interrupt them.
    async fn apply_random_event(&mut self) {
        let cluster = &mut self.cluster;
        let index = self.random.random_range(0..NODE_COUNT);
        let other = &cluster.nodes[self.random.random_range(0..NODE_COUNT)].config;
        let (other_name, other_address) = (other.name.clone(), other.peer_address.clone());
        let event = self.random.random_range(0..16);
        tracing::info!(event, index, other_name, "applying an event");
        match (event, cluster.nodes[index].process.clone()) {
            (_, None) => cluster.nodes[index].start(),
            (0 | 1, _) => cluster.nodes[index].kill().await,
            (2, _) => cluster.nodes[index].lose_power().await,
            (3, _) => cluster.kill_nodes(cluster.find_catalog_leader()).await,
            (4, _) => cluster.isolate_node(index),
            (5, _) => cluster
                .network
                .block_link(&cluster.nodes[index].config.peer_address, &other_address),
            (6, _) => cluster.network.unblock_links(),
            (7, _) => cluster.start_nodes(),
            (8, Some(process)) => {
                process.shutdown().await;
                cluster.nodes[index].kill().await;
            }
            (9, _) => {
                for node in &mut cluster.nodes {
                    node.lose_power().await;
                }
                cluster.start_nodes();
            }
            (10, _) if index >= JOIN_ADDRESS_COUNT => {
                let node = &mut cluster.nodes[index];
                node.kill().await;
                node.config.peer_address.push('0');
                node.start();
            }
            (_, Some(process)) => {
                let cancel = self.random.random_bool(0.3);
                tokio::spawn(async move {
                    let name = "temporary".to_owned();
                    match event {
                        11 | 12 => process
                            .drain_node(raftvec_api::DrainNodeRequest {
                                name: other_name,
                                cancel,
                            })
                            .await
                            .map(drop),
                        13 => process
                            .create_collection(create_spec(&name, 2, 3))
                            .await
                            .map(drop),
                        14 => process
                            .delete_collection(raftvec_api::DeleteCollectionRequest { name })
                            .await
                            .map(drop),
                        _ => process.save_snapshots().await.map(drop),
                    }
                });
            }
        }
    }
}

/// `RAFTVEC_CLUSTER_SEEDS=100..200` selects other seeds.
#[test]
fn cluster_loses_no_write_and_recovers_after_random_faults() {
    let seeds = std::env::var("RAFTVEC_CLUSTER_SEEDS").unwrap_or("0..20".to_owned());
    let (start, end) = seeds
        .split_once("..")
        .expect("RAFTVEC_CLUSTER_SEEDS is START..END");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build();
        runtime.unwrap().block_on(async {
            let mut scenario = Scenario::start(seed).await;
            for _ in 0..ROUND_COUNT {
                scenario.run_round().await;
            }
            scenario.cluster.kill_nodes(0..NODE_COUNT).await;
        });
    }
}

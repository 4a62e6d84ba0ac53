//! The loss of one node at each step of a replica's move, as a client of the topology observes it.

use std::time::Duration;

use futures::future::{join, join_all};
use raftvec_api::{Collection, ShardPlacement};
use raftvec_replication::{NodeId, ReadConsistency, ReadError, Replica};
use raftvec_transport::encode_message;
use tokio::time::{Instant, sleep};

use crate::test_cluster::TestCluster;
use crate::test_node::DiskImage;

const NODE_COUNT: usize = 7;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
const DOWNTIME: Duration = Duration::from_secs(2);
/// Covers the detection of a silent leader and one election.
const MAX_FAILOVER_DURATION: Duration = Duration::from_millis(700);
/// The leader finds the target serving after one heartbeat interval, and then commits an entry of the
/// move every few milliseconds.
const FAILURE_DELAYS_MS: [u64; 4] = [50, 104, 112, 120];

/// In the order of the placement.
#[derive(Clone, Copy, Debug)]
enum Role {
    Leader,
    FirstFollower,
    SecondFollower,
    Target,
}

/// A condition's longest interruption.
#[derive(Clone, Copy, Debug)]
struct Interruption {
    last_success_time: Instant,
    max_duration: Duration,
}

/// Uses only the replicas that the newest topology lists.
struct Client {
    collection: Collection,
    /// Of the conditions in [`CONDITION_NAMES`].
    interruptions: [Interruption; 3],
}

const CONDITION_NAMES: [&str; 3] = [
    "a replica accepts writes",
    "two replicas answer reads",
    "each running replica answers or refuses reads",
];

fn get_placement(cluster: &TestCluster) -> ShardPlacement {
    let topologies = (cluster.list_processes()).filter_map(|process| process.get_topology().ok());
    let newest = topologies.max_by_key(|topology| topology.version).unwrap();
    newest.collections[0].shards[0].clone()
}

fn find_replica(
    cluster: &TestCluster,
    collection: &Collection,
    node_id: NodeId,
) -> Option<Replica> {
    let process = cluster.nodes[node_id as usize - 1].process.as_ref()?;
    Some(
        process
            .get_replica(&collection.uuid, 0)
            .ok()?
            .replica
            .clone(),
    )
}

impl Client {
    async fn probe_shard(&mut self, cluster: &TestCluster, duration: Duration) {
        let end_time = Instant::now() + duration;
        while Instant::now() < end_time {
            let placement = get_placement(cluster);
            let node_ids = (placement.node_ids.iter()).chain(&placement.read_replica_node_ids);
            let replicas = Vec::from_iter(
                node_ids.filter_map(|&id| find_replica(cluster, &self.collection, id)),
            );
            let writes = (replicas.iter())
                .map(|replica| replica.propose(encode_message(&0_u64), PROBE_TIMEOUT));
            let reads = (replicas.iter())
                .map(|replica| replica.wait_for_read(ReadConsistency::Linearizable, PROBE_TIMEOUT));
            let (writes, reads) = join(join_all(writes), join_all(reads)).await;
            let has_timeout = (reads.iter())
                .any(|read| matches!(read, Err(ReadError::NoMajority | ReadError::Behind { .. })));
            let conditions = [
                writes.iter().any(Result::is_ok),
                reads.into_iter().flatten().count() >= 2,
                !has_timeout,
            ];
            for (interruption, is_met) in self.interruptions.iter_mut().zip(conditions) {
                if is_met {
                    interruption.last_success_time = Instant::now();
                }
                let duration = interruption.last_success_time.elapsed();
                interruption.max_duration = interruption.max_duration.max(duration);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}

/// Moves the replica of `source`. The node of `victim` loses power `delay` after the target has begun
/// to serve, and returns with an empty disk. Returns the longest interruption of each condition.
async fn interrupt_move(source: Role, victim: Role, delay: Duration) -> [Duration; 3] {
    let mut cluster = TestCluster::new(NODE_COUNT, 3, 0);
    cluster.initialize().await;
    let collection = cluster.create_collection("items", 1, 3).await;
    let mut node_ids = get_placement(&cluster).node_ids;
    let source_index = node_ids[source as usize] as usize - 1;
    cluster.set_draining(source_index, true).await.unwrap();
    let is_serving = |node_id| {
        find_replica(&cluster, &collection, node_id).is_some_and(|replica| replica.is_serving())
    };
    while node_ids.len() == 3 {
        sleep(Duration::from_millis(1)).await;
        let target =
            (1..=NODE_COUNT as NodeId).find(|&id| !node_ids.contains(&id) && is_serving(id));
        node_ids.extend(target);
    }
    sleep(delay).await;

    let victim_index = node_ids[victim as usize] as usize - 1;
    cluster.isolate_node(victim_index);
    cluster.nodes[victim_index].kill().await;
    let interruption = Interruption {
        last_success_time: Instant::now(),
        max_duration: Duration::ZERO,
    };
    let mut client = Client {
        collection,
        interruptions: [interruption; 3],
    };
    client.probe_shard(&cluster, DOWNTIME).await;
    cluster.network.unblock_links();
    cluster.nodes[victim_index]
        .restart_with_disk(DiskImage::create_empty())
        .await;
    client.probe_shard(&cluster, MAX_FAILOVER_DURATION).await;
    cluster.wait_until_healthy().await;
    client
        .interruptions
        .map(|interruption| interruption.max_duration)
}

async fn assert_short_interruptions(source: Role, victims: &[Role]) {
    for &victim in victims {
        for delay in FAILURE_DELAYS_MS.map(Duration::from_millis) {
            let durations = interrupt_move(source, victim, delay).await;
            for (name, duration) in CONDITION_NAMES.into_iter().zip(durations) {
                assert!(
                    duration < MAX_FAILOVER_DURATION,
                    "victim={victim:?} delay={delay:?}: {duration:?} until {name}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn failure_during_the_move_of_a_follower_costs_at_most_one_failover() {
    let victims = [Role::Leader, Role::SecondFollower, Role::Target];
    assert_short_interruptions(Role::FirstFollower, &victims).await;
}

#[tokio::test(start_paused = true)]
async fn failure_during_the_move_of_the_leader_costs_at_most_one_failover() {
    assert_short_interruptions(Role::Leader, &[Role::Leader, Role::FirstFollower]).await;
}

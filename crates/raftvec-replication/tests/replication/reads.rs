//! Read consistency and the catch-up gate.

use std::time::Duration;

use raftvec_replication::ReadConsistency::{self, Linearizable};
use raftvec_replication::{ReadError, ReplicaPhase, ReplicationConfig};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, REQUEST_TIMEOUT};

fn create_session(index: u64, max_staleness_s: u64) -> ReadConsistency {
    ReadConsistency::Session {
        index,
        max_staleness: Duration::from_secs(max_staleness_s),
    }
}

#[tokio::test(start_paused = true)]
async fn follower_sees_a_session_write_before_the_next_heartbeat() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    for _ in 0..30 {
        let index = cluster.write_commands(1).await;
        let started_at = Instant::now();
        assert_eq!(
            cluster
                .read_commands(follower, create_session(index, 2))
                .await
                .unwrap(),
            cluster.acknowledged
        );
        assert!(
            started_at.elapsed() < Duration::from_millis(20),
            "{:?} of simulated time",
            started_at.elapsed()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn isolated_replica_answers_only_within_the_token_and_the_staleness_limit() {
    for role_index in 0..2 {
        let mut cluster = Cluster::start().await;
        let old_index = cluster.write_commands(1).await;
        sleep(Duration::from_secs(10)).await;
        let node_id = cluster.get_roles().await[role_index];
        cluster.isolate_node(node_id);
        assert!(
            cluster
                .read_commands(node_id, create_session(old_index, 2))
                .await
                .is_ok()
        );
        assert_eq!(
            cluster.read_commands(node_id, Linearizable).await,
            Err(ReadError::NoMajority)
        );
        assert_eq!(
            cluster
                .read_commands(node_id, create_session(old_index, 2))
                .await,
            Err(ReadError::NoMajority)
        );

        let new_index = cluster.write_commands(1).await;
        assert!(
            cluster
                .read_commands(node_id, create_session(old_index, 3600))
                .await
                .is_ok()
        );
        assert_eq!(
            cluster
                .read_commands(node_id, create_session(new_index, 3600))
                .await,
            Err(ReadError::Behind {
                required_index: new_index,
                applied_index: old_index
            })
        );
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_replica_answers_nothing_until_it_reaches_a_leader() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    cluster.isolate_node(follower);
    cluster.restart_node(follower).await;
    cluster.write_commands(3).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(
        cluster
            .read_commands(follower, create_session(0, 3600))
            .await,
        Err(ReadError::Recovering(ReplicaPhase::CatchingUp))
    );
    assert!(cluster.get_status(follower).waiting_for.is_some());
    cluster.network.unblock_links();
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn read_permit_delays_the_reset_of_a_rebuild() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    let replica = cluster.get_replica(follower);
    let permit = replica
        .wait_for_read(Linearizable, REQUEST_TIMEOUT)
        .await
        .unwrap();
    replica.rebuild_from_peers("test");
    for _ in 0..1000 {
        sleep(Duration::from_millis(1)).await;
        assert_eq!(
            *cluster.nodes[&follower].state.commands.lock(),
            cluster.acknowledged
        );
    }
    drop(permit);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn leader_and_one_follower_of_five_confirm_no_read_index() {
    let cluster = Cluster::start_with(5, ReplicationConfig::default()).await;
    let leader = cluster.wait_for_leader().await;
    let minority = [leader, leader % 5 + 1];
    for other in (1..=5).filter(|node_id| !minority.contains(node_id)) {
        for member in minority {
            cluster.block_link(member, other);
            cluster.block_link(other, member);
        }
    }
    assert_eq!(
        cluster.read_commands(minority[1], Linearizable).await,
        Err(ReadError::NoMajority)
    );
}

#[tokio::test(start_paused = true)]
async fn follower_learns_of_a_commit_during_its_own_fsync() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.nodes[&follower].log_disk.set_max_fsync_ms(100);
    for _ in 0..5 {
        sleep(Duration::from_secs(2)).await;
        let index = cluster.write_commands(1).await;
        sleep(Duration::from_millis(10)).await;
        cluster.isolate_node(follower);
        let commands = cluster
            .read_commands(follower, create_session(index, 2))
            .await;
        assert_eq!(commands.unwrap(), cluster.acknowledged);
        cluster.network.unblock_links();
    }
}

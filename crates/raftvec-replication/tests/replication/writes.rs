//! Outcomes of proposals, and elections.

use std::time::Duration;

use raftvec_replication::{ClusterId, MAX_COMMAND_BYTES, ProposeError, Refusal, ReplicationConfig};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, REQUEST_TIMEOUT};

#[tokio::test(start_paused = true)]
async fn groups_of_every_size_survive_a_restart_of_all_processes() {
    for voter_count in 1..=5 {
        let mut cluster = Cluster::start_with(voter_count, ReplicationConfig::default()).await;
        cluster.write_commands(5).await;
        for node_id in 1..=voter_count {
            cluster.kill_node(node_id).await;
        }
        (1..=voter_count).for_each(|node_id| cluster.start_node(node_id));
        cluster.assert_converged().await;
        cluster.write_commands(5).await;
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn follower_names_the_leader() {
    let cluster = Cluster::start().await;
    let [leader, follower, _] = cluster.get_roles().await;
    assert_eq!(
        cluster.propose_on(follower, "refused").await,
        Err(ProposeError::NotLeader {
            leader: Some(leader)
        })
    );
}

#[tokio::test(start_paused = true)]
async fn writes_are_refused_without_a_majority_and_resume_when_one_of_two_returns() {
    for survivor_index in 0..2 {
        let mut cluster = Cluster::start().await;
        cluster.write_commands(3).await;
        let mut roles = cluster.get_roles().await;
        roles.swap(0, survivor_index);
        let [survivor, returning, dead] = roles;
        cluster.kill_node(dead).await;
        cluster.kill_node(returning).await;
        sleep(Duration::from_secs(1)).await;

        let started_at = Instant::now();
        let error = cluster.propose_on(survivor, "refused").await.unwrap_err();
        assert!(
            matches!(
                error,
                ProposeError::Refused(Refusal::NoMajority) | ProposeError::NotLeader { .. }
            ),
            "{error}"
        );
        assert!(started_at.elapsed() < REQUEST_TIMEOUT / 10);

        cluster.start_node(returning);
        cluster.assert_converged().await;
        cluster.write_commands(3).await;
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn appended_entry_without_acknowledgements_is_unknown_and_can_still_commit() {
    let mut cluster = Cluster::start().await;
    let [leader, first, second] = cluster.get_roles().await;
    cluster.block_link(first, leader);
    cluster.block_link(second, leader);
    let result = cluster.propose_on(leader, "unknown").await;
    assert!(
        matches!(result, Err(ProposeError::Unknown(_))),
        "{result:?}"
    );

    let is_replaced = || {
        cluster
            .get_status(first)
            .leader
            .is_some_and(|node_id| node_id != leader)
    };
    cluster
        .wait_until("the leader that cannot receive is replaced", is_replaced)
        .await;
    cluster.network.unblock_links();
    cluster.acknowledged.push("unknown".into());
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_discards_its_uncommitted_entry() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.wait_for_leader().await;
    cluster.isolate_node(leader);
    let result = cluster.propose_on(leader, "discarded").await;
    assert!(
        matches!(result, Err(ProposeError::Unknown(_))),
        "{result:?}"
    );
    cluster.write_commands(3).await;
    cluster.network.unblock_links();
    cluster.assert_converged().await;
    cluster.restart_node(leader).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn killed_leader_is_replaced_without_an_election_timeout() {
    let mut cluster = Cluster::start().await;
    for _ in 0..6 {
        let leader = cluster.wait_for_leader().await;
        let killed_at = Instant::now();
        cluster.kill_node(leader).await;
        cluster.write_commands(1).await;
        assert!(
            killed_at.elapsed() < Duration::from_millis(100),
            "{:?} of simulated time",
            killed_at.elapsed()
        );
        cluster.start_node(leader);
        cluster.assert_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn isolated_follower_does_not_disturb_the_leader() {
    let cluster = Cluster::start().await;
    let [leader, follower, _] = cluster.get_roles().await;
    let term = cluster.get_status(leader).term;
    cluster.isolate_node(follower);
    sleep(Duration::from_secs(30)).await;
    cluster.network.unblock_links();
    cluster.assert_converged().await;
    assert_eq!(cluster.get_status(leader).term, term);
}

#[tokio::test(start_paused = true)]
async fn large_commands_replicate_and_oversized_ones_are_refused() {
    let mut cluster = Cluster::start().await;
    let [leader, follower, _] = cluster.get_roles().await;
    let size = MAX_COMMAND_BYTES + 1;
    let result = cluster
        .get_replica(leader)
        .propose(vec![0; size].into(), REQUEST_TIMEOUT)
        .await;
    assert_eq!(
        result,
        Err(Refusal::TooLarge {
            size,
            limit: MAX_COMMAND_BYTES
        }
        .into())
    );

    cluster.kill_node(follower).await;
    cluster.write_command(vec![1; 32 << 20].into()).await;
    cluster.write_commands(1).await;
    cluster.start_node(follower);
    assert!(cluster.wait_for_first_read(follower).await == cluster.acknowledged);
}

#[tokio::test(start_paused = true)]
async fn node_of_another_cluster_at_a_reused_address_receives_nothing() {
    let mut cluster = Cluster::start().await;
    let [_, follower, _] = cluster.get_roles().await;
    cluster.wipe_node(follower).await;
    cluster.cluster_id = ClusterId::from_u128(2);
    cluster.start_node(follower);
    cluster.write_commands(3).await;
    sleep(REQUEST_TIMEOUT).await;
    let status = cluster.get_status(follower);
    assert_eq!((status.term, status.last_log_index), (0, 0));
}

//! Learners, voter changes and leadership transfer.

use std::collections::BTreeSet;

use raftvec_replication::{NodeId, ReplicationConfig, ReplicationError};

use crate::cluster::{Cluster, GROUP_ID, REQUEST_TIMEOUT};

/// Repeats the change on each leader, as the catalog's reconciler does.
pub async fn change_voters(cluster: &mut Cluster, voters: BTreeSet<NodeId>) {
    let mut errors = Vec::new();
    loop {
        let leader = cluster.get_replica(cluster.wait_for_leader().await);
        match leader
            .change_members(voters.clone(), BTreeSet::new(), REQUEST_TIMEOUT)
            .await
        {
            Ok(()) => break,
            Err(error) => errors.push(error),
        }
        assert!(errors.len() < 5, "{errors:?}");
    }
    let status = cluster.get_status(cluster.wait_for_leader().await);
    assert_eq!((&status.voters, status.learners.len()), (&voters, 0));
    assert_eq!(status.read_replicas, BTreeSet::new());
    cluster.voters = voters;
}

#[tokio::test(start_paused = true)]
async fn dead_voter_is_replaced_through_a_learner() {
    let mut cluster = Cluster::start().await;
    let [leader, follower, dead] = cluster.get_roles().await;
    cluster.write_until_trimmed().await;
    cluster.kill_node(dead).await;
    cluster.start_node(4);
    change_voters(&mut cluster, [leader, follower, 4].into()).await;
    assert_eq!(cluster.get_status(4).snapshots_installed, 1);

    cluster.kill_node(leader).await;
    cluster.write_commands(3).await;
    cluster.start_node(leader);
    cluster.assert_converged().await;
    cluster.write_commands(1).await;
    for node_id in [leader, follower, 4] {
        cluster.cut_power(node_id).await;
    }
    [leader, follower, 4]
        .into_iter()
        .for_each(|node_id| cluster.start_node(node_id));
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn removed_voter_is_not_awaited_after_the_leader_loses_its_disk() {
    let mut cluster = Cluster::start().await;
    let [leader, follower, removed] = cluster.get_roles().await;
    cluster.write_commands(3).await;
    cluster.start_node(4);
    change_voters(&mut cluster, [leader, follower, 4].into()).await;
    for node_id in [follower, 4, removed] {
        cluster.cut_power(node_id).await;
    }
    cluster.wipe_node(leader).await;
    cluster.start_node(leader);
    cluster.start_node(follower);
    cluster.start_node(4);
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn only_voter_moves_to_another_node_and_its_files_are_removed() {
    let mut cluster = Cluster::start_with(1, ReplicationConfig::default()).await;
    cluster.write_until_trimmed().await;
    cluster.start_node(2);
    change_voters(&mut cluster, [2].into()).await;
    cluster.get_host(1).remove_replica(GROUP_ID).await.unwrap();
    assert!(cluster.get_host(1).get_replica(GROUP_ID).is_none());
    assert!(cluster.nodes[&1].file_system.list_files().is_empty());
    cluster.kill_node(1).await;
    cluster.write_commands(3).await;
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn learner_that_never_serves_is_not_promoted_and_can_be_removed() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.get_replica(cluster.wait_for_leader().await);
    let result = leader
        .change_members([1, 2, 3, 4].into(), BTreeSet::new(), REQUEST_TIMEOUT)
        .await;
    assert!(
        matches!(result, Err(ReplicationError::Timeout(_))),
        "{result:?}"
    );
    assert_eq!(leader.get_status().read_replicas, [4].into());
    change_voters(&mut cluster, [1, 2, 3].into()).await;
}

#[tokio::test(start_paused = true)]
async fn deposed_leader_does_not_report_its_obsolete_voters_as_current() {
    let cluster = Cluster::start().await;
    let leader = cluster.wait_for_leader().await;
    cluster.isolate_node(leader);
    let result = cluster
        .get_replica(leader)
        .change_members([1, 2, 3].into(), BTreeSet::new(), REQUEST_TIMEOUT)
        .await;
    assert!(result.is_err());
}

#[tokio::test(start_paused = true)]
async fn leadership_moves_to_a_serving_voter_but_not_to_a_dead_one() {
    let mut cluster = Cluster::start().await;
    let [leader, follower, dead] = cluster.get_roles().await;
    cluster.kill_node(dead).await;
    let replica = cluster.get_replica(leader);
    assert!(
        replica
            .transfer_leadership(Some(dead), REQUEST_TIMEOUT)
            .await
            .is_err()
    );
    assert!(cluster.propose_on(leader, "accepted").await.is_ok());
    assert_eq!(
        replica.transfer_leadership(None, REQUEST_TIMEOUT).await,
        Ok(())
    );
    assert_eq!(replica.get_leader(), Some(follower));
}

#[tokio::test(start_paused = true)]
async fn shutdown_hands_over_leadership_and_finishes_pending_proposals() {
    let cluster = Cluster::start().await;
    let [leader, first, second] = cluster.get_roles().await;
    let (result, ()) = futures::join!(
        cluster.propose_on(leader, "pending"),
        cluster.get_host(leader).shutdown()
    );
    assert!(result.is_ok(), "{result:?}");
    assert!(cluster.get_status(first).is_leader || cluster.get_status(second).is_leader);
}

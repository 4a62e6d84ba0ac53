//! A replaced machine returns with its marker, beside a voter that its replacement never polled.

use std::time::Duration;

use raftvec_replication::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, MachineImage};
use crate::demotion::{is_no_write_lost, kill_and_demote, start_with_arbiter};
use crate::membership::change_voters;

/// Gives the node's name to a machine with an empty disk, and returns the first machine.
async fn replace_machine(cluster: &mut Cluster, node_id: NodeId) -> MachineImage {
    cluster.kill_node(node_id).await;
    let first_machine = cluster.copy_machine(node_id);
    cluster.nodes.remove(&node_id);
    cluster.start_node(node_id);
    cluster.assert_converged().await;
    first_machine
}

/// Requires that `lagging` is stopped. Commits writes without it, and then runs only it and the first machine.
async fn assert_first_machine_does_not_vote(
    mut cluster: Cluster,
    [current, replaced, lagging]: [NodeId; 3],
    first_machine: MachineImage,
) {
    cluster.write_commands(5).await;
    cluster.kill_node(current).await;
    cluster.kill_node(replaced).await;
    // A request that is still in transit would reveal the replacement.
    sleep(Duration::from_secs(1)).await;
    cluster.network.unblock_links();
    cluster.restore_machine(replaced, first_machine);
    cluster.start_node(replaced);
    cluster.start_node(lagging);
    assert!(is_no_write_lost(&cluster, [replaced, lagging]).await);
    cluster.assert_unavailable().await;
    assert!(cluster.get_status(replaced).has_lost_data);
    cluster.start_node(current);
    cluster.assert_converged().await;
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_does_not_vote_with_a_voter_that_was_demoted() {
    let (mut cluster, _, roles @ [_, replaced, demoted]) = start_with_arbiter().await;
    kill_and_demote(&mut cluster, demoted).await;
    let first_machine = replace_machine(&mut cluster, replaced).await;
    assert_first_machine_does_not_vote(cluster, roles, first_machine).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_does_not_vote_with_a_voter_that_was_added_later() {
    let mut cluster = Cluster::start().await;
    let [leader, replaced, removed] = cluster.get_roles().await;
    cluster.write_commands(1).await;
    let first_machine = replace_machine(&mut cluster, replaced).await;
    cluster.block_link(replaced, 4);
    cluster.block_link(4, replaced);
    cluster.start_node(4);
    change_voters(&mut cluster, [leader, replaced, 4].into()).await;
    cluster.kill_node(removed).await;
    cluster.assert_converged().await;
    cluster.kill_node(4).await;
    assert_first_machine_does_not_vote(cluster, [leader, replaced, 4], first_machine).await;
}

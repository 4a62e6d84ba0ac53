//! Ordinary faults bring back no history that a replacement or an operator's command has ended.
//!
//! Each check returns whether no write was lost, and must fail with the mutation that undoes its fix.
#![cfg(debug_assertions)]

use std::sync::atomic::Ordering;
use std::time::Duration;

use raftvec_log::SimulatedLogDisk;
use raftvec_mutation::Mutation;
use raftvec_replication::{FORMER_MACHINE_MESSAGE, MIN_CLOCK_EPOCH, NodeId, ReplicationConfig};
use raftvec_snapshot::SimulatedFileSystem;
use tokio::time::sleep;

use crate::cluster::{Cluster, MachineImage};
use crate::demotion::{is_no_write_lost, kill_and_demote, start_with_arbiter};
use crate::mutations::assert_detected;

const SETTLING_TIME: Duration = Duration::from_secs(5);

async fn check_replacement_beside_a_full_disk() -> bool {
    let mut cluster = Cluster::start().await;
    let [leader, replaced, full] = cluster.get_roles().await;
    cluster.write_commands(1).await;
    cluster.nodes[&full].log_disk.set_full(true);
    cluster.write_commands(1).await;
    cluster.kill_node(replaced).await;
    let first_machine = cluster.copy_machine(replaced);
    cluster.nodes.remove(&replaced);
    cluster.start_node(replaced);
    cluster.wait_for_first_read(replaced).await;
    cluster.write_commands(5).await;

    for node_id in [leader, replaced, full] {
        cluster.kill_node(node_id).await;
    }
    sleep(SETTLING_TIME).await;
    cluster.nodes[&full].log_disk.set_full(false);
    cluster.restore_machine(replaced, first_machine);
    cluster.start_node(replaced);
    cluster.start_node(full);
    if !is_no_write_lost(&cluster, [replaced, full]).await {
        return false;
    }
    cluster.start_node(leader);
    cluster.assert_converged().await;
    true
}

#[tokio::test(start_paused = true)]
async fn replaced_machine_does_not_vote_with_a_voter_whose_disk_was_full() {
    let mutation = Mutation::KeepMarkerWithoutIncarnation;
    assert_detected(mutation, check_replacement_beside_a_full_disk).await;
}

#[tokio::test(start_paused = true)]
async fn marker_confirms_a_disk_again_once_it_has_stored_the_incarnation() {
    let mut cluster = Cluster::start().await;
    let [leader, rebooted, full] = cluster.get_roles().await;
    cluster.nodes[&full].log_disk.set_full(true);
    cluster.write_commands(1).await;
    cluster.cut_power(rebooted).await;
    cluster.start_node(rebooted);
    cluster.wait_for_first_read(rebooted).await;
    cluster.nodes[&full].log_disk.set_full(false);
    cluster.assert_converged().await;
    sleep(SETTLING_TIME).await;
    cluster.kill_node(leader).await;
    cluster.restart_node(full).await;
    cluster.assert_converged().await;
}

/// Stops the followers, and starts a copy of the first one's disk on another machine. Returns the
/// roles and the former machine, after a true statement about the disks.
async fn recover_with_a_copied_disk(cluster: &mut Cluster) -> ([NodeId; 3], MachineImage) {
    let roles @ [_, copied, missing] = cluster.get_roles().await;
    cluster.write_commands(2).await;
    sleep(SETTLING_TIME).await;
    cluster.kill_node(missing).await;
    cluster.kill_node(copied).await;
    let (former_machine, disk) = (cluster.copy_machine(copied), cluster.copy_disk(copied));
    cluster.nodes.get_mut(&copied).unwrap().log_disk = SimulatedLogDisk::new(0);
    cluster.restore_disk(copied, disk);
    cluster.start_node(copied);
    sleep(SETTLING_TIME).await;
    assert!(cluster.get_replica(copied).confirm_disks_not_restored());
    sleep(SETTLING_TIME).await;
    (roles, former_machine)
}

async fn check_former_machine_after_a_statement() -> bool {
    let mut cluster = Cluster::start().await;
    let ([leader, copied, missing], former_machine) =
        recover_with_a_copied_disk(&mut cluster).await;
    if cluster.get_replica(copied).is_serving() {
        cluster.write_commands(1).await;
    }
    cluster.kill_node(leader).await;
    cluster.kill_node(copied).await;
    sleep(SETTLING_TIME).await;
    cluster.restore_machine(copied, former_machine);
    cluster.start_node(copied);
    cluster.start_node(missing);
    is_no_write_lost(&cluster, [copied, missing]).await
}

#[tokio::test(start_paused = true)]
async fn former_machine_loses_no_write_after_a_true_statement() {
    let mutation = Mutation::IgnoreFormerMachine;
    assert_detected(mutation, check_former_machine_after_a_statement).await;
}

#[tokio::test(start_paused = true)]
async fn copied_disk_resumes_once_its_former_machine_is_ruled_out() {
    let mut cluster = Cluster::start().await;
    let ([_, copied, _], _) = recover_with_a_copied_disk(&mut cluster).await;
    let waiting_for = cluster.get_status(copied).waiting_for.unwrap();
    assert!(
        waiting_for.ends_with(FORMER_MACHINE_MESSAGE),
        "{waiting_for}"
    );
    cluster.get_replica(copied).forget_former_machine();
    assert!(cluster.get_replica(copied).confirm_disks_not_restored());
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
}

/// Commits 20 commands without `survivor`, which is stopped, and saves them on `missing`. Then stops
/// `missing`, and requests the override of `survivor` and an empty disk, which gives them up.
async fn request_override(cluster: &mut Cluster, [survivor, emptied, missing]: [NodeId; 3]) {
    let kept_count = cluster.acknowledged.len();
    cluster.write_commands(20).await;
    cluster.assert_converged().await;
    cluster.get_replica(missing).save_snapshot().await.unwrap();
    sleep(SETTLING_TIME).await;
    cluster.kill_node(missing).await;
    cluster.wipe_node(emptied).await;
    cluster.acknowledged.truncate(kept_count);
    cluster.start_node(survivor);
    cluster.start_node(emptied);
    sleep(SETTLING_TIME).await;
    assert!(cluster.get_replica(emptied).force_rejoin());
}

async fn write_after_override(cluster: &mut Cluster, count: usize) {
    for index in 0..count {
        let command = format!("command {index} after the override");
        cluster.write_command(command.into()).await;
    }
    cluster.assert_converged().await;
    sleep(SETTLING_TIME).await;
}

/// The log after the override ends before or after the snapshot that was given up.
async fn check_repair_beside_an_overridden_snapshot(write_count: usize) -> bool {
    let mut cluster = Cluster::start().await;
    cluster.write_until_trimmed().await;
    sleep(SETTLING_TIME).await;
    let roles @ [damaged, intact, missing] = cluster.get_roles().await;
    cluster.kill_node(damaged).await;
    request_override(&mut cluster, roles).await;
    write_after_override(&mut cluster, write_count).await;

    cluster.kill_node(damaged).await;
    cluster.kill_node(intact).await;
    cluster.nodes.get_mut(&damaged).unwrap().file_system = SimulatedFileSystem::new(0);
    cluster.start_node(missing);
    cluster.start_node(damaged);
    sleep(SETTLING_TIME).await;
    cluster.start_node(intact);
    if cluster.wait_for_first_read(damaged).await != cluster.acknowledged {
        return false;
    }
    cluster.assert_converged().await;
    true
}

#[tokio::test(start_paused = true)]
async fn repair_loads_no_snapshot_of_an_overridden_history() {
    assert!(check_repair_beside_an_overridden_snapshot(1).await);
    let check = async || check_repair_beside_an_overridden_snapshot(30).await;
    assert_detected(Mutation::FetchSnapshotOfAnyHistory, check).await;
}

/// The leader's snapshot is from before or after the override.
async fn check_offer_beside_an_overridden_snapshot(saves_after_override: bool) -> bool {
    let mut cluster = Cluster::start().await;
    cluster.write_until_trimmed().await;
    sleep(SETTLING_TIME).await;
    let roles @ [leader, emptied, missing] = cluster.get_roles().await;
    cluster.kill_node(leader).await;
    request_override(&mut cluster, roles).await;
    write_after_override(&mut cluster, 1).await;
    if saves_after_override {
        cluster.get_replica(leader).save_snapshot().await.unwrap();
    }

    cluster.wipe_node(emptied).await;
    cluster.block_link(leader, missing);
    cluster.block_link(missing, leader);
    cluster.start_node(missing);
    cluster.start_node(emptied);
    sleep(SETTLING_TIME).await;
    let restored_indexes = cluster.nodes[&emptied]
        .state
        .restored_indexes
        .lock()
        .clone();
    if restored_indexes.contains(&cluster.get_status(missing).snapshot_index) {
        return false;
    }
    cluster.network.unblock_links();
    cluster.assert_converged().await;
    true
}

#[tokio::test(start_paused = true)]
async fn empty_replica_installs_no_snapshot_of_an_overridden_history() {
    for saves_after_override in [false, true] {
        let check = async || check_offer_beside_an_overridden_snapshot(saves_after_override).await;
        assert_detected(Mutation::FetchSnapshotOfAnyHistory, check).await;
    }
}

async fn check_empty_disk_beside_an_overridden_demotion(has_arbiter: bool) -> bool {
    let mut cluster = match has_arbiter {
        true => start_with_arbiter().await.0,
        false => Cluster::start().await,
    };
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
    let roles @ [survivor, emptied, missing] = cluster.get_roles().await;
    kill_and_demote(&mut cluster, survivor).await;
    request_override(&mut cluster, roles).await;
    write_after_override(&mut cluster, 3).await;

    cluster.kill_node(survivor).await;
    cluster.cut_power(emptied).await;
    cluster.wipe_disk(emptied);
    sleep(SETTLING_TIME).await;
    cluster.start_node(emptied);
    cluster.start_node(missing);
    if !is_no_write_lost(&cluster, [emptied, missing]).await {
        return false;
    }
    cluster.start_node(survivor);
    cluster.assert_converged().await;
    true
}

#[tokio::test(start_paused = true)]
async fn empty_disk_does_not_resume_an_overridden_history() {
    for has_arbiter in [true, false] {
        let check = async || check_empty_disk_beside_an_overridden_demotion(has_arbiter).await;
        assert_detected(Mutation::KeepDemotionAfterOverride, check).await;
    }
}

#[tokio::test(start_paused = true)]
async fn override_with_an_empty_disk_and_without_a_voter_waits_for_the_catalog() {
    let (mut cluster, arbiter, roles @ [survivor, emptied, _]) = start_with_arbiter().await;
    kill_and_demote(&mut cluster, survivor).await;
    arbiter.is_down.store(true, Ordering::SeqCst);
    request_override(&mut cluster, roles).await;
    cluster.assert_unavailable().await;
    let waiting_for = cluster.get_status(emptied).waiting_for.unwrap();
    assert!(waiting_for.contains("catalog"), "{waiting_for}");
    arbiter.is_down.store(false, Ordering::SeqCst);
    write_after_override(&mut cluster, 1).await;
}

#[tokio::test(start_paused = true)]
async fn override_keeps_the_writes_of_a_voter_that_returns_before_the_catalog() {
    let (mut cluster, arbiter, roles @ [survivor, _, missing]) = start_with_arbiter().await;
    kill_and_demote(&mut cluster, survivor).await;
    arbiter.is_down.store(true, Ordering::SeqCst);
    request_override(&mut cluster, roles).await;
    sleep(SETTLING_TIME).await;
    cluster.start_node(missing);
    cluster.block_link(missing, survivor);
    sleep(SETTLING_TIME).await;
    arbiter.is_down.store(false, Ordering::SeqCst);
    let commands = cluster.wait_for_first_read(missing).await;
    assert_eq!(commands.len(), cluster.acknowledged.len() + 20);
}

#[tokio::test(start_paused = true)]
async fn override_of_rebooted_disks_revokes_the_demotions_once_the_catalog_returns() {
    let (mut cluster, arbiter, roles) = start_with_arbiter().await;
    arbiter.is_down.store(true, Ordering::SeqCst);
    for node_id in roles {
        cluster.cut_power(node_id).await;
    }
    let resumed = [roles[0], roles[1]];
    resumed.into_iter().for_each(|id| cluster.start_node(id));
    sleep(SETTLING_TIME).await;
    for node_id in resumed {
        assert!(cluster.get_replica(node_id).force_rejoin());
    }
    write_after_override(&mut cluster, 1).await;
    for node_id in resumed {
        cluster.restart_node(node_id).await;
    }
    arbiter.is_down.store(false, Ordering::SeqCst);
    let is_revoked = || arbiter.epoch.load(Ordering::SeqCst) > 0;
    cluster.wait_until("the epoch is raised", is_revoked).await;
}

/// The lost writes follow an election, so the fork's first election would reuse their term.
async fn check_fork_after_a_false_statement(election_count: usize) -> bool {
    let config = ReplicationConfig {
        log_pin_timeout: SETTLING_TIME,
        ..ReplicationConfig::default()
    };
    let mut cluster = Cluster::start_with(3, config).await;
    cluster.write_commands(3).await;
    sleep(SETTLING_TIME).await;
    let [lagging, restored, intact] = cluster.get_roles().await;
    let old_disk = cluster.copy_disk(restored);
    cluster.cut_power(lagging).await;
    cluster.write_commands(10).await;
    sleep(SETTLING_TIME).await;
    cluster.kill_node(intact).await;
    cluster.cut_power(restored).await;
    cluster.restore_disk(restored, old_disk);
    cluster.acknowledged.truncate(3);
    cluster.start_node(lagging);
    cluster.start_node(restored);
    sleep(SETTLING_TIME).await;
    for node_id in [lagging, restored] {
        assert!(cluster.get_replica(node_id).confirm_disks_not_restored());
    }
    cluster.write_commands(20).await;
    for _ in 0..election_count {
        let leader = cluster.wait_for_leader().await;
        cluster.restart_node(leader).await;
        cluster.assert_converged().await;
    }
    cluster.write_until_trimmed().await;

    cluster.start_node(intact);
    sleep(4 * SETTLING_TIME).await;
    let status = cluster.get_status(intact);
    status.snapshots_installed == 0
        && (status.waiting_for).is_some_and(|reason| reason.contains("only copy"))
}

#[tokio::test(start_paused = true)]
async fn only_copy_survives_a_trimmed_fork_after_a_false_statement() {
    for election_count in [0, 12] {
        let check = async || check_fork_after_a_false_statement(election_count).await;
        assert_detected(Mutation::ReuseTermAfterRecover, check).await;
    }
}

#[tokio::test(start_paused = true)]
async fn override_with_a_reset_clock_has_an_epoch_of_this_release() {
    let config = ReplicationConfig {
        simulated_start_time: Some(Duration::ZERO),
        ..ReplicationConfig::default()
    };
    let mut cluster = Cluster::start_with(3, config).await;
    let roles @ [survivor, ..] = cluster.get_roles().await;
    cluster.kill_node(survivor).await;
    request_override(&mut cluster, roles).await;
    write_after_override(&mut cluster, 1).await;
    assert!(cluster.get_replica(survivor).get_override_epoch() >= MIN_CLOCK_EPOCH);
}

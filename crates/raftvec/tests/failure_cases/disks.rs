//! Full and stalled disks.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use raftvec_api::ErrorCode;
use raftvec_harness::wait_until;

use crate::fixture::*;
use crate::record::*;
use crate::volume::Volume;

/// Returns `None` if the system cannot provide the volumes.
async fn start_on_volumes(capacity_bytes: u64) -> Result<Option<(Vec<Volume>, Fixture)>> {
    let mut cluster = create_cluster()?;
    let volumes = cluster
        .nodes
        .iter_mut()
        .map(|node| Volume::mount(node, capacity_bytes));
    let Some(volumes) = volumes.collect::<Result<Option<_>>>()? else {
        // The test runner would discard the output of `eprintln!`, since the test passes.
        writeln!(
            std::io::stderr(),
            "SKIPPED {}: this system does not allow mounts in user namespaces",
            std::thread::current().name().unwrap_or_default()
        )?;
        return Ok(None);
    };
    Ok(Some((volumes, Fixture::start_cluster(cluster).await?)))
}

async fn wait_until_disk_is_full(fixture: &Fixture, node_index: usize) -> Result<()> {
    fixture
        .wait_for_replicas(node_index, |replica| {
            replica.waiting_for.contains("disk space")
        })
        .await
        .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn deletes_free_space_on_nearly_full_volumes() -> Result<()> {
    // The surviving items are larger than the free space.
    let (item_count, capacity_bytes) = select_size((30_000, 160 << 20), (200_000, 640 << 20));
    let Some((volumes, mut fixture)) = start_on_volumes(capacity_bytes).await? else {
        return Ok(());
    };
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    record.upsert_items(0..item_count, 0).await?;
    fixture.wait_until_linked().await?;
    fixture.trim_logs().await?;
    for (node_index, volume) in volumes.iter().enumerate() {
        volume.add_filler_file(capacity_bytes / 20)?;
        wait_until_disk_is_full(&fixture, node_index).await?;
    }
    record
        .check_recall(&fixture, (0..60).map(generate_query))
        .await?;
    record.delete_items((0..item_count).step_by(2)).await?;
    fixture.restart_nodes(&[0, 1, 2]).await?;
    let initial_vector_bytes = item_count * (DIMENSION * size_of::<f32>()) as u64;
    for node_index in 0..NODE_COUNT {
        let snapshot_bytes = wait_until(TIMEOUT, || async {
            let snapshot_bytes = fixture.get_snapshot_bytes(node_index);
            ensure!(
                snapshot_bytes < initial_vector_bytes * 5 / 4,
                "snapshot_bytes={snapshot_bytes}\n{}",
                fixture.cluster.format_log_tails()
            );
            Ok(snapshot_bytes)
        })
        .await?;
        println!("initial_vector_bytes={initial_vector_bytes} snapshot_bytes={snapshot_bytes}");
    }
    record.check_replicas(&fixture).await
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_that_fills_during_a_snapshot_recovers_without_a_restart() -> Result<()> {
    let Some((volumes, mut fixture)) = start_on_volumes(select_size(128 << 20, 512 << 20)).await?
    else {
        return Ok(());
    };
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    record
        .upsert_items(0..select_size(1_000, 100_000), 0)
        .await?;
    fixture.trim_logs().await?;
    let [leader, ..] = fixture.list_nodes_by_role().await?;
    record.upsert_items(0..500, 1).await?;
    let save = fixture.suspend_snapshot(leader).await?;
    let newest_manifest = fixture.list_files(leader, "manifest").pop().unwrap().1;
    volumes[leader].add_filler_file(0)?;
    fixture.preloads[leader].clear_breakpoint();
    // The save can succeed in space that the node frees by trimming.
    assert!(save.await?.is_ok() || newest_manifest.exists());
    wait_until_disk_is_full(&fixture, leader).await?;
    record
        .session
        .query(build_query(&generate_query(0)))
        .await?;

    volumes[leader].remove_filler_file()?;
    fixture
        .wait_for_replicas(leader, |replica| replica.waiting_for.is_empty())
        .await?;
    record.upsert_items(500..1_000, 1).await?;
    fixture.trim_logs().await?;
    fixture.restart_nodes(&[leader]).await?;
    assert_eq!(fixture.list_replicas(leader).await?[0].transferred_bytes, 0);
    record.check_replicas(&fixture).await
}

/// At full size, the observation outlasts the leader balancer's delay of 30 s.
async fn check_leadership_transfer(is_full: bool, sync_delay_ms: u32) -> Result<()> {
    let fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    let [leader, ..] = fixture.list_nodes_by_role().await?;
    let leader_session = record.session.with_write_node(fixture.node_ids[leader]);
    let check_is_follower = || async {
        let result = leader_session.delete(vec![u64::MAX.into()]).await;
        ensure!(
            result
                .as_ref()
                .is_err_and(|error| error.code() == ErrorCode::NotLeader),
            "{result:?}"
        );
        Ok(())
    };
    let start = Instant::now();
    fixture.preloads[leader].set_disk_conditions(is_full, sync_delay_ms);
    wait_until(TIMEOUT, check_is_follower).await?;
    record.upsert_items([0], 0).await?;
    println!("transfer_time={:.2?}", start.elapsed());
    for id in 1..select_size(10, 400) {
        record.upsert_items([id], 0).await?;
        check_is_follower().await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    fixture.preloads[leader].set_disk_conditions(false, 0);
    record.check_replicas(&fixture).await
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_with_a_full_disk_transfers_leadership() -> Result<()> {
    check_leadership_transfer(true, 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_with_a_stalled_disk_transfers_leadership() -> Result<()> {
    check_leadership_transfer(false, 6_000).await
}

//! Snapshot transfers over capped links.

use anyhow::Result;
use raftvec_api::CollectionSpec;
use raftvec_harness::{LoadRates, OpenLoop};

use crate::fixture::*;
use crate::load::{Load, get_steady_rates};
use crate::record::*;

#[tokio::test(flavor = "multi_thread")]
async fn transfer_resumes_after_crashes_of_the_receiver_and_a_sender() -> Result<()> {
    let (mut fixture, proxies) = Fixture::start_with_proxies().await?;
    let workload = fixture.load_workload(select_size(25_000, 200_000)).await?;
    fixture.trim_logs().await?;
    let [sender, receiver, _] = fixture.list_nodes_by_role().await?;
    // An uninterrupted transfer measures the size of one snapshot.
    wipe_node(&mut fixture, receiver)?;
    fixture.start_stopped_nodes().await?;
    let snapshot_bytes = wait_for_transferred_bytes(&fixture, receiver, 1).await?;
    for proxy in &proxies {
        proxy.limit_response_rate(snapshot_bytes / 10);
    }

    let load = OpenLoop::start(
        &workload,
        LoadRates {
            queries_per_s: 0,
            ..get_steady_rates()
        },
    );
    wipe_node(&mut fixture, receiver)?;
    fixture.cluster.start_nodes()?;
    let first_run_bytes =
        wait_for_transferred_bytes(&fixture, receiver, snapshot_bytes * 3 / 10).await?;
    fixture.cluster.nodes[receiver].restart()?;
    wait_for_transferred_bytes(
        &fixture,
        receiver,
        (snapshot_bytes * 6 / 10).saturating_sub(first_run_bytes),
    )
    .await?;
    fixture.restart_nodes(&[sender]).await?;
    load.stop().await;
    let transferred_bytes =
        first_run_bytes + fixture.list_replicas(receiver).await?[0].transferred_bytes;
    println!(
        "snapshot_bytes={snapshot_bytes} first_run_bytes={first_run_bytes} transferred_bytes={transferred_bytes}"
    );
    assert!(transferred_bytes < 2 * snapshot_bytes);
    fixture.check_workload(&workload).await
}

fn wipe_node(fixture: &mut Fixture, node_index: usize) -> Result<()> {
    fixture.cluster.nodes[node_index].kill()?;
    fixture.cluster.nodes[node_index].wipe_disk()
}

async fn wait_for_transferred_bytes(
    fixture: &Fixture,
    node_index: usize,
    minimum_bytes: u64,
) -> Result<u64> {
    let replicas = fixture
        .wait_for_replicas(node_index, |replica| {
            replica.transferred_bytes >= minimum_bytes
        })
        .await?;
    Ok(replicas[0].transferred_bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn eight_concurrent_transfers_finish_under_load() -> Result<()> {
    let (item_count, link_bytes_per_s) = select_size((8_000, 2_000_000), (400_000, 12_500_000));
    let (mut fixture, proxies) = Fixture::start_with_proxies().await?;
    let session = fixture
        .create_collection(CollectionSpec {
            shard_count: 8,
            ..build_spec()
        })
        .await?;
    let mut record = Record::new(session.clone());
    record.upsert_items(0..item_count, 0).await?;
    fixture.wait_until_linked().await?;
    fixture.trim_logs().await?;
    for proxy in &proxies {
        proxy.limit_response_rate(link_bytes_per_s);
    }
    let queries = Load::start_queries(vec![session]);
    wipe_node(&mut fixture, 2)?;
    let is_recovering = std::cell::Cell::new(true);
    let recover = async {
        fixture
            .start_stopped_nodes()
            .await
            .inspect(|_| is_recovering.set(false))
    };
    let write = async {
        for id in (0..).take_while(|_| is_recovering.get()) {
            record.upsert_items([id], 1).await?;
        }
        Ok(())
    };
    let (recovery_time, ()) = tokio::try_join!(recover, write)?;
    let outcomes = queries.stop().await;
    let replicas = fixture.list_replicas(2).await?;
    assert_eq!(
        replicas
            .iter()
            .filter(|replica| replica.transferred_bytes > 0)
            .count(),
        8
    );
    let transferred_bytes: u64 = replicas
        .iter()
        .map(|replica| replica.transferred_bytes)
        .sum();
    println!(
        "recovery_time={recovery_time:.2?} transferred_bytes={transferred_bytes} queries:{outcomes}"
    );
    outcomes.assert_errors_within(&[]);
    record.check_replicas(&fixture).await
}

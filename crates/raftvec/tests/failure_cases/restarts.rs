//! Restarts after long histories, and under load.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use raftvec_api::Filter;
use raftvec_api::generation_change::Kind::{Activate, Add};
use raftvec_harness::{OpenLoop, wait_until};
use tokio::time::sleep;

use crate::fixture::*;
use crate::load::get_steady_rates;
use crate::record::*;

#[tokio::test(flavor = "multi_thread")]
async fn small_writes_and_filtered_deletes_are_replayed() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    let start = Instant::now();
    for id in 1..=select_size(300, 50_000) {
        record.upsert_items([id], 0).await?;
        if id % 100 == 0 {
            record
                .session
                .delete_by_filter(Filter::range("number", (id - 9) as f64..))
                .await?;
            record.vectors.split_off(&(id - 9));
        }
    }
    let ingest_time = start.elapsed();
    let restart_time = fixture.restart_nodes(&[0, 1, 2]).await?;
    println!("ingest_time={ingest_time:.2?} restart_time={restart_time:.2?}");
    let last_index = record.session.get_token().unwrap().positions[&0];
    assert!(fixture.list_replicas(0).await?[0].applied_index >= last_index);
    record.check_replicas(&fixture).await
}

#[tokio::test(flavor = "multi_thread")]
async fn backfill_and_live_writes_continue_through_a_crash() -> Result<()> {
    let (item_count, page_size) = select_size((2_000, 100), (500_000, 1_000));
    let mut fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    record.upsert_items(0..item_count, 0).await?;
    record
        .session
        .change_generation(Add(build_generation("v2")))
        .await?;
    backfill_pages(
        &mut record,
        page_size,
        item_count / 2 / u64::from(page_size),
    )
    .await?;
    let [leader, ..] = fixture.list_nodes_by_role().await?;
    fixture.cluster.nodes[leader].kill()?;
    let (restart_time, ()) = tokio::try_join!(
        fixture.start_stopped_nodes(),
        backfill_pages(&mut record, page_size, u64::MAX)
    )?;
    println!("restart_time={restart_time:.2?}");
    record
        .session
        .change_generation(Activate("v2".into()))
        .await?;
    record.check_replicas(&fixture).await
}

/// Edits one item and deletes another between the listing and the backfill of each full page.
async fn backfill_pages(record: &mut Record, page_size: u32, max_page_count: u64) -> Result<()> {
    let mut start_id = None;
    for _ in 0..max_page_count {
        let page = record
            .session
            .list_missing("v2", start_id, page_size)
            .await?;
        if page.items.is_empty() {
            break;
        }
        if page.items.len() == page_size as usize {
            record.upsert_items([get_id(&page.items[0])], 1).await?;
            record.delete_items([get_id(&page.items[1])]).await?;
        }
        record.session.backfill(build_backfill(&page.items)).await?;
        start_id = page.next_id;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn overwrites_do_not_accumulate_in_snapshots() -> Result<()> {
    let item_count = select_size(3_000, 100_000);
    let mut fixture = Fixture::start().await?;
    let mut record = Record::new(fixture.create_collection(build_spec()).await?);
    let mut snapshot_sizes = Vec::new();
    for revisions in [0..=0, 1..=select_size(5, 20)] {
        for revision in revisions {
            record.upsert_items(0..item_count, revision).await?;
        }
        let restart_time = fixture.restart_nodes(&[0]).await?;
        fixture.wait_until_linked().await?;
        sleep(Duration::from_secs(select_size(0, 20))).await;
        let idle_bytes = fixture.cluster.nodes[0].get_disk_bytes();
        fixture.trim_logs().await?;
        let snapshot_bytes = fixture.get_snapshot_bytes(0);
        println!(
            "restart_time={restart_time:.2?} idle_bytes={idle_bytes} snapshot_bytes={snapshot_bytes}"
        );
        snapshot_sizes.push(snapshot_bytes);
    }
    // The sweep and the migration that shrink the index can finish after linking does.
    wait_until(TIMEOUT, || async {
        fixture.trim_logs().await?;
        let snapshot_bytes = fixture.get_snapshot_bytes(0);
        ensure!(
            snapshot_bytes < 2 * snapshot_sizes[0],
            "{snapshot_bytes} bytes after {snapshot_sizes:?}"
        );
        Ok(())
    })
    .await?;
    record.check_replicas(&fixture).await
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_with_a_cold_page_cache_fails_no_query() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    let workload = fixture.load_workload(select_size(2_000, 100_000)).await?;
    fixture.trim_logs().await?;
    let [leader, ..] = fixture.list_nodes_by_role().await?;
    let load = OpenLoop::start(&workload, get_steady_rates());
    sleep(Duration::from_millis(200)).await;
    fixture.cluster.nodes[leader].kill()?;
    fixture.cluster.nodes[leader].evict_page_cache()?;
    let restart_time = fixture.start_stopped_nodes().await?;
    sleep(Duration::from_secs(select_size(1, 5))).await;
    load.stop().await;
    let queries = workload.summarize_queries(&(Duration::ZERO..workload.get_time()));
    println!("restart_time={restart_time:.2?} queries={queries:?}");
    assert_eq!(queries.first_error, None);
    fixture.check_workload(&workload).await
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_restarts_under_writes_leave_identical_replicas() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    let workload = fixture.load_workload(select_size(2_000, 100_000)).await?;
    let start = workload.get_time();
    let load = OpenLoop::start(&workload, get_steady_rates());
    for node_index in 0..NODE_COUNT {
        fixture.cluster.nodes[node_index].terminate().await?;
        fixture.start_stopped_nodes().await?;
        sleep(Duration::from_millis(300)).await;
        fixture.restart_nodes(&[node_index]).await?;
    }
    load.stop().await;
    println!(
        "writes={:?}",
        workload.summarize_writes(&(start..workload.get_time()))
    );
    fixture.check_workload(&workload).await
}

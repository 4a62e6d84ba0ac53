//! Many tenants, and tenants of very different sizes.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use raftvec_api::CollectionSpec;
use raftvec_client::Session;

use crate::fixture::*;
use crate::load::Load;
use crate::record::*;

async fn start_multi_tenant_collection() -> Result<(Fixture, Session)> {
    let fixture = Fixture::start().await?;
    let session = fixture
        .create_collection(CollectionSpec {
            multi_tenant: true,
            ..build_spec()
        })
        .await?;
    Ok((fixture, session))
}

/// The tenants have disjoint ids, so that a hit from another tenant is detected.
async fn load_tenants(
    session: &Session,
    tenant_count: usize,
    total_item_count: u64,
) -> Result<Vec<Record>> {
    let load_tenant = async |index| {
        let mut record = Record::new(session.with_tenant(format!("tenant-{index}")));
        record
            .upsert_items((index as u64..total_item_count).step_by(tenant_count), 0)
            .await?;
        Ok(record)
    };
    stream::iter(0..tenant_count)
        .map(load_tenant)
        .buffered(32)
        .try_collect()
        .await
}

/// Returns a node's resident bytes and open file count after a restart.
async fn measure_restarted_node(tenant_count: usize) -> Result<(u64, usize)> {
    let (mut fixture, session) = start_multi_tenant_collection().await?;
    let records = load_tenants(&session, tenant_count, select_size(6_000, 200_000)).await?;
    fixture.wait_until_linked().await?;
    fixture.save_snapshots(0).await?;
    let restart_time = fixture.restart_nodes(&[0]).await?;
    for record in &records {
        let query_count = 100_u64.div_ceil(tenant_count as u64);
        record
            .check_recall(&fixture, (0..query_count).map(generate_query))
            .await?;
    }
    let node = &fixture.cluster.nodes[0];
    let resident_bytes = node.get_memory_usage()?.resident_bytes;
    let file_count = std::fs::read_dir(format!("/proc/{}/fd", node.get_pid().unwrap()))?.count();
    println!(
        "tenant_count={tenant_count} restart_time={restart_time:.2?} resident_bytes={resident_bytes} file_count={file_count}"
    );
    Ok((resident_bytes, file_count))
}

#[tokio::test(flavor = "multi_thread")]
async fn many_tenants_need_no_more_memory_or_files_than_one() -> Result<()> {
    let (baseline_bytes, baseline_file_count) = measure_restarted_node(1).await?;
    let (resident_bytes, file_count) = measure_restarted_node(select_size(270, 9_000)).await?;
    assert!(resident_bytes < 2 * baseline_bytes && file_count < 2 * baseline_file_count);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_to_a_large_tenant_preserve_the_recall_of_all_tenants() -> Result<()> {
    let (item_count, small_tenant_count) = select_size((15_000, 20), (1_000_000, 500));
    let (fixture, session) = start_multi_tenant_collection().await?;
    let small_tenants = load_tenants(
        &session,
        small_tenant_count,
        small_tenant_count as u64 * 100,
    )
    .await?;
    let mut large_tenant = Record::new(session.with_tenant("large"));
    large_tenant.upsert_items(0..item_count, 1).await?;
    fixture.wait_until_linked().await?;
    let loads = [
        (
            "small",
            Load::start_queries(
                small_tenants
                    .iter()
                    .map(|record| record.session.clone())
                    .collect(),
            ),
        ),
        (
            "large",
            Load::start_queries(vec![large_tenant.session.clone()]),
        ),
    ];
    large_tenant.upsert_items(0..item_count / 4, 2).await?;
    for (name, load) in loads {
        let outcomes = load.stop().await;
        println!("queries of {name} tenants:{outcomes}");
        outcomes.assert_errors_within(&[]);
    }
    let recall = large_tenant
        .check_recall(&fixture, (0..100).map(generate_query))
        .await?;
    println!("recall={recall:.3}");
    for record in &small_tenants {
        record
            .check_recall(&fixture, (0..6).map(generate_query))
            .await?;
    }
    Ok(())
}
